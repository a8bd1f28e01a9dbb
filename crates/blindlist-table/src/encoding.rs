//! Bounds-checked reading and writing shared by the binary formats. Integers are little-endian.
//!
//! Each encoding starts with a 4-byte magic and the format version: 2 for a prefilter and its delta, and otherwise 1.
//! Integers are little-endian, and bit `i` of a bit
//! string is bit `i % 8` of byte `i / 8`. Decoders accept only the canonical encoding and reject trailing bytes.
//! `crates/blindlist-table/tests/fixtures` has a sample of each.
//!
//! | Type | Magic | Fields |
//! |---|---|---|
//! | `Delta` | `BLDL` | Entry count (u32); entries in increasing hash order: 1 (add) or 2 (replace) and a compact record, or 3 (remove) and a hash |
//! | Snapshot | `BLTS` | `max_records` (u64); seed; the size of each leaf (u32), sub-table 0 first; for each nonempty leaf, a 512-byte bitmap of its occupied cells and their compact records |
//! | Unlocated `Prefilter` | `BLPF` | `prefix_bits` (u8); hash lists of the exemptions and of the exceptions; member count (u32); for each block, `n` (u32) and its words |
//! | Located `Prefilter` | `BLLF` | `prefix_bits` (u8); six zero bytes; hash lists of the exemptions and of the exceptions; member count (u32); for each block, `n` (u32) and the number of words in the blocks before it (u32); the words of all blocks |
//! | Unlocated `PrefilterDelta` | `BLPD` | `prefix_bits` (u8); sequence of added members; sequence of the ranks of removed members in the previous set; hash lists of the exemptions and of the exceptions that appear or disappear |
//! | Located `PrefilterDelta` | `BLLD` | As `BLPD`, with the sequence of the ranks of moved members in the previous set before the hash lists |
//! | `PopularSites` | `BLPS` | Hash list |
//!
//! A hash list is a count (u32) and the hashes in increasing order. `prefilter::rice` specifies a sequence.
//! Version 1 of a prefilter and its delta has no list of exceptions, two zero bytes instead of six, and no threat type in a member.

/// Size of a format's magic and version.
pub(crate) const FORMAT_HEADER_SIZE: usize = 5;

/// Malformed bytes from disk or from the network.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input ends inside a field.
    #[error("input is truncated")]
    Truncated,
    /// The input continues after its last field.
    #[error("input has {count} trailing bytes")]
    TrailingBytes {
        /// Number of bytes after the last field.
        count: usize,
    },
    /// The input is not in the expected format.
    #[error("input does not start with the magic {expected:?}")]
    WrongMagic {
        /// The magic of the expected format.
        expected: &'static str,
    },
    /// The input has a format version that this build cannot read.
    #[error("format version is {actual}, expected {expected}")]
    UnsupportedVersion {
        /// The version that this build reads.
        expected: u8,
        /// The version of the input.
        actual: u8,
    },
    /// A snapshot belongs to another geometry.
    #[error("snapshot has max_records {actual}, expected {expected}")]
    GeometryMismatch {
        /// `max_records` of the caller's geometry.
        expected: u64,
        /// `max_records` of the snapshot.
        actual: u64,
    },
    /// A field violates an invariant of its format.
    #[error("invalid input: {0}")]
    Invalid(&'static str),
}

/// The four-character magic and the version that start an encoding.
pub(crate) struct Format {
    pub(crate) magic: &'static str,
    pub(crate) version: u8,
}

impl Format {
    pub(crate) fn encode_header(&self) -> Vec<u8> {
        [self.magic.as_bytes(), &[self.version]].concat()
    }

    /// Checks the header of `bytes` and returns a reader of the remainder.
    pub(crate) fn open_reader<'a>(&self, bytes: &'a [u8]) -> Result<Reader<'a>, DecodeError> {
        let mut reader = Reader(bytes);
        if reader.read_bytes(self.magic.len())? != self.magic.as_bytes() {
            return Err(DecodeError::WrongMagic { expected: self.magic });
        }
        match reader.read_u8()? {
            actual if actual == self.version => Ok(reader),
            actual => Err(DecodeError::UnsupportedVersion { expected: self.version, actual }),
        }
    }
}

/// The unread part of an input.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn read_bytes(&mut self, size: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..size).ok_or(DecodeError::Truncated)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> Result<&'a [u8; N], DecodeError> {
        self.read_bytes(N)?.first_chunk().ok_or(DecodeError::Truncated)
    }

    pub(crate) fn read_u8(&mut self) -> Result<u8, DecodeError> {
        Ok(self.read_array::<1>()?[0])
    }

    pub(crate) fn read_u32(&mut self) -> Result<u32, DecodeError> {
        Ok(u32::from_le_bytes(*self.read_array()?))
    }

    pub(crate) fn finish(self) -> Result<(), DecodeError> {
        match self.0.len() {
            0 => Ok(()),
            count => Err(DecodeError::TrailingBytes { count }),
        }
    }
}

/// Copies `bytes` to the start of `output` and advances `output` past them.
pub(crate) fn write_bytes(output: &mut &mut [u8], bytes: &[u8]) {
    output.split_off_mut(..bytes.len()).expect("output was sized for its contents").copy_from_slice(bytes);
}

pub(crate) fn xor_into<const N: usize>(destination: &mut [u8; N], source: &[u8; N]) {
    destination.iter_mut().zip(source).for_each(|(destination, source)| *destination ^= source);
}

pub(crate) fn xor_arrays<const N: usize>(left: &[u8; N], right: &[u8; N]) -> [u8; N] {
    let mut result = *left;
    xor_into(&mut result, right);
    result
}

/// Returns the first 64 bits of `hash` as an integer that orders like the hash.
pub(crate) fn get_leading_bits(hash: &[u8; 32]) -> u64 {
    u64::from_be_bytes(hash.as_chunks().0[0])
}
