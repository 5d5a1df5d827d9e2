//! Divides the free space of one file system between new data, deletions and the store's own needs.

use torpor_files::Volume;
use torpor_proto::check::DiskState;
use torpor_rocksdb::SpaceUse;

const MIB: u64 = 1 << 20;
/// Enough for a start, for elections and for some deletions.
const MIN_RESERVE_BYTES: u64 = 4 * MIB;
/// The limit for a store whose data is too small a part of its disk for a deletion to free that disk.
const SMALL_STORE_RESERVE_BYTES: u64 = 64 * MIB;
/// Bounds the space for the writes that leaders admit before they learn of a disk's new state.
const MAX_SLACK_BYTES: u64 = 256 * MIB;
/// A flush stores a deletion's key in three families, and its collection writes three tombstones.
const KEY_COPY_COUNT: u64 = 3;
/// With less, no checkpoint can be expected to finish.
const MIN_AVAILABLE_BYTES: u64 = MIB;

#[derive(Clone, Copy, Debug, Default)]
pub struct SpaceBudget {
    /// The size of the whole reserve. One half is for deletions, and the other
    /// for the compaction that frees their rows.
    pub reserve_bytes: u64,
    /// The reserve shrinks to keep this available. Another program can take it, so it is 0 without work.
    pub working_bytes: u64,
    /// Writes that add data are refused below this.
    spare_bytes: u64,
    /// What the accepted writes will still take, before a collection frees anything.
    pending_bytes: u64,
}

impl SpaceBudget {
    /// For a start, whose recovery may need all of the existing reserve.
    pub fn for_start(Volume { reserve_bytes, .. }: Volume) -> Self {
        Self { reserve_bytes, working_bytes: reserve_bytes, ..Self::default() }
    }

    /// For a directory whose writes are small, or are counted in another one's budget.
    pub fn for_metadata(volume: Volume) -> Self {
        Self {
            reserve_bytes: MIN_RESERVE_BYTES.min(volume.get_total_bytes() / 4),
            ..Self::default()
        }
    }

    /// For a file system with the log and without the engine.
    pub fn for_log(volume: Volume, log_bytes: u64) -> Self {
        let total_bytes = volume.get_total_bytes();
        Self {
            reserve_bytes: (4 * MIN_RESERVE_BYTES).min(total_bytes / 4),
            working_bytes: 0,
            spare_bytes: (2 * MAX_SLACK_BYTES).min(total_bytes / 2),
            pending_bytes: log_bytes.min(MAX_SLACK_BYTES),
        }
    }

    pub fn for_engine(volume: Volume, engine: SpaceUse, log_bytes: u64, memory_bytes: u64) -> Self {
        let data_bytes = engine.table_bytes + engine.buffered_bytes;
        let max_reserve_bytes = match data_bytes < volume.get_total_bytes() / 32 {
            true => SMALL_STORE_RESERVE_BYTES.min(2 * engine.compaction_bytes),
            false => 2 * engine.compaction_bytes,
        };
        let reserve_bytes = (data_bytes + MIN_RESERVE_BYTES).next_multiple_of(MIN_RESERVE_BYTES);
        let reserve_bytes = reserve_bytes.min(max_reserve_bytes).min(volume.get_total_bytes() / 4);
        let copied_bytes = KEY_COPY_COUNT * (engine.buffered_bytes + engine.deletion_bytes);
        Self {
            reserve_bytes,
            working_bytes: if engine.is_writing { reserve_bytes } else { 0 },
            spare_bytes: log_bytes + memory_bytes.min(data_bytes).max(reserve_bytes / 2 * 3),
            pending_bytes: copied_bytes
                .min(engine.buffered_bytes + MAX_SLACK_BYTES.max(reserve_bytes / 2)),
        }
    }

    /// Returns the part of the reserve that only a write without space releases.
    fn get_emergency_bytes(self) -> u64 {
        (self.reserve_bytes / 16 + MIB).min(self.reserve_bytes / 2)
    }

    /// Returns what the store can use without the emergency part.
    pub fn get_usable_bytes(self, volume: Volume) -> u64 {
        (volume.available_bytes + volume.reserve_bytes).saturating_sub(self.get_emergency_bytes())
    }

    /// Returns what the store can add before its state is [`DiskState::Full`].
    pub fn get_free_bytes(self, volume: Volume) -> u64 {
        self.get_usable_bytes(volume).saturating_sub(self.spare_bytes)
    }

    /// Returns the size of the reserve file.
    pub fn get_file_bytes(self, volume: Volume) -> u64 {
        let free_bytes = volume.available_bytes + volume.reserve_bytes;
        // Growth does not take back what a waiting write has just released.
        let max_bytes = free_bytes.saturating_sub(MIN_AVAILABLE_BYTES).max(volume.reserve_bytes);
        let file_bytes =
            free_bytes.saturating_sub(self.working_bytes).max(self.get_emergency_bytes());
        file_bytes.min(max_bytes).min(self.reserve_bytes)
    }

    pub fn get_state(self, volume: Volume) -> DiskState {
        let usable_bytes = self.get_usable_bytes(volume);
        // Nothing else frees a disk, so deletions always get a share of it.
        let deletion_bytes =
            usable_bytes.saturating_sub(self.reserve_bytes / 2).max(usable_bytes / 4);
        if usable_bytes < MIN_AVAILABLE_BYTES {
            DiskState::OutOfSpace
        } else if self.pending_bytes > deletion_bytes {
            DiskState::Exhausted
        } else if usable_bytes < self.spare_bytes {
            DiskState::Full
        } else {
            DiskState::Normal
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_admits_deletions_and_keeps_a_compaction_after_the_last_byte_is_taken() {
        for (total_bytes, compaction_bytes) in [(120 * MIB, 12 * MIB), (1 << 40, 1600 * MIB)] {
            let table_bytes = total_bytes / 3;
            let engine = SpaceUse { table_bytes, compaction_bytes, ..SpaceUse::default() };
            let mut volume = Volume {
                device: 0,
                used_bytes: total_bytes,
                available_bytes: 0,
                privileged_bytes: 0,
                reserve_bytes: 0,
            };
            let create_budget = move |engine| SpaceBudget::for_engine(volume, engine, 0, 256 * MIB);
            let budget = create_budget(engine);
            assert_eq!(budget.get_state(volume), DiskState::OutOfSpace);

            volume.reserve_bytes = budget.reserve_bytes;
            assert_eq!(budget.get_state(volume), DiskState::Full);
            assert_eq!(budget.get_file_bytes(volume), budget.reserve_bytes);
            let file_bytes =
                create_budget(SpaceUse { is_writing: true, ..engine }).get_file_bytes(volume);
            assert!(file_bytes > 0 && volume.reserve_bytes - file_bytes > compaction_bytes);
            let budget = create_budget(SpaceUse { deletion_bytes: compaction_bytes / 3, ..engine });
            assert_eq!(budget.get_state(volume), DiskState::Exhausted);
        }
    }
}
