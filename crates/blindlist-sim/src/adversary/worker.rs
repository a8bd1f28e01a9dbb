//! A worker that keeps its links and its schedule, claims every assigned version, and answers with random bytes.

use std::net::SocketAddr;
use std::sync::Arc;

use blindlist_link::{LinkTimers, PeerConfig, PeerLinks, Schedule, compute_link_offset};
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::batch::{BatchLayout, KeyHeader, SlotAddress};
use blindlist_protocol::messages::control::{ControlShapes, SliceAssignment, WorkerStatus};
use blindlist_protocol::{ConfigError, NodeConfig, NodeId, NodeSecret, Role, STORE_COUNT, Trust, VersionId};
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};
use blindlist_server::create_batch_layout;
use zerocopy::FromBytes;

/// The node of [`HostFault::WrongAnswers`](crate::HostFault::WrongAnswers).
pub struct FaultyWorker {
    /// The stores, then the frontends.
    links: PeerLinks,
    control_schedule: Schedule,
    batch_timers: LinkTimers<usize>,
    status: WorkerStatus,
    /// The slots to answer in the next tick, for each frontend.
    pending_slots: Vec<Vec<SlotAddress>>,
    layout: BatchLayout,
    answer: Vec<u8>,
    random: Box<dyn Random>,
}

impl FaultyWorker {
    /// Starts the links of the worker in `config`.
    pub fn new(
        config: &NodeConfig,
        secret: &NodeSecret,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> Result<Self, ConfigError> {
        let trust = Trust::new(&config.trust)?;
        let (operator, topology, (cell, _)) = (config.get_operator()?, config.get_topology()?, config.get_cell()?);
        let settings = &topology.settings;
        let layout = create_batch_layout(trust.link_profile(), settings)?;
        let control = (Role::Store, ControlShapes::new(settings)?.worker_to_store, settings.control_interval());
        let batch = (Role::Frontend, layout.answer_shape, settings.batch_interval());
        let stores = topology.stores.into_iter().enumerate().map(|(index, address)| (control, index, address));
        let frontends = cell.iter_frontends().map(|(index, addresses)| (batch, index, addresses.internal));
        let peers = stores.chain(frontends).map(|((role, shape, interval), index, address)| PeerConfig {
            id: NodeId::new(operator, role, index).into(),
            address,
            shape,
            interval,
        });
        let (identity, prologue) = (secret.create_identity(), trust.get_prologue());
        let mut batch_timers = LinkTimers::new(settings.batch_interval());
        for index in 0..cell.iter_frontends().count() {
            batch_timers.add_link(
                index,
                now.time + compute_link_offset(index, settings.get_pacing_interval()),
                now.time,
            );
        }
        Ok(Self {
            links: PeerLinks::new(
                config.node.into(),
                identity,
                prologue,
                Arc::new(trust),
                random.fork(),
                0,
                peers.collect(),
            ),
            control_schedule: Schedule::new(now.time, settings.control_interval()),
            batch_timers,
            status: WorkerStatus { held: Vec::new(), speed: 1000 },
            pending_slots: vec![Vec::new(); cell.iter_frontends().count()],
            layout,
            answer: vec![0; layout.answer_size],
            random,
        })
    }
}

impl Node for FaultyWorker {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((peer_index, frames)) = self.links.handle_datagram(now, source, datagram) else { return };
        for (kind, body) in frames {
            if let (SliceAssignment::KIND, Ok(assignment)) = (kind, SliceAssignment::decode_frame(body)) {
                self.status.held = assignment.live.iter().chain(&assignment.staged).map(VersionId::get_key).collect();
            } else if let (KeyHeader::KIND, Ok((header, _))) = (kind, KeyHeader::ref_from_prefix(body)) {
                self.pending_slots[peer_index - STORE_COUNT].push(header.address);
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        while let Some(index) = self.batch_timers.poll_link(now.time) {
            let slots = std::mem::take(&mut self.pending_slots[index]);
            self.links.send_tick(now, STORE_COUNT + index, output, |writer| {
                self.status.write_frame(writer);
                // Delayed batches can arrive together, and the excess is dropped.
                for &address in slots.iter().take(self.layout.slot_count) {
                    self.random.fill_bytes(&mut self.answer);
                    self.layout.write_answer(writer, address, &self.answer);
                }
            });
        }
        if self.control_schedule.poll_tick(now.time).is_some() {
            for index in 0..STORE_COUNT {
                self.links.send_tick(now, index, output, |writer| _ = self.status.write_frame(writer));
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.control_schedule.get_next_deadline().min(self.batch_timers.get_next_deadline())
    }
}
