//! The choice of the version and of the object in the lane.

use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::{Directory, Operator, decode};
use blindlist_runtime::{Now, Time};

use super::ClientNode;

impl ClientNode {
    pub(super) fn update_version(&mut self, now: Time) {
        if let Ok(mut files) = self.shared.filter_files.try_lock() {
            self.versions.add_filter_files(files.drain(..));
        }
        self.versions.choose_version(now, &self.links);
        let directory = || self.links.iter().find_map(|link| Some((link.operator, link.find_newer_directory()?)));
        let (source, target) = match self.versions.select_object() {
            Some(target) => (None, Some(target)),
            None => directory()
                .map(|(operator, serial)| (operator, (ObjectName::Directory(serial), Directory::MAX_SIZE)))
                .unzip(),
        };
        let target = target.or_else(|| self.versions.select_filter_update());
        if std::mem::replace(&mut self.directory_source, source) != source {
            self.fetcher.set_target(None);
        }
        self.fetcher.set_target(target);
    }

    pub(super) fn accept_download(&mut self, now: Now) {
        // An update may be complete before both operators list it. Rejecting it would repeat the download from one source.
        if matches!(self.fetcher.get_name(), Some(ObjectName::FilterUpdate(number)) if !self.versions.is_common(number))
        {
            return;
        }
        let Some((name, object)) = self.fetcher.take_complete() else { return };
        let accepted = object.verify().ok().and_then(|bytes| match (name, self.directory_source) {
            (ObjectName::Directory(serial), Some(operator)) => {
                let signed = decode(&bytes).ok()?;
                let directory = self.shared.trust.verify_directory(operator, &signed, now.unix_seconds).ok()?;
                (directory.serial == serial)
                    .then(|| self.links[operator.index()].set_directory(directory.clone().into()))?;
                self.unsaved_directories.push((operator, signed));
                Some(())
            }
            _ => self.versions.accept_object(now, name, &bytes),
        });
        match accepted {
            Some(()) => self.fetcher.set_target(None),
            None => self.fetcher.restart(),
        }
    }
}

/// Numbers the frontends of both operators for the lane.
pub(super) fn get_source_index(operator: Operator, member_index: usize) -> usize {
    2 * member_index + operator.index()
}
