//! Sums the changes that this history has up to a feed's position.

use std::time::Duration;

use futures::channel::mpsc::UnboundedSender;
use torpor_proto::Error;
use torpor_proto::named_feed::get_original_ts;
use torpor_proto::txn::CommittedWrite;
use torpor_routing::{Network, run_until};

use super::Feed;
use super::change_digest::hash_changes;
use super::options::Subscription;
use super::progress::Progress;
use crate::FeedClient;

/// A replay holds only its frames. They are small, since all feeds of a store can replay at once.
const MAX_FRAME_BYTES: usize = 1 << 20;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const STALL_MESSAGE: &str = "the checkpoint precedes a restart of every node, and can be verified only once \
    each of its regions has a majority; start their stores or run `torpor recover --lost`, and \
    repeat the request";

/// Takes the changes of a feed, which then delivers none.
pub(crate) struct Replay {
    pub progress: Progress,
    /// The sum is that of the cluster from which the transactions were restored.
    pub uses_original_ts: bool,
    change_hash: u32,
}

impl Replay {
    pub fn new(progress: Progress) -> Self {
        Self { progress, uses_original_ts: false, change_hash: 0 }
    }

    pub fn add_write(&mut self, write: &CommittedWrite) {
        let changes = write.mutations.iter();
        let count =
            changes.filter(|it| self.progress.contains_change(it.key(), write.commit_ts)).count();
        let commit_ts =
            if self.uses_original_ts { get_original_ts(write.header.id) } else { write.commit_ts };
        self.change_hash = self.change_hash.wrapping_add(hash_changes(commit_ts, count));
    }
}

impl<N: Network> FeedClient<'_, N> {
    /// Returns the sum from the start of `subscription` up to the progress of `replay`. Gives `Unavailable` if the
    /// replay has not advanced for `timeout`. `stall_sender` is told when only some regions hold it back.
    pub(crate) async fn replay_changes(
        self,
        subscription: Subscription,
        replay: Replay,
        stall_sender: Option<&UnboundedSender<()>>,
        timeout: Duration,
    ) -> Result<u32, Error> {
        let (mut feed, end_ts) =
            (Feed::new(self.router.clone(), subscription), replay.progress.max_ts);
        feed.replay = Some(replay);
        feed.limit_reads(Some(MAX_FRAME_BYTES));
        let mut deadline = self.router.compute_deadline(timeout);
        while feed.frontier.get_minimum() < end_ts {
            let has_live_region = feed.timeline_guard.get_newest_resolved_ts() > end_ts;
            let check_time = deadline.min(self.router.compute_deadline(STALL_CHECK_INTERVAL));
            if run_until(self.router.get_network(), check_time, feed.read_events())
                .await
                .transpose()?
                .is_some()
            {
                deadline = self.router.compute_deadline(timeout);
            } else if check_time == deadline {
                return Err(Error::Unavailable(STALL_MESSAGE.into()));
            } else if let Some(sender) = stall_sender.filter(|_| has_live_region) {
                _ = sender.unbounded_send(());
            }
        }
        Ok(feed.replay.expect("it was set above").change_hash)
    }
}
