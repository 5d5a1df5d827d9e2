//! Runs the feeds that a store's watches share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use torpor_feed::{FeedClient, FeedEvent, FeedOptions, FeedStart};
use torpor_proto::{Error, ErrorCode, Key, Timestamp};
use torpor_routing::{Network, Router};

use super::groups::{FeedPlan, NoticeSender, WatchGroups, WatchId};
use super::snapshot::SnapshotReader;
use crate::api::DEFAULT_TIMEOUT;
use crate::api::isolation::run_unless_isolated;
use crate::clock;

const PLAN_INTERVAL: Duration = Duration::from_millis(100);
const SUBSCRIBE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct WatchHub<N> {
    router: Router<N>,
    state: Mutex<State>,
    created_watch_count: AtomicU64,
    pub(super) snapshot_reader: Arc<SnapshotReader<N>>,
}

#[derive(Default)]
struct State {
    groups: WatchGroups,
    /// The task that plans the feeds runs only while there are groups.
    has_planner: bool,
}

/// Dropping it ends the watch's notices.
pub struct Registration<N> {
    hub: Arc<WatchHub<N>>,
    prefix: Key,
    id: WatchId,
}

impl<N> Drop for Registration<N> {
    fn drop(&mut self) {
        self.hub.state.lock().groups.remove_watch(&self.prefix, self.id);
    }
}

impl<N: Network> WatchHub<N> {
    pub fn new(router: Router<N>) -> Arc<Self> {
        let snapshot_reader = SnapshotReader::new(router.clone());
        Arc::new(Self {
            router,
            state: Mutex::default(),
            created_watch_count: 0.into(),
            snapshot_reader,
        })
    }

    pub(super) fn create_id(&self) -> WatchId {
        WatchId(self.created_watch_count.fetch_add(1, Ordering::Relaxed))
    }

    /// `sender` gets every change above `snapshot_ts`.
    pub(super) fn register_watch(
        self: &Arc<Self>,
        prefix: Key,
        id: WatchId,
        sender: NoticeSender,
        snapshot_ts: Timestamp,
    ) -> Registration<N> {
        let mut state = self.state.lock();
        state.groups.add_watch(prefix.clone(), id, sender, snapshot_ts);
        if !std::mem::replace(&mut state.has_planner, true) {
            tokio::spawn(self.clone().run_planner());
        }
        Registration { hub: self.clone(), prefix, id }
    }

    async fn run_planner(self: Arc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            sleep(PLAN_INTERVAL).await;
            let mut state = self.state.lock();
            for plan in state.groups.plan_feeds(clock::get_time(), clock::get_cluster_ms()) {
                let (hub, group) = (self.clone(), plan.group);
                let task = tokio::spawn(async move {
                    let Err(error) = hub.follow_feed(plan).await;
                    hub.state.lock().groups.fail_group(group, error);
                });
                tasks.insert(group, AbortOnDropHandle::new(task));
            }
            tasks.retain(|group, _| state.groups.has_group(*group));
            if state.groups.is_empty() {
                state.has_planner = false;
                return;
            }
        }
    }

    async fn follow_feed(&self, plan: FeedPlan) -> Result<Infallible, Error> {
        let FeedPlan { group, ranges, start_ts } = plan;
        let options =
            FeedOptions { ranges, start: FeedStart::After(start_ts), ..Default::default() };
        // A merge restarts the feed, which must not end its watches during an outage.
        let subscribe = async {
            loop {
                match FeedClient::new(&self.router)
                    .subscribe(options.clone(), DEFAULT_TIMEOUT)
                    .await
                {
                    Err(error) if is_transient(&error) => sleep(SUBSCRIBE_RETRY_DELAY).await,
                    result => return result,
                }
            }
        };
        let mut feed = run_unless_isolated(None, subscribe).await?;
        drop(options);
        loop {
            for event in run_unless_isolated(None, feed.read_events()).await? {
                let groups = &mut self.state.lock().groups;
                match event {
                    FeedEvent::Txn(write) => groups.deliver_write(group, write),
                    FeedEvent::Resolved(resolved_ts) => groups.advance_group(group, resolved_ts),
                    // An error follows a gap, and `options` ask for no other event.
                    _ => {}
                }
            }
        }
    }
}

fn is_transient(error: &Error) -> bool {
    matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::Overloaded)
}
