//! Reverses the order of an import's windows, through an unnamed temporary file.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use torpor_client::Mutation;
use torpor_proto::codec;

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Default)]
pub(super) struct WindowStack {
    /// An input of one window needs none.
    file: Option<File>,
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
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile().with_context(describe_failure)?),
        };
        let bytes = zstd::bulk::compress(&codec::encode(mutations), COMPRESSION_LEVEL)?;
        let offset = self.byte_ranges.last().map_or(0, |range| range.end);
        file.write_all_at(&bytes, offset).with_context(describe_failure)?;
        self.byte_ranges.push(offset..offset + bytes.len() as u64);
        Ok(())
    }

    pub fn pop_window(&mut self) -> Result<Option<Vec<Mutation>>> {
        let Some((file, range)) = self.file.as_ref().zip(self.byte_ranges.pop()) else {
            return Ok(None);
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).context("cannot read the buffered input")?;
        Ok(Some(codec::decode_shared(&zstd::decode_all(&bytes[..])?.into())?))
    }
}
