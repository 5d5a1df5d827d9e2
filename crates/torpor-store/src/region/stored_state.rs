//! The encoding of a region's state, which has `gap_end_secs` in bits of the summary that release 0.3.0 ignores.

use std::borrow::Cow;

use serde::{Deserialize, Serialize, Serializer};
use thin_vec::ThinVec;
use torpor_proto::Epoch;
use torpor_proto::message::StoredSummary;
use torpor_proto::region::RegionDescriptor;

use super::{Lock, MergeState, RegionState};

#[derive(Serialize, Deserialize)]
#[serde(rename = "RegionState")]
pub(super) struct StoredState<'a> {
    descriptor: Cow<'a, RegionDescriptor>,
    range_epoch: Epoch,
    summary: StoredSummary,
    merge: Cow<'a, Option<Box<MergeState>>>,
    locks: Cow<'a, ThinVec<Lock>>,
}

impl Serialize for RegionState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = StoredState {
            descriptor: Cow::Borrowed(&self.descriptor),
            range_epoch: self.range_epoch,
            summary: StoredSummary::from(self.summary).with_gap_end(self.gap_end_secs),
            merge: Cow::Borrowed(&self.merge),
            locks: Cow::Borrowed(&self.locks),
        };
        stored.serialize(serializer)
    }
}

impl From<StoredState<'_>> for RegionState {
    fn from(stored: StoredState<'_>) -> Self {
        Self {
            descriptor: stored.descriptor.into_owned(),
            range_epoch: stored.range_epoch,
            gap_end_secs: stored.summary.get_gap_end_secs(),
            summary: stored.summary.into(),
            merge: stored.merge.into_owned(),
            locks: stored.locks.into_owned(),
        }
    }
}
