//! Two ways to run straight-line integer code, timed on programs that repeat soon and that do not.
//!
//! One jumps to the code for each instruction. The other works out every possible result and picks
//! one by index, so it has no jump to mispredict.

use std::hint::black_box;
use std::time::Instant;

const KINDS: usize = 24;
const INSTRUCTIONS_TIMED: usize = 30_000_000;

/// `slots[result] = kind(last, slots[operand])`, where `last` is the result before.
#[derive(Clone, Copy)]
struct Op {
    kind: u8,
    operand: u8,
    result: u8,
}

#[inline(always)]
fn apply(kind: usize, a: u32, b: u32) -> u32 {
    match kind {
        0 => a.wrapping_add(b),
        1 => a.wrapping_sub(b),
        2 => a.wrapping_mul(b),
        3 => a & b,
        4 => a | b,
        5 => a ^ b,
        6 => a.wrapping_shl(b),
        7 => a.wrapping_shr(b),
        8 => (a as i32).wrapping_shr(b) as u32,
        9 => a.rotate_left(b),
        10 => a.rotate_right(b),
        11 => (a == b).into(),
        12 => (a != b).into(),
        13 => (a < b).into(),
        14 => (a > b).into(),
        15 => ((a as i32) < b as i32).into(),
        16 => (a as i32 > b as i32).into(),
        17 => (a == 0).into(),
        18 => a.leading_zeros(),
        19 => a.trailing_zeros(),
        20 => a.count_ones(),
        21 => a as i8 as u32,
        22 => a as i16 as u32,
        _ => b,
    }
}

fn by_jump(kind: usize, a: u32, b: u32) -> u32 {
    apply(kind, a, b)
}

fn by_index(kind: usize, a: u32, b: u32) -> u32 {
    // Written out, because the compiler leaves a loop over the kinds as a loop.
    macro_rules! all {
        ($($kind:literal)*) => { [$(apply($kind, a, b)),*] };
    }
    let all: [u32; KINDS] = all!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23);
    all[kind]
}

/// Gives the nanoseconds for each instruction, and a digest of all their results.
#[inline(never)]
fn run(program: &[Op], execute: impl Fn(usize, u32, u32) -> u32) -> (f64, u64) {
    let mut slots: [u32; 256] = std::array::from_fn(|at| (at as u32).wrapping_mul(0x9e37_79b1));
    let (mut last, mut digest, began) = (1, 0u64, Instant::now());
    for _ in 0..INSTRUCTIONS_TIMED / program.len() {
        for op in black_box(program) {
            last = execute(op.kind.into(), last, slots[usize::from(op.operand)]);
            slots[usize::from(op.result)] = last;
            digest = digest.rotate_left(1) ^ u64::from(last);
        }
    }
    (began.elapsed().as_secs_f64() * 1e9 / INSTRUCTIONS_TIMED as f64, digest)
}

fn main() {
    let mut state = 1u64;
    let mut op = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let [.., operand, result, kind] = state.to_le_bytes();
        // The upper slots are never written, so the values do not die away.
        Op { kind: kind % KINDS as u8, operand, result: result / 2 }
    };
    println!("| Instructions in the loop | By jump, ns | By index, ns |\n| --- | --- | --- |");
    for length in [100, 1_000, 10_000, 100_000] {
        let program: Vec<Op> = (0..length).map(|_| op()).collect();
        let (jump, index) = (run(&program, by_jump), run(&program, by_index));
        assert_eq!(jump.1, index.1);
        println!("| {length} | {:.2} | {:.2} |", jump.0, index.0);
    }
}
