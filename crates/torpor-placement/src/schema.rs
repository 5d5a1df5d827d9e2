//! The snapshot of this crate's encodings.

use crate::log::Record;
use crate::message::Envelope;
use crate::state::{Chunk, Command};

#[test]
fn schema_is_frozen() {
    torpor_schema::Schema::default()
        .add_type::<Envelope>("member message")
        .add_type::<Record>("log record")
        .add_bytes("first log record", &Record::Genesis.encode())
        .add_type::<Command>("log entry")
        .add_type::<Chunk>("image chunk")
        .assert_snapshot("placement");
}
