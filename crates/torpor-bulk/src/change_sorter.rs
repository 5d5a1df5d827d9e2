//! Finds the last change of each key in bounded memory, through sorted runs in a temporary file.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use itertools::Itertools;
use torpor_proto::codec;

use crate::writer::{RestoredRow, Window};

/// The merge holds one block of each run.
const BLOCK_BYTES: usize = 64 << 10;

pub(crate) struct ChangeSorter {
    window: Window<RestoredRow>,
    file: Arc<File>,
    file_bytes: u64,
    /// The blocks of each run, the oldest run first.
    runs: Vec<Vec<Range<u64>>>,
}

impl ChangeSorter {
    pub fn new() -> Result<Self> {
        let file = tempfile::tempfile().context("cannot create a file in TMPDIR")?.into();
        Ok(Self { window: Window::default(), file, file_bytes: 0, runs: Vec::new() })
    }

    pub fn add_change(&mut self, change: RestoredRow) -> Result<()> {
        self.window.push(change);
        if self.window.is_full() { self.write_run() } else { Ok(()) }
    }

    /// A change keeps its whole file in memory, so the caller also calls this after reading much.
    pub fn write_run(&mut self) -> Result<()> {
        let (mut changes, mut blocks) =
            (self.window.take_sorted().into_iter().peekable(), Vec::new());
        while changes.peek().is_some() {
            let mut block_bytes = 0;
            let block =
                codec::encode(&Vec::from_iter(changes.by_ref().take_while_inclusive(|change| {
                    block_bytes += size_of::<RestoredRow>() + change.mutation.count_bytes();
                    block_bytes < BLOCK_BYTES
                })));
            self.file.write_all(&block).context("cannot write to TMPDIR")?;
            blocks.push(self.file_bytes..self.file_bytes + block.len() as u64);
            self.file_bytes += block.len() as u64;
        }
        self.runs.push(blocks);
        Ok(())
    }

    /// Yields the last change of each key, ascending by key. An error precedes every change that it affects.
    pub fn into_sorted(mut self) -> Result<impl Iterator<Item = Result<RestoredRow>> + Send> {
        self.write_run()?;
        let runs = self.runs.into_iter().rev().enumerate().map(move |(age, blocks)| {
            let file = self.file.clone();
            let read_block = move |offsets: Range<u64>| {
                let mut block = vec![0; (offsets.end - offsets.start) as usize];
                file.read_exact_at(&mut block, offsets.start).context("cannot read from TMPDIR")?;
                anyhow::Ok(codec::decode::<Vec<RestoredRow>>(&block)?)
            };
            blocks.into_iter().map(read_block).flatten_ok().map(move |change| (change, age))
        });
        let get_key: fn(&Result<RestoredRow>) -> Option<&[u8]> =
            |change| Some(change.as_ref().ok()?.get_key());
        let changes = runs.kmerge_by(move |left, right| {
            (get_key(&left.0), left.1) < (get_key(&right.0), right.1)
        });
        Ok(changes
            .map(|(change, _)| change)
            .dedup_by(move |left, right| get_key(left) == get_key(right)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use torpor_client::Mutation;

    use super::*;

    #[test]
    fn last_change_of_each_key_wins_across_runs_and_blocks() {
        let (mut sorter, mut expected) = (ChangeSorter::new().unwrap(), BTreeMap::new());
        for index in 0..20_000_u32 {
            let key = (index * 7919 % 6007).to_string().into();
            let mutation = match index % 5 {
                0 => Mutation::Delete { key },
                _ => Mutation::Put { key, value: index.to_string().into() },
            };
            let change = RestoredRow { mutation, partition_hash: Some(index) };
            expected.insert(change.get_key().clone(), change.clone());
            sorter.add_change(change).unwrap();
            if index % 7000 == 0 {
                sorter.write_run().unwrap();
            }
        }
        assert!(sorter.runs[1].len() > 2);
        assert!(sorter.into_sorted().unwrap().map(Result::unwrap).eq(expected.into_values()));
    }
}
