//! CSV: finds the header and the delimiter, and maps columns to a key and a value.

use std::collections::BTreeSet;
use std::io::BufRead;

use anyhow::Result;
use base64::Engine;
use bytes::Bytes;
use serde::Serializer;
use torpor_client::Mutation;

use super::csv_records::{Cell, RecordReader};
use super::fields::{FieldOptions, normalize_name, trim_name};
use super::{BASE64, Field, InputOptions, PREAMBLE_BYTES, build_put};
use crate::invalid_argument;

pub(super) const HEADER: &str = "key,value,key_base64,value_base64\n";
const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many nonblank lines. The ones above it are a title.
const MAX_HEADER_LINES: usize = 20;

#[derive(Clone, Debug, Default)]
pub struct CsvOptions {
    /// By default the one that the header uses, or with `is_headerless` the first row.
    pub delimiter: Option<u8>,
    /// The first row is data, and a column is named by its number, from 1. By default there are two: the key and
    /// the value.
    pub is_headerless: bool,
}

/// The indexes of the two columns that can hold a key, or a value.
#[derive(Clone, Copy)]
struct Columns {
    text: Option<usize>,
    base64: Option<usize>,
}

struct Layout {
    keys: Vec<Columns>,
    /// `None` stores the whole row.
    value: Option<Columns>,
    deadline_index: Option<usize>,
    /// As the header spells them.
    labels: Vec<String>,
    /// Normalized.
    names: Vec<String>,
    /// The header has spaces around its names, so those around unquoted fields are not data.
    is_padded: bool,
}

fn is_blank(cell: &Cell) -> bool {
    cell.text.is_empty() || !cell.is_quoted && cell.text.trim().is_empty()
}

impl Layout {
    fn from_header(cells: &[Cell], fields: &FieldOptions) -> Option<Self> {
        let names = Vec::from_iter(cells.iter().map(|cell| normalize_name(cell.text)));
        let find_columns = |name: &str| {
            let name = normalize_name(name);
            let text = names.iter().position(|other| *other == name);
            // An ignored `Value Base64` would leave its rows with empty values.
            let base64 = names.iter().position(|other| {
                let suffix = other.strip_prefix(&name).unwrap_or_default();
                suffix.chars().filter(|it| it.is_alphanumeric()).eq("base64".chars())
            });
            text.or(base64).map(|_| Columns { text, base64 })
        };
        let keys = fields.key_names.iter().map(|name| find_columns(name)).collect::<Option<_>>()?;
        let value = match &fields.value_name {
            Some(name) => Some(find_columns(name)?),
            None => None,
        };
        let labels = cells.iter().map(|cell| trim_name(cell.text).into()).collect();
        let is_padded = cells.iter().any(|cell| !cell.is_quoted && cell.text != cell.text.trim());
        // In a table with other columns, that name is ordinary data.
        let deadline_index = names
            .iter()
            .position(|name| name == "expires_at_ms")
            .filter(|_| fields.has_export_names());
        Some(Self { keys, value, deadline_index, labels, names, is_padded })
    }

    /// Describes a table without a header, whose first row has `field_count` fields.
    fn from_numbers(field_count: usize, fields: &FieldOptions) -> Result<Self> {
        let default = FieldOptions::default();
        let is_pair =
            fields.key_names == default.key_names && fields.value_name == default.value_name;
        if is_pair && field_count > 2 {
            return Err(invalid_argument(format!(
                "the row has {field_count} fields, and not just a key and a value; choose columns \
                 by number, as in --key-column 1 --value-column {field_count}, or quote a field \
                 that contains the delimiter"
            )));
        }
        let column_count = if is_pair { 2 } else { field_count };
        let find_column = |name: &str, default_name: &str, default_number: usize| {
            let number =
                if name == default_name { Ok(default_number) } else { name.trim().parse() };
            let number = number.ok().filter(|it| (1..=column_count).contains(it)).ok_or_else(|| {
                invalid_argument(format!(
                    "the row has no column {name:?}; with --no-header, a column is a number from 1 \
                     to the row's {field_count} field(s)"
                ))
            })?;
            anyhow::Ok(Columns { text: Some(number - 1), base64: None })
        };
        let keys = fields.key_names.iter().map(|name| find_column(name, "key", 1));
        let keys: Vec<_> = keys.collect::<Result<_>>()?;
        // A default could otherwise choose among several columns, or repeat the key.
        let has_default_value = column_count == 2 && keys.iter().all(|key| key.text == Some(0));
        if fields.value_name == default.value_name && !has_default_value {
            return Err(invalid_argument(
                "name the values with --value-column NUMBER, or pass --whole-row",
            ));
        }
        let value =
            fields.value_name.as_ref().map(|name| find_column(name, "value", 2)).transpose()?;
        let names = Vec::from_iter((1..=column_count).map(|number| number.to_string()));
        Ok(Self {
            keys,
            value,
            deadline_index: None,
            labels: names.clone(),
            names,
            is_padded: false,
        })
    }

