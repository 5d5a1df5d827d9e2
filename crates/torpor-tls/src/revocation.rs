//! Serial numbers, and the revocation lists that hold them.

use std::path::Path;
use std::str::FromStr;
use std::{fmt, fs, io};

use anyhow::{Context, Result, ensure};
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::num_bigint::BigUint;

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

pub(crate) fn count_revocations(lists: &[CertificateRevocationListDer]) -> Result<usize> {
    let count_entries = |list: &CertificateRevocationListDer| {
        Ok(x509_parser::parse_x509_crl(list)?.1.iter_revoked_certificates().count())
    };
    lists.iter().map(count_entries).sum()
}
