//! The kinds of messages that scripts and schedules hold or wait for.

use torpor_proto::election::{ElectionList, ElectionStep};
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::placement::{DecisionIntent, FromPlacement, ToPlacement};
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};

use crate::fault::MessageFilter;

macro_rules! define_filter {
    ($name:ident, $pattern:pat $(if $guard:expr)?) => {
        pub const $name: MessageFilter = MessageFilter {
            name: stringify!($name),
            matches: |message| matches!(message, $pattern $(if $guard)?),
        };
    };
}

macro_rules! region_body {
    ($pattern:pat) => {
        NodeMessage::Region(RegionMessage { body: $pattern, .. })
    };
}

macro_rules! raft_body {
    ($pattern:pat) => {
        region_body!(RegionBody::Raft(RaftMessage { body: $pattern, .. }))
    };
}

macro_rules! election_step {
    ($pattern:pat) => {
        NodeMessage::Elections(ElectionList { step: $pattern, .. })
    };
}

pub const ALL: MessageFilter = MessageFilter { name: "ALL", matches: |_| true };

define_filter!(CHECKS, NodeMessage::Check(_));
define_filter!(MEMBER_MESSAGES, NodeMessage::Member(_));
define_filter!(REGION_MESSAGES, NodeMessage::Region(_) | NodeMessage::Elections(_));
define_filter!(REQUESTS, NodeMessage::Request { .. });
define_filter!(REPLIES, NodeMessage::Reply { .. });

define_filter!(APPENDS, raft_body!(RaftBody::Append { .. }) | election_step!(ElectionStep::Append));
define_filter!(
    APPEND_ACCEPTANCES,
    raft_body!(RaftBody::AppendAccepted { .. }) | election_step!(ElectionStep::AcceptAppend)
);
define_filter!(
    CAMPAIGN_STARTS,
    raft_body!(RaftBody::PreVoteRequest { .. }) | election_step!(ElectionStep::RequestPreVote)
);
define_filter!(PRE_VOTE_REQUESTS, raft_body!(RaftBody::PreVoteRequest { .. }));
define_filter!(
    VOTE_REQUESTS,
    raft_body!(RaftBody::VoteRequest { .. }) | election_step!(ElectionStep::RequestVote { .. })
);
define_filter!(
    GRANTED_VOTES,
    raft_body!(RaftBody::VoteResponse { is_granted: true })
        | election_step!(ElectionStep::GrantVote)
);
define_filter!(COMMIT_NOTICES, region_body!(RegionBody::CommitNotice(_)));
define_filter!(
    TRANSFERS,
    raft_body!(RaftBody::TimeoutNow) | election_step!(ElectionStep::HandOver)
);
define_filter!(MERGE_REPORTS, region_body!(RegionBody::MergeReport { .. }));
define_filter!(SNAPSHOT_OFFERS, region_body!(RegionBody::SnapshotOffer { .. }));
define_filter!(SNAPSHOT_CHUNKS, region_body!(RegionBody::SnapshotChunk { .. }));
define_filter!(
    READ_QUERIES,
    region_body!(RegionBody::ReadIndexRequest { .. } | RegionBody::TermRequest { .. })
);
define_filter!(
    READ_CONFIRMATIONS,
    region_body!(RegionBody::ReadIndexReply { .. } | RegionBody::TermReply { .. })
);

define_filter!(TIMESTAMP_REPLIES, NodeMessage::FromPlacement(FromPlacement::Timestamps { .. }));
define_filter!(COMMANDS, NodeMessage::FromPlacement(FromPlacement::Commands(..)));
define_filter!(REGION_REPORTS, NodeMessage::ToPlacement(ToPlacement::Regions { .. }));
define_filter!(DECISION_REPLIES, NodeMessage::FromPlacement(FromPlacement::Decisions { .. }));
define_filter!(
    COMMIT_DECISION_REQUESTS,
    NodeMessage::ToPlacement(ToPlacement::Decisions { requests, .. })
        if requests.iter().any(|request| matches!(request.intent, DecisionIntent::Commit { .. }))
);

define_filter!(
    LOCK_REQUESTS,
    NodeMessage::Request { request, .. }
        if matches!(get_operation(request), Some(RegionOperation::Lock(_)))
);
define_filter!(
    RESOLVE_REQUESTS,
    NodeMessage::Request { request, .. }
        if matches!(get_operation(request), Some(RegionOperation::Resolve { .. }))
);
define_filter!(
    OUTCOME_REPLIES,
    NodeMessage::Reply { reply, .. } if matches!(**reply, Ok(Response::Outcome(_)))
);

fn get_operation(request: &Request) -> Option<&RegionOperation> {
    find_region_request(request).map(|request| &request.operation)
}

/// Returns the request for one region that `request` is or forwards.
pub(crate) fn find_region_request(request: &Request) -> Option<&RegionRequest> {
    match request {
        Request::Region(request) => Some(request),
        Request::Forward { request, .. } => find_region_request(request),
        _ => None,
    }
}
