//! A change feed that is polled in the background.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::Stream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Sleep, sleep};
use tokio_util::task::AbortOnDropHandle;
use torpor_feed::{CheckpointTable, SessionConfirmation};
use torpor_routing::{Network, Router};

use crate::{
    Checkpoint, Client, DirectNetwork, Error, FeedEvent, HistoryPosition, TimelineId, Timestamp,
};

/// The bytes of events that can wait for the application.
const BUFFER_BYTES: usize = 64 << 20;
/// How often a feed that withholds its events checks for a new confirmation.
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

type BufferedEvents = Result<(Vec<FeedEvent>, OwnedSemaphorePermit), Error>;

/// A stream of [`FeedEvent`]s. It ends only after an error.
///
/// A task keeps polling the stores while the application is busy, until 64 MiB of events are
/// waiting. It then pauses, and later catches up with no gap. Writes never wait for a feed.
pub struct Feed {
    checkpoints: CheckpointTable,
    receiver: mpsc::UnboundedReceiver<BufferedEvents>,
    current_events: std::vec::IntoIter<FeedEvent>,
    /// `None` for an unnamed feed.
    fence: Option<Fence>,
    _polling_task: AbortOnDropHandle<()>,
}

/// Keeps the buffered events of a named feed from a consumer that may have been fenced.
struct Fence {
    router: Router<DirectNetwork>,
    confirmation: SessionConfirmation,
    /// The refusal of a report, after which no confirmation follows.
    report_error: Arc<OnceLock<Error>>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Fence {
    fn poll_permission(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        loop {
            if let Some(error) = self.report_error.get() {
                return Poll::Ready(Err(error.clone()));
            }
            if self.confirmation.has_recent_report(self.router.get_network().now()) {
                return Poll::Ready(Ok(()));
            }
            let timer =
                self.timer.get_or_insert_with(|| Box::pin(sleep(CONFIRMATION_POLL_INTERVAL)));
            ready!(timer.as_mut().poll(context));
            self.timer = None;
        }
    }
}

impl Client {
    /// Returns the current timeline. Gives `InvalidArgument` for a `position` in the future, or in a
    /// history that a rollback of every node may have abandoned.
    pub async fn check_history(&self, position: HistoryPosition) -> Result<TimelineId, Error> {
        let checkpoint = Checkpoint::from_position(self.get_topology().cluster, position);
        self.get_feed_client().verify_snapshot(&checkpoint, self.get_timeout()).await
    }
}

impl Feed {
    pub(crate) fn spawn(
        consumer: torpor_feed::Feed<DirectNetwork>,
        router: &Router<DirectNetwork>,
    ) -> Self {
        let report_error = Arc::<OnceLock<Error>>::default();
        let fence = consumer.get_confirmation().map(|confirmation| Fence {
            router: router.clone(),
            confirmation,
            report_error: report_error.clone(),
            timer: None,
        });
        // The permits that travel with the events bound this channel.
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            checkpoints: consumer.get_checkpoint_table(),
            receiver,
            current_events: Default::default(),
            fence,
            _polling_task: AbortOnDropHandle::new(tokio::spawn(poll_stores(
                consumer,
                sender,
                report_error,
            ))),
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
        let ended = || Error::Unavailable("the feed has ended; subscribe again".into());
        poll_fn(|context| self.poll_current_events(context)).await.ok_or_else(ended)??;
        Ok(std::mem::take(&mut self.current_events).collect())
    }

    /// Is ready once `current_events` has an event that may be delivered.
    fn poll_current_events(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<(), Error>>> {
        while self.current_events.len() == 0 {
            match ready!(self.receiver.poll_recv(context)) {
                Some(Ok((events, _permit))) => self.current_events = events.into_iter(),
                Some(Err(error)) => {
                    self.receiver.close();
                    return Poll::Ready(Some(Err(error)));
                }
                None => return Poll::Ready(None),
            }
        }
        let result = ready!(
            self.fence.as_mut().map_or(Poll::Ready(Ok(())), |it| it.poll_permission(context))
        );
        if result.is_err() {
            (self.receiver, self.current_events) =
                (mpsc::unbounded_channel().1, Default::default());
        }
        Poll::Ready(Some(result))
    }
}

impl Stream for Feed {
    type Item = Result<FeedEvent, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let result = ready!(self.poll_current_events(context));
        Poll::Ready(result.and_then(|it| it.map(|()| self.current_events.next()).transpose()))
    }
}

async fn poll_stores(
    mut consumer: torpor_feed::Feed<DirectNetwork>,
    sender: mpsc::UnboundedSender<BufferedEvents>,
    report_error: Arc<OnceLock<Error>>,
) {
    let free_bytes = Arc::new(Semaphore::new(BUFFER_BYTES));
    let error = loop {
        let events = match consumer.read_events().await {
            Ok(events) => events,
            Err(error) => break error,
        };
        let byte_count = events.iter().map(FeedEvent::count_bytes).sum::<usize>().min(BUFFER_BYTES);
        let permit = free_bytes.clone().acquire_many_owned(byte_count as u32);
        match consumer.report_during(permit).await {
            Ok(permit) => {
                _ = sender.send(Ok((events, permit.expect("the semaphore is never closed"))))
            }
            Err(error) => break error,
        }
    };
    _ = sender.send(Err(error.clone()));
    if let Error::Fenced(_) = error {
        _ = report_error.set(error);
    } else if consumer.get_confirmation().is_some()
        // The events before another error, such as a gap, are still due while the session is confirmed.
        && let Err(error) = consumer.report_during(sender.closed()).await
    {
        _ = report_error.set(error);
    }
}
