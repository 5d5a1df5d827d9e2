//! Seals, with which a node's identity, log and engine prove that they belong together.
//!
//! A checkpoint moves state from the log to the engine, so either one is incomplete beside an older
//! copy of the other. Witnesses see only the log. The generations form a chain of random IDs, which advances
//! at each start, twice in each checkpoint, and after each range deletion. The engine's generation is written
//! first, so after a crash it can be one step ahead of the log's, and never behind.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use torpor_proto::placement::NodeRole;
use torpor_rocksdb::read_flush_number;

use crate::data_directory::{DataDirectory, Identity, Membership};

const LOG_GENERATION_FILE: &str = "log/SEAL";
const ENGINE_GENERATION_FILE: &str = "engine/SEAL";
const REMEDY: &str = "mount or restore the matching files, or start a new node with an empty \
                      --data-dir; nothing has been changed";

#[derive(Serialize, Deserialize)]
struct StorageGeneration {
    membership: Membership,
    id: u64,
    previous_id: Option<u64>,
    /// The engine had completed this flush. It exposes engine files that are older than their generation.
    flush_number: u64,
}

impl DataDirectory {
    /// A directory has no generations until it has served under a release that writes them.
    pub fn check_generations(&self, identity: &Identity) -> Result<()> {
        let log_id =
            self.read_generation(LOG_GENERATION_FILE, identity)?.map(|generation| generation.id);
        let engine_generation = self.read_generation(ENGINE_GENERATION_FILE, identity)?;
        if identity.role != NodeRole::Store || !identity.is_bootstrapped {
            return Ok(());
        }
        let (engine_path, log_path) = (self.get_engine_path(), self.get_log_path());
        let (engine_name, log_name) = (engine_path.display(), log_path.display());
        let flush_number = read_flush_number(&engine_path)?.with_context(|| {
            format!("{engine_name} is empty or lacks its TORPOR-ENGINE file; {REMEDY}")
        })?;
        let is_match = engine_generation.map_or(log_id.is_none(), |generation| {
            [Some(generation.id), generation.previous_id].contains(&log_id)
                && flush_number >= generation.flush_number
        });
        ensure!(
            is_match,
            "{engine_name} and {log_name} do not belong together: one is an older copy; {REMEDY}"
        );
        Ok(())
    }

    pub fn has_generations(&self) -> bool {
        self.get_path().join(LOG_GENERATION_FILE).exists()
    }

    /// Only a node that its witnesses have confirmed may call this. Otherwise a start with the wrong
    /// log would make the engine refuse the right one.
    pub fn advance_generations(&self, membership: Membership) -> Result<()> {
        let previous_id = self
            .read_file::<StorageGeneration>(LOG_GENERATION_FILE)?
            .map(|generation| generation.id);
        let engine_flush_number = read_flush_number(&self.get_engine_path())?;
        let flush_number = engine_flush_number.unwrap_or_default();
        let generation =
            StorageGeneration { membership, id: rand::random(), previous_id, flush_number };
        if engine_flush_number.is_some() {
            self.write_file(ENGINE_GENERATION_FILE, &generation)?;
        }
        self.write_file(LOG_GENERATION_FILE, &generation)
    }

    fn read_generation(
        &self,
        name: &str,
        identity: &Identity,
    ) -> Result<Option<StorageGeneration>> {
        let Some(generation) = self.read_file::<StorageGeneration>(name)? else { return Ok(None) };
        let Membership { cluster, node } = generation.membership;
        ensure!(
            identity.membership == Some(generation.membership) && identity.is_bootstrapped,
            "{} belongs to node {node} of cluster {cluster}, and the identity file is that of \
             another node or an older copy; {REMEDY}",
            self.get_path().join(name).display()
        );
        Ok(Some(generation))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use torpor_engine::Engine;
    use torpor_proto::{ClusterId, NodeId};
    use torpor_rocksdb::RocksEngine;

    use super::*;

    const MEMBERSHIP: Membership = Membership { cluster: ClusterId(1), node: NodeId(4) };
    const MARKER_FILE: &str = "engine/TORPOR-ENGINE";

    #[test]
    fn only_a_crash_between_the_two_seals_is_an_accepted_difference() {
        let root = tempfile::tempdir().unwrap();
        let (directory, blank) = DataDirectory::create(root.path(), NodeRole::Store, "a").unwrap();
        let identity = Identity { membership: Some(MEMBERSHIP), is_bootstrapped: true, ..blank };
        fs::create_dir(directory.get_log_path()).unwrap();
        let engine = RocksEngine::open(&directory.get_engine_path(), 64 << 20).unwrap();
        directory.check_generations(&identity).unwrap();
        let paths = [LOG_GENERATION_FILE, ENGINE_GENERATION_FILE, MARKER_FILE]
            .map(|it| root.path().join(it));
        let [first, second, current] = [(); 3].map(|()| {
            engine.flush();
            directory.advance_generations(MEMBERSHIP).unwrap();
            paths.each_ref().map(|path| fs::read(path).unwrap())
        });

        for (index, path) in paths.iter().enumerate() {
            fs::remove_file(path).unwrap();
            assert!(directory.check_generations(&identity).is_err(), "{path:?} is missing");
            let results = [&first, &second, &current].map(|contents| {
                fs::write(path, &contents[index]).unwrap();
                directory.check_generations(&identity).is_ok()
            });
            assert_eq!(results, [false, path.ends_with(LOG_GENERATION_FILE), true], "{path:?}");
        }
        let membership = Some(Membership { node: NodeId(5), ..MEMBERSHIP });
        assert!(directory.check_generations(&Identity { membership, ..identity.clone() }).is_err());
        assert!(
            directory.check_generations(&Identity { is_bootstrapped: false, ..identity }).is_err()
        );
    }
}
