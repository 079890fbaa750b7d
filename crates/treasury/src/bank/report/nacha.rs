//! A NACHA file of returns. Each entry is followed by a line that says whether it is a return, or only a
//! notification of change.
//!
//! Banks save such files with any line ends or none, without their last spaces, and several in one.

use super::{BadReport, Report, Result, money};
use crate::bank::Returned;
use crate::nacha::LINE_BYTES;

type Line = [u8; LINE_BYTES];

/// The lines of `text`, each at its full length. A letter beyond ASCII takes one place, as it did for the bank.
fn lines(text: &str) -> impl Iterator<Item = Line> {
    let lines = text.split(['\r', '\n']).map(|it| it.trim_end_matches([' ', '\x1a']));
    lines.flat_map(|line| {
        let mut rest =
            line.chars().map(|it| if it.is_ascii() { it as u8 } else { b'?' }).peekable();
        std::iter::from_fn(move || {
            rest.peek()?;
            Some(std::array::from_fn(|_| rest.next().unwrap_or(b' ')))
        })
    })
}

/// The field in these places, which count from 1 as in NACHA's rules.
fn field(line: &Line, first: usize, last: usize) -> &str {
    str::from_utf8(&line[first - 1..last]).unwrap_or_default().trim()
}

pub(super) fn read(text: &str, decimals: u8) -> Result<Report> {
    let (mut report, mut entry) = (Report::default(), None::<Line>);
    // The count of the present file's entries and addenda, and the sum of their cents.
    let mut sums = None::<(u64, u128)>;
    for (number, line) in (1..).zip(lines(text)) {
        let damaged = || BadReport::Damaged(format!("see its line {number}"));
        let figure = |first, last| field(&line, first, last).parse::<u64>().map_err(|_| damaged());
        match (line[0], entry.take(), &mut sums) {
            (b'1', None, None) => sums = Some((0, 0)),
            (b'5' | b'8', None, Some(_)) => {}
            (b'6', None, Some(_)) if matches!(field(&line, 3, 3), "2" | "7") => {
                return Err(BadReport::Payments);
            }
            (b'6', None, Some((count, cents))) => {
                (*count, *cents) = (*count + 1, *cents + u128::from(figure(30, 39)?));
                entry = Some(line);
            }
            (b'7', Some(entry), Some((count, _))) if matches!(field(&line, 2, 3), "98" | "99") => {
                *count += 1;
                add(&entry, field(&line, 4, 6), decimals, &mut report)?;
            }
            (b'9', None, None) if line == [b'9'; LINE_BYTES] => {}
            (b'9', None, Some(found)) => {
                let cents = u128::from(figure(32, 43)? + figure(44, 55)?);
                if *found != (figure(14, 21)?, cents) {
                    return Err(BadReport::Damaged("its entries do not have its totals".into()));
                }
                sums = None;
            }
            _ => return Err(damaged()),
        }
    }
    sums.map_or(Ok(report), |_| Err(BadReport::Damaged("its last line is missing".into())))
}

/// Notes an `entry` that has come back with this `code`, such as R03.
fn add(entry: &Line, code: &str, decimals: u8, report: &mut Report) -> Result<()> {
    let reference = field(entry, 40, 54).to_owned();
    match code.as_bytes() {
        [b'C', ..] => report.changes.push(reference),
        // A debit that comes back is no payout's.
        _ if field(entry, 3, 3) == "6" => {}
        // With these, two banks dispute an earlier return.
        [b'R', b'6' | b'7', _] => return Err(BadReport::Unclear(reference)),
        [b'R', b'0'..=b'9', b'0'..=b'9'] if field(entry, 3, 3) == "1" => {
            let dollars = format!("{}.{}", field(entry, 30, 37), field(entry, 38, 39));
            let amount = Some(money(&dollars, decimals)?);
            report.add(Returned::Row { reference, amount }, code == "R24");
        }
        _ => return Err(BadReport::Unclear(reference)),
    }
    Ok(())
}
