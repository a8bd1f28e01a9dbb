//! X25519 from aws-lc as snow's Diffie-Hellman, with caller-supplied ephemeral keys. See journal/link-cryptography.md.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

use crate::datagram::KEY_SIZE;
use crate::zeroization::{ErasingCipher, ErasingHash};

/// A private key with its public key, which costs a scalar multiplication to derive.
pub(crate) struct KeyPair {
    pub secret: Zeroizing<[u8; KEY_SIZE]>,
    pub public_key: [u8; KEY_SIZE],
    private_key: PrivateKey,
}

impl KeyPair {
    pub(crate) fn new(secret: &[u8; KEY_SIZE]) -> Self {
        let private_key = PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are an X25519 key");
        let public_key = private_key.compute_public_key().expect("an X25519 private key has a public key");
        let public_key = public_key.as_ref().try_into().expect("X25519 public keys have 32 bytes");
        Self { secret: Zeroizing::new(*secret), public_key, private_key }
    }
}

/// The primitives and keys of one handshake.
#[derive(Clone)]
pub(crate) struct Resolver {
    pub static_key: Option<Arc<KeyPair>>,
    pub ephemeral_secret: Zeroizing<[u8; KEY_SIZE]>,
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, _choice: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(Agreement(self.static_key.clone())))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(ErasingHash(DefaultResolver.resolve_hash(choice)?)))
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(ErasingCipher(DefaultResolver.resolve_cipher(choice)?)))
    }
}

/// A handshake draws randomness once, for its ephemeral key.
impl Random for Resolver {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        *<&mut [u8; KEY_SIZE]>::try_from(destination).map_err(|_| snow::Error::Rng)? = *self.ephemeral_secret;
        Ok(())
    }
}

/// Starts with the node's static key, so that snow's `set` of that key repeats no scalar multiplication.
struct Agreement(Option<Arc<KeyPair>>);

impl Dh for Agreement {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_SIZE
    }

    fn priv_len(&self) -> usize {
        KEY_SIZE
    }

    fn set(&mut self, secret: &[u8]) {
        if !bool::from(subtle::ConstantTimeEq::ct_eq(self.privkey(), secret)) {
            self.0 = secret.try_into().ok().map(|secret| Arc::new(KeyPair::new(secret)));
        }
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = Zeroizing::new([0; KEY_SIZE]);
        random.try_fill_bytes(&mut *secret)?;
        self.0 = Some(Arc::new(KeyPair::new(&secret)));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |pair| &pair.public_key)
    }

    fn privkey(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |pair| &*pair.secret)
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let pair = self.0.as_ref().ok_or(snow::Error::Dh)?;
        let public_key = UnparsedPublicKey::new(&X25519, public_key.get(..KEY_SIZE).ok_or(snow::Error::Dh)?);
        agree(&pair.private_key, public_key, snow::Error::Dh, |shared_secret| {
            output[..KEY_SIZE].copy_from_slice(shared_secret);
            Ok(())
        })
    }
}
