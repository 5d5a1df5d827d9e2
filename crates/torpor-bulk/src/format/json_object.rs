//! Takes a key and a value from a JSON object with any fields.

use std::fmt;

use anyhow::Result;
use bytes::Bytes;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use torpor_client::Mutation;

use super::build_put;
use super::fields::{FieldOptions, normalize_name};
use super::json_lines::Text;
use crate::invalid_argument;

/// The fields in their order, also those that repeat a name. Each keeps its text, so no number is rounded.
pub(super) struct JsonObject<'a>(Vec<(Text<'a>, &'a RawValue)>);

struct ObjectVisitor;

impl<'a> Visitor<'a> for ObjectVisitor {
    type Value = JsonObject<'a>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose())
            .collect::<Result<_, _>>()
            .map(JsonObject)
    }
}

impl<'a> Deserialize<'a> for JsonObject<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor)
    }
}

impl JsonObject<'_> {
    /// Returns the JSON text of a field. An exact name takes precedence over one in another letter case.
    fn find_field(&self, name: &str) -> Result<&str, String> {
        let has_exact_name = self.0.iter().any(|(other, _)| other.0 == name);
        let mut matches = self.0.iter().filter(|(other, _)| match has_exact_name {
            true => other.0 == name,
            false => normalize_name(&other.0) == normalize_name(name),
        });
        match (matches.next(), matches.next()) {
            (Some((_, json)), None) if json.get() != "null" => Ok(json.get()),
            (_, Some(_)) => Err(format!("the row has two fields named {name:?}")),
            _ => Err(format!("the row has no field {name:?}, or it is null")),
        }
    }

    /// `line` is the text of the object.
    pub fn to_put(&self, line: &str, fields: &FieldOptions) -> Result<Mutation> {
        let key = fields.build_key(|index| {
            let name = &fields.key_names[index];
            match self.find_field(name).map_err(invalid_argument)? {
                json if json.starts_with(['{', '[']) => Err(invalid_argument(format!(
                    "the key field {name:?} is an object or an array"
                ))),
                json => decode_field(name, json),
            }
        })?;
        let Some(name) = &fields.value_name else {
            return build_put(key, Bytes::copy_from_slice(line.trim_start().as_bytes()), None);
        };
        let add_remedy = |error| format!("{error}; pass --value-field, or --whole-row");
        let json = self.find_field(name).map_err(|error| invalid_argument(add_remedy(error)))?;
        build_put(key, decode_field(name, json)?, None)
    }
}

/// Returns the content of a string, or else the JSON text itself.
fn decode_field(name: &str, json: &str) -> Result<Bytes> {
    if !json.starts_with('"') {
        return Ok(Bytes::copy_from_slice(json.as_bytes()));
    }
    // The parser of the object has checked everything else.
    let describe =
        |_| invalid_argument(format!("the field {name:?} has an unpaired surrogate escape"));
    Ok(serde_json::from_str::<String>(json).map_err(describe)?.into())
}
