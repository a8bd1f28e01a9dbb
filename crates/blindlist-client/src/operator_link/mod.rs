//! The client's link to one operator: its frontend group, its lease, and failover.
//!
//! Every decision here is a function of time and of received messages. None can see the queue.

mod groups;
mod member;
mod outage;
mod provisional;
mod trial;
mod unverified;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientLink, FrameWriter, Frames, Shape, UnrelatedHello};
use blindlist_protocol::messages::client::{
    Admission, ClientLayout, Intent, KeyAnnouncement, RequestHeader, ResponseStatus, TagKey, Ticket,
};
use blindlist_protocol::messages::{Message, is_sequence_after};
use blindlist_protocol::{Digest, Directory, DirectoryGroup, NodeId, Operator, Role, Trust};
use blindlist_runtime::{Now, Random, Time, Transmit};

use self::groups::ALL_GROUPS;
use self::member::Member;
use self::outage::OutageDetector;
use self::trial::{HomeGroup, MAX_DRAIN_TICKS, MAX_LAG_TRIAL_COUNT, Trial};
use self::unverified::UnverifiedRequestLimiter;

/// The most groups that a client asks before it takes the service to be full.
const MAX_GROUP_ATTEMPTS: usize = 64;
/// A client with a ticket leaves a group after one member has refused it for between one and three times this.
const CONFLICT_TIMEOUT: Duration = Duration::from_millis(400);
/// For this many ticks a client keeps a ticket that both members had admitted and one has lost.
///
/// That member may have given the lease to a new client, which leaves because the other member refuses it.
const MAX_RETENTION_TICKS: u32 = 32;
/// This many handshakes without a status show that the client's address changes between its requests.
const MAX_HANDSHAKE_COUNT: u32 = 3;
/// How long a refused client stays with a group to fetch its newer directory, which may list a group with room.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct OperatorLink {
    trust: Arc<Trust>,
    /// The operator's key statement that the sessions were last checked against.
    key_digest: Digest,
    pub operator: Operator,
    shape: Shape,
    route: u32,
    /// The groups of `whole_directory` whose index is in `group_indices`, which serve the client's link profile.
    directory: Arc<Directory>,
    whole_directory: Arc<Directory>,
    group_indices: Range<u32>,
    /// The current group's position in the directory, or `None` if a new directory no longer lists it.
    group_position: Option<usize>,
    members: Vec<Member>,
    trial: Option<Box<Trial>>,
    home: Option<HomeGroup>,
    /// For how many more ticks the client stays in a group that the directory no longer lists, while it tries others.
    remaining_drain_ticks: u32,
    /// How many more groups the links try while theirs has never listed the other operator's newest version.
    remaining_lag_trials: u8,
    unverified_limiter: UnverifiedRequestLimiter,
    /// The ticket, and the sequence number of the first request that presents it.
    ticket: Option<(Ticket, u32)>,
    /// For how many more ticks the client keeps `ticket` while only one member admits it.
    remaining_retention_ticks: u32,
    /// When to give up on a group that has a full member.
    leave_time: Option<Time>,
    outage: OutageDetector,
    /// Whether the group has served nothing for too long, so that the next request releases the lease.
    is_group_failing: bool,
    /// Whether the last request released the lease, so that the next goes to another group.
    has_left: bool,
    /// Whether the client joins in the current tick, whose request may not have its header yet.
    is_joining: bool,
    /// The header of the current request, which is the same for all members.
    header: RequestHeader,
    /// The groups in a row that were full.
    full_group_count: usize,
    /// A request outside the client's phase. If it is refused, that shows only that the batches at its time were full.
    pub early_sequence: Option<u32>,
}

