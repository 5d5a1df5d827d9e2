//! Stands in for the large values of a store's `Feed` call, until they are about to be sent.
//!
//! A message begins with its length, and one transaction's can have 63 MiB. So that a slow reader pins
//! none of that, the call reads such a value twice, and meanwhile keeps only a *placeholder* of the
//! same length. Both reads are of one snapshot.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::{Arc, LazyLock};

use rustc_hash::FxBuildHasher;
use torpor_proto::limits::MAX_VALUE_BYTES;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Key, Value};

/// The smaller values of one transaction have at most 2.5 MiB.
const MIN_PLACEHOLDER_BYTES: usize = 256;
const OFFSET_COUNT: usize = 1 << 20;

/// Every placeholder is a slice of this allocation, and no other value is. Its offset is a hash of
/// the value that it replaces.
static PLACEHOLDER_SOURCE: LazyLock<Value> =
    LazyLock::new(|| vec![0; OFFSET_COUNT + MAX_VALUE_BYTES].into());

fn compute_offset(value: &Value) -> usize {
    FxBuildHasher.hash_one(value) as usize % OFFSET_COUNT
}

fn is_replaceable(value: &Value) -> bool {
    (MIN_PLACEHOLDER_BYTES..=MAX_VALUE_BYTES).contains(&value.len()) && !is_placeholder(value)
}

fn list_values(write: &CommittedWrite) -> impl Iterator<Item = &Value> {
    let old_values = write.old_values.iter().map(|(_, value)| value);
    write.mutations.iter().filter_map(Mutation::value).chain(old_values)
}

pub(crate) fn replace_with_placeholder(value: &mut Value) {
    if is_replaceable(value) {
        let offset = compute_offset(value);
        *value = PLACEHOLDER_SOURCE.slice(offset..offset + value.len());
    }
}

pub fn is_placeholder(value: &Value) -> bool {
    !value.is_empty() && PLACEHOLDER_SOURCE.as_ptr_range().contains(&value.as_ptr())
}

/// Returns whether `value` has the length and the hash of the value that `placeholder` replaces.
pub fn matches_placeholder(value: &Value, placeholder: &Value) -> bool {
    value.len() == placeholder.len()
        && PLACEHOLDER_SOURCE[compute_offset(value)..].as_ptr() == placeholder.as_ptr()
}

/// Hashes a value and its placeholder alike.
pub fn hash_value(value: &Value, hasher: &mut impl Hasher) {
    if is_placeholder(value) {
        (value.len(), value.as_ptr().addr() - PLACEHOLDER_SOURCE.as_ptr().addr()).hash(hasher);
    } else if value.len() >= MIN_PLACEHOLDER_BYTES {
        (value.len(), compute_offset(value)).hash(hasher);
    } else {
        value.hash(hasher);
    }
}

/// Returns the part of [`CommittedWrite::count_bytes`] that takes no memory.
pub(crate) fn count_placeholder_bytes(write: &CommittedWrite) -> usize {
    list_values(write).filter(|value| is_placeholder(value)).map(Value::len).sum()
}

/// Replaces the values and the old values of each write that exceeds `max_bytes`. A write without a
/// replaceable value is not copied, since other calls can share it.
pub(crate) fn defer_large_writes<'a>(
    writes: impl Iterator<Item = &'a mut Arc<CommittedWrite>>,
    max_bytes: usize,
) {
    let large_writes = writes.filter(|write| write.count_bytes() > max_bytes);
    for write in large_writes.filter(|it| list_values(it).any(is_replaceable)).map(Arc::make_mut) {
        let puts = write.mutations.iter_mut().filter_map(|mutation| match mutation {
            Mutation::Put { key, value } | Mutation::ExpiringPut { key, value, .. } => {
                Some((key, value))
            }
            Mutation::Delete { .. } | Mutation::Add { .. } | Mutation::Expire { .. } => None,
        });
        for (key, value) in puts.chain(write.old_values.iter_mut().map(|(key, value)| (key, value)))
        {
            // A key can be a slice of the log entry that holds the values.
            *key = Key::copy_from_slice(key);
            replace_with_placeholder(value);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placeholder_does_not_match_another_value_of_its_length() {
        let [original, other] = [1, 2].map(|byte| Value::from(vec![byte; MAX_VALUE_BYTES]));
        let mut placeholder = original.clone();
        (0..2).for_each(|_| replace_with_placeholder(&mut placeholder));
        assert!(is_placeholder(&placeholder) && !is_placeholder(&original));
        assert!(matches_placeholder(&original, &placeholder));
        assert!(!matches_placeholder(&other, &placeholder));
    }
}
