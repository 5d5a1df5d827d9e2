//! Reverses the order of an import's windows, and keeps the last row of each key, through unnamed temporary files.
//!
//! Only the keys are sorted, since a merge of the windows would hold a value of each.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use torpor_client::Mutation;
use torpor_proto::codec;

use crate::change_sorter::ChangeSorter;
use crate::writer::RestoredRow;

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Default)]
pub(super) struct WindowStack {
    /// The windows, and for each row its key's length, its key and its window's index. An input of one window needs neither.
    files: Option<(File, ChangeSorter)>,
    byte_ranges: Vec<Range<u64>>,
}

impl WindowStack {
    pub fn push_window(&mut self, mutations: &[Mutation]) -> Result<()> {
        let describe_failure = || {
            let directory = std::env::temp_dir();
            format!(
                "cannot buffer the input in {}; set TMPDIR to another directory",
                directory.display()
            )
        };
        let (file, keys) = match &mut self.files {
            Some(files) => files,
            None => {
                let file = tempfile::tempfile().with_context(describe_failure)?;
                self.files.insert((file, ChangeSorter::new().with_context(describe_failure)?))
            }
        };
        let index = encode_window_index(self.byte_ranges.len());
        for key in mutations.iter().map(Mutation::key) {
            let entry = create_entry(&[&(key.len() as u32).to_be_bytes(), key, &index]);
            keys.add_change(entry).with_context(describe_failure)?;
        }
        let bytes = zstd::bulk::compress(&codec::encode(mutations), COMPRESSION_LEVEL)?;
        let offset = self.byte_ranges.last().map_or(0, |range| range.end);
        file.write_all_at(&bytes, offset).with_context(describe_failure)?;
        self.byte_ranges.push(offset..offset + bytes.len() as u64);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.byte_ranges.is_empty()
    }

    /// Passes the windows to `send_window`, the last one first, without the rows whose key a later window has.
    pub fn pop_windows(
        self,
        mut send_window: impl FnMut(Vec<Mutation>) -> Result<()>,
    ) -> Result<()> {
        let Some((file, keys)) = self.files else { return Ok(()) };
        let mut superseded_rows = list_superseded_rows(keys)?.into_sorted()?;
        let mut next_superseded = superseded_rows.next().transpose()?;
        for (index, range) in self.byte_ranges.into_iter().enumerate().rev() {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start)
                .context("cannot read the buffered input")?;
            let mutations: Vec<Mutation> =
                codec::decode_shared(&zstd::decode_all(&bytes[..])?.into())?;
            let (encoded_index, mut last_rows) = (encode_window_index(index), Vec::new());
            for mutation in mutations {
                let superseded_key = next_superseded
                    .as_ref()
                    .and_then(|it| it.get_key().strip_prefix(&encoded_index));
                match superseded_key == Some(&mutation.key()[..]) {
                    true => next_superseded = superseded_rows.next().transpose()?,
                    false => last_rows.push(mutation),
                }
            }
            send_window(last_rows)?;
        }
        Ok(())
    }
}

/// A later window sorts first.
fn encode_window_index(index: usize) -> [u8; 4] {
    (!(index as u32)).to_be_bytes()
}

fn create_entry(parts: &[&[u8]]) -> RestoredRow {
    RestoredRow { mutation: Mutation::Delete { key: parts.concat().into() }, partition_hash: None }
}

/// Each resulting entry is a window's index and a key, so they sort in the order in which the rows are sent.
fn list_superseded_rows(keys: ChangeSorter) -> Result<ChangeSorter> {
    let (mut superseded_rows, mut previous_key) = (ChangeSorter::new()?, None);
    for entry in keys.into_sorted()? {
        let entry = entry?.get_key().clone();
        let (key, index) = (entry.slice(4..entry.len() - 4), &entry[entry.len() - 4..]);
        if previous_key.replace(key.clone()).is_some_and(|it| it == key) {
            superseded_rows.add_change(create_entry(&[index, &key]))?;
        }
    }
    Ok(superseded_rows)
}
