//! Clusters with TLS: what each certificate may do, and what is refused.

mod audit_log;
mod certificates;
mod public_api;
mod roles;

use std::fmt::Debug;
use std::path::{Path, PathBuf};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::transport::{Channel, Endpoint};
use torpor_client::{Client, ClientConfig, Credentials, Error};
use torpor_tls::{Connection, Service, create_grpc_connector};

use crate::harness::{Output, TEST_TIMEOUT, TestCluster, build_command, limit_time, run_command};

/// The regions are split at these keys. A client with [`LIMITED_ROLE`] may see only `b/5`.
const SPLIT_KEYS: &str = "a/secret\nb/5\nc/secret\n";
const LIMITED_ROLE: &str = "--role read-write --prefix b/ --prefix d/";

struct SecureCluster {
    cluster: TestCluster,
}

impl SecureCluster {
    async fn start() -> Self {
        Self { cluster: TestCluster::start_with_tls(SPLIT_KEYS).await }
    }

    fn get_tls_directory(&self) -> PathBuf {
        self.cluster.local.get_directory().join("tls")
    }

    fn load_credentials(&self, name: &str) -> Credentials {
        Credentials::load(self.get_tls_directory().join(name)).unwrap()
    }

    async fn run_cert(&self, line: &str) {
        run_in_directory(&self.get_tls_directory(), &format!("cert {line}")).await.assert_success();
    }

    async fn issue_client(&self, name: &str, flags: &str) -> Credentials {
        self.run_cert(&format!("client {name} --ca ca {flags}")).await;
        self.load_credentials(name)
    }

    /// Runs a client command with the credentials of `name`.
    async fn run_as(&self, name: &str, line: &str) -> Output {
        let (mut command, directory) = (self.cluster.build_command(line), self.get_tls_directory());
        run_command(command.env("TORPOR_TLS_DIR", directory.join(name)).current_dir(directory), b"")
            .await
    }

    async fn connect(&self, credentials: &Credentials) -> Result<Client, Error> {
        let (credentials, timeout) = (Some(credentials.clone()), TEST_TIMEOUT);
        let config = ClientConfig::new(self.cluster.local.get_endpoints());
        Client::connect(ClientConfig { credentials, timeout, ..config }).await
    }

    async fn open_channel(&self, credentials: &Credentials) -> Channel {
        let uri = format!("http://{}", self.cluster.local.get_endpoints()[0]);
        let connector = create_grpc_connector(Some(credentials.clone()));
        Endpoint::from_shared(uri).unwrap().connect_with_connector(connector).await.unwrap()
    }

    /// Returns the whole HTTP response of `store-1`, or an empty string if there is none.
    async fn fetch_path(&self, path: &str, credentials: Option<&Credentials>) -> String {
        let address = &self.cluster.local.get_node("store-1").unwrap().http_address;
        fetch_path(address, path, credentials).await
    }
}

async fn fetch_path(address: &str, path: &str, credentials: Option<&Credentials>) -> String {
    let mut connection = Connection::dial(address, Service::Http, credentials).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nhost: torpor\r\nconnection: close\r\n\r\n");
    let mut response = Vec::new();
    let _ = connection.write_all(request.as_bytes()).await;
    let _ = limit_time(connection.read_to_end(&mut response)).await;
    String::from_utf8_lossy(&response).into()
}

/// `line` is split at whitespace.
pub async fn run_in_directory(directory: &Path, line: &str) -> Output {
    run_command(build_command(line.split_whitespace()).current_dir(directory), b"").await
}

/// For a third-party client that not every machine has. Its checks repeat those of other clients.
pub fn is_installed(program: &str) -> bool {
    let path = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&path).any(|directory| directory.join(program).exists())
}

#[track_caller]
fn assert_denied<T: Debug>(result: Result<T, Error>) {
    assert!(matches!(result, Err(Error::PermissionDenied(_))), "{result:?}");
}
