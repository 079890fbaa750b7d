//! Turns an interface of version 2 into one of version 1.
//!
//! In version 2, `{"same_as": N}` stands for a struct or an enum that came earlier. Those are numbered from
//! 0 in the order in which they end: in each method's inputs and then its output, and last in the events.

use serde_json::{Value, json};

use crate::BadInterface;
use crate::interface::MAX_SECTION_BYTES;

/// A few references could otherwise stand for more text than any node can hold.
const MAX_WRITTEN_BYTES: usize = 4 * MAX_SECTION_BYTES;
/// The JSON parser's limit on nesting, which references must not get round.
const MAX_DEPTH: usize = 128;

#[derive(Default)]
struct Earlier {
    types: Vec<Value>,
    /// The text of those, and of each copy.
    bytes: usize,
}

pub(crate) fn written_out(mut interface: Value) -> Result<String, BadInterface> {
    let mut earlier = Earlier::default();
    for method in interface.get_mut("methods").and_then(Value::as_array_mut).into_iter().flatten() {
        for part in ["inputs", "output"] {
            method.get_mut(part).map_or(Ok(()), |it| earlier.fill(it))?;
        }
    }
    interface.get_mut("events").map_or(Ok(()), |it| earlier.fill(it))?;
    interface.get_mut("version").into_iter().for_each(|it| *it = json!(1));
    Ok(interface.to_string())
}

impl Earlier {
    fn fill(&mut self, value: &mut Value) -> Result<(), BadInterface> {
        let malformed = |why: &str| BadInterface::Malformed(why.into());
        if let Some(number) = value.get("same_as") {
            let known = number.as_u64().and_then(|it| self.types.get(usize::try_from(it).ok()?));
            *value = known.ok_or_else(|| malformed("`same_as` names no earlier type"))?.clone();
        } else {
            match value {
                Value::Array(items) => items.iter_mut().try_for_each(|it| self.fill(it))?,
                Value::Object(parts) => parts.values_mut().try_for_each(|it| self.fill(it))?,
                _ => {}
            }
            if value.get("struct").or(value.get("enum")).is_none() {
                return Ok(());
            }
            self.types.push(value.clone());
        }
        self.bytes += value.to_string().len();
        let fits = self.bytes <= MAX_WRITTEN_BYTES && depth(value) <= MAX_DEPTH;
        fits.then_some(()).ok_or_else(|| malformed("its types are too large when written out"))
    }
}

fn depth(value: &Value) -> usize {
    match value {
        Value::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
        Value::Object(parts) => 1 + parts.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}
