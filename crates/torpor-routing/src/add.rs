//! The result of a transaction that is a single add.

use std::time::Duration;

use torpor_proto::add::{AddFailure, parse_counter};
use torpor_proto::txn::Outcome;
use torpor_proto::{Error, Key, Timestamp};

use crate::{Freshness, Network, ReadOptions, Router};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddOutcome {
    /// `value` is the result of this add, without any later one.
    Committed { commit_ts: Timestamp, value: i64 },
    /// Nothing was written. `actual` is the key's value.
    OutOfBounds { actual: i64 },
}

impl AddOutcome {
    /// Reads the result at the commit timestamp, which a resend finds too.
    pub async fn read_result<N: Network>(
        router: &Router<N>,
        key: Key,
        outcome: Outcome,
        timeout: Duration,
    ) -> Result<Self, Error> {
        if let Outcome::AddFailed { failure: AddFailure::OutOfBounds { actual }, .. } = outcome {
            return Ok(Self::OutOfBounds { actual });
        }
        let commit_ts = outcome.into_commit_ts()?;
        let options = ReadOptions { freshness: Freshness::At(commit_ts), store: None };
        let value = router.get(key.clone(), options, timeout).await.and_then(|result| {
            parse_counter(result.row.as_ref().map(|row| &row.value)).map_err(|it| it.to_error(&key))
        });
        // Every other code would tell the caller that nothing was written.
        value.map(|value| Self::Committed { commit_ts, value }).map_err(|error| {
            Error::OutcomeUnknown(format!(
                "the add has committed at {commit_ts}, but its result is unknown: {error}"
            ))
        })
    }
}
