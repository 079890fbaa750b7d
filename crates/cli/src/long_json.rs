//! Fields of a JSON object that are too long to hold, and are made while they are printed.
//!
//! The bytes are those that the whole object would give.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use serde::Serialize;
use serde_json::{Map, Value};

type WriteValue = Box<dyn Fn(&mut dyn Write) -> io::Result<()> + Send + Sync>;

#[derive(Default)]
pub(crate) struct LongJson(BTreeMap<&'static str, WriteValue>);

impl LongJson {
    pub(crate) fn insert(
        &mut self,
        name: &'static str,
        write: impl Fn(&mut dyn Write) -> io::Result<()> + Send + Sync + 'static,
    ) {
        self.0.insert(name, Box::new(write));
    }

    pub(crate) fn append(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Writes one object, with these fields and the `others`.
    pub(crate) fn write(&self, others: &Map<String, Value>, out: &mut dyn Write) -> io::Result<()> {
        let names = others.keys().map(String::as_str).chain(self.0.keys().copied());
        write_between(["{", "}"], out, BTreeSet::from_iter(names), |out, name| {
            write_value(out, name)?;
            out.write_all(b":")?;
            match self.0.get(name) {
                Some(write) => write(out),
                None => write_value(out, &others[name]),
            }
        })
    }
}

pub(crate) fn write_value(out: &mut dyn Write, value: impl Serialize) -> io::Result<()> {
    Ok(serde_json::to_writer(out, &value)?)
}

pub(crate) fn write_list<T>(
    out: &mut dyn Write,
    items: impl IntoIterator<Item = T>,
    write: impl Fn(&mut dyn Write, T) -> io::Result<()>,
) -> io::Result<()> {
    write_between(["[", "]"], out, items, write)
}

fn write_between<T>(
    [open, close]: [&str; 2],
    out: &mut dyn Write,
    items: impl IntoIterator<Item = T>,
    write: impl Fn(&mut dyn Write, T) -> io::Result<()>,
) -> io::Result<()> {
    out.write_all(open.as_bytes())?;
    for (at, item) in items.into_iter().enumerate() {
        out.write_all(if at == 0 { b"" } else { b"," })?;
        write(out, item)?;
    }
    out.write_all(close.as_bytes())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn it_gives_the_bytes_of_the_whole_object() {
        let (mut long, mut written) = (LongJson::default(), Vec::new());
        long.insert("b", |out| write_list(out, ["\"", "é"], write_value));
        long.insert("d", |out| write_list(out, 0..0, write_value));
        long.write(json!({ "c": null, "a": [1] }).as_object().unwrap(), &mut written).unwrap();
        let whole = json!({ "d": [], "c": null, "b": ["\"", "é"], "a": [1] });
        assert_eq!(written, whole.to_string().as_bytes());
    }
}
