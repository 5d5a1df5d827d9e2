//! The decoders of this crate's private types, for fuzz tests.

use torpor_proto::codec::{EncodingCheck, check_encoding};

use crate::log::Record;
use crate::message::Envelope;
use crate::state::{Chunk, Command};

pub const FORMATS: [(&str, EncodingCheck); 4] = [
    ("member message", check_encoding::<Envelope>),
    ("member log record", check_encoding::<Record>),
    ("member log entry", check_encoding::<Command>),
    ("member image chunk", check_encoding::<Chunk>),
];
