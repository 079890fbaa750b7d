//! Modules that are written to be slow. Each exports `main`, which never returns.
//!
//! Their instructions come in a random order that is too long for a processor to learn.

#![allow(dead_code, unreachable_pub, reason = "the examples of three crates each use a part")]

/// A kind of slow code.
pub struct Shape {
    pub name: &'static str,
    /// Each leaves one `i32` on the stack in place of another. A `?` stands for one of `fillers`.
    pieces: &'static [&'static str],
    fillers: &'static [&'static str],
}

const UNARY: &[&str] = &["clz", "ctz", "eqz", "popcnt", "extend8_s", "extend16_s"];
const BINARY: &[&str] = &[
    "add", "sub", "mul", "and", "or", "xor", "shl", "shr_u", "shr_s", "rotl", "rotr", "eq", "ne",
    "lt_u", "gt_s",
];

pub static SHAPES: [Shape; 10] = [
    Shape { name: "unary instructions at random", pieces: &["i32.?"], fillers: UNARY },
    Shape {
        name: "unary instructions between globals",
        pieces: &["i32.?", "i32.? global.set 0 global.get 0", "memory.size i32.add"],
        fillers: UNARY,
    },
    Shape {
        name: "binary instructions at random",
        pieces: &["local.get 0 i32.?", "i32.const 5 i32.?"],
        fillers: BINARY,
    },
    Shape {
        name: "unary and binary instructions in turn",
        pieces: &[
            "local.get 0 i32.? i32.clz",
            "local.get 0 i32.? i32.eqz",
            "i32.ctz",
            "local.tee 1",
        ],
        fillers: BINARY,
    },
    Shape {
        name: "branches at random",
        pieces: &[
            "local.get 0 if end",
            "block local.get ? br_if 0 end",
            "block br 0 end",
            "i32.clz",
        ],
        fillers: &["0", "1"],
    },
    Shape {
        name: "jumps and unary instructions",
        pieces: &["block (param i32) (result i32) br 0 end i32.?"],
        fillers: UNARY,
    },
    Shape { name: "calls and unary instructions", pieces: &["call $same i32.?"], fillers: UNARY },
    Shape {
        name: "short runs of unary instructions",
        pieces: &[
            "i32.extend8_s i32.? i32.? local.tee 1",
            "i32.extend16_s i32.? local.tee 0",
            "i32.? i32.? local.tee 1",
        ],
        fillers: UNARY,
    },
    Shape {
        name: "pushes, and then binary instructions",
        pieces: &[
            "memory.size global.get 0 i32.? i32.?",
            "global.get 0 i32.?",
            "memory.size i32.?",
            "i32.clz",
        ],
        fillers: BINARY,
    },
    Shape {
        name: "loads across pages at random",
        pieces: &["i32.clz i32.? offset=4063", "i32.ctz i32.? offset=8159"],
        fillers: &["load", "load16_u", "load16_s"],
    },
];

impl Shape {
    /// A module that repeats about this many instructions.
    pub fn module(&self, seed: u64, instructions: usize) -> Vec<u8> {
        let (mut state, mut body, mut count) = (seed, String::new(), 0);
        let mut pick = |choices: &[&'static str]| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1_442_695_040_888_963_407);
            choices[(state >> 33) as usize % choices.len()]
        };
        while count < instructions {
            let mut piece = pick(self.pieces).to_owned();
            while piece.contains('?') {
                piece = piece.replacen('?', pick(self.fillers), 1);
            }
            count += piece.split(' ').filter(|word| word.starts_with(char::is_alphabetic)).count();
            body.extend([&piece, " "]);
        }
        let text = format!(
            r#"(module (memory 1) (global (mut i32) (i32.const 0))
                 (func $same (param i32) (result i32) local.get 0)
                 (func (export "main") (local i32 i32) (local.set 0 (i32.const 3))
                   i32.const 0 loop (param i32) {body} br 0 end))"#
        );
        wat::parse_str(text).unwrap()
    }
}

/// Nearly the largest module, in the shape that is slowest to load. It writes to all of 2 MiB.
pub fn large_and_dirty(seed: u64) -> Vec<u8> {
    let text = format!(
        r#"(module (memory 32) {}
             (func (export "main") (local $at i32) (local $count i64)
               (local.set $count (i64.const {}))
               (loop
                 (i64.store (local.get $at) (local.tee $count (i64.add (local.get $count) (i64.const 1))))
                 (local.set $at (i32.and (i32.add (local.get $at) (i32.const 4096)) (i32.const 0x1fffff)))
                 (br 0))))"#,
        "(func)".repeat(65_000),
        seed << 40,
    );
    wat::parse_str(text).unwrap()
}
