//! Domain-separated Ed25519 signatures.
//!
//! A signature covers `BLAKE3.derive_key(context, encoded value)`, where the context is `blindlist TYPE v1`.

use std::collections::BTreeSet;
use std::sync::{PoisonError, RwLock};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{ByteArray, Digest, PublicKey, SecretKey, TrustError, encode};

/// More than the frontends and the live manifests of any deployment.
const MAX_CACHED_SIGNATURES: usize = 1 << 16;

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

    /// Returns the value if `key` signed it.
    pub fn verify(&self, key: &PublicKey) -> Result<&T, TrustError> {
        let signature = Signature::from_bytes(&self.signature.0);
        VerifyingKey::from_bytes(&key.0)
            .and_then(|key| key.verify_strict(&self.value.compute_digest().0, &signature))
            .map_err(|_| TrustError::BadSignature { context: T::CONTEXT })?;
        Ok(&self.value)
    }

    /// Returns the value without checking the signature.
    pub fn get_unverified(&self) -> &T {
        &self.value
    }
}

/// The digests of the triples of key, message and signature that are known to be valid.
#[derive(Debug, Default)]
pub(crate) struct SignatureCache(RwLock<BTreeSet<Digest>>);

impl SignatureCache {
    /// Returns the same as [`Signed::verify`].
    pub fn verify_signature<'a, T: Signable>(
        &self,
        signed: &'a Signed<T>,
        key: &PublicKey,
    ) -> Result<&'a T, TrustError> {
        let entry = Digest::compute(&[&key.0[..], &signed.value.compute_digest().0, &signed.signature.0].concat());
        if !self.0.read().unwrap_or_else(PoisonError::into_inner).contains(&entry) {
            signed.verify(key)?;
            let mut entries = self.0.write().unwrap_or_else(PoisonError::into_inner);
            if entries.len() >= MAX_CACHED_SIGNATURES {
                entries.clear();
            }
            entries.insert(entry);
        }
        Ok(&signed.value)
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
        let (cache, signed) = (SignatureCache::default(), Signed::sign(7u8, &secrets[0]));
        for _ in 0..2 {
            assert_eq!(cache.verify_signature(&signed, &key), Ok(&7));
            assert!(cache.verify_signature(&signed, &other_key).is_err());
            assert!(cache.verify_signature(&Signed { value: 8, ..signed.clone() }, &key).is_err());
            assert!(cache.verify_signature(&Signed::sign(7u8, &secrets[1]), &key).is_err());
        }
    }
}
