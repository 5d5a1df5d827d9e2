//! A directory with a certificate, its key and the trusted authorities, kept current by a thread.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fmt, fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::{Mutex, RwLock};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};
use tokio::sync::watch;

use crate::connection::parse_server_name;
use crate::revocation::{Revocations, encode_pem, read_revocation_file};
use crate::verifier::Verifier;
use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, Principal, Role, SerialNumber, Service};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share their state. Changed files take effect within about a second.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    current: RwLock<Arc<Configuration>>,
    /// The files of `current`. Whoever replaces that holds this lock.
    contents: Mutex<FileContents>,
    /// The addresses for which every certificate must be valid.
    addresses: RwLock<Vec<String>>,
    /// Counts the reload intervals, so that a connection needs no clock to know when to check.
    tick_count: AtomicU64,
    principal_changes: watch::Sender<()>,
}

/// The bytes of `ca.crt`, `tls.crt` and `tls.key`, and those of `ca.crl`.
type FileContents = ([Vec<u8>; 3], Option<Vec<u8>>);

/// What one version of the files gives.
pub(crate) struct Configuration {
    chain: Vec<CertificateDer<'static>>,
    own: CertificateSummary,
    authorities: Vec<CertificateDer<'static>>,
    /// The earliest one of `chain` and its authority.
    expiry: UnixTime,
    verifier: Arc<Verifier>,
    client: ClientConfig,
    /// Requires a client certificate.
    server: ServerConfig,
    optional_verifier_server: ServerConfig,
}

#[derive(Debug)]
pub struct CertificateSummary {
    pub principal: Principal,
    /// The common name.
    pub name: String,
    pub serial: SerialNumber,
}

impl From<Principal> for CertificateSummary {
    fn from(principal: Principal) -> Self {
        let (name, serial) = Default::default();
        Self { principal, name, serial }
    }
}

impl Credentials {
    /// Reads `ca.crt`, `tls.crt` and `tls.key` in `directory`, and checks that they fit together.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let (contents, configuration) = read_files(&directory)
            .and_then(|contents| {
                Configuration::parse(&contents, None, None).map(|parsed| (contents, parsed))
            })
            .with_context(|| {
                format!("cannot load the TLS credentials in {}", directory.display())
            })?;
        Self::start_reloads(directory, Arc::new(configuration), contents)
    }

    /// Returns credentials for the child of a `fork`, which lacks the thread of these. While the files are
    /// invalid, it keeps the parent's version of them.
    pub fn reopen_after_fork(&self) -> Result<Self> {
        Self::load(&self.0.directory).or_else(|error| {
            // The parent's thread can have held the lock.
            let configuration = self.0.current.try_read().ok_or(error)?.clone();
            Self::start_reloads(self.0.directory.clone(), configuration, FileContents::default())
        })
    }

    fn start_reloads(
        directory: PathBuf,
        configuration: Arc<Configuration>,
        contents: FileContents,
    ) -> Result<Self> {
        let shared = Arc::new(Shared {
            directory,
            current: RwLock::new(configuration),
            contents: Mutex::new(contents),
            addresses: RwLock::default(),
            tick_count: AtomicU64::new(0),
            principal_changes: watch::Sender::new(()),
        });
        let weak = Arc::downgrade(&shared);
        thread::Builder::new().name("tls-reload".into()).spawn(|| watch_files(weak))?;
        Ok(Self(shared))
    }

    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// A reload never changes the role.
    pub fn get_role(&self) -> Role {
        self.get_configuration().own.principal.get_role()
    }

    /// The receiver is notified after each reload that changes the prefixes or the feed names.
    pub fn watch_principal(&self) -> watch::Receiver<()> {
        self.0.principal_changes.subscribe()
    }

    /// Returns the Unix time at which the current certificate or its authority expires.
    pub fn get_expiry_seconds(&self) -> u64 {
        self.get_configuration().expiry.as_secs()
    }

    pub fn get_serial(&self) -> SerialNumber {
        self.get_configuration().own.serial.clone()
    }

    /// Returns the number of certificates in the loaded `ca.crl`.
    pub fn get_revocation_count(&self) -> usize {
        self.get_configuration().verifier.revocations.count_certificates()
    }

    /// Returns the revocation lists in effect and the trusted authorities in PEM, or nothing without a list.
    pub fn export_revocations(&self) -> String {
        let configuration = self.get_configuration();
        let mut pem = configuration.verifier.revocations.encode_lists();
        if !pem.is_empty() {
            pem.extend(configuration.authorities.iter().map(|it| encode_pem("CERTIFICATE", it)));
        }
        pem
    }

    /// Applies the result of [`Self::export_revocations`] as if this process had loaded it before its files.
    pub fn import_revocations(&self, pem: &str) -> Result<()> {
        if pem.is_empty() {
            return Ok(());
        }
        let saved = Revocations::parse(Some(pem.as_bytes()), &parse_certificates(pem.as_bytes())?)?;
        let contents = self.0.contents.lock();
        let configuration =
            Configuration::parse(&contents, Some(&self.get_configuration()), Some(&saved))?;
        *self.0.current.write() = Arc::new(configuration);
        Ok(())
    }

    /// Checks that whoever dials `address`, a `host:port`, accepts the certificate's names. A
    /// reload keeps that so.
    pub fn check_address(&self, address: &str) -> Result<()> {
        self.0.addresses.write().push(address.into());
        self.get_configuration().check_address(address)
    }

    pub(crate) fn get_configuration(&self) -> Arc<Configuration> {
        self.0.current.read().clone()
    }

    pub(crate) fn get_tick_count(&self) -> u64 {
        self.0.tick_count.load(Ordering::Relaxed)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Credentials").field(&self.0.directory).finish()
    }
}

