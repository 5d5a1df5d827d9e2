//! The columns of a CSV table, or the fields of a JSON object, that become a row's key and value.

use anyhow::Result;
use bytes::Bytes;

use crate::invalid_argument;

/// Letter case is ignored in every name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldOptions {
    /// The key is `key_prefix` and then these fields, with `key_separator` between them. Not empty.
    pub key_names: Vec<String>,
    pub key_prefix: String,
    pub key_separator: char,
    /// `None` stores the whole row as a JSON object.
    pub value_name: Option<String>,
}

impl Default for FieldOptions {
    fn default() -> Self {
        let (key_names, value_name) = (vec!["key".into()], Some("value".into()));
        Self { key_names, key_prefix: String::new(), key_separator: '/', value_name }
    }
}

pub(super) fn trim_name(name: &str) -> &str {
    name.trim_start_matches('\u{feff}').trim()
}

pub(super) fn normalize_name(name: &str) -> String {
    trim_name(name).to_lowercase()
}

impl FieldOptions {
    /// Returns whether the key and the value have the names that an export gives them.
    pub(super) fn has_export_names(&self) -> bool {
        let is_named =
            |name: &String, expected| normalize_name(name).trim_end_matches("_base64") == expected;
        matches!((&self.key_names[..], &self.value_name), ([key], Some(value))
            if is_named(key, "key") && is_named(value, "value"))
    }

    /// `get_part` returns the content of the field with that index in `key_names`.
    pub(super) fn build_key(&self, get_part: impl Fn(usize) -> Result<Bytes>) -> Result<Bytes> {
        if self.key_names.len() == 1 && self.key_prefix.is_empty() {
            return get_part(0);
        }
        let mut separator = [0; 4];
        let separator = self.key_separator.encode_utf8(&mut separator).as_bytes();
        let mut key = self.key_prefix.clone().into_bytes();
        for (index, name) in self.key_names.iter().enumerate() {
            let part = get_part(index)?;
            if part.is_empty() {
                return Err(invalid_argument(format!("the key field {name:?} is empty")));
            }
            key.extend_from_slice(&part);
            if index + 1 == self.key_names.len() {
                break;
            }
            if memchr::memmem::find(&part, separator).is_some() {
                return Err(invalid_argument(format!(
                    "the key field {name:?} contains {:?}, so another row could get the same key; \
                     pass another --key-separator",
                    self.key_separator
                )));
            }
            key.extend_from_slice(separator);
        }
        Ok(key.into())
    }
}
