//! Decodes the requests of the gRPC services in bounded memory.
//!
//! Two bytes encode an empty list element, which takes up to 230 bytes when it is decoded. So the
//! size limit of a message does not bound its memory, and a limit on the field count must.

use std::marker::PhantomData;

use prost::Message;
use prost::bytes::{Buf, Bytes};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use torpor_proto::Error;

use crate::error::to_status;

const MAX_FIELD_COUNT: usize = 500_000;
const INVALID_VARINT: [u8; 10] = [0xff; 10];

pub struct RequestCodec<Response, Request>(PhantomData<(Response, Request)>);

impl<Response, Request> Default for RequestCodec<Response, Request> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Response: Message + 'static, Request: Message + Default + 'static> Codec
    for RequestCodec<Response, Request>
{
    type Encode = Response;
    type Decode = Request;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Response: Message, Request> Encoder for RequestCodec<Response, Request> {
    type Item = Response;
    type Error = Status;

    fn encode(&mut self, response: Response, output: &mut EncodeBuf<'_>) -> Result<(), Status> {
        // Growing by doubling would leave as many bytes again in freed buffers.
        output.reserve(response.encoded_len());
        response.encode_raw(output);
        Ok(())
    }
}

impl<Response, Request: Message + Default> Decoder for RequestCodec<Response, Request> {
    type Item = Request;
    type Error = Status;

    fn decode(&mut self, source: &mut DecodeBuf<'_>) -> Result<Option<Request>, Status> {
        decode_request(source).map(Some)
    }
}

pub fn decode_request<Request: Message + Default>(source: impl Buf) -> Result<Request, Status> {
    let mut input = CountingInput { source, read_count: 0 };
    let result = Request::decode(&mut input);
    if input.is_above_limit() {
        return Err(to_status(Error::TooLarge(format!(
            "the message has more than {MAX_FIELD_COUNT} fields; divide it into smaller ones"
        ))));
    }
    // The gRPC specification assigns this code to a message that cannot be parsed.
    result.map_err(|error| Status::internal(error.to_string()))
}

/// Stops the decoder at the limit with an invalid tag, since a `Buf` cannot return an error.
struct CountingInput<B> {
    source: B,
    read_count: usize,
}

impl<B> CountingInput<B> {
    /// A field takes two reads: its tag, and its value or length.
    fn is_above_limit(&self) -> bool {
        self.read_count > 2 * MAX_FIELD_COUNT
    }
}

impl<B: Buf> Buf for CountingInput<B> {
    fn remaining(&self) -> usize {
        self.source.remaining()
    }

    fn chunk(&self) -> &[u8] {
        match self.is_above_limit() {
            true => &INVALID_VARINT[..self.remaining().min(INVALID_VARINT.len())],
            false => self.source.chunk(),
        }
    }

    fn advance(&mut self, byte_count: usize) {
        self.read_count += 1;
        self.source.advance(byte_count);
    }

    fn copy_to_bytes(&mut self, byte_count: usize) -> Bytes {
        self.source.copy_to_bytes(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::v1::MultiGetRequest;

    #[test]
    fn decoding_stops_at_the_field_limit() {
        let encoded = MultiGetRequest { keys: vec![Bytes::new()], ..Default::default() }
            .encode_to_vec()
            .repeat(2 * MAX_FIELD_COUNT);
        let request: MultiGetRequest = decode_request(&encoded[..encoded.len() / 2]).unwrap();
        assert_eq!(request.keys.len(), MAX_FIELD_COUNT);
        let mut remainder = &encoded[..];
        let status = decode_request::<MultiGetRequest>(&mut remainder).unwrap_err();
        assert!(status.message().starts_with("too_large"), "{status}");
        assert!(remainder.len() > encoded.len() / 2 - 100);
    }
}
