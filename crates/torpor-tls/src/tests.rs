//! Tests of revocation lists, from their creation to their reload.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyIdMethod, KeyPair};
use rustls::pki_types::CertificateDer;

use crate::credentials::parse_certificates;
use crate::revocation::{Revocations, read_revocation_file};
use crate::{
    Authority, CA_FILE, CERTIFICATE_FILE, CertificateRequest, Credentials, REVOCATION_FILE,
};

/// All such authorities have one subject name.
struct TestAuthority {
    directory: PathBuf,
    authority: Authority,
}

impl TestAuthority {
    fn create(directory: PathBuf) -> Self {
        let (key, mut parameters) = (KeyPair::generate().unwrap(), CertificateParams::default());
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join(CA_FILE), parameters.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(directory.join("ca.key"), key.serialize_pem()).unwrap();
        Self { authority: Authority::open(&directory).unwrap(), directory }
    }

    /// Keeps the name and the key, and changes the key identifier.
    fn sign_again(&mut self) {
        let key = KeyPair::from_pem(&fs::read_to_string(self.directory.join("ca.key")).unwrap());
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.key_identifier_method = KeyIdMethod::Sha512;
        let certificate = parameters.self_signed(&key.unwrap()).unwrap();
        fs::write(self.directory.join(CA_FILE), certificate.pem()).unwrap();
        self.authority = Authority::open(&self.directory).unwrap();
    }

    fn issue_certificate(&self, name: &str) -> CertificateDer<'static> {
        let request = CertificateRequest {
            name: name.into(),
            principal: "torpor:admin".parse().unwrap(),
            hosts: Vec::new(),
            lifetime: Duration::from_secs(3600),
        };
        self.authority.issue_credentials(&request, &self.directory.join(name)).unwrap();
        read_certificate(&self.directory.join(name).join(CERTIFICATE_FILE))
    }

    fn revoke_certificate(&self, name: &str) {
        let serial = self.authority.read_serial(&self.directory.join(name)).unwrap();
        self.authority.revoke_certificates(&[serial]).unwrap();
    }
}

fn read_certificate(path: &Path) -> CertificateDer<'static> {
    parse_certificates(&fs::read(path).unwrap()).unwrap().remove(0)
}

fn load_lists(directory: &Path, trusted: &[&TestAuthority]) -> Revocations {
    let authorities = trusted.iter().map(|it| read_certificate(&it.directory.join(CA_FILE)));
    let pem = read_revocation_file(directory).unwrap();
    Revocations::parse(pem.as_deref(), &Vec::from_iter(authorities)).unwrap()
}

#[test]
fn file_without_the_list_of_a_trusted_authority_revives_nothing() {
    let root = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| TestAuthority::create(root.path().join(name)));
    let revoked = [&old, &new].map(|it| it.issue_certificate("leaked"));
    [&old, &new].iter().for_each(|it| it.revoke_certificate("leaked"));
    let mut loaded = load_lists(&old.directory, &[&old]);
    for (directory, trusted, expected) in [
        (&new.directory, &[&old, &new][..], [true, true]),
        (&root.path().into(), &[&old, &new], [true, true]),
        (&old.directory, &[&new], [true, true]),
        (&new.directory, &[&new], [false, true]),
    ] {
        let mut reloaded = load_lists(directory, trusted);
        reloaded.keep_newer_lists(&loaded);
        loaded = reloaded;
        let actual = revoked.each_ref().map(|it| loaded.check_certificate(it).is_err());
        assert_eq!(actual, expected, "{directory:?} with {} authorities", trusted.len());
    }
}

#[test]
fn lists_apply_after_their_authority_is_signed_again() {
    let root = tempfile::tempdir().unwrap();
    let mut authority = TestAuthority::create(root.path().join("ca"));
    let certificates = ["before", "after", "valid"].map(|it| authority.issue_certificate(it));
    let list_revoked = |lists: &Revocations| {
        certificates.each_ref().map(|it| lists.check_certificate(it).is_err())
    };
    authority.revoke_certificate("before");
    let loaded = load_lists(&authority.directory, &[&authority]);
    authority.sign_again();

    let mut without_file = load_lists(root.path(), &[&authority]);
    without_file.keep_newer_lists(&loaded);
    assert_eq!(list_revoked(&without_file), [true, false, false]);

    authority.revoke_certificate("after");
    let lists = load_lists(&authority.directory, &[&authority]);
    assert_eq!(list_revoked(&lists), [true, true, false]);
    // As the lists of an intermediate authority, which is not in `ca.crt`.
    assert_eq!(list_revoked(&load_lists(&authority.directory, &[])), [true, true, false]);
}