impl OperatorLink {
    pub fn new(
        trust: Arc<Trust>,
        operator: Operator,
        directory: Arc<Directory>,
        shape: Shape,
        route: u32,
        random: &mut dyn Random,
    ) -> Self {
        let mut link = Self {
            key_digest: trust.get_key_digest(operator.into()),
            outage: OutageDetector::new(trust.link_profile()),
            is_group_failing: false,
            trust,
            operator,
            shape,
            route,
            whole_directory: Arc::clone(&directory),
            unverified_limiter: UnverifiedRequestLimiter::new(Arc::clone(&directory)),
            group_indices: ALL_GROUPS,
            directory,
            group_position: None,
            members: Vec::new(),
            trial: None,
            home: None,
            remaining_drain_ticks: 0,
            remaining_lag_trials: MAX_LAG_TRIAL_COUNT,
            ticket: None,
            remaining_retention_ticks: 0,
            leave_time: None,
            has_left: false,
            is_joining: true,
            header: RequestHeader { sequence: 0, intent: Intent::Join, ticket: None },
            full_group_count: 0,
            early_sequence: None,
        };
        link.join_next_group(random);
        link
    }

    /// Returns a bit for each member that has admitted the client and is responding.
    pub fn get_serving_mask(&self) -> u8 {
        self.members.iter().enumerate().map(|(index, member)| u8::from(member.is_serving()) << index).sum()
    }

    /// Returns whether the client has given up its session with every member of the group that gets its requests.
    pub fn is_silent(&self) -> bool {
        self.members.iter().enumerate().all(|(index, member)| member.is_silent || self.is_on_trial(index))
    }

    pub fn is_connected(&self) -> bool {
        (0..self.members.len()).all(|member_index| self.get_own_member(member_index).is_serving())
    }

    /// Returns whether every member has admitted the client under its ticket, so that they can answer for each other.
    pub fn has_common_ticket(&self) -> bool {
        self.members.iter().all(|member| member.status.as_ref().is_some_and(|status| self.has_own_ticket(status)))
    }

    fn has_own_ticket(&self, status: &ResponseStatus) -> bool {
        let is_own = |offered: Ticket| self.ticket.is_some_and(|(ticket, _)| ticket.id == offered.id);
        matches!(status.admission, Admission::Admitted(offered) if is_own(offered))
    }

    /// Returns whether the client ignores one member's refusal or offer of another lease.
    fn is_ticket_retained(&self) -> bool {
        self.remaining_retention_ticks > 0 && self.iter_statuses().any(|status| self.has_own_ticket(status))
    }

    /// Returns whether every group that was tried has refused the client.
    pub fn is_service_full(&self) -> bool {
        self.full_group_count >= self.directory.groups.len().min(MAX_GROUP_ATTEMPTS)
    }

    /// Returns the newest status of each responding member.
    pub fn iter_statuses(&self) -> impl Iterator<Item = &ResponseStatus> {
        self.members.iter().filter_map(|member| member.status.as_ref())
    }

    pub fn get_newest_listed_number(&self) -> Option<u64> {
        self.iter_statuses().flat_map(|status| &status.versions).map(|version| version.number).max()
    }

    /// Returns the highest sum among the responding members. One without statements sends no announcement.
    pub fn sum_key_serials(&self) -> Option<u64> {
        let sums = self.iter_key_announcements().map(|(keys, _)| keys.serials.map(u64::from).iter().sum());
        sums.chain(self.iter_statuses().map(|_| 0)).max()
    }

    /// Returns the newest announcement of each responding member, with the key of its tag if it is authenticated.
    pub fn iter_key_announcements(&self) -> impl Iterator<Item = (KeyAnnouncement, Option<TagKey>)> {
        self.members.iter().filter_map(|member| member.key_announcement)
    }

    pub fn handle_key_announcement(&mut self, member_index: usize, body: &[u8]) {
        let member = &mut self.members[member_index];
        let tag_key = member.status.as_ref().map(|status| status.admission.get_tag_key());
        member.key_announcement = KeyAnnouncement::decode_frame(body).ok().zip(Some(tag_key));
    }

