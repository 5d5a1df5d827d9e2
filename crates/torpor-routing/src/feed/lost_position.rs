//! Checks a refused position again with the feed's keys, since lost stores can have served it.

use torpor_proto::keys::{merge_ranges, subtract_ranges};
use torpor_proto::placement::PlacementRequest;
use torpor_proto::timeline::{FeedKeys, HistoryPosition, TimelineStatus};
use torpor_proto::{Error, KeyRange, MonotonicTime, Timestamp};

use super::Checkpoint;
use crate::{Network, Router};

impl<N: Network> Router<N> {
    /// Refuses a `checkpoint` of an abandoned history, unless a feed of `keys` must replace them all.
    pub(super) async fn check_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        keys: FeedKeys,
        deadline: MonotonicTime,
    ) -> Result<TimelineStatus, Error> {
        let position = checkpoint.get_history_position();
        match self.check_history(position, deadline - self.get_network().now()).await {
            Err(refusal @ Error::InvalidArgument(_)) => {
                let progress = checkpoint.list_progress().collect();
                self.check_lost_position(position, refusal, keys, progress, deadline).await
            }
            result => result,
        }
    }

    /// Follows the `refusal` of `position`. `progress` holds the timestamps that the feed has reached, in
    /// ranges that may overlap and exceed `keys`.
    pub(super) async fn check_lost_position(
        &self,
        position: HistoryPosition,
        refusal: Error,
        mut keys: FeedKeys,
        progress: Vec<(KeyRange, Timestamp)>,
        deadline: MonotonicTime,
    ) -> Result<TimelineStatus, Error> {
        let get_timeout = || deadline - self.get_network().now();
        let status = self.check_history(HistoryPosition::default(), get_timeout()).await?;
        let outage = status.outages.iter().find(|outage| outage.contains(position.timestamp));
        let from_ts = outage.ok_or(refusal)?.from_ts;
        // The keys that have not entered the outage need no gap.
        if let FeedKeys::Ranges(ranges) = &mut keys {
            let advanced = progress.into_iter().filter(|(_, timestamp)| *timestamp > from_ts);
            let advanced_ranges = merge_ranges(advanced.map(|(range, _)| range).collect());
            *ranges = subtract_ranges(ranges, &subtract_ranges(ranges, &advanced_ranges));
        }
        let request = PlacementRequest::CheckLostPosition(position, keys);
        self.call_placement(request, get_timeout()).await.map(|_| status)
    }
}
