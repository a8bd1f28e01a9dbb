//! Which workers the pools lack, in the deployment's files and in the topology that each node has loaded.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_protocol::{CellWorker, SocketPurpose};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use crate::Cluster;
use crate::addresses::get_server_address;
use crate::process::Process;

#[derive(Default)]
pub(crate) struct Membership {
    /// The workers that the files lack.
    removed: BTreeSet<HostId>,
    /// What `removed` was when each host last loaded the files.
    loaded: BTreeMap<HostId, BTreeSet<HostId>>,
    /// When a host loaded the return of a worker.
    return_times: BTreeMap<(HostId, HostId), Time>,
}

impl Membership {
    pub fn record_load(&mut self, host: HostId, now: Time) {
        let previous = self.loaded.insert(host, self.removed.clone()).unwrap_or_default();
        self.return_times.extend(previous.difference(&self.removed).map(|&worker| ((host, worker), now)));
    }

    /// Returns since when the topology of `sender` has `receiver`, if it does.
    pub fn get_link_start(&self, sender: HostId, receiver: HostId) -> Option<Time> {
        let is_lacked = self.loaded.get(&sender).is_some_and(|lacked| lacked.contains(&receiver));
        (!is_lacked).then(|| self.return_times.get(&(sender, receiver)).copied().unwrap_or_default())
    }
}

impl Cluster {
    /// Writes topologies that lack exactly the workers on the hosts `removed`.
    pub(crate) fn set_removed_workers(&mut self, removed: BTreeSet<HostId>) {
        let deployment = &mut *self.environment.deployment.borrow_mut();
        for &host in removed.symmetric_difference(&self.membership.removed) {
            let node = self.get_node_id(host).expect("only workers are removed");
            let (topology, index) = (&mut deployment.topologies[node.party as usize], node.index as usize);
            let workers = &mut topology.cells[index / topology.settings.pool_workers].workers;
            match workers.binary_search_by_key(&index, |worker| worker.index) {
                Ok(position) => _ = workers.remove(position),
                Err(position) => {
                    workers.insert(
                        position,
                        CellWorker { index, address: get_server_address(node, SocketPurpose::Internal) },
                    );
                }
            }
        }
        self.membership.removed = removed;
    }

    /// Returns the running servers of the topologies that have not loaded the last change of a pool.
    pub fn list_outdated_hosts(&self) -> Vec<HostId> {
        let Membership { removed, loaded, .. } = &self.membership;
        let hosts = loaded.iter().filter(|&(host, lacked)| lacked != removed && !removed.contains(host));
        let is_server_running =
            |&host: &HostId| self.get_node_id(host).is_some() && self.get_running_since(host).is_some();
        hosts.map(|(&host, _)| host).filter(is_server_running).collect()
    }

    /// Returns how many workers of its own operator the topology of the server on `host` lacks.
    pub(crate) fn count_lacked_workers(&self, host: HostId) -> usize {
        let get_party = |host| self.get_node_id(host).map(|node| node.party);
        let lacked = self.membership.loaded.get(&host).into_iter().flatten();
        lacked.filter(|&&worker| get_party(worker) == get_party(host)).count()
    }

    pub(crate) fn reload_topology(&mut self, host: HostId) {
        let (node, deployment) =
            (self.get_node_id(host).expect("clients have no topology"), self.environment.deployment.borrow());
        let (config, secret) = (deployment.get_node_config(node), &deployment.secrets[&node]);
        let result = self.world.with_node(host, |process: &mut Process, now| process.reload(&config, secret, now));
        result.transpose().unwrap_or_else(|error| panic!("cannot reload {node}: {error}"));
        self.membership.record_load(host, self.world.get_time());
    }
}
