//! Tells the cluster how far a named feed's events have been delivered, in the `Feed` call and in
//! `torpor feed`.

use std::time::Duration;

use futures::{Stream, StreamExt};
use tokio::task::JoinSet;
use torpor_feed::{Checkpoint, FeedClient};
use torpor_proto::Error;
use torpor_routing::{Network, Router};

use crate::v1::feed_event::Event;

const AUTO_ACK_INTERVAL: Duration = Duration::from_millis(200);
/// An acknowledgement that takes longer is left to the next one.
const AUTO_ACK_TIMEOUT: Duration = Duration::from_secs(3);
const LAST_REPORT_TIMEOUT: Duration = Duration::from_millis(500);

pub struct DeliveryRecorder<N> {
    pub router: Router<N>,
    pub name: String,
    pub is_auto_ack: bool,
    /// Of the last request, which is made when the feed ends.
    pub timeout: Duration,
}

/// Passes `source` through. An item counts as delivered once the next one is requested.
pub fn record_delivery<N: Network, S: Stream<Item = Result<Vec<Event>, Error>>>(
    source: S,
    recorder: Option<DeliveryRecorder<N>>,
) -> impl Stream<Item = Result<Vec<Event>, Error>> {
    let state =
        (Box::pin(source), recorder, None::<Checkpoint>, JoinSet::<Result<(), Error>>::new());
    futures::stream::try_unfold(state, async |(mut source, recorder, delivered, mut acks)| {
        if let Some(result) = acks.try_join_next() {
            result.expect("the task is not aborted")?;
        }
        if let (Some(recorder), Some(checkpoint)) = (&recorder, &delivered)
            && recorder.is_auto_ack
            && acks.is_empty()
        {
            acks.spawn(recorder.send_auto_ack(checkpoint.clone()));
        }
        let result = source.next().await.transpose();
        // The consumer resumes from the stored checkpoint once it has accepted the gap.
        if let (Err(Error::Gap(_)), Some(recorder), Some(checkpoint)) =
            (&result, &recorder, &delivered)
            && recorder.is_auto_ack
        {
            // A failure only repeats changes, and must not hide the gap.
            _ = FeedClient::new(&recorder.router)
                .acknowledge_feed(&recorder.name, checkpoint, recorder.timeout)
                .await;
        }
        let Some(events) = result? else {
            // Stops the feed's own reports, which can be ahead of its end.
            drop(source);
            if let (Some(recorder), Some(checkpoint)) = (recorder, delivered) {
                recorder.record_end(checkpoint).await?;
            }
            return Ok(None);
        };
        let checkpoint =
            events.iter().rev().find_map(get_checkpoint).map(str::parse).transpose()?;
        Ok(Some((events, (source, recorder, checkpoint.or(delivered), acks))))
    })
}

impl<N: Network> DeliveryRecorder<N> {
    /// Runs beside the delivery, so that a slow path to the placement service delays no event.
    fn send_auto_ack(
        &self,
        checkpoint: Checkpoint,
    ) -> impl Future<Output = Result<(), Error>> + use<N> {
        let (router, name) = (self.router.clone(), self.name.clone());
        async move {
            let result = FeedClient::new(&router)
                .acknowledge_feed(&name, &checkpoint, AUTO_ACK_TIMEOUT)
                .await;
            result.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })?;
            tokio::time::sleep(AUTO_ACK_INTERVAL).await;
            Ok(())
        }
    }

    async fn record_end(self, checkpoint: Checkpoint) -> Result<(), Error> {
        let Self { router, name, is_auto_ack, timeout } = self;
        if is_auto_ack {
            FeedClient::new(&router).acknowledge_feed(&name, &checkpoint, timeout).await?;
        }
        match FeedClient::new(&router)
            .report_feed_progress(&name, &checkpoint, LAST_REPORT_TIMEOUT)
            .await
        {
            Err(error) if !error.is_retryable() => Err(error),
            _ => Ok(()),
        }
    }
}

fn get_checkpoint(event: &Event) -> Option<&str> {
    match event {
        Event::Resolved(resolved) => Some(&resolved.checkpoint),
        Event::ScanProgress(progress) => Some(&progress.checkpoint),
        _ => None,
    }
}