    fn list_used_columns(&self) -> impl Iterator<Item = usize> {
        self.keys
            .iter()
            .chain(&self.value)
            .flat_map(|it| [it.text, it.base64])
            .flatten()
            .chain(self.deadline_index)
    }

    fn report_unused_columns(&self, notices: &mut Vec<String>) -> Result<()> {
        let refuse_name =
            |name| Err(invalid_argument(format!("the header has two columns named {name:?}")));
        if self.value.is_none() {
            let mut names = BTreeSet::new();
            let repeated_name = self.names.iter().find(|it| !it.is_empty() && !names.insert(*it));
            return repeated_name.map_or(Ok(()), refuse_name);
        }
        for (index, name) in self.names.iter().enumerate() {
            if self.list_used_columns().any(|it| it == index) || name.is_empty() {
                continue;
            }
            if self.list_used_columns().any(|used_index| self.names[used_index] == *name) {
                return refuse_name(name);
            }
            notices.push(format!("ignored the column {name:?}"));
        }
        Ok(())
    }

    fn get_text<'a>(&self, cell: &Cell<'a>) -> &'a str {
        if self.is_padded && !cell.is_quoted { cell.text.trim() } else { cell.text }
    }

    /// Every field is a string, since CSV does not say whether `007` is a number.
    fn encode_json_object(&self, cells: &[Cell]) -> Bytes {
        let fields = self.labels.iter().zip(cells).filter(|(label, _)| !label.is_empty());
        let mut json = Vec::new();
        serde_json::Serializer::new(&mut json)
            .collect_map(fields.map(|(label, cell)| (label, self.get_text(cell))))
            .expect("strings serialize into memory");
        json.into()
    }

    fn get_field<'a>(&self, cells: &[Cell<'a>], columns: Columns) -> Field<'a> {
        let [text, base64] =
            [columns.text, columns.base64].map(|index| Some(self.get_text(cells.get(index?)?)));
        // Of two columns, the empty one is unused. If both are empty, so is the field.
        match (text, base64) {
            (Some(_), Some("")) => Field { text, base64: None },
            (Some(""), Some(_)) => Field { text: None, base64 },
            _ => Field { text, base64 },
        }
    }

    /// Refuses a row that may have been cut off, or whose fields may have shifted.
    fn check_complete(&self, cells: &[Cell]) -> Result<()> {
        let (field_count, column_count) = (cells.len(), self.names.len());
        if field_count != column_count {
            let remedy = match field_count < column_count {
                true => "it may be truncated; write empty fields too",
                false => "quote a field that contains the delimiter, or delete a final delimiter",
            };
            return Err(invalid_argument(format!(
                "the row has {field_count} field(s), but the table has {column_count} columns; {remedy}"
            )));
        }
        // An export ends with a line break, and any four characters are valid base64.
        if let [_, Cell { text: "", .. }, _, Cell { text, ends_input: true, .. }] = cells
            && !text.ends_with('=')
            && self.is_export()
        {
            return Err(invalid_argument(
                "the input ends inside value_base64, and may be truncated; if it is complete, add a \
                 line break",
            ));
        }
        Ok(())
    }

    fn is_export(&self) -> bool {
        HEADER.trim_end().split(',').eq(&self.names)
    }

    /// The header of a second, joined file can have other columns, or another order.
    fn is_repeated_header(&self, cells: &[Cell], options: &InputOptions) -> bool {
        let key_name = options.fields.key_names[0].trim();
        // Spares nearly all rows the normalization of their cells.
        let may_name_key = |cell: &Cell| {
            let text = cell.text.trim_start_matches('\u{feff}').trim_start();
            text.get(..key_name.len()).is_some_and(|start| start.eq_ignore_ascii_case(key_name))
        };
        // One field can equal a column's name by chance, as the country code `ID` does.
        let has_two_names = |other: Self| {
            let mut names =
                self.names.iter().filter(|it| !it.is_empty() && other.names.contains(it));
            other.value.is_some() || names.nth(1).is_some()
        };
        !options.csv.is_headerless
            && (!key_name.is_ascii() || cells.iter().any(may_name_key))
            && Self::from_header(cells, &options.fields).is_some_and(has_two_names)
            // An export can hold the key "key" with the value "value".
            && !(self.is_export() && cells.len() == self.names.len() && cells.iter().any(is_blank))
    }

    fn parse_row(&self, cells: &[Cell], options: &InputOptions) -> Result<Mutation> {
        if self.is_repeated_header(cells, options) {
            return Err(invalid_argument(
                "the row repeats the header; pass joined files as separate arguments, or import it \
                 as data with --no-header, or by renaming the key column and passing --key-column",
            ));
        }
        let is_padded_quote =
            |cell: &Cell| !cell.is_quoted && cell.text.trim_start().starts_with('"');
        if let Some(index) = cells.iter().position(is_padded_quote) {
            return Err(invalid_argument(format!(
                "field {} has a space before its opening quote; delete the space, or quote the \
                 whole field",
                index + 1
            )));
        }
        if !cells[0].is_quoted && cells[0].text.starts_with('\u{feff}') {
            return Err(invalid_argument(
                "the row begins with a byte-order mark; pass joined files separately, or quote the key",
            ));
        }
        self.check_complete(cells)?;
        // A column without a name before the data holds row numbers.
        let first_index = match self.value {
            Some(_) => self.list_used_columns().min(),
            None => self.names.iter().position(|name| !name.is_empty()),
        };
        let mut later_cells = cells.iter().enumerate().skip(first_index.unwrap_or_default());
        if let Some((index, _)) = later_cells
            .find(|(index, cell)| self.names[*index].is_empty() && !cell.text.trim().is_empty())
        {
            return Err(invalid_argument(format!(
                "field {} belongs to no named column; quote a field that contains the delimiter",
                index + 1
            )));
        }
        let key = options
            .fields
            .build_key(|index| self.get_field(cells, self.keys[index]).decode("key"))?;
        let deadline = self
            .deadline_index
            .map(|index| cells[index].text.trim())
            .filter(|text| !text.is_empty());
        let expires_at_ms = deadline.map(str::parse).transpose().map_err(|error| {
            invalid_argument(format!("expires_at_ms must be the Unix time in ms: {error}"))
        })?;
        match self.value {
            Some(columns) => {
                build_put(key, self.get_field(cells, columns).decode("value")?, expires_at_ms)
            }
            None => build_put(key, self.encode_json_object(cells), None),
        }
    }
}

