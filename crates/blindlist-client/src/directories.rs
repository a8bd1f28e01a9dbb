//! Directories in the lanes.
//!
//! An operator could sign a directory for one client, whose addresses would then identify the device. Even one that all
//! clients get shows when the device was last online. So new links start from the configured directory, and any other
//! lasts only as long as the links.
//!
//! A host name can outlast them in a resolver. So endpoints come only from a *confirmed* directory: one that is configured,
//! that the other operator names, or that the publisher has passed on to the mirrors.

use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::messages::{Fetcher, ObjectName};
use blindlist_protocol::{Directory, DirectoryId, LinkProfile, Operator, Signed, Trust, decode};
use blindlist_runtime::{Now, Time};

use crate::operator_link::OperatorLink;

/// On new links, and again after this many ticks, each operator is asked which directory of the other it has.
const POLL_INTERVAL_TICKS: u32 = 64;
/// New links ask the other operator for a directory once its owner has listed no version for this long.
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);
/// They ask the mirrors after this long, which leaves time to join before checks are refused.
const MIRROR_DELAY: Duration = Duration::from_secs(1);

/// The download of a [`DirectoryId`], or of the directory that it names.
struct Confirmation {
    fetcher: Fetcher,
    source: Operator,
    expected: Option<DirectoryId>,
    deadline: Time,
}

/// The directories of one operator.
pub(crate) struct DirectoryTracker {
    operator: Operator,
    /// What new links start from.
    configured: Arc<Directory>,
    /// The newest confirmed directory of the current links.
    confirmed: Arc<Directory>,
    start_time: Time,
    /// Whether the current links have had a session with the operator.
    has_had_session: bool,
    /// The download of the directory that the operator itself offers.
    offer: Fetcher,
    /// The last result of that download.
    offered: Option<Box<Signed<Directory>>>,
    confirmation: Option<Box<Confirmation>>,
    poll_time: Time,
}

impl DirectoryTracker {
    pub fn new(operator: Operator, configured: Arc<Directory>, now: Time) -> Self {
        Self {
            operator,
            confirmed: Arc::clone(&configured),
            configured,
            start_time: now,
            has_had_session: false,
            offer: Fetcher::default(),
            offered: None,
            confirmation: None,
            poll_time: Time(0),
        }
    }

    /// Forgets the downloads, and returns the directory for new links.
    pub fn restart(&mut self, now: Time) -> Arc<Directory> {
        *self = Self::new(self.operator, Arc::clone(&self.configured), now);
        Arc::clone(&self.confirmed)
    }

    pub fn get_confirmed(&self) -> &Directory {
        &self.confirmed
    }

    /// Returns whether a directory is being fetched.
    pub fn is_fetching(&self) -> bool {
        self.offer.get_name().is_some() || self.confirmation.as_ref().is_some_and(|pending| pending.expected.is_some())
    }

    /// Returns whether `link` lists no version although it has run for `timeout`. A retired frontend may give it a session.
    fn is_link_overdue(&self, now: Time, link: &OperatorLink, timeout: Duration) -> bool {
        now >= self.start_time + timeout && link.get_newest_listed_number().is_none()
    }

    /// Returns whether `link` may need the published directory: for other frontends or, if it `has_streams`, for endpoints.
    pub fn needs_published(&self, now: Time, link: &OperatorLink, has_streams: bool) -> bool {
        let newest_serial = link.find_newer_directory().unwrap_or(link.get_directory_serial());
        self.is_link_overdue(now, link, MIRROR_DELAY) || has_streams && newest_serial > self.confirmed.serial
    }

    /// Takes the `directory` of a new configuration: for new links, and for the current ones if it is newer.
    pub fn set_configured(&mut self, directory: Arc<Directory>, link: &mut OperatorLink) {
        self.configured = Arc::clone(&directory);
        link.set_configured(Arc::clone(&directory));
        self.add_confirmed(directory, link);
    }

    /// Uses `directory` if it is newer. It must be one that all clients get.
    pub fn add_confirmed(&mut self, directory: Arc<Directory>, link: &mut OperatorLink) {
        if directory.serial > self.confirmed.serial {
            if directory.serial >= link.get_directory_serial() {
                link.set_directory(Arc::clone(&directory));
            }
            self.confirmed = directory;
        }
    }

