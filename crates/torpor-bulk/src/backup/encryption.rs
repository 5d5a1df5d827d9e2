//! Encrypts each file of a backup with AES-256-GCM.
//!
//! A file is a magic number, the key's ID, a random salt, and two sealed parts. HKDF-SHA256 derives the file's
//! own key from the salt, so no nonce repeats under a key. Both parts authenticate the file's name and length.
//! The first part is short, so that the header of a segment can be read without the rest.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use ring::hmac;
use ring::rand::SystemRandom;

use crate::invalid_argument;

const MAGIC: &[u8] = b"TORPORE1";
const KEY_ID_BYTES: usize = 8;
const SALT_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
/// The length of the contents ends it.
const HEADER_BYTES: usize = MAGIC.len() + KEY_ID_BYTES + SALT_BYTES + size_of::<u64>();
/// The most that [`Encryption::decrypt_start`] returns.
const FIRST_PART_BYTES: usize = 512;
const OVERHEAD_BYTES: usize = HEADER_BYTES + 2 * TAG_BYTES;
const MIN_KEY_FILE_BYTES: usize = 32;
const MAX_KEY_FILE_BYTES: usize = 4096;

/// Without a key, every method passes the contents through.
#[derive(Clone, Default)]
pub(super) struct Encryption(Option<Arc<FileKey>>);

struct FileKey {
    /// Absolute, since the stores read it too.
    path: PathBuf,
    secret: Prk,
    id: [u8; KEY_ID_BYTES],
}

impl Encryption {
    pub fn load(key_file: Option<&Path>) -> Result<Self> {
        let Some(path) = key_file else { return Ok(Self(None)) };
        let read_file = || {
            ensure!(path.metadata()?.is_file(), "it is not a regular file");
            let mut contents = Vec::new();
            File::open(path)?.take(MAX_KEY_FILE_BYTES as u64 + 1).read_to_end(&mut contents)?;
            Self::from_contents(std::path::absolute(path)?, &contents)
        };
        read_file().map_err(|error| {
            invalid_argument(format!(
                "cannot use --encryption-key-file {}: {error}",
                path.display()
            ))
        })
    }

    fn from_contents(path: PathBuf, contents: &[u8]) -> Result<Self> {
        // An editor can change what surrounds a key that is text.
        let text = str::from_utf8(contents).map(|text| text.trim_start_matches('\u{feff}').trim());
        let material = text.map_or(contents, str::as_bytes);
        ensure!(
            material.len() >= MIN_KEY_FILE_BYTES && contents.len() <= MAX_KEY_FILE_BYTES,
            "it must have {MIN_KEY_FILE_BYTES} to {MAX_KEY_FILE_BYTES} random bytes, as from `openssl rand -hex 32`"
        );
        ensure!(path.to_str().is_some(), "its path is not UTF-8");
        let secret = Salt::new(HKDF_SHA256, MAGIC).extract(material);
        let id_key: hmac::Key =
            secret.expand(&[b"id"], hmac::HMAC_SHA256).expect("32 bytes").into();
        let id = *hmac::sign(&id_key, &[]).as_ref().first_chunk().expect("a tag has 32 bytes");
        Ok(Self(Some(Arc::new(FileKey { path, secret, id }))))
    }

    pub fn get_key_file(&self) -> Option<&str> {
        self.0.as_ref()?.path.to_str()
    }

    pub fn get_key_id(&self) -> Option<u64> {
        self.0.as_ref().map(|key| u64::from_le_bytes(key.id))
    }

    /// Returns the size of the contents of a file with `file_bytes`.
    pub fn get_content_bytes(&self, file_bytes: u64) -> u64 {
        file_bytes.saturating_sub(self.0.as_ref().map_or(0, |_| OVERHEAD_BYTES as u64))
    }

    /// Returns how much of a file [`Self::decrypt_start`] needs for the first `content_bytes`.
    pub fn get_start_bytes(&self, content_bytes: u64) -> u64 {
        self.0
            .as_ref()
            .map_or(content_bytes, |_| (HEADER_BYTES + FIRST_PART_BYTES + TAG_BYTES) as u64)
    }

    pub fn encrypt_file(&self, name: &str, contents: Bytes) -> Result<Bytes> {
        let Some(key) = &self.0 else { return Ok(contents) };
        let salt = ring::rand::generate::<[u8; SALT_BYTES]>(&SystemRandom::new());
        let salt = salt.map_err(|_| anyhow!("the system gives no random bytes"))?.expose();
        let header = [MAGIC, &key.id, &salt, &(contents.len() as u64).to_le_bytes()].concat();
        let (cipher, mut file) =
            (key.derive_cipher(&header, name), Vec::with_capacity(contents.len() + OVERHEAD_BYTES));
        file.extend(header);
        let (first, rest) = contents.split_at(contents.len().min(FIRST_PART_BYTES));
        for (part_index, part) in [(0, first), (1, rest)] {
            let start = file.len();
            file.extend_from_slice(part);
            let tag = cipher.seal_in_place_separate_tag(
                create_nonce(part_index),
                Aad::empty(),
                &mut file[start..],
            );
            file.extend(tag.map_err(|_| anyhow!("{name} is too large to encrypt"))?.as_ref());
        }
        Ok(file.into())
    }

    /// `location` names the backup in an error.
    pub fn decrypt_file(&self, location: &str, name: &str, file: Bytes) -> Result<Bytes> {
        self.decrypt_parts(location, name, file, true)
    }

