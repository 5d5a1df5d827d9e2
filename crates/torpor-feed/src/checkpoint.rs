//! The position from which a feed resumes.

use std::fmt::{self, Write};
use std::str::FromStr;

use bytes::Bytes;
use torpor_proto::feed::Shard;
use torpor_proto::keys::get_successor;
use torpor_proto::limits::{MAX_KEY_BYTES, MAX_ORIGIN_BYTES, MAX_SKIPPED_ORIGINS};
use torpor_proto::named_feed::{ConsumerId, FeedPosition, FeedTarget};
use torpor_proto::timeline::{HistoryPosition, TimelineId};
use torpor_proto::{ClusterId, Error, Key, KeyRange, Timestamp};

use super::delivered::{MAX_CHECKPOINT_BYTES, count_span_bytes};
use super::{ChangeDigest, DeliveredSpan};

/// The second is that of a checkpoint with a bound, and the third that of a digest with a total.
const FORMAT_PREFIXES: [&str; 3] = ["cp1-", "cp2-", "cp3-"];
/// An error message quotes at most this many characters of a malformed checkpoint.
const MAX_QUOTED_LENGTH: usize = 120;
/// Above the text form of the most spans and origins, with the longest scan key.
const MAX_TEXT_BYTES: usize = 192 << 10;

/// A position in the history of one cluster. Its text form is opaque, and has a checksum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub cluster: ClusterId,
    /// The latest timeline that the subscription had confirmed.
    pub timeline: TimelineId,
    pub timestamp: Timestamp,
    /// See [`HistoryPosition::bound_ts`].
    pub bound_ts: Timestamp,
    /// Set during an initial scan: the rows from this key on are still to come.
    pub scan_key: Option<Key>,
    /// Set while a reverse scan has rows left. No feed can continue that.
    pub is_in_reverse_scan: bool,
    /// In a named feed, the consumer that received the checkpoint.
    pub consumer: Option<ConsumerId>,
    /// Of the name of that consumer's feed. Release 0.3.0 wrote none.
    pub feed_name_hash: Option<u32>,
    /// What per-region delivery has delivered above `timestamp`, while a region had stalled.
    pub delivered_spans: Vec<DeliveredSpan>,
    /// Of the last changes. It is ignored unless it ends at `timestamp`.
    pub digest: Option<ChangeDigest>,
    /// Those of a named feed's consumer. An acknowledgement or a seek needs them to verify the digest.
    pub skipped_origins: Vec<Bytes>,
}

pub(crate) fn hash_feed_name(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}

impl Checkpoint {
    pub fn new(cluster: ClusterId, timestamp: Timestamp) -> Self {
        Self {
            cluster,
            timeline: TimelineId::UNKNOWN,
            timestamp,
            bound_ts: Timestamp::ZERO,
            scan_key: None,
            is_in_reverse_scan: false,
            consumer: None,
            feed_name_hash: None,
            delivered_spans: Vec::new(),
            digest: None,
            skipped_origins: Vec::new(),
        }
    }

    pub fn from_position(cluster: ClusterId, position: HistoryPosition) -> Self {
        let HistoryPosition { timeline, timestamp, bound_ts } = position;
        Self { timeline, bound_ts, ..Self::new(cluster, timestamp) }
    }

    pub(crate) fn get_digest(&self) -> Option<ChangeDigest> {
        self.digest.filter(|digest| digest.to_ts == self.timestamp)
    }

    /// Returns whether the change of `key` at `commit_ts` precedes this checkpoint.
    pub fn contains_change(&self, key: &Key, commit_ts: Timestamp) -> bool {
        commit_ts <= self.timestamp
            || self.delivered_spans.iter().any(|span| {
                commit_ts <= span.timestamp && (&span.first_key..=&span.last_key).contains(&key)
            })
    }

