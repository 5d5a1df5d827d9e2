//! The state of a cluster that is created from a backup.
//!
//! One log entry creates its regions, names their source, and adds the feeds and the settings. So no store
//! can learn its regions without the source, and no region serves before its feeds hold their history.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use torpor_proto::limits::check_limit;
use torpor_proto::named_feed::{
    FeedRequest, FeedUpdate, MAX_FEEDS, NamedFeed, ShardState, UpdateSource,
};
use torpor_proto::placement::PlacementResponse;
use torpor_proto::restore::{
    InitialFeed, RestoreDescription, RestoreRequest, RestoreSource, RestoredCluster,
};
use torpor_proto::version::Version;
use torpor_proto::{Error, Timestamp, codec};

use crate::directory::{DirectoryCommand, Step};
use crate::feeds::{FeedTable, FeedUsage};
use crate::scheduler::{Context, apply_settings};

const MAX_REQUEST_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoreRecord {
    pub source: RestoreSource,
    pub mean_region_bytes: u32,
    pub has_fixed_boundaries: bool,
    /// When stores of two zones had first loaded their regions.
    serving_ts: Option<Timestamp>,
    is_confirmed: bool,
}

impl RestoreRecord {
    pub fn new(cluster: &RestoredCluster) -> Self {
        let RestoredCluster { mean_region_bytes, has_fixed_boundaries, .. } = *cluster;
        let source = cluster.source.clone();
        Self {
            source,
            mean_region_bytes,
            has_fixed_boundaries,
            serving_ts: None,
            is_confirmed: false,
        }
    }

    /// Takes the highest timestamp of some age. The restored history counts as written when the cluster began
    /// to serve, so neither the backup's age nor the restore's duration makes a feed exceed its `max_hold`.
    pub fn limit_cutoff(&self, cutoff_ts: Timestamp) -> Timestamp {
        match self.serving_ts.is_some_and(|serving_ts| cutoff_ts >= serving_ts) {
            true => cutoff_ts,
            false => cutoff_ts.min(self.source.get_history_ts()),
        }
    }
}

/// Checks what does not depend on the state, and so bounds the request's size.
pub(crate) fn validate_request(request: &RestoreRequest) -> Result<(), Error> {
    let RestoreRequest::CreateRegions { cluster, .. } = request else { return Ok(()) };
    let request_bytes = codec::count_encoded_bytes(cluster);
    check_limit("size in bytes of the restored feeds", request_bytes, MAX_REQUEST_BYTES)?;
    check_limit("named feed count", cluster.feeds.len(), MAX_FEEDS)?;
    let source = &cluster.source;
    let history = source.get_history_ts()..=source.map_timestamp(source.restored_ts);
    for InitialFeed { name, definition, shards } in &cluster.feeds {
        let update = FeedUpdate::Create {
            request_ts: source.created_ts,
            definition: Arc::new(definition.clone()),
            start_ts: *history.start(),
            allows_existing: false,
        };
        let (readable_ranges, source) = (None, UpdateSource::default());
        FeedRequest::Update { name: name.clone(), update, readable_ranges, source }.validate()?;
        if shards.len() != definition.shard_count as usize
            || shards.iter().any(|(position, _)| !history.contains(&position.timestamp))
        {
            return Err(Error::InvalidArgument(format!(
                "feed {name:?} needs {} positions within {history:?}",
                definition.shard_count
            )));
        }
    }
    Ok(())
}

/// `issue_timestamp` gives `None` while the bound of the timestamps is late.
pub(crate) fn plan_request(
    request: &RestoreRequest,
    context: &Context,
    history_ts: Timestamp,
    issue_timestamp: impl FnOnce() -> Option<Timestamp>,
) -> Result<Step, Error> {
    let directory = context.directory;
    if directory.version.active < Version::V7 {
        return Err(Error::InvalidArgument(
            "`torpor init --restore` needs release 0.5.0 or later on every node".into(),
        ));
    }
    let record = directory.get_restore_record();
    let unconfirmed = record.filter(|record| !record.is_confirmed);
    match request {
        RestoreRequest::Describe => {
            let current_ts = issue_timestamp()
                .ok_or_else(|| Error::Unavailable("the leader has no timestamp yet".into()))?;
            let unconfirmed_source = unconfirmed.map(|record| record.source.clone());
            let description = RestoreDescription { unconfirmed_source, current_ts };
            Ok(Step::Respond(PlacementResponse::Restore(description.into())))
        }
        RestoreRequest::Confirm => Ok(match unconfirmed {
            Some(record) => Step::Propose(DirectoryCommand::UpdateRestore(
                RestoreRecord { is_confirmed: true, ..RestoreRecord::clone(record) }.into(),
            )),
            None => Step::Respond(PlacementResponse::Done),
        }),
        RestoreRequest::CreateRegions { split_key_count, split_key_hash, cluster } => {
            let source = &cluster.source;
            let layout = directory.plan_layout(*split_key_count, *split_key_hash, Some(source))?;
            let Some(layout) = layout else { return Ok(Step::Respond(PlacementResponse::Done)) };
            if history_ts > source.get_history_ts() || source.created_ts > context.current_ts {
                return Err(Error::InvalidArgument(
                    "the placement members have a history that excludes this backup; start them \
                     with empty data directories"
                        .into(),
                ));
            }
            Ok(Step::Propose(DirectoryCommand::CreateRestoredRegions {
                region_count: split_key_count + 1,
                layout,
                settings: apply_settings(directory.settings, &cluster.settings)?,
                cluster: cluster.clone(),
            }))
        }
    }
}

/// Returns the step that needs no request, so the history ages also if the command has been killed.
pub(crate) fn continue_restore(context: &Context) -> Option<DirectoryCommand> {
    let record = context.directory.get_restore_record().filter(|it| it.serving_ts.is_none())?;
    let stores = context.directory.list_stores().filter(|it| context.liveness.is_up(it.info.id));
    let serving_ts = Some(context.current_ts);
    (FxHashSet::from_iter(stores.map(|store| &store.info.zone)).len() >= 2).then(|| {
        let record = RestoreRecord { serving_ts, ..RestoreRecord::clone(record) };
        DirectoryCommand::UpdateRestore(record.into())
    })
}

/// Each shard is as a seek to its position would have left it.
pub(crate) fn add_initial_feeds(table: &mut FeedTable, cluster: &RestoredCluster) {
    let created_ts = cluster.source.created_ts;
    for InitialFeed { name, definition, shards } in &cluster.feeds {
        let states = shards.iter().map(|(position, _)| ShardState {
            acknowledged: position.clone(),
            retained_ts: position.timestamp,
            session: created_ts,
            is_attached: false,
            seek_ts: created_ts,
            failed_ts: None,
        });
        let (definition, states) = (Arc::new(definition.clone()), states.collect());
        let feed = NamedFeed { name: name.clone(), created_ts, definition, shards: states };
        table.load_feed(Arc::new(feed), FeedUsage::default());
        table.load_totals(name.clone(), (0..).zip(shards.iter().map(|shard| shard.1)).collect());
    }
}
