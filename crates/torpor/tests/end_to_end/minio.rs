//! A MinIO server on loopback, with one bucket.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpConnector, ReqwestConnector};
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::harness::wait_until;

pub const ACCESS_KEY: &str = "test-access-key";
pub const SECRET_KEY: &str = "test-secret-key";
const REGION: &str = "us-east-1";
const BUCKET: &str = "backups";
const INSTALLED_BINARY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/minio/bin/minio");

pub struct Minio {
    _process: Child,
    endpoint: String,
    store: AmazonS3,
    _directory: TempDir,
}

impl Minio {
    pub async fn start() -> Self {
        #[allow(deprecated, reason = "see journal/tls-and-roles.md")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join("data").join(BUCKET)).unwrap();
        // No other test uses this loopback address, so the port stays free.
        let host = format!("127.9.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
        let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
        let binary = if Path::new(INSTALLED_BINARY).exists() { INSTALLED_BINARY } else { "minio" };
        let mut process = Command::new(binary)
            .args(["server", "--address", &address.to_string(), "--certs-dir", "certs", "data"])
            .current_dir(&directory)
            .envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")])
            .stdout(Stdio::null())
            .stderr(std::fs::File::create(directory.path().join("log")).unwrap())
            .kill_on_drop(true)
            .spawn()
            .expect("MinIO is missing; run scripts/install-prerequisites.sh --minio");
        let endpoint = format!("http://{address}");
        let store = AmazonS3Builder::new()
            .with_endpoint(&endpoint)
            .with_allow_http(true)
            .with_bucket_name(BUCKET)
            .with_access_key_id(ACCESS_KEY)
            .with_secret_access_key(SECRET_KEY)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .unwrap();
        wait_until("MinIO serves", async || {
            let read_log = || std::fs::read_to_string(directory.path().join("log")).unwrap();
            assert!(process.try_wait().unwrap().is_none(), "MinIO has exited: {}", read_log());
            store.list_with_delimiter(None).await.is_ok()
        })
        .await;
        Self { _process: process, endpoint, store, _directory: directory }
    }

    pub fn get_environment(&self, secret_key: &str) -> Vec<(String, String)> {
        let variables = [
            ("AWS_ENDPOINT_URL", self.endpoint.as_str()),
            ("AWS_ENDPOINT", &self.endpoint),
            ("AWS_ENDPOINT_URL_S3", &self.endpoint),
            ("AWS_REGION", REGION),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", secret_key),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }

    /// Returns the sorted paths that contain `fragment`.
    pub async fn list_objects(&self, fragment: &str) -> Vec<String> {
        let mut paths: Vec<_> =
            self.store.list(None).map_ok(|it| it.location.to_string()).try_collect().await.unwrap();
        paths.retain(|path| path.contains(fragment));
        paths.sort();
        paths
    }

    pub async fn read_object(&self, path: &str) -> Vec<u8> {
        self.store.get(&path.into()).await.unwrap().bytes().await.unwrap().into()
    }

    /// `None` deletes the object.
    pub async fn replace_object(&self, path: &str, contents: Option<Vec<u8>>) {
        match contents {
            Some(contents) => drop(self.store.put(&path.into(), contents.into()).await.unwrap()),
            None => self.store.delete(&path.into()).await.unwrap(),
        }
    }

    /// The bucket then refuses at least every object of this size.
    pub async fn set_quota(&self, byte_count: u64) {
        let url = format!("{}/minio/admin/v3/set-bucket-quota?bucket={BUCKET}", self.endpoint);
        let body = format!(r#"{{"size": {byte_count}, "quotatype": "hard"}}"#);
        let mut request = http::Request::put(url).body(body.into()).unwrap();
        let credential =
            AwsCredential { key_id: ACCESS_KEY.into(), secret_key: SECRET_KEY.into(), token: None };
        AwsAuthorizer::new(&credential, "s3", REGION).try_authorize(&mut request, None).unwrap();
        let client =
            ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true));
        assert_eq!(client.unwrap().execute(request).await.unwrap().status(), 200);
    }
}
