//! Torpor's gRPC services: the generated code, and conversions to the types of `torpor-proto`.

mod admin;
mod cluster;
mod coalescer;
pub mod direct;
mod disaster;
pub mod error;
pub mod feed;
pub mod feed_delivery;
pub mod named_feed;
pub mod pause;
pub mod read;
pub mod request_codec;
pub mod service_class;
mod verify;
pub mod write;

use torpor_proto::{Error, Timestamp};

/// The messages, client and server of the public `Torpor` and `Admin` services.
#[allow(clippy::doc_overindented_list_items, clippy::large_enum_variant)]
pub mod v1 {
    tonic::include_proto!("torpor.v1");
    tonic::include_proto!("servers/torpor.v1");
}

/// The encoded `FileDescriptorSet` of every service, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The largest gRPC message in either direction. It is well above the transaction limit, so that
/// an oversized transaction gets an error that names that limit.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A store must not choose the timestamp itself, since it cannot tell for how long a call was delayed.
pub fn parse_request_ts(request_ts: u64) -> Result<Timestamp, Error> {
    if request_ts == 0 {
        return Err(Error::InvalidArgument(
            "request_ts is required, so that a delayed call cannot undo later work; call \
             Torpor.GetTimestamp first, and set request_ts to its `timestamp`"
                .into(),
        ));
    }
    Ok(Timestamp(request_ts))
}
