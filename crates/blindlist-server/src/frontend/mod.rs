//! The frontend: admits clients, forwards their slots to the workers in fixed batches and decodes the answers.

mod address_limit;
mod clients;
mod directories;
mod lease_limit;
mod leases;
mod margin;
mod phases;
mod reply_schedule;
mod report;
mod request_rate;
mod requests;
mod responses;
mod session;
mod session_lists;
mod tags;
mod versions;
mod workers;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientPacer, FRAME_LANE_CHUNK, FRAME_LANE_REQUEST, Listener, ListenerLimits, SessionId};
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::batch::{AnswerHeader, DeclinedKeys};
use blindlist_protocol::messages::client::{ClientLayout, RequestHeader, SlotHeader};
use blindlist_protocol::messages::control::{ControlShapes, FreshnessGrant, FreshnessRequest, WorkerStatus};
use blindlist_protocol::messages::keys::KeyFragmentHeader;
use blindlist_protocol::{ConfigError, NodeConfig, NodeSecret, Role, STORE_COUNT};
use blindlist_runtime::{Node, Now, ReceivedDatagram, SocketIndex, Time, Transmit};
use zerocopy::FromBytes;

use self::address_limit::ClientAddress;
use self::clients::{ClientSet, IndexList};
use self::directories::{Directories, load_directories};
use self::lease_limit::{LeaseLimit, SurplusSweep};
use self::leases::LeaseTable;
pub use self::margin::MarginHistogram;
pub use self::report::{DirectorySummary, FrontendCounters, FrontendReport, RefusalCounters, ServedVersion};
use self::tags::SlotTagger;
use self::versions::VersionSet;
use self::workers::Workers;
use crate::keys::{KeyStatus, NodeKeys};
use crate::operator_links::{OperatorLinks, Peer, list_batch_links};
use crate::peer_errors::MalformedFrame;
use crate::{Resources, StartError};

const PUBLIC_SOCKET: SocketIndex = 1;
/// Room for sessions that hold no lease: clients that are refused, and the old sessions of clients that reconnect.
const SPARE_SESSION_COUNT: usize = 4096;

/// The frontend's state machine.
pub struct Frontend {
    keys: NodeKeys,
    layout: ClientLayout,
    links: OperatorLinks,
    listener: Listener,
    /// Everything for clients passes through it.
    pacer: ClientPacer,
    clients: ClientSet,
    versions: VersionSet,
    workers: Workers,
    directories: Directories,
    lease_capacity: u32,
    lease_limit: LeaseLimit,
    surplus_sweep: SurplusSweep,
    reply_timeout: Duration,
    deadline_margin: MarginHistogram,
    /// The frontend's index within its group.
    member_index: usize,
    counters: FrontendCounters,
}

impl Frontend {
    /// The socket of the client links.
    pub const PUBLIC_SOCKET: SocketIndex = PUBLIC_SOCKET;

