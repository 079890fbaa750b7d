;; A wide probe: `probe.wat`, with methods that use what rules 4 added.
;; Memory beyond the probe's: 72 the callee's input, 144 the callee.
(module
  (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
  (import "marrowgate" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (; the probe ;)
  (data (i32.const 520) "note")

  (func (export "note")
    (drop (call $input (i32.const 0) (i32.const 72)))
    (call $event (i32.const 520) (i32.const 4) (i32.const 16) (i32.const 8))
    (call $work))

  ;; Calls another probe with its amount attached, and then works.
  (func (export "relay")
    (drop (call $input (i32.const 0) (i32.const 176)))
    (drop (call $call (i32.const 144) (i32.const 520) (i32.const 4) (i32.const 72) (i32.const 72)
      (i32.const 24) (i32.const 600) (i32.const 40)))
    (call $work))

  ;; Writes a word to each of 992 pages, works, and then announces what each page holds.
  (func (export "spread") (local $at i32)
    (drop (call $input (i32.const 0) (i32.const 72)))
    (drop (memory.grow (i32.const 62)))
    (local.set $at (i32.const 0x10000))
    (loop $again
      (i64.store (local.get $at) (i64.xor (i64.load (i32.const 16)) (i64.extend_i32_u (local.get $at))))
      (br_if $again (i32.ne (local.tee $at (i32.add (local.get $at) (i32.const 4096))) (i32.const 0x3f0000))))
    (call $work)
    (local.set $at (i32.const 0x10000))
    (loop $again
      (call $event (i32.const 520) (i32.const 4) (local.get $at) (i32.const 8))
      (br_if $again (i32.ne (local.tee $at (i32.add (local.get $at) (i32.const 4096))) (i32.const 0x3f0000))))))
