//! Walks through a report's elements, without keeping them.

use quick_xml::Reader;
use quick_xml::events::Event;

use super::{BadReport, MAX_TEXT_BYTES, Money, Result};

/// ISO 20022's deepest elements have a path of about a third of this.
const MAX_PATH_BYTES: usize = 512;

/// An element that has just ended.
#[derive(Clone, Copy)]
pub(super) struct Element<'a> {
    /// Any text that it ends with.
    pub(super) text: &'a str,
    currency: &'a str,
    decimals: u8,
}

impl Element<'_> {
    pub(super) fn money(self) -> Result<Money> {
        Money::parse(self.text, self.currency, self.decimals)
    }

    pub(super) fn count(self) -> Result<u64> {
        self.text.parse().map_err(|_| damaged("a count is unreadable"))
    }
}

fn damaged(what: &str) -> BadReport {
    BadReport::Damaged(what.into())
}

fn clipped(text: &str) -> &str {
    let text = text.trim();
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

/// Shows `visit` each element at its end, with a path such as `/Document/A/B`.
pub(super) fn walk(
    text: &str,
    decimals: u8,
    mut visit: impl FnMut(&str, Element<'_>) -> Result<()>,
) -> Result<()> {
    let (mut reader, [mut path, mut value, mut currency]) =
        (Reader::from_str(text), [const { String::new() }; 3]);
    let is_filler = |it: char| it.is_whitespace() || matches!(it, '\u{feff}' | '\x1a' | '\0');
    reader.config_mut().expand_empty_elements = true;
    loop {
        match reader.read_event().map_err(|_| damaged("it is no sound XML"))? {
            Event::Start(_) if path.len() > MAX_PATH_BYTES => {
                return Err(damaged("its elements nest too deeply"));
            }
            Event::Start(tag) => {
                path.extend(["/", tag.local_name().as_ref()]);
                value.clear();
                currency.clear();
                let stated =
                    tag.try_get_attribute("Ccy").map_err(|_| damaged("it is no sound XML"))?;
                currency.extend(stated.as_ref().map(|it| &*it.value));
            }
            Event::Text(text) if path.is_empty() && !text.chars().all(is_filler) => {
                return Err(BadReport::Unknown);
            }
            Event::Text(text) => value.push_str(&text),
            Event::CData(text) => value.push_str(&text),
            Event::GeneralRef(it) => {
                value.push(it.resolve_char_ref().ok().flatten().unwrap_or('?'))
            }
            Event::End(_) => {
                let (text, currency) = (clipped(&value), clipped(&currency));
                visit(&path, Element { text, currency, decimals })?;
                value.clear();
                path.truncate(path.rfind('/').unwrap_or(0));
            }
            Event::Eof if path.is_empty() => return Ok(()),
            Event::Eof => return Err(damaged("an element does not end")),
            _ => {}
        }
    }
}
