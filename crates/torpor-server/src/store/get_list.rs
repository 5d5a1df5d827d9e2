//! The gets of one client message for one worker. They stay in their wire format, and the worker reads them in place.

use std::cell::Cell;
use std::sync::Arc;

use torpor_api::direct::{GetEntry, decode_get};
use torpor_proto::MonotonicTime;
use torpor_proto::batch::WorkerInterval;
use torpor_proto::limits::MAX_KEY_BYTES;

use crate::grpc::ReplyQueue;

/// A worker's batch takes whole lists, so this bounds how far it exceeds its limit.
const MAX_LIST_LENGTH: usize = 64;

thread_local! {
    /// Emptied by the thread's previous message, and probably still in the CPU's cache.
    static SPARE_SORTER: Cell<GetSorter> = Cell::default();
}

pub struct GetList {
    pub queue: Arc<ReplyQueue>,
    pub received_at: MonotonicTime,
    pub entries: GetEntries,
}

#[derive(Clone)]
pub struct GetEntries {
    bytes: Arc<[u8]>,
    count: usize,
}

impl GetEntries {
    pub fn count_gets(&self) -> usize {
        self.count
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// `offset` comes from [`Self::iter`].
    #[inline]
    pub fn get_entry(&self, offset: usize) -> GetEntry<'_> {
        decode_get(&self.bytes[offset..]).expect("the entry has been decoded before")
    }

    /// Yields each get with its offset.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, GetEntry<'_>)> {
        (0..self.count).scan(0, |next_offset, _| {
            let (offset, entry) = (*next_offset, self.get_entry(*next_offset));
            *next_offset += entry.bytes.len();
            Some((offset, entry))
        })
    }
}

/// Divides the gets of one message among the workers.
#[derive(Default)]
pub struct GetSorter {
    /// For each worker, the bytes and the number of its latest gets.
    open_lists: Vec<(Vec<u8>, usize)>,
    /// Each with its worker's index.
    closed_lists: Vec<(usize, GetEntries)>,
    get_count: usize,
    byte_count: usize,
}

impl GetSorter {
    /// Without a worker, it takes no get.
    pub fn new(worker_count: usize) -> Self {
        let mut sorter = SPARE_SORTER.take();
        sorter.open_lists.resize_with(worker_count, Default::default);
        sorter
    }

    pub fn count_gets(&self) -> usize {
        self.get_count
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns whether it has taken the get.
    #[inline]
    pub fn add_get(&mut self, entry: GetEntry<'_>) -> bool {
        if self.open_lists.is_empty() || entry.get.key.len() > MAX_KEY_BYTES {
            return false;
        }
        let worker_index = WorkerInterval::get_owner_index(entry.get.region, self.open_lists.len());
        let (bytes, count) = &mut self.open_lists[worker_index];
        bytes.extend_from_slice(entry.bytes);
        self.byte_count += entry.bytes.len();
        (*count, self.get_count) = (*count + 1, self.get_count + 1);
        if *count == MAX_LIST_LENGTH {
            self.close_list(worker_index);
        }
        true
    }

    fn close_list(&mut self, worker_index: usize) {
        let (bytes, count) = &mut self.open_lists[worker_index];
        if *count > 0 {
            let entries = GetEntries { bytes: bytes[..].into(), count: std::mem::take(count) };
            self.closed_lists.push((worker_index, entries));
            bytes.clear();
        }
    }

    /// Passes each list to `visit`, after its worker's index.
    pub fn finish(mut self, mut visit: impl FnMut(usize, GetEntries)) {
        (0..self.open_lists.len()).for_each(|worker_index| self.close_list(worker_index));
        self.closed_lists.drain(..).for_each(|(index, entries)| visit(index, entries));
        SPARE_SORTER.set(Self { get_count: 0, byte_count: 0, ..self });
    }
}

#[cfg(test)]
mod tests {
    use torpor_api::direct::{append_entry, decode_requests};
    use torpor_proto::RegionId;
    use torpor_proto::get::Get;
    use torpor_proto::request::{ClientId, Request};

    use super::*;

    #[test]
    fn each_get_reaches_the_worker_of_its_region_once() {
        let (mut payload, long_key) = (Vec::new(), [1; MAX_KEY_BYTES + 1]);
        for id in 0..1000 {
            let key = if id == 500 { &long_key[..] } else { b"key" };
            let get = Get { region: RegionId(id), key, timeout_ms: 9, has_alternative: false };
            append_entry(&mut payload, id, &Request::Region(get.create_request(ClientId(0))));
        }
        append_entry(&mut payload, 1000, &Request::Ping);
        let mut sorter = GetSorter::new(3);
        let others = decode_requests(&payload, |entry| sorter.add_get(entry)).unwrap();
        assert!(others.iter().map(|(id, _)| *id).eq([500, 1000]));

        let mut ids = Vec::new();
        sorter.finish(|worker_index, entries| {
            assert!(entries.count_gets() <= MAX_LIST_LENGTH);
            for (offset, GetEntry { id, get, .. }) in entries.iter() {
                assert_eq!((get.region, entries.get_entry(offset).id), (RegionId(id), id));
                assert_eq!(WorkerInterval::get_owner_index(get.region, 3), worker_index);
                ids.push(id);
            }
        });
        ids.sort_unstable();
        assert!((0..1000).filter(|id| *id != 500).eq(ids));
    }
}
