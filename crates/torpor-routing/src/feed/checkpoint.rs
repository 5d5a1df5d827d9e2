//! The position from which a feed resumes.

use std::fmt;
use std::str::FromStr;

use torpor_proto::{ClusterId, Error, Timestamp};

const FORMAT_PREFIX: &str = "cp1-";

/// A resolved timestamp of one cluster. Its text form is opaque, and has a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub cluster: ClusterId,
    /// Counts the cluster's restores from a backup, each of which starts a new history.
    pub restore_generation: u32,
    pub timestamp: Timestamp,
}

impl Checkpoint {
    /// Returns the timestamp, if the checkpoint belongs to the history of `cluster`.
    pub fn validate_for_cluster(self, cluster: ClusterId) -> Result<Timestamp, Error> {
        if (self.cluster, self.restore_generation) != (cluster, 0) {
            return Err(Error::InvalidArgument(format!(
                "the checkpoint is from cluster {} at restore generation {}, but this is cluster \
                 {cluster} at restore generation 0; check the endpoints, or start a new feed",
                self.cluster, self.restore_generation
            )));
        }
        Ok(self.timestamp)
    }

    fn parse_fields(text: &str) -> Option<Self> {
        let mut fields = text.strip_prefix(FORMAT_PREFIX)?.split('-');
        let mut parse_field = || u64::from_str_radix(fields.next()?, 16).ok();
        Some(Self {
            cluster: ClusterId(parse_field()?),
            restore_generation: parse_field()?.try_into().ok()?,
            timestamp: Timestamp(parse_field()?),
        })
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, restore_generation, timestamp } = self;
        let fields = format!("{:x}-{restore_generation:x}-{:x}", cluster.0, timestamp.0);
        write!(formatter, "{FORMAT_PREFIX}{fields}-{:08x}", crc32fast::hash(fields.as_bytes()))
    }
}

impl FromStr for Checkpoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let normalized = text.trim().to_ascii_lowercase();
        let checkpoint = Self::parse_fields(&normalized);
        checkpoint.filter(|checkpoint| checkpoint.to_string() == normalized).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "{text:?} is not a checkpoint, or is incomplete; copy one from a resolved event"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHECKPOINT: Checkpoint = Checkpoint {
        cluster: ClusterId(0xabc),
        restore_generation: 0,
        timestamp: Timestamp(0x123),
    };

    #[test]
    fn text_form_round_trips_with_surrounding_whitespace() {
        assert_eq!(format!(" {CHECKPOINT}\r\n").parse(), Ok(CHECKPOINT));
    }

    #[test]
    fn truncated_or_altered_text_is_refused() {
        let text = CHECKPOINT.to_string();
        assert!((0..text.len()).all(|length| text[..length].parse::<Checkpoint>().is_err()));
        assert!(text.replace("-123-", "-124-").parse::<Checkpoint>().is_err());
    }

    #[test]
    fn checkpoint_of_another_history_is_refused() {
        assert_eq!(CHECKPOINT.validate_for_cluster(ClusterId(0xabc)), Ok(Timestamp(0x123)));
        assert!(CHECKPOINT.validate_for_cluster(ClusterId(1)).is_err());
        let restored = Checkpoint { restore_generation: 1, ..CHECKPOINT };
        assert!(restored.validate_for_cluster(ClusterId(0xabc)).is_err());
    }
}
