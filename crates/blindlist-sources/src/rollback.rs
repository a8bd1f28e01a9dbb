//! The state of an earlier version that a rollback restores together with its records.

use std::collections::BTreeMap;
use std::fmt;

use blindlist_table::{METADATA_SHARD_COUNT, Metadata, Table};
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, PublishedFile};
use crate::entry::{Entry, Statements, has_entry_state};
use crate::{Hash, SourceError};

/// What the sources other than feeds and the allowlist stated in one version.
#[derive(Clone, Serialize, Deserialize)]
pub struct RollbackState {
    pub(crate) last_replacement: Option<Vec<PublishedFile>>,
    /// The statements of the entries that have any, apart from `stateless_hashes`.
    pub(crate) statements: BTreeMap<Hash, Statements>,
    /// The records of the default origin, in ascending order.
    pub(crate) stateless_hashes: Vec<Hash>,
}

impl fmt::Debug for RollbackState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RollbackState").finish_non_exhaustive()
    }
}

impl RollbackState {
    /// Extracts the state of the version with `table` and `metadata`.
    pub fn new(table: &Table, metadata: &Metadata) -> Result<Self, SourceError> {
        let (catalog, mut statements, mut stored_hashes) = (Catalog::decode(metadata)?, BTreeMap::new(), Vec::new());
        let values = (0..METADATA_SHARD_COUNT).flat_map(|index| metadata.iter_shard(index));
        for (hash, value) in values.filter(has_entry_state) {
            let entry = Entry::decode(value, catalog.get_default_origin(), || table.get_record(hash))?;
            statements.extend((entry.statements != Statements::default()).then_some((*hash, entry.statements)));
            stored_hashes.push(hash);
        }
        let mut stateless_hashes: Vec<_> = table.iter_records().map(|record| record.hash()).collect();
        stateless_hashes.sort_unstable();
        stateless_hashes.retain(|hash| stored_hashes.binary_search(&hash).is_err());
        Ok(Self { last_replacement: catalog.last_replacement, statements, stateless_hashes })
    }

    /// Returns the input of [`decode`](Self::decode).
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec has no size limit")
    }

    /// Parses the output of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, SourceError> {
        Ok(postcard::from_bytes(bytes)?)
    }
}
