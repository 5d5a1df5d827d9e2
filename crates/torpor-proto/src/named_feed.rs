//! Named feeds: what the placement service stores about them, and the requests that change it.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::catalog_change::CatalogChanges;
use crate::feed::{Shard, ShardBy};
pub use crate::feed_purpose::{
    FeedPurpose, RESTORE_HOLD_OWNER, RESTORE_MARKER_KEY, RESTORE_ORIGIN, RestoredFeed,
    get_feed_poll_interval, get_original_ts, is_restore_hold, is_restore_hold_name,
    set_original_ts,
};
use crate::limits::{check_limit, check_range};
use crate::timeline::HistoryPosition;
use crate::{Error, Key, KeyRange, Timestamp};

/// The feed with which a recovery of the placement service holds the history.
pub const RECOVERY_FEED_NAME: &str = "placement-recovery";
/// Ends the refusal of a consumer that may not read every key of its feed.
pub const UNREADABLE_FEED_CAUSE: &str = "covers keys outside the prefixes of the certificate";
/// Begins the name of the feed of a continuous backup.
pub const CHANGE_LOG_NAME_PREFIX: &str = "torpor-backup-";
/// Begins the name of each feed with which a bulk command holds history.
pub const HOLD_NAME_PREFIX: &str = "torpor-hold-";
/// Applies to the holds of bulk commands, and separately to the other feeds.
pub const MAX_FEEDS: usize = 64;
pub const MAX_SHARDS: u32 = 256;
const MAX_NAME_BYTES: usize = 64;
const MAX_RANGE_COUNT: usize = 1000;
const MAX_RANGE_BYTES: usize = 32 << 10;
const MAX_PURPOSE_BYTES: usize = 8 << 10;
const MAX_DURATION: Duration = Duration::from_secs(3650 * 24 * 3600);

/// What never changes about a named feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDefinition", into = "StoredDefinition")]
pub struct FeedDefinition {
    /// No range at all means every key.
    pub ranges: Vec<KeyRange>,
    pub shard_count: u32,
    /// Required for more than one shard. A stored feed with one shard has `None`.
    pub shard_by: Option<ShardBy>,
    /// The feed begins with the rows that exist at its start timestamp.
    pub has_initial_scan: bool,
    /// How much history is kept behind each shard's acknowledged position.
    pub retain: Duration,
    /// A shard fails once it holds this much history in addition to `retain`.
    pub max_hold: Option<Duration>,
    /// Only a backup or a restore sets it.
    pub purpose: Option<FeedPurpose>,
}

