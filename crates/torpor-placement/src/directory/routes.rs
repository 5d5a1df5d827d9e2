//! Reads of routes. A long one runs on an excerpt of the table, so that no timestamp waits for it.

use std::fmt;

use torpor_proto::placement::{
    MAX_ROUTE_RANGES, PlacementRequest, PlacementResponse, UNREPORTED_REGION_CAUSE,
};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::{Reply, Response};
use torpor_proto::route_page::{Position, RoutePage};
use torpor_proto::route_request::RouteQuery;
use torpor_proto::{Error, Key, KeyRange, limits};

use super::page::PageId;
use super::{Region, RegionTable};

const MAX_PAGE_REGIONS: u32 = 8192;
/// A page ends with the region whose keys take it past this size.
const MAX_PAGE_KEY_BYTES: usize = 2 << 20;
/// A member reads up to about this many regions itself, which takes as long as any other request.
const MAX_INLINE_REGIONS: usize = 256;
const MAX_RELAYED_REGIONS: u32 = 512;

/// A request for many routes, with the part of the directory that it needs. Any thread can execute it.
pub struct RouteRead {
    excerpt: RegionTable,
    request: PlacementRequest,
    region_count: usize,
}

impl RouteRead {
    /// Returns `None` unless `request` is a long read of routes.
    pub(crate) fn prepare(table: &RegionTable, request: &PlacementRequest) -> Option<Self> {
        let mut request = request.clone();
        let page_ids = Self::list_pages(table, &mut request)?;
        let region_count = table.count_page_regions(&page_ids);
        Some(Self { excerpt: table.copy_excerpt(&page_ids), request, region_count })
    }

    /// Returns whether [`Self::prepare`] would succeed, at a small part of its cost.
    pub(crate) fn is_long(table: &RegionTable, request: &PlacementRequest) -> bool {
        Self::list_pages(table, &mut shorten_route_request(request)).is_some()
    }

    /// Returns the pages of a long read, and removes the ranges beyond them from `request`.
    fn list_pages(table: &RegionTable, request: &mut PlacementRequest) -> Option<Vec<PageId>> {
        let mut page_ids = Vec::new();
        match request {
            PlacementRequest::GetRoutes { range, limit } => {
                page_ids.extend(table.list_first_pages(range, (*limit).min(MAX_PAGE_REGIONS)));
            }
            PlacementRequest::GetRoutesOfRanges { ranges, limit } => {
                check_ranges(ranges).ok()?;
                let (mut remaining_count, mut range_count) = ((*limit).min(MAX_PAGE_REGIONS), 0);
                while let Some(range) = ranges.get(range_count).filter(|_| remaining_count > 0) {
                    let ids = Vec::from_iter(table.list_first_pages(range, remaining_count));
                    // The first and the last page can lie mostly outside the range.
                    let inner_ids = ids.get(1..ids.len() - 1).unwrap_or_default();
                    let count = table.count_page_regions(inner_ids) as u32;
                    remaining_count = remaining_count.saturating_sub(count);
                    page_ids.extend(ids);
                    range_count += 1;
                }
                ranges.truncate(range_count);
            }
            PlacementRequest::GetRoutesAround(query) => {
                let radius = query.radius.min(MAX_PAGE_REGIONS);
                let (below, above) = table.divide_range(query);
                page_ids.extend(table.list_first_pages(&above, radius));
                page_ids.extend(below.iter().flat_map(|it| table.list_last_pages(it, radius)));
            }
            _ => return None,
        }
        page_ids.sort_unstable();
        page_ids.dedup();
        (table.count_page_regions(&page_ids) > MAX_INLINE_REGIONS).then_some(page_ids)
    }

    /// Returns an upper bound of the regions that [`Self::execute`] returns.
    pub fn count_regions(&self) -> usize {
        self.region_count
    }

    pub fn execute(&self) -> Reply {
        self.excerpt.read_routes(&self.request).map(|it| Response::Placement(it.into()))
    }
}

impl fmt::Debug for RouteRead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.request.fmt(formatter)
    }
}

impl RegionTable {
    pub fn read_routes(&self, request: &PlacementRequest) -> Result<PlacementResponse, Error> {
        match request {
            PlacementRequest::GetRoutes { range, limit } => {
                self.get_routes(range, *limit).map(PlacementResponse::Regions)
            }
            PlacementRequest::GetRoutesOfRanges { ranges, limit } => {
                self.get_routes_of_ranges(ranges, *limit).map(PlacementResponse::Regions)
            }
            PlacementRequest::GetRoutesAround(query) => {
                self.get_routes_around(query).map(PlacementResponse::Routes)
            }
            PlacementRequest::GetRouteIndex => {
                Ok(PlacementResponse::RouteIndex(self.sample_keys()))
            }
            _ => Err(Error::InvalidArgument("the request is not a read of the directory".into())),
        }
    }

