//! A path in an S3 bucket. The endpoint and the credentials come only from this process's `AWS_*`
//! variables, so no request, manifest or error holds them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as ConfigKey};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
};

use crate::invalid_argument;

pub(super) const URL_SCHEME: &str = "s3://";
/// Covers the transfer of one chunk.
const REQUEST_TIMEOUT: &str = "120s";
const MAX_RETRY_COUNT: usize = 6;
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
}

/// The ETag of an object.
#[derive(Clone)]
pub(super) struct ObjectVersion(Option<String>);

impl Bucket {
    /// Sends no request.
    pub fn open(url: &str) -> Result<Self> {
        let (name, prefix) = parse_url(url)?;
        let mut builder = AmazonS3Builder::from_env();
        let is_set = |key| builder.get_config_value(key).is_some_and(|value| !value.is_empty());
        if !CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(is_set)) {
            return Err(invalid_argument(format!(
                "{url} needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and \
                 AWS_REGION or AWS_ENDPOINT_URL, for the command and for every store"
            )));
        }
        // Only an endpoint that the user has written with `http://` is affected.
        for (key, value) in
            [(ClientConfigKey::AllowHttp, "true"), (ClientConfigKey::Timeout, REQUEST_TIMEOUT)]
        {
            builder = builder.with_config(ConfigKey::Client(key), value);
        }
        for key in [ConfigKey::Endpoint, ConfigKey::S3Endpoint] {
            builder.get_config_value(&key).map_or(Ok(()), |endpoint| check_endpoint(&endpoint))?;
        }
        // A second installation fails, and changes nothing.
        #[allow(deprecated, reason = "see journal/tls-and-roles.md")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let retry = RetryConfig {
            max_retries: MAX_RETRY_COUNT,
            retry_timeout: Duration::from_secs(180),
            ..RetryConfig::default()
        };
        let store = (builder.with_bucket_name(name).with_retry(retry).build())
            .map_err(|error| invalid_argument(format!("cannot open {url}: {error}")))?;
        let url = format!("{URL_SCHEME}{name}/{prefix}").trim_end_matches('/').into();
        Ok(Self { store: store.into(), prefix, url })
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns `None` if the bucket exists, and the object does not.
    pub async fn read_object(&self, name: &str) -> Result<Option<(Bytes, ObjectVersion)>> {
        let read = async {
            let response = self.store.get(&self.get_path(name)).await?;
            let version = ObjectVersion(response.meta.e_tag.clone());
            Ok((response.bytes().await?, version))
        };
        match read.await {
            Err(error @ Error::NotFound { .. }) if !error.to_string().contains("NoSuchBucket") => {
                Ok(None)
            }
            result => result.map(Some).map_err(|error| self.convert_error("read", name, error)),
        }
    }

    pub async fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        let result = self.store.put(&self.get_path(name), contents.into()).await;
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
        match self.store.put_opts(&self.get_path(name), contents.clone().into(), mode.into()).await
        {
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
        let objects = self.store.list(Some(&prefix)).take(limit).map_ok(|object| {
            let name = &object.location.as_ref()[prefix.as_ref().len()..];
            (name.trim_start_matches('/').to_owned(), object.size)
        });
        objects.try_collect().await.map_err(|error| self.convert_error("list", directory, error))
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
        anyhow!("cannot {action} {}/{name}: {cause}{remedy}", self.url)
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
fn check_endpoint(endpoint: &str) -> Result<()> {
    let is_valid = |url: reqwest::Url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().is_none()
    };
    if endpoint.contains(char::is_whitespace) || !endpoint.parse().is_ok_and(is_valid) {
        return Err(invalid_argument(
            "AWS_ENDPOINT_URL must be https://HOST[:PORT] or http://HOST[:PORT]",
        ));
    }
    Ok(())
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
            assert!(check_endpoint(endpoint).is_err(), "{endpoint}");
        }
    }
}
