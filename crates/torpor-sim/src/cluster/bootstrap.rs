//! Creates a cluster through the placement service's own protocol.

use std::time::Duration;

use crate::time::VirtualTime;
use torpor_engine::Engine;
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::placement::{
    NodeAddresses, NodeInfo, NodeRole, PlacementRequest, PlacementResponse, Topology,
    hash_split_keys,
};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::version::{ClusterVersion, VersionRange};
use torpor_proto::{ClusterId, NodeId, RegionId};
use torpor_store::create_replicas;

use super::Cluster;
use crate::config::{AUDITOR, ZONES, get_key};
use crate::node_set::NodeSet;

const STEP_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) fn create_initial_topology() -> Topology {
    let create_member = |id| NodeInfo {
        id,
        role: NodeRole::Placement,
        zone: ZONES[id.0 as usize - 1].into(),
        addresses: create_addresses(id.0.into()),
    };
    let nodes = NodeSet::MEMBERS.iter().map(create_member).collect();
    Topology { cluster: ClusterId(1), nodes, region_count: 0 }
}

/// The simulated network routes by node ID, so nothing resolves these.
pub(super) fn create_addresses(host_number: u64) -> NodeAddresses {
    let create_address = |port| format!("host-{host_number}.invalid:{port}");
    NodeAddresses { client: create_address(1), peer: create_address(2), http: create_address(3) }
}

impl Cluster {
    pub(crate) fn bootstrap(&mut self) {
        self.start_nodes(NodeSet::MEMBERS | AUDITOR);
        for store in self.get_stores().iter() {
            let zone = ZONES[self.environment.network.get_zone_index(store)].into();
            let addresses = create_addresses(store.0.into());
            let response = self.call_placement(PlacementRequest::Join {
                token: store.0.into(),
                zone,
                addresses,
                replaces: None,
                versions: VersionRange::SUPPORTED,
            });
            assert_eq!(
                response,
                PlacementResponse::Joined {
                    cluster: ClusterId(1),
                    store,
                    version: ClusterVersion::new_finalized(self.environment.config.version)
                }
            );
        }
        let settings = self.environment.config.settings;
        self.call_placement(PlacementRequest::Operate(OperatorRequest::UpdateSettings(vec![
            Setting::StoreDownTimeout(settings.store_down_timeout),
            Setting::HistoryRetention(settings.history_retention),
            Setting::RetryWindow(settings.retry_window),
            Setting::Balancing(settings.is_balancing_enabled),
            Setting::Merging(settings.is_merging_enabled),
        ])));
        let region_count = self.environment.config.region_count;
        let mut keys = Vec::from_iter((2..=region_count).map(|id| get_key(RegionId(id), 0)));
        // From 100 regions on, each key still starts a region, but not the one that it names.
        keys.sort();
        let (split_key_count, split_key_hash) = (region_count - 1, hash_split_keys(&keys));
        self.call_placement(PlacementRequest::StageSplitKeys { offset: 0, keys });
        self.call_placement(PlacementRequest::CreateRegions { split_key_count, split_key_hash });

        for store in self.get_stores().iter() {
            let regions = self.fetch_initial_regions(store);
            let storage = &mut self.nodes[store.0 as usize].storage;
            create_replicas(&*storage.engine, store, &regions);
            storage.engine.flush();
            storage.is_first_start = true;
            let history = &mut self.environment.recorder.history.borrow_mut();
            for region in &regions {
                history.regions.record_descriptor(VirtualTime(0), region);
            }
        }

        // A member answers from its own state, which can be behind.
        while self.environment.topology.region_count == 0 {
            match self.call_placement(PlacementRequest::GetTopology) {
                PlacementResponse::Topology(topology) => self.environment.topology = topology,
                response => panic!("GetTopology gave {response:?}"),
            }
        }
        self.nodes[AUDITOR.0 as usize].crash(&mut self.environment, false);
        self.start_nodes(
            self.get_stores() | self.get_clients().into_iter().collect::<NodeSet>() | AUDITOR,
        );
        let creation_ts = self.execute(AUDITOR, async |session| {
            session.get_router().get_timestamp(STEP_TIMEOUT).await
        });
        self.creation_ts = creation_ts.expect("a new cluster issues timestamps");
    }

    fn fetch_initial_regions(&mut self, store: NodeId) -> Vec<RegionDescriptor> {
        let request = PlacementRequest::GetInitialRegions { store, offset: 0, limit: u32::MAX };
        match self.call_placement(request) {
            PlacementResponse::Regions(regions) => regions,
            response => panic!("GetInitialRegions gave {response:?}"),
        }
    }

    fn start_nodes(&mut self, nodes: NodeSet) {
        for node in nodes.iter() {
            self.nodes[node.0 as usize].schedule_start(&mut self.environment);
        }
        let is_serving =
            |cluster: &Self| nodes.iter().all(|node| cluster.nodes[node.0 as usize].is_serving());
        assert!(
            self.run_until(self.get_time() + STEP_TIMEOUT, is_serving),
            "nodes {nodes:?} do not start"
        );
    }

    fn call_placement(&mut self, request: PlacementRequest) -> PlacementResponse {
        let response = self.execute(AUDITOR, async |session| {
            session.get_router().call_placement(request, STEP_TIMEOUT).await
        });
        response.expect("a new placement service answers")
    }
}
