//! Chooses the regions of a restored cluster. It has no I/O.

use itertools::Itertools;
use torpor_client::Key;

/// The changes that one region receives in addition to its chunk.
pub(super) const REGION_CHANGE_BYTES: u64 = 16 << 20;

/// Keeps the ascending `boundaries`, and adds one wherever the changes since the previous one would fill a
/// region. Each of `samples` is a changed key with the bytes that it stands for.
pub(super) fn choose_split_keys(boundaries: Vec<Key>, mut samples: Vec<(Key, u64)>) -> Vec<Key> {
    samples.sort_unstable();
    // The changes of one key mostly replace each other.
    samples.dedup_by(|left, right| left.0 == right.0);
    let boundaries = boundaries.into_iter().map(|key| (key, None));
    let samples = samples.into_iter().map(|(key, byte_count)| (key, Some(byte_count)));
    let (mut split_keys, mut change_bytes) = (Vec::new(), 0);
    for (key, byte_count) in boundaries.merge(samples) {
        if byte_count.is_none() || change_bytes >= REGION_CHANGE_BYTES {
            split_keys.push(key);
            change_bytes = 0;
        }
        change_bytes += byte_count.unwrap_or(0);
    }
    split_keys.dedup();
    split_keys
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_add_boundaries_unless_they_repeat_one_key() {
        let keys = ["a", "b", "c", "d", "m", "n", "x", "x", "x", "x"];
        let samples = keys.map(|key| (Key::from(key), REGION_CHANGE_BYTES / 2)).to_vec();
        let split_keys = choose_split_keys(vec!["m".into(), "w".into()], samples);
        assert_eq!(split_keys, ["c", "m", "w"]);
    }
}