    /// Returns whether the operator's key statement has changed, and then ends the sessions that it does not authorize.
    pub fn apply_key_statement(&mut self, now: Now) -> bool {
        let digest = self.trust.get_key_digest(self.operator.into());
        let is_changed = std::mem::replace(&mut self.key_digest, digest) != digest;
        if is_changed {
            self.end_trial();
            self.members.iter_mut().for_each(|member| member.authenticate_session(now, &self.trust));
        }
        is_changed
    }

    /// Starts or ends a provisional session before a request, and returns [`is_authenticated`](Self::is_authenticated).
    pub fn update_authentication(&mut self, now: Now, member_index: usize) -> bool {
        self.members[member_index].update_authentication(now, &self.trust);
        self.is_authenticated(member_index)
    }

    /// Returns whether a session with the member, if there is one, has proved to be the operator's.
    pub fn is_authenticated(&self, member_index: usize) -> bool {
        self.members[member_index].provisional.is_none()
    }

    /// Returns false while the client leaves its group because of a new directory.
    pub fn has_group(&self) -> bool {
        self.group_position.is_some() || self.remaining_drain_ticks > 0
    }

    pub fn get_directory_serial(&self) -> u32 {
        self.directory.serial
    }

    /// Returns whether a directory may take the lane of `member_index`, which leaves a responding member to versions.
    pub fn is_spare_lane(&self, member_index: usize) -> bool {
        self.members[..member_index].iter().any(|member| member.status.is_some())
    }

    /// Returns the lane's room in the next response of `member_index`, if its status stays as long.
    pub fn get_lane_size(&self, member_index: usize, layout: &ClientLayout) -> usize {
        let member = &self.members[member_index];
        layout.get_lane_size(member.status.as_ref(), member.key_announcement.map(|(announcement, _)| announcement))
    }

    /// Returns the serial of a newer directory that a member offers.
    pub fn find_newer_directory(&self) -> Option<u32> {
        self.iter_statuses()
            .map(|status| status.directory_serial)
            .max()
            .filter(|&serial| serial > self.directory.serial)
    }

