//! CSV records with a size limit, strict quoting and line numbers.
//!
//! `csv_core` accepts any input: a missing closing quote silently joins rows. So each record is
//! compared with the text that it was parsed from.

use std::io::BufRead;

use anyhow::{Context, Result};
use csv_core::ReadRecordResult;

use super::{check_row_length, decode_utf8};
use crate::invalid_argument;

const MAX_FIELD_COUNT: usize = 16_384;

pub(super) struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    /// The input of the current record, including its terminator.
    source: Vec<u8>,
    /// The unescaped fields, and where each ends.
    contents: Vec<u8>,
    field_ends: Vec<usize>,
    lines: LineCounter,
    line_number: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    pub text: &'a str,
    pub is_quoted: bool,
    /// Neither a delimiter nor a line break follows.
    pub ends_input: bool,
}

/// Counts LF, CRLF and CR as one line break each.
#[derive(Clone, Copy, Default)]
struct LineCounter {
    break_count: u64,
    ends_with_cr: bool,
}

impl LineCounter {
    fn add_text(&mut self, text: &[u8]) {
        for index in memchr::memchr2_iter(b'\r', b'\n', text) {
            let follows_cr = if index == 0 { self.ends_with_cr } else { text[index - 1] == b'\r' };
            self.break_count += u64::from(text[index] == b'\r' || !follows_cr);
        }
        self.ends_with_cr = text.last().map_or(self.ends_with_cr, |byte| *byte == b'\r');
    }
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            source: Vec::new(),
            contents: vec![0; 1024],
            field_ends: vec![0; 16],
            lines: LineCounter::default(),
            line_number: 1,
        }
    }

    /// Returns the line on which the current record begins.
    pub fn get_line_number(&self) -> u64 {
        self.line_number
    }

    /// Returns the length of the current record in the input, without the blanks at its end.
    pub fn count_record_bytes(&self) -> usize {
        self.source.trim_ascii_end().len()
    }

    /// Consumes `text`, with which the input begins, without parsing it.
    pub fn skip_text(&mut self, text: &[u8]) -> Result<()> {
        self.lines.add_text(text);
        Ok(self.input.read_exact(&mut vec![0; text.len()])?)
    }

    pub fn read_record(&mut self) -> Result<Option<Vec<Cell<'_>>>> {
        let Some(field_count) = self.parse_record()? else { return Ok(None) };
        let mut source = &self.source[..];
        let mut cells = Vec::with_capacity(field_count);
        let mut start = 0;
        for &end in &self.field_ends[..field_count] {
            let field = &self.contents[start..end];
            let is_quoted = source.first() == Some(&b'"');
            let rest =
                if is_quoted { strip_quoted(source, field) } else { source.strip_prefix(field) };
            let rest = rest.ok_or_else(|| {
                invalid_argument(format!(
                    "field {} has no closing quote, or text follows it; write a quote inside a \
                     quoted field as \"\"",
                    cells.len() + 1
                ))
            })?;
            source = rest.get(1..).unwrap_or_default();
            cells.push(Cell { text: decode_utf8(field)?, is_quoted, ends_input: rest.is_empty() });
            start = end;
        }
        Ok(Some(cells))
    }

    /// Returns the field count of the next record.
    fn parse_record(&mut self) -> Result<Option<usize>> {
        self.source.clear();
        let (mut content_bytes, mut field_count) = (0, 0);
        loop {
            let input = self.input.fill_buf().context("cannot read the input")?;
            let (result, read_bytes, written_bytes, new_field_count) = self.parser.read_record(
                input,
                &mut self.contents[content_bytes..],
                &mut self.field_ends[field_count..],
            );
            let mut text = &input[..read_bytes];
            if self.source.is_empty() {
                let break_bytes = text.iter().take_while(|byte| b"\r\n".contains(byte)).count();
                self.lines.add_text(&text[..break_bytes]);
                self.line_number = self.lines.break_count + 1;
                text = &text[break_bytes..];
            }
            self.lines.add_text(text);
            self.source.extend_from_slice(text);
            self.input.consume(read_bytes);
            check_row_length(self.source.len())?;
            content_bytes += written_bytes;
            field_count += new_field_count;
            match result {
                ReadRecordResult::Record => return Ok(Some(field_count)),
                ReadRecordResult::End => return Ok(None),
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::OutputFull => self.contents.resize(2 * self.contents.len(), 0),
                ReadRecordResult::OutputEndsFull if field_count >= MAX_FIELD_COUNT => {
                    return Err(invalid_argument(format!(
                        "the row has over {MAX_FIELD_COUNT} fields"
                    )));
                }
                ReadRecordResult::OutputEndsFull => self.field_ends.resize(2 * field_count, 0),
            }
        }
    }
}

/// Removes the quoted form of `field` from the start of `source`, if it is there.
fn strip_quoted<'a>(source: &'a [u8], field: &[u8]) -> Option<&'a [u8]> {
    field.split(|byte| *byte == b'"').try_fold(source, |rest, part| {
        rest.strip_prefix(b"\"")?.strip_prefix(part)?.strip_prefix(b"\"")
    })
}
