//! Loads the routes that the frontier needs, many ranges in each request.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_flow::MemoryCharge;
use torpor_proto::disaster::Gap;
use torpor_proto::keys::subtract_ranges;
use torpor_proto::named_feed::{FeedRequest, FeedResponse};
use torpor_proto::placement::MAX_ROUTE_RANGES;
use torpor_proto::route_page::{Position, RoutePage};
use torpor_proto::{Error, Key, KeyRange};
use torpor_routing::{MAX_TRANSFER_DURATION, Network, PeerCalls, Router, Routes};

use super::restored::list_consumed_ranges;
use super::{Completion, Feed, ROUTE_LOAD_TIMEOUT};
use crate::FeedClient;

const MAX_REGIONS_PER_LOAD: u32 = 8192;
const MAX_ROUTE_LOADS: usize = 4;
/// A span, and its share of the frontier's indexes and timers.
const SPAN_BYTES: usize = 80;
/// The fixed charge of a call covers this many regions.
const MAX_UNCHARGED_REGIONS: usize = 64;

#[derive(Default)]
pub(crate) struct RouteLoads {
    load_count: usize,
    /// Of every range of the loads in progress.
    start_keys: BTreeSet<Key>,
    /// After a failed or outdated load, the next one waits for a tick.
    pub is_paused: bool,
    memory: Option<RegionMemory>,
}

/// The memory of one feed's regions.
pub struct RegionMemory {
    charge: MemoryCharge,
    /// The regions that were charged before the feed's start. A feed that has them is not refused later.
    reserved_count: Option<usize>,
    /// The feed's start ends another one of the same regions, so it is charged also above the limit.
    pub is_replacement: bool,
}

impl RegionMemory {
    pub fn new(charge: MemoryCharge) -> Self {
        Self { charge, reserved_count: None, is_replacement: false }
    }

    /// `total_count` includes the `added_bytes`.
    fn try_add_bytes(&self, added_bytes: usize, total_count: usize) -> Result<(), Error> {
        if self.is_replacement {
            self.charge.add_bytes(added_bytes);
            return Ok(());
        }
        self.charge.try_add_bytes(added_bytes).map_err(|_| {
            Error::Overloaded(format!(
                "the store has no memory for another Feed call of {total_count} or more regions; use \
                 another store or the Rust or Python client, or raise --memory"
            ))
        })
    }
}

fn estimate_region_bytes(page: &RoutePage) -> usize {
    SPAN_BYTES + page.count_bytes() / page.routes.len()
}

#[derive(Default)]
pub(crate) struct LoadedRoutes {
    pages: Vec<RoutePage>,
    gaps: Vec<Gap>,
}

#[derive(Clone, Copy)]
enum RouteSource {
    Directory,
    /// For one range.
    Stores,
}

async fn load_routes<N: Network>(
    router: &Router<N>,
    source: RouteSource,
    ranges: Vec<KeyRange>,
    feed_ranges: &[KeyRange],
) -> Result<LoadedRoutes, Error> {
    let mut pages = match source {
        RouteSource::Directory => {
            let deadline = router.compute_deadline(MAX_TRANSFER_DURATION);
            let load =
                Routes::new(router).fetch_routes_of_ranges(ranges, MAX_REGIONS_PER_LOAD, deadline);
            PeerCalls::new(router).run_until_stalled(ROUTE_LOAD_TIMEOUT, load).await?
        }
        RouteSource::Stores => Routes::new(router).fetch_routes_from_stores(&ranges[0]).await,
    };
    pages.iter_mut().for_each(|page| Routes::new(router).sort_by_distance(&mut page.routes));
    // A gap is recorded before any route of its recovery exists.
    let may_follow_recovery =
        |page: &RoutePage| page.routes.iter().any(|route| route.epoch.may_follow_recovery());
    let gaps = match pages.iter().any(may_follow_recovery) {
        true => router.list_gaps(feed_ranges, ROUTE_LOAD_TIMEOUT).await?,
        false => Vec::new(),
    };
    Ok(LoadedRoutes { pages, gaps })
}