    /// Refuses a checkpoint that a named feed cannot store, since that would repeat changes.
    pub fn check_has_one_timestamp(&self) -> Result<(), Error> {
        if self.delivered_spans.is_empty() {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "the checkpoint is from per-region delivery during a stall, and only an unnamed feed can \
             resume it; use a later checkpoint, or timestamp {}, which repeats some changes",
            self.timestamp
        )))
    }

    pub fn get_history_position(&self) -> HistoryPosition {
        let timestamp =
            self.delivered_spans.iter().fold(self.timestamp, |ts, span| ts.max(span.timestamp));
        HistoryPosition { timeline: self.timeline, timestamp, bound_ts: self.bound_ts }
    }

    /// Yields overlapping ranges, each with the timestamp up to which it has been delivered.
    pub(crate) fn list_progress(&self) -> impl Iterator<Item = (KeyRange, Timestamp)> {
        let spans = self.delivered_spans.iter().map(|span| {
            (KeyRange::new(span.first_key.clone(), get_successor(&span.last_key)), span.timestamp)
        });
        spans.chain([(KeyRange::default(), self.timestamp)])
    }

    /// Returns the position, if the checkpoint is from `cluster`. Only
    /// [`Router::check_history`](torpor_routing::Router::check_history) detects an abandoned history.
    pub fn validate_for_cluster(&self, cluster: ClusterId) -> Result<FeedTarget, Error> {
        if self.cluster != cluster {
            return Err(Error::InvalidArgument(format!(
                "the checkpoint is from cluster {}, but this is cluster {cluster} (a restore \
                 creates a new cluster, in which only named feeds continue); check the endpoints, or start a new feed",
                self.cluster
            )));
        }
        if self.is_in_reverse_scan {
            return Err(Error::InvalidArgument(
                "the checkpoint is from an unfinished reverse scan, so a feed would skip the remaining \
                 rows; use the checkpoint of the last page of a scan without a limit"
                    .into(),
            ));
        }
        let position = FeedPosition { timestamp: self.timestamp, scan_key: self.scan_key.clone() };
        Ok(FeedTarget { position, shard: self.consumer.map(|consumer| consumer.shard) })
    }

    /// Holds for every checkpoint that a feed or a scan issues.
    fn is_within_limits(&self) -> bool {
        count_span_bytes(&self.delivered_spans) <= MAX_CHECKPOINT_BYTES
            && self.skipped_origins.len() <= MAX_SKIPPED_ORIGINS
            && self.skipped_origins.iter().all(|origin| origin.len() <= MAX_ORIGIN_BYTES)
            // It can be the successor of the longest key.
            && self.scan_key.as_ref().is_none_or(|key| key.len() <= MAX_KEY_BYTES + 1)
    }

    /// Leaves the checksum and any surplus to the caller, which formats the result again.
    fn parse_fields(text: &str) -> Option<Self> {
        let text = FORMAT_PREFIXES.iter().find_map(|prefix| text.strip_prefix(prefix))?;
        let mut fields = text.split('-').peekable();
        let parse_number = |field: Option<&str>| u64::from_str_radix(field?, 16).ok();
        let cluster = ClusterId(parse_number(fields.next())?);
        let timeline = TimelineId(Timestamp(parse_number(fields.next())?));
        let timestamp = Timestamp(parse_number(fields.next())?);
        let mut checkpoint = Self { timeline, ..Self::new(cluster, timestamp) };
        if let Some(field) = fields.next_if(|field| field.starts_with('h')) {
            checkpoint.bound_ts = Timestamp(parse_number(field.get(1..))?);
        }
        if let Some(field) = fields.next_if(|field| field.starts_with('v')) {
            let from_ts = Timestamp(timestamp.0.wrapping_sub(parse_number(field.get(1..))?));
            let digest = checkpoint.digest.insert(ChangeDigest {
                from_ts,
                to_ts: timestamp,
                bound_ts: from_ts,
                selection_hash: parse_number(fields.next())?.try_into().ok()?,
                change_hash: parse_number(fields.next())?.try_into().ok()?,
                total_hash: None,
            });
            if let Some(field) = fields.next_if(|field| field.starts_with('t')) {
                digest.total_hash = Some(parse_number(field.get(1..))?.try_into().ok()?);
                digest.bound_ts = Timestamp(parse_number(fields.next())?);
            }
        }
        while let Some(field) = fields.next_if(|field| field.starts_with('o')) {
            checkpoint.skipped_origins.push(hex::decode(field.get(1..)?).ok()?.into());
        }
        if let [origins @ .., separator, hash] = &checkpoint.skipped_origins[..]
            && separator.is_empty()
        {
            checkpoint.feed_name_hash = Some(u32::from_be_bytes(hash[..].try_into().ok()?));
            checkpoint.skipped_origins = origins.into();
        }
        if let Some(field) = fields.next_if(|field| field.starts_with('s')) {
            let index = parse_number(field.get(1..))?.try_into().ok()?;
            let shard = Shard::from((index, parse_number(fields.next())?.try_into().ok()?));
            let session = Timestamp(parse_number(fields.next())?);
            checkpoint.consumer = Some(ConsumerId { shard, session });
        }
        while let Some(field) = fields.next_if(|field| field.starts_with('r')) {
            let timestamp = Timestamp(parse_number(field.get(1..))?);
            let mut parse_key = || hex::decode(fields.next()?).ok().map(Key::from);
            let span = DeliveredSpan { first_key: parse_key()?, last_key: parse_key()?, timestamp };
            checkpoint.delivered_spans.push(span);
        }
        checkpoint.is_in_reverse_scan = fields.next_if_eq(&"u").is_some();
        if let Some(digits) = fields.next()?.strip_prefix('k') {
            checkpoint.scan_key = Some(hex::decode(digits).ok()?.into());
        }
        Some(checkpoint)
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, timeline: TimelineId(timeline), timestamp, scan_key, consumer, .. } =
            self;
        let mut fields = format!("{:x}-{:x}-{:x}", cluster.0, timeline.0, timestamp.0);
        let mut prefix = FORMAT_PREFIXES[0];
        if self.bound_ts != Timestamp::ZERO {
            prefix = FORMAT_PREFIXES[1];
            write!(fields, "-h{:x}", self.bound_ts.0)?;
        }
        if let Some(digest) = self.get_digest() {
            let ChangeDigest { from_ts, to_ts, bound_ts, selection_hash, change_hash, .. } = digest;
            write!(
                fields,
                "-v{:x}-{selection_hash:x}-{change_hash:x}",
                to_ts.0.wrapping_sub(from_ts.0)
            )?;
            if let Some(total_hash) = digest.total_hash {
                prefix = FORMAT_PREFIXES[2];
                write!(fields, "-t{total_hash:x}-{:x}", bound_ts.0)?;
            }
        }
        for origin in &self.skipped_origins {
            write!(fields, "-o{}", hex::encode(origin))?;
        }
        // Release 0.3.0 refuses unknown fields, but parses these as origins. No skipped origin is empty.
        if let Some(hash) = self.feed_name_hash {
            write!(fields, "-o-o{hash:08x}")?;
        }
        if let Some(ConsumerId { shard, session }) = consumer {
            let (index, encoded_count): (u32, u32) = (*shard).into();
            write!(fields, "-s{index:x}-{encoded_count:x}-{:x}", session.0)?;
        }
        for DeliveredSpan { first_key, last_key, timestamp } in &self.delivered_spans {
            write!(
                fields,
                "-r{:x}-{}-{}",
                timestamp.0,
                hex::encode(first_key),
                hex::encode(last_key)
            )?;
        }
        if self.is_in_reverse_scan {
            fields.push_str("-u");
        }
        if let Some(scan_key) = scan_key {
            write!(fields, "-k{}", hex::encode(scan_key))?;
        }
        write!(formatter, "{prefix}{fields}-{:08x}", crc32fast::hash(fields.as_bytes()))
    }
}

