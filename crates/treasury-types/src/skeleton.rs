//! What is left of a name when all that leaves it looking alike is taken away.
//!
//! That is Unicode's compatibility decomposition and case folding, and its list of confusable characters.
//! The libraries that have those would double a module, whose size every vote pays for. So
//! `tests/looks.rs` runs them over every character, and packs what they give into `looks.bin`.

use marrowgate_sdk::prelude::*;
use unicode_normalization::char::canonical_combining_class;

use crate::name::is_unseen;

/// The length of the runs in 2 bytes, the runs in order, and the texts that they point to.
const LOOKS: &[u8] = include_bytes!("looks.bin");
const TABLES: (&[u8], &[u8]) =
    LOOKS.split_at(2).1.split_at(u16::from_le_bytes([LOOKS[0], LOOKS[1]]) as usize);
const RUNS: &[[u8; 6]] = TABLES.0.as_chunks().0;
const TEXTS: &str = match str::from_utf8(TABLES.1) {
    Ok(texts) => texts,
    Err(_) => panic!("looks.bin is damaged"),
};

/// Two names look alike if this is the same.
pub fn skeleton(text: &str) -> String {
    with_spaces(text, "")
}

/// The [`skeleton`] with a plain space for each space of any kind.
pub fn spaced_skeleton(text: &str) -> String {
    with_spaces(text, " ")
}

fn with_spaces(text: &str, space: &str) -> String {
    let (mut skeleton, mut is_greek) = (String::with_capacity(2 * text.len()), false);
    for c in text.chars() {
        if c.is_ascii_alphanumeric() {
            skeleton.push(c.to_ascii_lowercase());
        } else if c.is_whitespace() {
            skeleton.push_str(space);
        } else if is_unseen(c) || is_greek && matches!(c, '\u{300}'..='\u{344}') {
            // Greek drops its accents in capitals.
            continue;
        } else {
            append_look(&mut skeleton, c, space);
        }
        is_greek = matches!(c, '\u{370}'..='\u{3FF}' | '\u{1F00}'..='\u{1FFF}')
            || is_greek && c == '\u{345}';
    }
    skeleton
}

fn append_look(skeleton: &mut String, c: char, space: &str) {
    if let '가'..='힣' = c {
        let index = c as u32 - '가' as u32;
        let parts = [0x1100 + index / 588, 0x1161 + index % 588 / 28, 0x11A7 + index % 28];
        let parts = parts.into_iter().filter(|&it| it != 0x11A7).filter_map(char::from_u32);
        return parts.for_each(|part| skeleton.push(part));
    }
    match Run::of(c) {
        None => append(skeleton, c),
        Some(Run { text_bytes: 0, first, is_paired, look }) => {
            let look = look + ((c as u32 - first) & !u32::from(is_paired));
            append(skeleton, char::from_u32(look).unwrap_or(c));
        }
        Some(Run { text_bytes, look, .. }) => {
            let text = TEXTS.get(look as usize..look as usize + text_bytes).unwrap_or("");
            // Most are a letter and its accents, and in order already.
            if text.as_bytes().first().is_some_and(u8::is_ascii_lowercase) && text_bytes <= 5 {
                return skeleton.push_str(text);
            }
            for part in text.chars() {
                if part == ' ' { skeleton.push_str(space) } else { append(skeleton, part) }
            }
        }
    }
}

/// Keeps accents in Unicode's order, and leaves out what only repeats the last character's look.
fn append(skeleton: &mut String, c: char) {
    let class = class_of(c);
    if class == 0 {
        if c != '\'' || !skeleton.ends_with('\'') {
            skeleton.push(c);
        }
    // Lowering a dotted capital I leaves this dot.
    } else if c != '\u{307}' || !skeleton.ends_with('i') {
        skeleton.insert(skeleton.trim_end_matches(|it| class_of(it) > class).len(), c);
    }
}

/// The common alphabets need no look-up.
fn class_of(c: char) -> u8 {
    if matches!(c, ..'\u{300}' | '\u{370}'..'\u{483}') { 0 } else { canonical_combining_class(c) }
}

/// Neighbouring characters whose looks follow one rule. It is two numbers of 24 bits: the first
/// character above 7 bits that count the rest, and then the other fields in order.
struct Run {
    first: u32,
    /// Whether they are pairs of a capital and its small letter.
    is_paired: bool,
    /// 6 bits: the length of the text that all look like, or 0 if their looks are neighbours too.
    text_bytes: usize,
    /// 17 bits: the start of that text, or else the first one's look.
    look: u32,
}

impl Run {
    fn of(c: char) -> Option<Self> {
        let key = |run: &[u8; 6]| u32::from_le_bytes([run[0], run[1], run[2], run[3]]) & 0xFF_FFFF;
        let after = RUNS.partition_point(|run| key(run) <= (c as u32) << 7 | 0x7F);
        let run = RUNS.get(after.checked_sub(1)?)?;
        let (first, more) = (key(run) >> 7, key(run) & 0x7F);
        let rest = u32::from_le_bytes([run[3], run[4], run[5], 0]);
        let (is_paired, text_bytes) = (rest >> 23 == 1, (rest >> 17 & 0x3F) as usize);
        let run = Self { first, is_paired, text_bytes, look: rest & 0x1_FFFF };
        (c as u32 - first <= more).then_some(run)
    }
}
