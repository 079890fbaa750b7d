;; A contract that issues a token. It burns what is attached, mints for each holder their balance modulo 8,
;; 1 for each of so many further payees, and 1,000 for its caller. The input is the payees (4 bytes), and whether to trap at the end (1).
(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "context" (func $context (param i32)))
  (import "marrowgate" "token_accept" (func $accept (param i32) (result i32)))
  (import "marrowgate" "token_burn" (func $burn (param i32)))
  (import "marrowgate" "token_mint" (func $mint (param i32 i32)))
  (import "marrowgate" "token_next" (func $next (param i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  ;; 0 the input, 16 and 32 amounts, 64 a payee, 96 what is attached, 160 a position, 208 a balance, and 256 the
  ;; context, which begins with the caller and the contract.
  (data (i32.const 16) "\01")
  (data (i32.const 32) "\e8\03")
  (func (export "issue")
    (drop (call $input (i32.const 0) (i32.const 5)))
    (call $context (i32.const 256))
    (if (call $accept (i32.const 96)) (then (call $burn (i32.const 128))))
    (block $listed (loop $holders
      (br_if $listed (i32.eqz (call $next (i32.const 288) (i32.const 160) (i32.const 208))))
      (i64.store (i32.const 208) (i64.and (i64.load (i32.const 208)) (i64.const 7)))
      (call $mint (i32.const 161) (i32.const 208))
      (br $holders)))
    (block $paid (loop $payees
      (br_if $paid (i32.eq (i32.load (i32.const 64)) (i32.load (i32.const 0))))
      (call $mint (i32.const 64) (i32.const 16))
      (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 1)))
      (br $payees)))
    (call $mint (i32.const 256) (i32.const 32))
    (if (i32.load8_u (i32.const 4)) (then unreachable))))
