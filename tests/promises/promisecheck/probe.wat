;; A contract whose every call shows where it ran in the order, and whether it ran whole.
;; `work` writes and pays once before its loop and once after it, so a reader can tell a part from the whole.
;; Memory: 0 input (rounds, fails, tag, amount, payee), 200 context, 400 output (count, digest, height, balance).
(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (import "marrowgate" "fail" (func $fail (param i32 i32)))
  (import "marrowgate" "context" (func $context (param i32)))
  (import "marrowgate" "storage_get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
  (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
  (import "marrowgate" "transfer" (func $transfer (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 500) "cdas asked")

  (func $load
    (drop (call $get (i32.const 0) (i32.const 500) (i32.const 1) (i32.const 400) (i32.const 8)))
    (drop (call $get (i32.const 0) (i32.const 501) (i32.const 1) (i32.const 408) (i32.const 8))))

  (func (export "read")
    (call $load)
    (call $output (i32.const 400) (i32.const 16)))

  (func $work (export "work") (local $left i64)
    (drop (call $input (i32.const 0) (i32.const 72)))
    (call $load)
    (i64.store (i32.const 400) (i64.add (i64.load (i32.const 400)) (i64.const 1)))
    (call $set (i32.const 500) (i32.const 1) (i32.const 400) (i32.const 8))
    (call $transfer (i32.const 40) (i32.const 24))

    (i64.store (i32.const 408) (i64.xor (i64.load (i32.const 408)) (i64.load (i32.const 16))))
    (local.set $left (i64.load (i32.const 0)))
    (loop $again
      (i64.store (i32.const 408)
        (i64.add (i64.mul (i64.load (i32.const 408)) (i64.const 6364136223846793005)) (i64.const 1)))
      (br_if $again (i64.ne (local.tee $left (i64.sub (local.get $left) (i64.const 1))) (i64.const 0))))
    (if (i32.load (i32.const 8)) (then (call $fail (i32.const 502) (i32.const 8))))

    (call $set (i32.const 501) (i32.const 1) (i32.const 408) (i32.const 8))
    (call $transfer (i32.const 40) (i32.const 24))
    (call $context (i32.const 200))
    (i64.store (i32.const 416) (i64.load (i32.const 328)))
    (memory.copy (i32.const 424) (i32.const 312) (i32.const 16))
    (call $output (i32.const 400) (i32.const 40))))
