//! Deletes, after each start, the rows that no replica of this store holds.
//!
//! It keeps those of a region for which the directory names this store, or has no descriptor. If a
//! defect has lost such a replica's record, its rows may be the last copy.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use torpor_proto::KeyRange;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_routing::{Network, Router};
use torpor_store::{UnownedDataFinder, WorkerInput, list_foreign_parts};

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
