//! Serves the chunks of a snapshot. The source keeps nothing between two of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use torpor_proto::message::{QueryId, RegionBody, RegionMessage, SnapshotPull};
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::region::Peer;
use torpor_proto::{KeyRange, NodeId, RegionId, ReplicaId, Timestamp};

use super::{FIRST_CHUNK_DIVISOR, MAX_LEARNER_CHUNK_BYTES, MAX_VOTER_CHUNK_BYTES};
use crate::Counter;
use crate::replica::Replica;
use crate::task::{Job, TaskOutput};
use crate::worker::{Environment, Output};
use torpor_engine::{Engine, HistoryBounds};

/// The requests of other stores whose chunks a task may still be reading.
#[derive(Default)]
pub(crate) struct Exports(BTreeMap<(NodeId, QueryId), Weak<()>>);

/// Reads one chunk of a snapshot.
pub(crate) struct Export {
    region: RegionId,
    from: ReplicaId,
    to: Peer,
    pull: SnapshotPull,
    byte_limit: usize,
    /// While it exists, the worker answers no probe for this chunk.
    _guard: Arc<()>,
}

pub(crate) fn build_refusal(pull: &SnapshotPull) -> RegionBody {
    let SnapshotPull { id, gc_safe_point, .. } = *pull;
    RegionBody::SnapshotChunk { id, chunk: None, gc_safe_point, range_safe_points: None }
}

/// Returns the GC safe point, and the range safe points of `range` if any key's is higher.
pub(super) fn get_range_points(
    engine: &(impl HistoryBounds + ?Sized),
    range: &KeyRange,
) -> (GcSafePoint, Option<RangeSafePoints>) {
    let (earlier_point, _) = engine.get_history_bounds(Timestamp::MAX);
    let (point, range_safe_points) = engine.get_history_bounds(earlier_point.history_ts);
    (point, range_safe_points.map(|points| points.restrict_to(range)))
}

/// Takes the result of [`get_range_points`]. No deletion above the returned timestamp is collected.
pub(super) fn get_collected_ts(
    point: GcSafePoint,
    range_safe_points: &Option<RangeSafePoints>,
) -> Timestamp {
    range_safe_points.iter().map(RangeSafePoints::get_max_ts).fold(point.history_ts, Timestamp::max)
}

/// A collected deletion takes the key's earlier versions with it. If it follows the offer, the receiver
/// cannot detect it, and would install the offer's state over a stale version.
fn may_hide_later_deletion(source: &Replica, pull: &SnapshotPull, env: &Environment) -> bool {
    let (own_point, own_range_safe_points) = get_range_points(&env.engine, &pull.range);
    let history_ts = get_collected_ts(own_point, &own_range_safe_points)
        .max(get_collected_ts(pull.gc_safe_point, &pull.range_safe_points));
    pull.since > Timestamp::ZERO
        && pull.until < history_ts.min(source.state.summary.newest_delete_ts)
}

impl Exports {
    pub fn serve_pull(
        &mut self,
        source: &Replica,
        to: Peer,
        pull: SnapshotPull,
        env: &Environment,
        output: &mut Output,
    ) {
        let descriptor = &source.state.descriptor;
        // A restart can put the source behind its offer, and a split can take a part of it away.
        if source.get_applied().index < pull.applied_index
            || !descriptor.range.contains_range(&pull.range)
            // The offer's state listed the receiver, so its move has been canceled since.
            || descriptor.find_store(to.replica).is_none()
            || source.is_log_only()
            || may_hide_later_deletion(source, &pull, env)
        {
            return source.send_message(to, build_refusal(&pull), output);
        }
        let chunk_bytes = env.config.tuning.snapshot_chunk_bytes;
        let requested_bytes = chunk_bytes * usize::from(pull.size_factor.max(1));
        let byte_limit = if !descriptor.has_voter(to.replica) {
            requested_bytes.min(MAX_LEARNER_CHUNK_BYTES)
        } else if pull.cursor.is_empty() {
            chunk_bytes.div_ceil(FIRST_CHUNK_DIVISOR)
        } else {
            requested_bytes.min(MAX_VOTER_CHUNK_BYTES)
        };
        let (region, guard) = (descriptor.id, Arc::new(()));
        self.0.insert((to.store, pull.id), Arc::downgrade(&guard));
        let export = Export { region, from: source.id, to, pull, byte_limit, _guard: guard };
        // The task sends the chunk.
        output.counters.increment(Counter::RegionMessages);
        output.run_task(Job::Export(export), env.now);
    }

    /// Returns whether the chunk for request `id` of `store` is yet to be sent.
    pub fn is_running(&self, store: NodeId, id: QueryId) -> bool {
        self.0.get(&(store, id)).is_some_and(|guard| guard.strong_count() > 0)
    }

    pub fn remove_finished(&mut self) {
        self.0.retain(|_, guard| guard.strong_count() > 0);
    }
}

impl Export {
    pub fn run(self, engine: &dyn Engine) -> TaskOutput {
        let SnapshotPull { id, range, since, until, cursor, gc_safe_point, .. } = self.pull;
        engine.raise_gc_safe_point(gc_safe_point);
        self.pull.range_safe_points.inspect(|points| engine.raise_range_safe_points(points));
        let get_points = || get_range_points(engine, &range);
        // The receiver takes on the returned points, so the chunk must have been filtered by them.
        let body = loop {
            let points = get_points();
            // A version at or below a point stands for the older ones, which may be collected.
            let until = until.max(get_collected_ts(points.0, &points.1));
            let chunk =
                engine.export_chunk(&range, since, until, &cursor, self.byte_limit).map(Box::new);
            if get_points() == points {
                let (gc_safe_point, range_safe_points) = points;
                break RegionBody::SnapshotChunk { id, chunk, gc_safe_point, range_safe_points };
            }
        };
        let message = RegionMessage::new(self.region, self.from, self.to.replica, body);
        TaskOutput::Send { to: self.to.store, message }
    }
}
