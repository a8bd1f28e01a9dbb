//! Who a node is, and who it accepts.

use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::{Now, Time};

use crate::MAX_CREDENTIAL_SIZE;
use crate::x25519::KeyPair;

/// A session whose credential has expired lasts for both of these, so that a rekey can present the renewed one.
const RENEWAL_TICKS: u32 = 16;
const MIN_RENEWAL_TIME: Duration = Duration::from_secs(5);

/// The name of a node, as an [`Authorizer`] derives it from a credential.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

/// Checks the credentials that handshakes present.
pub trait Authorizer: Send + Sync {
    /// Returns the node to which `credential` delegates the X25519 `public_key` at `now`, if it is valid.
    fn authorize_peer(&self, now: Now, public_key: &[u8; 32], credential: &[u8]) -> Option<PeerId>;

    /// Returns a number that changes whenever a credential of `peer` may have been revoked.
    fn get_revision(&self, _peer: PeerId) -> u64 {
        0
    }

    /// Returns the last Unix second at which the authorized `credential` is valid.
    fn get_expiry(&self, _credential: &[u8]) -> u64 {
        u64::MAX
    }

    /// Returns at most 8 KiB of public bytes for a server `peer` without a session, such as the proof of its revocation.
    fn get_notice(&self, _peer: PeerId) -> Vec<u8> {
        Vec::new()
    }

    /// Processes a peer's `notice`, which the link has not authenticated. Each link calls it at most once per tick.
    fn handle_notice(&self, _notice: &[u8]) {}
}

/// What the other end has presented in a handshake. It is checked again after a revocation.
#[derive(Default)]
pub(crate) struct PeerCredential {
    pub public_key: [u8; 32],
    pub credential: Box<[u8]>,
    not_after: u64,
    /// When the credential was first found expired, and the ticks since.
    expiry: Option<(Time, u32)>,
}

impl PeerCredential {
    pub fn new(public_key: [u8; 32], credential: &[u8], authorizer: &dyn Authorizer) -> Self {
        Self { public_key, credential: credential.into(), not_after: authorizer.get_expiry(credential), expiry: None }
    }

    /// Returns whether the session may continue at `now`. Call it once in each tick.
    pub fn check_expiry(&mut self, now: Now) -> bool {
        let (time, tick_count) = self.expiry.unwrap_or((now.time, 0));
        self.expiry = (now.unix_seconds > self.not_after).then_some((time, tick_count.saturating_add(1)));
        self.expiry.is_none() || tick_count < RENEWAL_TICKS || now.time - time < MIN_RENEWAL_TIME
    }

    pub fn is_expired(&self) -> bool {
        self.expiry.is_some()
    }
}

/// A node's static X25519 key and the public credential that certifies it.
#[derive(Clone)]
pub struct Identity {
    pub(crate) key_pair: Arc<KeyPair>,
    pub(crate) credential: Vec<u8>,
}

impl Identity {
    /// Returns the identity with the private key `secret`. Panics if `credential` exceeds [`MAX_CREDENTIAL_SIZE`].
    pub fn new(secret: [u8; 32], credential: Vec<u8>) -> Self {
        assert!(
            credential.len() <= MAX_CREDENTIAL_SIZE,
            "credential size {} exceeds {MAX_CREDENTIAL_SIZE}",
            credential.len()
        );
        Self { key_pair: Arc::new(KeyPair::new(&secret)), credential }
    }
}

/// Returns the X25519 public key of `secret`.
pub fn derive_public_key(secret: &[u8; 32]) -> [u8; 32] {
    KeyPair::new(secret).public_key
}
