//! The audit trail. Each event is one metadata value, so a version replicates only its own.

use blindlist_table::{METADATA_SHARD_COUNT, MetadataKey, iter_metadata_entries, write_metadata_entry};
use serde::{Deserialize, Serialize};

use crate::feed_guard::format_time;
use crate::reserved_keys::{RESERVED_PREFIX, create_reserved_key, is_reserved_key};
use crate::{SourceError, Sources, Update};

/// The oldest events are removed beyond this many bytes.
const MAX_TRAIL_SIZE: usize = 8 << 20;
/// The largest encoded event.
const MAX_EVENT_SIZE: usize = MAX_TRAIL_SIZE / 4;
/// The first field of each event.
const FORMAT_VERSION: u8 = 1;

/// What a requester states about a manual action.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditNote {
    /// The requester's login name.
    pub user: String,
    /// The command, such as `allow --remove`.
    pub action: String,
    /// Its URLs, files, feed or version.
    pub subjects: Vec<String>,
    /// The text of `--reason`.
    pub reason: Option<String>,
}

/// A saved manual action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the counts are those of its report")]
pub struct AuditEvent {
    /// As in RFC 3339.
    pub time: String,
    #[serde(flatten)]
    pub note: AuditNote,
    pub added: u64,
    pub changed: u64,
    pub removed: u64,
}

/// The format version, the time in Unix seconds, the note and the counts.
type StoredEvent = (u8, u64, AuditNote, [u64; 3]);

impl Sources<'_> {
    /// Returns the stored events, oldest first.
    fn iter_audit_values(&self) -> impl Iterator<Item = (&MetadataKey, &[u8])> {
        let values = self.metadata.iter_shard(METADATA_SHARD_COUNT - 1);
        values.filter(|(key, _)| is_reserved_key(key) && **key < create_reserved_key(0))
    }

    /// Returns the audit trail, oldest first.
    pub fn list_audit_events(&self) -> Result<Vec<AuditEvent>, SourceError> {
        let decode_event = |(_, value): (_, &[u8])| {
            let (_, unix_seconds, note, [added, changed, removed]): StoredEvent = postcard::from_bytes(value)?;
            Ok(AuditEvent { time: format_time(unix_seconds), note, added, changed, removed })
        };
        self.iter_audit_values().map(decode_event).collect()
    }

    /// Adds the event of `note` to the `update` of an operation on `self`.
    pub(crate) fn append_audit_event(&self, update: &mut Update, note: AuditNote) -> Result<(), SourceError> {
        let counts = self.count_changes(&update.changes);
        let event: StoredEvent =
            (FORMAT_VERSION, self.unix_seconds, note, [counts.added, counts.changed, counts.removed]);
        let value = postcard::to_stdvec(&event)?;
        if value.len() > MAX_EVENT_SIZE {
            return Err(SourceError::AuditEventTooLarge { size: value.len(), max_size: MAX_EVENT_SIZE });
        }
        let get_size = |value: &[u8]| size_of::<MetadataKey>() + value.len();
        let mut trail_size =
            get_size(&value) + self.iter_audit_values().map(|(_, value)| get_size(value)).sum::<usize>();
        let (mut changes, mut sequence) = (Vec::new(), 0);
        for (key, value) in self.iter_audit_values() {
            if trail_size > MAX_TRAIL_SIZE {
                write_metadata_entry(&mut changes, key, &[]);
                trail_size -= get_size(value);
            }
            sequence = u64::from_be_bytes(*key.last_chunk().expect("a key has 32 bytes")) + 1;
        }
        let key = [&RESERVED_PREFIX[..], &sequence.to_be_bytes()].concat();
        write_metadata_entry(&mut changes, key.as_array().expect("the parts have 32 bytes"), &value);

        // The keys of events lie between those of entries and those of the catalog.
        let mut catalog_changes = Vec::new();
        for (key, value) in iter_metadata_entries(&update.metadata_changes).filter(|(key, _)| is_reserved_key(key)) {
            write_metadata_entry(&mut catalog_changes, key, value);
        }
        let offset = update.metadata_changes.len() - catalog_changes.len();
        update.metadata_changes.splice(offset..offset, changes);
        Ok(())
    }
}
