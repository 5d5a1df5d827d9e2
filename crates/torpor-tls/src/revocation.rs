//! Serial numbers, and the revocation lists that hold them.
//!
//! An authority is its public key. Its name and its key identifier can change when it is signed again, so
//! only a signature shows that a list and a certificate are from different authorities.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;
use std::{fmt, fs, io};

use anyhow::{Context, Result, ensure};
use rustls::CertificateError;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::num_bigint::BigUint;
use x509_parser::prelude::{
    CertificateRevocationList, FromDer, ParsedExtension, SubjectPublicKeyInfo, X509Certificate,
    X509Error, X509Extension, X509Name,
};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::REVOCATION_FILE;

/// The limit of RFC 5280.
const MAX_SERIAL_BITS: u64 = 160;

/// Identifies a certificate among those of its authority. Its text is hexadecimal.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SerialNumber(pub(crate) BigUint);

impl fmt::Display for SerialNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

impl FromStr for SerialNumber {
    type Err = anyhow::Error;

    /// Also takes the forms that OpenSSL prints: in upper case, and with colons.
    fn from_str(text: &str) -> Result<Self> {
        let number = BigUint::parse_bytes(text.replace(':', "").as_bytes(), 16)
            .with_context(|| format!("serial number {text:?} is not hexadecimal"))?;
        ensure!(number.bits() <= MAX_SERIAL_BITS, "serial number {text:?} has more than 20 bytes");
        Ok(Self(number))
    }
}

/// Returns `None` if `directory` has no revocation file.
pub(crate) fn read_revocation_file(directory: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(directory.join(REVOCATION_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).context(REVOCATION_FILE),
    }
}

/// Refuses a file without a list, so that one that is half copied revives no certificate.
pub(crate) fn parse_lists(
    pem: Option<&[u8]>,
) -> Result<Vec<CertificateRevocationListDer<'static>>> {
    let Some(pem) = pem else { return Ok(Vec::new()) };
    let lists = CertificateRevocationListDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    (lists.ok().filter(|lists| !lists.is_empty()))
        .with_context(|| format!("{REVOCATION_FILE}: expected revocation lists in PEM format"))
}

/// The revoked certificates of all lists.
#[derive(Clone, Debug, Default)]
pub(crate) struct Revocations {
    issuers: BTreeMap<Issuer, IssuerRevocations>,
    /// Of the authorities in `ca.crt`.
    trusted_keys: BTreeSet<PublicKey>,
}

/// A `SubjectPublicKeyInfo` in DER.
type PublicKey = Vec<u8>;

/// What a list or a certificate states about its signer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Issuer {
    /// In DER.
    name: Vec<u8>,
    key_id: Option<Vec<u8>>,
}

#[derive(Clone, Debug, Default)]
struct IssuerRevocations {
    /// The issue time and the number of the newest list.
    version: (i64, Option<BigUint>),
    serials: BTreeSet<BigUint>,
    /// The sources of `serials`, in DER.
    lists: BTreeSet<Vec<u8>>,
    /// The signers of `lists`. Empty unless `ca.crt` has had one, so also for an intermediate authority.
    signer_keys: BTreeSet<PublicKey>,
}

impl IssuerRevocations {
    /// A list can only take rights away, so one whose signer is unknown applies to every issuer of its name.
    fn applies_to(&self, issuer: &Issuer, certificate: &X509Certificate) -> bool {
        let has_signed = |key: &PublicKey| {
            SubjectPublicKeyInfo::from_der(key)
                .is_ok_and(|(_, key)| is_possibly_valid(certificate.verify_signature(Some(&key))))
        };
        issuer.can_equal(&Issuer::new(certificate.issuer(), certificate.extensions()))
            || self.signer_keys.iter().any(has_signed)
            || self.signer_keys.is_empty() && issuer.name == certificate.issuer().as_raw()
    }
}

impl Issuer {
    fn new(name: &X509Name, extensions: &[X509Extension]) -> Self {
        let key_id = extensions.iter().find_map(|it| match it.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(id) => id.key_identifier.as_ref(),
            _ => None,
        });
        Self { name: name.as_raw().into(), key_id: key_id.map(|id| id.0.into()) }
    }

    fn from_authority(authority: &X509Certificate) -> Self {
        Self { name: authority.subject().as_raw().into(), key_id: find_key_id(authority) }
    }

    fn can_equal(&self, other: &Self) -> bool {
        self.name == other.name
            && self
                .key_id
                .as_ref()
                .zip(other.key_id.as_ref())
                .is_none_or(|(own, other)| own == other)
    }
}

