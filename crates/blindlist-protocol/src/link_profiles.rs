//! The link profiles that a deployment serves, and which frontend group serves which while they change.

use std::ops::Range;

use blindlist_table::{BOTH_STRIPE_COUNTS, Geometry};
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::messages::Message;
use crate::messages::client::ClientLayout;
use crate::{ConfigError, Generation, LinkProfile, Signable, TableLayout};

/// The one or two link profiles that are in service, signed by the publisher's root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkProfiles {
    /// [`LinkProfiles::FORMAT_VERSION`].
    pub format_version: u8,
    /// Replaces every lower serial. Serial 0 follows from the generation, and is never signed.
    pub serial: u32,
    /// The share of the clients that choose `newest` if both operators list both profiles.
    pub newest_percent: u8,
    /// The profile to which the deployment moves, or has moved.
    pub newest: LinkProfile,
    /// The profile before it, until the change is finished.
    pub previous: Option<LinkProfile>,
}

impl Signable for LinkProfiles {
    const CONTEXT: &'static str = "blindlist link profiles v1";
}

/// The values that a change of the link profile asks for. One that is `None` stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProfileChange {
    /// See [`LinkProfile::request_interval_ms`].
    pub request_interval_ms: Option<u32>,
    /// See [`LinkProfile::stripe_count`].
    pub stripe_count: Option<u8>,
    /// See [`LinkProfile::max_depth`].
    pub max_depth: Option<u32>,
}

impl ProfileChange {
    /// Returns the successor of `link_profile` with these values, or `None` if it has them already.
    pub fn derive_profile(self, link_profile: &LinkProfile) -> Option<LinkProfile> {
        let changed = LinkProfile {
            request_interval_ms: self.request_interval_ms.unwrap_or(link_profile.request_interval_ms),
            stripe_count: self.stripe_count.unwrap_or(link_profile.stripe_count),
            max_depth: self.max_depth.unwrap_or(link_profile.max_depth),
            ..link_profile.clone()
        };
        (changed != *link_profile).then(|| LinkProfile { serial: link_profile.serial + 1, ..changed })
    }
}

impl LinkProfiles {
    /// The only format that this release reads.
    pub const FORMAT_VERSION: u8 = 1;
    /// An upper bound of the encoded size with its signature.
    pub const MAX_SIZE: usize = 256;

    /// Returns the profiles of a deployment that has never changed them.
    pub fn new(generation: &Generation) -> Self {
        let newest = generation.create_link_profile();
        Self { format_version: Self::FORMAT_VERSION, serial: 0, newest_percent: 100, newest, previous: None }
    }

    /// Returns the successor that adds `newest`. Fails while another change is unfinished.
    pub fn begin_change(&self, newest: LinkProfile, newest_percent: u8) -> Result<Self, ConfigError> {
        if self.previous.is_some() {
            let message = format!("the change to the link profile with {} is unfinished", self.newest.describe());
            return Err(ConfigError::Invalid(message));
        }
        Ok(Self { serial: self.serial + 1, newest_percent, newest, previous: Some(self.newest.clone()), ..*self })
    }

    /// Returns the successor with only the newest profile.
    pub fn finish_change(&self) -> Self {
        Self { serial: self.serial + 1, newest_percent: 100, previous: None, ..self.clone() }
    }

    /// Returns the profiles, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &LinkProfile> + Clone {
        self.previous.iter().chain([&self.newest])
    }

    /// Returns the profile with the longest tick, whose clients take longest to follow a version.
    pub fn get_slowest(&self) -> &LinkProfile {
        self.iter().max_by_key(|profile| profile.request_interval_ms).unwrap_or(&self.newest)
    }

    /// Returns the layout of a table with `geometry` that has the stripes of every profile.
    pub fn create_layout(&self, geometry: Geometry) -> TableLayout {
        let is_uniform = self.iter().all(|profile| profile.stripe_count == self.newest.stripe_count);
        TableLayout { geometry, stripe_count: if is_uniform { self.newest.stripe_count } else { BOTH_STRIPE_COUNTS } }
    }

    /// Checks that the slots of every profile can read a table with `layout`.
    pub fn check_layout(&self, layout: TableLayout) -> Result<(), ConfigError> {
        self.iter().try_for_each(|profile| profile.check_layout(layout))
    }

    /// Returns what the frontends of an operator announce whose groups have made `group_move`.
    pub fn create_listing(&self, group_move: GroupMove) -> ProfileListing {
        let GroupMove { moved_groups, draining_groups, .. } =
            if group_move.profile_serial == self.newest.serial { group_move } else { GroupMove::default() };
        let draining_groups = self.previous.as_ref().map(|_| (moved_groups, draining_groups));
        ProfileListing { serial: self.serial, newest_serial: self.newest.serial, draining_groups }
    }

    /// Returns the profile that the frontends of the group `group_index` run. A draining group runs the previous one.
    pub fn get_group_profile(&self, group_move: GroupMove, group_index: u32) -> &LinkProfile {
        let is_moved = self.create_listing(group_move).get_groups(self.newest.serial).contains(&group_index);
        self.previous.as_ref().filter(|_| !is_moved).unwrap_or(&self.newest)
    }

    /// Checks every value, and that the profiles belong to the deployment of `generation`.
    pub fn validate(&self, generation: &Generation) -> Result<(), ConfigError> {
        check_range("format_version", self.format_version, Self::FORMAT_VERSION..=Self::FORMAT_VERSION)?;
        check_range("newest_percent", self.newest_percent, 0..=100)?;
        self.iter().try_for_each(|profile| generation.check_link_profile(profile))?;
        self.iter().try_for_each(|profile| ClientLayout::new(profile).map(drop))?;
        let Some(previous) = &self.previous else { return Ok(()) };
        let serial = previous.serial.saturating_add(1);
        check_range("the newest link profile's serial", self.newest.serial, serial..=serial)?;
        // Stores keep versions of every earlier depth, and take their size limits from the newest profile.
        check_range("max_depth", self.newest.max_depth, previous.max_depth..=u32::MAX)
    }
}

/// How far an operator has moved its frontend groups to a new link profile. They move in the order of their indices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupMove {
    /// The serial of that profile. While another one is the newest, no group has moved to that.
    pub profile_serial: u32,
    /// The groups with a lower index serve the new profile.
    pub moved_groups: u32,
    /// So many groups after them still answer in the previous profile, and their clients leave.
    pub draining_groups: u32,
}

impl GroupMove {
    /// Returns whether no group has ever moved.
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }
}

/// The groups of each profile at one operator. Once the publisher has signed profiles, every response has this frame.
///
/// The default is that of a frontend that sends none. A later state of a change compares as greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProfileListing {
    /// The serial of the [`LinkProfiles`] that the lane offers.
    pub serial: u32,
    /// The serial of their newest profile.
    pub newest_serial: u32,
    /// During a change, the first draining group and the number of draining groups.
    pub draining_groups: Option<(u32, u32)>,
}

impl Message for ProfileListing {
    const KIND: u8 = 25;
    const MAX_SIZE: usize = 21;
}

impl ProfileListing {
    /// Returns the indices of the groups that admit clients with the profile `profile_serial`.
    pub fn get_groups(self, profile_serial: u32) -> Range<u32> {
        match (self.newest_serial.checked_sub(profile_serial), self.draining_groups) {
            (Some(0), None) => 0..u32::MAX,
            (Some(0), Some((first, _))) => 0..first,
            (Some(1), Some((first, count))) => first.saturating_add(count)..u32::MAX,
            _ => 0..0,
        }
    }
}