pub(crate) struct CsvReader<R> {
    records: RecordReader<R>,
    /// Without a header, the first row determines it.
    layout: Option<Layout>,
    options: InputOptions,
}

impl<R: BufRead> CsvReader<R> {
    /// `preamble` is a copy of the start of `input`.
    pub fn open(
        input: R,
        preamble: &[u8],
        options: &InputOptions,
        notices: &mut Vec<String>,
    ) -> Result<Self> {
        if options.csv.is_headerless {
            if preamble.iter().take(2).any(|byte| *byte == 0) {
                return Err(invalid_argument(
                    "line 1: the text has a zero byte; if it is UTF-16, pass --encoding utf-16le or \
                     --encoding utf-16be",
                ));
            }
            let separator_line = find_separator_line(preamble).unwrap_or_default();
            let delimiter = options.csv.delimiter.or(separator_line.last().copied());
            let delimiter = delimiter.map_or_else(|| find_delimiter(preamble), Ok)?;
            let mut records = RecordReader::new(input, delimiter);
            records.skip_text(separator_line)?;
            notices.extend(
                separator_line.last().map(|_| "ignored line 1, which names a delimiter".into()),
            );
            return Ok(Self { records, layout: None, options: options.clone() });
        }
        let (header_end, delimiter, layout) = find_header(preamble, options, notices)?;
        layout.report_unused_columns(notices)?;
        let mut records = RecordReader::new(input, delimiter);
        records.skip_text(&preamble[..header_end])?;
        Ok(Self { records, layout: Some(layout), options: options.clone() })
    }