    /// Stays in the group if it is still listed. A member that has moved gets a new session; the other is not affected.
    ///
    /// A joining client draws its group again if groups were added, which would otherwise get no share of the new links.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        let directory = self.select_groups(directory);
        self.use_groups(directory);
    }

    fn use_groups(&mut self, directory: Arc<Directory>) {
        self.end_trial();
        let group_index = self.group_position.map(|position| self.directory.groups[position].index);
        let is_added = |group: &DirectoryGroup| self.directory.groups.iter().all(|other| other.index != group.index);
        let is_leaving = self.is_joining && directory.groups.iter().any(is_added);
        self.group_position = directory.groups.iter().position(|group| Some(group.index) == group_index && !is_leaving);
        self.directory = directory;
        if let Some(index) = group_index {
            let is_drained = self.whole_directory.groups.iter().all(|group| group.index != index);
            let can_try_others =
                self.members.len() > 1 && self.get_serving_mask() != 0 && !self.directory.groups.is_empty();
            self.remaining_drain_ticks = if is_drained && can_try_others && !is_leaving { MAX_DRAIN_TICKS } else { 0 };
        }
        if !self.has_left {
            self.leave_time = None;
        }
        let Some(group) = self.group_position.map(|position| &self.directory.groups[position]) else { return };
        for (member_index, &address) in group.frontends.iter().enumerate() {
            if self.members[member_index].link.get_address() != address {
                self.members[member_index] = self.create_member(group, member_index);
            }
        }
    }

    /// Takes the `directory` of a new client file, whose addresses need not answer first.
    pub fn set_configured(&mut self, directory: Arc<Directory>) {
        self.unverified_limiter.configured = directory;
    }

    /// Returns whether the member with `member_index` has answered, or the client's file has its address.
    pub fn is_address_verified(&self, member_index: usize) -> bool {
        let member = &self.members[member_index];
        member.has_ever_answered || self.unverified_limiter.is_configured(member.link.get_address())
    }

    /// Starts new sessions with the same group, after a time in which the client sent nothing.
    pub fn reconnect(&mut self) {
        self.end_trial();
        self.full_group_count = 0;
        self.leave_time = None;
        self.outage.restart_timeout();
        for member in &mut self.members {
            member.link.reconnect();
            member.status = None;
            member.reset_timeouts();
        }
    }

    /// Starts again in a random group, with nothing that ties the new sessions to the previous ones.
    pub fn restart(&mut self, directory: Arc<Directory>, route: u32, random: &mut dyn Random) {
        (self.whole_directory, self.group_indices) = (Arc::clone(&directory), ALL_GROUPS);
        self.unverified_limiter = UnverifiedRequestLimiter::new(Arc::clone(&directory));
        self.remaining_lag_trials = MAX_LAG_TRIAL_COUNT;
        (self.directory, self.route, self.group_position, self.full_group_count) = (directory, route, None, 0);
        (self.outage, self.home) = (OutageDetector::new(self.trust.link_profile()), None);
        self.join_next_group(random);
    }

    /// Returns whether a member that has not restarted sees the client at another IP address.
    pub fn has_new_address(&self) -> bool {
        let has_new_address = |member: &Member| {
            self.ticket.is_some() && member.link.is_replaced_without_restart()
                || member.handshake_count >= MAX_HANDSHAKE_COUNT
        };
        self.trust.link_profile().has_long_tick() && self.members.iter().any(has_new_address)
    }

    /// Returns whether the request to `member_index` has the slots.
    ///
    /// Without a ticket each member grants its own lease, so the workers would scan each slot twice. After a long
    /// outage that would hold for all clients for a whole tick.
    pub fn has_slots(&self, now: Now, member_index: usize) -> bool {
        if self.is_on_trial(member_index) {
            return false;
        }
        !self.trust.link_profile().has_long_tick()
            || self.get_serving_mask() != 0
            || self.ticket.is_some_and(|(ticket, _)| now.unix_seconds <= ticket.not_after.into())
            || self.members[..member_index].iter().all(|member| !member.has_sent_frames)
    }

    /// Returns whether a handshake with any member has been completed.
    pub fn has_session(&self) -> bool {
        self.members.iter().any(|member| member.link.is_connected())
    }

    /// Records the status of a member. `next_sequence` is that of the next request to be sent.
    pub fn handle_status(&mut self, member_index: usize, status: ResponseStatus, next_sequence: u32) {
        let member = &mut self.members[member_index];
        let sequence = status.acknowledged_sequence;
        // A status for a request that was never sent would stay the newest for ever.
        if !is_sequence_after(next_sequence, sequence) {
            return;
        }
        member.reset_timeouts();
        if let Some(trial) = self.trial.as_mut().filter(|trial| trial.member_index == member_index) {
            trial.status = Some(status);
            return;
        }
        if member.status.as_ref().is_some_and(|newest| is_sequence_after(newest.acknowledged_sequence, sequence)) {
            return;
        }
        if self.early_sequence == Some(sequence) && matches!(status.admission, Admission::Full(_)) {
            return;
        }
        let admission = member.status.insert(status).admission;
        if let Admission::Admitted(offered) = admission {
            self.ticket = Some(match self.ticket {
                Some((ticket, since)) if ticket.id == offered.id => (offered, since),
                // The member has not seen the client's ticket yet, and will adopt it.
                Some((ticket, since)) if is_sequence_after(since, sequence) => (ticket, since),
                Some(retained) if self.is_ticket_retained() => retained,
                _ => (offered, next_sequence),
            });
        }
    }

    /// Records the `body` of a fragment frame, while the slots name `version_number`.
    pub fn record_fragment(&mut self, body: &[u8], version_number: Option<u64>) {
        let is_listed = self
            .iter_statuses()
            .flat_map(|status| &status.versions)
            .any(|version| Some(version.number) == version_number);
        self.outage.record_fragment(body, is_listed);
    }

    /// Keeps a `pause` of the client itself from counting as silence of its members.
    pub fn extend_timeouts(&mut self, pause: Duration) {
        for member in &mut self.members {
            member.unanswered_since = member.unanswered_since.map(|since| since + pause);
        }
    }

    /// Reconnects to silent members and changes group if needed. Call it once before each request.
    ///
    /// `other_number` is the newest version that the other operator lists.
    pub fn check_members(&mut self, now: Time, intent: Intent, other_number: Option<u64>, random: &mut dyn Random) {
        self.is_joining = intent == Intent::Join;
        self.members.iter_mut().for_each(|member| member.check_timeout(now, self.trust.link_profile()));
        let statuses = self.members.iter().filter_map(|member| member.status.as_ref());
        self.is_group_failing |=
            self.directory.groups.len() > 1 && !self.has_left && self.outage.poll_departure(now, statuses, random);
        if self.has_common_ticket() {
            self.remaining_retention_ticks = MAX_RETENTION_TICKS;
        } else if self.iter_statuses().any(|status| !self.has_own_ticket(status)) {
            self.remaining_retention_ticks = self.remaining_retention_ticks.saturating_sub(1);
        }
        let is_group_silent = self.members.iter().all(|member| member.is_silent) && self.directory.groups.len() > 1;
        if self.has_left || is_group_silent && self.members.len() == 1 {
            // A group that is down may have room, so it does not count towards a full service.
            // Nor does a group without a `group_position`, since `is_service_full` counts those of `directory`.
            let is_full = self.leave_time.is_some() && !is_group_silent && self.group_position.is_some();
            self.full_group_count = if is_full { self.full_group_count + 1 } else { 0 };
            self.join_next_group(random);
        } else if self.update_trial(intent == Intent::Query, other_number, random) {
            self.leave_time = None;
        } else if !self.members.iter().any(Member::is_full) || self.is_ticket_retained() {
            self.leave_time = None;
            if self.is_connected() {
                self.full_group_count = 0;
            }
        } else if self.leave_time.is_none() && self.find_newer_directory().is_some() {
            self.leave_time = Some(now + DIRECTORY_TIMEOUT);
        } else if self.leave_time.is_none() {
            // Two clients that each hold the same lease at one member must not both leave.
            let wait =
                CONFLICT_TIMEOUT + Duration::from_nanos(random.next_below(2 * CONFLICT_TIMEOUT.as_nanos() as u64));
            let may_conflict = self.ticket.is_some() && !self.members.iter().all(Member::is_full);
            self.leave_time = Some(if may_conflict { now + wait } else { now });
        }
    }

    /// Decides on the header of the request with `sequence`.
    pub fn begin_request(&mut self, now: Time, sequence: u32, intent: Intent) {
        self.has_left = !self.has_group() || self.is_group_failing || self.leave_time.is_some_and(|time| now >= time);
        if self.has_left {
            self.end_trial();
        }
        if self.header.intent != Intent::Query {
            self.members.iter_mut().for_each(|member| member.handshake_count = 0);
        }
        let intent = if self.has_left { Intent::Release } else { intent };
        self.header = RequestHeader { sequence, intent, ticket: self.ticket.map(|(ticket, _)| ticket) };
    }

    /// Returns false if the current request releases the lease, which no frontend answers.
    pub fn expects_response(&self) -> bool {
        self.header.intent != Intent::Release
    }

    /// Sends the current request to one member. `write_body` adds the slots and the lane request.
    pub fn send_request(
        &mut self,
        now: Now,
        member_index: usize,
        random: &mut dyn Random,
        output: &mut dyn Transmit,
        write_body: impl FnOnce(&mut FrameWriter<'_>),
    ) {
        let is_own = !self.is_on_trial(member_index) && self.is_authenticated(member_index);
        let may_send = self.is_address_verified(member_index)
            || self.unverified_limiter.take_token(now.time, member_index, self.trust.link_profile().request_interval());
        let member = &mut self.members[member_index];
        member.unanswered_since.get_or_insert(now.time);
        member.has_sent_frames = member.link.is_connected() && is_own;
        if !may_send {
            return;
        }
        let header =
            if is_own { &self.header } else { &RequestHeader { intent: Intent::Join, ticket: None, ..self.header } };
        member.link.send_tick(now, random, 0, output, |writer| {
            header.write_frame(writer);
            write_body(writer);
        });
    }

    /// Returns whether a member has answered since the last request.
    pub fn has_answered(&self, member_index: usize) -> bool {
        self.members[member_index].unanswered_since.is_none()
    }

    /// Returns the newest request that the member at `address` has acknowledged.
    pub fn get_acknowledged_sequence(&self, address: SocketAddr) -> Option<u32> {
        Some(self.members[self.find_member(address)?].status.as_ref()?.acknowledged_sequence)
    }

    pub fn iter_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.members.iter().map(|member| member.link.get_address())
    }

    /// Keeps the last request to `address`, which had no usable transport, from counting as silence of that member.
    pub fn cancel_timeout(&mut self, address: SocketAddr) {
        if let Some(member_index) = self.find_member(address) {
            self.members[member_index].unanswered_since = None;
        }
    }

    /// Returns a hello that has nothing to do with the sessions.
    pub fn create_probe(&self, random: &mut dyn Random) -> UnrelatedHello {
        self.members[0].link.create_unrelated_hello(random)
    }

    /// Returns the index of the member at `address`.
    pub fn find_member(&self, address: SocketAddr) -> Option<usize> {
        self.iter_addresses().position(|other| other == address)
    }

    /// Passes a datagram to the session with a member and returns its frames.
    pub fn open_datagram<'a>(
        &mut self,
        now: Now,
        member_index: usize,
        source: SocketAddr,
        datagram: &'a mut [u8],
    ) -> Option<Frames<'a>> {
        self.members[member_index].open_datagram(now, self.trust.link_profile().get_lease_timeout(), source, datagram)
    }

    fn join_next_group(&mut self, random: &mut dyn Random) {
        self.join_group(self.choose_next_group(random));
    }

    fn choose_next_group(&self, random: &mut dyn Random) -> usize {
        let group_count = self.directory.groups.len();
        // After a refusal the groups are tried in turn. Otherwise the choice is random, so that the clients of a dead
        // frontend spread over all others.
        let step = if self.full_group_count > 0 { 1 } else { 1 + random.next_below(group_count as u64 - 1) as usize };
        match self.group_position {
            Some(position) => (position + step) % group_count,
            None => random.next_below(group_count as u64) as usize,
        }
    }

    fn join_group(&mut self, position: usize) {
        (self.trial, self.early_sequence, self.is_group_failing) = (None, None, false);
        (self.remaining_drain_ticks, self.remaining_retention_ticks) = (0, 0);
        self.outage.restart_timeout();
        let group = &self.directory.groups[position];
        self.members = (0..group.frontends.len()).map(|member_index| self.create_member(group, member_index)).collect();
        (self.group_position, self.ticket, self.leave_time, self.has_left) = (Some(position), None, None, false);
    }

    fn create_member(&self, group: &DirectoryGroup, member_index: usize) -> Member {
        let node =
            NodeId::new(self.operator, Role::Frontend, group.index as usize * group.frontends.len() + member_index);
        let (address, prologue) = (group.frontends[member_index], self.trust.get_prologue());
        let mut link = ClientLink::new(address, node.into(), self.shape, self.route, prologue, self.trust.clone());
        if self.trust.link_profile().has_long_tick() {
            link.enable_standby_probe();
        }
        Member::new(link)
    }
}
