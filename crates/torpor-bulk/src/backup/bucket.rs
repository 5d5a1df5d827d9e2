//! A path in an S3 bucket. The endpoint and the credentials come only from this process's `AWS_*`
//! variables, so no request, manifest or error holds them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as ConfigKey};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
};

use super::bucket_transport::Connector;
use super::encryption::Encryption;
use crate::invalid_argument;

pub(super) const URL_SCHEME: &str = "s3://";
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);
/// Of the library, which repeats one signed request while the silence timeout has not passed since its start.
const MAX_RETRY_COUNT: usize = 6;
/// Of a request that has failed later than that, and is signed again.
const MAX_LATE_RETRY_COUNT: usize = 2;
/// Without one of these groups, the library would wait for the instance metadata service.
const CREDENTIAL_SOURCES: [&[ConfigKey]; 5] = [
    &[ConfigKey::AccessKeyId, ConfigKey::SecretAccessKey],
    &[ConfigKey::WebIdentityTokenFile, ConfigKey::RoleArn],
    &[ConfigKey::ContainerCredentialsRelativeUri],
    &[ConfigKey::ContainerCredentialsFullUri, ConfigKey::ContainerAuthorizationTokenFile],
    &[ConfigKey::MetadataEndpoint],
];

#[derive(Clone)]
pub(super) struct Bucket {
    store: Arc<AmazonS3>,
    prefix: Path,
    /// Has no trailing slash.
    url: Arc<str>,
    silence_timeout: Duration,
    pub encryption: Encryption,
}

/// The bucket was unreachable or has failed, so a later request can succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct TransientFailure(String);

/// The ETag of an object.
#[derive(Clone)]
pub(super) struct ObjectVersion(Option<String>);

impl Bucket {
    /// Sends no request.
    pub fn open(url: &str) -> Result<Self> {
        Self::build(url, AmazonS3Builder::from_env(), SILENCE_TIMEOUT)
    }

