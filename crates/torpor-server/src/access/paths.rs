//! The least role for each gRPC method and each HTTP path.

use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use torpor_proto::Error;
use torpor_tls::Peer;

use super::{Caller, Role};
use crate::grpc::refuse_request;

pub(super) enum Rule {
    /// The handler of a method that takes keys must also check those, through [`Caller`].
    Role(Role),
    /// The role, without a limit to prefixes.
    EveryKey(Role),
    /// The right to any named feed. The handler must check the name in the request.
    NamedFeedConsumer,
}

pub(super) fn find_grpc_rule(path: &str) -> Option<Rule> {
    let rule = match path.strip_prefix('/')?.split_once('/')? {
        ("torpor.v1.Torpor", method) => match method {
            "Get" | "MultiGet" | "Scan" | "Batch" | "Feed" | "Watch" => Rule::Role(Role::ReadOnly),
            "GetRegion" => Rule::Role(Role::ReadOnly),
            "GetStatus" | "GetTimestamp" => Rule::Role(Role::Monitor),
            "Put" | "Add" | "Delete" | "DeletePrefix" | "Commit" => Rule::Role(Role::ReadWrite),
            "ListFeeds" | "GetFeedStatus" => Rule::EveryKey(Role::ReadOnly),
            "AcknowledgeFeed" => Rule::NamedFeedConsumer,
            "CreateFeed" | "SeekFeed" | "DropFeed" => Rule::Role(Role::Admin),
            _ => return None,
        },
        ("torpor.v1.Admin", _) | ("torpor.v1.Direct", "Bootstrap") => Rule::Role(Role::Admin),
        ("torpor.v1.Direct", "Exchange")
        | ("grpc.health.v1.Health", _)
        | ("grpc.reflection.v1.ServerReflection", _)
        | ("grpc.reflection.v1alpha.ServerReflection", _) => Rule::Role(Role::Monitor),
        _ => return None,
    };
    Some(rule)
}

impl Caller {
    /// Logs no denial, so [`Self::check_grpc_path`] must follow `false`.
    pub fn has_role_of_path(&self, path: &str) -> bool {
        matches!(find_grpc_rule(path), Some(Rule::Role(role)) if self.has_role(role))
    }

    pub fn check_grpc_path(&self, path: &str) -> Result<(), Error> {
        let describe_action = || format!("call {path}");
        match find_grpc_rule(path) {
            Some(Rule::Role(role)) => self.check_action(role, describe_action),
            Some(Rule::EveryKey(role)) => self.check_every_key(role),
            Some(Rule::NamedFeedConsumer) => self.check_feed_right(describe_action, |_| true),
            None if matches!(self.peer, Peer::Plaintext) => Ok(()),
            None => Err(self.deny_action(describe_action(), "no role may call this method".into())),
        }
    }

    pub(super) fn check_http_path(&self, path: &str) -> Result<(), Error> {
        let describe_action = || format!("fetch {path}");
        match path {
            // An orchestrator's probes have no certificate.
            "/healthz" | "/readyz" => Ok(()),
            "/metrics" => self.check_action(Role::Monitor, describe_action),
            _ => self.check_action(Role::Admin, describe_action),
        }
    }
}

pub async fn authorize_grpc(request: Request, next: Next) -> Response {
    match Caller::from_extensions(request.extensions()).check_grpc_path(request.uri().path()) {
        Ok(()) => next.run(request).await,
        Err(error) => refuse_request(request, error).await,
    }
}

pub async fn authorize_http(
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
    next: Next,
) -> Response {
    match caller.check_http_path(request.uri().path()) {
        Ok(()) => next.run(request).await,
        Err(error) => {
            (StatusCode::FORBIDDEN, format!("{}: {error}\n", error.get_code())).into_response()
        }
    }
}
