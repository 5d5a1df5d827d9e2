//! A deserializer that reports the shape of one part of a type, without completing a value.
//!
//! It follows a path of child indexes, and ends with an error at its last one. So it reaches private types
//! and every variant, and no validation in a `Deserialize` implementation stops it.

use std::any::type_name;
use std::fmt;

use serde::de::value::{MapDeserializer, SeqDeserializer, U32Deserializer};
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer,
    VariantAccess, Visitor,
};

type Names = &'static [&'static str];

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Primitive(&'static str),
    Option,
    Sequence,
    Map,
    Tuple(usize),
    Newtype,
    Struct(Names),
    Enum(Names),
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub kind: Kind,
    /// The declared name and the full path. A variant's fields and the built-in types have neither.
    pub names: Option<(&'static str, &'static str)>,
}

/// Returns the shape at `path`, in which an index selects a field, an element or a variant.
pub fn find_shape<T: DeserializeOwned>(path: &[usize]) -> Shape {
    match T::deserialize(Probe(Some(path))) {
        Err(ProbeEnd::Found(shape)) => shape,
        result => panic!("{} has no shape at {path:?}: {:?}", type_name::<T>(), result.err()),
    }
}

#[derive(Debug)]
enum ProbeEnd {
    Found(Shape),
    Failed(String),
}

impl fmt::Display for ProbeEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Found(shape) => write!(formatter, "found {shape:?}"),
            Self::Failed(message) => formatter.write_str(message),
        }
    }
}

impl std::error::Error for ProbeEnd {}

impl de::Error for ProbeEnd {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::Failed(message.to_string())
    }
}

/// Holds the rest of the path. Without one it gives the smallest value, as a tuple needs for the elements
/// before the selected one.
#[derive(Clone, Copy)]
struct Probe<'a>(Option<&'a [usize]>);

const FILLER: Probe = Probe(None);

impl<'a> Probe<'a> {
    /// Returns the selected child and its probe, or `None` for a filler.
    fn descend<T>(
        self,
        kind: Kind,
        name: Option<&'static str>,
    ) -> Result<Option<(usize, Self)>, ProbeEnd> {
        match self.0 {
            None => Ok(None),
            Some([index, rest @ ..]) => Ok(Some((*index, Probe(Some(rest))))),
            Some([]) => {
                Err(ProbeEnd::Found(Shape { kind, names: name.map(|it| (it, type_name::<T>())) }))
            }
        }
    }

    fn visit_tuple<'de, V: Visitor<'de>>(
        self,
        name: Option<&'static str>,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        let mut elements = vec![FILLER; length];
        if let Some((index, probe)) = self.descend::<V::Value>(Kind::Tuple(length), name)? {
            elements[index] = probe;
        }
        visitor.visit_seq(SeqDeserializer::new(elements.into_iter()))
    }

    fn visit_struct<'de, V: Visitor<'de>>(
        self,
        name: Option<&'static str>,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        match self.descend::<V::Value>(Kind::Struct(fields), name)? {
            Some((index, probe)) => {
                visitor.visit_map(MapDeserializer::new([(fields[index], probe)].into_iter()))
            }
            None => FILLER.visit_tuple(None, fields.len(), visitor),
        }
    }
}

impl IntoDeserializer<'_, ProbeEnd> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

macro_rules! define_primitives {
    ($($method:ident $name:literal => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, ProbeEnd> {
            self.descend::<()>(Kind::Primitive($name), None)?;
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = ProbeEnd;

    // The integers are 1, which a `NonZero` takes too.
    define_primitives! {
        deserialize_bool "bool" => visit_bool(false),
        deserialize_u8 "u8" => visit_u8(1),
        deserialize_u16 "u16" => visit_u16(1),
        deserialize_u32 "u32" => visit_u32(1),
        deserialize_u64 "u64" => visit_u64(1),
        deserialize_u128 "u128" => visit_u128(1),
        deserialize_i8 "i8" => visit_i8(1),
        deserialize_i16 "i16" => visit_i16(1),
        deserialize_i32 "i32" => visit_i32(1),
        deserialize_i64 "i64" => visit_i64(1),
        deserialize_i128 "i128" => visit_i128(1),
        deserialize_f32 "f32" => visit_f32(1.0),
        deserialize_f64 "f64" => visit_f64(1.0),
        deserialize_char "char" => visit_char('a'),
        deserialize_str "string" => visit_borrowed_str(""),
        deserialize_string "string" => visit_borrowed_str(""),
        deserialize_bytes "bytes" => visit_borrowed_bytes(b""),
        deserialize_byte_buf "bytes" => visit_borrowed_bytes(b""),
        deserialize_unit "()" => visit_unit(),
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, ProbeEnd> {
        Err(de::Error::custom("the type needs a self-describing format"))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, ProbeEnd> {
        match self.descend::<()>(Kind::Option, None)? {
            Some((_, probe)) => visitor.visit_some(probe),
            None => visitor.visit_none(),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        let child = self.descend::<V::Value>(Kind::Newtype, Some(name))?;
        visitor.visit_newtype_struct(child.map_or(FILLER, |(_, probe)| probe))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, ProbeEnd> {
        let element = self.descend::<()>(Kind::Sequence, None)?.map(|(_, probe)| probe);
        visitor.visit_seq(SeqDeserializer::new(element.into_iter()))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, ProbeEnd> {
        let child = self.descend::<()>(Kind::Map, None)?;
        let entry = child.map(|(index, it)| if index == 0 { (it, FILLER) } else { (FILLER, it) });
        visitor.visit_map(MapDeserializer::new(entry.into_iter()))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        self.visit_tuple(None, length, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        self.visit_tuple(Some(name), length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        self.visit_struct(Some(name), fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        let (index, probe) =
            self.descend::<V::Value>(Kind::Enum(variants), Some(name))?.unwrap_or((0, FILLER));
        visitor.visit_enum(Variant { index: index as u32, probe })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Variant<'a> {
    index: u32,
    probe: Probe<'a>,
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = ProbeEnd;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Probe<'a>), ProbeEnd> {
        Ok((seed.deserialize(U32Deserializer::<ProbeEnd>::new(self.index))?, self.probe))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = ProbeEnd;

    fn unit_variant(self) -> Result<(), ProbeEnd> {
        self.descend::<()>(Kind::Primitive("()"), None).map(drop)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, ProbeEnd> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        self.visit_tuple(None, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, ProbeEnd> {
        self.visit_struct(None, fields, visitor)
    }
}
