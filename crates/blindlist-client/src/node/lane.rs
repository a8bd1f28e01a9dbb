//! The choice of the version and of the object in the lane.

use blindlist_protocol::Operator;
use blindlist_protocol::messages::ObjectName;
use blindlist_runtime::{Now, Time, try_lock};

use super::ClientNode;
use crate::operator_link::OperatorLink;

impl ClientNode {
    pub(super) fn update_version(&mut self, now: Time) {
        if let Ok(mut files) = self.shared.filter_files.try_lock() {
            self.versions.add_filter_files(files.drain(..));
        }
        self.versions.choose_version(now, &self.links);
        let target = self.versions.select_object();
        self.is_fetch_urgent = target.is_some();
        self.fetcher.set_target(target.or_else(|| self.versions.select_idle_object()));
        self.links.iter().for_each(|link| self.keys.select_object(now, link));
        if let Some(profiles) = &mut self.profiles {
            profiles.apply_key_statement(&self.keys.link_trust, self.keys.is_fetching_publisher_statement());
        }
        for directories in &mut self.directories {
            directories.select_objects(now, self.profile_trust.link_profile(), &self.links);
        }
        let published = try_lock(&self.shared.published_directories).map(|mut pairs| std::mem::take(&mut *pairs));
        for (index, directory) in published.into_iter().flatten().flat_map(|pair| pair.into_iter().enumerate()) {
            self.directories[index].add_confirmed(directory, &mut self.links[index]);
        }
    }

    /// Returns whether the loader must fetch the published directories.
    pub(super) fn needs_directories(&self, now: Time) -> bool {
        let mut pairs = self.directories.iter().zip(&self.links);
        pairs.any(|(directories, link)| directories.needs_published(now, link, self.stream_count > 0))
    }

    pub(super) fn handle_chunk(
        &mut self,
        now: Now,
        operator: Operator,
        member_index: usize,
        is_authenticated: bool,
        body: &[u8],
    ) {
        let source_index = get_source_index(operator, member_index);
        self.keys.handle_chunk(operator, source_index, is_authenticated, body);
        if !is_authenticated {
            return;
        }
        self.fetcher.handle_chunk(source_index, body);
        self.profiles
            .iter_mut()
            .for_each(|profiles| profiles.handle_chunk(&self.keys.link_trust, operator, source_index, body));
        for (directories, link) in self.directories.iter_mut().zip(&mut self.links) {
            directories.handle_chunk(now, &self.keys.link_trust, link, source_index, body);
        }
    }

    /// Checks the sessions with each operator again whose key statement has changed.
    pub(super) fn apply_key_statements(&mut self, now: Now) {
        for (link, directories) in self.links.iter_mut().zip(&mut self.directories) {
            if link.apply_key_statement(now) {
                directories.apply_key_statement(&self.keys.link_trust, link);
            }
        }
    }

    /// Takes the key statements and the directories of a new configuration. Returns whether it needs new links.
    pub(crate) fn take_new_config(&mut self) -> bool {
        let config = try_lock(&self.shared.new_config).and_then(|mut config| config.take());
        let Some(config) = config else { return false };
        let is_connected = self.links.iter().all(OperatorLink::is_connected);
        config.trust.list_key_statements().into_iter().for_each(|statement| self.keys.add_configured(statement));
        for (index, directory) in config.directories.into_iter().enumerate() {
            self.directories[index].set_configured(directory, &mut self.links[index]);
        }
        !is_connected
    }

    pub(super) fn accept_download(&mut self, now: Now) {
        // An update may be complete before both operators list it. Rejecting it would repeat the download from one source.
        if let Some(ObjectName::FilterUpdate(number)) = self.fetcher.get_name()
            && !self.versions.is_common(number)
            && self.versions.get_pending_update_number() != Some(number)
        {
            return;
        }
        self.fetcher.accept_complete(|name, bytes| self.versions.accept_object(now, name, bytes));
    }
}

/// Numbers the frontends of both operators for the lane.
pub(super) fn get_source_index(operator: Operator, member_index: usize) -> usize {
    2 * member_index + operator.index()
}
