//! A record as a file. It is one JSON object with a line for each vote, so that a member can search it for
//! their tracker, and a program can read gigabytes of it in little memory:
//!
//! ```text
//! {"record":1,"head":"BASE64 OF ITS BORSH","anchors":{...},"votes":[
//!  "TRACKER ROW SHARES BASE64 OF THE VOTE"
//! ,"TRACKER ROW SHARES BASE64 OF THE VOTE"
//! ]}
//! ```
//!
//! The reader takes only what the writer would write, so no altered byte goes unnoticed.

use std::io::{self, BufRead, Read, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use marrowgate_types::{Hash, encode};
use rayon::prelude::*;

use super::{Anchors, BadRecord, Head, RecordedVote};

/// The first line has a certificate for each change of the producers.
const MAX_HEAD_BYTES: u64 = 32 << 20;
const MAX_VOTE_LINE_BYTES: u64 = 2 * marrowgate_ballot::vote::MAX_BYTES as u64;
/// So many votes are read at once: at most 60 MB.
const VOTES_AT_ONCE: usize = 2_048;
const START: &str = r#"{"record":1,"head":""#;
const BEFORE_ANCHORS: &str = r#"","anchors":"#;
const BEFORE_VOTES: &str = ",\"votes\":[\n";
const END: &str = "]}\n";

fn first_line(head: &Head, anchors: &Anchors) -> String {
    let anchors = serde_json::to_string(anchors).expect("proofs are plain data");
    [START, &BASE64.encode(encode(head)), BEFORE_ANCHORS, &anchors, BEFORE_VOTES].concat()
}

fn vote_line(RecordedVote { row, shares, bytes }: &RecordedVote, is_first: bool) -> String {
    let (comma, tracker) = (if is_first { ' ' } else { ',' }, Hash::of(bytes));
    format!("{comma}\"{tracker} {row} {shares} {}\"\n", BASE64.encode(bytes))
}

/// Writes a record.
pub struct RecordWriter<W> {
    out: W,
    is_empty: bool,
}

impl<W: Write> RecordWriter<W> {
    /// Writes all that comes before the votes.
    pub fn new(mut out: W, head: &Head, anchors: &Anchors) -> io::Result<Self> {
        out.write_all(first_line(head, anchors).as_bytes()).map(|()| Self { out, is_empty: true })
    }

    /// Writes more votes.
    pub fn add(&mut self, votes: &[RecordedVote]) -> io::Result<()> {
        votes.iter().try_for_each(|vote| {
            self.out.write_all(vote_line(vote, std::mem::take(&mut self.is_empty)).as_bytes())
        })
    }

    /// Writes the end, without which no reader takes it.
    pub fn finish(mut self) -> io::Result<W> {
        self.out.write_all(END.as_bytes()).and_then(|()| self.out.flush()).map(|()| self.out)
    }
}

/// Gives a record's votes, some at a time.
pub struct RecordReader<R> {
    input: R,
    /// The lines that it has read.
    lines: u64,
    has_ended: bool,
}

impl<R: BufRead> RecordReader<R> {
    /// Reads all that comes before the votes.
    pub fn new(input: R) -> Result<(Self, Head, Anchors), BadRecord> {
        let mut reader = Self { input, lines: 0, has_ended: false };
        let line = reader.line(MAX_HEAD_BYTES)?;
        let read = || {
            let inner = line.strip_prefix(START)?.strip_suffix(BEFORE_VOTES)?;
            let (head, anchors) = inner.split_once(BEFORE_ANCHORS)?;
            let head = borsh::from_slice(&BASE64.decode(head).ok()?).ok()?;
            let anchors = serde_json::from_str(anchors).ok()?;
            (first_line(&head, &anchors) == line).then_some((head, anchors))
        };
        let (head, anchors) = read().ok_or(BadRecord::Malformed(1))?;
        Ok((reader, head, anchors))
    }

    fn line(&mut self, most_bytes: u64) -> Result<String, BadRecord> {
        let mut bytes = Vec::new();
        (&mut self.input).take(most_bytes).read_until(b'\n', &mut bytes).map_err(BadRecord::Io)?;
        self.lines += 1;
        let line = String::from_utf8(bytes).ok().filter(|it| it.ends_with('\n'));
        line.ok_or(BadRecord::Malformed(self.lines))
    }

    /// The next votes, or none at the end.
    pub fn votes(&mut self) -> Result<Vec<RecordedVote>, BadRecord> {
        let mut lines = Vec::new();
        while !self.has_ended && lines.len() < VOTES_AT_ONCE {
            let line = self.line(MAX_VOTE_LINE_BYTES)?;
            self.has_ended = line == END;
            lines.extend((!self.has_ended).then_some((self.lines, line)));
        }
        if self.has_ended && !self.input.fill_buf().map_err(BadRecord::Io)?.is_empty() {
            return Err(BadRecord::Malformed(self.lines + 1));
        }
        let read = |(number, line): &(u64, String)| {
            let vote = read_vote(line).filter(|vote| vote_line(vote, *number == 2) == *line);
            vote.ok_or(BadRecord::Malformed(*number))
        };
        lines.par_iter().map(read).collect()
    }
}

fn read_vote(line: &str) -> Option<RecordedVote> {
    let mut fields = line.get(2..)?.strip_suffix("\"\n")?.split(' ').skip(1);
    let (row, shares) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    Some(RecordedVote { row, shares, bytes: BASE64.decode(fields.next()?).ok()? })
}
