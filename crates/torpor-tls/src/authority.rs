//! A certificate authority in a directory, and the credentials that it issues.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rustls::pki_types::ServerName;

use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, Principal, Role};

const CA_KEY_FILE: &str = "ca.key";
/// A new certificate is also valid on a machine whose clock is behind by this much.
const BACKDATING: Duration = Duration::from_secs(3600);
const MAX_LIFETIME: Duration = Duration::from_secs(100 * 366 * 24 * 3600);

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// The contents of `ca.crt`: this authority's certificate, then any others to trust.
    trusted_pem: String,
}

pub struct CertificateRequest {
    /// The common name. It only helps people to tell certificates apart.
    pub name: String,
    pub principal: Principal,
    /// The DNS names and IP addresses at which a node is dialed.
    pub hosts: Vec<String>,
    pub lifetime: Duration,
}

impl Authority {
    /// Writes a new authority to `directory`. It never replaces one.
    pub fn create(directory: &Path, lifetime: Duration) -> Result<Self> {
        for path in [CA_KEY_FILE, CA_FILE].map(|name| directory.join(name)) {
            ensure!(!path.exists(), "{} already exists; choose another directory", path.display());
        }
        let key = KeyPair::generate()?;
        let mut parameters = build_parameters("Torpor CA", lifetime)?;
        // Two authorities are trusted during a rotation, and a verifier finds an issuer by name.
        let key_id = parameters.key_identifier(&key);
        let suffix: String = key_id.iter().take(4).map(|byte| format!("{byte:02x}")).collect();
        parameters.distinguished_name.push(DnType::CommonName, format!("Torpor CA {suffix}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let trusted_pem = parameters.self_signed(&key)?.pem();
        write_files(directory, [(CA_KEY_FILE, &key.serialize_pem()), (CA_FILE, &trusted_pem)])?;
        Ok(Self { issuer: Issuer::new(parameters, key), trusted_pem })
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let read_authority = || -> Result<Self> {
            let read_file = |name| fs::read_to_string(directory.join(name)).context(name);
            let key = KeyPair::from_pem(&read_file(CA_KEY_FILE)?).context(CA_KEY_FILE)?;
            let trusted_pem = read_file(CA_FILE)?;
            let issuer = Issuer::from_ca_cert_pem(&trusted_pem, key).context(CA_FILE)?;
            Ok(Self { issuer, trusted_pem })
        };
        read_authority().with_context(|| {
            let directory = directory.display();
            format!("cannot open the authority in {directory} (`torpor cert ca` creates one)")
        })
    }

    /// Writes credentials with a new key to `directory`, in place of any that it holds.
    pub fn issue_credentials(&self, request: &CertificateRequest, directory: &Path) -> Result<()> {
        ensure!(
            !directory.join(CA_KEY_FILE).exists(),
            "{} holds the key of an authority; choose another directory",
            directory.display()
        );
        let mut parameters = build_parameters(&request.name, request.lifetime)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if request.principal.get_role() == Role::Node {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let uri = SanType::URI(request.principal.to_string().try_into()?);
        let hosts = request.hosts.iter().map(|host| parse_host(host));
        parameters.subject_alt_names = hosts.chain([Ok(uri)]).collect::<Result<_>>()?;

        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?.pem();
        let key = key.serialize_pem();
        let files =
            [(CA_FILE, &self.trusted_pem), (KEY_FILE, &key), (CERTIFICATE_FILE, &certificate)];
        write_files(directory, files)
    }
}

fn build_parameters(name: &str, lifetime: Duration) -> Result<CertificateParams> {
    ensure!(lifetime <= MAX_LIFETIME, "the lifetime is above the limit of 100 years");
    let (mut parameters, now) = (CertificateParams::default(), SystemTime::now());
    parameters.not_before = (now - BACKDATING).into();
    parameters.not_after = (now + lifetime).into();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, name);
    Ok(parameters)
}

fn parse_host(host: &str) -> Result<SanType> {
    if let Ok(address) = host.parse() {
        return Ok(SanType::IpAddress(address));
    }
    ensure!(
        ServerName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok(),
        "host {host:?} is neither a DNS name nor an IP address; give it without a port"
    );
    Ok(SanType::DnsName(host.try_into()?))
}

/// Replaces each file atomically. A temporary file has mode 0600 from its creation.
fn write_files<const N: usize>(directory: &Path, files: [(&str, &String); N]) -> Result<()> {
    let write_all = || -> Result<()> {
        torpor_files::create_directory(directory)?;
        for (name, contents) in files {
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(contents.as_bytes())?;
            file.persist(directory.join(name))?.sync_all()?;
        }
        Ok(torpor_files::sync_directory(directory)?)
    };
    write_all().with_context(|| format!("cannot write to {}", directory.display()))
}
