//! JSON Lines: one object with a key and a value on each line.

use std::borrow::Cow;
use std::io::{BufRead, Read};

use anyhow::{Context, Result};
use base64::Engine;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use torpor_client::Mutation;

use super::{BASE64, Field, MAX_ROW_TEXT_BYTES, build_put, check_row_length, decode_utf8};
use crate::invalid_argument;

/// Borrows from the line unless the string has an escape.
#[derive(Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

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
}

impl<R: BufRead> JsonLinesReader<R> {
    pub fn new(input: R) -> Self {
        Self { input, line: Vec::new(), line_number: 0 }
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
                return parse_line(line).map(Some);
            }
        }
    }
}

fn parse_line(line: &str) -> Result<Mutation> {
    const EXPECTATION: &str = r#"each line must be one object such as {"key": "k", "value": "v"}"#;
    // Serde would also accept an array, as the fields in their order.
    if !line.trim_start().starts_with('{') {
        return Err(invalid_argument(format!("the line is not a JSON object; {EXPECTATION}")));
    }
    let row: InputRow = serde_json::from_str(line).map_err(|error| {
        let cause = match line.contains("}\r") {
            true => "the lines end with CR alone, not with LF or CRLF".into(),
            false => error.to_string().replace(" at line 1 column ", " at column "),
        };
        invalid_argument(format!("{cause}; {EXPECTATION}"))
    })?;
    fn build_field<'a>(text: &'a Option<Text>, base64: &'a Option<Text>) -> Field<'a> {
        let [text, base64] = [text, base64].map(|field| field.as_ref().map(|text| &*text.0));
        Field { text, base64 }
    }
    build_put(build_field(&row.key, &row.key_base64), build_field(&row.value, &row.value_base64))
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
}

pub(super) fn append_row(output: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let [(key, key_base64), (value, value_base64)] = [key, value].map(|bytes| {
        let text = str::from_utf8(bytes).ok();
        (text, text.is_none().then(|| BASE64.encode(bytes)))
    });
    let row = OutputRow { key, key_base64, value, value_base64 };
    serde_json::to_writer(&mut *output, &row).expect("strings serialize into memory");
    output.push(b'\n');
}
