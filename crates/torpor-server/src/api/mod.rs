//! The public gRPC services, on a router that runs inside the store.

mod admin;
mod batch;
mod feed_chunk;
mod feed_encoding;
mod feed_sessions;
mod feed_source;
mod frame_memory;
mod isolation;
mod operations;
mod streams;
mod unary;
mod unsent_txns;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use torpor_admin::AdminClient;
use torpor_api::error::{WriteError, to_status};
use torpor_api::named_feed::{parse_seek_target, parse_start_checkpoint};
use torpor_api::service_class::read_service_class;
use torpor_api::v1::admin_server::AdminServer;
use torpor_api::v1::torpor_server::{Torpor, TorporServer};
use torpor_api::write::get_try_kind;
use torpor_api::{MAX_MESSAGE_BYTES, parse_request_ts, v1};
use torpor_feed::{FeedClient, RegionMemory};
use torpor_flow::MemoryCharge;
use torpor_proto::{Error, Timestamp};
use torpor_routing::{Network, Router};

pub(crate) use self::feed_sessions::FeedSessions;
use self::isolation::call_placement_unless_isolated;
use self::operations::{DecodedSize, Operations};
use self::watch::WatchHub;
use crate::access::Caller;
use crate::grpc::{
    ClientConnection, EncodedMessages, LargeFeedRequest, PublicServices, ResponseAccount,
    take_request_stream,
};

/// The timeout of a call without a deadline, and of an operation of a `Batch` stream without one.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

pub fn create_services<N: Network>(router: Router<N>) -> PublicServices {
    tokio::spawn(isolation::monitor_isolation(router.clone()));
    let (cluster, watch_hub) = (router.get_topology().cluster, WatchHub::new(router.clone()));
    let service = Arc::new(PublicService { router, watch_hub });
    let routes = Routes::new(AdminServer::from_arc(service.clone())).add_service(
        TorporServer::from_arc(service.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES),
    );
    PublicServices::new(routes, service, cluster)
}

struct PublicService<N: Network> {
    router: Router<N>,
    watch_hub: Arc<WatchHub<N>>,
}

impl<N: Network> PublicService<N> {
    /// Returns the operations, bound to the deadline of `request`, and the request's message.
    fn begin_call<T>(&self, request: Request<T>) -> (Operations<N>, T) {
        let header = request.metadata().get("grpc-timeout").and_then(|value| value.to_str().ok());
        // Ending before the caller's deadline gives it the cause and a stable code.
        let timeout = (header.and_then(parse_grpc_timeout))
            .map_or(DEFAULT_TIMEOUT, |timeout| (timeout - timeout / 10).min(MAX_TIMEOUT));
        let caller = Caller::from_extensions(request.extensions());
        let client = ClientConnection::from_extensions(request.extensions());
        // A call with malformed headers has been refused at its admission.
        let service_class = read_service_class(request.metadata().as_ref()).unwrap_or_default();
        let router = self.router.with_client(client.id, service_class, None);
        (Operations { router, timeout, caller, client, service_class }, request.into_inner())
    }

    /// Is [`Self::begin_call`] for a call that holds all the rows that it reads until it responds.
    fn begin_read<T>(&self, mut request: Request<T>) -> (Operations<N>, T) {
        let memory = request.extensions_mut().remove::<Arc<MemoryCharge>>();
        let (mut operations, message) = self.begin_call(request);
        operations.router =
            self.router.with_client(operations.client.id, operations.service_class, memory);
        (operations, message)
    }
}

fn get_call_charge<T>(request: &Request<T>) -> &MemoryCharge {
    request.extensions().get::<Arc<MemoryCharge>>().expect("every call with one request has it")
}

fn charge_decoded_bytes(request: &Request<impl DecodedSize>) -> Result<(), Error> {
    let bytes = request.get_ref().estimate_decoded_bytes();
    get_call_charge(request).try_add_bytes(bytes)
}

