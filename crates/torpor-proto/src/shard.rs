//! How a named feed divides its changes among parallel consumers.

use serde::{Deserialize, Serialize};

/// Placement logs and checkpoints hold the mode in this bit of the shard count, so a count that was
/// stored without a mode reads as [`ShardBy::Transaction`].
const BY_KEY_FLAG: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum ShardBy {
    /// Each change goes to the shard of its key, so each key's changes stay in commit order.
    Key,
    /// Each transaction goes whole to the shard of its partition key. Two changes of one key are
    /// ordered only if their transactions have the same shard.
    Transaction,
}

impl ShardBy {
    pub(crate) fn encode_count(self, count: u32) -> u32 {
        if self == Self::Key { count | BY_KEY_FLAG } else { count }
    }

    pub(crate) fn decode_count(encoded: u32) -> (Self, u32) {
        let by = if encoded & BY_KEY_FLAG == 0 { Self::Transaction } else { Self::Key };
        (by, encoded & !BY_KEY_FLAG)
    }
}

/// The changes whose key, or whose transaction's partition key, has a CRC-32 of `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
pub struct Shard {
    pub index: u32,
    pub count: u32,
    pub by: ShardBy,
}

impl Shard {
    pub const ALL: Self = Self { index: 0, count: 1, by: ShardBy::Transaction };
    pub const NONE: Self = Self { index: 1, ..Self::ALL };

    /// Calls only the function that the mode needs, since each can cost a lookup or an allocation.
    pub fn contains_change<K: AsRef<[u8]>>(
        self,
        get_key: impl FnOnce() -> K,
        get_partition_hash: impl FnOnce() -> u32,
    ) -> bool {
        self.contains_hash(match self.by {
            ShardBy::Key => crc32fast::hash(get_key().as_ref()),
            ShardBy::Transaction => get_partition_hash(),
        })
    }

    pub fn may_contain_txn(self, partition_hash: u32) -> bool {
        self.by == ShardBy::Key || self.contains_hash(partition_hash)
    }

    fn contains_hash(self, hash: u32) -> bool {
        hash.checked_rem(self.count) == Some(self.index)
    }
}

impl Default for Shard {
    fn default() -> Self {
        Self::ALL
    }
}

impl From<Shard> for (u32, u32) {
    fn from(Shard { index, count, by }: Shard) -> Self {
        (index, by.encode_count(count))
    }
}

impl From<(u32, u32)> for Shard {
    fn from((index, encoded_count): (u32, u32)) -> Self {
        let (by, count) = ShardBy::decode_count(encoded_count);
        Self { index, count, by }
    }
}
