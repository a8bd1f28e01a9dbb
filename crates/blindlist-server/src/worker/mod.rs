//! The worker: holds its part of the table in each live version, and evaluates keys against it.

mod assignments;
mod base_selection;
mod batch;
mod difference;
mod evaluator;
mod expansion;
mod file_writer;
mod held_versions;
mod load;
mod maintenance;
mod owner_file;
mod queue;
mod rotation;
mod scan_job;
mod slice_copies;
mod slices;
mod table;
mod table_files;
mod table_format;
mod throttle;
mod verification;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FRAME_LANE_CHUNK, LinkCounters};
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::batch::{DeclinedKeys, KeyHeader};
use blindlist_protocol::messages::control::{AssignmentDetails, ControlShapes, SliceAssignment, WorkerStatus};
use blindlist_protocol::messages::keys::KeyFragmentHeader;
use blindlist_protocol::{ConfigError, NodeConfig, NodeSecret, Role, STORE_COUNT};
use blindlist_runtime::{
    Executor, Node, Now, PREFETCH_COUNT, ReceivedDatagram, SocketIndex, Time, Transmit, prefetch_buffer,
};
use blindlist_scan::{Backend, Scanner};
use serde::{Deserialize, Serialize};

pub use self::evaluator::EvaluatorCounters;
use self::evaluator::{Evaluator, LinkOutput};
use self::file_writer::FileWriter;
pub use self::held_versions::get_overlay_size_limit;
pub use self::slice_copies::get_copy_size_limit;
use self::slices::SliceSet;
use self::table_files::TableFiles;
use self::table_format::TableFormats;
use self::throttle::Throttle;
use crate::disk_stall::CountedDisk;
use crate::keys::{KeyStatus, NodeKeys};
use crate::operator_links::{OperatorLinks, Peer, list_batch_links};
use crate::peer_errors::MalformedFrame;
use crate::peer_traffic::{PeerTraffic, list_peer_traffic};
use crate::{Resources, StartError, list_slice_specs};

/// How a worker scans.
pub struct WorkerOptions {
    /// The kernel.
    pub backend: Backend,
    /// The scan threads.
    pub scanner: Scanner,
    /// Runs the jobs that patch and verify the table in memory, which must not queue behind the scan or the disk.
    pub table_executor: Arc<dyn Executor>,
    /// Suspends such a job while the scan needs its CPU. In a simulation it returns at once.
    pub sleep: fn(Duration),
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
    /// Failed reads and writes of the table's files.
    pub disk_error_count: u64,
    /// Whether a load or write of those files has stalled. The worker continues with what the stores send.
    #[serde(default)]
    pub is_disk_stalled: bool,
    /// How often the table in memory did not match its manifest, so that the worker dropped it and loaded it again.
    pub table_mismatch_count: u64,
    /// The slots per second that the worker estimates it can answer in time. It is inexact far below that load,
    /// and 0 while the scan stalls.
    pub speed: u32,
    /// The time that the scan needs for the keys that it has.
    pub backlog_ms: u32,
    /// What became of the keys.
    pub keys: EvaluatorCounters,
    /// Batch ticks that were skipped because the process ran late.
    pub skipped_tick_count: u64,
    /// Authenticated frames that could not be decoded.
    pub malformed_frame_count: u64,
    /// Dropped datagrams and handshakes.
    pub links: LinkCounters,
    /// What each link has delivered.
    pub peer_traffic: Vec<PeerTraffic>,
}

/// The worker's state machine.
pub struct Worker {
    keys: NodeKeys,
    links: OperatorLinks,
    slices: SliceSet,
    evaluator: Evaluator,
    malformed_frame_count: u64,
}

