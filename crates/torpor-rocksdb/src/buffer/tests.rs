//! Compares buffers of many partitions and leaves with a sorted map.

use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_proto::txn::{CommittedWrite, Mutation};

use super::tree::Tree;
use super::*;
use crate::format::{VERSION_SPACE, decode_version, encode_version_key, get_row_prefix};

const MAX_TS: u64 = 3000;

/// A few rows get thousands of versions, and most get one.
fn generate_key(rng: &mut SmallRng) -> [u8; 2] {
    (rng.random::<u16>() >> rng.random_range(0..20).min(15)).to_be_bytes()
}

fn get_user_value(entry: Entry) -> (Vec<u8>, u8) {
    let version = decode_version(entry.get_key(), entry.get_value()).unwrap();
    (entry.get_key().to_vec(), version.value.unwrap()[0])
}

fn compare_reads(buffer: &WriteBuffer, model: &BTreeMap<Vec<u8>, u8>, rng: &mut SmallRng) {
    let read_ts = Timestamp(rng.random_range(0..=MAX_TS));
    let key = encode_version_key(&generate_key(rng), read_ts);
    let first = model.range(key.to_vec()..).next().map(|(key, value)| (key.clone(), *value));
    let expected = first.filter(|it| it.0.starts_with(get_row_prefix(&key)));
    assert_eq!(buffer.find_version(&key).map(get_user_value), expected);

    let start = u16::from_be_bytes(generate_key(rng));
    let [start, end] = [start, start.saturating_add(1 << rng.random_range(0..12))];
    let range = KeyRange::new(start.to_be_bytes().to_vec(), end.to_be_bytes().to_vec());
    let (bounds, is_reverse) = (Bounds::from_range(VERSION_SPACE, &range), rng.random());
    let versions = model.range(bounds.start.to_vec()..bounds.end.to_vec());
    let mut versions = Vec::from_iter(versions.map(|(key, value)| (key.clone(), *value)));
    let is_visible = |it: &&(Vec<u8>, u8)| crate::format::get_commit_ts(&it.0) <= read_ts;
    let rows = versions.chunk_by(|left, right| get_row_prefix(&left.0) == get_row_prefix(&right.0));
    let mut rows = rows.map(|row| row.iter().find(is_visible).cloned()).collect_vec();
    if is_reverse {
        versions.reverse();
        rows.reverse();
    }
    let mut entries = buffer.iterate_entries(&bounds, is_reverse);
    if rng.random() {
        assert!(entries.map(get_user_value).eq(versions), "{range:?}");
    } else {
        let actual = std::iter::from_fn(|| entries.take_row(read_ts));
        assert!(actual.map(|row| row.map(get_user_value)).eq(rows), "{range:?}");
    }
}

#[test]
fn reads_match_a_sorted_map() {
    let (mut buffer, mut rng) = (WriteBuffer::new(1), SmallRng::seed_from_u64(0));
    for steps_per_read in [10, 300, 30] {
        let mut model = BTreeMap::new();
        for step in 0..20_000 {
            let (key, commit_ts) = (generate_key(&mut rng), Timestamp(rng.random_range(1..MAX_TS)));
            let put = Mutation::Put { key: key.to_vec().into(), value: vec![step as u8].into() };
            let writes = vec![CommittedWrite::new(commit_ts, Default::default(), vec![put]).into()];
            buffer.insert_batch(&mut WriteBatch { writes, ..WriteBatch::default() });
            model.insert(encode_version_key(&key, commit_ts).to_vec(), step as u8);
            if step % steps_per_read == 0 {
                compare_reads(&buffer, &model, &mut rng);
            }
        }
        let successor = buffer.create_successor();
        assert!(buffer.iterate_space(VERSION_SPACE, 0).map(get_user_value).eq(model));
        buffer = successor;
    }
}

#[test]
fn lookup_distinguishes_rows_with_equal_hashes() {
    let keys = [(b"a", 1), (b"b", 2), (b"a", 5), (b"c", 5)];
    let keys = keys.map(|(key, commit_ts)| encode_version_key(key, Timestamp(commit_ts)));
    let [old, other, target, absent] = keys.each_ref().map(|key| Entry::new(key, key.len(), |_| 7));
    let mut tree = Tree::default();
    [old, other].into_iter().for_each(|entry| tree.insert_entry(entry));
    assert_eq!(tree.find_in_row(&target).map(|entry| entry.get_key()), Some(old.get_key()));
    assert!(tree.find_in_row(&absent).is_none());
}

#[test]
fn repeated_version_does_not_grow_the_tree() {
    let (key, mut tree) = (encode_version_key(b"a", Timestamp(1)), Tree::default());
    (0..5000).for_each(|_| tree.insert_entry(Entry::new(&key, key.len(), |_| 7)));
    assert!(tree.iterate_unsorted().count() < 1000);
}
