//! A hashed entry of an import, and which of several with one hash wins.

use blindlist_table::{Change, Record, ThreatType};

/// Ranks records that have the same hash: the highest value wins, and the last of equal values.
///
/// The order is malware, phishing, unwanted, other. Within one threat type, a record with a `detail` ranks higher.
pub fn get_specificity(threat_type: ThreatType, detail: &str) -> u8 {
    let threat_rank = match threat_type {
        ThreatType::Malware => 3,
        ThreatType::Phishing => 2,
        ThreatType::Unwanted => 1,
        ThreatType::Other => 0,
    };
    2 * threat_rank + u8::from(!detail.is_empty())
}

/// The [`Entry::file_index`] of an entry that several files have.
const SEVERAL_FILES: u32 = u32::MAX;

/// A change in a third of the size of a [`Change`], which makes sorting cheaper.
pub(crate) struct Entry {
    pub hash: [u8; 32],
    pub expression: Box<str>,
    /// The index of the file that has the entry, or [`SEVERAL_FILES`].
    pub file_index: u32,
    /// `None` for a delete.
    pub threat_type: Option<ThreatType>,
    /// At most [`MAX_DETAIL_SIZE`].
    pub detail: Box<str>,
    /// Whether the entry has an `op` field. Operations apply in input order.
    pub has_operation: bool,
    /// This entry and the duplicates that are merged into it.
    pub occurrence_count: u32,
}

impl Entry {
    /// Keeps the winner of `self` and `later`, which has the same hash and follows it in the input.
    pub fn merge_duplicate(&mut self, later: &mut Self) {
        let get_rank = |entry: &Self| entry.threat_type.map(|threat_type| get_specificity(threat_type, &entry.detail));
        if later.has_operation || get_rank(later) >= get_rank(self) {
            std::mem::swap(self, later);
            // An operation also overrides the entries of earlier files, which are merged afterwards.
            self.has_operation |= later.has_operation;
        }
        if self.file_index != later.file_index {
            self.file_index = SEVERAL_FILES;
        }
        self.occurrence_count = self.occurrence_count.saturating_add(later.occurrence_count);
    }

    /// Returns the change and its expression.
    pub fn into_change(self) -> (Change, Box<str>) {
        let create_record = |threat_type| {
            Record::new(self.hash, threat_type, &self.detail).expect("add_fields checks the detail length")
        };
        (self.threat_type.map(create_record).map_or(Change::Delete(self.hash), Change::Upsert), self.expression)
    }
}

/// Where an entry starts in its file.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Position {
    pub line: u64,
    pub element_index: Option<u64>,
}

impl Position {
    pub fn at_line(line: u64) -> Self {
        Self { line, element_index: None }
    }
}
