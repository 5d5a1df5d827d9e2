//! Deletes, after each start, the rows that no replica of this store holds.
//!
//! It keeps those of a region for which the directory names this store, or has no descriptor. If a
//! defect has lost such a replica's record, its rows may be the last copy.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use torpor_proto::keys::merge_ranges;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{KeyRange, NodeId};
use torpor_routing::{Network, Router};
use torpor_store::{UnownedDataFinder, WorkerInput};

use super::Store;

const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const ROUTE_PAGE_LENGTH: u32 = 1024;

impl Store {
    pub async fn delete_unowned_data(
        self: Arc<Self>,
        finder: UnownedDataFinder,
        router: Router<impl Network>,
    ) {
        let (mut ranges, mut retry_interval) = (vec![KeyRange::default()], MIN_RETRY_INTERVAL);
        // A range leaves the list once its deletion, or a new replica, holds it.
        while !ranges.is_empty() {
            let (finder, engine) = (finder.clone(), self.engine.clone());
            let find_ranges =
                move || ranges.iter().flat_map(|it| finder.find_ranges(&*engine, it)).collect();
            ranges = spawn_blocking(find_ranges).await.expect("a panic ends the process");
            for range in &ranges {
                self.delete_foreign_regions(range.clone(), &router).await;
            }
            sleep(retry_interval).await;
            retry_interval = MAX_RETRY_INTERVAL.min(2 * retry_interval);
        }
    }

    /// Stops at the first part of `range` for which the directory gives no answer.
    async fn delete_foreign_regions(&self, mut range: KeyRange, router: &Router<impl Network>) {
        loop {
            let ranges = vec![range.clone()];
            let request = PlacementRequest::GetRoutesOfRanges { ranges, limit: ROUTE_PAGE_LENGTH };
            let response = router.call_placement(request, PLACEMENT_TIMEOUT).await;
            let Ok(PlacementResponse::Regions(routes)) = response else { return };
            for part in list_foreign_parts(&range, &routes, self.config.store) {
                self.workers[0].push_input(WorkerInput::DeleteUnownedData(Box::new(part)));
            }
            match routes.last().map(|route| &route.range.end) {
                Some(end) if !end.is_empty() && range.ends_after(end) => range.start = end.clone(),
                _ => return,
            }
        }
    }
}

/// Lists the parts of `range` that `routes` assign to other stores than `store`.
fn list_foreign_parts(
    range: &KeyRange,
    routes: &[RegionDescriptor],
    store: NodeId,
) -> Vec<KeyRange> {
    let foreign_routes = routes.iter().filter(|route| route.find_peer(store).is_none());
    merge_ranges(foreign_routes.filter_map(|route| route.range.intersect(range)).collect())
}

#[cfg(test)]
mod tests {
    use torpor_proto::region::Peer;
    use torpor_proto::{Epoch, RegionId, ReplicaId};

    use super::*;

    #[test]
    fn rows_stay_if_the_directory_names_the_store_or_lacks_their_region() {
        let routes = [("", "c", 5), ("c", "e", 6), ("e", "g", 4), ("i", "", 5)].map(
            |(start, end, store)| RegionDescriptor {
                id: RegionId(1),
                epoch: Epoch(1),
                range: KeyRange::new(start, end),
                voters: [Peer { replica: ReplicaId(1), store: NodeId(store) }]
                    .into_iter()
                    .collect(),
                replica_move: None,
            },
        );
        let parts = list_foreign_parts(&KeyRange::new("b", "k"), &routes, NodeId(4));
        assert_eq!(parts, [KeyRange::new("b", "e"), KeyRange::new("i", "k")]);
    }
}
