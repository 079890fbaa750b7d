//! JSON to borsh. Nothing is rounded, guessed or ignored: a misspelt field is an error.

use std::fmt::Display;
use std::str::FromStr;

use borsh::BorshSerialize;
use marrowgate_types::{Address, Amount};
use serde_json::Value;

use crate::{BadValue, Field, Type};

type Encoded = Result<(), BadValue>;

/// Fields may be left out, so two bytes of JSON can encode as thousands. No input or output is
/// longer than this.
const MAX_ENCODED_BYTES: usize = 1 << 20;

impl Type {
    /// The borsh encoding of a JSON value of this type.
    pub fn encode(&self, json: &Value) -> Result<Vec<u8>, BadValue> {
        let mut out = Vec::new();
        self.write(json, &mut out)?;
        Ok(out)
    }

    fn write(&self, json: &Value, out: &mut Vec<u8>) -> Encoded {
        if out.len() > MAX_ENCODED_BYTES {
            return Err(BadValue::too_large(MAX_ENCODED_BYTES));
        }
        match self {
            Type::Unit => json.as_null().ok_or_else(|| expected("null")),
            Type::Bool => put(json.as_bool().ok_or_else(|| expected("true or false"))?, out),
            Type::U8 => integer(json, u8::MIN, u8::MAX, out),
            Type::U16 => integer(json, u16::MIN, u16::MAX, out),
            Type::U32 => integer(json, u32::MIN, u32::MAX, out),
            Type::U64 => integer(json, u64::MIN, u64::MAX, out),
            Type::U128 => integer(json, u128::MIN, u128::MAX, out),
            Type::I8 => integer(json, i8::MIN, i8::MAX, out),
            Type::I16 => integer(json, i16::MIN, i16::MAX, out),
            Type::I32 => integer(json, i32::MIN, i32::MAX, out),
            Type::I64 => integer(json, i64::MIN, i64::MAX, out),
            Type::I128 => integer(json, i128::MIN, i128::MAX, out),
            Type::String => put(text(json)?, out),
            Type::Bytes => put(bytes(json)?, out),
            Type::Address => put(text(json)?.parse::<Address>().map_err(BadValue::new)?, out),
            Type::Amount => put(digits(json).parse::<Amount>().map_err(BadValue::new)?, out),
            Type::FixedBytes(len) => {
                let bytes = bytes(json)?;
                if bytes.len() != *len as usize {
                    return Err(expected(format_args!("{len} bytes, not {}", bytes.len())));
                }
                out.extend(bytes);
                Ok(())
            }
            Type::List(item) => {
                let items = json.as_array().ok_or_else(|| expected("an array"))?;
                put(u32::try_from(items.len()).map_err(BadValue::new)?, out)?;
                sequence(std::iter::repeat(&**item), items, out)
            }
            Type::Option(_) if json.is_null() => put(false, out),
            Type::Option(inner) if inner.may_be_null() => {
                put(true, out).and_then(|()| tuple(std::slice::from_ref(inner), json, out))
            }
            Type::Option(inner) => put(true, out).and_then(|()| inner.write(json, out)),
            Type::Tuple(types) => tuple(types, json, out),
            Type::Struct(fields) => object(fields, json, out),
            Type::Enum(variants) => variant(variants, json, out),
        }
    }
}

fn expected(what: impl Display) -> BadValue {
    BadValue::new(format_args!("expected {what}"))
}

fn put(value: impl BorshSerialize, out: &mut Vec<u8>) -> Encoded {
    value.serialize(out).map_err(BadValue::new)
}

fn text(json: &Value) -> Result<&str, BadValue> {
    json.as_str().ok_or_else(|| expected("a string"))
}

fn bytes(json: &Value) -> Result<Vec<u8>, BadValue> {
    hex::decode(text(json)?).map_err(|_| expected("pairs of hexadecimal digits"))
}

/// A number that JSON has already rounded prints with a point or an exponent, so it is refused.
fn digits(json: &Value) -> String {
    json.as_str().map_or_else(|| json.to_string(), str::to_owned)
}

fn integer<T>(json: &Value, least: T, most: T, out: &mut Vec<u8>) -> Encoded
where
    T: FromStr + Display + BorshSerialize,
{
    let number = digits(json).parse::<T>().map_err(|_| {
        expected(format_args!("a whole number from {least} to {most} (in quotes if it is large)"))
    })?;
    put(number, out)
}

fn sequence<'a>(
    types: impl Iterator<Item = &'a Type>,
    items: &[Value],
    out: &mut Vec<u8>,
) -> Encoded {
    let mut pairs = types.zip(items).enumerate();
    pairs.try_for_each(|(index, (ty, item))| ty.write(item, out).map_err(|bad| bad.at_index(index)))
}

fn tuple(types: &[Type], json: &Value, out: &mut Vec<u8>) -> Encoded {
    match json.as_array() {
        Some(items) if items.len() == types.len() => sequence(types.iter(), items, out),
        _ => Err(expected(format_args!("an array of {} items", types.len()))),
    }
}

fn names(fields: &[Field]) -> Vec<&str> {
    fields.iter().map(|field| field.name.as_str()).collect()
}

fn object(fields: &[Field], json: &Value, out: &mut Vec<u8>) -> Encoded {
    let known = names(fields);
    let given = json
        .as_object()
        .ok_or_else(|| expected(format_args!("an object with the fields {known:?}")))?;
    if let Some(name) = given.keys().find(|name| !known.contains(&name.as_str())) {
        return Err(BadValue::new(format_args!("there is no field {name:?}, only {known:?}")));
    }
    for Field { name, ty } in fields {
        let value = match (given.get(name), ty) {
            (Some(value), _) => value,
            (None, Type::Option(_)) => &Value::Null,
            (None, _) => return Err(BadValue::new(format_args!("the field {name:?} is missing"))),
        };
        ty.write(value, out).map_err(|bad| bad.in_field(name))?;
    }
    Ok(())
}

fn variant(variants: &[Field], json: &Value, out: &mut Vec<u8>) -> Encoded {
    let unknown = || {
        let known = names(variants);
        expected(format_args!("\"Name\" or {{\"Name\": value}}, with a name among {known:?}"))
    };
    let (name, value) = match json {
        Value::String(name) => (name, &Value::Null),
        Value::Object(given) if given.len() == 1 => given.iter().next().ok_or_else(unknown)?,
        _ => return Err(unknown()),
    };
    let index = variants.iter().position(|variant| variant.name == *name).ok_or_else(unknown)?;
    put(u8::try_from(index).map_err(|_| expected("one of the first 256 variants"))?, out)?;
    variants[index].ty.write(value, out).map_err(|bad| bad.in_field(name))
}
