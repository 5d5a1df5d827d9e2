//! A certificate authority in a directory, and the credentials that it issues.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SanType,
};
use rustls::pki_types::{ServerName, UnixTime};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::credentials::{parse_certificates, read_expiry};
use crate::revocation::{
    encode_pem, find_key_id, is_list_of, is_possibly_valid, parse_lists, read_revocation_file,
};
use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, Principal, REVOCATION_FILE, Role, SerialNumber};

const CA_KEY_FILE: &str = "ca.key";
/// A new certificate is also valid on a machine whose clock is behind by this much.
const BACKDATING: Duration = Duration::from_secs(3600);
const MAX_LIFETIME: Duration = Duration::from_secs(100 * 366 * 24 * 3600);

pub struct Authority {
    directory: PathBuf,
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
        Ok(Self { directory: directory.into(), issuer: Issuer::new(parameters, key), trusted_pem })
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let read_authority = || -> Result<Self> {
            let read_file = |name| fs::read_to_string(directory.join(name)).context(name);
            let key = KeyPair::from_pem(&read_file(CA_KEY_FILE)?).context(CA_KEY_FILE)?;
            let trusted_pem = read_file(CA_FILE)?;
            let issuer = Issuer::from_ca_cert_pem(&trusted_pem, key).context(CA_FILE)?;
            Ok(Self { directory: directory.into(), issuer, trusted_pem })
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
        let trusted = parse_certificates(self.trusted_pem.as_bytes())?;
        ensure!(
            UnixTime::now() <= read_expiry(&trusted[0])?,
            "the authority in {} has expired; `torpor cert ca` creates a new one",
            self.directory.display()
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
        write_files(directory, files)?;
        match read_revocation_file(&self.directory)? {
            Some(lists) => write_files(directory, [(REVOCATION_FILE, &String::from_utf8(lists)?)]),
            None => Ok(()),
        }
    }

    /// Returns the serial number of the certificate at `path`, which is a file or a directory of
    /// credentials. This authority must have issued it.
    pub fn read_serial(&self, path: &Path) -> Result<SerialNumber> {
        let path = if path.is_dir() { path.join(CERTIFICATE_FILE) } else { path.into() };
        let read_serial = || -> Result<SerialNumber> {
            let (chain, trusted) = (
                parse_certificates(&fs::read(&path)?)?,
                parse_certificates(self.trusted_pem.as_bytes())?,
            );
            let (certificate, authority) =
                (parse_x509_certificate(&chain[0])?.1, parse_x509_certificate(&trusted[0])?.1);
            ensure!(
                !certificate.is_ca(),
                "it is an authority; remove it from each {CA_FILE} instead"
            );
            ensure!(
                certificate.issuer() == authority.subject(),
                "its issuer is {}, not {}",
                certificate.issuer(),
                authority.subject()
            );
            ensure!(
                is_possibly_valid(certificate.verify_signature(Some(authority.public_key()))),
                "another authority with the name {} has signed it",
                authority.subject()
            );
            Ok(SerialNumber(certificate.serial.clone()))
        };
        read_serial().with_context(|| format!("cannot revoke {}", path.display()))
    }

    /// Adds `serials` to this authority's `ca.crl`, and returns the number of certificates in its list.
    /// The lists of other authorities in that file stay.
    pub fn revoke_certificates(&self, serials: &[SerialNumber]) -> Result<usize> {
        // Two concurrent commands would otherwise each drop the other's serials.
        let lock = fs::File::open(&self.directory)?;
        lock.lock()?;
        let trusted = parse_certificates(self.trusted_pem.as_bytes())?;
        let (authority, now) = (parse_x509_certificate(&trusted[0])?.1, SystemTime::now());
        let (mut times, mut pem) = (BTreeMap::new(), String::new());
        for der in parse_lists(read_revocation_file(&self.directory)?.as_deref())? {
            let list = parse_x509_crl(&der).context(REVOCATION_FILE)?.1;
            if is_list_of(&list, &authority) {
                let entries = list.iter_revoked_certificates();
                times.extend(
                    entries.map(|it| (it.serial().clone(), it.revocation_date.to_datetime())),
                );
            } else {
                pem += &encode_pem("X509 CRL", &der);
            }
        }
        for SerialNumber(serial) in serials {
            times.entry(serial.clone()).or_insert(now.into());
        }
        let revoked_certs =
            Vec::from_iter(times.iter().map(|(serial, &revocation_time)| RevokedCertParams {
                serial_number: serial.to_bytes_be().into(),
                revocation_time,
                reason_code: None,
                invalidity_date: None,
            }));
        let key_id = find_key_id(&authority);
        let parameters = CertificateRevocationListParams {
            this_update: (now - BACKDATING).into(),
            next_update: (now + MAX_LIFETIME).into(),
            // The list only grows.
            crl_number: (times.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: key_id.map_or(KeyIdMethod::Sha256, KeyIdMethod::PreSpecified),
        };
        pem.insert_str(0, &parameters.signed_by(&self.issuer)?.pem()?);
        write_files(&self.directory, [(REVOCATION_FILE, &pem)])?;
        Ok(times.len())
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
            file.as_file().sync_all()?;
            file.persist(directory.join(name))?;
        }
        Ok(torpor_files::sync_directory(directory)?)
    };
    write_all().with_context(|| format!("cannot write to {}", directory.display()))
}
