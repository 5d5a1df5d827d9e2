//! The snapshot of this crate's encodings.

use crate::Stream;
use crate::batch::{BatchBuilder, Header, Location};
use crate::manifest::Manifest;

#[test]
fn schema_is_frozen() {
    let (mut batch, location) = (BatchBuilder::new(), Location { salt: 7, offset: 32 });
    batch.append(Stream::Data, b"data");
    batch.append(Stream::Witness, b"witness");
    torpor_schema::Schema::default()
        .add_type::<Manifest>("manifest")
        .add_bytes("batch", batch.finish(location))
        .add_bytes("sync marker", &Header::encode_sync_marker(location))
        .assert_snapshot("log");
}
