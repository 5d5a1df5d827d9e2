//! The latest operator request for each subject. It is replicated, so that a paused command which
//! resumes under another leader still learns that it is superseded.

use std::collections::VecDeque;
use std::mem::discriminant;

use serde::{Deserialize, Serialize};
use torpor_proto::operator::Setting;
use torpor_proto::{Key, NodeId, RegionId, Timestamp};

const MAX_RECORDS: usize = 4096;

/// The state in which a request leaves one subject.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Goal {
    Store { store: NodeId, is_active: bool },
    Boundary { key: Key, is_present: bool },
    Replica { region: RegionId, zone: String, store: NodeId },
    Leader { region: RegionId, store: NodeId },
    Setting(Setting),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RequestRecord {
    pub issued_ts: Timestamp,
    pub goal: Goal,
}

/// The oldest record first.
#[derive(Default)]
pub(crate) struct RequestLog(VecDeque<RequestRecord>);

impl Goal {
    fn has_same_subject(&self, other: &Self) -> bool {
        use Goal::*;
        match (self, other) {
            (Store { store, .. }, Store { store: other, .. }) => store == other,
            (Boundary { key, .. }, Boundary { key: other, .. }) => key == other,
            (Replica { region, zone, .. }, Replica { region: other, zone: other_zone, .. }) => {
                (region, zone) == (other, other_zone)
            }
            (Leader { region, .. }, Leader { region: other, .. }) => region == other,
            (Setting(setting), Setting(other)) => discriminant(setting) == discriminant(other),
            _ => false,
        }
    }
}

impl RequestLog {
    pub fn add_record(&mut self, record: RequestRecord) {
        self.0.retain(|other| !other.goal.has_same_subject(&record.goal));
        if self.0.len() == MAX_RECORDS {
            self.0.pop_front();
        }
        self.0.push_back(record);
    }

    pub fn find_latest(&self, goal: &Goal) -> Option<&RequestRecord> {
        self.0.iter().find(|record| record.goal.has_same_subject(goal))
    }

    /// Returns whether the record of a request after `issued_ts` may have been dropped.
    pub fn is_truncated_after(&self, issued_ts: Timestamp) -> bool {
        self.0.len() == MAX_RECORDS && issued_ts < self.0[0].issued_ts
    }

    pub fn list_records(&self) -> impl Iterator<Item = &RequestRecord> {
        self.0.iter()
    }
}
