//! Region boundaries are often keys of rows, so a caller sees only those within its prefixes.

use torpor_api::v1::feed_event::Event;
use torpor_proto::inspection::ContendedKey;
use torpor_proto::named_feed::is_hold_name;
use torpor_proto::placement::{ClusterStatus, PlacementResponse};
use torpor_proto::request::{Reply, Response};
use torpor_proto::{Error, Key, KeyRange};

use super::{Caller, Role};

const HIDDEN_FEED_NAME: &str = "(hidden)";

impl Caller {
    /// Shrinks a region's `range` to the smallest one that holds all of the caller's keys in it. The
    /// caller routes each of its keys as it would with the true range.
    pub fn mask_region_range(&self, range: &mut KeyRange) {
        let Some(allowed_ranges) = self.get_ranges() else { return };
        let mut parts = allowed_ranges.iter().filter_map(|allowed| allowed.intersect(range));
        *range = match (parts.next(), parts.next_back()) {
            (Some(first), Some(last)) => KeyRange::new(first.start, last.end),
            (Some(only), None) => only,
            (None, _) => KeyRange::new(&b"\0"[..], &b"\0"[..]),
        };
    }

    pub fn mask_contended_keys(&self, keys: &mut Vec<ContendedKey>) {
        let Some(ranges) = self.get_ranges() else { return };
        keys.retain(|contended| ranges.iter().any(|range| range.contains(&contended.key)));
    }

    /// A reader with prefixes learns only the names of its own feeds. The `monitor` role needs all.
    pub fn may_see_feed_name(&self, name: &str) -> bool {
        let has_prefixes = self.has_role(Role::ReadOnly) && self.get_ranges().is_some();
        !has_prefixes
            || name.is_empty()
            || is_hold_name(name)
            || self.has_feed_right(|it| it == name)
    }

    pub fn mask_feed_names(&self, status: &mut ClusterStatus) {
        if !self.may_see_feed_name(&status.feeds.slowest_name) {
            status.feeds.slowest_name = HIDDEN_FEED_NAME.into();
        }
        if status.holding_feed.as_ref().is_some_and(|name| !self.may_see_feed_name(name)) {
            status.holding_feed = Some(HIDDEN_FEED_NAME.into());
        }
    }

    pub fn mask_error(&self, error: Error) -> Error {
        match error {
            Error::DiskFull { store, holding_feed: Some(name) }
                if !self.may_see_feed_name(&name) =>
            {
                Error::DiskFull { store, holding_feed: Some(HIDDEN_FEED_NAME.into()) }
            }
            error => error,
        }
    }

    pub fn mask_feed_event(&self, event: &mut Event) {
        let field = match event {
            Event::RegionResolved(resolved) => &mut resolved.range,
            Event::Region(membership) => &mut membership.range,
            Event::Txn(_) | Event::Resolved(_) | Event::GroupResolved(_) => return,
            Event::Row(_) | Event::ScanProgress(_) | Event::Gap(_) => return,
        };
        *field = field.take().map(KeyRange::from).map(|mut range| {
            self.mask_region_range(&mut range);
            range.into()
        });
    }

    /// Returns the reply to send instead of `reply`, if that holds keys to hide.
    pub fn mask_reply(&self, reply: &Reply) -> Option<Reply> {
        self.get_ranges()?;
        if let Err(error @ Error::DiskFull { .. }) = reply {
            return Some(Err(self.mask_error(error.clone())));
        }
        reply.as_ref().inspect_err(|error| self.audit_feed_error(error)).ok()?;
        if let Ok(Response::ContendedKeys(keys)) = reply {
            let mut keys = keys.clone();
            self.mask_contended_keys(&mut keys);
            return Some(Ok(Response::ContendedKeys(keys)));
        }
        if let Ok(Response::Slowest(Some(slowest))) = reply {
            let mut slowest = slowest.clone();
            self.mask_region_range(&mut slowest.1.range);
            return Some(Ok(Response::Slowest(Some(slowest))));
        }
        let Ok(Response::Placement(response)) = reply else { return None };
        let response = match &**response {
            PlacementResponse::Regions(regions) => {
                let mut regions = regions.clone();
                regions.iter_mut().for_each(|region| self.mask_region_range(&mut region.range));
                PlacementResponse::Regions(regions)
            }
            // The query was narrowed to one prefix, which holds every inner bound.
            PlacementResponse::Routes(page) => {
                let mut range = KeyRange::new(page.get_start(), page.get_end());
                self.mask_region_range(&mut range);
                PlacementResponse::Routes(page.replace_outer_bounds(&range))
            }
            PlacementResponse::RouteIndex(keys) => PlacementResponse::RouteIndex(
                keys.iter().map(|it| self.mask_index_key(it)).collect(),
            ),
            PlacementResponse::Status(status) => {
                let mut status = status.clone();
                self.mask_feed_names(&mut status);
                PlacementResponse::Status(status)
            }
            _ => return None,
        };
        Some(Ok(Response::Placement(response.into())))
    }

    /// Lowers `key` to the end of the caller's keys below it, which keeps its order with each of them.
    fn mask_index_key(&self, key: &Key) -> Key {
        let mut below = KeyRange::new("", key.clone());
        self.mask_region_range(&mut below);
        below.end
    }
}
