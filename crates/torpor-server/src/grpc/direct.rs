//! The `Direct` service: batches of requests from the Rust client, and bootstrap calls.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use tonic::{Extensions, Request, Response, Status, Streaming};
use torpor_api::direct::direct_server::Direct;
use torpor_api::direct::{self, Envelope, Handshake};
use torpor_api::error::to_status;
use torpor_api::service_class::read_service_class;
use torpor_flow::{ClassCosts, Cost, CreditCharge, CreditClass};
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::service_class::ServiceClass;

use super::reply_queue::Payload;
use super::response::MAX_CLAIMED_WINDOW_BYTES;
use super::{
    ClientConnection, EncodedMessages, ReplyQueue, ResponseAccount, encode_message, encode_prefix,
    take_request_stream,
};
use crate::access::Caller;
use crate::credit::MeteredStream;
use crate::frame_encoding::count_segment_bytes;
use crate::metrics::Metric;
use crate::node::ReceivedRequest;
use crate::outbox::ReplyTarget;
use crate::process::{Process, StartupPhase};
use crate::store::GetSorter;
use crate::{bootstrap, clock};

pub struct DirectService {
    process: Arc<Process>,
}

impl DirectService {
    pub fn new(process: Arc<Process>) -> Self {
        Self { process }
    }
}

impl From<StartupPhase> for Status {
    fn from(phase: StartupPhase) -> Self {
        Status::unavailable(phase.to_string())
    }
}

#[tonic::async_trait]
impl Direct for DirectService {
    type ExchangeStream = stream::Empty<Result<Envelope, Status>>;

    async fn exchange(
        &self,
        mut request: Request<Streaming<Envelope>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        self.process.get_core()?;
        let membership = self.process.get_node()?.membership;
        let headers = direct::accept_handshake(
            request.metadata(),
            membership.cluster,
            membership.node,
            self.process.version.get_client_range(),
        )?;
        let client = ClientConnection::from_extensions(request.extensions());
        let caller = Caller::from_extensions(request.extensions());
        let service_class = read_service_class(request.metadata().as_ref()).map_err(to_status)?;
        let (event_loop, memory) = match request.metadata().contains_key(direct::FEED_HEADER) {
            true => (None, client.feed_frame_memory.clone()),
            false => (client.find_event_loop().cloned(), client.memory.clone()),
        };
        let messages = ExchangeStream {
            process: self.process.clone(),
            meter: event_loop.clone().map(|it| MeteredStream::new(it, service_class.priority)),
            service_class,
            replies: Arc::new(ReplyQueue::new(caller, client.id, memory.clone(), event_loop)),
            requests: take_request_stream(&mut request),
            unsent_segments: VecDeque::new(),
        };
        let mut extensions = Extensions::new();
        extensions.insert(EncodedMessages::new(messages));
        extensions.insert(ResponseAccount(memory));
        Ok(Response::from_parts(headers, stream::empty(), extensions))
    }

    async fn bootstrap(&self, request: Request<Envelope>) -> Result<Response<Envelope>, Status> {
        Handshake::read(request.metadata())?;
        let caller = Caller::from_extensions(request.extensions());
        let mut request =
            codec::decode(&request.get_ref().payload).map_err(convert_decode_error)?;
        let reply = match caller.authorize_bootstrap(&mut request) {
            Ok(()) => bootstrap::service::handle_request(&self.process, request).await,
            Err(error) => Err(error),
        };
        Ok(Response::new(Envelope::new(codec::encode(&reply))))
    }
}

/// The reply stream, which also reads the requests. So a client that stops reading its replies is
/// no longer read from, and a request needs no task or future of its own.
/// It ends with the request stream.
struct ExchangeStream {
    process: Arc<Process>,
    requests: BoxStream<'static, Result<Envelope, Status>>,
    replies: Arc<ReplyQueue>,
    /// The rest of a large message.
    unsent_segments: VecDeque<Bytes>,
    /// `None` for a stream without credit: one of a feed, or at a placement member.
    meter: Option<MeteredStream>,
    service_class: ServiceClass,
}

impl ExchangeStream {
    /// Returns the fields that accompany every reply.
    fn build_envelope(&self) -> Envelope {
        let credit = self
            .meter
            .as_ref()
            .map(|_| self.process.credit.get_credit(self.service_class.priority));
        Envelope {
            cluster_time_ms: clock::find_confirmed_cluster_ms(),
            send_interval_us: self.replies.get_send_interval().as_micros() as u32,
            ..Envelope::from_credit(credit.unwrap_or_default())
        }
    }

