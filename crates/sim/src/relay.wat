;; A contract that passes the attached money on: to the relay that its input begins with, or else to
;; the address of all zeros. If a byte follows that address, it then traps, which must undo both.
(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "context" (func $context (param i32)))
  (import "marrowgate" "transfer" (func $transfer (param i32 i32)))
  (import "marrowgate" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  ;; 0 the input, 64 the method, 128 the context, in which the value lies at 224.
  (data (i32.const 64) "relay")
  (func (export "relay") (local $len i32)
    (call $context (i32.const 128))
    (if (local.tee $len (call $input (i32.const 0) (i32.const 33)))
      (then (drop (call $call (i32.const 0) (i32.const 64) (i32.const 5) (i32.const 0) (i32.const 0)
        (i32.const 224) (i32.const 0) (i32.const 0))))
      (else (call $transfer (i32.const 0) (i32.const 224))))
    (if (i32.gt_u (local.get $len) (i32.const 32)) (then unreachable)))
  (@custom "marrowgate.callable" "\01"))
