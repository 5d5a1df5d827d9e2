//! Keeps a node's revocation lists in its data directory, so that a restart with an older `ca.crl`, or
//! without one, revives no certificate.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use torpor_tls::Credentials;

use crate::data_directory::DataDirectory;
use crate::process::Process;

const FILE_NAME: &str = "revocations";
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Applies the saved lists to `credentials`, and returns them.
pub fn load_revocations(directory: &DataDirectory, credentials: &Credentials) -> Result<String> {
    let load = || -> Result<String> {
        let pem: String = directory.read_file(FILE_NAME)?.unwrap_or_default();
        credentials.import_revocations(&pem).map(|()| pem)
    };
    load().with_context(|| {
        let path = directory.get_path().join(FILE_NAME);
        format!(
            "cannot load {}; copy the latest ca.crl to the node, and delete that file",
            path.display()
        )
    })
}

/// Replaces the file, which holds `saved_pem`, whenever the lists change.
pub async fn save_revocations(
    process: Arc<Process>,
    credentials: Credentials,
    mut saved_pem: String,
) {
    let mut has_failed = false;
    loop {
        let pem = credentials.export_revocations();
        if pem != saved_pem {
            let process = process.clone();
            let write_file =
                move || process.data_directory.write_file(FILE_NAME, &pem).map(|()| pem);
            let Ok(result) = tokio::task::spawn_blocking(write_file).await else { return };
            let had_failed = std::mem::replace(&mut has_failed, result.is_err());
            match result {
                Ok(pem) => saved_pem = pem,
                Err(_) if had_failed => {}
                Err(error) => tracing::warn!("cannot save the revocation lists: {error:#}"),
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
