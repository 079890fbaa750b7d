//! A contract that calls whichever host functions its input names, and outputs a digest of all that it saw.
//!
//! The input is copied to address 0. It begins with the start and the end of a list of orders. Each has
//! the number of a function, eight arguments, a count of repeats, and a word to count up after each.

use marrowgate_ledger::HOST_FUNCTIONS;

pub(crate) const ORDER_WORDS: usize = 11;
/// The order that calls no function, but computes.
pub(crate) const COMPUTE: u32 = u32::MAX;

/// Where the actor keeps its context, of which the digest covers all but the height and the times.
pub(crate) const CALLER: u32 = 65_536;
pub(crate) const ITSELF: u32 = CALLER + 32;
pub(crate) const VALUE: u32 = CALLER + 96;
pub(crate) const BALANCE: u32 = CALLER + 112;
/// Where functions write the last amount, the attached tokens, the position among holders, and all else.
pub(crate) const SEEN: u32 = 65_792;
pub(crate) const ATTACHED: u32 = SEEN + 16;
pub(crate) const POSITION: u32 = ATTACHED + 48;
pub(crate) const SCRATCH: u32 = POSITION + 40;
pub(crate) const SCRATCH_BYTES: u32 = 56;
/// Where they write what a simulation cannot know, such as the nonce.
pub(crate) const UNREAD: u32 = 66_560;

/// Which functions an actor has. The ledger runs each kind by another path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// All of them.
    Full,
    /// The same, and other contracts may call it.
    Callable,
    /// None that works only in a first run.
    Solitary,
    /// Nor any for tokens.
    Plain,
}

impl Kind {
    pub(crate) const ALL: [Self; 4] = [Self::Full, Self::Callable, Self::Solitary, Self::Plain];

    pub(crate) fn has(self, function: &str) -> bool {
        let is_nested = matches!(function, "call" | "view" | "vote_check");
        match self {
            Self::Full | Self::Callable => true,
            Self::Solitary => !is_nested,
            Self::Plain => !is_nested && !function.starts_with("token_"),
        }
    }

    /// Its module, with no more than the first `known` functions.
    pub(crate) fn code(self, known: usize) -> Vec<u8> {
        let (mut imports, mut arms) = (String::new(), String::new());
        let functions = HOST_FUNCTIONS.iter().enumerate().take(known);
        for (number, function) in functions.filter(|(_, it)| self.has(it.name)) {
            let (name, params) = (function.name, "i32 ".repeat(function.params.into()));
            let (result, or_zero) =
                if function.returns { ("(result i32)", "") } else { ("", "(i32.const 0)") };
            let load = |at| format!("(i32.load offset={} (local.get $order))", 4 * at);
            let args = String::from_iter((1..=function.params).map(load));
            imports += &format!(
                r#"(import "marrowgate" "{name}" (func ${name} (param {params}) {result}))"#
            );
            arms += &format!(
                "(if (i32.eq (local.get $function) (i32.const {number}))
                   (then (call ${name} {args}) {or_zero} return))"
            );
        }
        let callable =
            if self == Self::Callable { r#"(@custom "marrowgate.callable" "")"# } else { "" };
        wat::parse_str(format!("(module {imports} {callable} {})", body(&arms))).unwrap()
    }
}

fn body(arms: &str) -> String {
    let (end, order_bytes) = (SCRATCH + SCRATCH_BYTES, 4 * ORDER_WORDS);
    format!(
        r#"(memory (export "memory") 2)
  (global $digest (mut i64) (i64.const 0))
  (func $mix (param $word i64)
    (global.set $digest (i64.rotl
      (i64.mul (i64.xor (global.get $digest) (local.get $word)) (i64.const 0x9e3779b97f4a7c15))
      (i64.const 29))))
  (func $note (param $at i32) (param $end i32)
    (loop $words
      (call $mix (i64.load (local.get $at)))
      (br_if $words
        (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (local.get $end)))))
  (func $obey (param $order i32) (result i32) (local $function i32) (local $left i32)
    (local.set $function (i32.load (local.get $order)))
    {arms}
    (local.set $left (i32.load offset=4 (local.get $order)))
    (loop $work (br_if $work (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    (i32.const 0))
  (func (export "run") (local $order i32) (local $left i32) (local $counter i32)
    (drop (call $input (i32.const 0) (i32.const {CALLER})))
    (call $context (i32.const {CALLER}))
    (call $note (i32.const {CALLER}) (i32.const {}))
    (local.set $order (i32.load (i32.const 0)))
    (block $done (loop $orders
      (br_if $done (i32.ge_u (local.get $order) (i32.load (i32.const 4))))
      (local.set $left (i32.load offset=36 (local.get $order)))
      (local.set $counter (i32.load offset=40 (local.get $order)))
      (loop $repeats
        (call $mix (i64.extend_i32_u (call $obey (local.get $order))))
        (call $note (i32.const {SEEN}) (i32.const {end}))
        (i32.store (local.get $counter) (i32.add (i32.load (local.get $counter)) (i32.const 1)))
        (br_if $repeats (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
      (local.set $order (i32.add (local.get $order) (i32.const {order_bytes})))
      (br $orders)))
    (i64.store (i32.const {UNREAD}) (global.get $digest))
    (call $output (i32.const {UNREAD}) (i32.const 8)))"#,
        BALANCE + 16
    )
}
