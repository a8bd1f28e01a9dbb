//! The links of a worker or frontend to the other nodes of its operator.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{PeerConfig, PeerLinks, Schedule, Shape};
use blindlist_protocol::{ConfigError, NodeConfig, NodeId, NodeSecret, Role, STORE_COUNT, Trust};
use blindlist_runtime::{Now, Random, Time};

/// Links to the three stores, at peer indices `0..STORE_COUNT`, and then to the cell's nodes of the opposite role.
pub(crate) struct OperatorLinks {
    pub links: PeerLinks,
    /// The tick of the links to the stores.
    pub control_schedule: Schedule,
    /// The tick of the links between frontends and workers.
    pub batch_schedule: Schedule,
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
        let operator = config.get_operator()?;
        let topology = config.get_topology()?;
        let (cell, _) = config.get_cell()?;
        let (control_interval, batch_interval) =
            (topology.settings.control_interval(), topology.settings.batch_interval());
        let create_peer = |role, index, address: SocketAddr| {
            let (shape, interval) =
                if role == Role::Store { (control_shape, control_interval) } else { (batch_shape, batch_interval) };
            PeerConfig { id: NodeId::new(operator, role, index).into(), address, shape, interval }
        };
        let mut peers: Vec<_> =
            (0..STORE_COUNT).map(|index| create_peer(Role::Store, index, topology.stores[index])).collect();
        if config.node.role == Role::Worker {
            peers.extend(cell.iter_frontends().map(|(index, peer)| create_peer(Role::Frontend, index, peer.internal)));
        } else {
            peers.extend(cell.iter_workers().map(|(index, address)| create_peer(Role::Worker, index, address)));
        }
        // Random phases keep nodes that start together from sending their ticks at the same instant.
        let mut create_schedule = |interval: Duration| {
            Schedule::new(now.time + Duration::from_nanos(random.next_below(interval.as_nanos() as u64)), interval)
        };
        let (control_schedule, batch_schedule) = (create_schedule(control_interval), create_schedule(batch_interval));
        let (identity, authorizer) = (secret.create_identity(), Arc::new(trust.clone()));
        let links = PeerLinks::new(config.node.into(), identity, trust.get_prologue(), authorizer, random, 0, peers);
        Ok(Self { links, control_schedule, batch_schedule })
    }

    pub fn get_next_deadline(&self) -> Time {
        self.control_schedule.get_next_deadline().min(self.batch_schedule.get_next_deadline())
    }

    /// Returns how many stores were heard within the last ten control ticks.
    pub fn count_responsive_stores(&self, now: Now) -> usize {
        let timeout = 10 * self.control_schedule.get_interval();
        (0..STORE_COUNT).filter(|&index| self.links.get_silence(index, now) < timeout).count()
    }
}
