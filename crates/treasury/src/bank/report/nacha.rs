//! A NACHA file of returns. Each entry is followed by a line that says whether it is a return, or only a
//! notification of change.
//!
//! Banks save such files with any line ends or none, without their last spaces, and several in one.

use super::{BadReport, Event, Money, Notice, Report, Result};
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

pub(super) fn read(text: &str, decimals: u8, report: &mut Report) -> Result<()> {
    let (mut batch, mut entry) = ([b' '; LINE_BYTES], None::<Line>);
    // The count of the present file's entries and addenda, and the sum of their cents.
    let mut sums = None::<(u64, u128)>;
    for (number, line) in (1..).zip(lines(text)) {
        let damaged = || BadReport::Damaged(format!("see its line {number}"));
        let figure = |first, last| field(&line, first, last).parse::<u64>().map_err(|_| damaged());
        match (line[0], entry.take(), &mut sums) {
            (b'1', None, None) => sums = Some((0, 0)),
            (b'5' | b'8', None, Some(_)) => batch = line,
            (b'6', None, Some(_)) if matches!(field(&line, 3, 3), "2" | "7") => {
                return Err(BadReport::Payments);
            }
            (b'6', None, Some((count, cents))) => {
                (*count, *cents) = (*count + 1, *cents + u128::from(figure(30, 39)?));
                entry = Some(line);
            }
            (b'7', Some(entry), Some((count, _))) if matches!(field(&line, 2, 3), "98" | "99") => {
                *count += 1;
                report.add(notice([&batch, &entry, &line], decimals)?)?;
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
    sums.map_or(Ok(()), |_| Err(BadReport::Damaged("its last line is missing".into())))
}

fn notice([batch, entry, addenda]: [&Line; 3], decimals: u8) -> Result<Notice> {
    let (code, kind) = (field(addenda, 4, 6), field(entry, 3, 3));
    let event = match code.as_bytes() {
        [b'C', ..] if field(addenda, 2, 3) == "98" => Event::Changed,
        _ if kind != "1" => Event::Unclear,
        // The cooperative's bank dishonours a return with these, and the payee's contests that with the next.
        [b'R', b'6', _] | b"R70" => Event::Reversed,
        [b'R', b'7', _] => Event::Unclear,
        [b'R', b'0'..=b'9', b'0'..=b'9'] => Event::Returned,
        _ => Event::Unclear,
    };
    let dollars = format!("{}.{}", field(entry, 30, 37), field(entry, 38, 39));
    Ok(Notice {
        id: field(entry, 40, 54).into(),
        mentions: field(batch, 21, 40).into(),
        // A payout has no debits.
        is_traced: kind == "6",
        event,
        amounts: vec![Money::parse(&dollars, "USD", decimals)?],
        codes: vec![code.into()],
        words: field(addenda, 36, 79).into(),
        ..Notice::default()
    })
}