    pub fn get_line_number(&self) -> u64 {
        self.records.get_line_number()
    }

    pub fn read_row(&mut self) -> Result<Option<Mutation>> {
        while let Some(cells) = self.records.read_record()? {
            if !cells.iter().all(is_blank) {
                let layout = match &mut self.layout {
                    Some(layout) => layout,
                    layout => {
                        layout.insert(Layout::from_numbers(cells.len(), &self.options.fields)?)
                    }
                };
                return layout.parse_row(&cells, &self.options).map(Some);
            }
        }
        Ok(None)
    }
}

/// Returns the first line without its line break, if it names the delimiter as Excel's `sep=;` does.
fn find_separator_line(preamble: &[u8]) -> Option<&[u8]> {
    let line = preamble.split(|byte| b"\r\n".contains(byte)).next()?;
    let (delimiter, name) = line.split_last()?;
    (name.eq_ignore_ascii_case(b"sep=") && DELIMITERS.contains(delimiter)).then_some(line)
}

/// Returns whether `delimiter` is an alternative to a comma in each row of `preamble`.
fn divides_every_row(preamble: &[u8], delimiter: u8) -> bool {
    let has_row = |delimiter, is_match: &dyn Fn(&[Cell]) -> bool| {
        let mut records = RecordReader::new(preamble, delimiter);
        std::iter::from_fn(|| Some(is_match(&records.read_record().ok()??))).any(|it| it)
    };
    let is_complete = |cell: &Cell| !cell.ends_input || preamble.len() < PREAMBLE_BYTES;
    !has_row(delimiter, &|cells| matches!(cells, [cell] if !is_blank(cell) && is_complete(cell)))
        && !has_row(b',', &|cells| matches!(cells, [key, _, ..] if key.is_quoted && !is_blank(key)))
}

/// Returns the delimiter of an input without a header. If several divide the first row, only a comma
/// that precedes the others is taken, and only if a tab or a semicolon does not divide every row.
fn find_delimiter(preamble: &[u8]) -> Result<u8> {
    let mut line_number = 1;
    let mut candidates = Vec::from_iter(DELIMITERS.into_iter().filter_map(|delimiter| {
        let mut records = RecordReader::new(preamble, delimiter);
        let is_data = |byte: u8| !byte.is_ascii_whitespace() && !DELIMITERS.contains(&byte);
        let key_bytes = loop {
            let cells = records.read_record().ok()??;
            if cells.iter().any(|cell| cell.text.bytes().any(is_data)) {
                // Such a key would end inside another delimiter's quoted field.
                let opens_field = |pair: &[u8]| DELIMITERS.contains(&pair[0]) && pair[1] == b'"';
                let is_key =
                    cells[0].is_quoted || !cells[0].text.as_bytes().windows(2).any(opens_field);
                break (is_key && cells.len() > 1).then(|| cells[0].text.len())?;
            }
        };
        line_number = records.get_line_number();
        Some((key_bytes, delimiter))
    }));
    candidates.sort();
    if let [(_, b','), ..] = candidates[..] {
        candidates.retain(|&(_, delimiter)| match delimiter {
            b'\t' | b';' => divides_every_row(preamble, delimiter),
            _ => delimiter == b',',
        });
    }
    match candidates[..] {
        [] => Ok(b','),
        [(_, delimiter)] => Ok(delimiter),
        [(_, first), (_, second), ..] => Err(invalid_argument(format!(
            "line {line_number}: the delimiter can be {:?} or {:?}; name it with --delimiter",
            char::from(first),
            char::from(second)
        ))),
    }
}

