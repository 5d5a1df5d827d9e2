//! JSON Lines: one object with a key and a value on each line.

use std::borrow::Cow;
use std::fmt;
use std::io::{BufRead, Read};

use anyhow::{Context, Result};
use base64::Engine;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use torpor_client::Mutation;

use super::fields::FieldOptions;
use super::json_object::JsonObject;
use super::{BASE64, Field, MAX_ROW_TEXT_BYTES, build_put, check_row_length, decode_utf8};
use crate::invalid_argument;

/// Borrows from the line unless the string has an escape.
#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a key and a value")]
struct InputRow<'a> {
    #[serde(borrow, alias = "Key", alias = "KEY")]
    key: Option<Text<'a>>,
    #[serde(borrow, alias = "Value", alias = "VALUE")]
    value: Option<Text<'a>>,
    #[serde(borrow)]
    key_base64: Option<Text<'a>>,
    #[serde(borrow)]
    value_base64: Option<Text<'a>>,
    expires_at_ms: Option<u64>,
    // The other fields that `torpor scan --json` prints.
    #[serde(default, rename = "commit_ts")]
    _commit_ts: IgnoredAny,
    #[serde(default, rename = "read_ts")]
    _read_ts: IgnoredAny,
    #[serde(default, rename = "store_id")]
    _store_id: IgnoredAny,
}

pub(crate) struct JsonLinesReader<R> {
    input: R,
    line: Vec<u8>,
    line_number: u64,
    fields: FieldOptions,
    has_export_names: bool,
}

impl<R: BufRead> JsonLinesReader<R> {
    pub fn new(input: R, fields: &FieldOptions) -> Self {
        let (fields, has_export_names) = (fields.clone(), fields.has_export_names());
        Self { input, line: Vec::new(), line_number: 0, fields, has_export_names }
    }

    pub fn get_line_number(&self) -> u64 {
        self.line_number
    }

    pub fn read_row(&mut self) -> Result<Option<Mutation>> {
        loop {
            self.line.clear();
            self.line_number += 1;
            let mut input = self.input.by_ref().take(MAX_ROW_TEXT_BYTES as u64 + 1);
            if input.read_until(b'\n', &mut self.line).context("cannot read the input")? == 0 {
                return Ok(None);
            }
            check_row_length(self.line.len())?;
            // Concatenated files have a byte-order mark on an inner line.
            let line = decode_utf8(&self.line)?.trim_start_matches('\u{feff}').trim_end();
            if !line.is_empty() {
                return self.parse_line(line).map(Some);
            }
        }
    }

    fn parse_line(&self, line: &str) -> Result<Mutation> {
        const EXPECTATION: &str =
            r#"each line must be one object such as {"key": "k", "value": "v"}"#;
        if !self.has_export_names {
            let object: JsonObject =
                parse_object(line, format_args!("each line must be one object"))?;
            return object.to_put(line, &self.fields);
        }
        let remedy = "for other fields, pass --key-field with --value-field or --whole-row";
        let row: InputRow = parse_object(line, format_args!("{EXPECTATION}; {remedy}"))?;
        let decode_field = |name, text: &Option<Text>, base64: &Option<Text>| {
            let [text, base64] = [text, base64].map(|field| field.as_ref().map(|text| &*text.0));
            Field { text, base64 }.decode(name)
        };
        let key = self.fields.build_key(|_| decode_field("key", &row.key, &row.key_base64))?;
        build_put(key, decode_field("value", &row.value, &row.value_base64)?, row.expires_at_ms)
    }
}

fn parse_object<'a, T: Deserialize<'a>>(line: &'a str, expectation: fmt::Arguments) -> Result<T> {
    // Serde would also accept an array, as the fields in their order.
    if !line.trim_start().starts_with('{') {
        return Err(invalid_argument(format!("the line is not a JSON object; {expectation}")));
    }
    serde_json::from_str(line).map_err(|error| {
        let cause = match line.contains("}\r") {
            true => "the lines end with CR alone, not with LF or CRLF".into(),
            false => error.to_string().replace(" at line 1 column ", " at column "),
        };
        invalid_argument(format!("{cause}; {expectation}"))
    })
}

#[derive(Serialize)]
struct OutputRow<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_ms: Option<u64>,
}

pub(super) fn append_row(
    output: &mut Vec<u8>,
    key: &[u8],
    value: &[u8],
    expires_at_ms: Option<u64>,
) {
    let [(key, key_base64), (value, value_base64)] = [key, value].map(|bytes| {
        let text = str::from_utf8(bytes).ok();
        (text, text.is_none().then(|| BASE64.encode(bytes)))
    });
    let row = OutputRow { key, key_base64, value, value_base64, expires_at_ms };
    serde_json::to_writer(&mut *output, &row).expect("strings serialize into memory");
    output.push(b'\n');
}
