//! The one message that witnesses exchange.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;
use torpor_proto::raft::LogPosition;
use torpor_proto::stamp::{CertificationResult, Incarnation, Observation, Stamp, WitnessEpoch};

use crate::{WitnessSets, ZoneId};

/// Serves as a request, an answer and a heartbeat. The sender's own stamp is on the frame.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Message {
    /// Where some of the sender's earlier incarnations ended.
    pub ends: Vec<Stamp>,
    /// The newest stamp of the receiver that the sender remembers.
    pub remembered: Option<Stamp>,
    pub probe: Option<Probe>,
    pub answer: Option<Answer>,
    /// That of the origin.
    pub zone: ZoneId,
    /// The origin's role. A store's topology can lack a new member, and lacks a removed one. A member that is being
    /// replaced clears this in its answers to other members, since it may miss later changes of the sets.
    pub is_from_member: bool,
    /// That of the sender's witness sets.
    pub epoch: WitnessEpoch,
    /// Those sets, if the receiver may lack them.
    pub sets: Option<Arc<WitnessSets>>,
    pub body: Body,
}

/// Asks for an [`Answer`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The highest ID of a placement member that the sender knows of.
    pub last_member: NodeId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// That of the probe. It proves that this message was created after that start.
    pub incarnation: Incarnation,
    /// The sender would register that incarnation.
    pub can_register: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Body {
    #[default]
    Empty,
    /// Comes with a probe. The receiver answers once it has synced the sender's incarnation.
    Registration,
    Registered(Incarnation),
    /// The receiving member passes a store's observations to the placement log.
    LogRegistration(Vec<Observation>),
    LogRegistrationResult(Incarnation, CertificationResult),
    /// The receiving store answers once it has synced the sender's stamp, and these of the sender's zone.
    StorePosition(u64, Vec<Observation>),
    StorePositionLogged(Incarnation, u64),
    /// The receiver answers once it has synced the sender's stamp, and the sets of that epoch.
    MemberPosition {
        end: MemberLogEnd,
        /// The receiver also passes the request on.
        needs_relays: bool,
    },
    MemberPositionLogged(MemberLogEnd),
    /// Tells the placement leader that enough witnesses have answered the sender.
    MemberPositionCertified(MemberLogEnd),
    /// Each lineage has served.
    Observations(Vec<Observation>),
    /// The sender has registered without `excluded`. In its log, that incarnation counter ends at `end`.
    Exclusion {
        excluded: Stamp,
        end: Stamp,
    },
}

/// States that `member` has synced its Raft log up to `position`, which `leader` waits for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MemberLogEnd {
    pub member: NodeId,
    pub incarnation_counter: u64,
    pub leader: NodeId,
    pub position: LogPosition,
    /// Only a quorum of this epoch certifies the position.
    pub epoch: WitnessEpoch,
}

/// Returns whether the `payload` of a witness message announces lineages.
pub fn has_lineages(payload: &[u8]) -> bool {
    let body = torpor_proto::codec::decode(payload).map(|message: Message| message.body);
    matches!(body, Ok(Body::Observations(observations)) if !observations.is_empty())
}