/// Parses the `grpc-timeout` header: a number, then a unit.
fn parse_grpc_timeout(header: &str) -> Option<Duration> {
    let (number, unit) = header.split_at_checked(header.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(number.parse().ok()?)
}

type GrpcResult<T> = Result<Response<T>, Status>;

fn build_response<T>(result: Result<T, Error>) -> GrpcResult<T> {
    result.map(Response::new).map_err(to_status)
}

#[tonic::async_trait]
impl<N: Network> Torpor for PublicService<N> {
    async fn get(&self, request: Request<v1::GetRequest>) -> GrpcResult<v1::GetResponse> {
        let (operations, request) = self.begin_read(request);
        build_response(operations.get(request).await)
    }

    async fn multi_get(
        &self,
        request: Request<v1::MultiGetRequest>,
    ) -> GrpcResult<v1::MultiGetResponse> {
        charge_decoded_bytes(&request).map_err(to_status)?;
        let (operations, request) = self.begin_read(request);
        let permit = request.reserve_for.as_ref().map(|_| operations.client.admit_reservation());
        let _permit = permit.transpose().map_err(to_status)?;
        build_response(operations.get_many(request).await)
    }

    async fn scan(&self, request: Request<v1::ScanRequest>) -> GrpcResult<v1::ScanResponse> {
        let (operations, request) = self.begin_read(request);
        build_response(operations.scan(request).await)
    }

    async fn put(&self, request: Request<v1::PutRequest>) -> GrpcResult<v1::WriteResponse> {
        let (operations, request) = self.begin_call(request);
        Ok(Response::new(operations.write(request.into()).await?))
    }

    async fn delete(&self, request: Request<v1::DeleteRequest>) -> GrpcResult<v1::WriteResponse> {
        let (operations, request) = self.begin_call(request);
        Ok(Response::new(operations.write(request.into()).await?))
    }

    async fn add(&self, request: Request<v1::AddRequest>) -> GrpcResult<v1::AddResponse> {
        let (operations, request) = self.begin_call(request);
        Ok(Response::new(operations.add(request).await?))
    }

    type DeletePrefixStream = BoxStream<'static, Result<v1::DeletePrefixResponse, Status>>;

    async fn delete_prefix(
        &self,
        request: Request<v1::DeletePrefixRequest>,
    ) -> GrpcResult<Self::DeletePrefixStream> {
        let (operations, request) = self.begin_call(request);
        build_response(streams::serve_delete_prefix(&operations, &request))
    }

    async fn commit(&self, request: Request<v1::CommitRequest>) -> GrpcResult<v1::CommitResponse> {
        let try_kind = get_try_kind(request.get_ref().identity.as_ref());
        charge_decoded_bytes(&request).map_err(|error| WriteError::Refused(error, try_kind))?;
        let (mut operations, request) = self.begin_call(request);
        let client = operations.client.clone();
        operations.router.set_liveness_check(Arc::new(move || client.pinger.check_liveness()));
        Ok(Response::new(operations.commit(request).await?))
    }

    /// The messages of both directions are in a [`crate::grpc::StreamExtension`].
    type BatchStream = stream::Empty<Result<v1::BatchResponse, Status>>;

    async fn batch(
        &self,
        mut request: Request<Streaming<v1::BatchRequest>>,
    ) -> GrpcResult<Self::BatchStream> {
        let requests = take_request_stream(&mut request);
        let (operations, _) = self.begin_call(request);
        let operations = Operations { timeout: DEFAULT_TIMEOUT, ..operations };
        let account = ResponseAccount(operations.client.batch_memory.clone());
        let mut response = Response::new(stream::empty());
        response
            .extensions_mut()
            .insert(EncodedMessages::new(batch::serve_batches(operations, requests)));
        response.extensions_mut().insert(account);
        Ok(response)
    }

    /// The messages are in a [`crate::grpc::StreamExtension`].
    type FeedStream = stream::Empty<Result<v1::FeedResponse, Status>>;

    async fn feed(&self, mut request: Request<v1::FeedRequest>) -> GrpcResult<Self::FeedStream> {
        if let Some(LargeFeedRequest(message)) = request.extensions_mut().remove() {
            *request.get_mut() = message;
        }
        let request_bytes = get_call_charge(&request).get_bytes();
        let (operations, request) = self.begin_call(request);
        let extensions =
            streams::serve_feed(operations, request, request_bytes).await.map_err(to_status)?;
        Ok(Response::from_parts(Default::default(), stream::empty(), extensions))
    }

    /// The messages of both directions are in a [`crate::grpc::StreamExtension`].
    type WatchStream = stream::Empty<Result<v1::WatchResponse, Status>>;

    async fn watch(
        &self,
        mut request: Request<Streaming<v1::WatchRequest>>,
    ) -> GrpcResult<Self::WatchStream> {
        let requests = take_request_stream(&mut request);
        let (operations, _) = self.begin_call(request);
        let extensions = watch::serve_watch(operations, self.watch_hub.clone(), requests);
        Ok(Response::from_parts(Default::default(), stream::empty(), extensions))
    }

    async fn create_feed(
        &self,
        request: Request<v1::CreateFeedRequest>,
    ) -> GrpcResult<v1::NamedFeed> {
        let (Operations { router, timeout, caller, .. }, request) = self.begin_call(request);
        caller
            .authorize_feed_change("create", &request.name, Timestamp(request.request_ts))
            .map_err(to_status)?;
        let name = request.name.clone();
        let request_ts = Some(parse_request_ts(request.request_ts).map_err(to_status)?);
        let checkpoint = parse_start_checkpoint(&request).map_err(to_status)?;
        let options = torpor_feed::CreateFeedOptions::try_from(request).map_err(to_status)?;
        let feed = match checkpoint {
            Some(start) => {
                FeedClient::new(&router)
                    .create_feed_from(&name, options, &start, request_ts, timeout)
                    .await
            }
            None => FeedClient::new(&router).create_feed(&name, options, request_ts, timeout).await,
        };
        build_response(feed.map(Into::into))
    }

    async fn list_feeds(
        &self,
        request: Request<v1::ListFeedsRequest>,
    ) -> GrpcResult<v1::ListFeedsResponse> {
        let (Operations { router, timeout, .. }, _) = self.begin_call(request);
        let feeds = FeedClient::new(&router).list_feeds(timeout).await.map_err(to_status)?;
        Ok(Response::new(v1::ListFeedsResponse {
            feeds: feeds.into_iter().map(Into::into).collect(),
        }))
    }

    async fn get_feed_status(
        &self,
        request: Request<v1::GetFeedStatusRequest>,
    ) -> GrpcResult<v1::GetFeedStatusResponse> {
        let (Operations { router, timeout, client, .. }, request) = self.begin_call(request);
        let memory = RegionMemory::new(client.limits.feed_status_region_memory.create_charge(0));
        let status =
            FeedClient::new(&router).get_feed_status(&request.name, Some(memory), timeout).await;
        build_response(status.map(Into::into))
    }

    async fn acknowledge_feed(
        &self,
        request: Request<v1::AcknowledgeFeedRequest>,
    ) -> GrpcResult<v1::AcknowledgeFeedResponse> {
        let (Operations { router, timeout, caller, .. }, request) = self.begin_call(request);
        caller.authorize_consumer_change("acknowledge", &request.name).map_err(to_status)?;
        let checkpoint = request.checkpoint.parse().map_err(to_status)?;
        let ranges = caller.get_ranges().map(Vec::from);
        let call = FeedClient::new(&router).acknowledge_feed_within(
            &request.name,
            &checkpoint,
            ranges,
            timeout,
        );
        let result = call_placement_unless_isolated(&router, call)
            .await
            .inspect_err(|error| caller.audit_feed_error(error));
        build_response(result.map(|()| v1::AcknowledgeFeedResponse {}))
    }

    async fn seek_feed(&self, request: Request<v1::SeekFeedRequest>) -> GrpcResult<v1::NamedFeed> {
        let (Operations { router, timeout, caller, .. }, request) = self.begin_call(request);
        caller
            .authorize_feed_change("seek", &request.name, Timestamp(request.request_ts))
            .map_err(to_status)?;
        let target = parse_seek_target(request.to).map_err(to_status)?;
        let request_ts = Some(parse_request_ts(request.request_ts).map_err(to_status)?);
        let result = FeedClient::new(&router)
            .seek_feed(&request.name, request.shard, target, request_ts, timeout)
            .await;
        build_response(result.map(Into::into))
    }

    async fn drop_feed(
        &self,
        request: Request<v1::DropFeedRequest>,
    ) -> GrpcResult<v1::DropFeedResponse> {
        let (Operations { router, timeout, caller, .. }, request) = self.begin_call(request);
        caller
            .authorize_feed_change("drop", &request.name, Timestamp(request.request_ts))
            .map_err(to_status)?;
        let request_ts = Some(parse_request_ts(request.request_ts).map_err(to_status)?);
        let result = FeedClient::new(&router).drop_feed(&request.name, request_ts, timeout).await;
        build_response(result.map(|()| v1::DropFeedResponse {}))
    }

    async fn get_timestamp(
        &self,
        request: Request<v1::GetTimestampRequest>,
    ) -> GrpcResult<v1::GetTimestampResponse> {
        let (Operations { router, timeout, .. }, _) = self.begin_call(request);
        build_response(router.get_timestamp(timeout).await.map(|timestamp| {
            v1::GetTimestampResponse { timestamp: timestamp.0, time_ms: timestamp.physical_ms() }
        }))
    }

    async fn get_status(
        &self,
        request: Request<v1::GetStatusRequest>,
    ) -> GrpcResult<v1::GetStatusResponse> {
        let (Operations { router, timeout, caller, .. }, _) = self.begin_call(request);
        build_response(AdminClient::new(&router).get_overview(timeout).await.map(|mut overview| {
            if let Some(region) = &mut overview.blocking_region {
                caller.mask_region_range(&mut region.descriptor.range);
            }
            caller.mask_contended_keys(&mut overview.contention.keys);
            caller.mask_feed_names(&mut overview.status);
            overview.into()
        }))
    }

    async fn get_region(
        &self,
        request: Request<v1::GetRegionRequest>,
    ) -> GrpcResult<v1::GetRegionResponse> {
        let (operations, request) = self.begin_call(request);
        build_response(operations.get_region(request).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grpc_timeout_has_a_number_and_a_unit() {
        assert_eq!(parse_grpc_timeout("1500m"), Some(Duration::from_millis(1500)));
        assert_eq!(parse_grpc_timeout("2M"), Some(Duration::from_secs(120)));
        for malformed in ["", "S", "10", "-1S"] {
            assert_eq!(parse_grpc_timeout(malformed), None);
        }
    }
}
