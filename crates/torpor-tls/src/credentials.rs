//! A directory with a certificate, its key and the trusted authorities, kept current by a thread.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fmt, fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::RwLock;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;

use crate::connection::parse_server_name;
use crate::revocation::{count_revocations, parse_lists, read_revocation_file};
use crate::{
    CA_FILE, CERTIFICATE_FILE, KEY_FILE, Principal, REVOCATION_FILE, Role, SerialNumber, Service,
};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share their state. Changed files take effect within about a second.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    directory: PathBuf,
    current: RwLock<Arc<Configuration>>,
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
    revocation_count: usize,
    verifier: Arc<dyn ClientCertVerifier>,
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
    pub(crate) expiry: UnixTime,
}

impl From<Principal> for CertificateSummary {
    fn from(principal: Principal) -> Self {
        let (name, serial) = Default::default();
        Self { principal, name, serial, expiry: UnixTime::since_unix_epoch(Duration::MAX) }
    }
}

impl Credentials {
    /// Reads `ca.crt`, `tls.crt` and `tls.key` in `directory`, and checks that they fit together.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let (contents, configuration) = read_files(&directory)
            .and_then(|contents| Configuration::parse(&contents).map(|parsed| (contents, parsed)))
            .with_context(|| {
                format!("cannot load the TLS credentials in {}", directory.display())
            })?;
        let current = RwLock::new(Arc::new(configuration));
        let shared = Arc::new(Shared {
            directory,
            current,
            addresses: RwLock::default(),
            tick_count: AtomicU64::new(0),
            principal_changes: watch::Sender::new(()),
        });
        let weak = Arc::downgrade(&shared);
        thread::Builder::new().name("tls-reload".into()).spawn(|| watch_files(weak, contents))?;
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

    /// Returns the Unix time at which the current certificate expires.
    pub fn get_expiry_seconds(&self) -> u64 {
        self.get_configuration().own.expiry.as_secs()
    }

    pub fn get_serial(&self) -> SerialNumber {
        self.get_configuration().own.serial.clone()
    }

    /// Returns the number of certificates in the loaded `ca.crl`.
    pub fn get_revocation_count(&self) -> usize {
        self.get_configuration().revocation_count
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
fn watch_files(shared: Weak<Shared>, mut loaded_contents: FileContents) {
    let mut last_error = None;
    loop {
        thread::sleep(RELOAD_INTERVAL);
        let Some(shared) = shared.upgrade() else { return };
        let error =
            shared.reload_files(&mut loaded_contents).err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            let directory = shared.directory.display();
            tracing::warn!(%directory, error, "keeping the previous TLS credentials");
        }
        last_error = error;
        shared.tick_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Shared {
    fn reload_files(&self, loaded_contents: &mut FileContents) -> Result<()> {
        let contents = read_files(&self.directory)?;
        if contents != *loaded_contents {
            let configuration = Configuration::parse(&contents)?;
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
    fn parse(([ca_pem, certificate_pem, key_pem], lists_pem): &FileContents) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for authority in parse_certificates(ca_pem).context(CA_FILE)? {
            roots.add(authority).context(CA_FILE)?;
        }
        let chain = parse_certificates(certificate_pem).context(CERTIFICATE_FILE)?;
        // The parser's error can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(key_pem)
            .map_err(|_| anyhow!("{KEY_FILE} holds no unencrypted private key in PEM format"))?;

        let (roots, provider) = (Arc::new(roots), create_provider());
        let lists = parse_lists(lists_pem.as_deref())?;
        let revocation_count = count_revocations(&lists).context(REVOCATION_FILE)?;
        // An authority without a list has revoked nothing.
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists.clone())
            .allow_unknown_revocation_status();
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
            .with_crls(lists)
            .allow_unknown_revocation_status()
            .build()
            .context(REVOCATION_FILE)?;
        let optional_verifier = verifier.clone().allow_unauthenticated().build()?;
        let verifier = verifier.build()?;
        let build_server = |verifier| -> Result<ServerConfig> {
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
        let optional_verifier_server = build_server(optional_verifier)?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(server_verifier)
            .with_client_auth_cert(chain.clone(), key)?;
        client.resumption = Resumption::disabled();

        let own = summarize_certificate(&chain[0]).context(CERTIFICATE_FILE)?;
        let configuration = Self {
            chain,
            own,
            revocation_count,
            verifier,
            client,
            server,
            optional_verifier_server,
        };
        configuration
            .verify_chain(&configuration.chain)
            .with_context(|| format!("{CERTIFICATE_FILE} is not valid under {CA_FILE}"))?;
        Ok(configuration)
    }

    fn check_address(&self, address: &str) -> Result<()> {
        let certificate = ParsedCertificate::try_from(&self.chain[0])?;
        Ok(verify_server_name(&certificate, &parse_server_name(address)?)?)
    }

    /// Checks the non-empty `chain` against the trusted authorities, their revocations and the current time.
    pub fn verify_chain(&self, chain: &[CertificateDer]) -> Result<(), rustls::Error> {
        self.verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map(drop)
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
    let expiry_seconds = certificate.validity().not_after.timestamp().try_into()?;
    let name = certificate.subject().iter_common_name().find_map(|name| name.as_str().ok());
    Ok(CertificateSummary {
        principal: Principal::from_certificate(&certificate)?,
        name: name.unwrap_or_default().into(),
        serial: SerialNumber(certificate.serial.clone()),
        expiry: UnixTime::since_unix_epoch(Duration::from_secs(expiry_seconds)),
    })
}
