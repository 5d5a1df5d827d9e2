//! The snapshot of this crate's encodings.

use torpor_proto::expiry::Expiry;
use torpor_proto::txn::{Mutation, RecordedOutcome, RetryKey, TxnHeader};
use torpor_proto::{Key, RegionId, Timestamp, TxnId};

use crate::format::{
    encode_deletion_key, encode_region_key, encode_retry_key, encode_version_key,
    encode_version_start,
};
use crate::pack::{Pack, encode_pack_key, get_bucket};

#[test]
fn schema_is_frozen() {
    let (key, expiry) = (Key::from("a\0b"), Expiry { ttl_ms: 1, deadline_ms: 2 });
    let version_key = encode_version_key(&key, Timestamp(3));
    let retry_key = RetryKey { anchor_key: key.clone(), id: TxnId([4; 16]), first_try_ms: 5 };
    let mutations = [
        Mutation::Delete { key: key.clone() },
        Mutation::create_put(key.clone(), "value".into(), None),
        Mutation::create_put(key.clone(), "value".into(), Some(expiry)),
        Mutation::Expire { key },
    ];
    let version_starts =
        mutations.map(|mutation| encode_version_start(6, b"header", (&mutation).into()));
    let mut pack = Pack::default();
    pack.append_entry(b"key-1", b"first");
    pack.append_entry(b"key-2", b"second");
    torpor_schema::Schema::default()
        .add_type::<crate::marker::Marker>("marker file")
        .add_type::<crate::database::Summary>("summary")
        .add_type::<crate::scrubber::ScrubProgress>("scrub progress")
        .add_type::<crate::garbage::Sample>("garbage sample")
        .add_type::<Vec<crate::garbage::Probe>>("garbage probes")
        .add_type::<TxnHeader>("version header")
        .add_type::<(Timestamp, RecordedOutcome)>("retry record")
        .add_bytes("version key", &version_key)
        .add_bytes("version starts", version_starts.as_flattened())
        .add_bytes("expiry", &expiry.to_bytes())
        .add_bytes("deletion key", &encode_deletion_key(&version_key))
        .add_bytes("retry key", &encode_retry_key(&retry_key))
        .add_bytes("region key", &encode_region_key(RegionId(7)))
        .add_bytes("pack key", &encode_pack_key(get_bucket(1 << 20), 8, b"key"))
        .add_bytes("pack", pack.get_entries())
        .assert_snapshot("engine");
}
