//! Restores the settings and the named feeds.
//!
//! A restored feed must deliver exactly what its consumer has not seen. So the transactions above the oldest
//! acknowledged position are committed singly and in order, and each ID ends with the original commit
//! timestamp. That maps every position of the old cluster to one of the new.
//!
//! Each such transaction requires its run's version of the marker, so a replaced run commits none, however late.
//! It also requires that its keys are as its predecessors have left them, so it overwrites no other writer's
//! change. Each change of a feed or a setting is dated before its run was replaced, so it undoes no later one.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use torpor_admin::AdminClient;
use torpor_client::{
    Checkpoint, Client, CommitRequest, CommittedWrite, Condition, CreateFeedOptions, Error,
    Expected, FeedEvent, FeedOptions, FeedStart, HistoryPosition, Key, KeyRange, Mutation, Outcome,
    Timestamp,
};
use torpor_feed::FeedClient;
use torpor_proto::limits::MAX_TXN_BYTES;
use torpor_proto::named_feed::{FeedPurpose, get_original_ts, set_original_ts};

use super::marker::Marker;
use super::plan::RestorePlan;
use crate::backup::catalog::SavedFeed;
use crate::backup::run::{RestoreRun, commit_prepared_txn};
use crate::backup::{RESTORE_MARKER_KEY, read_feed_events};
use crate::writer::get_key_range;
use crate::{Progress, invalid_argument};

/// How far the replay has come.
struct Replay<'a> {
    client: &'a Client,
    run: &'a RestoreRun,
    marker_condition: Condition,
    /// Of the last committed transaction, in the old cluster and in this one.
    original_ts: Timestamp,
    commit_ts: Timestamp,
    /// The state of each key that has been written since the run last checked for other writers.
    recent_writes: BTreeMap<Key, (Timestamp, Expected)>,
    /// For each acknowledged position of the old cluster, the same position in this one.
    positions: BTreeMap<Timestamp, Option<Timestamp>>,
}

/// Refuses, before anything is written, what [`restore_catalog`] would refuse.
pub(super) async fn check_catalog(client: &Client, plan: &RestorePlan) -> Result<()> {
    if plan.catalog.feeds.is_empty() && plan.catalog.settings.is_empty() {
        return Ok(());
    }
    let failure = "cannot restore the named feeds and the settings, which --rows-only leaves out";
    client.update_settings(Vec::new()).await.context(failure)?;
    for feed in client.list_feeds().await? {
        let is_restored = matches!(feed.definition.purpose, Some(FeedPurpose::Restored(_)));
        if !is_restored && plan.catalog.feeds.iter().any(|saved| saved.name == feed.name) {
            let cause = format!("the cluster already has a feed {:?}; drop it", feed.name);
            return Err(invalid_argument(cause).context(failure));
        }
    }
    Ok(())
}

/// Returns the feeds that are left out, because the replay has outlasted their `max_hold`.
pub(super) async fn restore_catalog(
    client: &Client,
    plan: &RestorePlan,
    marker: &mut Marker,
    progress: &Progress,
) -> Result<Vec<String>> {
    let mut omitted_feeds = Vec::new();
    if !plan.catalog.feeds.is_empty() {
        if marker.stages.replay_start_ts.is_none() {
            marker.stages.replay_start_ts = Some(client.get_timestamp().await?);
            marker.save_progress().await?;
        }
        let positions = plan.catalog.feeds.iter().flat_map(|feed| &feed.positions);
        let mut replay = Replay {
            client,
            run: &marker.get_run(),
            marker_condition: marker.build_condition(),
            original_ts: plan.get_replay_ts(),
            commit_ts: marker.stages.replay_start_ts.expect("it was just set"),
            recent_writes: BTreeMap::new(),
            positions: positions.map(|position| (position.timestamp, None)).collect(),
        };
        replay.commit_txns(plan, progress).await?;
        replay.run.raise_read_ts().await?;
        for feed in &plan.catalog.feeds {
            match replay.create_feed(plan, feed).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::TooOld(_))) => {
                    omitted_feeds.push(feed.name.clone());
                }
                result => result.with_context(|| format!("cannot restore feed {:?}", feed.name))?,
            }
        }
    }
    if !plan.catalog.settings.is_empty() {
        let (settings, timeout) = (&plan.catalog.settings, client.get_timeout());
        let update_settings = |request_ts| async move {
            let router = client.get_router().with_command_ts(request_ts);
            AdminClient::new(&router).update_settings(settings.clone(), timeout).await
        };
        marker.get_run().send_fenced_request(update_settings).await?;
    }
    Ok(omitted_feeds)
}