    fn dispatch_requests(&mut self, envelope: &Envelope) -> Result<(), Status> {
        let payload = &envelope.payload;
        let (mut gets, caller) =
            (GetSorter::new(self.process.event_loops.len()), self.replies.get_caller());
        // A list of gets has no service class.
        let is_default_class = self.service_class == ServiceClass::default();
        let entries = direct::decode_requests(payload, |entry| {
            is_default_class && caller.may_read_key(entry.get.key) && gets.add_get(entry)
        })?;
        let request_count = entries.len() + gets.count_gets();
        if let Some(meter) = &mut self.meter {
            let mut costs = ClassCosts::from_requests(entries.iter().map(|entry| &entry.1));
            let cost = Cost::of_gets(gets.count_gets() as u64);
            costs.add_charge(CreditCharge { class: CreditClass::Read, cost });
            self.process.credit.record_message(meter, envelope.send_time_us, costs);
        }
        self.process.metrics.add(Metric::DirectBatches, 1);
        self.process.metrics.add(Metric::DirectRequests, request_count as u64);
        self.replies.expect_replies(request_count);
        let encoded_bytes = payload.len().saturating_sub(gets.count_bytes()) / entries.len().max(1);
        let requests = entries.into_iter().filter_map(|(id, mut request)| {
            if let Err(error) = self.replies.get_caller().authorize_request(&mut request) {
                let mut payload = Vec::new();
                self.replies.encode_reply(&mut payload, id, &Err(error));
                self.replies.record_replies(1);
                self.replies.push_replies(&mut payload);
                return None;
            }
            request.set_service_class(self.service_class);
            let target = ReplyTarget::Client { queue: self.replies.clone(), id };
            Some(ReceivedRequest { target, request, encoded_bytes })
        });
        self.process.get_core()?.handle_client_batch(&self.replies, gets, requests.collect());
        Ok(())
    }

    /// Returns the first chunk of the message with `payload`.
    fn start_message(&mut self, payload: Payload) -> Bytes {
        let envelope = self.build_envelope();
        match payload {
            Payload::Small(bytes, _) => {
                encode_message(&Envelope { payload: bytes.into(), ..envelope })
            }
            Payload::Large(segments) => {
                let header = encode_header(&envelope, count_segment_bytes(&segments));
                self.unsent_segments = segments.into();
                header
            }
        }
    }

    /// The sender charges each chunk too, so it must not get a whole segment.
    fn take_unsent_chunk(&mut self) -> Option<Bytes> {
        let segment = self.unsent_segments.front_mut()?;
        if segment.len() <= MAX_CLAIMED_WINDOW_BYTES {
            return self.unsent_segments.pop_front();
        }
        Some(segment.split_to(MAX_CLAIMED_WINDOW_BYTES))
    }
}

/// Returns the bytes of a message that precede its payload. Fields can come in any order, so the payload
/// comes last. That of `envelope` is empty.
fn encode_header(envelope: &Envelope, payload_bytes: usize) -> Bytes {
    const PAYLOAD_TAG: u32 = 1;
    let mut fields = envelope.encode_to_vec();
    encode_key(PAYLOAD_TAG, WireType::LengthDelimited, &mut fields);
    encode_varint(payload_bytes as u64, &mut fields);
    [&encode_prefix(fields.len() + payload_bytes)[..], &fields].concat().into()
}

impl Stream for ExchangeStream {
    type Item = Result<Bytes, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(chunk) = self.take_unsent_chunk() {
            return Poll::Ready(Some(Ok(chunk)));
        }
        loop {
            if let Some(payload) = self.replies.pop_payload(context) {
                return Poll::Ready(Some(Ok(self.start_message(payload))));
            }
            match ready!(self.requests.poll_next_unpin(context)?) {
                None => return Poll::Ready(None),
                Some(ping) if ping.payload.is_empty() => {
                    return Poll::Ready(Some(Ok(encode_message(&self.build_envelope()))));
                }
                Some(envelope) => self.dispatch_requests(&envelope)?,
            }
        }
    }
}

fn convert_decode_error(error: DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}
