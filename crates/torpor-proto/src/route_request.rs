//! The requests with which a router fills its cache.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_KEY_BYTES, check_limit, check_range};
use crate::route_page::Position;
use crate::{Epoch, Error, Key, KeyRange};

/// Selects the region at a position, and its neighbors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteQuery {
    key: Key,
    is_before_key: bool,
    /// Holds the position. Every selected region overlaps it.
    pub range: KeyRange,
    /// The most neighbors on each side.
    pub radius: u32,
}

impl RouteQuery {
    pub fn new(position: Position, range: KeyRange, radius: u32) -> Self {
        let is_before_key = matches!(position, Position::Before(_));
        Self { key: Key::copy_from_slice(position.get_key()), is_before_key, range, radius }
    }

    pub fn get_position(&self) -> Position<'_> {
        if self.is_before_key { Position::Before(&self.key) } else { Position::At(&self.key) }
    }

    pub fn validate(&self) -> Result<(), Error> {
        check_range(&self.range)?;
        check_limit("position size in bytes", self.key.len(), MAX_KEY_BYTES + 1)?;
        if !self.get_position().is_within(&self.range) {
            let message = "the position of the route query is outside its range";
            return Err(Error::InvalidArgument(message.into()));
        }
        Ok(())
    }
}

/// Asks a store for routes from its cache.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteRequest {
    pub query: RouteQuery,
    /// If the directory is divided among the stores, the response is its index instead of routes.
    pub needs_index: bool,
    pub stale_route: Option<StaleRoute>,
    /// The directory has failed the caller for so long that the store may search the other stores.
    pub is_overdue: bool,
}

/// A route at the query's position that has not worked for the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleRoute {
    pub epoch: Epoch,
    /// The time since it failed. Any route that the store has loaded since then is acceptable.
    pub age_us: u64,
}
