;; `examples/checksum.wat`, with ways to fail.
;; A bundle that starts with 'T' traps, with 'L' loops for ever, and with 'R' recurses for ever.
(module
  (memory (export "memory") 96)
  (global $free (mut i32) (i32.const 0))

  (func (export "alloc") (param $len i32) (result i32)
    (global.get $free)
    (global.set $free (i32.add (global.get $free) (local.get $len))))

  (func $recurse (call $recurse) (unreachable))

  (func (export "validate") (param $head i32) (param $bundle i32) (param $len i32) (result i32)
    (local $i i32) (local $lane i32) (local $first i32)
    (local.set $first (i32.load8_u (local.get $bundle)))
    (if (i32.eq (local.get $first) (i32.const 84)) (then (unreachable)))
    (if (i32.eq (local.get $first) (i32.const 76)) (then (loop $ever (br $ever))))
    (if (i32.eq (local.get $first) (i32.const 82)) (then (call $recurse)))
    (loop $bytes
      (local.set $lane
        (i32.add (local.get $head) (i32.shl (i32.and (local.get $i) (i32.const 3)) (i32.const 3))))
      (i64.store (local.get $lane)
        (i64.mul
          (i64.xor
            (i64.load (local.get $lane))
            (i64.load8_u (i32.add (local.get $bundle) (local.get $i))))
          (i64.const 0x100000001b3)))
      (local.set $i (i32.add (local.get $i) (i32.const 1)))
      (br_if $bytes (i32.lt_u (local.get $i) (local.get $len))))
    (local.get $head)))