    /// Leaves an offered directory whose root is retired, and asks again for one that a new root may have signed.
    pub fn apply_key_statement(&mut self, trust: &Trust, link: &mut OperatorLink) {
        self.poll_time = Time(0);
        if self.offered.take_if(|signed| trust.verify_directory(self.operator, signed, 0).is_err()).is_some() {
            link.set_directory(Arc::clone(&self.confirmed));
        }
    }

    /// Starts and ends downloads.
    pub fn select_objects(&mut self, now: Time, link_profile: &LinkProfile, links: &[OperatorLink; 2]) {
        let (link, other_link) = (&links[self.operator.index()], &links[self.operator.other().index()]);
        let offered_name = link.find_newer_directory().map(ObjectName::Directory);
        self.offer.set_target(offered_name.zip(Some(Directory::MAX_SIZE)));
        self.has_had_session |= link.has_session();
        let has_owner_failed =
            link.is_silent() || !self.has_had_session || self.is_link_overdue(now, link, OWNER_TIMEOUT);
        let expired = self.confirmation.take_if(|confirmation| {
            now >= confirmation.deadline || confirmation.source == self.operator && has_owner_failed
        });
        if let Some(expired) = expired.filter(|expired| expired.source == self.operator) {
            // Otherwise the operator could mark a device by withholding its directory.
            self.start_confirmation(now, link_profile, self.operator.other(), expired.expected);
        } else if self.confirmation.is_none() && now >= self.poll_time && other_link.has_session() {
            self.poll_time = now + POLL_INTERVAL_TICKS * link_profile.request_interval().max(link_profile.deadline());
            self.start_confirmation(now, link_profile, self.operator.other(), None);
        }
    }

    fn start_confirmation(
        &mut self,
        now: Time,
        link_profile: &LinkProfile,
        source: Operator,
        expected: Option<DirectoryId>,
    ) {
        let (name, size) = expected.map_or((ObjectName::PeerDirectoryId, DirectoryId::MAX_SIZE), |id| {
            (ObjectName::WholeDirectory(self.operator, id.serial), Directory::MAX_SIZE.min(id.size as usize))
        });
        let tick_count = 1 + 2 * (size as u32).div_ceil(link_profile.client_lane_bytes);
        let deadline = now + 2 * link_profile.deadline() + tick_count * link_profile.request_interval();
        let mut fetcher = Fetcher::default();
        fetcher.set_target(Some((name, size)));
        self.confirmation = Some(Box::new(Confirmation { fetcher, source, expected, deadline }));
    }

    /// Returns the download that `source` is asked for, if there is one.
    pub fn find_fetcher(&mut self, source: Operator) -> Option<&mut Fetcher> {
        if source == self.operator && self.offer.get_name().is_some() {
            return Some(&mut self.offer);
        }
        let confirmation = self.confirmation.as_mut().filter(|confirmation| confirmation.source == source);
        confirmation.map(|confirmation| &mut confirmation.fetcher)
    }

    /// Stores the chunk `body`, and uses a directory that it completes.
    pub fn handle_chunk(&mut self, now: Now, trust: &Trust, link: &mut OperatorLink, source_index: usize, body: &[u8]) {
        let operator = self.operator;
        let verify_directory = |bytes: &[u8]| {
            decode(bytes).ok().filter(|signed| trust.verify_directory(operator, signed, now.unix_seconds).is_ok())
        };
        self.offer.handle_chunk(source_index, body);
        let offered = self.offer.accept_complete(|name, bytes| {
            verify_directory(bytes).filter(|signed| name == ObjectName::Directory(signed.get_unverified().serial))
        });
        if let Some(signed) = offered {
            link.set_directory(self.offered.insert(signed.into()).get_unverified().clone().into());
        }
        let Some(Confirmation { fetcher, expected, .. }) = self.confirmation.as_deref_mut() else { return };
        fetcher.handle_chunk(source_index, body);
        let Some(expected) = *expected else {
            let Some(id) = fetcher.accept_complete(|_, bytes| decode::<DirectoryId>(bytes).ok()) else { return };
            self.confirmation = None;
            if id.serial > self.confirmed.serial {
                // From its owner, so that the operator that names a directory cannot see which clients lack it.
                self.start_confirmation(now.time, link.link_profile(), operator, Some(id));
            }
            return;
        };
        let verify_expected =
            |_, bytes: &[u8]| verify_directory(bytes).filter(|signed| signed.compute_id() == expected);
        if let Some(signed) = fetcher.accept_complete(verify_expected) {
            self.confirmation = None;
            self.add_confirmed(signed.get_unverified().clone().into(), link);
        }
    }
}
