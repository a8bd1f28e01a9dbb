//! The links of a worker or frontend to the other nodes of its operator.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{LinkTimers, PeerConfig, PeerLinks, Schedule, Shape, compute_link_offset};
use blindlist_protocol::{ConfigError, NodeConfig, NodeId, NodeSecret, Role, STORE_COUNT, Trust};
use blindlist_runtime::{Now, Random, Time};

/// The batch ticks without a datagram after which a worker or a frontend takes the other to be silent.
pub(crate) const MAX_SILENT_TICKS: u32 = 3;

/// Links to the three stores, at peer indices `0..STORE_COUNT`, and then to the cell's nodes of the opposite role.
pub(crate) struct OperatorLinks {
    pub peers: PeerLinks,
    /// The tick of the links to the stores.
    pub control_schedule: Schedule,
    /// The tick of the links between frontends and workers.
    pub batch_schedule: Schedule,
    /// When each of those links sends, by the peer's index within the cell.
    pub batch_timers: LinkTimers<usize>,
    /// How long received datagrams may wait.
    pub coalescing_interval: Duration,
}

impl OperatorLinks {
    pub fn new(
        config: &NodeConfig,
        secret: &NodeSecret,
        trust: &Trust,
        control_shape: Shape,
        batch_shape: Shape,
        mut random: Box<dyn Random>,
        now: Now,
    ) -> Result<Self, ConfigError> {
        let settings = &config.get_topology()?.settings;
        let (control_interval, batch_interval) = (settings.control_interval(), settings.batch_interval());
        let create_peer = |(node, address): (NodeId, SocketAddr)| {
            let (shape, interval) = if node.role == Role::Store {
                (control_shape, control_interval)
            } else {
                (batch_shape, batch_interval)
            };
            PeerConfig { id: node.into(), address, shape, interval }
        };
        let peers: Vec<_> = list_peers(config)?.into_iter().map(create_peer).collect();
        let [control_schedule, batch_schedule] = [control_interval, batch_interval]
            .map(|interval| Schedule::with_random_phase(now.time, interval, &mut *random));
        let mut batch_timers = LinkTimers::new(batch_interval);
        let spread = settings.get_pacing_interval();
        for index in 0..peers.len() - STORE_COUNT {
            // Each node starts with another peer. An even shift keeps the members of a group half a tick apart.
            let offset = compute_link_offset(index + 2 * config.node.index as usize, spread);
            batch_timers.add_link(index, batch_schedule.get_next_deadline() + offset, now.time);
        }
        let coalescing_interval = (spread / 8).max(batch_interval / 50);
        let (identity, authorizer) = (secret.create_identity(), Arc::new(trust.clone()));
        let peers = PeerLinks::new(config.node.into(), identity, trust.get_prologue(), authorizer, random, 0, peers);
        Ok(Self { peers, control_schedule, batch_schedule, batch_timers, coalescing_interval })
    }

    /// Adopts the peer addresses of `config`, and `secret`.
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret) -> Result<(), ConfigError> {
        self.peers.set_identity(secret.create_identity());
        for (peer_index, (_, address)) in list_peers(config)?.into_iter().enumerate() {
            self.peers.set_address(peer_index, address);
        }
        Ok(())
    }

    pub fn get_next_deadline(&self) -> Time {
        let next_tick = self.control_schedule.get_next_deadline().min(self.batch_schedule.get_next_deadline());
        next_tick.min(self.batch_timers.get_next_deadline())
    }

    /// Returns how many stores were heard within the last ten control ticks.
    pub fn count_responsive_stores(&self, now: Now) -> usize {
        let timeout = 10 * self.control_schedule.get_interval();
        (0..STORE_COUNT).filter(|&index| self.peers.get_silence(index, now) < timeout).count()
    }
}

/// Returns the peers of a worker or frontend, by peer index.
fn list_peers(config: &NodeConfig) -> Result<Vec<(NodeId, SocketAddr)>, ConfigError> {
    let (operator, (cell, _)) = (config.get_operator()?, config.get_cell()?);
    let name_peer = |role, (index, address)| (NodeId::new(operator, role, index), address);
    let stores = config.get_topology()?.stores.into_iter().enumerate();
    let mut peers: Vec<_> = stores.map(|peer| name_peer(Role::Store, peer)).collect();
    if config.node.role == Role::Worker {
        peers.extend(cell.iter_frontends().map(|(index, peer)| name_peer(Role::Frontend, (index, peer.internal))));
    } else {
        peers.extend(cell.iter_workers().map(|peer| name_peer(Role::Worker, peer)));
    }
    Ok(peers)
}