#[test]
fn serial_of_another_key_with_the_same_name_is_not_revoked() {
    let root = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| TestAuthority::create(root.path().join(name)));
    let certificate = old.issue_certificate("client");
    let path = old.directory.join("client");
    let error = new.authority.read_serial(&path).unwrap_err();
    assert!(format!("{error:#}").contains("another authority"), "{error:#}");
    new.authority.revoke_certificates(&[old.authority.read_serial(&path).unwrap()]).unwrap();
    load_lists(&new.directory, &[&old, &new]).check_certificate(&certificate).unwrap();
}

#[test]
fn two_keys_of_one_name_keep_their_own_lists_in_one_file() {
    let root = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| TestAuthority::create(root.path().join(name)));
    let revoked = [&old, &new].map(|it| it.issue_certificate("leaked"));
    let valid = [&old, &new].map(|it| it.issue_certificate("valid"));
    old.revoke_certificate("leaked");
    fs::copy(old.directory.join(REVOCATION_FILE), new.directory.join(REVOCATION_FILE)).unwrap();
    new.revoke_certificate("leaked");

    let directory = old.directory.join("valid");
    let trusted = [&old, &new].map(|it| fs::read(it.directory.join(CA_FILE)).unwrap());
    fs::write(directory.join(CA_FILE), trusted.concat()).unwrap();
    fs::copy(new.directory.join(REVOCATION_FILE), directory.join(REVOCATION_FILE)).unwrap();
    let configuration = Credentials::load(directory).unwrap().get_configuration();
    let is_accepted = |certificate| configuration.verify_chain(&[certificate]).is_ok();
    assert_eq!((revoked.map(is_accepted), valid.map(is_accepted)), ([false; 2], [true; 2]));
}

#[test]
fn list_that_names_the_own_certificate_applies() {
    let root = tempfile::tempdir().unwrap();
    let authority = TestAuthority::create(root.path().join("ca"));
    let [_, other] = ["own", "other"].map(|name| authority.issue_certificate(name));
    let credentials = Credentials::load(authority.directory.join("own")).unwrap();
    ["own", "other"].iter().for_each(|name| authority.revoke_certificate(name));
    let paths =
        [&authority.directory, credentials.get_directory()].map(|it| it.join(REVOCATION_FILE));
    fs::rename(&paths[0], &paths[1]).unwrap();
    // The reload in progress can have missed the file.
    let end_count = credentials.get_tick_count() + 2;
    while credentials.get_tick_count() < end_count {
        std::thread::sleep(Duration::from_millis(10));
    }
    credentials.get_configuration().verify_chain(&[other]).unwrap_err();
}

#[test]
fn verification_holds_only_until_the_expiry_of_an_intermediate_authority() {
    let root = tempfile::tempdir().unwrap();
    let authority = TestAuthority::create(root.path().join("ca"));
    authority.issue_certificate("own");
    let read_file = |name| fs::read_to_string(authority.directory.join(name)).unwrap();
    let root_key = KeyPair::from_pem(&read_file("ca.key")).unwrap();
    let root_issuer = Issuer::from_ca_cert_pem(&read_file(CA_FILE), root_key).unwrap();
    let ([key, leaf_key], mut parameters) =
        ([(); 2].map(|()| KeyPair::generate().unwrap()), CertificateParams::default());
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "intermediate");
    parameters.not_after = (SystemTime::now() + Duration::from_secs(600)).into();
    let expected = parameters.not_after.unix_timestamp() as u64;
    let intermediate = parameters.signed_by(&key, &root_issuer).unwrap();
    let leaf =
        CertificateParams::default().signed_by(&leaf_key, &Issuer::new(parameters, key)).unwrap();
    let configuration =
        Credentials::load(authority.directory.join("own")).unwrap().get_configuration();
    let expiry = configuration.verify_chain(&[leaf.into(), intermediate.into()]).unwrap();
    assert_eq!(expiry.as_secs(), expected);
}