impl Default for FeedDefinition {
    fn default() -> Self {
        Self {
            ranges: Vec::new(),
            shard_count: 1,
            shard_by: None,
            has_initial_scan: false,
            retain: Duration::ZERO,
            max_hold: None,
            purpose: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredDefinition {
    ranges: Vec<KeyRange>,
    encoded_shard_count: u32,
    has_initial_scan: bool,
    retain: Duration,
    tail: StoredTail,
}

/// The first two variants are encoded as the `Option` of earlier formats.
#[derive(Serialize, Deserialize)]
enum StoredTail {
    Unlimited,
    MaxHold(Duration),
    Purpose(Option<Duration>, FeedPurpose),
}

impl From<FeedDefinition> for StoredDefinition {
    fn from(definition: FeedDefinition) -> Self {
        let (_, encoded_shard_count) = definition.get_shard(0).into();
        let FeedDefinition { ranges, has_initial_scan, retain, max_hold, purpose, .. } = definition;
        let tail = match purpose {
            Some(purpose) => StoredTail::Purpose(max_hold, purpose),
            None => max_hold.map_or(StoredTail::Unlimited, StoredTail::MaxHold),
        };
        Self { ranges, encoded_shard_count, has_initial_scan, retain, tail }
    }
}

impl From<StoredDefinition> for FeedDefinition {
    fn from(stored: StoredDefinition) -> Self {
        let (by, shard_count) = ShardBy::decode_count(stored.encoded_shard_count);
        let shard_by = (shard_count > 1).then_some(by);
        let StoredDefinition { ranges, has_initial_scan, retain, tail, .. } = stored;
        let (max_hold, purpose) = match tail {
            StoredTail::Unlimited => (None, None),
            StoredTail::MaxHold(max_hold) => (Some(max_hold), None),
            StoredTail::Purpose(max_hold, purpose) => (max_hold, Some(purpose)),
        };
        Self { ranges, shard_count, shard_by, has_initial_scan, retain, max_hold, purpose }
    }
}

/// Everything up to a position has been delivered. Positions are ordered as a feed passes them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPosition {
    pub timestamp: Timestamp,
    /// Set during the initial scan: the rows from this key on, as of `timestamp`, are still to come.
    pub scan_key: Option<Key>,
}

impl From<Timestamp> for FeedPosition {
    fn from(timestamp: Timestamp) -> Self {
        Self { timestamp, scan_key: None }
    }
}

impl Ord for FeedPosition {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_phase = |position: &Self| (position.timestamp, position.scan_key.is_none());
        get_phase(self).cmp(&get_phase(other)).then_with(|| self.scan_key.cmp(&other.scan_key))
    }
}

impl PartialOrd for FeedPosition {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// One consumer's tenure of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerId {
    pub shard: Shard,
    /// The `request_ts` of its `Attach`. No two consumers have the same, in any feed.
    pub session: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedFeed {
    pub name: String,
    /// The `request_ts` of its `Create`.
    pub created_ts: Timestamp,
    pub definition: Arc<FeedDefinition>,
    pub shards: Vec<ShardState>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardState {
    pub acknowledged: FeedPosition,
    /// Unless the shard has failed, the GC safe point stays at or below this timestamp, which is
    /// itself at or below `acknowledged` and the current consumer's start.
    pub retained_ts: Timestamp,
    /// Only a consumer with a higher session can attach.
    pub session: Timestamp,
    /// Whether the consumer with `session` can acknowledge. Every other one is fenced.
    pub is_attached: bool,
    /// The `request_ts` of the latest `Seek`.
    pub seek_ts: Timestamp,
    /// When the shard exceeded `max_hold`. Only a `Seek` clears it.
    pub failed_ts: Option<Timestamp>,
}

/// What a consumer last reported. Only the placement leader keeps it, in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerProgress {
    pub sent_ts: Timestamp,
    pub reported_ts: Timestamp,
}

/// Every request is idempotent, and a delayed copy of one changes nothing. `readable_ranges` is as in
/// [`ConsumeRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Gives `Feeds`, in which each `scan_key` is empty, so that they fit in one message.
    List,
    /// Gives `Status`.
    GetStatus { name: String },
    /// Gives `Done`, or `Fenced` for a consumer that has been replaced.
    Report {
        name: String,
        consumer: ConsumerId,
        sent_ts: Timestamp,
        readable_ranges: Option<Vec<KeyRange>>,
    },
    /// Gives `Attached`.
    Consume { name: String, request: Box<ConsumeRequest> },
    /// Gives `Feed` for `Create` and `Seek`, `Attached` for `Attach`, and otherwise `Done`.
    Update {
        name: String,
        update: FeedUpdate,
        readable_ranges: Option<Vec<KeyRange>>,
        source: UpdateSource,
    },
    /// Gives `Shard`.
    GetShard { name: String, shard_index: u32, readable_ranges: Option<Vec<KeyRange>> },
    /// From version 6 on. Gives `Feed` to a caller that may consume it.
    Describe { name: String, readable_ranges: Option<Vec<KeyRange>> },
    /// From version 6 on. Gives `CatalogChanges`, with those that were received at or above `from_ts`.
    ListCatalogChanges { from_ts: Timestamp },
}

/// Describes the checkpoint whose position an update stores. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateSource {
    pub position: HistoryPosition,
    /// See [`ChangeTotal`].
    pub total_hash: Option<u32>,
}

/// A sum over all changes up to `timestamp` that one chain of checkpoints has delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeTotal {
    pub timestamp: Timestamp,
    pub total_hash: u32,
}

