;; The work program, behind a scenario's `work_ms`. It does what a chain's rules mostly do: it calls,
;; hashes, and follows pointers. A change here needs a new measurement of its steps for a millisecond.
;;
;; The bundle's first four bytes (little-endian) give the number of steps. Each step draws one of
;; 65,536 keys from the hash of all before it, finds or adds that key's node in a search tree, and
;; hashes the path back up to the root. The full tree has 4 MiB. The hash is not cryptographic.
;;
;; The parent head comes in only at the end, so that a producer can make several blocks at once.
(module
  ;; 0: the running hash, which ends as the head. 32: the root's address. 64: the nodes.
  ;; A node has 64 bytes. 0: its hash. 32 and 36: its children's addresses. 40: its key.
  (memory (export "memory") 65)

  ;; Each chain has another number here, and so a module of its own.
  (global $variant i64 (i64.const 0))
  (global $next_node (mut i32) (i32.const 64))
  (global $free (mut i32) (i32.const 0x400040))

  ;; Leaves at least 32 zero bytes after each allocation, so that whole blocks can be read.
  (func (export "alloc") (param $len i32) (result i32)
    (local $at i32)
    (local.set $at (global.get $free))
    (global.set $free
      (i32.and (i32.add (i32.add (local.get $at) (local.get $len)) (i32.const 63)) (i32.const -32)))
    (drop (memory.grow
      (i32.sub (i32.add (i32.shr_u (global.get $free) (i32.const 16)) (i32.const 1)) (memory.size))))
    (local.get $at))

  ;; Mixes the 32 bytes at $in into the hash at $hash.
  (func $absorb (param $hash i32) (param $in i32)
    (local $a i64) (local $b i64) (local $c i64) (local $d i64)
    (local.set $a (i64.load (local.get $hash)))
    (local.set $b (i64.load offset=8 (local.get $hash)))
    (local.set $c (i64.xor (i64.load offset=16 (local.get $hash)) (i64.const 0x9e3779b97f4a7c15)))
    (local.set $d (i64.load offset=24 (local.get $hash)))
    (local.set $a (i64.add (i64.add (local.get $a) (local.get $b)) (i64.load offset=0 (local.get $in))))
    (local.set $d (i64.rotr (i64.xor (local.get $d) (local.get $a)) (i64.const 32)))
    (local.set $c (i64.add (local.get $c) (local.get $d)))
    (local.set $b (i64.rotr (i64.xor (local.get $b) (local.get $c)) (i64.const 24)))
    (local.set $a (i64.add (i64.add (local.get $a) (local.get $b)) (i64.load offset=8 (local.get $in))))
    (local.set $d (i64.rotr (i64.xor (local.get $d) (local.get $a)) (i64.const 16)))
    (local.set $c (i64.add (local.get $c) (local.get $d)))
    (local.set $b (i64.rotr (i64.xor (local.get $b) (local.get $c)) (i64.const 63)))
    (local.set $a (i64.add (i64.add (local.get $a) (local.get $b)) (i64.load offset=16 (local.get $in))))
    (local.set $d (i64.rotr (i64.xor (local.get $d) (local.get $a)) (i64.const 32)))
    (local.set $c (i64.add (local.get $c) (local.get $d)))
    (local.set $b (i64.rotr (i64.xor (local.get $b) (local.get $c)) (i64.const 24)))
    (local.set $a (i64.add (i64.add (local.get $a) (local.get $b)) (i64.load offset=24 (local.get $in))))
    (local.set $d (i64.rotr (i64.xor (local.get $d) (local.get $a)) (i64.const 16)))
    (local.set $c (i64.add (local.get $c) (local.get $d)))
    (local.set $b (i64.rotr (i64.xor (local.get $b) (local.get $c)) (i64.const 63)))
    (i64.store (local.get $hash) (local.get $a))
    (i64.store offset=8 (local.get $hash) (local.get $b))
    (i64.store offset=16 (local.get $hash) (local.get $c))
    (i64.store offset=24 (local.get $hash) (local.get $d)))

  (func $new_node (param $key i32) (result i32)
    (local $node i32)
    (global.set $next_node (i32.add (local.tee $node (global.get $next_node)) (i32.const 64)))
    (i32.store offset=40 (local.get $node) (local.get $key))
    (local.get $node))

  ;; Updates $key in the subtree whose address is at $slot, and returns that address. The bits of
  ;; $path choose the way down. The key's node takes in the running hash, and any other its child's.
  (func $update (param $slot i32) (param $key i32) (param $path i32) (result i32)
    (local $node i32)
    (if (i32.eqz (local.tee $node (i32.load (local.get $slot))))
      (then (i32.store (local.get $slot) (local.tee $node (call $new_node (local.get $key))))))
    (call $absorb (local.get $node)
      (if (result i32) (i32.eq (i32.load offset=40 (local.get $node)) (local.get $key))
        (then (i32.const 0))
        (else (call $update
          (i32.add (i32.add (local.get $node) (i32.const 32))
            (i32.shl (i32.and (local.get $path) (i32.const 1)) (i32.const 2)))
          (local.get $key)
          (i32.shr_u (local.get $path) (i32.const 1))))))
    (local.get $node))

  (func (export "validate") (param $parent i32) (param $at i32) (param $len i32) (result i32)
    (local $end i32) (local $steps i32) (local $key i32)
    (local.set $end (i32.add (local.get $at) (local.get $len)))
    (local.set $steps (i32.load (local.get $at)))
    (i64.store (i32.const 0) (global.get $variant))
    (i64.store (i32.const 8) (i64.extend_i32_u (local.get $len)))

    (if (local.get $len) (then (loop $bundle
      (call $absorb (i32.const 0) (local.get $at))
      (br_if $bundle
        (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 32))) (local.get $end))))))

    ;; Each step's key comes from the step before, so none can be skipped or overlapped.
    (if (local.get $steps) (then (loop $step
      (local.set $key (i32.load16_u (i32.const 8)))
      (call $absorb (i32.const 0) (call $update (i32.const 32) (local.get $key) (local.get $key)))
      (br_if $step (local.tee $steps (i32.sub (local.get $steps) (i32.const 1)))))))

    (call $absorb (i32.const 0) (local.get $parent))
    (i32.const 0)))
