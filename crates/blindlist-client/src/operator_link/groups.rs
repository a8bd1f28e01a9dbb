//! The part of an operator's directory that serves the client's link profile.

use std::ops::Range;
use std::sync::Arc;

use blindlist_link::Shape;
use blindlist_protocol::{Directory, LinkProfile};

use super::OperatorLink;
use super::outage::OutageDetector;

/// The indices of all groups.
pub(super) const ALL_GROUPS: Range<u32> = 0..u32::MAX;

impl OperatorLink {
    pub fn link_profile(&self) -> &LinkProfile {
        self.trust.link_profile()
    }

    /// Returns whether the operator's directory has a group whose index is in `groups`.
    pub fn has_group_in(&self, groups: &Range<u32>) -> bool {
        self.whole_directory.groups.iter().any(|group| groups.contains(&group.index))
    }

    /// Returns whether the index of the current group is in `groups`, or without a group whether the next can be.
    pub fn is_in_groups(&self, groups: &Range<u32>) -> bool {
        let index = self.group_position.map(|position| self.directory.groups[position].index);
        index.map_or_else(|| self.has_group_in(groups), |index| groups.contains(&index))
    }

    /// Uses only the groups whose index is in `groups`, and leaves any other.
    pub fn restrict_groups(&mut self, groups: Range<u32>) {
        if std::mem::replace(&mut self.group_indices, groups) != self.group_indices {
            let directory = self.select_groups(Arc::clone(&self.whole_directory));
            if directory.groups != self.directory.groups {
                self.full_group_count = 0;
                self.use_groups(directory);
            }
        }
    }

    /// Makes each request start a new session at once if the member has restarted, as those of a drained group do.
    pub fn expect_restart(&mut self) {
        self.members.iter_mut().for_each(|member| member.link.enable_standby_probe());
    }

    /// Sends the requests of `link_profile`, which have `shape`. A group that is being left gets its release as before.
    pub fn set_link_profile(&mut self, link_profile: &LinkProfile, shape: Shape) {
        self.end_trial();
        self.trust = self.trust.with_link_profile(link_profile).into();
        self.outage = OutageDetector::new(link_profile);
        if std::mem::replace(&mut self.shape, shape) != shape && self.has_group() {
            self.members.iter_mut().for_each(|member| member.link.set_shape(shape));
        }
    }

    /// Keeps `directory`, and returns it with only the permitted groups. Without any, the others still say what changes.
    pub(super) fn select_groups(&mut self, mut directory: Arc<Directory>) -> Arc<Directory> {
        self.whole_directory = Arc::clone(&directory);
        let is_permitted = |index: u32| self.group_indices.contains(&index);
        if self.has_group_in(&self.group_indices) && !directory.groups.iter().all(|group| is_permitted(group.index)) {
            Arc::make_mut(&mut directory).groups.retain(|group| is_permitted(group.index));
        }
        directory
    }
}