impl<N: Network> FeedClient<'_, N> {
    /// Charges the regions of the feed `name` before its consumer attaches, so that a refusal fences nobody.
    pub async fn reserve_feed_regions(
        self,
        name: &str,
        memory: &mut RegionMemory,
        timeout: Duration,
    ) -> Result<(), Error> {
        let request = FeedRequest::GetStatus { name: name.into() };
        let mut ranges = match self.call_feeds(request, self.router.compute_deadline(timeout)).await
        {
            Ok(FeedResponse::Status { feed, .. }) => list_consumed_ranges(&feed.definition)?,
            Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => return Err(error),
            // The attachment reports a missing feed, according to the caller's rights.
            _ => Vec::new(),
        };
        let mut region_count = 0;
        while !ranges.is_empty() {
            let (batch, deadline) = (
                Vec::from_iter(ranges.iter().take(MAX_ROUTE_RANGES).cloned()),
                self.router.compute_deadline(MAX_TRANSFER_DURATION),
            );
            let load = Routes::new(self.router).fetch_routes_of_ranges(
                batch,
                MAX_REGIONS_PER_LOAD,
                deadline,
            );
            let pages = PeerCalls::new(self.router).run_until_stalled(timeout, load).await?;
            for page in &pages {
                let charged_count = region_count.max(MAX_UNCHARGED_REGIONS);
                region_count += page.routes.len();
                if region_count > charged_count {
                    let added_bytes = (region_count - charged_count) * estimate_region_bytes(page);
                    memory.try_add_bytes(added_bytes, region_count)?;
                }
            }
            let end_key = pages.last().map(RoutePage::get_end);
            let Some(end_key) = end_key.filter(|key| *key > ranges[0].start) else { break };
            ranges = subtract_ranges(&ranges, &[KeyRange::new(Key::new(), end_key)]);
        }
        memory.reserved_count = Some(region_count);
        Ok(())
    }
}

impl<N: Network> Feed<N> {
    /// Adds the state of each region to `memory`. The feed fails with `Overloaded` if that does not fit
    /// at its start, unless `memory` is reserved. Later splits do not end it.
    pub fn charge_regions(&mut self, memory: RegionMemory) {
        self.route_loads.memory = Some(memory);
    }

    pub(crate) fn start_route_loads(&mut self) {
        if self.is_scanning {
            return;
        }
        // It does not wait for the loads from the directory, which can all be stuck.
        if let Some(range) = self.frontier.take_overdue_range()
            && !PeerCalls::new(&self.router).is_client_link_saturated()
        {
            self.start_route_load(RouteSource::Stores, vec![range]);
        }
        while !self.route_loads.is_paused && self.route_loads.load_count < MAX_ROUTE_LOADS {
            let ranges = self.frontier.take_route_requests(&self.route_loads.start_keys);
            if ranges.is_empty() {
                return;
            }
            self.start_route_load(RouteSource::Directory, ranges);
        }
    }

    fn start_route_load(&mut self, source: RouteSource, ranges: Vec<KeyRange>) {
        self.route_loads.load_count += 1;
        self.route_loads.start_keys.extend(ranges.iter().map(|range| range.start.clone()));
        let (router, feed_ranges) = (self.router.clone(), self.ranges.clone());
        self.calls.push(Box::pin(async move {
            let result = load_routes(&router, source, ranges.clone(), &feed_ranges).await;
            Completion::Routes(ranges, result)
        }));
    }

    /// `routes` is empty if the load of `ranges` has failed.
    pub(crate) fn handle_routes(
        &mut self,
        ranges: &[KeyRange],
        routes: LoadedRoutes,
    ) -> Result<(), Error> {
        let (loads, LoadedRoutes { pages, gaps }) = (&mut self.route_loads, routes);
        loads.load_count -= 1;
        for (index, range) in ranges.iter().enumerate() {
            loads.start_keys.remove(&range.start);
            let page_count = pages.partition_point(|page| page.get_bound(0) <= &range.start[..]);
            let page = pages[..page_count].last();
            if page.and_then(|page| page.find_index(Position::At(&range.start))).is_none() {
                self.frontier.repeat_route_request(range);
                // A later range may only have exceeded the limit.
                loads.is_paused |= index == 0;
            }
        }
        self.gap_filter.add_gaps(gaps, self.resolved_ts);
        for page in pages {
            let region_bytes = estimate_region_bytes(&page);
            let reserved_count = loads.memory.as_ref().and_then(|memory| memory.reserved_count);
            let charged_count = (self.frontier.count_span_entries())
                .max(MAX_UNCHARGED_REGIONS)
                .max(reserved_count.unwrap_or_default());
            loads.is_paused |= !self.frontier.insert_page(page);
            let total_count = self.frontier.count_span_entries();
            let added_bytes = total_count.saturating_sub(charged_count) * region_bytes;
            let Some(memory) = loads.memory.as_ref().filter(|_| added_bytes > 0) else { continue };
            if reserved_count.is_some() || self.resolved_ts > self.start_ts {
                memory.charge.add_bytes(added_bytes);
            } else {
                memory.try_add_bytes(added_bytes, total_count)?;
            }
        }
        Ok(())
    }
}
