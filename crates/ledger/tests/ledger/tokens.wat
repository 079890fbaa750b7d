  (import "marrowgate" "token_transfer" (func $token_transfer (param i32 i32 i32)))
  (import "marrowgate" "token_mint" (func $token_mint (param i32 i32)))
  (import "marrowgate" "token_burn" (func $token_burn (param i32)))
  (import "marrowgate" "token_balance" (func $token_balance (param i32 i32 i32)))
  (import "marrowgate" "token_supply" (func $token_supply (param i32 i32)))
  (import "marrowgate" "token_next" (func $token_next (param i32 i32 i32) (result i32)))
  (import "marrowgate" "token_accept" (func $token_accept (param i32) (result i32)))
  ;; A sum of all that it has read of tokens, in any order.
  (global $seen (mut i64) (i64.const 0))
;; Orders that `TOKEN_CODE` puts before the others. An amount lies at 100000, and a position at 100032.
    (if (i32.eq (local.get $op) (i32.const 25)) (then
      (return (call $token_transfer (local.get $a) (local.get $b) (local.get $c)))))
    (if (i32.eq (local.get $op) (i32.const 26)) (then
      (return (call $token_mint (local.get $a) (local.get $b)))))
    (if (i32.eq (local.get $op) (i32.const 27)) (then (return (call $token_burn (local.get $a)))))
    (if (i32.eq (local.get $op) (i32.const 28)) (then (return (call $note (call $token_accept (i32.const 100000))))))
    ;; Reads a balance and the supply.
    (if (i32.eq (local.get $op) (i32.const 29)) (then
      (call $token_balance (local.get $a) (local.get $b) (i32.const 100000))
      (call $token_supply (local.get $a) (i32.const 100016))
      (global.set $seen (i64.add (global.get $seen)
        (i64.add (i64.mul (i64.load (i32.const 100000)) (i64.const 1000003)) (i64.load (i32.const 100016)))))
      (return)))
    ;; Reads every balance, and mints an amount to each holder.
    (if (i32.eq (local.get $op) (i32.const 30)) (then
      (i32.store8 (i32.const 100032) (i32.const 0))
      (loop $holders
        (if (i32.eqz (call $token_next (local.get $a) (i32.const 100032) (i32.const 100000))) (then (return)))
        (br_if $holders (i64.eqz (i64.load (i32.const 100000))))
        (global.set $seen (i64.add (global.get $seen) (i64.mul (i64.load (i32.const 100000))
          (i64.add (i64.load (i32.const 100033)) (i64.load (i32.const 100057))))))
        (call $token_mint (i32.const 100033) (local.get $b))
        (br $holders))))
    ;; Puts the sum in the scratch area.
    (if (i32.eq (local.get $op) (i32.const 31)) (then (return (i64.store (i32.const 65552) (global.get $seen)))))