/// Starts a consumer, or continues one on a new stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumeRequest {
    /// For a new consumer, the `request_ts` of its `Attach`.
    pub session: Timestamp,
    /// `session` has attached before. The request fences nobody, and gives `Fenced` if another
    /// consumer or a seek has followed.
    pub is_resumed: bool,
    pub shard_index: Option<u32>,
    pub start: Option<FeedTarget>,
    /// Where the consumer ends. One that would end before its start is refused.
    pub until_ts: Option<Timestamp>,
    /// A consumer of a feed with another shard count is refused.
    pub expected_shard_count: Option<u32>,
    /// So is one that would not receive the whole initial scan.
    pub needs_full_scan: bool,
    /// Set by the node that receives the request, for a caller that may not read every key.
    pub readable_ranges: Option<Vec<KeyRange>>,
}

impl ConsumeRequest {
    pub fn build_attachment(&self) -> FeedUpdate {
        let Self { session: request_ts, shard_index, .. } = *self;
        FeedUpdate::Attach { request_ts, shard_index, start: self.start.clone() }
    }
}

/// Each `request_ts` is a timestamp that was issued for this request alone, before its first try.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedUpdate {
    Create {
        request_ts: Timestamp,
        definition: Arc<FeedDefinition>,
        start_ts: Timestamp,
        /// A feed with the same name and definition is left as it is, instead of giving an error.
        allows_existing: bool,
    },
    Drop {
        request_ts: Timestamp,
    },
    /// Makes `request_ts` the shard's session, and holds the history from `start` on.
    Attach {
        request_ts: Timestamp,
        /// Can be omitted for a feed with one shard.
        shard_index: Option<u32>,
        /// By default the acknowledged position.
        start: Option<FeedTarget>,
    },
    Acknowledge {
        consumer: ConsumerId,
        position: FeedPosition,
    },
    /// Sets the acknowledged position, and fences the consumer, of one shard or of all.
    Seek {
        request_ts: Timestamp,
        shard_index: Option<u32>,
        target: FeedTarget,
    },
}

/// A position that a user has chosen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedTarget {
    pub position: FeedPosition,
    /// Set if the position comes from one shard's checkpoint, and so says nothing about the others.
    pub shard: Option<Shard>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedResponse {
    Done,
    Feed(NamedFeed),
    Feeds(Vec<NamedFeed>),
    Attached {
        definition: Arc<FeedDefinition>,
        consumer: ConsumerId,
        acknowledged: FeedPosition,
    },
    Status {
        feed: NamedFeed,
        progress: Vec<Option<ConsumerProgress>>,
    },
    /// A consumer's request has had no effect, because a seek or a drop goes first. Send it again.
    Deferred,
    /// The update has had no effect, because its source precedes a restart. Verify that checkpoint first.
    Unproven,
    /// Holds the total of the latest checkpoint that the shard has stored.
    Shard((Arc<FeedDefinition>, Option<ChangeTotal>)),
    CatalogChanges(CatalogChanges),
}

impl FeedRequest {
    /// Checks what does not depend on the stored feeds, and so bounds the request's size.
    pub fn validate(&self) -> Result<(), Error> {
        let (name, update) = match self {
            Self::List | Self::ListCatalogChanges { .. } => return Ok(()),
            Self::GetStatus { name }
            | Self::Report { name, .. }
            | Self::GetShard { name, .. }
            | Self::Describe { name, .. } => {
                return check_feed_name(name);
            }
            Self::Consume { name, request } => (name, &request.build_attachment()),
            Self::Update { name, update, .. } => (name, update),
        };
        check_feed_name(name)?;
        let position = match update {
            FeedUpdate::Create { definition, .. } => return definition.validate(),
            FeedUpdate::Drop { .. } | FeedUpdate::Attach { start: None, .. } => return Ok(()),
            FeedUpdate::Acknowledge { position, .. } => position,
            FeedUpdate::Attach { start: Some(target), .. } | FeedUpdate::Seek { target, .. } => {
                &target.position
            }
        };
        check_range(&KeyRange::new(position.scan_key.clone().unwrap_or_default(), ""))
    }
}

impl FeedDefinition {
    pub fn get_shard(&self, index: u32) -> Shard {
        Shard { index, count: self.shard_count, by: self.shard_by.unwrap_or(Shard::ALL.by) }
    }