    pub fn get_routes(&self, range: &KeyRange, limit: u32) -> Result<Vec<RegionDescriptor>, Error> {
        limits::check_range(range)?;
        collect_routes(self.list_overlapping(range), limit)
    }

    pub fn get_routes_of_ranges(
        &self,
        ranges: &[KeyRange],
        limit: u32,
    ) -> Result<Vec<RegionDescriptor>, Error> {
        check_ranges(ranges)?;
        let mut previous_id = None;
        let regions = (ranges.iter().flat_map(|range| self.list_overlapping(range)))
            .filter(|region| !region.record.is_fragment)
            .filter(|region| previous_id.replace(region.record.id) != Some(region.record.id));
        match (collect_page(regions, limit), ranges.first()) {
            // The error makes the caller ask another member, since this one can be stale.
            (page, Some(range)) if page.is_empty() => self.get_routes(range, limit),
            (page, _) => Ok(page),
        }
    }

    pub fn get_routes_around(&self, query: &RouteQuery) -> Result<RoutePage, Error> {
        query.validate()?;
        let (below, above) = self.divide_range(query);
        let preceding = below.iter().flat_map(|below| {
            (self.list_regions_before(&below.end))
                .take_while(|region| region.range.overlaps(below) && !region.record.is_fragment)
        });
        let mut regions = collect_page(preceding, query.radius);
        regions.reverse();
        regions.extend(self.get_routes(&above, query.radius.saturating_add(1))?);
        RoutePage::from_descriptors(&regions)
    }

    /// Divides the range of `query` at the start of the region at its position.
    fn divide_range(&self, query: &RouteQuery) -> (Option<KeyRange>, KeyRange) {
        let region = match query.get_position() {
            Position::At(key) => Some(self.get_region(key)),
            Position::Before(end) => self.list_regions_before(end).next(),
        };
        let start: Key = region.expect("the regions cover the key space").range.start;
        let below = KeyRange::new(query.range.start.clone(), start.clone());
        ((below.start < start).then_some(below), KeyRange::new(start, query.range.end.clone()))
    }
}

/// Limits a request that a member relays to a peer, which reads the routes itself.
pub(crate) fn shorten_route_request(request: &PlacementRequest) -> PlacementRequest {
    let mut request = request.clone();
    if let PlacementRequest::GetRoutes { limit, .. }
    | PlacementRequest::GetRoutesOfRanges { limit, .. }
    | PlacementRequest::GetRoutesAround(RouteQuery { radius: limit, .. }) = &mut request
    {
        *limit = MAX_RELAYED_REGIONS.min(*limit);
    }
    request
}

fn check_ranges(ranges: &[KeyRange]) -> Result<(), Error> {
    limits::check_limit("range count of the route request", ranges.len(), MAX_ROUTE_RANGES)?;
    ranges.iter().try_for_each(limits::check_range)
}

pub(crate) fn collect_page(
    regions: impl Iterator<Item = Region>,
    limit: u32,
) -> Vec<RegionDescriptor> {
    let mut key_bytes = 0;
    let page = regions.take(limit.min(MAX_PAGE_REGIONS) as usize).take_while(|region| {
        let has_space = key_bytes < MAX_PAGE_KEY_BYTES;
        key_bytes += region.range.start.len() + region.range.end.len();
        has_space
    });
    page.map(Region::into_descriptor).collect()
}

/// Ends the page before the first fragment. No replica ever had that range in that epoch, and a feed
/// relies on an epoch to name the range that a store serves.
fn collect_routes(
    regions: impl Iterator<Item = Region>,
    limit: u32,
) -> Result<Vec<RegionDescriptor>, Error> {
    let mut regions = regions.peekable();
    if let Some(Region { record, .. }) = regions.next_if(|region| region.record.is_fragment) {
        // It names no boundary, which can be a key that the caller may not read.
        return Err(Error::Unavailable(format!("region {} {UNREPORTED_REGION_CAUSE}", record.id)));
    }
    Ok(collect_page(regions.take_while(|region| !region.record.is_fragment), limit))
}