impl Replay<'_> {
    async fn commit_txns(&mut self, plan: &RestorePlan, progress: &Progress) -> Result<()> {
        // The read sets must follow the run's own batches.
        self.run.raise_read_ts().await?;
        self.find_committed_txns().await?;
        let mut batches = pin!(plan.read_changes(self.original_ts));
        while let Some(batch) = batches.try_next().await? {
            for txn in &batch.txns {
                if txn.commit_ts > self.original_ts {
                    self.commit_txn(txn).await?;
                }
                let byte_count = txn.mutations.iter().map(|change| change.count_bytes() as u64);
                progress.add_rows(txn.mutations.len() as u64, byte_count.sum());
            }
        }
        Ok(())
    }

    async fn commit_txn(&mut self, original: &CommittedWrite) -> Result<()> {
        self.run.fix_read_ts().wait_for_expiry_pause(self.client, &original.mutations).await?;
        let read_ts = self.run.check_foreign_writes(Timestamp::ZERO).await?.min(self.commit_ts);
        self.recent_writes.retain(|_, (commit_ts, _)| *commit_ts > read_ts);
        let request = CommitRequest {
            conditions: vec![self.marker_condition.clone()],
            ..self.run.build_request(original.mutations.clone())
        };
        let mut txn = self.client.get_router().prepare_txn(request)?;
        txn.read_set.read_ts = read_ts;
        for key in original.mutations.iter().map(Mutation::key) {
            match self.recent_writes.get(key).cloned() {
                Some((_, expected)) => {
                    txn.conditions.push(Condition { key: key.clone(), expected })
                }
                None => txn.read_set.spans.push(KeyRange::from_key(key)),
            }
        }
        // The original can leave no room for all of these. One span is as strict, once the feed has caught up.
        if txn.count_bytes() > MAX_TXN_BYTES || txn.validate().is_err() {
            self.run.raise_read_ts().await?;
            txn.conditions.truncate(1);
            txn.read_set.read_ts = self.run.fix_read_ts().read_ts;
            txn.read_set.spans = vec![get_key_range(&txn.mutations)];
        }
        txn.header.origin = original.header.origin.clone();
        txn.header.partition_hash = original.header.partition_hash;
        set_original_ts(&mut txn.header.id, original.commit_ts);
        match commit_prepared_txn(self.client, &mut txn).await? {
            Outcome::Committed(commit_ts) => {
                self.record_commit(original.commit_ts, commit_ts, &txn.mutations)
            }
            _ => {
                self.run.raise_read_ts().await?;
                self.find_committed_txns().await?;
                ensure!(self.original_ts >= original.commit_ts, Error::Conflict);
            }
        }
        Ok(())
    }

    /// Skips what earlier runs have committed.
    async fn find_committed_txns(&mut self) -> Result<()> {
        let now_ts = self.client.get_timestamp().await?;
        let options = FeedOptions {
            start: FeedStart::After(self.commit_ts),
            uses_reserved_capacity: true,
            ..FeedOptions::default()
        };
        let mut feed = self.client.subscribe(options).await?;
        loop {
            for event in read_feed_events(self.client, &mut feed).await? {
                match event {
                    FeedEvent::Txn(txn) if txn.mutations[0].key() == RESTORE_MARKER_KEY => {}
                    FeedEvent::Txn(txn) => {
                        self.run.check_writer(&txn)?;
                        self.record_commit(
                            get_original_ts(txn.header.id),
                            txn.commit_ts,
                            &txn.mutations,
                        );
                    }
                    FeedEvent::Resolved(resolved_ts) if resolved_ts >= now_ts => return Ok(()),
                    FeedEvent::Resolved(_) => {
                        let checked_ts = self.run.check_foreign_writes(Timestamp::ZERO).await?;
                        self.recent_writes.retain(|_, (commit_ts, _)| *commit_ts > checked_ts);
                    }
                    _ => {}
                }
            }
        }
    }

    fn record_commit(
        &mut self,
        original_ts: Timestamp,
        commit_ts: Timestamp,
        changes: &[Mutation],
    ) {
        for change in changes {
            let expected =
                change.value().map_or(Expected::Absent, |_| Expected::CommitTs(commit_ts));
            self.recent_writes.insert(Key::copy_from_slice(change.key()), (commit_ts, expected));
        }
        for (_, position) in self.positions.range_mut(self.original_ts..original_ts) {
            *position = Some(self.commit_ts);
        }
        (self.original_ts, self.commit_ts) = (original_ts, commit_ts);
    }

    async fn create_feed(&self, plan: &RestorePlan, feed: &SavedFeed) -> Result<()> {
        let client = self.client;
        let (router, name, timeout) = (client.get_router(), &feed.name, client.get_timeout());
        let map_timestamp = |original_ts| self.positions[&original_ts].unwrap_or(self.commit_ts);
        let definition = plan.build_feed_definition(feed, self.commit_ts, map_timestamp)?;
        // An earlier run has created it, from rows that may have been deleted since.
        if client
            .list_feeds()
            .await?
            .iter()
            .any(|it| it.name == feed.name && *it.definition != definition)
        {
            self.run
                .send_fenced_request(|ts| {
                    FeedClient::new(router).drop_feed(name, Some(ts), timeout)
                })
                .await?;
        }
        let start_ts = Some(map_timestamp(feed.get_min_ts()));
        let options = CreateFeedOptions { definition, start_ts, allows_existing: true };
        let create_feed =
            |ts| FeedClient::new(router).create_feed(name, options.clone(), Some(ts), timeout);
        self.run.send_fenced_request(create_feed).await?;
        let timeline = client.check_history(HistoryPosition::default()).await?;
        for (shard_index, position) in (0..).zip(&feed.positions) {
            let mut checkpoint = Checkpoint {
                timeline,
                scan_key: position.scan_key.clone(),
                ..Checkpoint::new(client.get_topology().cluster, map_timestamp(position.timestamp))
            };
            if let Some(total) = feed.totals.get(&shard_index)
                && total.timestamp == position.timestamp
            {
                checkpoint.set_stored_total(&options.definition, shard_index, total.total_hash)?;
            }
            let target = FeedStart::Checkpoint(checkpoint);
            let seek_shard = |ts| {
                FeedClient::new(router).seek_feed(
                    name,
                    Some(shard_index),
                    target.clone(),
                    Some(ts),
                    timeout,
                )
            };
            self.run.send_fenced_request(seek_shard).await?;
        }
        Ok(())
    }
}
