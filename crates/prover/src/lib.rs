//! The prover of secret votes, as a module for browsers. It is no contract, and imports nothing.
//!
//! Its caller writes a request at [`buffer`], calls [`seal`], and reads the vote from the same place.

#![allow(unsafe_code, reason = "an export needs its name")]

use std::sync::Mutex;

use marrowgate_ballot::vote::{self, MAX_BYTES, Terms};

static BUFFER: Mutex<[u8; MAX_BYTES]> = Mutex::new([0; MAX_BYTES]);

/// Where requests and votes lie.
#[unsafe(no_mangle)]
pub extern "C" fn buffer() -> *const u8 {
    BUFFER.lock().map_or(std::ptr::null(), |it| it.as_ptr())
}

/// Takes a request of `len` bytes: the terms, a seed, and a byte for each mark. Gives the length of the vote,
/// or 0 if the terms forbid it.
#[unsafe(no_mangle)]
pub extern "C" fn seal(len: usize) -> usize {
    let Ok(mut buffer) = BUFFER.lock() else { return 0 };
    let vote = buffer.get(..len).and_then(answer).unwrap_or_default();
    buffer[..vote.len()].copy_from_slice(&vote);
    vote.len()
}

fn answer(request: &[u8]) -> Option<Vec<u8>> {
    let (terms, rest) = request.split_first_chunk()?;
    let (seed, marks) = rest.split_first_chunk()?;
    vote::seal(&Terms::decode(terms)?, &Vec::from_iter(marks.iter().map(|&it| it.into())), seed)
}
