//! Borsh to JSON.
//!
//! Four bytes can claim billions of empty items, so the result is bounded, not only the input.

use borsh::BorshDeserialize;
use marrowgate_types::Address;
use serde_json::{Map, Value};

use crate::{BadValue, Field, Type};

/// Roughly the most memory that one decoded value and its text may take.
pub const MAX_JSON_BYTES: usize = 64 * 1024 * 1024;
/// What a map takes before it holds anything, at most.
const OBJECT_BYTES: usize = 640;

type Grant<'a> = &'a mut dyn FnMut(usize) -> bool;

/// What a name takes as a string, and again in the text, where it may need escapes.
fn name_bytes(name: &str) -> usize {
    2 * name.len() + 5 * name.bytes().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count()
}

impl Type {
    /// The JSON form of `bytes`, which must hold exactly one value of this type.
    pub fn decode(&self, bytes: &[u8]) -> Result<Value, BadValue> {
        self.decode_within(bytes, &mut |_| true)
    }

    /// The same, which also fails unless `grant` allows each further number of bytes of memory.
    pub fn decode_within(&self, bytes: &[u8], grant: Grant<'_>) -> Result<Value, BadValue> {
        let mut decoder = Decoder { rest: bytes, room_bytes: MAX_JSON_BYTES, grant };
        let value = decoder.value(self)?;
        match decoder.rest.len() {
            0 => Ok(value),
            extra => Err(BadValue::new(format_args!("{extra} bytes follow the value"))),
        }
    }
}

struct Decoder<'a> {
    rest: &'a [u8],
    room_bytes: usize,
    grant: Grant<'a>,
}

impl Decoder<'_> {
    fn value(&mut self, ty: &Type) -> Result<Value, BadValue> {
        self.spend(size_of::<Value>())?;
        Ok(match ty {
            Type::Unit => Value::Null,
            Type::Bool => self.take::<bool>()?.into(),
            Type::U8 => self.take::<u8>()?.into(),
            Type::U16 => self.take::<u16>()?.into(),
            Type::U32 => self.take::<u32>()?.into(),
            Type::U64 => self.take::<u64>()?.to_string().into(),
            Type::U128 | Type::Amount => self.take::<u128>()?.to_string().into(),
            Type::I8 => self.take::<i8>()?.into(),
            Type::I16 => self.take::<i16>()?.into(),
            Type::I32 => self.take::<i32>()?.into(),
            Type::I64 => self.take::<i64>()?.to_string().into(),
            Type::I128 => self.take::<i128>()?.to_string().into(),
            Type::String => self.take::<String>()?.into(),
            Type::Bytes => hex::encode(self.take::<Vec<u8>>()?).into(),
            Type::Address => self.take::<Address>()?.to_string().into(),
            Type::FixedBytes(len) => {
                let bytes = self.rest.split_off(..*len as usize);
                hex::encode(bytes.ok_or_else(|| BadValue::new("the bytes end too soon"))?).into()
            }
            Type::List(item) => {
                let len = self.take::<u32>()? as usize;
                self.sequence(std::iter::repeat_n(&**item, len))?
            }
            Type::Option(_) if !self.take::<bool>()? => Value::Null,
            Type::Option(inner) if inner.may_be_null() => self.sequence([&**inner].into_iter())?,
            Type::Option(inner) => self.value(inner)?,
            Type::Tuple(types) => self.sequence(types.iter())?,
            Type::Struct(fields) => self.object(fields)?,
            Type::Enum(variants) => self.variant(variants)?,
        })
    }

    fn spend(&mut self, bytes: usize) -> Result<(), BadValue> {
        self.room_bytes = self.room_bytes.checked_sub(bytes).ok_or_else(|| {
            BadValue::new(format_args!("as JSON it takes over {MAX_JSON_BYTES} bytes"))
        })?;
        (self.grant)(bytes).then_some(()).ok_or_else(|| BadValue::new("it has no room as JSON"))
    }

    fn take<T: BorshDeserialize>(&mut self) -> Result<T, BadValue> {
        T::deserialize(&mut self.rest).map_err(BadValue::new)
    }

    fn sequence<'t>(&mut self, types: impl Iterator<Item = &'t Type>) -> Result<Value, BadValue> {
        let items = types.enumerate();
        items.map(|(index, ty)| self.value(ty).map_err(|bad| bad.at_index(index))).collect()
    }

    fn object(&mut self, fields: &[Field]) -> Result<Value, BadValue> {
        self.spend(OBJECT_BYTES)?;
        let mut object = Map::new();
        for Field { name, ty } in fields {
            self.spend(size_of::<String>() + name_bytes(name))?;
            object.insert(name.clone(), self.value(ty).map_err(|bad| bad.in_field(name))?);
        }
        Ok(object.into())
    }

    fn variant(&mut self, variants: &[Field]) -> Result<Value, BadValue> {
        let index = self.take::<u8>()?;
        match variants.get(usize::from(index)) {
            None => Err(BadValue::new(format_args!("there is no variant {index}"))),
            Some(Field { name, ty: Type::Unit }) => {
                self.spend(name_bytes(name))?;
                Ok(name.as_str().into())
            }
            Some(variant) => self.object(std::slice::from_ref(variant)),
        }
    }
}