    /// Returns whether a request to create `requested` describes this feed. A user's has no purpose.
    pub fn matches_request(&self, requested: &Self) -> bool {
        let purpose = requested.purpose.as_ref().or(self.purpose.as_ref()).cloned();
        *self == Self { purpose, ..requested.clone() }
    }

    fn validate(&self) -> Result<(), Error> {
        let purpose_bytes = crate::codec::count_encoded_bytes(&self.purpose);
        check_limit("size in bytes of the feed's purpose", purpose_bytes, MAX_PURPOSE_BYTES)?;
        if self.shard_count == 0 {
            return Err(Error::InvalidArgument(
                "the shard count is 0; it must be at least 1".into(),
            ));
        }
        check_limit("shard count of the feed", self.shard_count as usize, MAX_SHARDS as usize)?;
        if self.shard_count > 1 && self.shard_by.is_none() {
            return Err(Error::InvalidArgument(format!(
                "a feed with {} shards needs --shard-by (shard_by in the API): `key` keeps the order \
                 of each key's changes; `transaction` keeps transactions whole, and orders only \
                 those with the same partition key",
                self.shard_count
            )));
        }
        check_limit("range count of the named feed", self.ranges.len(), MAX_RANGE_COUNT)?;
        let range_bytes = self.ranges.iter().map(|range| range.start.len() + range.end.len()).sum();
        check_limit("range bound bytes of the named feed", range_bytes, MAX_RANGE_BYTES)?;
        if self.max_hold.is_some_and(|max_hold| max_hold < Duration::from_secs(1)) {
            return Err(Error::InvalidArgument("max_hold is below the minimum of 1 s".into()));
        }
        if self.retain.max(self.max_hold.unwrap_or_default()) > MAX_DURATION {
            return Err(Error::TooLarge("retain and max_hold are limited to 3,650 days".into()));
        }
        Ok(())
    }
}

pub fn check_feed_end(start_ts: Timestamp, until_ts: Timestamp) -> Result<(), Error> {
    if until_ts < start_ts {
        return Err(Error::InvalidArgument(format!(
            "the feed would end at {until_ts}, before its start at {start_ts}; give an earlier \
             start or a later end"
        )));
    }
    Ok(())
}

pub fn is_hold_name(name: &str) -> bool {
    name.starts_with(HOLD_NAME_PREFIX)
}

pub fn check_feed_name(name: &str) -> Result<(), Error> {
    check_limit("feed name size in bytes", name.len(), MAX_NAME_BYTES)?;
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if name.is_empty() || !name.bytes().all(is_valid) {
        return Err(Error::InvalidArgument(format!(
            "feed name {name:?} is invalid; use ASCII letters, digits, '-', '_' and '.'"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn definition_and_shard_of_placement_format_2_are_sharded_by_transaction() {
        let mut definition: FeedDefinition = decode(&[0, 0x80, 2, 1, 7, 0, 0]).unwrap();
        let expected = FeedDefinition {
            shard_count: 256,
            shard_by: Some(ShardBy::Transaction),
            has_initial_scan: true,
            retain: Duration::from_secs(7),
            ..FeedDefinition::default()
        };
        assert_eq!(definition, expected);
        assert_eq!(decode::<Shard>(&[3, 0x80, 2]).unwrap(), expected.get_shard(3));
        let limited: FeedDefinition = decode(&[0, 1, 0, 0, 0, 1, 9, 0]).unwrap();
        assert_eq!(limited.max_hold, Some(Duration::from_secs(9)));
        definition.shard_by = Some(ShardBy::Key);
        definition.purpose =
            Some(FeedPurpose::ChangeLog { url: "s3://b".into(), start_ts: Timestamp(1) });
        let by_key = (definition.get_shard(3), definition, FeedDefinition::default());
        assert_eq!(by_key, decode(&encode(&by_key)).unwrap());
    }

    #[test]
    fn scan_positions_precede_the_changes_of_their_timestamp() {
        let positions =
            [(4, None), (5, Some("")), (5, Some("b")), (5, None), (6, None)].map(|(ts, key)| {
                FeedPosition { timestamp: Timestamp(ts), scan_key: key.map(Key::from) }
            });
        assert!(positions.is_sorted_by(|left, right| left < right));
    }
}
