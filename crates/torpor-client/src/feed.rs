//! A change feed that is polled in the background.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::Stream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;
use torpor_routing::CheckpointTable;

use crate::{
    Checkpoint, Client, DirectNetwork, Error, FeedEvent, HistoryPosition, TimelineId, Timestamp,
};

/// The bytes of events that can wait for the application.
const BUFFER_BYTES: usize = 64 << 20;

type BufferedEvents = Result<(Vec<FeedEvent>, OwnedSemaphorePermit), Error>;

/// A stream of [`FeedEvent`]s. It ends only after an error.
///
/// A task keeps polling the stores while the application is busy, until 64 MiB of events are
/// waiting. It then pauses, and later catches up with no gap. Writes never wait for a feed.
pub struct Feed {
    checkpoints: CheckpointTable,
    receiver: mpsc::UnboundedReceiver<BufferedEvents>,
    current_events: std::vec::IntoIter<FeedEvent>,
    _polling_task: AbortOnDropHandle<()>,
}

impl Client {
    /// Returns the current timeline. Gives `InvalidArgument` for a `position` in the future, or in a
    /// history that a rollback of every node may have abandoned.
    pub async fn check_history(&self, position: HistoryPosition) -> Result<TimelineId, Error> {
        let checkpoint = Checkpoint::from_position(self.get_topology().cluster, position);
        self.get_router().verify_snapshot(&checkpoint, self.get_timeout()).await
    }
}

impl Feed {
    pub(crate) fn spawn(consumer: torpor_routing::Feed<DirectNetwork>) -> Self {
        // The permits that travel with the events bound this channel.
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            checkpoints: consumer.get_checkpoint_table(),
            receiver,
            current_events: Default::default(),
            _polling_task: AbortOnDropHandle::new(tokio::spawn(poll_stores(consumer, sender))),
        }
    }

    /// Returns the timestamp that the feed starts after.
    pub fn get_start_ts(&self) -> Timestamp {
        self.checkpoints.get_start_ts()
    }

    /// Returns the checkpoint of a [`FeedEvent::Resolved`]. A feed that starts from it has no gap
    /// and no duplicate. In per-region delivery, request checkpoints in the order of their events.
    pub fn get_checkpoint(&self, resolved_ts: Timestamp) -> Checkpoint {
        self.checkpoints.get_checkpoint(resolved_ts)
    }

    /// Returns a handle that builds this feed's checkpoints while the feed is read elsewhere.
    pub fn get_checkpoint_table(&self) -> CheckpointTable {
        self.checkpoints.clone()
    }

    /// Returns the next events, at least one. It is cancel safe.
    pub async fn read_events(&mut self) -> Result<Vec<FeedEvent>, Error> {
        if self.current_events.len() > 0 {
            return Ok(std::mem::take(&mut self.current_events).collect());
        }
        let ended = || Error::Unavailable("the feed has ended; subscribe again".into());
        Ok(self.receiver.recv().await.ok_or_else(ended)??.0)
    }
}

impl Stream for Feed {
    type Item = Result<FeedEvent, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(event) = self.current_events.next() {
                return Poll::Ready(Some(Ok(event)));
            }
            match ready!(self.receiver.poll_recv(context)) {
                Some(Ok((events, _permit))) => self.current_events = events.into_iter(),
                Some(Err(error)) => return Poll::Ready(Some(Err(error))),
                None => return Poll::Ready(None),
            }
        }
    }
}

async fn poll_stores(
    mut consumer: torpor_routing::Feed<DirectNetwork>,
    sender: mpsc::UnboundedSender<BufferedEvents>,
) {
    let free_bytes = Arc::new(Semaphore::new(BUFFER_BYTES));
    loop {
        let result = match consumer.read_events().await {
            Ok(events) => {
                let byte_count =
                    events.iter().map(FeedEvent::count_bytes).sum::<usize>().min(BUFFER_BYTES);
                let permit = free_bytes.clone().acquire_many_owned(byte_count as u32);
                let permit = consumer.finish_calls_during(permit).await;
                Ok((events, permit.expect("the semaphore is never closed")))
            }
            Err(error) => Err(error),
        };
        let is_last = result.is_err();
        if sender.send(result).is_err() || is_last {
            return;
        }
    }
}
