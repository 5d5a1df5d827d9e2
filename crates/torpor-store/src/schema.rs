//! The snapshot of this crate's encodings.

use torpor_proto::Epoch;
use torpor_raft::AppliedEntries;

use crate::region::{Command, Lock, LogItem, RegionState, StoredRegion};

#[test]
fn schema_is_frozen() {
    torpor_schema::Schema::default()
        .add_type::<Vec<LogItem>>("log record")
        .add_type::<StoredRegion>("checkpoint record")
        .add_type::<(Epoch, Command)>("log entry")
        .add_type::<AppliedEntries>("log page")
        .add_type::<RegionState>("state in a snapshot offer")
        .add_type::<Vec<Lock>>("lock chunk")
        .assert_snapshot("store");
}