    fn build(url: &str, builder: AmazonS3Builder, silence_timeout: Duration) -> Result<Self> {
        let (name, prefix) = parse_url(url)?;
        let is_set = |key| builder.get_config_value(key).is_some_and(|value| !value.is_empty());
        if !CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(is_set)) {
            return Err(invalid_argument(format!(
                "{url} needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and \
                 AWS_REGION or AWS_ENDPOINT_URL, for the command and for every store"
            )));
        }
        let endpoints = [ConfigKey::S3Endpoint, ConfigKey::Endpoint];
        let endpoints = endpoints.iter().filter_map(|key| builder.get_config_value(key));
        let endpoints: Vec<_> = endpoints.map(|it| parse_endpoint(&it)).collect::<Result<_>>()?;
        // Otherwise a redirect could send the data and the session token in plain text.
        let allows_http = endpoints.first().is_some_and(|endpoint| endpoint.scheme() == "http");
        // A second installation fails, and changes nothing.
        #[allow(deprecated, reason = "see journal/tls-and-roles.md")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let retry = RetryConfig {
            max_retries: MAX_RETRY_COUNT,
            retry_timeout: silence_timeout,
            ..RetryConfig::default()
        };
        let builder = (builder.with_bucket_name(name).with_retry(retry))
            .with_config(ConfigKey::Client(ClientConfigKey::AllowHttp), allows_http.to_string())
            .with_http_connector(Connector { silence_timeout });
        // The library needs the system's certificates even if it uses none.
        let key = ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
        let store = builder.clone().build().or_else(|error| {
            match builder.with_config(key, "true").build() {
                Ok(store) if allows_http => Ok(store),
                Ok(_) => Err(invalid_argument(format!(
                    "cannot open {url}: the system has no certificate authority; install \
                     ca-certificates, or set SSL_CERT_FILE"
                ))),
                Err(_) => Err(invalid_argument(format!("cannot open {url}: {error}"))),
            }
        })?;
        let url = format!("{URL_SCHEME}{name}/{prefix}").trim_end_matches('/').into();
        Ok(Self {
            store: store.into(),
            prefix,
            url,
            silence_timeout,
            encryption: Encryption::default(),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub fn with_encryption(self, encryption: Encryption) -> Self {
        Self { encryption, ..self }
    }

    /// Returns what a store needs for [`Self::open_at_store`]. A release without encryption refuses its query.
    pub fn get_store_url(&self) -> String {
        let key = self.encryption.get_key_id().zip(self.encryption.get_key_file());
        let query = key.map(|(id, path)| format!("?{id:016x}={path}"));
        format!("{}{}", self.url, query.unwrap_or_default())
    }

    /// The store reads the key from its own file, which has the path of the command's.
    pub fn open_at_store(store_url: &str) -> Result<Self> {
        let Some((url, query)) = store_url.split_once('?') else { return Self::open(store_url) };
        let key_file = query.split_once('=').unwrap_or_default().1;
        let encryption = Encryption::load(Some(key_file.as_ref()))
            .map_err(|error| anyhow!("{error}; every store needs that file too"))?;
        let bucket = Self::open(url)?.with_encryption(encryption);
        ensure!(
            bucket.get_store_url() == store_url,
            "its file {key_file} has another key than the command's"
        );
        Ok(bucket)
    }

    /// Returns `None` if the bucket exists, and the object does not.
    pub async fn read_object(&self, name: &str) -> Result<Option<(Bytes, ObjectVersion)>> {
        let read = || async {
            let response = self.store.get(&self.get_path(name)).await?;
            let version = ObjectVersion(response.meta.e_tag.clone());
            Ok((response.bytes().await?, version))
        };
        match self.repeat_request(read).await {
            // A proxy without a backend can answer with status 404 too.
            Err(error @ Error::NotFound { .. }) if error.to_string().contains("NoSuchKey") => {
                Ok(None)
            }
            Err(error) => Err(self.convert_error("read", name, error)),
            Ok((file, version)) => {
                Ok(Some((self.encryption.decrypt_file(&self.url, name, file)?, version)))
            }
        }
    }

    /// Returns up to `byte_count` bytes from the start of the object.
    pub async fn read_object_start(&self, name: &str, byte_count: u64) -> Result<Bytes> {
        let path = self.get_path(name);
        let file_bytes = self.encryption.get_start_bytes(byte_count);
        let result = self.repeat_request(|| self.store.get_range(&path, 0..file_bytes)).await;
        let file = result.map_err(|error| self.convert_error("read", name, error))?;
        self.encryption.decrypt_start(&self.url, name, file)
    }

    pub async fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        let (path, file) = (self.get_path(name), self.encryption.encrypt_file(name, contents)?);
        let result = self.repeat_request(|| self.store.put(&path, file.clone().into())).await;
        result.map(drop).map_err(|error| self.convert_error("write", name, error))
    }

    /// Writes the object if it has the version `expected`, where `None` means absent. Returns its new
    /// version, or `None` if another writer came first.
    pub async fn replace_object(
        &self,
        name: &str,
        contents: Bytes,
        expected: Option<ObjectVersion>,
    ) -> Result<Option<ObjectVersion>> {
        let mode = expected.map_or(PutMode::Create, |ObjectVersion(e_tag)| {
            PutMode::Update(UpdateVersion { e_tag, version: None })
        });
        let (path, file) =
            (self.get_path(name), self.encryption.encrypt_file(name, contents.clone())?);
        let put = || self.store.put_opts(&path, file.clone().into(), mode.clone().into());
        match self.repeat_request(put).await {
            Ok(result) => Ok(Some(ObjectVersion(result.e_tag))),
            // The retry of a request whose response was lost fails in the same way.
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {
                let stored = self.read_object(name).await?;
                Ok(stored.filter(|(other, _)| *other == contents).map(|(_, version)| version))
            }
            Err(error) => Err(self.convert_error("write", name, error)),
        }
    }

    /// Returns the sizes of the first `limit` objects below `directory`, by their names within it.
    pub async fn list_objects(
        &self,
        directory: &str,
        limit: usize,
    ) -> Result<BTreeMap<String, u64>> {
        let prefix = self.get_path(directory);
        let list = || {
            let objects = self.store.list(Some(&prefix)).take(limit).map_ok(|object| {
                let name = &object.location.as_ref()[prefix.as_ref().len()..];
                (
                    name.trim_start_matches('/').to_owned(),
                    self.encryption.get_content_bytes(object.size),
                )
            });
            objects.try_collect()
        };
        self.repeat_request(list)
            .await
            .map_err(|error| self.convert_error("list", directory, error))
    }

    /// Returns the file names in `directory` that sort after the object `name`, whose path includes `directory`.
    pub async fn list_names_after(&self, directory: &str, name: &str) -> Result<Vec<String>> {
        let (prefix, offset) = (self.get_path(directory), self.get_path(name));
        let list = || {
            let objects = self.store.list_with_offset(Some(&prefix), &offset);
            objects.map_ok(|it| it.location.filename().unwrap_or_default().to_owned()).try_collect()
        };
        self.repeat_request(list)
            .await
            .map_err(|error| self.convert_error("list", directory, error))
    }

    pub async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        let delete = || {
            let paths = Vec::from_iter(names.iter().map(|name| Ok(self.get_path(name))));
            self.store.delete_stream(stream::iter(paths).boxed()).try_for_each(async |_| Ok(()))
        };
        self.repeat_request(delete)
            .await
            .map_err(|error| self.convert_error("delete from", "", error))
    }

    async fn repeat_request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<T, Error> {
        for _ in 0..MAX_LATE_RETRY_COUNT {
            let start_time = Instant::now();
            match send().await {
                Err(Error::Generic { .. }) if start_time.elapsed() >= self.silence_timeout => {}
                result => return result,
            }
        }
        send().await
    }

    fn get_path(&self, name: &str) -> Path {
        let parts = name.split('/').filter(|part| !part.is_empty()).map(Into::into);
        self.prefix.parts().chain(parts).collect()
    }

    fn convert_error(&self, action: &str, name: &str, error: Error) -> anyhow::Error {
        let remedy = match error {
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
                "; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and their rights to the bucket"
            }
            _ => "",
        };
        let causes = anyhow::Chain::new(&error).map(ToString::to_string);
        let cause = remove_response_details(&causes.last().unwrap_or_default());
        let message = format!("cannot {action} {}/{name}: {cause}{remedy}", self.url);
        match error {
            Error::Generic { .. } => TransientFailure(message).into(),
            _ => anyhow!(message),
        }
    }
}

