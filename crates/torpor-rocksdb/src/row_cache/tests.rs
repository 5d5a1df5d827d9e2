use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_proto::expiry::Expiry;

use super::*;

const CACHE_BYTES: usize = 256 << 10;

fn create_version(commit_ts: u64, value_bytes: usize) -> Version {
    let value = Some(vec![commit_ts as u8; value_bytes].into());
    Version { commit_ts: Timestamp(commit_ts), value, expiry: None }
}

fn write_version(cache: &RowCache, key: &[u8], version: &Version, is_bulk: bool) {
    cache.record_writes([WrittenRow { key, version: version.as_ref(), is_bulk }].into_iter());
}

/// Returns whether the read was a hit.
fn read_key(cache: &RowCache, key: &[u8]) -> bool {
    let fill_row = |permit| cache.fill_row(permit, key, Some(&create_version(1, 300)));
    cache.get_newest(key).map_err(fill_row).is_ok()
}

#[test]
fn write_between_miss_and_fill_prevents_the_fill() {
    // The first write is not above the bucket's bound, and the value of the second is too large to cache.
    for version in [create_version(1, 10), create_version(2, 10_000)] {
        let cache = RowCache::new(CACHE_BYTES, Timestamp(1));
        let permit = cache.get_newest(b"a").unwrap_err();
        write_version(&cache, b"a", &version, false);
        cache.fill_row(permit, b"a", None);
        assert!(cache.get_newest(b"a").is_err());
    }
}

#[test]
fn rows_that_are_used_once_do_not_evict_rows_that_are_used_again() {
    let uses: [fn(&RowCache, u64); 3] = [
        |cache, index| assert!(!read_key(cache, &index.to_be_bytes())),
        |cache, index| {
            write_version(cache, &index.to_be_bytes(), &create_version(index, 300), false)
        },
        |cache, index| {
            write_version(cache, &index.to_be_bytes(), &create_version(index, 300), true)
        },
    ];
    let measure_hit_count = |use_key: fn(&RowCache, u64)| {
        let cache = RowCache::new(CACHE_BYTES, Timestamp(1));
        let count_hits = || (0..200_u32).filter(|it| read_key(&cache, &it.to_be_bytes())).count();
        (2..2000).for_each(|index| use_key(&cache, index));
        assert_eq!(count_hits(), 0);
        count_hits();
        (2000..20_000).for_each(|index| use_key(&cache, index));
        count_hits()
    };
    for use_key in uses {
        // Each cache has its own random hash function, which decides the collisions.
        let mut hit_counts = [use_key; 5].map(measure_hit_count);
        hit_counts.sort_unstable();
        assert!(hit_counts[2] >= 190, "the median of the hit counts {hit_counts:?} is too low");
    }
}

#[test]
fn row_that_is_read_outlasts_many_turns_of_the_ring() {
    let cache = RowCache::new(CACHE_BYTES, Timestamp(1));
    read_key(&cache, b"read");
    for commit_ts in 2..10_000 {
        // The large value leaves the cache, so each fill needs new space.
        write_version(&cache, b"written", &create_version(commit_ts, 10_000), false);
        read_key(&cache, b"written");
        assert!(commit_ts % 100 != 0 || read_key(&cache, b"read"), "commit_ts is {commit_ts}");
    }
}

#[test]
fn overwrites_of_one_row_evict_no_other() {
    let cache = RowCache::new(CACHE_BYTES, Timestamp(1));
    read_key(&cache, b"read");
    for commit_ts in 2..10_000 {
        write_version(&cache, b"written", &create_version(commit_ts, 300), false);
    }
    assert!(read_key(&cache, b"read"));
}

#[test]
fn each_hit_is_the_newest_version_also_when_the_positions_restart() {
    for (seed, start_position) in [(0, 0), (1, MAX_POSITION - (1 << 20))] {
        let (cache, mut rng) =
            (RowCache::new(32 << 10, Timestamp(0)), SmallRng::seed_from_u64(seed));
        if start_position > 0 {
            cache.shards[0].0.lock().rings.iter_mut().for_each(|ring| ring.skip_to(start_position));
        }
        let (mut newest, mut hit_count) = (BTreeMap::<[u8; 1], Version>::new(), 0);
        for step in 100..200_000 {
            let key = [rng.random::<u8>() >> rng.random_range(0..6)];
            match rng.random_range(0..20) {
                0..8 => {
                    let max_bytes = if rng.random_ratio(1, 10) { 2500 } else { 200 };
                    let commit_ts = (step - rng.random_range(0..50)) << 20 | step;
                    let mut version = create_version(commit_ts, rng.random_range(0..max_bytes));
                    version.value.take_if(|_| step % 7 == 0);
                    version.expiry =
                        (step % 3 == 0).then_some(Expiry { ttl_ms: 1, deadline_ms: step });
                    write_version(&cache, &key, &version, rng.random_ratio(1, 4));
                    if newest.get(&key).is_none_or(|it| it.commit_ts < version.commit_ts) {
                        newest.insert(key, version);
                    }
                }
                8 => {
                    newest.remove(&key);
                    cache.remove_row(&key);
                }
                9..14 => match cache.get_newest(&key) {
                    Ok(version) => assert_eq!(version.as_ref(), newest.get(&key)),
                    Err(permit) => cache.fill_row(permit, &key, newest.get(&key)),
                },
                _ => {
                    let keys = [key, [rng.random()]];
                    cache.visit_rows(&[&keys[0], &keys[1]], &mut |index, version| {
                        assert_eq!(version, newest.get(&keys[index]).map(Version::as_ref));
                        hit_count += 1;
                    });
                }
            }
        }
        assert!(hit_count > 20_000, "hit_count is {hit_count}");
    }
}
