//! Domain-separated Ed25519 signatures.
//!
//! A signature covers `BLAKE3.derive_key(context, encoded value)`, where the context is `blindlist TYPE v1`.

use std::collections::BTreeSet;
use std::sync::{OnceLock, PoisonError, RwLock};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{ByteArray, Digest, PublicKey, SecretKey, TrustError, encode};

/// More than the frontends and the live manifests of any deployment.
const MAX_CACHED_SIGNATURES: usize = 1 << 16;

/// The digests of the triples of key, message and signature that are known to be valid.
static SIGNATURE_CACHE: OnceLock<RwLock<BTreeSet<Digest>>> = OnceLock::new();

/// Makes this process remember valid signatures. Expiry and every other condition are still checked on each use.
///
/// It is for many nodes in one process. It saves each client 0.2 ms at its start (journal/load-generator.md), and the
/// simulator a tenth of its time (journal/seed-campaign-0.3.0.md). It is off by default, because a single client's timing
/// would depend on the servers that it has met before.
pub fn enable_signature_cache() {
    SIGNATURE_CACHE.get_or_init(RwLock::default);
}

/// A value with a digest, which is what a signature covers.
pub trait Signable: Serialize + Sized {
    /// The BLAKE3 key-derivation context. It names the type and its format version.
    const CONTEXT: &'static str;

    /// Returns the digest of the encoded value.
    fn compute_digest(&self) -> Digest {
        ByteArray(blake3::derive_key(Self::CONTEXT, &encode(self)))
    }
}

/// A value and a signature of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    pub(crate) signature: ByteArray<64>,
    pub(crate) value: T,
}

impl<T: Signable> Signed<T> {
    /// Signs `value` with `key`.
    pub fn sign(value: T, key: &SecretKey) -> Self {
        let signature = SigningKey::from_bytes(key.expose_bytes()).sign(&value.compute_digest().0);
        Self { signature: ByteArray(signature.to_bytes()), value }
    }

    /// Returns the signature, without verifying it.
    pub fn get_signature(&self) -> [u8; 64] {
        self.signature.0
    }

    /// Returns the same value with another `signature`.
    pub fn with_signature(self, signature: [u8; 64]) -> Self {
        Self { signature: ByteArray(signature), ..self }
    }

    /// Returns the value if `key` signed it.
    pub fn verify(&self, key: &PublicKey) -> Result<&T, TrustError> {
        let digest = self.value.compute_digest();
        let verify_signature = || {
            VerifyingKey::from_bytes(&key.0)
                .and_then(|key| key.verify_strict(&digest.0, &Signature::from_bytes(&self.signature.0)))
                .map(|()| &self.value)
                .map_err(|_| TrustError::BadSignature { context: T::CONTEXT })
        };
        let Some(cache) = SIGNATURE_CACHE.get() else { return verify_signature() };
        let entry = Digest::compute(&[&key.0[..], &digest.0, &self.signature.0].concat());
        if !cache.read().unwrap_or_else(PoisonError::into_inner).contains(&entry) {
            verify_signature()?;
            let mut entries = cache.write().unwrap_or_else(PoisonError::into_inner);
            if entries.len() >= MAX_CACHED_SIGNATURES {
                entries.clear();
            }
            entries.insert(entry);
        }
        Ok(&self.value)
    }

    /// Returns the value without checking the signature.
    pub fn get_unverified(&self) -> &T {
        &self.value
    }
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::SeededRandom;

    use super::*;

    impl Signable for u8 {
        const CONTEXT: &'static str = "blindlist test value";
    }

    #[test]
    fn cached_signature_is_valid_only_for_its_key_and_value() {
        let secrets = [1, 2].map(|seed| SecretKey::generate(&mut SeededRandom::new(seed)));
        let [key, other_key] = secrets.each_ref().map(SecretKey::derive_verifying_key);
        let signed = Signed::sign(7u8, &secrets[0]);
        enable_signature_cache();
        for _ in 0..2 {
            assert_eq!(signed.verify(&key), Ok(&7));
            assert!(signed.verify(&other_key).is_err());
            assert!(Signed { value: 8, ..signed.clone() }.verify(&key).is_err());
            assert!(Signed::sign(7u8, &secrets[1]).verify(&key).is_err());
        }
    }
}
