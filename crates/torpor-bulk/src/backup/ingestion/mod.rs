//! Creates a cluster from a backup: each store loads its own regions as table files, before its first start.
//!
//! The command chooses the timestamp, the [`split_keys`] and the feeds in [`plan`], and the placement service
//! stores that as a [`RestoreSource`](torpor_proto::restore::RestoreSource). A store's [`loader`] then sorts the
//! changes of its keys into [`runs`], and [`merge`]s them with the snapshot, in parallel [`batches`] of regions.
//!
//! The result depends only on the source, so the replicas of a region are equal without Raft. It holds each
//! key's version at the oldest position of a feed, and every later one. The GC safe point starts at that
//! position, and no resolved timestamp has been published without these versions.

mod batches;
pub(super) mod files;
mod loader;
mod merge;
mod plan;
mod runs;
mod split_keys;
mod tables;
#[cfg(test)]
mod tests;

pub use self::loader::load_replicas;
pub use self::plan::IngestionPlan;
