;; Writes all over a memory of any size, and returns a digest of what it reads back.
;;
;; The input is the memory's size in pages of 4 KiB, the number of writes, the bytes in each, and a
;; seed: 4 bytes each. A write changes the word that lies across two pages, and that many bytes of both.
(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (memory (export "memory") 1)
  (func (export "run") (local $pages i32) (local $left i32) (local $bytes i32) (local $at i32)
    (local $state i64)
    (drop (call $input (i32.const 0) (i32.const 16)))
    (local.set $pages (i32.load (i32.const 0)))
    (local.set $left (i32.load (i32.const 4)))
    (local.set $bytes (i32.load (i32.const 8)))
    (local.set $state (i64.load32_u (i32.const 12)))
    (if (i32.eq (memory.grow (i32.div_u (i32.sub (local.get $pages) (i32.const 1)) (i32.const 16)))
                (i32.const -1))
      (then unreachable))
    (loop $writes
      (local.set $state (i64.add (i64.mul (local.get $state) (i64.const 6364136223846793005))
                                 (i64.const 1)))
      (local.set $at (i32.shl
        (i32.rem_u (i32.wrap_i64 (i64.shr_u (local.get $state) (i64.const 33)))
                   (i32.sub (local.get $pages) (i32.const 1)))
        (i32.const 12)))
      (local.set $state (i64.xor (local.get $state) (i64.load offset=4092 (local.get $at))))
      (i64.store offset=4092 (local.get $at) (i64.rotl (local.get $state) (i64.const 7)))
      (memory.fill (local.get $at) (local.get $left) (local.get $bytes))
      (memory.fill (i32.add (local.get $at) (i32.const 4100)) (local.get $left) (local.get $bytes))
      (br_if $writes (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    (i64.store (i32.const 0) (local.get $state))
    (call $output (i32.const 0) (i32.const 8))))
