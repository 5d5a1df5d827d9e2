//! The certificates of a local cluster with TLS, in `tls/ca`, `tls/node` and `tls/admin`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use torpor_client::{ClientConfig, ClusterId, Credentials};
use torpor_tls::{Authority, CertificateRequest, Role};

use crate::LocalCluster;

pub(crate) const TLS_DIRECTORY: &str = "tls";
const LIFETIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

pub(crate) fn get_credentials_directory(cluster_directory: &Path, role: Role) -> PathBuf {
    cluster_directory.join(TLS_DIRECTORY).join(role.to_string())
}

pub(crate) fn create_certificates(cluster_directory: &Path) -> Result<()> {
    let authority = Authority::create(&cluster_directory.join(TLS_DIRECTORY).join("ca"), LIFETIME)?;
    let node_hosts = vec!["127.0.0.1".into(), "localhost".into()];
    for (role, hosts) in [(Role::Node, node_hosts), (Role::Admin, Vec::new())] {
        let (name, principal) = (role.to_string(), role.into());
        let request = CertificateRequest { name, principal, hosts, lifetime: LIFETIME };
        authority
            .issue_credentials(&request, &get_credentials_directory(cluster_directory, role))?;
    }
    Ok(())
}

impl LocalCluster {
    /// Returns the `--tls-dir` of an administrator, if the cluster has TLS.
    pub fn get_admin_directory(&self) -> Option<PathBuf> {
        self.manifest.has_tls.then(|| get_credentials_directory(&self.directory, Role::Admin))
    }

    /// Returns the settings of a client that may do everything.
    pub fn build_client_config(&self) -> Result<ClientConfig> {
        let credentials = self.get_admin_directory().map(Credentials::load).transpose()?;
        let cluster_id = self.manifest.cluster_id.as_deref().map(str::parse).transpose();
        let cluster_id =
            cluster_id.context("cluster_id in cluster.json is malformed")?.map(ClusterId);
        Ok(ClientConfig { cluster_id, credentials, ..ClientConfig::new(self.get_endpoints()) })
    }
}
