//! Converts the input to UTF-8, and keeps malformed text malformed, so that its row is refused.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

/// Stands for a malformed sequence of another encoding. It occurs in no valid UTF-8.
pub(super) const MALFORMED_BYTE: u8 = 0xff;

/// A byte-order mark takes precedence over `encoding`, and is removed.
pub(super) fn decode_text<'a>(
    mut input: impl Read + 'a,
    encoding: &'static Encoding,
) -> io::Result<Box<dyn Read + 'a>> {
    let mut start = Vec::new();
    input.by_ref().take(3).read_to_end(&mut start)?;
    let (encoding, bom_bytes) = Encoding::for_bom(&start).unwrap_or((encoding, 0));
    let input = Cursor::new(start.split_off(bom_bytes)).chain(input);
    if encoding == UTF_8 {
        return Ok(Box::new(input));
    }
    let decoder = Some(encoding.new_decoder_without_bom_handling());
    // The outer buffer gives each read room for several characters.
    Ok(Box::new(BufReader::new(Transcoder { input: BufReader::new(input), decoder })))
}

struct Transcoder<R> {
    input: R,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
}

impl<R: BufRead> Read for Transcoder<R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = &mut self.decoder {
            let input = self.input.fill_buf()?;
            let (is_last, capacity) = (input.is_empty(), output.len() - 1);
            let (result, read_bytes, mut written_bytes) =
                decoder.decode_to_utf8_without_replacement(input, &mut output[..capacity], is_last);
            self.input.consume(read_bytes);
            match result {
                DecoderResult::Malformed(..) => {
                    output[written_bytes] = MALFORMED_BYTE;
                    written_bytes += 1;
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
            }
            if written_bytes > 0 {
                return Ok(written_bytes);
            }
        }
        Ok(0)
    }
}