impl Revocations {
    /// Refuses a damaged list of one of `authorities`, which could lack a certificate.
    pub fn parse(pem: Option<&[u8]>, authorities: &[CertificateDer]) -> Result<Self> {
        let authorities = authorities.iter().map(|it| Ok(parse_x509_certificate(it)?.1));
        let (authorities, mut issuers) =
            (authorities.collect::<Result<Vec<_>>>()?, BTreeMap::new());
        for der in parse_lists(pem)? {
            let list = parse_x509_crl(&der).context(REVOCATION_FILE)?.1;
            let issuer = Issuer::new(list.issuer(), list.extensions());
            let signers = Vec::from_iter(authorities.iter().filter(|it| is_list_of(&list, it)));
            ensure!(
                !signers.is_empty()
                    || !authorities.iter().any(|it| issuer.can_equal(&Issuer::from_authority(it))),
                "{REVOCATION_FILE}: the list of {} has an invalid signature",
                list.issuer()
            );
            let entry: &mut IssuerRevocations = issuers.entry(issuer).or_default();
            entry.signer_keys.extend(signers.iter().map(|it| it.public_key().raw.into()));
            let version = (list.last_update().timestamp(), list.crl_number().cloned());
            entry.version = version.max(entry.version.clone());
            entry.serials.extend(list.iter_revoked_certificates().map(|it| it.serial().clone()));
            entry.lists.insert(der.to_vec());
        }
        let trusted_keys = authorities.iter().map(|it| it.public_key().raw.into()).collect();
        Ok(Self { issuers, trusted_keys })
    }

    /// Adds the lists of `loaded` that are newer than these or missing from them, so that neither an old
    /// copy nor the file of another authority revives a certificate. Only that of a removed authority ends.
    pub fn keep_newer_lists(&mut self, loaded: &Self) {
        for (issuer, loaded_entry) in &loaded.issuers {
            let signer_keys = &loaded_entry.signer_keys;
            let is_outdated = match self.issuers.get(issuer) {
                Some(entry) => entry.version < loaded_entry.version,
                None => signer_keys.is_empty() || !signer_keys.is_disjoint(&self.trusted_keys),
            };
            if is_outdated {
                tracing::warn!(
                    "{REVOCATION_FILE} lacks a loaded list or has an older one; the loaded list stays \
                     in effect"
                );
                let entry = self.issuers.entry(issuer.clone()).or_default();
                entry.version = loaded_entry.version.clone();
                entry.serials.extend(loaded_entry.serials.iter().cloned());
                entry.lists.extend(loaded_entry.lists.iter().cloned());
            }
            if let Some(entry) = self.issuers.get_mut(issuer) {
                entry.signer_keys.extend(signer_keys.iter().cloned());
            }
        }
    }

    /// Returns the lists in the format of `ca.crl`. Without a list, the result is empty.
    pub fn encode_lists(&self) -> String {
        let lists = self.issuers.values().flat_map(|entry| &entry.lists);
        lists.map(|der| encode_pem("X509 CRL", der)).collect()
    }

    pub fn count_certificates(&self) -> usize {
        self.issuers.values().map(|entry| entry.serials.len()).sum()
    }

    pub fn check_certificate(&self, der: &CertificateDer) -> Result<(), CertificateError> {
        let certificate = parse_x509_certificate(der).map_err(|_| CertificateError::BadEncoding)?.1;
        let mut entries =
            self.issuers.iter().filter(|(_, entry)| entry.serials.contains(&certificate.serial));
        match entries.any(|(issuer, entry)| entry.applies_to(issuer, &certificate)) {
            true => Err(CertificateError::Revoked),
            false => Ok(()),
        }
    }
}

pub(crate) fn encode_pem(label: &str, der: &[u8]) -> String {
    pem::encode(&pem::Pem::new(label, der))
}

pub(crate) fn is_list_of(list: &CertificateRevocationList, authority: &X509Certificate) -> bool {
    match list.verify_signature(authority.public_key()) {
        Err(X509Error::SignatureUnsupportedAlgorithm) => {
            list.issuer().as_raw() == authority.subject().as_raw()
        }
        result => result.is_ok(),
    }
}

/// `verification` is that of a signature.
pub(crate) fn is_possibly_valid(verification: Result<(), X509Error>) -> bool {
    matches!(verification, Ok(()) | Err(X509Error::SignatureUnsupportedAlgorithm))
}

pub(crate) fn find_key_id(authority: &X509Certificate) -> Option<Vec<u8>> {
    authority.iter_extensions().find_map(|it| match it.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.to_vec()),
        _ => None,
    })
}
