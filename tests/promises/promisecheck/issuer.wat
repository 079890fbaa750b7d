;; A contract that issues a token. The input of `pay_interest` is a probe's, and that of `issue` is a list of holders.
;; Memory: 0 input, 100 attached (token, amount), 150 position (holder at 151), 200 context (this contract at 232),
;; 400 output (supply, sum of the listed), 440 a balance, 456 a share, 472 the divisor, 488 the first balance, 1024 holders.
(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (import "marrowgate" "fail" (func $fail (param i32 i32)))
  (import "marrowgate" "context" (func $context (param i32)))
  (import "marrowgate" "mul_div" (func $mul_div (param i32 i32 i32 i32)))
  (import "marrowgate" "token_transfer" (func $transfer (param i32 i32 i32)))
  (import "marrowgate" "token_mint" (func $mint (param i32 i32)))
  (import "marrowgate" "token_burn" (func $burn (param i32)))
  (import "marrowgate" "token_supply" (func $supply (param i32 i32)))
  (import "marrowgate" "token_next" (func $next (param i32 i32 i32) (result i32)))
  (import "marrowgate" "token_accept" (func $accept (param i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 472) "\00\00\10")
  (data (i32.const 488) "\00\00\00\00\00\01")
  (data (i32.const 520) "asked")

  (func (export "issue") (local $left i32)
    (local.set $left (call $input (i32.const 1024) (i32.const 60000)))
    (loop $holders
      (call $mint (i32.add (local.get $left) (i32.const 992)) (i32.const 488))
      (br_if $holders (local.tee $left (i32.sub (local.get $left) (i32.const 32))))))

  ;; Accepts what is attached unless the tag is a multiple of 8, burns `amount`, and gives the payee as much.
  ;; Then it mints `amount` / 2^20 of each holder's balance for them, and idles for `rounds` after each.
  (func (export "pay_interest") (local $left i64)
    (drop (call $input (i32.const 0) (i32.const 72)))
    (call $context (i32.const 200))
    (if (i32.and (i32.load (i32.const 16)) (i32.const 7)) (then (drop (call $accept (i32.const 100)))))
    (call $burn (i32.const 24))
    (call $transfer (i32.const 232) (i32.const 40) (i32.const 24))
    (block $end
      (loop $holders
        (br_if $end (i32.eqz (call $next (i32.const 232) (i32.const 150) (i32.const 440))))
        (i64.store (i32.const 416) (i64.add (i64.load (i32.const 416)) (i64.load (i32.const 440))))
        (call $mul_div (i32.const 440) (i32.const 24) (i32.const 472) (i32.const 456))
        (call $mint (i32.const 151) (i32.const 456))
        (local.set $left (i64.load (i32.const 0)))
        (loop $idle
          (br_if $idle (i64.ne (local.tee $left (i64.sub (local.get $left) (i64.const 1))) (i64.const 0))))
        (br $holders)))
    (if (i32.load (i32.const 8)) (then (call $fail (i32.const 520) (i32.const 5))))
    (call $supply (i32.const 232) (i32.const 400))
    (call $output (i32.const 400) (i32.const 32))))