impl FromStr for Checkpoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let normalized = (text.len() <= MAX_TEXT_BYTES).then(|| text.trim().to_ascii_lowercase());
        let checkpoint = normalized.and_then(|text| {
            Self::parse_fields(&text).filter(|it| it.is_within_limits() && it.to_string() == text)
        });
        checkpoint.ok_or_else(|| {
            let text = String::from_iter(text.chars().take(MAX_QUOTED_LENGTH));
            Error::InvalidArgument(format!(
                "{text:?} is not a checkpoint, or is incomplete; copy one from a resolved event"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_checkpoints() -> Vec<Checkpoint> {
        let consumer = ConsumerId {
            shard: Shard { index: 2, count: 17, by: torpor_proto::feed::ShardBy::Key },
            session: Timestamp(99),
        };
        let scan_keys = [None, Some(Key::new()), Some(Key::from_static(b"\0-\xff"))];
        let variants = scan_keys.into_iter().flat_map(|scan_key| {
            [None, Some(consumer)].map(|consumer| Checkpoint {
                scan_key: scan_key.clone(),
                consumer,
                feed_name_hash: consumer.map(|_| 7),
                timeline: TimelineId(Timestamp(1 << 58)),
                ..Checkpoint::new(ClusterId(0xabc), Timestamp(0x123))
            })
        });
        let span = DeliveredSpan {
            first_key: "a".into(),
            last_key: "b".into(),
            timestamp: Timestamp(0x200),
        };
        let plain = Checkpoint::new(ClusterId(0xabc), Timestamp(0x123));
        let (from_ts, to_ts) = (Timestamp(0x130), plain.timestamp);
        let digest =
            Some(ChangeDigest { to_ts, ..ChangeDigest::new(from_ts, Timestamp(0x400), 5) });
        let bounded = Checkpoint {
            bound_ts: Timestamp(0x300),
            digest,
            skipped_origins: vec!["a-b".into(), "c".into()],
            feed_name_hash: Some(u32::MAX),
            ..plain.clone()
        };
        let reverse = Checkpoint { is_in_reverse_scan: true, ..plain.clone() };
        variants
            .chain([bounded, reverse, Checkpoint { delivered_spans: vec![span; 2], ..plain }])
            .collect()
    }

    #[test]
    fn text_form_round_trips_with_surrounding_whitespace() {
        for checkpoint in list_checkpoints() {
            assert_eq!(format!(" {checkpoint}\r\n").parse(), Ok(checkpoint));
        }
    }

    #[test]
    fn truncated_or_altered_text_is_refused() {
        for text in list_checkpoints().iter().map(Checkpoint::to_string) {
            assert!((0..text.len()).all(|length| text[..length].parse::<Checkpoint>().is_err()));
            assert!(text.replace("-123-", "-124-").parse::<Checkpoint>().is_err());
        }
    }

    #[test]
    fn largest_checkpoint_is_accepted_and_each_larger_one_is_refused() {
        let span = DeliveredSpan {
            first_key: Key::new(),
            last_key: Key::new(),
            timestamp: Timestamp::MAX,
        };
        let largest = Checkpoint {
            delivered_spans: vec![span; MAX_CHECKPOINT_BYTES / 10],
            skipped_origins: vec![vec![1; MAX_ORIGIN_BYTES].into(); MAX_SKIPPED_ORIGINS],
            scan_key: Some(vec![1; MAX_KEY_BYTES + 1].into()),
            ..Checkpoint::new(ClusterId(u64::MAX), Timestamp(1 << 62))
        };
        assert_eq!(largest.to_string().parse().as_ref(), Ok(&largest));
        let extensions: [fn(&mut Checkpoint); 4] = [
            |it| it.delivered_spans.push(it.delivered_spans[0].clone()),
            |it| it.skipped_origins.push("a".into()),
            |it| it.skipped_origins[0] = vec![1; MAX_ORIGIN_BYTES + 1].into(),
            |it| it.scan_key = Some(vec![1; MAX_KEY_BYTES + 2].into()),
        ];
        for extend_checkpoint in extensions {
            let mut checkpoint = largest.clone();
            extend_checkpoint(&mut checkpoint);
            assert!(checkpoint.to_string().parse::<Checkpoint>().is_err());
        }
    }

    #[test]
    fn checkpoint_of_another_cluster_is_refused() {
        let checkpoint = Checkpoint::new(ClusterId(0xabc), Timestamp(0x123));
        let target = checkpoint.validate_for_cluster(ClusterId(0xabc)).unwrap();
        assert_eq!(target.position, Timestamp(0x123).into());
        assert!(checkpoint.validate_for_cluster(ClusterId(1)).is_err());
    }

    #[test]
    fn digest_of_the_second_release_has_its_start_as_its_bound() {
        let text = format!("cp1-abc-1-123-v23-5-6-{:08x}", crc32fast::hash(b"abc-1-123-v23-5-6"));
        let digest = text.parse::<Checkpoint>().unwrap().get_digest().unwrap();
        assert_eq!([digest.from_ts, digest.bound_ts], [Timestamp(0x100); 2]);
        assert_eq!((digest.change_hash, digest.total_hash), (6, None));
    }

    #[test]
    fn checkpoint_of_the_first_release_has_an_unknown_timeline() {
        let text = format!("cp1-abc-0-123-{:08x}", crc32fast::hash(b"abc-0-123"));
        assert_eq!(text.parse(), Ok(Checkpoint::new(ClusterId(0xabc), Timestamp(0x123))));
    }
}
