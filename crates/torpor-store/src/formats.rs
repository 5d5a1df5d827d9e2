//! The decoders of this crate's private types, for fuzz tests.

use bytes::Bytes;
use torpor_proto::Epoch;
use torpor_proto::codec::{EncodingCheck, check_encoding, decode_shared};

use crate::region::{Command, LogItem, RegionState, StoredRegion};

/// The state in a snapshot offer.
pub const REGION_STATE: EncodingCheck = check_encoding::<RegionState>;

pub const RECORDS: [(&str, EncodingCheck); 3] = [
    ("store log record", check_encoding::<Vec<LogItem>>),
    ("store checkpoint record", check_encoding::<StoredRegion>),
    ("region log entry", |bytes| {
        decode_shared::<(Epoch, Command)>(&Bytes::copy_from_slice(bytes)).map(drop)
    }),
];