impl Worker {
    /// Starts a worker. Its links run from the first tick, while its table loads in the background.
    pub fn new(
        config: &NodeConfig,
        secret: NodeSecret,
        resources: Resources,
        options: WorkerOptions,
        now: Now,
    ) -> Result<Self, StartError> {
        owner_file::check_owner(&*resources.disk, &config.trust, table_files::read_table_generation)?;
        let keys = NodeKeys::open(config, Role::Worker, &secret, &resources, now)?;
        let trust = keys.trust().clone();
        let link_profile = &trust.get_link_profiles().newest.clone();
        let settings = &config.get_cell_settings()?;
        let (_, worker_index) = config.get_cell()?;
        let control_shape = ControlShapes::new(settings)?.worker_to_store;
        let formats = TableFormats::new(options.backend, Arc::clone(&trust), settings, worker_index);
        let specs = list_slice_specs(formats.get_max_layout(), settings, worker_index)?;
        let operations = Arc::default();
        let disk = Arc::new(CountedDisk { disk: resources.disk, counts: Arc::clone(&operations) });
        let files = TableFiles::new(disk, &config.trust, settings, worker_index, formats);
        let writer = FileWriter::new(files, operations, resources.disk_executor);
        let mut worker = Self {
            keys,
            links: OperatorLinks::new(config, &secret, &trust, control_shape, resources.random, now)?,
            slices: SliceSet::new(
                writer,
                Throttle::new(settings.reply_timeout(), options.sleep),
                Arc::clone(&options.table_executor),
                &trust,
                settings,
                get_turn_position(config)?,
                now.time,
            ),
            evaluator: Evaluator::new(link_profile, settings, specs, options, resources.compute_executor)?,
            malformed_frame_count: 0,
        };
        worker.update_cell(config, now.time)?;
        Ok(worker)
    }

    /// Adopts `secret`, and the key statements and peers of `config`, which [`NodeConfig::check_reload`] has accepted.
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<(), ConfigError> {
        self.keys.reload(config, secret, now)?;
        self.links.reload(config, secret)?;
        self.update_cell(config, now.time)
    }

    /// Adopts the frontends and the size of the cell in `config`.
    fn update_cell(&mut self, config: &NodeConfig, now: Time) -> Result<(), ConfigError> {
        let links = list_batch_links(config, self.keys.trust())?;
        self.links.set_batch_links(&links, now);
        self.evaluator.set_links(&links);
        self.slices.maintenance.position = get_turn_position(config)?;
        Ok(())
    }

    /// Returns the state of the node's keys.
    pub fn get_key_status(&self) -> KeyStatus {
        self.keys.get_status()
    }

    /// Returns the worker's state.
    pub fn get_status(&self, now: Now) -> WorkerReport {
        WorkerReport {
            held_versions: self.slices.get_held_numbers(),
            is_caught_up: self.slices.is_caught_up(now.time),
            responsive_store_count: self.links.count_responsive_stores(now),
            lane_backlog_bytes: self.slices.get_missing_size(),
            disk_error_count: self.slices.maintenance.writer.error_count,
            is_disk_stalled: self.slices.maintenance.writer.is_stalled(now.time),
            table_mismatch_count: self.slices.table_mismatch_count,
            speed: self.evaluator.load.get_speed(),
            backlog_ms: self.evaluator.load.estimate_backlog().as_millis() as u32,
            keys: self.evaluator.counters,
            skipped_tick_count: self.links.batch_schedule.get_skipped_tick_count(),
            malformed_frame_count: self.malformed_frame_count,
            links: *self.links.peers.get_counters(),
            peer_traffic: list_peer_traffic(&self.links.peers),
        }
    }

    /// Returns the keys that the scan is evaluating, which determine how long its current job takes.
    pub fn count_active_keys(&self) -> usize {
        self.evaluator.count_active_keys()
    }

    /// Corrupts the first row of the table in memory, for fault tests.
    #[doc(hidden)]
    pub fn flip_table_bit(&self) {
        if let Some(version) = self.slices.get_held_keys().first().and_then(|&key| self.slices.find_version(key)) {
            version.table.flip_first_bit();
        }
    }