    /// Starts a frontend. It stores only the key statements on disk.
    pub fn new(config: &NodeConfig, secret: NodeSecret, resources: Resources, now: Now) -> Result<Self, StartError> {
        let keys = NodeKeys::open(config, Role::Frontend, &secret, &resources, now)?;
        let trust = Arc::clone(keys.trust());
        let link_profile = trust.link_profile();
        let settings = &config.get_cell_settings()?;
        let layout = ClientLayout::new(link_profile)?;
        let ticket_key = (secret.ticket_key.as_ref())
            .ok_or_else(|| ConfigError::Invalid(format!("the secret of {} lacks ticket_key", config.node)))?;
        let mut random = resources.random;
        let (node_index, member_count) = (config.node.index as usize, usize::from(link_profile.frontends_per_client));
        let (group_index, member_index) = (node_index / member_count, node_index % member_count);
        let lease_timeout = link_profile.get_lease_timeout();
        let lease_limit = LeaseLimit::new(settings);
        let leases = LeaseTable::new(
            settings.leases_per_group as usize..=lease_limit.max_count,
            (ticket_key, link_profile.serial),
            (group_index, member_index),
            lease_timeout,
            random.fork(),
            now,
        );
        let limits = ListenerLimits::new(
            settings.leases_per_group as usize,
            lease_limit.max_count - settings.leases_per_group as usize + SPARE_SESSION_COUNT,
            link_profile.request_interval(),
        );
        let mut listener =
            Listener::new(secret.create_identity(), trust.get_prologue(), random.fork(), PUBLIC_SOCKET, limits);
        listener.split_rekey_responses(link_profile.request_interval());
        listener.set_executor(resources.compute_executor);
        let control_shape = ControlShapes::new(settings)?.frontend_to_store;
        let workers = Workers::new(&trust, settings, ticket_key, group_index, random.fork())?;
        let (client_count, max_lateness) =
            (settings.get_leases_per_batch(link_profile), link_profile.request_interval() / 4);
        let interval = settings.batch_interval();
        let mut frontend = Self {
            layout,
            listener,
            pacer: ClientPacer::new(client_count, interval, max_lateness.max(interval), &mut *random),
            links: OperatorLinks::new(config, &secret, &trust, control_shape, random, now)?,
            clients: ClientSet::new(link_profile, settings, leases, SlotTagger::new(ticket_key, group_index)),
            versions: VersionSet::new(Arc::clone(&trust), settings, now.time),
            workers,
            directories: load_directories(config, &trust, now)?,
            lease_capacity: settings.leases_per_group,
            surplus_sweep: SurplusSweep::new(link_profile, settings, lease_limit.max_count, now.time),
            lease_limit,
            reply_timeout: settings.reply_timeout(),
            deadline_margin: MarginHistogram::default(),
            member_index,
            counters: FrontendCounters::default(),
            keys,
        };
        frontend.update_cell(config, now.time)?;
        Ok(frontend)
    }

    /// Adopts `secret` other than its ticket key, and `config`, which [`NodeConfig::check_reload`] has accepted.
    ///
    /// An invalid directory is an error, but does not hold back the rest.
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<(), ConfigError> {
        self.keys.reload(config, secret, now)?;
        self.listener.set_identity(secret.create_identity());
        self.links.reload(config, secret)?;
        self.update_cell(config, now.time)?;
        self.directories = load_directories(config, self.keys.trust(), now)?;
        Ok(())
    }

    /// Adopts the workers of the cell in `config`.
    fn update_cell(&mut self, config: &NodeConfig, now: Time) -> Result<(), ConfigError> {
        let (links, settings) = (list_batch_links(config, self.keys.trust())?, config.get_cell_settings()?);
        self.lease_limit.cell_group_count = settings.groups_per_cell;
        self.links.set_batch_links(&links, now);
        self.workers.set_links(&links, settings.get_assignment());
        Ok(())
    }

    /// Returns the state of the node's keys.
    pub fn get_key_status(&self) -> KeyStatus {
        self.keys.get_status()
    }

