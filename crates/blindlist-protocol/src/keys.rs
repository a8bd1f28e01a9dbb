//! Secret and public keys.

use std::fmt;

use blindlist_link::derive_public_key;
use blindlist_runtime::Random;
use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::ByteArray;

/// An Ed25519 or X25519 public key.
pub type PublicKey = ByteArray<32>;

/// 32 secret bytes, erased on drop and omitted from `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SecretKey(ByteArray<32>);

impl SecretKey {
    /// Draws a new key.
    pub fn generate(random: &mut dyn Random) -> Self {
        let mut key = Self(ByteArray::default());
        random.fill_bytes(&mut key.0.0);
        key
    }

    /// Returns the secret bytes.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// Returns the Ed25519 key that verifies this key's signatures.
    pub fn derive_verifying_key(&self) -> PublicKey {
        ByteArray(SigningKey::from_bytes(self.expose_bytes()).verifying_key().to_bytes())
    }

    /// Returns the X25519 public key of this key.
    pub fn derive_link_key(&self) -> PublicKey {
        ByteArray(derive_public_key(self.expose_bytes()))
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.0.0.zeroize();
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}