/// Returns the offset at which the header ends, its delimiter and its layout.
fn find_header(
    preamble: &[u8],
    options: &InputOptions,
    notices: &mut Vec<String>,
) -> Result<(usize, u8, Layout)> {
    let delimiters = options.csv.delimiter.as_ref().map_or(&DELIMITERS[..], std::slice::from_ref);
    let (mut line_end, mut title_line_count) = (0, 0);
    for line in preamble.split_inclusive(|byte| b"\r\n".contains(byte)) {
        let line_start = line_end;
        line_end += line.len();
        if line.trim_ascii().is_empty() {
            continue;
        }
        for &delimiter in delimiters {
            // A quoted name can continue on the next lines.
            let mut records = RecordReader::new(&preamble[line_start..], delimiter);
            if let Ok(Some(cells)) = records.read_record()
                && cells.len() > 1
                && let Some(layout) = Layout::from_header(&cells, &options.fields)
            {
                if title_line_count > 0 {
                    notices.push(format!("ignored {title_line_count} line(s) above the header"));
                }
                return Ok((line_start + records.count_record_bytes(), delimiter, layout));
            }
        }
        title_line_count += 1;
        if title_line_count == MAX_HEADER_LINES {
            break;
        }
    }
    let names = options.fields.key_names.iter().chain(&options.fields.value_name);
    Err(invalid_argument(format!(
        "the first {MAX_HEADER_LINES} lines have no CSV header with the columns {}; use --key-column \
         and --value-column or --whole-row, --no-header, --delimiter, --encoding or --format",
        Vec::from_iter(names.map(|name| format!("{name:?}"))).join(" and "),
    )))
}

/// Returns whether `bytes` can be written as a text field that a spreadsheet does not evaluate.
fn is_plain_text(bytes: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(bytes) else { return false };
    let is_formula = match text.trim_start().as_bytes() {
        [b'+' | b'-', rest @ ..] => !rest.iter().all(|byte| byte.is_ascii_digit() || *byte == b'.'),
        [b'=' | b'@', ..] => true,
        _ => false,
    };
    // A parser drops a byte-order mark at the start of its input.
    !is_formula && !text.starts_with('\u{feff}') && memchr::memchr(0, bytes).is_none()
}

fn append_text(output: &mut Vec<u8>, text: &[u8]) {
    // A spreadsheet may split at any of the delimiters. A blank row is skipped unless it is quoted.
    let needs_quotes = memchr::memchr3(b'"', b'\r', b'\n', text).is_some()
        || memchr::memchr3(b',', b';', b'\t', text).is_some()
        || text.first().is_some_and(|byte| !byte.is_ascii_graphic());
    if !needs_quotes {
        return output.extend_from_slice(text);
    }
    for part in text.split(|byte| *byte == b'"') {
        output.push(b'"');
        output.extend_from_slice(part);
        output.push(b'"');
    }
}

pub(super) fn append_row(output: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let fields = [key, value].map(|bytes| (bytes, is_plain_text(bytes)));
    for (bytes, is_text) in fields {
        append_text(output, if is_text { bytes } else { b"" });
        output.push(b',');
    }
    for ((bytes, is_text), terminator) in fields.into_iter().zip(*b",\n") {
        if !is_text {
            let encoded = BASE64.encode(bytes);
            // A leading plus sign would start a formula. The reader trims the space.
            output.extend(encoded.starts_with('+').then_some(b' '));
            output.extend_from_slice(encoded.as_bytes());
        }
        output.push(terminator);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quote_that_opens_a_field_rules_out_a_delimiter() {
        assert_eq!(find_delimiter(b"a;\"b,c\"\n").unwrap(), b';');
        let error = find_delimiter(b"container|40\",5\n").unwrap_err();
        assert!(error.to_string().contains("--delimiter"), "{error}");
    }
}
