//! The snapshot of this crate's encodings.

use crate::message::Message;
use crate::record::Record;

#[test]
fn schema_is_frozen() {
    torpor_schema::Schema::default()
        .add_type::<Message>("message")
        .add_type::<Record>("log record")
        .add_bytes("reset record", crate::RESET_RECORD)
        .add_bytes("repair record", crate::REPAIR_RECORD)
        .assert_snapshot("witness");
}