    fn handle_frame(&mut self, now: Time, peer: Peer, kind: u8, body: &[u8]) -> Result<(), MalformedFrame> {
        match (peer, kind) {
            (Peer::Store(store_index), SliceAssignment::KIND) => {
                self.slices.handle_assignment(now, store_index, SliceAssignment::decode_frame(body)?);
            }
            (Peer::Store(store_index), AssignmentDetails::KIND) => {
                self.slices.handle_details(store_index, AssignmentDetails::decode_frame(body)?);
            }
            (Peer::Store(store_index), KeyFragmentHeader::KIND) => self.keys.handle_fragment(store_index, body)?,
            (Peer::Store(store_index), FRAME_LANE_CHUNK) => self.slices.handle_chunk(now, store_index, body),
            (Peer::Batch(frontend_index), KeyHeader::KIND) => {
                self.evaluator.handle_key(now, frontend_index, body, |key| self.slices.find_version(key))?;
            }
            _ => return Err(MalformedFrame),
        }
        Ok(())
    }

    fn create_status_frame(&self) -> WorkerStatus {
        WorkerStatus { held: self.slices.get_held_keys(), speed: self.evaluator.load.get_weight(Duration::ZERO) }
    }

    /// Sends the ticks that are due on the links to frontends.
    fn send_answers(&mut self, now: Now, output: &mut dyn Transmit) {
        let status = self.create_status_frame();
        while let Some(frontend_index) = self.links.batch_timers.poll_link(now.time) {
            let (layout, LinkOutput { answers, declined_tags }) = self.evaluator.take_output(now.time, frontend_index);
            // A frontend whose keys do not arrive would otherwise keep sending them here.
            let speed =
                if self.links.is_silent(frontend_index, now) { 0 } else { self.evaluator.get_weight(frontend_index) };
            let status = WorkerStatus { speed, ..status.clone() };
            self.links.submit_batch_tick(now, frontend_index, output, move |writer| {
                status.write_frame(writer);
                for (index, answer) in answers.iter().enumerate() {
                    answers.get(index + PREFETCH_COUNT / 2).inspect(|later| prefetch_buffer(&later.bytes));
                    layout.write_answer(writer, answer.destination.address, &answer.bytes);
                }
                DeclinedKeys::write_frames(writer, &declined_tags);
            });
        }
    }
}

/// Returns the fraction of an interval after which the worker takes its turn among those of its cell.
fn get_turn_position(config: &NodeConfig) -> Result<f64, ConfigError> {
    let (cell, position) = config.get_cell()?;
    Ok((position + 1) as f64 / cell.workers.len() as f64)
}

impl Node for Worker {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        self.handle_datagrams(now, socket, &mut [(source, datagram)]);
    }

    fn handle_datagrams(&mut self, now: Now, _socket: SocketIndex, datagrams: &mut [ReceivedDatagram<'_>]) {
        let opened = self.links.open_datagrams(now, datagrams);
        self.evaluator.prefetch_tags(opened.iter_addresses(KeyHeader::KIND));
        for (peer, kind, body) in opened.iter_frames() {
            self.malformed_frame_count += u64::from(self.handle_frame(now.time, peer, kind, body).is_err());
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        let is_batch_tick = self.links.batch_schedule.poll_tick(now.time).is_some();
        if is_batch_tick || now.time >= self.links.batch_timers.get_next_deadline() {
            self.evaluator.collect_answers(now.time);
            self.send_answers(now, output);
            self.evaluator.start_scan(now.time);
            self.slices.maintenance.throttle.record_backlog(self.evaluator.load.estimate_backlog());
        }
        if self.links.control_schedule.poll_tick(now.time).is_some() {
            self.keys.begin_tick(now.time);
            self.slices.advance_transfers(now.time);
            let status = self.create_status_frame();
            for store_index in 0..STORE_COUNT {
                self.links.peers.send_tick(now, store_index, output, |writer| {
                    status.write_frame(writer);
                    self.slices.write_request(writer, store_index);
                    self.slices.get_highest_version().write_if_fitting(writer);
                });
            }
        }
    }

    fn get_coalescing_interval(&self) -> Duration {
        self.links.coalescing_interval
    }

    fn get_next_deadline(&self) -> Time {
        self.links.get_next_deadline()
    }
}
