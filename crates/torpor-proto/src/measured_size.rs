//! A region's size at its latest measurement.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The sizes saturate, as the directory's do. It is encoded as one variable-length integer, whose low 64
/// bits are the size of the newest versions. Release 0.2.0 stored only those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct MeasuredSize {
    live_bytes: u32,
    history_bytes: u32,
    /// The Unix time of [`Self::get_history_end_ts`].
    history_end_s: u32,
}

pub fn saturate_to_u32(number: u64) -> u32 {
    number.try_into().unwrap_or(u32::MAX)
}

impl MeasuredSize {
    /// `history_bytes` are those of the deletions, and of the versions that were replaced up to `newest_ts`.
    pub fn new(live_bytes: u64, history_bytes: u64, newest_ts: Timestamp) -> Self {
        let end_s = if history_bytes > 0 { newest_ts.physical_ms() / 1000 + 1 } else { 0 };
        let [live_bytes, history_bytes, history_end_s] =
            [live_bytes, history_bytes, end_s].map(saturate_to_u32);
        Self { live_bytes, history_bytes, history_end_s }
    }

    pub fn add_live_bytes(&mut self, byte_count: u32) {
        self.live_bytes = self.live_bytes.saturating_add(byte_count);
    }

    pub fn get_live_bytes(self) -> u64 {
        self.live_bytes.into()
    }

    /// Returns the GC safe point from which none of the measured history is retained.
    pub fn get_history_end_ts(self) -> Timestamp {
        Timestamp::from_physical_ms(u64::from(self.history_end_s) * 1000)
    }

    /// Returns an upper bound of the measured history that the GC safe point `history_ts` retains.
    pub fn get_history_bytes(self, history_ts: Timestamp) -> u64 {
        if history_ts < self.get_history_end_ts() { self.history_bytes.into() } else { 0 }
    }
}

impl From<u128> for MeasuredSize {
    fn from(bits: u128) -> Self {
        let (history_bytes, history_end_s) = ((bits >> 64) as u32, (bits >> 96) as u32);
        Self { live_bytes: saturate_to_u32(bits as u64), history_bytes, history_end_s }
    }
}

impl From<MeasuredSize> for u128 {
    fn from(size: MeasuredSize) -> Self {
        Self::from(size.live_bytes)
            | Self::from(size.history_bytes) << 64
            | Self::from(size.history_end_s) << 96
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use crate::message::DataSummary;

    #[test]
    fn summary_of_release_0_2_0_decodes_without_history() {
        let encoded = codec::encode(&(Timestamp(2), Timestamp(1), 5000_u64, 70_u64, u64::MAX));
        let summary: DataSummary = codec::decode(&encoded).unwrap();
        assert_eq!(summary.measured, MeasuredSize::new(5000, 0, Timestamp(2)));
        assert_eq!((summary.written_bytes, summary.deleted_key_count), (70, u32::MAX));
    }

    #[test]
    fn history_counts_until_the_point_passes_its_newest_version() {
        let size = MeasuredSize::new(10, 20, Timestamp::from_physical_ms(5500));
        assert_eq!(codec::decode::<MeasuredSize>(&codec::encode(&size)).unwrap(), size);
        let get_bytes = |time_ms| size.get_history_bytes(Timestamp::from_physical_ms(time_ms));
        assert_eq!([0, 5500, 6000].map(get_bytes), [20, 20, 0]);
    }
}
