//! Limits the stores of another operator to one large lane object in this node's memory.

use blindlist_protocol::messages::replication::HistoryObject;
use blindlist_runtime::Time;

use super::files::{FileKind, Staged};
use super::history::History;
use super::objects::IDLE_TIMEOUT;

/// Returns the highest version number in the object `name` if it is a snapshot or may contain a large delta.
pub(crate) fn classify_large_object(name: HistoryObject, history: &History, staged: Option<&Staged>) -> Option<u64> {
    let (first, last) = match name {
        HistoryObject::Certificates { .. } => return None,
        HistoryObject::Snapshot(version) => return Some(version.number),
        HistoryObject::Deltas { first, last } => (first, last.number),
    };
    let get_size = |number| match history.get_entry(number).and_then(|entry| entry.get_file_size(FileKind::Delta)) {
        None => staged.filter(|staged| staged.id.number == number).map(|staged| staged.file_size),
        size => size,
    };
    // The size is 0 for a file that has not been read.
    let is_small = |number| get_size(number).is_some_and(|size| (1..=HistoryObject::DELTA_BATCH_SIZE).contains(&size));
    (first..=last).take(HistoryObject::MAX_VERSION_COUNT as usize).any(|number| !is_small(number)).then_some(last)
}

/// The one large object that an operator may request.
#[derive(Default)]
pub(crate) struct LargeObjectQuota {
    /// The object's highest version number and its name.
    object: Option<(u64, HistoryObject)>,
    /// When the cache drops the object unless it is requested again.
    idle_time: Time,
    /// When the cache has dropped the previous object.
    start_time: Time,
}

impl LargeObjectQuota {
    /// Returns whether the object `name` with the highest version `number` may be served now.
    ///
    /// A newer object displaces an older one, because a recovery or a vote waits for it and only a backfill for the other.
    pub fn admit_request(&mut self, now: Time, number: u64, name: HistoryObject) -> bool {
        if self.object != Some((number, name)) {
            if now <= self.idle_time && self.object.is_some_and(|(current, _)| current >= number) {
                return false;
            }
            (self.object, self.start_time) = (Some((number, name)), self.idle_time);
        }
        self.idle_time = now + IDLE_TIMEOUT;
        now > self.start_time
    }
}
