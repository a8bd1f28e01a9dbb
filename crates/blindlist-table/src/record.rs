//! Records and their 256-byte cell layout.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Size of a record, and of the table cell that holds it, in bytes.
pub const RECORD_SIZE: usize = 256;
/// Maximum size of a record's detail in bytes.
pub const MAX_DETAIL_SIZE: usize = 200;

const THREAT_CODE_OFFSET: usize = 32;
const DETAIL_SIZE_OFFSET: usize = 33;
/// Size of the fields that precede the detail: hash, threat code and detail size.
pub(crate) const RECORD_HEADER_SIZE: usize = 34;

/// An invalid record field.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The detail exceeds [`MAX_DETAIL_SIZE`].
    #[error("detail has {size} bytes, the maximum is {MAX_DETAIL_SIZE}")]
    DetailTooLong {
        /// Size of the detail in bytes.
        size: usize,
    },
    /// The name is not a [`ThreatType`].
    #[error("unknown threat_type {0:?}, expected malware, phishing, unwanted or other")]
    UnknownThreatType(String),
}

/// The category of a listed expression. The discriminant is its code in a cell; code 0 marks an empty cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ThreatType {
    /// Distributes malicious software.
    Malware = 1,
    /// Impersonates another site.
    Phishing = 2,
    /// Distributes unwanted software.
    Unwanted = 3,
    /// Any other category.
    Other = 4,
}

impl ThreatType {
    /// Every threat type, in code order.
    pub const ALL: [Self; 4] = [Self::Malware, Self::Phishing, Self::Unwanted, Self::Other];

    /// Returns the lowercase name used in list files and check results.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Malware => "malware",
            Self::Phishing => "phishing",
            Self::Unwanted => "unwanted",
            Self::Other => "other",
        }
    }

    fn from_code(code: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|threat_type| *threat_type as u8 == code)
    }
}

impl fmt::Display for ThreatType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for ThreatType {
    type Err = RecordError;

    fn from_str(name: &str) -> Result<Self, RecordError> {
        let threat_type = Self::ALL.into_iter().find(|threat_type| threat_type.as_str() == name);
        threat_type.ok_or_else(|| RecordError::UnknownThreatType(name.to_owned()))
    }
}

/// A list entry: the SHA-256 of an expression, a threat type and a detail. Records are ordered by hash first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record([u8; RECORD_SIZE]);

impl Record {
    /// Creates a record. Fails if `detail` exceeds [`MAX_DETAIL_SIZE`] bytes.
    pub fn new(hash: [u8; 32], threat_type: ThreatType, detail: &str) -> Result<Self, RecordError> {
        if detail.len() > MAX_DETAIL_SIZE {
            return Err(RecordError::DetailTooLong { size: detail.len() });
        }
        let mut cell = [0; RECORD_SIZE];
        cell[..THREAT_CODE_OFFSET].copy_from_slice(&hash);
        cell[THREAT_CODE_OFFSET] = threat_type as u8;
        cell[DETAIL_SIZE_OFFSET] = detail.len() as u8;
        cell[RECORD_HEADER_SIZE..][..detail.len()].copy_from_slice(detail.as_bytes());
        Ok(Self(cell))
    }

    /// Returns the SHA-256 of the listed expression.
    pub fn hash(&self) -> [u8; 32] {
        *self.0.first_chunk().expect("a cell starts with a 32-byte hash")
    }

    /// Returns the threat type.
    pub fn threat_type(&self) -> ThreatType {
        ThreatType::from_code(self.0[THREAT_CODE_OFFSET]).expect("constructors validate the threat code")
    }

    /// Returns the free-text detail.
    pub fn detail(&self) -> &str {
        let detail = &self.0[RECORD_HEADER_SIZE..][..usize::from(self.0[DETAIL_SIZE_OFFSET])];
        str::from_utf8(detail).expect("constructors validate the detail")
    }

    /// Returns the record as it is stored in a table cell.
    pub fn as_bytes(&self) -> &[u8; RECORD_SIZE] {
        &self.0
    }
}

/// Omits the hash and the detail: on a client they identify the site that was checked.
impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Record").field("threat_type", &self.threat_type()).finish_non_exhaustive()
    }
}

/// A requested modification of the list.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly all changes are upserts; boxing would allocate for each")]
pub enum Change {
    /// Adds the record, or replaces the record that has the same hash.
    Upsert(Record),
    /// Removes the record with this hash, if there is one.
    Delete([u8; 32]),
}

impl Change {
    /// Returns the hash of the record that this change affects.
    pub fn hash(&self) -> [u8; 32] {
        match self {
            Self::Upsert(record) => record.hash(),
            Self::Delete(hash) => *hash,
        }
    }
}
