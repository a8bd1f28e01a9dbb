//! A frozen list refuses every edit, so that its export for another deployment lacks no confirmed change.

use blindlist_table::Metadata;

use crate::catalog::Catalog;
use crate::{SourceError, Sources, Update};

fn encode_freeze(catalog: Catalog, is_frozen: bool, metadata: &Metadata) -> Vec<u8> {
    let mut changes = Vec::new();
    Catalog { is_frozen, ..catalog }.write_changes(&mut changes, metadata);
    changes
}

/// Returns `metadata` without its freeze, or `None` if it has none.
pub fn remove_freeze(metadata: &Metadata) -> Result<Option<Metadata>, SourceError> {
    let changes = Some(Catalog::decode(metadata)?).filter(|catalog| catalog.is_frozen);
    let changes = changes.map(|catalog| encode_freeze(catalog, false, metadata));
    Ok(changes.map(|changes| metadata.apply_changes(&changes).expect("a catalog writes sorted keys")))
}

impl Sources<'_> {
    pub(crate) fn set_frozen(&self, is_frozen: bool) -> Update {
        Update { metadata_changes: encode_freeze(self.catalog.clone(), is_frozen, &self.metadata), ..Update::default() }
    }
}
