//! The line format of list and update JSONL files, for programs that write them.

use std::fmt;

use blindlist_table::ThreatType;
use serde::{Deserialize, Serialize};

/// The `op` field of an update line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    /// Adds the record, or replaces the one with the same expression.
    Upsert,
    /// Removes the record, if it exists.
    Delete,
}

/// One line of a list or update file. `Debug` omits the URL and the detail.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListLine {
    /// The operation in an update file; `None` in a list file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub op: Option<Operation>,
    /// The URL, with or without a scheme. `host/` covers the host and its subdomains.
    pub url: String,
    /// The threat type; `None` in a delete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threat_type: Option<ThreatType>,
    /// Text shown to the user, at most 200 bytes; `None` in a delete.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
}

impl ListLine {
    /// Returns a line of a list file.
    pub fn new(url: impl Into<String>, threat_type: ThreatType, detail: impl Into<String>) -> Self {
        Self { op: None, url: url.into(), threat_type: Some(threat_type), detail: Some(detail.into()) }
    }

    /// Returns an update line that adds or replaces a record.
    pub fn new_upsert(url: impl Into<String>, threat_type: ThreatType, detail: impl Into<String>) -> Self {
        Self { op: Some(Operation::Upsert), ..Self::new(url, threat_type, detail) }
    }

    /// Returns an update line that removes a record.
    pub fn new_delete(url: impl Into<String>) -> Self {
        Self { op: Some(Operation::Delete), url: url.into(), threat_type: None, detail: None }
    }
}

impl fmt::Debug for ListLine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("ListLine");
        output.field("op", &self.op).field("threat_type", &self.threat_type).finish_non_exhaustive()
    }
}
