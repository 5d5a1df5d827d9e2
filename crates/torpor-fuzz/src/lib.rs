//! Fuzz targets. No input may make a decoder panic, or allocate out of proportion to its size.
//!
//! `tests/seeded.rs` runs them on generated inputs, and `fuzz/` under libFuzzer.

mod snapshot;
mod targets;

use torpor_proto::codec::DecodeError;

pub use self::targets::list_targets;

/// The memory that a decoder may hold for each input byte. One byte can encode an enum of about 100
/// bytes, and a growing vector briefly holds three times its length.
const MAX_ALLOCATION_FACTOR: u64 = 400;
const ALLOCATION_ALLOWANCE_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecodeResult {
    Accepted,
    /// More bytes may make the input valid.
    Incomplete,
    Rejected,
}

impl<T> From<Result<T, DecodeError>> for DecodeResult {
    fn from(result: Result<T, DecodeError>) -> Self {
        match result {
            Ok(_) => Self::Accepted,
            Err(DecodeError::Malformed(postcard::Error::DeserializeUnexpectedEnd)) => {
                Self::Incomplete
            }
            Err(_) => Self::Rejected,
        }
    }
}

type Decoder = dyn Fn(&[u8]) -> DecodeResult + Send + Sync;

pub struct Target {
    pub name: &'static str,
    /// A valid input, for a format whose decoder never answers [`DecodeResult::Incomplete`].
    pub sample: &'static [u8],
    decode: Box<Decoder>,
    /// Passes an accepted input to the code that first relies on its content.
    consume: fn(&[u8]),
}

impl Target {
    fn new<R: Into<DecodeResult>>(
        name: &'static str,
        decode: impl Fn(&[u8]) -> R + Send + Sync + 'static,
    ) -> Self {
        Self {
            name,
            sample: &[],
            decode: Box::new(move |input| decode(input).into()),
            consume: |_| {},
        }
    }

    /// Panics if the decoder does, or if it allocates too much.
    pub fn check_input(&self, input: &[u8]) -> DecodeResult {
        let mut decode_result = DecodeResult::Rejected;
        let peak_bytes =
            allocation_counter::measure(|| decode_result = (self.decode)(input)).bytes_max;
        let limit_bytes = ALLOCATION_ALLOWANCE_BYTES + MAX_ALLOCATION_FACTOR * input.len() as u64;
        assert!(
            peak_bytes <= limit_bytes,
            "{} allocated {peak_bytes} bytes for an input of {}",
            self.name,
            input.len()
        );
        if decode_result == DecodeResult::Accepted {
            (self.consume)(input);
        }
        decode_result
    }
}
