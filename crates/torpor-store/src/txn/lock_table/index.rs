//! Finds the owners whose footprints conflict with another footprint.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use smallvec::SmallVec;
use torpor_proto::{Key, TxnId};

use super::request::{Footprint, Mode};

#[derive(Default)]
pub(super) struct FootprintIndex {
    /// The owners of each key, for each mode.
    keys: BTreeMap<Key, [SmallVec<[TxnId; 1]>; Mode::COUNT]>,
    /// The footprints that have ranges, without their keys.
    range_readers: Vec<(TxnId, Footprint)>,
}

impl FootprintIndex {
    pub fn insert(&mut self, owner: TxnId, footprint: &Footprint) {
        for (key, mode) in &footprint.keys {
            self.keys.entry(key.clone()).or_default()[*mode as usize].push(owner);
        }
        if !footprint.ranges.is_empty() {
            let ranges = footprint.ranges.clone();
            self.range_readers.push((owner, Footprint { ranges, ..Footprint::default() }));
        }
    }

    pub fn remove(&mut self, owner: TxnId, footprint: &Footprint) {
        for (key, mode) in &footprint.keys {
            let Entry::Occupied(mut entry) = self.keys.entry(key.clone()) else {
                unreachable!("key {key:?} of transaction {owner} is not indexed")
            };
            entry.get_mut()[*mode as usize].retain(|other| *other != owner);
            if entry.get().iter().all(SmallVec::is_empty) {
                entry.remove();
            }
        }
        if !footprint.ranges.is_empty() {
            self.range_readers.retain(|(other, _)| *other != owner);
        }
    }

    pub fn has_writer(&self, key: &Key) -> bool {
        self.keys.get(key).is_some_and(|owners| !owners[Mode::Write as usize].is_empty())
    }

    pub fn count_adders(&self, key: &Key) -> usize {
        self.keys.get(key).map_or(0, |owners| owners[Mode::Add as usize].len())
    }

    /// Lists each owner at least once, with a key, if it has a conflict for which `is_relevant` holds.
    pub fn list_conflicts<'a>(
        &'a self,
        footprint: &'a Footprint,
        is_relevant: impl Fn(TxnId, &Key) -> bool + Copy,
    ) -> impl Iterator<Item = (TxnId, &'a Key)> {
        let key_owners = footprint.keys.iter().flat_map(|(key, mode)| {
            let owners = self.keys.get(key).into_iter().flat_map(|owners| {
                mode.list_conflicting_modes().iter().flat_map(|mode| &owners[*mode as usize])
            });
            owners.map(move |owner| (*owner, key))
        });
        let range_readers = self.range_readers.iter().filter_map(move |(owner, reader)| {
            let is_conflict =
                |(key, mode): &&(Key, Mode)| *mode != Mode::Read && is_relevant(*owner, key);
            // Iterates the shorter list, and searches the longer one.
            let keys = &footprint.keys;
            let conflict = if keys.len() <= reader.ranges.len() {
                keys.iter().filter(|(key, _)| reader.has_range_with(key)).find(is_conflict)
            } else {
                reader.ranges.iter().find_map(|range| {
                    let keys = &keys[keys.partition_point(|(key, _)| *key < range.start)..];
                    keys.iter().take_while(|(key, _)| range.ends_after(key)).find(is_conflict)
                })
            };
            conflict.map(|(key, _)| (*owner, key))
        });
        let range_writers = footprint.ranges.iter().flat_map(|range| {
            let keys = self.keys.range::<Key, _>(&range.start..);
            keys.take_while(|(key, _)| range.ends_after(key)).flat_map(|(key, owners)| {
                let modes = Mode::Read.list_conflicting_modes().iter();
                modes.flat_map(|mode| &owners[*mode as usize]).map(move |owner| (*owner, key))
            })
        });
        key_owners
            .chain(range_writers)
            .filter(move |(id, key)| is_relevant(*id, key))
            .chain(range_readers)
    }
}
