//! Keys, and the compression and encryption of blocks. The primitives are AWS-LC's and zstd's.
//!
//! ```text
//! key file ── PBKDF2 ──▶ master key ── HKDF(object's name) ──▶ AES-256-GCM key of that object
//! ```
//!
//! A block's nonce is its offset in its object. An object's name holds 64 random bits and the time,
//! and is never used for other contents, so no nonce is used twice under one key. It also follows
//! that a block which has been moved, or an object which has been renamed, does not decrypt.

use std::cell::RefCell;
use std::fmt::{self, Write as _};
use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::{digest, hkdf, pbkdf2};
use emberfs_types::text;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe;

use crate::{Error, Result};

/// A generated key needs no stretching, but an operator may put a passphrase in the file.
const PBKDF2_ROUNDS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();
const ZSTD_LEVEL: i32 = 1;
const PSEUDONYM_BYTES: usize = 12;

/// The first 128 bits of a SHA-256.
pub type Hash = [u8; 16];

pub fn hash(bytes: &[u8]) -> Hash {
    *digest::digest(&digest::SHA256, bytes).as_ref().first_chunk().expect("it has 32 bytes")
}

pub fn random_hex() -> String {
    let mut bytes = [0; 32];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
    hex(&bytes)
}

/// A random name in the form of a pseudonym.
pub fn random_pseudonym() -> String {
    random_hex()[..2 * PSEUDONYM_BYTES].into()
}

/// Whether this has the form of a [pseudonym](MasterKey::pseudonym).
pub fn is_pseudonym(text: &str) -> bool {
    text.len() == 2 * PSEUDONYM_BYTES
        && text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, byte| {
        _ = write!(text, "{byte:02x}");
        text
    })
}

/// The contents of a key file, without white space around them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(Vec<u8>);

impl Secret {
    /// Reads a key file.
    pub fn read(path: &Path) -> Result<Self> {
        let contents = fs::read(path).map_err(|error| {
            Error::Refused(format!("cannot read the key file {}: {error}", path.display()))
        })?;
        let secret = Self(contents.trim_ascii().into());
        if secret.as_text().0.is_empty() {
            return Err(Error::Refused(format!("the key file {} is empty", path.display())));
        }
        Ok(secret)
    }

    /// The key without what an editor may have added. One that is not text stays as it is.
    #[must_use]
    pub fn as_text(&self) -> Self {
        let text = text::decode_lossy(&self.0);
        if text.contains('\u{fffd}') { self.clone() } else { Self(text.trim().into()) }
    }

    /// Draws a new key.
    pub fn generate() -> Self {
        Self(random_hex().into())
    }

    /// Writes a new key file durably, for its owner's eyes only.
    pub fn write(&self, path: &Path) -> Result<()> {
        let write = || -> io::Result<()> {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(&[&self.0[..], b"\n"].concat())?;
            file.sync_all()?;
            path::absolute(path)?.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
        };
        write().map_err(Error::file(path))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

pub struct MasterKey(hkdf::Prk);

impl MasterKey {
    pub fn derive(secret: &Secret, salt: &str) -> Self {
        let (mut key, salt) = ([0; 32], salt.as_bytes());
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, PBKDF2_ROUNDS, salt, &secret.0, &mut key);
        Self(hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &key))
    }

    /// A keyed hash of `text`, which reveals nothing about it.
    pub fn pseudonym(&self, text: &[u8]) -> String {
        let (mut bytes, info) = ([0; 32], [b"name ", text]);
        let derived = self.0.expand(&info, hkdf::HKDF_SHA256).and_then(|key| key.fill(&mut bytes));
        derived.expect("the length is the hash's own");
        hex(&bytes[..PSEUDONYM_BYTES])
    }

    pub fn cipher(&self, object: String) -> Cipher {
        let info = [b"object ", object.as_bytes()];
        let key = self.0.expand(&info, &AES_256_GCM).expect("the length is the hash's own");
        Cipher { key: LessSafeKey::new(UnboundKey::from(key)), object }
    }
}

/// Where a block lies in its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub offset: u32,
    pub len: u32,
}

impl Block {
    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

/// Writes and reads the blocks of one object.
pub struct Cipher {
    key: LessSafeKey,
    pub object: String,
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(ZSTD_LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Cipher {
    /// Appends a block to `object`, which holds all the blocks before it.
    pub fn append(&self, object: &mut Vec<u8>, plain: &[u8]) -> Block {
        let offset = object.len();
        object.resize(offset + zstd_safe::compress_bound(plain.len()), 0);
        let compressed =
            COMPRESSOR.with_borrow_mut(|it| it.compress_to_buffer(plain, &mut object[offset..]));
        object.truncate(offset + compressed.expect("the buffer is large enough"));
        let nonce = nonce(offset as u32);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut object[offset..]);
        object.extend_from_slice(tag.expect("a block is within GCM's limit").as_ref());
        Block { offset: offset as u32, len: (object.len() - offset) as u32 }
    }

    pub fn append_value(&self, object: &mut Vec<u8>, value: &impl Serialize) -> Block {
        self.append(object, &postcard::to_stdvec(value).expect("a vector grows"))
    }

    /// The inverse of [`Self::append`], for the block that was stored at `offset`.
    pub fn open(&self, offset: u32, sealed: &[u8]) -> Result<Vec<u8>> {
        let open = || {
            let mut sealed = sealed.to_vec();
            let frame = self.key.open_in_place(nonce(offset), Aad::empty(), &mut sealed).ok()?;
            let len = zstd_safe::get_frame_content_size(frame).ok()??;
            DECOMPRESSOR.with_borrow_mut(|it| it.decompress(frame, len as usize)).ok()
        };
        open().ok_or_else(|| self.damaged())
    }

    pub fn open_value<T: DeserializeOwned>(&self, offset: u32, sealed: &[u8]) -> Result<T> {
        // The block is authentic, so this is not damage, which `prune` would be free to delete.
        postcard::from_bytes(&self.open(offset, sealed)?)
            .map_err(|_| Error::Undecodable(self.object.clone()))
    }

    pub fn damaged(&self) -> Error {
        Error::Damaged(self.object.clone())
    }
}

fn nonce(offset: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
