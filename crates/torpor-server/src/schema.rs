//! The snapshot of this crate's encodings.

use torpor_proto::Timestamp;
use torpor_proto::codec::encode;
use torpor_proto::feed::{Shard, ShardBy};
use torpor_proto::inventory::{Inventory, KeptReplicas};
use torpor_proto::measured_size::MeasuredSize;
use torpor_proto::message::{DataSummary, NodeMessage};
use torpor_proto::placement::hash_split_keys;
use torpor_proto::request::{Reply, Request};
use torpor_proto::stamp::Stamp;

use crate::bootstrap::{BootstrapReply, BootstrapRequest};

#[test]
fn schema_is_frozen() {
    let mut frame = Vec::new();
    crate::frame::append_frame(&mut frame, &7_u8, b"messages");
    let measured = MeasuredSize::new(1, 2, Timestamp::from_physical_ms(3000));
    let mut summary = DataSummary { measured, deleted_key_count: 4, ..Default::default() };
    summary.add_deadline(5000);
    let shards = [ShardBy::Key, ShardBy::Transaction].map(|by| Shard { index: 1, count: 2, by });
    torpor_schema::Schema::default()
        .add_bytes("peer frame", &frame)
        .add_type::<(Stamp, NodeMessage)>("peer payload")
        .add_type::<(u64, Request)>("client request")
        .add_type::<(u64, Reply)>("client reply")
        .add_type::<BootstrapRequest>("bootstrap request")
        .add_type::<BootstrapReply>("bootstrap reply")
        .add_type::<Inventory>("export of a store")
        .add_type::<KeptReplicas>("rollback plan")
        .add_bytes("data summary", &encode(&summary))
        .add_bytes("shards", &encode(&shards))
        .add_bytes("hash of split keys", &hash_split_keys(["a", "b"]).to_be_bytes())
        .assert_snapshot("protocol");
}
