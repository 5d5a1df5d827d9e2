//! Keeps a refused create or seek refused. Its reason can end while a paused node holds a copy of the request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_proto::named_feed::FeedUpdate;
use torpor_proto::{Error, Timestamp, codec};

const MAX_REFUSAL_COUNT: usize = 256;

/// Ordered by age.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct UpdateId {
    request_ts: Timestamp,
    name: String,
    /// Tells apart the requests that share a `request_ts`. One can have megabytes.
    checksum: u32,
}

impl UpdateId {
    /// Returns `None` for an update whose late copy is harmless, or is refused by the order of the requests.
    pub fn from_update(name: &str, update: &FeedUpdate) -> Option<Self> {
        let (FeedUpdate::Create { request_ts, .. } | FeedUpdate::Seek { request_ts, .. }) = *update
        else {
            return None;
        };
        Some(Self {
            request_ts,
            name: name.into(),
            checksum: crc32fast::hash(&codec::encode(update)),
        })
    }

    /// `current_ts` is at least every issued timestamp.
    pub fn is_invented(&self, current_ts: Timestamp) -> bool {
        self.request_ts > current_ts
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RefusedUpdates {
    errors: BTreeMap<UpdateId, Error>,
    /// The highest `request_ts` of a refusal that has been evicted.
    evicted_ts: Timestamp,
}

impl RefusedUpdates {
    /// The other errors are retried, or have a reason that never ends.
    pub fn needs_record(error: &Error) -> bool {
        matches!(error, Error::InvalidArgument(_) | Error::TooLarge(_))
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty()
    }

    /// `current_ts` is at least every issued timestamp.
    pub fn add_refusal(&mut self, id: UpdateId, error: Error, current_ts: Timestamp) {
        self.errors.insert(id, error);
        if self.errors.len() > MAX_REFUSAL_COUNT {
            // No request with a timestamp from the future may make the later ones fail.
            let last_entry = self.errors.last_entry().filter(|it| it.key().is_invented(current_ts));
            if last_entry.map(|it| it.remove()).is_none()
                && let Some((id, _)) = self.errors.pop_first()
            {
                self.evicted_ts = self.evicted_ts.max(id.request_ts);
            }
        }
    }

    /// Fails if the update has been refused, or may have been.
    pub fn check_update(&self, id: &UpdateId) -> Result<(), Error> {
        match self.errors.get(id) {
            Some(error) => Err(error.clone()),
            None if id.request_ts <= self.evicted_ts => Err(Error::Superseded(format!(
                "a copy of this request for feed {:?} may have been refused, so it changed nothing; send \
                 a new one if it is still needed",
                id.name
            ))),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicted_refusal_stays_refused_and_an_invented_timestamp_refuses_no_other_request() {
        let create_id = |ts| UpdateId { request_ts: Timestamp(ts), name: "f".into(), checksum: 0 };
        let (mut refusals, error) = (RefusedUpdates::default(), Error::TooLarge("limit".into()));
        for request_ts in (1..=300).chain(5000..6000) {
            refusals.add_refusal(create_id(request_ts), error.clone(), Timestamp(1000));
        }
        assert!(matches!(refusals.check_update(&create_id(1)), Err(Error::Superseded(_))));
        assert_eq!(refusals.check_update(&create_id(300)), Err(error));
        assert_eq!(refusals.check_update(&create_id(301)), Ok(()));
    }
}
