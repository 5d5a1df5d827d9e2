//! The text formats of import and export.

mod csv;
mod csv_records;
mod decoder;
mod fields;
mod json_lines;
mod json_object;
#[cfg(test)]
mod tests;

use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use encoding_rs::Encoding;
use torpor_client::{Error, Expiry, Mutation};
use torpor_proto::error::abbreviate_key;
use torpor_proto::limits::MAX_VALUE_BYTES;

pub use self::csv::CsvOptions;
use self::csv::CsvReader;
use self::decoder::{MALFORMED_BYTE, decode_text};
pub use self::fields::FieldOptions;
use self::json_lines::JsonLinesReader;
use crate::invalid_argument;

/// A JSON escape takes up to six bytes for one, and the rest is room for the key.
const MAX_ROW_TEXT_BYTES: usize = 8 * MAX_VALUE_BYTES;
/// The start of the input, in which the format and a CSV header are recognized.
const PREAMBLE_BYTES: usize = 64 << 10;
/// A lower deadline is probably in seconds, and its row would be deleted at once.
const MIN_DEADLINE_MS: u64 = 100_000_000_000;
const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    Csv,
    #[default]
    JsonLines,
}

impl Format {
    /// Returns the format that the extension of `path` stands for.
    pub fn from_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "csv" | "tsv" => Some(Self::Csv),
            "jsonl" | "ndjson" | "json" => Some(Self::JsonLines),
            _ => None,
        }
    }

    pub(crate) fn get_header(self) -> &'static str {
        match self {
            Self::Csv => csv::HEADER,
            Self::JsonLines => "",
        }
    }

    pub(crate) fn append_row(
        self,
        output: &mut Vec<u8>,
        key: &[u8],
        value: &[u8],
        expires_at_ms: Option<u64>,
    ) -> Result<()> {
        match self {
            Self::Csv if expires_at_ms.is_some() => {
                return Err(invalid_argument(format!(
                    "key \"{}\" has a deadline, for which a CSV export has no column; export JSON Lines",
                    abbreviate_key(key)
                )));
            }
            Self::Csv => csv::append_row(output, key, value),
            Self::JsonLines => json_lines::append_row(output, key, value, expires_at_ms),
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Default)]
pub struct InputOptions {
    /// By default JSON Lines if the input begins with `{`, and otherwise CSV.
    pub format: Option<Format>,
    /// A WHATWG label, such as `windows-1252`. By default UTF-8. A byte-order mark takes precedence.
    pub encoding: Option<String>,
    pub csv: CsvOptions,
    pub fields: FieldOptions,
}

pub(crate) enum RowReader<'a> {
    Csv(Box<CsvReader<Box<dyn BufRead + 'a>>>),
    JsonLines(JsonLinesReader<Box<dyn BufRead + 'a>>),
}

impl<'a> RowReader<'a> {
    /// Appends to `notices` a description of each part of the input that the reader ignores.
    pub fn open(
        input: impl Read + 'a,
        options: &InputOptions,
        notices: &mut Vec<String>,
    ) -> Result<Self> {
        let encoding = options.encoding.as_ref().map(|label| {
            Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
                invalid_argument(format!(
                    "encoding {label:?} is unknown; try windows-1252 or utf-16le"
                ))
            })
        });
        let encoding = encoding.transpose()?.unwrap_or(encoding_rs::UTF_8);
        let mut text = decode_text(input, encoding).context("cannot read the input")?;
        let mut preamble = Vec::new();
        let mut preamble_reader = text.by_ref().take(PREAMBLE_BYTES as u64);
        preamble_reader.read_to_end(&mut preamble).context("cannot read the input")?;
        let input = Cursor::new(preamble.clone()).chain(text);
        let input: Box<dyn BufRead> = Box::new(BufReader::with_capacity(READ_BUFFER_BYTES, input));
        let is_blank = preamble.trim_ascii_start().is_empty() && preamble.len() < PREAMBLE_BYTES;
        let format = match (options.format, preamble.trim_ascii_start()) {
            // A blank input has no rows in either format.
            _ if is_blank => Format::JsonLines,
            (Some(format), _) => format,
            (None, [b'{', ..] | [b'[', b'{' | b'\r' | b'\n', ..]) => Format::JsonLines,
            (None, _) => Format::Csv,
        };
        let has_csv_options = options.csv.delimiter.is_some() || options.csv.is_headerless;
        if format == Format::JsonLines && !is_blank && has_csv_options {
            notices.push("--delimiter and --no-header have no effect on JSON Lines".into());
        }
        Ok(match format {
            Format::Csv => {
                Self::Csv(Box::new(CsvReader::open(input, &preamble, options, notices)?))
            }
            Format::JsonLines => Self::JsonLines(JsonLinesReader::new(input, &options.fields)),
        })
    }

    /// Returns the next row as a put. An error names the line on which the row begins.
    pub fn read_row(&mut self) -> Result<Option<Mutation>> {
        let (result, line_number) = match self {
            Self::Csv(reader) => (reader.read_row(), reader.get_line_number()),
            Self::JsonLines(reader) => (reader.read_row(), reader.get_line_number()),
        };
        result.with_context(|| format!("line {line_number}"))
    }
}

/// The two spellings of a key or a value, of which a row has one.
struct Field<'a> {
    text: Option<&'a str>,
    base64: Option<&'a str>,
}

impl Field<'_> {
    fn decode(self, name: &str) -> Result<Bytes> {
        let cause = match (self.text, self.base64) {
            (Some(text), None) => return Ok(Bytes::copy_from_slice(text.as_bytes())),
            (None, Some(encoded)) => match BASE64.decode(encoded.trim()) {
                Ok(bytes) => return Ok(bytes.into()),
                Err(error) => format!("{name}_base64 is not valid base64: {error}"),
            },
            (Some(_), Some(_)) => format!("the row has both {name} and {name}_base64"),
            (None, None) => format!("the row has no {name}, or its {name} is null"),
        };
        Err(invalid_argument(cause))
    }
}

fn build_put(key: Bytes, value: Bytes, expires_at_ms: Option<u64>) -> Result<Mutation> {
    if let Some(deadline_ms @ ..MIN_DEADLINE_MS) = expires_at_ms {
        return Err(invalid_argument(format!(
            "expires_at_ms is {deadline_ms}; it must be the Unix time in ms"
        )));
    }
    let put = Mutation::create_put(key, value, expires_at_ms.map(Expiry::from_deadline_ms));
    put.validate()?;
    Ok(put)
}

fn decode_utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|error| {
        let cause = match bytes[error.valid_up_to()] {
            MALFORMED_BYTE => "the text is not valid in the expected encoding".into(),
            byte => format!("byte {byte:#04x} is not valid UTF-8"),
        };
        invalid_argument(format!(
            "{cause}; save the file as UTF-8, or name its encoding, as in --encoding windows-1252"
        ))
    })
}

fn check_row_length(text_bytes: usize) -> Result<(), Error> {
    if text_bytes > MAX_ROW_TEXT_BYTES {
        return Err(Error::TooLarge(format!(
            "the row is longer than the limit of {MAX_ROW_TEXT_BYTES} bytes; a closing quote or a \
             line break may be missing"
        )));
    }
    Ok(())
}
