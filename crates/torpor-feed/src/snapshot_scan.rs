//! Scans whose rows a feed can continue.

use std::time::Duration;

use torpor_proto::Error;
use torpor_proto::timeline::HistoryPosition;
use torpor_routing::{Freshness, Network, ReadOptions, Scan, ScanPage};

use super::Checkpoint;
use crate::FeedClient;

impl<N: Network> FeedClient<'_, N> {
    /// Is [`Router::scan`] with a checkpoint from which a feed continues the rows of this page, and those
    /// of the `previous` checkpoint of the same snapshot. That feed begins with the remaining rows.
    pub async fn scan_with_checkpoint(
        self,
        scan: Scan,
        options: ReadOptions,
        previous: Option<&Checkpoint>,
        timeout: Duration,
    ) -> Result<(ScanPage, Checkpoint), Error> {
        let (cluster, deadline) =
            (self.router.get_topology().cluster, self.router.compute_deadline(timeout));
        let get_timeout = || deadline - self.router.get_network().now();
        let timeline = match previous {
            Some(previous) => {
                // A page token is input, and a digest in it would start a replay of every key.
                let position = previous.get_history_position();
                let previous = Checkpoint::from_position(previous.cluster, position);
                self.verify_snapshot(&previous, timeout).await?
            }
            None => self.router.get_current_position(timeout).await?.timeline,
        };
        let Scan { is_reverse, row_limit, .. } = scan;
        let mut page = self.router.scan(scan, options, get_timeout()).await?;
        // The caller may stop at its limit, and then needs to know whether any row remains.
        if let Some(range) = page.remaining.clone()
            && page.rows.len() == row_limit as usize
        {
            let options = ReadOptions { freshness: Freshness::At(page.read_ts), ..options };
            let rest = Scan { range, is_reverse, row_limit: 1 };
            if let Ok(next_page) =
                Box::pin(self.router.scan(rest, options, get_timeout() / 2)).await
                && next_page.rows.is_empty()
            {
                page.remaining = next_page.remaining;
            }
        }
        let start = HistoryPosition {
            timeline,
            timestamp: page.read_ts.min(timeline.0),
            ..Default::default()
        };
        let position = HistoryPosition {
            timestamp: page.read_ts,
            ..self.router.extend_history(start, get_timeout()).await?
        };
        let checkpoint = Checkpoint {
            scan_key: page.remaining.as_ref().filter(|_| !is_reverse).map(|it| it.start.clone()),
            is_in_reverse_scan: is_reverse && page.remaining.is_some(),
            ..Checkpoint::from_position(cluster, position)
        };
        Ok((page, checkpoint))
    }
}
