//! Verifies the certificate of a connection's other end.
//!
//! webpki ignores the expiry of an authority, and uses only one revocation list of each issuer. So it
//! verifies only the chain, with one authority at a time.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    RootCertStore, SignatureScheme,
};

use crate::CA_FILE;
use crate::credentials::read_expiry;
use crate::revocation::Revocations;

#[derive(Clone, Debug)]
pub(crate) struct Verifier {
    /// Not empty. The latest expiry comes first.
    authorities: Vec<TrustedAuthority>,
    subjects: Vec<DistinguishedName>,
    pub revocations: Arc<Revocations>,
    algorithms: WebPkiSupportedAlgorithms,
    is_certificate_required: bool,
}

#[derive(Clone, Debug)]
struct TrustedAuthority {
    expiry: UnixTime,
    client_verifier: Arc<dyn ClientCertVerifier>,
    server_verifier: Arc<WebPkiServerVerifier>,
}

impl Verifier {
    pub fn new(
        certificates: &[CertificateDer<'static>],
        revocations: Revocations,
        provider: &Arc<CryptoProvider>,
    ) -> Result<Self> {
        let (mut authorities, mut subjects) = (Vec::new(), Vec::new());
        for certificate in certificates {
            let mut roots = RootCertStore::empty();
            roots.add(certificate.clone()).context(CA_FILE)?;
            subjects.extend(roots.subjects());
            let roots = Arc::new(roots);
            let client =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
            let server = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
            authorities.push(TrustedAuthority {
                expiry: read_expiry(certificate).context(CA_FILE)?,
                client_verifier: client.build()?,
                server_verifier: server.build()?,
            });
        }
        authorities.sort_by_key(|authority| std::cmp::Reverse(authority.expiry));
        Ok(Self {
            authorities,
            subjects,
            revocations: Arc::new(revocations),
            algorithms: provider.signature_verification_algorithms,
            is_certificate_required: true,
        })
    }

    /// Returns a verifier that also accepts a client without a certificate.
    pub fn allow_anonymous_clients(&self) -> Self {
        Self { is_certificate_required: false, ..self.clone() }
    }

    /// Checks the non-empty `chain` as that of a client. Returns the earliest expiry of its
    /// certificates and its authority.
    pub fn verify_chain(&self, chain: &[CertificateDer], now: UnixTime) -> Result<UnixTime, Error> {
        let (leaf, intermediates) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        let authority_expiry = self.verify_certificates(leaf, intermediates, now, |authority| {
            authority.client_verifier.verify_client_cert(leaf, intermediates, now).map(drop)
        })?;
        // A chain can also hold an expired certificate that the verification has not used.
        let expiries = chain.iter().filter_map(|certificate| read_expiry(certificate).ok());
        Ok(expiries.filter(|expiry| *expiry >= now).fold(authority_expiry, Ord::min))
    }

    /// Returns the expiry of the authority that `verify_path` accepts.
    fn verify_certificates(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
        verify_path: impl Fn(&TrustedAuthority) -> Result<(), Error>,
    ) -> Result<UnixTime, Error> {
        let mut error = CertificateError::UnknownIssuer.into();
        for authority in &self.authorities {
            match verify_path(authority) {
                Ok(()) if now > authority.expiry => {
                    let not_after = authority.expiry;
                    return Err(CertificateError::ExpiredContext { time: now, not_after }.into());
                }
                Ok(()) => {
                    let mut chain = std::iter::once(leaf).chain(intermediates);
                    chain.try_for_each(|it| self.revocations.check_certificate(it))?;
                    return Ok(authority.expiry);
                }
                Err(Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {}
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }
}

/// The traits of both ends have these methods.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ClientCertVerifier for Verifier {
    implement_signature_checks!();

    fn client_auth_mandatory(&self) -> bool {
        self.is_certificate_required
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.subjects
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_certificates(leaf, intermediates, now, |authority| {
            authority.client_verifier.verify_client_cert(leaf, intermediates, now).map(drop)
        })?;
        Ok(ClientCertVerified::assertion())
    }
}

impl ServerCertVerifier for Verifier {
    implement_signature_checks!();

    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_certificates(leaf, intermediates, now, |authority| {
            let verifier = &authority.server_verifier;
            verifier.verify_server_cert(leaf, intermediates, name, ocsp_response, now).map(drop)
        })?;
        Ok(ServerCertVerified::assertion())
    }
}
