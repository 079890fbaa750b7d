//! Walks through a report's elements, without keeping them.

use quick_xml::Reader;
use quick_xml::events::Event;

use super::{BadReport, Result};

/// ISO 20022's deepest elements have a path of about a third of this.
const MAX_PATH_BYTES: usize = 512;

fn damaged(what: &str) -> BadReport {
    BadReport::Damaged(what.into())
}

/// The name of the message that `text` holds.
pub(super) fn kind_of(text: &str) -> Result<String> {
    let (mut reader, mut is_within) = (Reader::from_str(text), false);
    loop {
        match reader.read_event().map_err(|_| BadReport::Unknown)? {
            Event::Start(tag) if is_within => return Ok(tag.local_name().as_ref().to_owned()),
            Event::Start(tag) => is_within = tag.local_name().as_ref() == "Document",
            Event::Eof => return Err(BadReport::Unknown),
            _ => {}
        }
    }
}

/// At the end of each element, shows `visit` its path, such as `/Document/A/B`, and any text that it ends with.
pub(super) fn walk(text: &str, mut visit: impl FnMut(&str, &str) -> Result<()>) -> Result<()> {
    let (mut reader, mut path, mut value) = (Reader::from_str(text), String::new(), String::new());
    reader.config_mut().expand_empty_elements = true;
    loop {
        match reader.read_event().map_err(|_| damaged("it is no sound XML"))? {
            Event::Start(_) if path.len() > MAX_PATH_BYTES => {
                return Err(damaged("its elements nest too deeply"));
            }
            Event::Start(tag) => {
                path.extend(["/", tag.local_name().as_ref()]);
                value.clear();
            }
            Event::Text(text) => value.push_str(&text),
            Event::CData(text) => value.push_str(&text),
            Event::GeneralRef(it) => {
                value.push(it.resolve_char_ref().ok().flatten().unwrap_or('?'))
            }
            Event::End(_) => {
                visit(&path, value.trim())?;
                value.clear();
                path.truncate(path.rfind('/').unwrap_or(0));
            }
            Event::Eof if path.is_empty() => return Ok(()),
            Event::Eof => return Err(damaged("an element does not end")),
            _ => {}
        }
    }
}
