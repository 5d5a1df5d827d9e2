//! Follows the changes of a prefix during its restore, and ends that at another restore's write or at a gap.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{Client, Error, Feed, FeedEvent, FeedOptions, FeedStart, KeyRange, Timestamp};
use torpor_proto::feed::TxnIdPrefix;

use super::read_feed_events;
use super::run::{RESTORE_ORIGIN, is_from_same_restore};

/// No other restore has written to the prefix up to this timestamp. An error is final.
type CheckResult = Result<Timestamp, Error>;

#[derive(Clone)]
pub(super) struct PrefixHistory {
    pub range: KeyRange,
    timeout: Duration,
    results: watch::Receiver<CheckResult>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl PrefixHistory {
    /// Checks the changes above `start_ts`.
    pub async fn subscribe(
        client: &Client,
        id_prefix: TxnIdPrefix,
        range: KeyRange,
        start_ts: Timestamp,
    ) -> Result<Self, Error> {
        let options = FeedOptions {
            ranges: vec![range.clone()],
            start: FeedStart::After(start_ts),
            skipped_id_prefix: Some(id_prefix),
            uses_reserved_capacity: true,
            ..FeedOptions::default()
        };
        let feed = client.subscribe(options).await?;
        let (sender, results) = watch::channel(Ok(start_ts));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let Err(error) = check_changes(feed, id_prefix, &sender).await;
            _ = sender.send(Err(error));
        }));
        Ok(Self { range, timeout: client.get_timeout(), results, _task: task.into() })
    }

    /// Returns a timestamp of at least `min_ts`, up to which no other restore has written to the prefix.
    pub async fn wait_for_timestamp(&self, min_ts: Timestamp) -> Result<Timestamp, Error> {
        let (mut results, timeout) = (self.results.clone(), self.timeout);
        loop {
            let checked_ts = results.borrow_and_update().clone()?;
            if checked_ts >= min_ts {
                return Ok(checked_ts);
            }
            let Ok(Ok(())) = tokio::time::timeout(timeout, results.changed()).await else {
                let message = format!("the change feed did not advance for {timeout:.1?}");
                return Err(Error::Unavailable(message));
            };
        }
    }
}

/// Returns `true` only if no transaction has written `key` in `(from_ts, to_ts]`.
pub(super) async fn is_key_unchanged(
    client: &Client,
    key: &[u8],
    (from_ts, to_ts): (Timestamp, Timestamp),
) -> Result<bool, Error> {
    let options = FeedOptions {
        ranges: vec![KeyRange::from_key(key)],
        start: FeedStart::After(from_ts),
        uses_reserved_capacity: true,
        ..FeedOptions::default()
    };
    let mut feed = client.subscribe(options).await?;
    loop {
        for event in read_feed_events(client, &mut feed).await? {
            match event {
                FeedEvent::Txn(_) => return Ok(false),
                FeedEvent::Resolved(resolved_ts) if resolved_ts >= to_ts => return Ok(true),
                _ => {}
            }
        }
    }
}

async fn check_changes(
    mut feed: Feed,
    id_prefix: TxnIdPrefix,
    results: &watch::Sender<CheckResult>,
) -> Result<Infallible, Error> {
    loop {
        for event in feed.read_events().await? {
            match event {
                FeedEvent::Txn(txn)
                    if txn.header.origin == RESTORE_ORIGIN
                        && !is_from_same_restore(id_prefix, &txn.header) =>
                {
                    return Err(Error::InvalidArgument(format!(
                        "another restore has written the key \"{}\", which ends this one",
                        txn.mutations[0].key().escape_ascii()
                    )));
                }
                FeedEvent::Resolved(resolved_ts) => _ = results.send(Ok(resolved_ts)),
                _ => {}
            }
        }
    }
}
