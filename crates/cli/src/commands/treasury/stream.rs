//! Prints a table of any length as it is read: as CSV, or as one JSON object.

use std::io::{self, BufWriter, ErrorKind, Write};

use anyhow::Context;
use marrowgate_client::api::Change;
use marrowgate_treasury::{books, escape_cell};
use marrowgate_types::Amount;
use serde_json::json;

use super::notes::Notes;
use crate::out::Out;
use crate::{Global, show};

/// A value in a row.
pub(super) enum Cell<'a> {
    Text(&'a str),
    /// Coins in CSV, and base units in JSON.
    Money(Amount),
    /// The same, for money that went out.
    Debit(Amount),
}

impl<'a> From<&'a books::Cell> for Cell<'a> {
    fn from(cell: &'a books::Cell) -> Self {
        match cell {
            books::Cell::Text(text) => Self::Text(text),
            books::Cell::Money(Change::In(amount)) => Self::Money(*amount),
            books::Cell::Money(Change::Out(amount)) => Self::Debit(*amount),
        }
    }
}

/// In JSON the rows come first, as `rows`, and the notes after them. If reading fails midway, an
/// `error` takes their place.
pub(super) struct Stream<'a> {
    out: BufWriter<Out>,
    headings: &'a [&'a str],
    is_json: bool,
    decimals: u8,
    rows: u64,
}

impl<'a> Stream<'a> {
    pub(super) fn new(headings: &'a [&'a str], decimals: u8, global: &Global) -> Self {
        let out = BufWriter::with_capacity(1 << 16, Out::lock());
        Self { out, headings, is_json: global.json, decimals, rows: 0 }
    }

    /// Prints a row, with a cell for each heading.
    pub(super) fn add(&mut self, cells: &[Cell<'_>]) -> anyhow::Result<()> {
        self.write(cells).context(CANNOT_WRITE)
    }

    fn begin(&mut self) -> io::Result<()> {
        if self.is_json {
            write!(self.out, "{{\"rows\":[")
        } else {
            writeln!(self.out, "{}", self.headings.join(","))
        }
    }

    fn write(&mut self, cells: &[Cell<'_>]) -> io::Result<()> {
        if self.rows == 0 {
            self.begin()?;
        }
        let Self { out, is_json, decimals, .. } = self;
        if *is_json {
            write!(out, "{}{{", if self.rows == 0 { "" } else { "," })?;
        }
        self.rows += 1;
        for (at, (cell, heading)) in cells.iter().zip(self.headings).enumerate() {
            out.write_all(if at == 0 { b"" } else { b"," })?;
            let sign = if matches!(cell, Cell::Debit(_)) { "-" } else { "" };
            match (cell, *is_json) {
                (Cell::Text(text), true) => write!(out, "\"{heading}\":{}", json!(text))?,
                (Cell::Text(""), false) => {}
                (Cell::Text(text), false) => out.write_all(escape_cell(text).as_bytes())?,
                (Cell::Money(it) | Cell::Debit(it), true) => {
                    write!(out, "\"{heading}\":\"{sign}{}\"", it.0)?;
                }
                (Cell::Money(it) | Cell::Debit(it), false) => {
                    write!(out, "{sign}{}", it.to_coins(*decimals))?;
                }
            }
        }
        out.write_all(if *is_json { b"}" } else { b"\n" })
    }

    /// Ends the table with the `outcome` of reading it. The notes go to standard error, or into the JSON.
    pub(super) fn finish(
        mut self,
        outcome: anyhow::Result<Notes>,
        global: &Global,
    ) -> anyhow::Result<()> {
        let is_closed = |error: &anyhow::Error| {
            error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::BrokenPipe)
        };
        let outcome = outcome.map(|mut notes| {
            if let Some(age_ms) = global.stale_age_ms() {
                notes.text.add("STALE", format_args!("this is {} old", show::duration(age_ms)));
                notes
                    .json
                    .extend([("stale".into(), true.into()), ("age_ms".into(), age_ms.into())]);
            }
            notes
        });
        let written = match &outcome {
            Err(_) if self.rows == 0 => Ok(()),
            Err(error) => self.end(&json!({ "error": format!("{error:#}") })),
            Ok(notes) => self.end(&json!(notes.json)),
        };
        match outcome.and_then(|notes| written.context(CANNOT_WRITE).map(|()| notes)) {
            // A reader such as `head` has had all that it wants.
            Err(error) if is_closed(&error) => Ok(()),
            Ok(notes) if !self.is_json => {
                eprintln!("{}", notes.text);
                Ok(())
            }
            ended => ended.map(drop),
        }
    }

    fn end(&mut self, fields: &serde_json::Value) -> io::Result<()> {
        if self.rows == 0 {
            self.begin()?;
        }
        if self.is_json {
            let fields = fields.to_string();
            writeln!(self.out, "]{}{}", if fields == "{}" { "" } else { "," }, &fields[1..])?;
        }
        self.out.flush()
    }
}

const CANNOT_WRITE: &str = "cannot write to standard output";
