//! One-line descriptions of a worker's state, for the simulator's traces.

use std::fmt::Write;

use torpor_proto::RegionId;
use torpor_proto::check::StoreStatus;
use torpor_proto::region::Peer;

use super::Worker;
use crate::region::MergeState;
use crate::replica::{Replica, Role};

impl Worker {
    /// Omits indexes and timestamps, so that steady writes do not change the text.
    pub fn describe_region(&self, region: RegionId) -> String {
        let mut text = match (self.replicas.get(&region), self.tombstones.get(&region)) {
            (Some(replica), _) => replica.describe_state(),
            (None, Some(tombstone)) => format!("{tombstone:?}"),
            (None, None) => "no replica".into(),
        };
        let notes = [
            (self.context.elections.timers.contains(region), " campaign_timer"),
            (self.replicas.get(&region).is_some_and(|it| it.is_log_only()), " log_only"),
            (self.context.pulls.contains(region), " pulling"),
            (self.blocked_offers.contains(region), " blocked_offer"),
        ];
        text.extend(notes.iter().filter(|(is_true, _)| *is_true).map(|(_, note)| *note));
        text
    }

    pub fn describe_liveness(&self) -> String {
        let liveness = &self.context.env.liveness;
        let describe_status = |status: &StoreStatus| {
            let probation = status.probation.map_or(String::new(), |it| format!(",{it:?}"));
            let links = status.links.iter().map(|(store, link)| format!("{store}{link:?}"));
            format!("{:?}{probation}[{}]", status.health, Vec::from_iter(links).join(","))
        };
        let mut text =
            format!("{} stable={}", describe_status(&liveness.status), liveness.is_stable);
        for (store, neighbor) in &liveness.neighbors {
            _ = match neighbor {
                None => write!(text, " n{store}:silent"),
                Some(view) => {
                    let status = view.status.as_ref().map_or("new".into(), describe_status);
                    let sync = if view.is_synchronized { "" } else { ",unsynchronized" };
                    write!(text, " n{store}:{status}{sync}")
                }
            };
        }
        text
    }
}

impl Replica {
    fn describe_state(&self) -> String {
        let descriptor = &self.state.descriptor;
        let list_stores =
            |peers: &mut dyn Iterator<Item = Peer>| Vec::from_iter(peers.map(|peer| peer.store.0));
        let mut text = format!(
            "epoch={} term={} voters={:?}",
            descriptor.epoch.0,
            self.get_term().0,
            list_stores(&mut descriptor.voters.iter().copied())
        );
        if let Some(change) = &descriptor.replica_move {
            _ = write!(text, " {:?}(n{}->n{})", change.phase, change.from.store, change.to.store);
        }
        _ = match self.state.merge.as_deref() {
            Some(MergeState::Prepared(source)) => write!(text, " prepared({})", source.id),
            Some(MergeState::RolledBack(source)) => write!(text, " rolled_back({})", source.id),
            Some(MergeState::Frozen { target }) => write!(text, " frozen({target})"),
            None => Ok(()),
        };
        _ = match &self.role {
            Role::Leader { links } => {
                let mut accepting = links.iter().filter(|it| it.is_accepting).map(|it| it.peer);
                write!(text, " leader accepted_by={:?}", list_stores(&mut accepting))
            }
            Role::Follower { claim: Some(claim) } => {
                let has_indexes = claim.get_last_index().is_some();
                write!(
                    text,
                    " follows=n{} term={} indexes={has_indexes}",
                    claim.store, claim.term.0
                )
            }
            Role::Follower { claim: None } => write!(text, " unclaimed"),
        };
        text
    }
}
