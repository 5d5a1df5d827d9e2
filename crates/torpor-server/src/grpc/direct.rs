//! The `Direct` service: batches of requests from the Rust client, and bootstrap calls.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tonic::{Extensions, Request, Response, Status, Streaming};
use torpor_api::direct::direct_server::Direct;
use torpor_api::direct::{self, Envelope, Handshake};
use torpor_proto::codec::{self, DecodeError};

use super::{ClientConnection, ReplyQueue, take_request_stream};
use crate::access::Caller;
use crate::metrics::Metric;
use crate::node::ReceivedRequest;
use crate::outbox::ReplyTarget;
use crate::process::{Process, StartupPhase};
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
    type ExchangeStream = ExchangeStream;

    async fn exchange(
        &self,
        mut request: Request<Streaming<Envelope>>,
    ) -> Result<Response<ExchangeStream>, Status> {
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
        let event_loop = client
            .find_event_loop()
            .filter(|_| !request.metadata().contains_key(direct::FEED_HEADER))
            .cloned();
        let stream = ExchangeStream {
            process: self.process.clone(),
            replies: Arc::new(ReplyQueue::new(
                caller,
                client.id,
                client.memory.clone(),
                event_loop,
            )),
            requests: take_request_stream(&mut request),
        };
        Ok(Response::from_parts(headers, stream, Extensions::default()))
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
pub struct ExchangeStream {
    process: Arc<Process>,
    requests: BoxStream<'static, Result<Envelope, Status>>,
    replies: Arc<ReplyQueue>,
}

impl ExchangeStream {
    fn dispatch_requests(&self, payload: &[u8]) -> Result<(), Status> {
        let entries = direct::decode_requests(payload)?;
        self.process.metrics.add(Metric::DirectBatches, 1);
        self.process.metrics.add(Metric::DirectRequests, entries.len() as u64);
        self.replies.expect_replies(entries.len());
        let encoded_bytes = payload.len() / entries.len();
        let requests = entries.into_iter().filter_map(|(id, mut request)| {
            if let Err(error) = self.replies.get_caller().authorize_request(&mut request) {
                let mut payload = Vec::new();
                self.replies.encode_reply(&mut payload, id, &Err(error));
                self.replies.push_replies(&mut payload);
                return None;
            }
            let target = ReplyTarget::Client { queue: self.replies.clone(), id };
            Some(ReceivedRequest { target, request, encoded_bytes })
        });
        self.process.get_core()?.handle_batch(Vec::new(), requests.collect());
        Ok(())
    }
}

impl Stream for ExchangeStream {
    type Item = Result<Envelope, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(payload) = self.replies.pop_payload(context) {
                let cluster_time_ms = clock::find_confirmed_cluster_ms();
                return Poll::Ready(Some(Ok(Envelope {
                    payload: payload.into(),
                    cluster_time_ms,
                    send_interval_us: self.replies.get_send_interval().as_micros() as u32,
                })));
            }
            match ready!(self.requests.poll_next_unpin(context)?) {
                None => return Poll::Ready(None),
                Some(ping) if ping.payload.is_empty() => return Poll::Ready(Some(Ok(ping))),
                Some(envelope) => self.dispatch_requests(&envelope.payload)?,
            }
        }
    }
}

fn convert_decode_error(error: DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}