fn read_files(directory: &Path) -> Result<FileContents> {
    let read_file = |name| fs::read(directory.join(name)).context(name);
    let required = [read_file(CA_FILE)?, read_file(CERTIFICATE_FILE)?, read_file(KEY_FILE)?];
    Ok((required, read_revocation_file(directory)?))
}

/// Compares contents, since modification times miss a swapped symbolic link. Files that are invalid
/// or half replaced leave the previous credentials in use.
fn watch_files(shared: Weak<Shared>) {
    let mut last_error = None;
    loop {
        thread::sleep(RELOAD_INTERVAL);
        let Some(shared) = shared.upgrade() else { return };
        let error = shared.reload_files().err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            let directory = shared.directory.display();
            tracing::warn!(%directory, error, "keeping the previous TLS credentials");
        }
        last_error = error;
        shared.tick_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Shared {
    fn reload_files(&self) -> Result<()> {
        let contents = read_files(&self.directory)?;
        let mut loaded_contents = self.contents.lock();
        if contents != *loaded_contents {
            let configuration =
                Configuration::parse(&contents, Some(&self.current.read().clone()), None)?;
            let role = configuration.own.principal.get_role();
            let expected_role = self.current.read().own.principal.get_role();
            ensure!(
                role == expected_role,
                "{CERTIFICATE_FILE} has role {role}, not {expected_role}"
            );
            for address in self.addresses.read().iter() {
                configuration
                    .check_address(address)
                    .with_context(|| format!("{CERTIFICATE_FILE} is not valid for {address}"))?;
            }
            let has_new_principal =
                configuration.own.principal != self.current.read().own.principal;
            *self.current.write() = Arc::new(configuration);
            self.principal_changes.send_if_modified(|()| has_new_principal);
            *loaded_contents = contents;
            tracing::info!(directory = %self.directory.display(), "reloaded the TLS credentials");
        }
        Ok(())
    }
}

impl Configuration {
    /// `loaded` is the configuration that this one replaces, and `saved` has the lists of an earlier process.
    fn parse(
        ([ca_pem, certificate_pem, key_pem], lists_pem): &FileContents,
        loaded: Option<&Self>,
        saved: Option<&Revocations>,
    ) -> Result<Self> {
        let authorities = parse_certificates(ca_pem).context(CA_FILE)?;
        let chain = parse_certificates(certificate_pem).context(CERTIFICATE_FILE)?;
        // The parser's error can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(key_pem)
            .map_err(|_| anyhow!("{KEY_FILE} holds no unencrypted private key in PEM format"))?;

        let provider = create_provider();
        let mut revocations = Revocations::parse(lists_pem.as_deref(), &authorities)?;
        loaded.inspect(|loaded| revocations.keep_newer_lists(&loaded.verifier.revocations));
        saved.inspect(|saved| revocations.keep_newer_lists(saved));
        let verifier = Arc::new(Verifier::new(&authorities, revocations, &provider)?);
        let build_server = |verifier: Arc<Verifier>| -> Result<ServerConfig> {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())
                .with_context(|| format!("{KEY_FILE} is not the key of {CERTIFICATE_FILE}"))?;
            // A resumed session would skip the verification of the certificate.
            server.send_tls13_tickets = 0;
            Ok(server)
        };
        let server = build_server(verifier.clone())?;
        let optional_verifier_server = build_server(Arc::new(verifier.allow_anonymous_clients()))?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_auth_cert(chain.clone(), key)?;
        client.resumption = Resumption::disabled();

        let own = summarize_certificate(&chain[0]).context(CERTIFICATE_FILE)?;
        let expiry = match loaded.filter(|it| it.chain == chain && it.authorities == authorities) {
            // A new revocation list applies even if it names this process's own certificate.
            Some(loaded) => loaded.expiry,
            None => verifier
                .verify_chain(&chain, UnixTime::now())
                .with_context(|| format!("{CERTIFICATE_FILE} is not valid under {CA_FILE}"))?,
        };
        Ok(Self {
            chain,
            own,
            authorities,
            expiry,
            verifier,
            client,
            server,
            optional_verifier_server,
        })
    }

    fn check_address(&self, address: &str) -> Result<()> {
        let certificate = ParsedCertificate::try_from(&self.chain[0])?;
        Ok(verify_server_name(&certificate, &parse_server_name(address)?)?)
    }

    /// Checks the non-empty `chain` against the trusted authorities, their revocations and the current time.
    /// Returns the time until which the result holds.
    pub fn verify_chain(&self, chain: &[CertificateDer]) -> Result<UnixTime, rustls::Error> {
        self.verifier.verify_chain(chain, UnixTime::now())
    }

    pub fn build_client_config(&self, service: Service) -> Arc<ClientConfig> {
        let mut client = self.client.clone();
        client.alpn_protocols = vec![service.get_alpn_protocol().into()];
        Arc::new(client)
    }

    pub fn build_server_config(&self, service: Service) -> Arc<ServerConfig> {
        let mut server = match service {
            Service::Peer | Service::Grpc => self.server.clone(),
            Service::Http => self.optional_verifier_server.clone(),
        };
        server.alpn_protocols = vec![service.get_alpn_protocol().into()];
        Arc::new(server)
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange; see journal/tls-and-roles.md")]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Returns at least one certificate.
pub(crate) fn parse_certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().ok();
    certificates.filter(|list| !list.is_empty()).context("expected certificates in PEM format")
}

pub(crate) fn summarize_certificate(certificate: &CertificateDer) -> Result<CertificateSummary> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let name = certificate.subject().iter_common_name().find_map(|name| name.as_str().ok());
    Ok(CertificateSummary {
        principal: Principal::from_certificate(&certificate)?,
        name: name.unwrap_or_default().into(),
        serial: SerialNumber(certificate.serial.clone()),
    })
}

pub(crate) fn read_expiry(certificate: &CertificateDer) -> Result<UnixTime> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let expiry_seconds = certificate.validity().not_after.timestamp().try_into()?;
    Ok(UnixTime::since_unix_epoch(Duration::from_secs(expiry_seconds)))
}
