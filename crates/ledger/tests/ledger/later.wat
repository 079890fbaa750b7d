  (import "marrowgate" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "marrowgate" "view" (func $view (param i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "marrowgate" "sha256" (func $sha256 (param i32 i32 i32)))
  (import "marrowgate" "ed25519_verify" (func $verify (param i32 i32 i32 i32) (result i32)))
  (import "marrowgate" "debug" (func $debug (param i32 i32)))
;; Orders that `LATER_CODE` puts before the puppet's own. A callee's address is followed by `run`.
    (if (i32.eq (local.get $op) (i32.const 20)) (then
      (call $note (call $call (local.get $a) (i32.add (local.get $a) (i32.const 32)) (i32.const 3)
        (local.get $b) (local.get $c) (local.get $d) (local.get $e) (i32.const 4096)))
      (return)))
    (if (i32.eq (local.get $op) (i32.const 21)) (then
      (call $note (call $view (local.get $a) (i32.add (local.get $a) (i32.const 32)) (i32.const 3)
        (local.get $b) (local.get $c) (local.get $e) (i32.const 4096)))
      (return)))
    (if (i32.eq (local.get $op) (i32.const 22)) (then
      (return (call $sha256 (local.get $a) (local.get $b) (i32.const 65552)))))
    (if (i32.eq (local.get $op) (i32.const 23)) (then
      (return (call $note (call $verify (local.get $a) (local.get $b) (local.get $c) (local.get $d))))))
    (if (i32.eq (local.get $op) (i32.const 24)) (then
      (return (call $debug (local.get $a) (local.get $b)))))
