//! Records and their 256-byte cell layout.
//!
//! A record fills one 256-byte cell. An empty cell is all zeros; no record has threat code 0.
//!
//! | Offset | Size | Field |
//! |---|---|---|
//! | 0 | 32 | SHA-256 of the expression |
//! | 32 | 1 | Threat code: 1 malware, 2 phishing, 3 unwanted, 4 other, 5 exception |
//! | 33 | 1 | Detail size, 0 to 200 |
//! | 34 | 0 to 200 | Detail, UTF-8, followed by zeros |

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, Reader};

/// Size of a record, and of the table cell that holds it, in bytes.
pub const RECORD_SIZE: usize = 256;
/// Maximum size of a record's detail in bytes.
pub const MAX_DETAIL_SIZE: usize = 200;

const EXCEPTION_CODE: u8 = 5;
const THREAT_CODE_OFFSET: usize = 32;
const DETAIL_SIZE_OFFSET: usize = 33;
/// Size of the fields that precede the detail: hash, threat code and detail size.
pub(crate) const RECORD_HEADER_SIZE: usize = 34;
/// Maximum size of a [`CompactRecord`].
pub(crate) const MAX_COMPACT_SIZE: usize = RECORD_HEADER_SIZE + MAX_DETAIL_SIZE;

/// The bytes of one record in a row, or all zeros.
pub(crate) type Cell = [u8; RECORD_SIZE];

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

/// What a record states about its expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecordKind {
    /// The expression is listed.
    Threat(ThreatType),
    /// The entries that cover the expression do not apply to the URLs that it matches.
    Exception,
}

impl RecordKind {
    /// Returns the kind that has the threat code `code`.
    pub fn from_code(code: u8) -> Option<Self> {
        if code == EXCEPTION_CODE { Some(Self::Exception) } else { ThreatType::from_code(code).map(Self::Threat) }
    }

    /// Returns the threat code in a cell.
    pub fn code(self) -> u8 {
        self.threat_type().map_or(EXCEPTION_CODE, |threat_type| threat_type as u8)
    }

    /// Returns the threat type, or `None` for an exception.
    pub fn threat_type(self) -> Option<ThreatType> {
        match self {
            Self::Threat(threat_type) => Some(threat_type),
            Self::Exception => None,
        }
    }
}

impl From<ThreatType> for RecordKind {
    fn from(threat_type: ThreatType) -> Self {
        Self::Threat(threat_type)
    }
}

/// A list entry or an exception: the SHA-256 of an expression, a kind and a detail. Records are ordered by hash first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record([u8; RECORD_SIZE]);

impl Record {
    /// Creates a record. Fails if `detail` exceeds [`MAX_DETAIL_SIZE`] bytes.
    pub fn new(hash: [u8; 32], kind: impl Into<RecordKind>, detail: &str) -> Result<Self, RecordError> {
        if detail.len() > MAX_DETAIL_SIZE {
            return Err(RecordError::DetailTooLong { size: detail.len() });
        }
        let mut cell = [0; RECORD_SIZE];
        cell[..THREAT_CODE_OFFSET].copy_from_slice(&hash);
        cell[THREAT_CODE_OFFSET] = kind.into().code();
        cell[DETAIL_SIZE_OFFSET] = detail.len() as u8;
        cell[RECORD_HEADER_SIZE..][..detail.len()].copy_from_slice(detail.as_bytes());
        Ok(Self(cell))
    }

    /// Returns the SHA-256 of the listed expression.
    pub fn hash(&self) -> [u8; 32] {
        *self.to_compact().hash()
    }

    /// Returns whether the record is a threat or an exception.
    pub fn kind(&self) -> RecordKind {
        self.to_compact().kind()
    }

    /// Returns the threat type, or `None` for an exception.
    pub fn threat_type(&self) -> Option<ThreatType> {
        self.kind().threat_type()
    }

