//! Why a signed value or a configuration is rejected.

use std::fmt::Display;
use std::ops::RangeInclusive;

use crate::{Digest, NodeId, Operator, Party, PublicKey, Role, STORE_QUORUM};

/// Why a signed value is not accepted.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum TrustError {
    /// A version's table does not fit the link profile.
    #[error("version {number} cannot be used: {reason}")]
    UnsupportedLayout { number: u64, reason: String },
    #[error(
        "the restore of version {base_number} has format {format_version} and serial {serial}; expected format 1, \
         and a serial whose numbers exceed all earlier ones"
    )]
    InvalidRestore { format_version: u8, serial: u16, base_number: u64 },
    #[error("the signature of a {context:?} value is invalid")]
    BadSignature { context: &'static str },
    #[error("{subject} expired at Unix time {not_after}; the time is {unix_seconds}")]
    Expired { subject: String, not_after: u64, unix_seconds: u64 },
    #[error("the signer is {actual}; expected a {expected}")]
    WrongSigner { expected: Role, actual: NodeId },
    #[error("the value belongs to configuration generation {actual}; expected {expected}")]
    WrongDeployment { expected: Digest, actual: Digest },
    #[error("the certificate has valid receipts from {count} stores of operator {operator}; expected {STORE_QUORUM}")]
    MissingReceipts { operator: Operator, count: usize },
    #[error("the directory of operator {operator} has no group, or a group without {expected} frontends")]
    BadDirectory { operator: Operator, expected: u8 },
    #[error("the key {verifying_key} of {node} is revoked")]
    RevokedKey { node: NodeId, verifying_key: PublicKey },
    #[error("the root key {root} of party {party} is retired")]
    RetiredRoot { party: Party, root: PublicKey },
    #[error("the key statement of party {party} conflicts with its pinned root or with an earlier statement")]
    ConflictingKeyStatement { party: Party },
    #[error("the key statement has {count} {subject}; expected at most {limit}")]
    OversizedKeyStatement { subject: &'static str, count: usize, limit: usize },
}

/// Why a configuration is not usable.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// A value is out of range or contradicts another.
    #[error("invalid configuration: {0}")]
    Invalid(String),
    /// A signed part is not accepted.
    #[error("invalid configuration: {0}")]
    Trust(#[from] TrustError),
}

impl ConfigError {
    /// Wraps the message of a lower-level `error`.
    pub fn from_cause(error: impl Display) -> Self {
        Self::Invalid(error.to_string())
    }
}

pub(crate) fn check_range<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ConfigError::Invalid(format!("{name} is {value}; expected {} to {}", range.start(), range.end())))
}
