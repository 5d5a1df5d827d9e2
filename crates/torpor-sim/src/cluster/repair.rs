//! The steps of a superseded store that a region still needs.

use std::time::Duration;

use torpor_log::Stream;
use torpor_proto::NodeId;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};

use super::Cluster;
use crate::history::TrafficKind;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

impl Cluster {
    /// Lets time pass for one request of `store`, if that has stopped as superseded. Returns whether it has
    /// discarded the replicas that may have diverged, and starts again.
    pub fn try_repair_store(&mut self, store: NodeId) -> bool {
        let node = &self.nodes[store.0 as usize];
        if node.process.is_some() || node.conditions.is_crashed {
            return false;
        }
        let (mut log, recovery, mut witness_recovery) = node.storage.replay_store();
        let Some(supersession) = witness_recovery.find_supersession() else { return false };
        let request = recovery.create_repair_request(store, supersession);
        let pending =
            self.start_operation(OperatorRequest::CheckRepair(request.into()), REQUEST_TIMEOUT);
        let Some(Ok(OperatorResponse::RepairGranted(grant))) = self.wait_for_task(pending) else {
            self.advance(REQUEST_TIMEOUT);
            return false;
        };
        let (record, regions) =
            recovery.discard_shared_replicas(supersession.peer, &grant.kept_sets);
        log.append(Stream::Data, &record);
        for record in
            witness_recovery.create_repair_records(supersession.peer, grant.certified_stamp)
        {
            log.append(Stream::Witness, &record);
        }
        log.sync().expect("the log syncs");

        let environment = &mut self.environment;
        environment
            .trace
            .record_fault(environment.now, format_args!("n{store} discards {regions:?}"));
        environment.count_branch("superseded_stores_repaired");
        environment.restores.stopped_nodes = environment.restores.stopped_nodes - store;
        for region in regions {
            environment.record_traffic(region, store, TrafficKind::Change);
        }
        let node = &mut self.nodes[store.0 as usize];
        node.crash(environment, false);
        node.schedule_start(environment);
        true
    }
}