/// Returns the bucket's name and the path.
fn parse_url(url: &str) -> Result<(&str, Path)> {
    let location = url.strip_prefix(URL_SCHEME).unwrap_or_default();
    let (name, path) = location.split_once('/').unwrap_or((location, ""));
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    // The messages omit the URL, in case it has credentials.
    if name.is_empty() || !name.bytes().all(is_valid) || path.contains('?') {
        return Err(invalid_argument(
            "the URL must be s3://BUCKET/PATH; give credentials and endpoints in AWS_* variables",
        ));
    }
    let path =
        Path::parse(path).map_err(|error| invalid_argument(format!("invalid URL: {error}")))?;
    Ok((name, path))
}

/// The library panics at an endpoint that is no URL.
fn parse_endpoint(endpoint: &str) -> Result<reqwest::Url> {
    let is_valid = |url: &reqwest::Url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().is_none()
            && !endpoint.contains(char::is_whitespace)
    };
    endpoint.parse().ok().filter(is_valid).ok_or_else(|| {
        invalid_argument("AWS_ENDPOINT_URL must be https://HOST[:PORT] or http://HOST[:PORT]")
    })
}

/// Keeps only the code and the message of an XML response. Its other elements can quote the access key
/// and the session token.
fn remove_response_details(text: &str) -> String {
    let Some((status, _)) = text.split_once('<') else { return text.into() };
    let find_element = |name| {
        let (_, rest) = text.split_once(&format!("<{name}>"))?;
        Some(rest.split_once('<')?.0.trim_end_matches('.'))
    };
    let elements = Vec::from_iter(["Code", "Message"].into_iter().filter_map(find_element));
    format!("{status}{}", elements.join(": "))
}

#[cfg(test)]
mod fault_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_of_a_wrong_signature_omits_the_request() {
        let text = "403 Forbidden: <?xml?><Error><Code>SignatureDoesNotMatch</Code><Message>Check your \
                    key.</Message><AWSAccessKeyId>AKIA1</AWSAccessKeyId><CanonicalRequest>\
                    x-amz-security-token:secret</CanonicalRequest></Error>";
        let expected = "403 Forbidden: SignatureDoesNotMatch: Check your key";
        assert_eq!(remove_response_details(text), expected);
    }

    #[test]
    fn url_has_a_bucket_and_a_path_and_no_credentials() {
        for (url, path) in [("s3://b", ""), ("s3://b/", ""), ("s3://b/week 2/é/", "week 2/é")] {
            assert_eq!(parse_url(url).unwrap(), ("b", Path::parse(path).unwrap()));
        }
        for url in ["s3://", "s3:///a", "s3://id:secret@b/a", "s3://b/a?key=secret", "s3://b/../a"]
        {
            assert!(!parse_url(url).unwrap_err().to_string().contains("secret"), "{url}");
        }
        for endpoint in
            ["localhost:9000", "127.0.0.1:9000", "", "http://id:secret@host", "http://a "]
        {
            assert!(parse_endpoint(endpoint).is_err(), "{endpoint}");
        }
    }
}