    fn handle_client_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        let Some((id, frames)) = self.listener.handle_datagram(now, source, datagram) else { return };
        let get_address = || ClientAddress::new(source.ip(), self.listener.get_address_group(source.ip()));
        self.clients.touch_session(now.time, id, get_address);
        if self.listener.is_abandoned(id) {
            // Its request would end the session that the client uses.
            self.clients.remove_session(id.index);
            return self.listener.close_session(id);
        }
        for (frame_index, (kind, body)) in frames.enumerate() {
            // A header has as few as 6 bytes and can move a lease, so a datagram full of them would be costly.
            let is_misplaced = kind == RequestHeader::KIND && frame_index > 0;
            let is_malformed = is_misplaced || self.handle_client_frame(now, id, kind, body).is_err();
            self.counters.malformed_frames += u64::from(is_malformed);
        }
        // One session always stays free, so that sessions without a lease cannot lock out a client that reconnects.
        if self.listener.get_session_count() >= self.clients.leases.get_capacity() + SPARE_SESSION_COUNT
            && let Some(evicted) = self.clients.evict_unadmitted_session(id.index)
        {
            self.listener.close_session(evicted);
        }
    }

    fn handle_client_frame(&mut self, now: Now, id: SessionId, kind: u8, body: &[u8]) -> Result<(), MalformedFrame> {
        match kind {
            RequestHeader::KIND => self.handle_request_header(now, id, &RequestHeader::decode_frame(body)?),
            SlotHeader::KIND => {
                let keys_size = self.layout.slot.get_keys_size();
                let (header, keys) = SlotHeader::ref_from_prefix(body)
                    .ok()
                    .filter(|(_, keys)| keys.len() == keys_size)
                    .ok_or(MalformedFrame)?;
                let version = self.versions.use_version(now.time, header.version.get());
                self.clients.handle_slot(now.time, id.index, header, version, self.workers.copy_keys(keys));
                self.update_periodic_flag(id.index);
            }
            FRAME_LANE_REQUEST => self.clients.handle_lane_request(id.index, body),
            _ => return Err(MalformedFrame),
        }
        Ok(())
    }

    fn handle_request_header(&mut self, now: Now, id: SessionId, header: &RequestHeader) {
        // A client may return without its ticket. Its old session ends here, so that the link never has two responses.
        if let Some(predecessor) = self.listener.find_periodic_session(id) {
            self.clients.replace_session(predecessor.index, id.index);
            self.listener.close_session(predecessor);
        }
        let displaced_index = self.clients.handle_header(now, id.index, header);
        [id.index]
            .into_iter()
            .chain(displaced_index)
            .for_each(|session_index| self.update_periodic_flag(session_index));
    }

    fn update_periodic_flag(&mut self, session_index: u32) {
        if let Some(session) = self.clients.get_session(session_index) {
            self.listener.set_periodic(session.id, session.phase.is_some());
        }
    }

    fn handle_peer_frame(&mut self, now: Time, peer: Peer, kind: u8, body: &[u8]) -> Result<(), MalformedFrame> {
        match (peer, kind) {
            (Peer::Batch(worker_index), AnswerHeader::KIND) => {
                let (header, part) = self.workers.layout.parse_answer(body).ok_or(MalformedFrame)?;
                self.workers.store_answer(now, self.clients.find_answers(&header.address), worker_index, header, part);
            }
            (Peer::Batch(worker_index), DeclinedKeys::KIND) => {
                self.workers.handle_declined_keys(worker_index, DeclinedKeys::parse_frame(body).ok_or(MalformedFrame)?);
            }
            (Peer::Batch(worker_index), WorkerStatus::KIND) => {
                self.workers.handle_status(worker_index, WorkerStatus::decode_frame(body)?);
            }
            (Peer::Store(store_index), FreshnessGrant::KIND) => {
                let grant = FreshnessGrant::decode_frame(body)?;
                if grant.request.incarnation == self.links.peers.local_incarnation() {
                    self.versions.handle_grant(now, store_index, &grant);
                    self.lease_limit.handle_counts(now, store_index, grant.groups);
                }
            }
            (Peer::Store(store_index), KeyFragmentHeader::KIND) => self.keys.handle_fragment(store_index, body)?,
            (Peer::Store(store_index), FRAME_LANE_CHUNK) => self.versions.handle_chunk(store_index, body),
            _ => return Err(MalformedFrame),
        }
        Ok(())
    }

    /// Routes the keys of the batch `tick`, and seals everything for clients that is due in it.
    fn process_batch(&mut self, now: Now, tick: u64, output: &mut dyn Transmit) {
        let first_skipped_tick = self.clients.get_next_tick();
        let batch = self.clients.take_batch(now.time, tick);
        self.workers.set_lease_count(self.clients.leases.count_leases());
        self.workers.dispatch_keys(now.time, batch, |address| self.clients.is_answer_awaited(address));
        self.send_keys(now, output);
        self.seal_responses(now, first_skipped_tick, tick);
        self.listener.send_handshake_replies(now, &mut self.pacer);
        self.pacer.schedule_batch(self.links.batch_schedule.get_deadline(tick));
    }

    fn end_surplus_leases(&mut self, now: Time) {
        let limit = self.lease_limit.get_limit();
        for session_index in self.clients.end_surplus_leases(self.surplus_sweep.advance_tick(now, limit), limit) {
            self.update_periodic_flag(session_index);
        }
        self.clients.leases.allows_surplus =
            limit > self.clients.leases.own_count || self.surplus_sweep.is_waiting(now);
    }

    fn send_keys(&mut self, now: Now, output: &mut dyn Transmit) {
        while let Some(worker_index) = self.links.batch_timers.poll_link(now.time) {
            self.links.send_batch_tick(now, worker_index, output, |writer| {
                self.workers.write_keys(now.time, worker_index, writer);
            });
        }
    }
}

