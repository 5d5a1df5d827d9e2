//! The HTTP client of a [bucket](super::bucket). A request fails when it stops moving, however long it takes.
//!
//! The library's client can limit the silence of a download, but only the whole time of an upload.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt, stream};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A longer body is passed to its connection in blocks of this size.
const BLOCK_BYTES: usize = 64 << 10;
/// Bounds what the HTTP library and the kernel have accepted, but not yet sent.
const MAX_BUFFERED_BYTES: usize = 6 << 20;
/// As the library parses an option.
const TRUE_SPELLINGS: [&str; 5] = ["1", "true", "on", "yes", "y"];
/// The slowest link that is supported.
pub(super) const MIN_BYTES_PER_SECOND: f64 = 8192.0;

#[derive(Debug)]
pub(super) struct Connector {
    pub silence_timeout: Duration,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let Self { silence_timeout } = *self;
        let options = options.clone().with_timeout_disabled().with_read_timeout(silence_timeout);
        let client = ReqwestConnector::default().connect(&options)?;
        let upload_client = build_upload_client(&options, silence_timeout)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Transport { client, upload_client, silence_timeout }))
    }
}

fn build_upload_client(
    options: &ClientOptions,
    connect_timeout: Duration,
) -> reqwest::Result<reqwest::Client> {
    let get_option = |key| options.get_config_value(&key);
    // The library's own client has refused every value that is no boolean.
    let is_enabled = |key| {
        get_option(key).is_some_and(|value| TRUE_SPELLINGS.contains(&&*value.to_ascii_lowercase()))
    };
    let mut builder = reqwest::Client::builder()
        .connect_timeout(connect_timeout)
        .https_only(!is_enabled(ClientConfigKey::AllowHttp))
        .tls_danger_accept_invalid_certs(is_enabled(ClientConfigKey::AllowInvalidCertificates));
    builder = match is_enabled(ClientConfigKey::Http2Only) {
        true => builder.http2_prior_knowledge(),
        false => builder.http1_only(),
    };
    if let Some(user_agent) = get_option(ClientConfigKey::UserAgent) {
        builder = builder.user_agent(user_agent);
    }
    if is_enabled(ClientConfigKey::NoSystemCertificates) {
        builder = builder.tls_certs_only([]);
    }
    if let Some(url) = get_option(ClientConfigKey::ProxyUrl) {
        let excluded_hosts = get_option(ClientConfigKey::ProxyExcludes).unwrap_or_default();
        let excluded_hosts = reqwest::NoProxy::from_string(&excluded_hosts);
        builder = builder.proxy(reqwest::Proxy::all(url)?.no_proxy(excluded_hosts));
        if let Some(pem) = get_option(ClientConfigKey::ProxyCaCertificate) {
            builder = builder.tls_certs_merge([reqwest::Certificate::from_pem(pem.as_bytes())?]);
        }
    }
    builder.build()
}

#[derive(Debug)]
struct Transport {
    client: HttpClient,
    upload_client: reqwest::Client,
    silence_timeout: Duration,
}

impl HttpService for Transport {
    fn call<'this: 'call, 'call>(
        &'this self,
        request: HttpRequest,
    ) -> BoxFuture<'call, Result<HttpResponse, HttpError>> {
        let response = match request.body().content_length() > BLOCK_BYTES {
            true => self.send_upload(request).boxed(),
            false => self.send_request(request).boxed(),
        };
        // The library repeats every request after this kind of error, which is safe for every write of a backup.
        response.map_err(|error| HttpError::new(HttpErrorKind::Request, error)).boxed()
    }
}

impl Transport {
    /// The library resumes only the body of an object, so any other one is received here.
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_download = request.method().is_safe() && request.uri().query().is_none();
        let (head, body) = self.client.execute(request).await?.into_parts();
        let body =
            if is_download && head.status.is_success() { body } else { body.bytes().await?.into() };
        Ok(HttpResponse::from_parts(head, body))
    }

    async fn send_upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let (progress_sender, mut progress) = watch::channel(0);
        let (body_bytes, sender) = (body.len(), progress_sender.clone());
        let blocks = (0..body_bytes).step_by(BLOCK_BYTES).map(move |start| {
            let end = body_bytes.min(start + BLOCK_BYTES);
            sender.send_replace(end);
            Ok::<Bytes, Infallible>(body.slice(start..end))
        });
        let exchange = async {
            let mut headers = head.headers;
            headers.insert(reqwest::header::CONTENT_LENGTH, body_bytes.into());
            let request = self.upload_client.request(head.method, head.uri.to_string());
            let body = reqwest::Body::wrap_stream(stream::iter(blocks));
            let reply = request.headers(headers).body(body).send().await?;
            let (status, headers) = (reply.status(), reply.headers().clone());
            let mut response = HttpResponse::new(reply.bytes().await?.into());
            (*response.status_mut(), *response.headers_mut()) = (status, headers);
            Ok::<_, reqwest::Error>(response)
        };
        let wait_for_silence = async {
            let start_time = Instant::now();
            loop {
                let drain_time = bound_drain_time(*progress.borrow(), start_time.elapsed());
                if timeout(self.silence_timeout + drain_time, progress.changed()).await.is_err() {
                    return std::io::Error::other("the upload has stopped moving");
                }
            }
        };
        tokio::select! {
            result = exchange => result.map_err(|it| HttpError::new(HttpErrorKind::Request, it.without_url())),
            error = wait_for_silence => Err(HttpError::new(HttpErrorKind::Request, error)),
        }
    }
}

/// Returns for how long a connection can keep sending unobserved, once it has accepted `byte_count` in `elapsed`.
fn bound_drain_time(byte_count: usize, elapsed: Duration) -> Duration {
    let buffered_bytes = byte_count.min(MAX_BUFFERED_BYTES);
    let bytes_per_second = (byte_count - buffered_bytes) as f64 / elapsed.as_secs_f64().max(1.0);
    Duration::from_secs_f64(buffered_bytes as f64 / bytes_per_second.max(MIN_BYTES_PER_SECOND))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;

    const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

    /// Sends an upload to a server that pauses after each block, and answers if `has_response`.
    async fn upload(
        block_count: usize,
        pause: Duration,
        has_response: bool,
    ) -> Result<HttpResponse, HttpError> {
        #[allow(deprecated, reason = "see journal/tls-and-roles.md")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(vec![1; block_count * BLOCK_BYTES].into());
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        *request.method_mut() = reqwest::Method::PUT;
        std::thread::spawn(move || {
            let mut stream = BufReader::new(listener.accept()?.0);
            while stream.read_line(&mut String::new())? > "\r\n".len() {}
            for _ in 0..block_count {
                stream.read_exact(&mut [0; BLOCK_BYTES])?;
                std::thread::sleep(pause);
            }
            if has_response {
                stream.get_mut().write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")?;
            }
            stream.read_to_end(&mut Vec::new())
        });
        let options = ClientOptions::new()
            .with_allow_http(true)
            .with_config(ClientConfigKey::NoSystemCertificates, "true");
        let client = Connector { silence_timeout: SILENCE_TIMEOUT }.connect(&options).unwrap();
        client.execute(request).await
    }

    #[tokio::test]
    async fn upload_outlasts_the_timeout_only_while_it_moves() {
        let (slow, unanswered) = tokio::join!(
            upload(30, SILENCE_TIMEOUT / 10, true),
            upload(2 * MAX_BUFFERED_BYTES / BLOCK_BYTES, Duration::ZERO, false)
        );
        assert_eq!(slow.unwrap().status(), 200);
        assert!(unanswered.unwrap_err().to_string().contains("stopped moving"));
    }
}
