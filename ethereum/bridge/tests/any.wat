;; Every bundle is valid, and its first 32 bytes are the new head.
(module
  (memory (export "memory") 1)
  (func (export "alloc") (param i32) (result i32) (i32.const 0))
  (func (export "validate") (param i32 i32 i32) (result i32) (local.get 1)))
