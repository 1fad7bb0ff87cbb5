;; The toy chain. Its head depends on the parent head and on every byte of the bundle, and the
;; bundle's first four bytes (little-endian) say how many rounds of further work the block costs.
;; Every bundle is valid if the fuel suffices. The mixing is fast, not cryptographic.
(module
  (memory (export "memory") 1)

  ;; Each toy chain has another number here, and so a module of its own.
  (global $variant i64 (i64.const 0))
  (global $odd i64 (i64.const 0x9e3779b97f4a7c15))
  ;; The first 32 bytes of memory are for the new head.
  (global $free (mut i32) (i32.const 32))

  ;; Leaves at least 32 zero bytes after each allocation, so that whole blocks can be read.
  (func (export "alloc") (param $len i32) (result i32)
    (local $at i32)
    (local.set $at (global.get $free))
    (global.set $free
      (i32.and (i32.add (i32.add (local.get $at) (local.get $len)) (i32.const 63)) (i32.const -32)))
    (drop (memory.grow
      (i32.sub (i32.add (i32.shr_u (global.get $free) (i32.const 16)) (i32.const 1)) (memory.size))))
    (local.get $at))

  (func (export "validate") (param $parent i32) (param $at i32) (param $len i32) (result i32)
    (local $a i64) (local $b i64) (local $c i64) (local $d i64)
    (local $end i32) (local $rounds i64)
    (local.set $end (i32.add (local.get $at) (local.get $len)))
    ;; Two rounds are the least that carry every lane into every other.
    (local.set $rounds (i64.add (i64.load32_u (local.get $at)) (i64.const 2)))
    (local.set $a (i64.load (local.get $parent)))
    (local.set $b (i64.load offset=8 (local.get $parent)))
    (local.set $c (i64.load offset=16 (local.get $parent)))
    (local.set $d (i64.load offset=24 (local.get $parent)))

    ;; Four independent lanes take in the bundle, 32 bytes at a time.
    (if (local.get $len) (then (loop $absorb
      (local.set $a (i64.rotl
        (i64.mul (i64.xor (local.get $a) (i64.load offset=0 (local.get $at))) (global.get $odd))
        (i64.const 29)))
      (local.set $b (i64.rotl
        (i64.mul (i64.xor (local.get $b) (i64.load offset=8 (local.get $at))) (global.get $odd))
        (i64.const 29)))
      (local.set $c (i64.rotl
        (i64.mul (i64.xor (local.get $c) (i64.load offset=16 (local.get $at))) (global.get $odd))
        (i64.const 29)))
      (local.set $d (i64.rotl
        (i64.mul (i64.xor (local.get $d) (i64.load offset=24 (local.get $at))) (global.get $odd))
        (i64.const 29)))
      (br_if $absorb
        (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 32))) (local.get $end))))))
    (local.set $a (i64.xor (local.get $a) (global.get $variant)))
    (local.set $b (i64.xor (local.get $b) (i64.extend_i32_u (local.get $len))))

    ;; Each step needs the one before it, so the work can be neither skipped nor overlapped.
    (loop $work
      (local.set $a (i64.rotl
        (i64.mul (i64.xor (local.get $a) (local.get $d)) (global.get $odd))
        (i64.const 29)))
      (local.set $b (i64.rotl
        (i64.mul (i64.xor (local.get $b) (local.get $a)) (global.get $odd))
        (i64.const 29)))
      (local.set $c (i64.rotl
        (i64.mul (i64.xor (local.get $c) (local.get $b)) (global.get $odd))
        (i64.const 29)))
      (local.set $d (i64.rotl
        (i64.mul (i64.xor (local.get $d) (local.get $c)) (global.get $odd))
        (i64.const 29)))
      (br_if $work
        (i64.ne (local.tee $rounds (i64.sub (local.get $rounds) (i64.const 1))) (i64.const 0))))

    (i64.store (i32.const 0) (local.get $a))
    (i64.store (i32.const 8) (local.get $b))
    (i64.store (i32.const 16) (local.get $c))
    (i64.store (i32.const 24) (local.get $d))
    (i32.const 0)))
