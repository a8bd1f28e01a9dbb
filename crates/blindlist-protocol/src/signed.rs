//! Domain-separated Ed25519 signatures.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{ByteArray, Digest, PublicKey, SecretKey, TrustError, encode};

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
    signature: ByteArray<64>,
    value: T,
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