impl Node for Frontend {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        self.handle_datagrams(now, socket, &mut [(source, datagram)]);
    }

    fn handle_datagrams(&mut self, now: Now, socket: SocketIndex, datagrams: &mut [ReceivedDatagram<'_>]) {
        if socket == PUBLIC_SOCKET {
            let indices = datagrams.iter().filter_map(|(_, datagram)| self.listener.find_session_index(datagram));
            let session_indices = IndexList::from_iter(indices);
            self.listener.prefetch_sessions(&session_indices);
            self.clients.prefetch_for_requests(&session_indices);
            datagrams.iter_mut().for_each(|(source, datagram)| self.handle_client_datagram(now, *source, datagram));
            return;
        }
        let opened = self.links.open_datagrams(now, datagrams);
        let mut lease_indices =
            IndexList::from_iter(opened.iter_addresses(AnswerHeader::KIND).map(|address| address.lease_index.get()));
        lease_indices.dedup();
        self.clients.prefetch_for_answers(&lease_indices);
        for (peer, kind, body) in opened.iter_frames() {
            let result = self.handle_peer_frame(now.time, peer, kind, body);
            self.counters.malformed_frames += u64::from(result.is_err());
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if let Some(tick) = self.links.batch_schedule.poll_tick(now.time) {
            // All that the pacer holds of the previous batch is due.
            self.pacer.send_due_datagrams(now.time, output);
            self.process_batch(now, tick, output);
            for id in self.clients.remove_silent_sessions(now.time) {
                self.listener.close_session(id);
            }
            self.end_surplus_leases(now.time);
        }
        self.send_keys(now, output);
        self.pacer.send_due_datagrams(now.time, output);
        if self.links.control_schedule.poll_tick(now.time).is_some() {
            self.keys.begin_tick(now.time);
            self.lease_limit.has_served |= self.versions.get_issue_time(now.time).is_some();
            self.clients
                .set_lease_limit(self.lease_limit.update_limit(now.time, self.workers.health.iter_held_versions()));
            self.versions.advance_rollouts(now, &self.workers.health);
            let request = FreshnessRequest { incarnation: self.links.peers.local_incarnation(), send_time: now.time.0 };
            for store_index in 0..STORE_COUNT {
                self.links.peers.send_tick(now, store_index, output, |writer| {
                    request.write_frame(writer);
                    self.versions.describe_use(now.time).write_frame(writer);
                    self.versions.write_request(writer, store_index);
                    self.versions.get_highest_version().write_if_fitting(writer);
                });
            }
        }
    }

    fn get_coalescing_interval(&self) -> Duration {
        self.links.coalescing_interval
    }

    fn get_next_deadline(&self) -> Time {
        self.links.get_next_deadline().min(self.pacer.get_next_deadline())
    }
}
