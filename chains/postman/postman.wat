;; A chain for trying messages out. Its body is a list of orders, which ends at any other byte:
;;
;;   S name u32 payload    send a payload of that length
;;   K name u32            skip that sender's messages below this count
;;   N u32                 read the time, with this greatest age
;;
;; A name has its length in one byte before it, and numbers are little-endian. After the orders it
;; receives every message. It traps on one that begins with "!", spends over 6 x 10^7 fuel on one that
;; begins with "~", and answers ">name" with an empty message to that chain. Each time, each message
;; as it is received, and at last the body's hash, goes into the head as sha256(head, that).
(module
  (import "lattice" "sha256" (func $sha256 (param i32 i32 i32)))
  (import "lattice" "reject" (func $reject (param i32 i32)))
  (import "lattice" "send" (func $send (param i32 i32 i32 i32) (result i32)))
  (import "lattice" "receive" (func $receive (param i32 i32) (result i32)))
  (import "lattice" "now" (func $now (param i32 i32)))
  (import "lattice" "skip" (func $skip (param i32 i32 i32)))
  ;; The head is at 32, and what goes into it at 64.
  (memory (export "memory") 5)
  (data (i32.const 0) "send fails with ?")

  (func (export "alloc") (param $len i32) (result i32)
    (i32.shl (memory.grow (i32.add (i32.shr_u (local.get $len) (i32.const 16)) (i32.const 1))) (i32.const 16)))

  (func $absorb (param $len i32)
    (call $sha256 (i32.const 32) (i32.add (local.get $len) (i32.const 32)) (i32.const 32)))

  ;; Gives where the next order is, or -1 if this is none.
  (func $obey (param $at i32) (result i32)
    (local $order i32) (local $name i32) (local $name_len i32) (local $next i32) (local $number i32) (local $error i32)
    (local.set $order (i32.load8_u (local.get $at)))
    (if (i32.eq (local.get $order) (i32.const 78))
      (then
        (call $now (i32.load offset=1 (local.get $at)) (i32.const 64))
        (call $absorb (i32.const 8))
        (return (i32.add (local.get $at) (i32.const 5)))))
    (if (i32.and (i32.ne (local.get $order) (i32.const 75)) (i32.ne (local.get $order) (i32.const 83)))
      (then (return (i32.const -1))))
    (local.set $name (i32.add (local.get $at) (i32.const 2)))
    (local.set $name_len (i32.load8_u offset=1 (local.get $at)))
    (local.set $number (i32.load (i32.add (local.get $name) (local.get $name_len))))
    (local.set $next (i32.add (i32.add (local.get $name) (local.get $name_len)) (i32.const 4)))
    (if (i32.eq (local.get $order) (i32.const 75))
      (then
        (call $skip (local.get $name) (local.get $name_len) (local.get $number))
        (return (local.get $next))))
    (if (local.tee $error (call $send (local.get $name) (local.get $name_len) (local.get $next) (local.get $number)))
      (then
        (i32.store8 (i32.const 16) (i32.add (local.get $error) (i32.const 48)))
        (call $reject (i32.const 0) (i32.const 17))))
    (i32.add (local.get $next) (local.get $number)))

  (func $burn (local $turns i32)
    (loop $again
      (nop) (nop)
      (br_if $again (i32.lt_u (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (i32.const 650000)))))

  (func (export "validate") (param $parent i32) (param $body i32) (param $len i32) (result i32)
    (local $at i32) (local $size i32)
    (memory.copy (i32.const 32) (local.get $parent) (i32.const 32))
    (local.set $at (local.get $body))
    (loop $orders
      (if (i32.lt_u (local.get $at) (i32.add (local.get $body) (local.get $len)))
        (then (local.set $at (call $obey (local.get $at))) (br $orders))))
    (loop $messages
      (i32.store8 (i32.const 112) (i32.const 0))
      (if (local.tee $size (call $receive (i32.const 64) (i32.const 300000)))
        (then
          (if (i32.eq (i32.load8_u (i32.const 112)) (i32.const 33)) (then (unreachable)))
          (if (i32.eq (i32.load8_u (i32.const 112)) (i32.const 126)) (then (call $burn)))
          (if (i32.eq (i32.load8_u (i32.const 112)) (i32.const 62))
            (then (drop (call $send (i32.const 113) (i32.sub (local.get $size) (i32.const 49)) (i32.const 0) (i32.const 0)))))
          (call $absorb (local.get $size))
          (br $messages))))
    (call $sha256 (local.get $body) (local.get $len) (i32.const 64))
    (call $absorb (i32.const 32))
    (i32.const 32)))
