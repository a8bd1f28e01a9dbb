//! The verified records of one attempt of a check, which all come from one version.

use blindlist_table::{RecordKind, ThreatType};
use blindlist_url::CanonicalUrl;

use crate::{Decision, Match};

/// A threat record that no known exception cancels.
struct Threat {
    expression_index: usize,
    threat_type: ThreatType,
    /// `None` until it is whole.
    detail: Option<String>,
}

/// An index is that of an expression of the check's URL. An exception precedes the entries that it cancels.
#[derive(Default)]
pub(super) struct Findings {
    /// By increasing index.
    threats: Vec<Threat>,
    exception_indices: Vec<usize>,
    /// The index of each unanswered lookup that may find an exception, in increasing order.
    open_indices: Vec<usize>,
}

impl Findings {
    pub fn new(mut open_indices: Vec<usize>) -> Self {
        open_indices.sort_unstable();
        Self { open_indices, ..Self::default() }
    }

    /// Records that one lookup of the expression `index` has found a record of `kind`, or none.
    pub fn record_kind(&mut self, url: &CanonicalUrl, index: usize, kind: Option<RecordKind>) {
        let Some(kind) = kind else {
            // The other sub-table may still hold a record.
            if let Ok(position) = self.open_indices.binary_search(&index) {
                self.open_indices.remove(position);
            }
            return;
        };
        self.open_indices.retain(|&open_index| open_index != index);
        match kind {
            RecordKind::Exception => {
                self.threats.retain(|threat| !is_cancelled(url, threat.expression_index, &[index]));
                self.exception_indices.push(index);
            }
            RecordKind::Threat(_) if is_cancelled(url, index, &self.exception_indices) => {}
            RecordKind::Threat(threat_type) => {
                let position = self.threats.partition_point(|threat| threat.expression_index < index);
                self.threats.insert(position, Threat { expression_index: index, threat_type, detail: None });
            }
        }
    }

    /// Adds the `detail` of the record that [`record_kind`](Self::record_kind) has received for `index`.
    pub fn record_detail(&mut self, index: usize, detail: &str) {
        if let Some(threat) = self.threats.iter_mut().find(|threat| threat.expression_index == index) {
            threat.detail = Some(detail.to_owned());
        }
    }

    pub fn lacks_details(&self) -> bool {
        self.threats.iter().any(|threat| threat.detail.is_none())
    }

    /// Returns whether the most specific threat is decided and has its detail.
    pub fn has_whole_record(&self) -> bool {
        self.iter_decided_threats().next().is_some_and(|threat| threat.detail.is_some())
    }

    pub fn get_exception_indices(&self) -> &[usize] {
        &self.exception_indices
    }

    /// Returns the type of the most specific threat, which an unanswered lookup may still cancel.
    pub fn get_threat_type(&self) -> Option<ThreatType> {
        self.threats.first().map(|threat| threat.threat_type)
    }

    pub fn list_threat_indices(&self) -> Vec<usize> {
        self.threats.iter().map(|threat| threat.expression_index).collect()
    }

    pub fn has_decision(&self) -> bool {
        self.iter_decided_threats().next().is_some()
    }

    /// Returns the most specific threat that no unanswered lookup can cancel.
    pub fn get_decision(&self, url: &CanonicalUrl) -> Option<Decision> {
        let threat = self.iter_decided_threats().next()?;
        Some(Decision { expression: url.get_expression(threat.expression_index)?, threat_type: threat.threat_type })
    }

    /// Returns the threats that no unanswered lookup can cancel, most specific first, up to one that lacks its detail.
    pub fn list_matches(&self, url: &CanonicalUrl) -> Vec<Match> {
        // This runs on the link thread, where building every expression of a long URL would delay the next request.
        let create_match = |threat: &Threat| {
            let expression = url.get_expression(threat.expression_index)?;
            Some(Match { expression, threat_type: threat.threat_type, detail: threat.detail.clone()? })
        };
        self.iter_decided_threats().map_while(create_match).collect()
    }

    fn iter_decided_threats(&self) -> impl Iterator<Item = &Threat> {
        let first_open_index = self.open_indices.first().copied().unwrap_or(usize::MAX);
        self.threats.iter().take_while(move |threat| threat.expression_index < first_open_index)
    }
}

/// Returns whether an exception for one of `exception_indices` cancels an entry for the expression `index` of `url`.
pub(super) fn is_cancelled(url: &CanonicalUrl, index: usize, exception_indices: &[usize]) -> bool {
    let mut exceptions = exception_indices.iter().filter_map(|&exception_index| url.get_expression(exception_index));
    exceptions
        .any(|exception| url.get_expression(index).is_some_and(|entry| url.is_entry_cancelled(&entry, &exception)))
}