    /// Takes the first [`Self::get_start_bytes`] of a file.
    pub fn decrypt_start(&self, location: &str, name: &str, file: Bytes) -> Result<Bytes> {
        self.decrypt_parts(location, name, file, false)
    }

    fn decrypt_parts(
        &self,
        location: &str,
        name: &str,
        file: Bytes,
        is_whole: bool,
    ) -> Result<Bytes> {
        let refuse = |cause: &str| Err(invalid_argument(format!("{location}/{name} {cause}")));
        let key = match (&self.0, file.strip_prefix(MAGIC)) {
            (None, None) => return Ok(file),
            (None, Some(_)) => return refuse("is encrypted; pass --encryption-key-file"),
            (Some(_), None) => {
                return refuse(
                    "is not encrypted; omit --encryption-key-file, or use a new location",
                );
            }
            (Some(key), Some(rest)) if !rest.starts_with(&key.id) => {
                return refuse(&format!(
                    "is encrypted with another key than that in {}",
                    key.path.display()
                ));
            }
            (Some(key), Some(_)) => key,
        };
        key.open_parts(name, file.into(), is_whole)
            .with_context(|| format!("the backup is damaged: {location}/{name}"))
    }
}

impl FileKey {
    fn derive_cipher(&self, header: &[u8], name: &str) -> LessSafeKey {
        LessSafeKey::new(
            self.secret.expand(&[header, name.as_bytes()], &AES_256_GCM).expect("32 bytes").into(),
        )
    }

    fn open_parts(&self, name: &str, mut file: BytesMut, is_whole: bool) -> Result<Bytes> {
        let header = file.split_to(HEADER_BYTES.min(file.len()));
        let content_bytes = header.last_chunk().map_or(0, |length| u64::from_le_bytes(*length));
        let first_bytes = content_bytes.min(FIRST_PART_BYTES as u64) as usize;
        let cipher = self.derive_cipher(&header, name);
        let open_part = |part_index, part: &mut [u8]| {
            cipher.open_in_place(create_nonce(part_index), Aad::empty(), part).is_ok()
        };
        let is_authentic = file
            .split_at_mut_checked(first_bytes + TAG_BYTES)
            .is_some_and(|(first, rest)| open_part(0, first) && (!is_whole || open_part(1, rest)));
        if !is_authentic {
            bail!("its authentication tag does not match");
        }
        // The first part moves over its tag, so that the large one stays in place.
        file.copy_within(..first_bytes, TAG_BYTES);
        file.advance(TAG_BYTES);
        file.truncate(if is_whole { file.len() - TAG_BYTES } else { first_bytes });
        Ok(file.freeze())
    }
}

fn create_nonce(part_index: u8) -> Nonce {
    Nonce::assume_unique_for_key([part_index; _])
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "0123456789abcdef0123456789abcdef";

    fn create_encryption(contents: &str) -> Encryption {
        Encryption::from_contents("/key".into(), contents.as_bytes()).unwrap()
    }

    #[test]
    fn contents_of_any_length_return_and_are_not_in_the_file() {
        let (encryption, edited) =
            (create_encryption(KEY), create_encryption(&format!("\u{feff}{KEY}\r\n")));
        for length in [0, 1, 511, 512, 513, 100_000] {
            let contents = Bytes::from_iter((0..length).map(|index| b"secret"[index % 6]));
            let file = encryption.encrypt_file("a", contents.clone()).unwrap();
            assert_ne!(file, encryption.encrypt_file("a", contents.clone()).unwrap());
            assert!(memchr::memmem::find(&file, b"secret").is_none());
            assert_eq!(encryption.get_content_bytes(file.len() as u64), length as u64);
            let start = file.slice(..file.len().min(encryption.get_start_bytes(512) as usize));
            assert_eq!(
                encryption.decrypt_start("b", "a", start).unwrap(),
                contents[..length.min(512)]
            );
            assert_eq!(edited.decrypt_file("b", "a", file).unwrap(), contents);
        }
    }

    #[test]
    fn flipped_truncated_extended_and_renamed_files_are_refused() {
        let encryption = create_encryption(KEY);
        let file = encryption.encrypt_file("a", vec![7; 600].into()).unwrap();
        assert!(encryption.decrypt_file("b", "c", file.clone()).is_err());
        assert!(encryption.decrypt_file("b", "a", [&file[..], b"x"].concat().into()).is_err());
        for index in 0..file.len() {
            let mut flipped = file.to_vec();
            flipped[index] ^= 1;
            for damaged in [flipped.into(), file.slice(..index)] {
                assert!(encryption.decrypt_file("b", "a", damaged).is_err(), "byte {index}");
            }
        }
    }

    #[test]
    fn missing_wrong_needless_and_short_keys_are_told_apart() {
        let (right, wrong) = (create_encryption(KEY), create_encryption(&KEY.to_uppercase()));
        let file = right.encrypt_file("a", "{}".into()).unwrap();
        for (encryption, file, expected) in [
            (Encryption::default(), file.clone(), "pass --encryption-key-file"),
            (wrong, file, "another key"),
            (right, "{}".into(), "is not encrypted"),
        ] {
            let error = encryption.decrypt_file("b", "a", file).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        assert!(
            Encryption::from_contents("/key".into(), format!("{}\n", &KEY[1..]).as_bytes())
                .is_err()
        );
    }
}
