//! The worker: holds one erasure-coded slice of each live version and evaluates every key against it.

mod evaluator;
mod slice_file;
mod slices;

use std::net::SocketAddr;

use blindlist_dpf::get_key_size;
use blindlist_link::{FRAME_LANE_CHUNK, LinkCounters};
use blindlist_protocol::messages::batch::{KeyHeader, SlotAddress, get_answer_shape};
use blindlist_protocol::messages::control::{ControlShapes, SliceAssignment};
use blindlist_protocol::messages::{Message, push_frame};
use blindlist_protocol::{ConfigError, NodeConfig, NodeSecret, Role, STORE_COUNT};
use blindlist_runtime::{Node, Now, SocketIndex, Time, Transmit};
use blindlist_scan::{Backend, Scanner};
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

use self::evaluator::Evaluator;
pub use self::evaluator::EvaluatorCounters;
use self::slice_file::SliceFile;
use self::slices::SliceSet;
use crate::operator_links::OperatorLinks;
use crate::{Resources, StartError, create_coding};

/// How a worker scans.
pub struct WorkerOptions {
    /// The kernel.
    pub backend: Backend,
    /// The scan threads.
    pub scanner: Scanner,
}

/// A worker's state for its operator. Real and dummy slots count alike, so nothing here depends on demand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The numbers of the versions that the worker holds completely.
    pub held_versions: Vec<u64>,
    /// Whether it holds the newest saved version that a store has named, or frontends still wait for it to fetch that.
    pub is_caught_up: bool,
    /// The stores that were heard recently.
    pub responsive_store_count: usize,
    /// The bytes of the current download that have not arrived.
    pub lane_backlog_bytes: u64,
    /// Failed reads and writes of the slice file.
    pub disk_error_count: u64,
    /// What became of the keys.
    pub keys: EvaluatorCounters,
    /// Batch ticks that were skipped because the process ran late.
    pub skipped_tick_count: u64,
    /// Authenticated frames that could not be decoded.
    pub malformed_frame_count: u64,
    /// Dropped datagrams and handshakes.
    pub links: LinkCounters,
}

/// The worker's state machine.
pub struct Worker {
    links: OperatorLinks,
    slices: SliceSet,
    evaluator: Evaluator,
    key_size: usize,
    frontends_per_group: usize,
    group_count: usize,
    malformed_frame_count: u64,
}

impl Worker {
    /// Starts a worker. Its links run from the first tick, while the slice file loads in the background.
    pub fn new(
        config: &NodeConfig,
        secret: NodeSecret,
        resources: Resources,
        options: WorkerOptions,
        now: Now,
    ) -> Result<Self, StartError> {
        let trust = config.validate(Role::Worker, &secret, now.unix_seconds)?;
        let generation = trust.generation();
        let settings = &config.get_topology()?.settings;
        let (_, worker_index) = config.get_cell()?;
        let coding = create_coding(&trust, settings)?;
        let control_shape = ControlShapes::new(settings)?.worker_to_store;
        let answer_shape = get_answer_shape(generation, settings, coding.slice_answer_size())?;
        let file = SliceFile::new(resources.disk, &config.trust, settings, worker_index);
        let spec = coding.get_slice_spec(worker_index);
        Ok(Self {
            links: OperatorLinks::new(config, &secret, &trust, control_shape, answer_shape, resources.random, now)?,
            slices: SliceSet::new(file, resources.disk_executor, options.backend, spec, generation, settings),
            evaluator: Evaluator::new(
                generation,
                settings,
                coding.slice_answer_size(),
                options.scanner,
                resources.compute_executor,
            ),
            key_size: get_key_size(trust.geometry().row_count()),
            frontends_per_group: generation.frontends_per_client.into(),
            group_count: settings.groups_per_cell,
            malformed_frame_count: 0,
        })
    }

    /// Adopts the peer addresses of `config`, which [`NodeConfig::check_reload`] has accepted.
    pub fn reload(&mut self, config: &NodeConfig) -> Result<(), ConfigError> {
        self.links.update_addresses(config)
    }

    /// Returns the worker's state.
    pub fn get_status(&self, now: Now) -> WorkerReport {
        WorkerReport {
            held_versions: self.slices.get_held_numbers(),
            is_caught_up: self.slices.is_caught_up(now.time),
            responsive_store_count: self.links.count_responsive_stores(now),
            lane_backlog_bytes: self.slices.get_missing_size(),
            disk_error_count: self.slices.disk_error_count,
            keys: self.evaluator.counters,
            skipped_tick_count: self.links.batch_schedule.get_skipped_tick_count(),
            malformed_frame_count: self.malformed_frame_count,
            links: *self.links.links.get_counters(),
        }
    }

    /// Returns `None` if the frame is malformed.
    fn handle_frame(&mut self, now: Time, peer_index: usize, kind: u8, body: &[u8]) -> Option<()> {
        match (peer_index.checked_sub(STORE_COUNT), kind) {
            (None, SliceAssignment::KIND) => {
                self.slices.handle_assignment(now, peer_index, SliceAssignment::decode_frame(body).ok()?);
            }
            (None, FRAME_LANE_CHUNK) => self.slices.handle_chunk(now, peer_index, body),
            (Some(frontend_index), KeyHeader::KIND) => {
                let (header, key) =
                    KeyHeader::ref_from_prefix(body).ok().filter(|(_, key)| key.len() == self.key_size)?;
                let version = self.slices.find_version(header.version);
                self.evaluator.handle_key(now, frontend_index / self.frontends_per_group, version, header.address, key);
            }
            _ => return None,
        }
        Some(())
    }

    fn send_answers(&mut self, now: Now, output: &mut dyn Transmit) {
        self.evaluator.collect_answers();
        let status = self.slices.get_status();
        let frame_size = self.evaluator.get_frame_size();
        for group_index in 0..self.group_count {
            // Every member gets every answer, so a key that reached the worker through one of them serves both.
            let frames = self.evaluator.take_frames(now.time, group_index);
            for member_index in 0..self.frontends_per_group {
                let peer_index = STORE_COUNT + group_index * self.frontends_per_group + member_index;
                self.links.links.send_tick(now, peer_index, output, |writer| {
                    status.write_frame(writer);
                    for frame in frames.chunks_exact(frame_size) {
                        push_frame(writer, SlotAddress::KIND, &(), frame);
                    }
                });
            }
        }
    }
}

impl Node for Worker {
    fn handle_datagram(&mut self, now: Now, _socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((peer_index, frames)) = self.links.links.handle_datagram(now, source, datagram) else { return };
        for (kind, body) in frames {
            if self.handle_frame(now.time, peer_index, kind, body).is_none() {
                self.malformed_frame_count += 1;
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if self.links.batch_schedule.poll_tick(now.time).is_some() {
            self.send_answers(now, output);
            self.evaluator.start_scan(now.time);
        }
        if self.links.control_schedule.poll_tick(now.time).is_some() {
            self.slices.advance_transfers(now.time);
            for store_index in 0..STORE_COUNT {
                self.links.links.send_tick(now, store_index, output, |writer| {
                    self.slices.get_status().write_frame(writer);
                    self.slices.write_request(writer, store_index);
                });
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.links.get_next_deadline()
    }
}
