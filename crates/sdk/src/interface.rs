//! The description of a contract, which the compiler turns into the JSON of its custom section.
//!
//! All of this runs at compile time, so it adds no code to a module.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use crate::{Address, Amount};

type Fields = &'static [(&'static str, Shape)];

/// How a type is encoded.
#[derive(Debug, Clone, Copy)]
pub enum Shape {
    /// A type that the interface knows by name, such as `u64` or `address`.
    Plain(&'static str),
    /// Exactly this many bytes.
    FixedBytes(usize),
    /// A length and that many items.
    List(&'static Shape),
    /// A map or a set. It is sent as this list, in which no key may repeat.
    Keyed(&'static Shape),
    /// Nothing or a value.
    Option(&'static Shape),
    /// Values in order.
    Tuple(&'static [Shape]),
    /// Named values in order.
    Struct(Fields),
    /// One of several named values.
    Enum(Fields),
}

/// A longer interface refers back to the structs and enums that it repeats. Any node reads a shorter one.
const MOST_PLAIN_BYTES: usize = 16 * 1024;
/// How many of them can be referred to.
const MOST_SHARED: usize = 128;

const fn same_text(one: &str, other: &str) -> bool {
    let (mut one, mut other) = (one.as_bytes(), other.as_bytes());
    while let ([a, more @ ..], [b, others @ ..]) = (one, other) {
        if *a != *b {
            return false;
        }
        (one, other) = (more, others);
    }
    one.is_empty() && other.is_empty()
}

impl Shape {
    const fn is(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Shape::Plain(one), Shape::Plain(other)) => same_text(one, other),
            (Shape::FixedBytes(one), Shape::FixedBytes(other)) => one == other,
            (Shape::List(one), Shape::List(other))
            | (Shape::Keyed(one), Shape::Keyed(other))
            | (Shape::Option(one), Shape::Option(other)) => one.is(other),
            (Shape::Tuple(mut one), Shape::Tuple(mut other)) => {
                while let ([a, more @ ..], [b, others @ ..]) = (one, other)
                    && a.is(b)
                {
                    (one, other) = (more, others);
                }
                one.is_empty() && other.is_empty()
            }
            (Shape::Struct(mut one), Shape::Struct(mut other))
            | (Shape::Enum(mut one), Shape::Enum(mut other)) => {
                while let ([a, more @ ..], [b, others @ ..]) = (one, other)
                    && same_text(a.0, b.0)
                    && a.1.is(&b.1)
                {
                    (one, other) = (more, others);
                }
                one.is_empty() && other.is_empty()
            }
            _ => false,
        }
    }

    /// Whether it has a map or a set, at any depth.
    pub(crate) const fn has_keys(&self) -> bool {
        match *self {
            Shape::Keyed(_) => true,
            Shape::List(inner) | Shape::Option(inner) => inner.has_keys(),
            Shape::Tuple(mut parts) => {
                while let [first, rest @ ..] = parts {
                    if first.has_keys() {
                        return true;
                    }
                    parts = rest;
                }
                false
            }
            Shape::Struct(mut fields) | Shape::Enum(mut fields) => {
                while let [(_, first), rest @ ..] = fields {
                    if first.has_keys() {
                        return true;
                    }
                    fields = rest;
                }
                false
            }
            Shape::Plain(_) | Shape::FixedBytes(_) => false,
        }
    }
}

/// A type that can be an argument, a result, an event or stored. `#[data]` implements it.
#[diagnostic::on_unimplemented(note = "mark your own struct or enum with `#[data]`")]
pub trait Describe {
    /// How it is encoded.
    const SHAPE: Shape;
    /// How a list of it is encoded. Only bytes differ, since JSON shows them in hexadecimal.
    const LIST: Shape = Shape::List(&Self::SHAPE);
}

macro_rules! describe {
    ($([$($parameter:ident),*] $ty:ty => $shape:expr;)*) => {
        $(impl<$($parameter: Describe),*> Describe for $ty {
            const SHAPE: Shape = $shape;
        })*
    };
}

describe! {
    [] () => Shape::Plain("unit");
    [] bool => Shape::Plain("bool");
    [] u16 => Shape::Plain("u16");
    [] u32 => Shape::Plain("u32");
    [] u64 => Shape::Plain("u64");
    [] u128 => Shape::Plain("u128");
    [] i8 => Shape::Plain("i8");
    [] i16 => Shape::Plain("i16");
    [] i32 => Shape::Plain("i32");
    [] i64 => Shape::Plain("i64");
    [] i128 => Shape::Plain("i128");
    [] String => Shape::Plain("string");
    [] Address => Shape::Plain("address");
    [] Amount => Shape::Plain("amount");
    [T] Box<T> => T::SHAPE;
    [T] Vec<T> => T::LIST;
    [T] BTreeSet<T> => Shape::Keyed(&T::LIST);
    [K, V] BTreeMap<K, V> => Shape::Keyed(&<(K, V)>::LIST);
    [T] Option<T> => Shape::Option(&T::SHAPE);
    [A, B] (A, B) => Shape::Tuple(&[A::SHAPE, B::SHAPE]);
    [A, B, C] (A, B, C) => Shape::Tuple(&[A::SHAPE, B::SHAPE, C::SHAPE]);
    [A, B, C, D] (A, B, C, D) => Shape::Tuple(&[A::SHAPE, B::SHAPE, C::SHAPE, D::SHAPE]);
}

impl Describe for u8 {
    const SHAPE: Shape = Shape::Plain("u8");
    const LIST: Shape = Shape::Plain("bytes");
}

impl<const N: usize> Describe for [u8; N] {
    const SHAPE: Shape = Shape::FixedBytes(N);
}

#[doc(hidden)]
pub struct Method {
    pub name: &'static str,
    pub kind: &'static str,
    pub inputs: Fields,
    pub output: Shape,
}

#[doc(hidden)]
pub struct Interface {
    pub methods: &'static [Method],
    pub events: Fields,
}

impl Interface {
    pub const fn json_len(&self) -> usize {
        Json::<0>::of(self, self.shares_types()).len
    }

    pub const fn json<const N: usize>(&self) -> [u8; N] {
        Json::of(self, self.shares_types()).bytes
    }

    const fn shares_types(&self) -> bool {
        Json::<0>::of(self, false).len > MOST_PLAIN_BYTES
    }
}

/// Counts every byte and keeps the first `N`. Names are Rust identifiers, so none needs escaping.
struct Json<const N: usize> {
    bytes: [u8; N],
    len: usize,
    shares_types: bool,
    /// The structs and enums that have been written out, in the order in which they ended.
    written: [Option<Shape>; MOST_SHARED],
}

/// Writes a JSON array. A `const fn` can use neither `for` nor closures.
macro_rules! array {
    ($json:ident, $item:pat in $items:expr => $write:expr) => {{
        $json.text("[");
        let mut index = 0;
        while index < $items.len() {
            let $item = &$items[index];
            $json.text(if index == 0 { "" } else { "," });
            $write;
            index += 1;
        }
        $json.text("]")
    }};
}

impl<const N: usize> Json<N> {
    const fn of(interface: &Interface, shares_types: bool) -> Self {
        let mut json = Self { bytes: [0; N], len: 0, shares_types, written: [None; MOST_SHARED] };
        json.text(r#"{"version":"#).number(1 + shares_types as usize).text(r#","methods":"#);
        array!(json, method in interface.methods => json.method(method));
        json.text(r#","events":"#).fields(interface.events).text("}");
        json
    }

    const fn method(&mut self, method: &Method) -> &mut Self {
        self.text(r#"{"name":""#).text(method.name);
        self.text(r#"","kind":""#).text(method.kind);
        self.text(r#"","inputs":"#).fields(method.inputs);
        self.text(r#","output":"#).shape(&method.output).text("}")
    }

    const fn fields(&mut self, fields: Fields) -> &mut Self {
        array!(self, (name, shape) in fields => {
            self.text(r#"{"name":""#).text(name).text(r#"","type":"#).shape(shape).text("}")
        })
    }

    /// Where `shape` is among those that are written, or else the first free place.
    const fn place_of(&self, shape: &Shape) -> usize {
        let mut at = 0;
        while at < MOST_SHARED
            && let Some(earlier) = &self.written[at]
            && !earlier.is(shape)
        {
            at += 1;
        }
        at
    }

    const fn shape(&mut self, shape: &Shape) -> &mut Self {
        if !self.shares_types || !matches!(shape, Shape::Struct(_) | Shape::Enum(_)) {
            return self.written_out(shape);
        }
        let at = self.place_of(shape);
        if at < MOST_SHARED && self.written[at].is_some() {
            return self.text(r#"{"same_as":"#).number(at).text("}");
        }
        let at = self.written_out(shape).place_of(shape);
        if at < MOST_SHARED {
            self.written[at] = Some(*shape);
        }
        self
    }

    const fn written_out(&mut self, shape: &Shape) -> &mut Self {
        match shape {
            Shape::Plain(name) => return self.text("\"").text(name).text("\""),
            Shape::Keyed(list) => return self.shape(list),
            Shape::FixedBytes(len) => self.text(r#"{"fixed_bytes":"#).number(*len),
            Shape::List(item) => self.text(r#"{"list":"#).shape(item),
            Shape::Option(inner) => self.text(r#"{"option":"#).shape(inner),
            Shape::Struct(fields) => self.text(r#"{"struct":"#).fields(fields),
            Shape::Enum(variants) => self.text(r#"{"enum":"#).fields(variants),
            Shape::Tuple(parts) => {
                self.text(r#"{"tuple":"#);
                array!(self, part in parts => self.shape(part))
            }
        }
        .text("}")
    }

    const fn number(&mut self, number: usize) -> &mut Self {
        if number >= 10 {
            self.number(number / 10);
        }
        self.byte(b'0' + (number % 10) as u8)
    }

    const fn text(&mut self, text: &str) -> &mut Self {
        let mut rest = text.as_bytes();
        while let [byte, after @ ..] = rest {
            self.byte(*byte);
            rest = after;
        }
        self
    }

    const fn byte(&mut self, byte: u8) -> &mut Self {
        if self.len < N {
            self.bytes[self.len] = byte;
        }
        self.len += 1;
        self
    }
}