    /// Returns the free-text detail.
    pub fn detail(&self) -> &str {
        str::from_utf8(&self.to_compact().0[RECORD_HEADER_SIZE..]).expect("constructors validate the detail")
    }

    /// Returns the record as it is stored in a table cell.
    pub fn as_bytes(&self) -> &[u8; RECORD_SIZE] {
        &self.0
    }

    pub(crate) fn to_compact(&self) -> CompactRecord<'_> {
        CompactRecord::from_validated(&self.0)
    }

    /// Returns the record in `cell`, or `None` if the cell is empty.
    pub(crate) fn decode_cell(cell: &Cell) -> Result<Option<Self>, DecodeError> {
        if *cell == [0; RECORD_SIZE] {
            return Ok(None);
        }
        let record = CompactRecord::read(&mut Reader(cell))?.to_record();
        if record.0 == *cell { Ok(Some(record)) } else { Err(DecodeError::Invalid("cell padding is not zero")) }
    }
}

/// Returns the record in the valid `cell`, or `None` if the cell is empty.
pub(crate) fn get_cell_record(cell: &Cell) -> Option<CompactRecord<'_>> {
    (cell[THREAT_CODE_OFFSET] != 0).then(|| CompactRecord::from_validated(cell))
}

/// Returns the hash of the record in the valid `cell`, or `None` if the cell is empty.
pub(crate) fn get_cell_hash(cell: &Cell) -> Option<&[u8; 32]> {
    get_cell_record(cell).map(CompactRecord::hash)
}

/// A valid record without its zero padding, as deltas and snapshots store it.
#[derive(Clone, Copy)]
pub(crate) struct CompactRecord<'a>(&'a [u8]);

impl<'a> CompactRecord<'a> {
    /// Reads and validates one record.
    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let header: &[u8; RECORD_HEADER_SIZE] = reader.0.first_chunk().ok_or(DecodeError::Truncated)?;
        let detail_size = usize::from(header[DETAIL_SIZE_OFFSET]);
        if RecordKind::from_code(header[THREAT_CODE_OFFSET]).is_none() {
            return Err(DecodeError::Invalid("unknown threat code"));
        }
        if detail_size > MAX_DETAIL_SIZE {
            return Err(DecodeError::Invalid("detail exceeds 200 bytes"));
        }
        let bytes = reader.read_bytes(RECORD_HEADER_SIZE + detail_size)?;
        str::from_utf8(&bytes[RECORD_HEADER_SIZE..]).map_err(|_| DecodeError::Invalid("detail is not UTF-8"))?;
        Ok(Self(bytes))
    }

    /// Returns the record at the start of `bytes`, which has already been validated.
    pub(crate) fn from_validated(bytes: &'a [u8]) -> Self {
        Self(&bytes[..RECORD_HEADER_SIZE + usize::from(bytes[DETAIL_SIZE_OFFSET])])
    }

    pub(crate) fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    pub(crate) fn hash(self) -> &'a [u8; 32] {
        self.0.first_chunk().expect("a record starts with a 32-byte hash")
    }

    pub(crate) fn kind(self) -> RecordKind {
        RecordKind::from_code(self.0[THREAT_CODE_OFFSET]).expect("constructors validate the threat code")
    }

    /// Writes the record into `cell`, which must be empty.
    pub(crate) fn write_cell(self, cell: &mut Cell) {
        cell[..self.0.len()].copy_from_slice(self.0);
    }

    pub(crate) fn to_record(self) -> Record {
        let mut cell = [0; RECORD_SIZE];
        self.write_cell(&mut cell);
        Record(cell)
    }
}

/// Omits the hash and the detail: on a client they identify the site that was checked.
impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Record").field("kind", &self.kind()).finish_non_exhaustive()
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
        *self.as_hash()
    }

    pub(crate) fn as_hash(&self) -> &[u8; 32] {
        match self {
            Self::Upsert(record) => record.to_compact().hash(),
            Self::Delete(hash) => hash,
        }
    }
}
