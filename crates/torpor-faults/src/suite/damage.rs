//! Torn writes and flipped bits in the files of a store that is down.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use torpor_local::Node;
use torpor_local::proxy::Link;

use super::disruption::Disruption;
use super::testbed::{STEP_TIMEOUT, Testbed, get_client_port, read_log};
use crate::history::{Freshness, Read, Target};
use crate::record::Transport;
use crate::wait::wait_until;

const SECTOR_BYTES: u64 = 512;
/// The size of a log batch's header, and of the marker that follows the last synced batch.
const HEADER_BYTES: u64 = 16;

/// Which sectors of the last write reached the disk before a power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tear {
    /// The header did, and the end of the body did not.
    TruncatedBody,
    /// A later sector did, and the header did not.
    MissingHeader,
}

#[derive(Clone)]
struct BitFlip {
    path: PathBuf,
    bit_index: u64,
}

impl BitFlip {
    /// Applying it twice restores the file.
    fn apply(&self) -> Result<()> {
        let file = File::options().read(true).write(true).open(&self.path)?;
        let mut byte = [0];
        file.read_exact_at(&mut byte, self.bit_index / 8)?;
        Ok(file.write_all_at(&[byte[0] ^ 1 << (self.bit_index % 8)], self.bit_index / 8)?)
    }
}

impl Testbed {
    /// A torn batch was never acknowledged. So the store is first cut from everyone, until it has
    /// written batches of which nobody has heard.
    pub async fn tear_log(&mut self, store: &Node, tear: Tear) -> Result<()> {
        let mut isolation = Disruption::default();
        isolation.cut_both_ways(from_ref(store), self.cluster.get_nodes());
        isolation.cut_links.insert(Link::Client { port: get_client_port(store) });
        self.proxy.set_cut_links(isolation.cut_links);
        let mut log_ends = BTreeSet::new();
        wait_until("the isolated store has synced its log", STEP_TIMEOUT, async || {
            let log_end = find_log_end(store)?;
            log_ends.insert(log_end.clone());
            let count = log_ends.iter().filter(|(path, _)| *path == log_end.0).count();
            ensure!(count >= 4, "its last segment has had {count} lengths");
            Ok(())
        })
        .await?;
        self.kill_nodes(from_ref(store)).await?;

        let (path, end) = find_log_end(store)?;
        let file = File::options().write(true).open(path)?;
        match tear {
            Tear::TruncatedBody => {
                file.write_all_at(&[0; HEADER_BYTES as usize + 8], end - HEADER_BYTES - 8)?;
            }
            Tear::MissingHeader => {
                let sector: [u8; SECTOR_BYTES as usize] = self.rng.random();
                file.write_all_at(&sector, end.next_multiple_of(SECTOR_BYTES))?;
            }
        }
        self.proxy.reset_connections();
        self.proxy.set_cut_links(BTreeSet::new());
        self.start_nodes(from_ref(store)).await
    }

    pub async fn flip_log_bit(&mut self, store: &Node) -> Result<()> {
        self.kill_nodes(from_ref(store)).await?;
        let mut segments = list_files(&store.data_dir.join("log"), "wal")?;
        // A checkpoint may just have begun the last segment. Its predecessor is then still live.
        segments.retain(|path| find_data_end(path).is_ok_and(|end| end > 2 * SECTOR_BYTES));
        let path = segments.pop().context("no log segment has data")?;
        let end = find_data_end(&path)?;
        let bit_index = self.rng.random_range(0..end * 8 / 2);
        self.expect_stop(store, &[BitFlip { path, bit_index }]).await
    }

    /// Damages the first block of every table, since a compaction can have made any one obsolete.
    pub async fn flip_engine_bits(&mut self, store: &Node) -> Result<()> {
        let engine_directory = store.data_dir.join("engine");
        let first_tables = list_files(&engine_directory, "sst")?;
        wait_until("the engine has flushed the workload's data", STEP_TIMEOUT, async || {
            ensure!(list_files(&engine_directory, "sst")? != first_tables, "it has no new table");
            Ok(())
        })
        .await?;
        self.kill_nodes(from_ref(store)).await?;
        let mut tables = list_files(&engine_directory, "sst")?;
        tables.retain(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0));
        let bit_index = self.rng.random_range(0..128);
        let flips: Vec<_> = tables.into_iter().map(|path| BitFlip { path, bit_index }).collect();
        self.expect_stop(store, &flips).await
    }

    /// Starts `store` on the damaged files and reads from it until it stops. Then repairs the files.
    async fn expect_stop(&mut self, store: &Node, flips: &[BitFlip]) -> Result<()> {
        flips.iter().try_for_each(BitFlip::apply)?;
        let log_length = read_log(store)?.len();
        self.cluster.start_node(&store.name)?;
        wait_until("the store with a flipped bit stops", STEP_TIMEOUT, async || {
            self.read_oldest_versions(store).await;
            ensure!(!self.cluster.is_node_running(&store.name)?, "{} is running", store.name);
            Ok(())
        })
        .await?;
        let message = read_log(store)?.split_off(log_length);
        ensure!(
            flips.iter().any(|flip| message.contains(&*flip.path.to_string_lossy())),
            "{} has stopped without naming the damaged file: {message}",
            store.name
        );
        flips.iter().filter(|flip| flip.path.exists()).try_for_each(BitFlip::apply)?;
        self.start_nodes(from_ref(store)).await
    }

    /// A read at the start of the history is answered from the tables, not from a cache. The checker
    /// judges any answer.
    async fn read_oldest_versions(&self, store: &Node) {
        let recording = &self.recording;
        let keys = self.get_keys().iter();
        let reads =
            keys.filter(|key| recording.find_replica_stores(key).contains(&store.id)).map(|key| {
                let (target, freshness) =
                    (Target::Get(key.clone()), Freshness::At(recording.start_ts));
                let read = Read { target, freshness, store: Some(store.id) };
                recording.send_read(Transport::Rust(0), read, Duration::from_millis(200))
            });
        futures::future::join_all(reads).await;
    }
}

/// Returns the files of `directory` that have `extension`, in the order of their names.
fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths: Vec<_> = paths.collect::<Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    paths.sort();
    Ok(paths)
}

/// Returns the last segment of the log, and the end of its data.
fn find_log_end(store: &Node) -> Result<(PathBuf, u64)> {
    let path = list_files(&store.data_dir.join("log"), "wal")?.pop().context("the log is empty")?;
    let end = find_data_end(&path)?;
    Ok((path, end))
}

/// A segment ends in prewritten zeros.
fn find_data_end(path: &Path) -> Result<u64> {
    let length = fs::read(path)?.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
    Ok((length as u64).next_multiple_of(HEADER_BYTES))
}
