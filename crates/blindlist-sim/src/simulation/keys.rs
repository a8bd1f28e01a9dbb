//! What the parties do with their keys during a simulation, and the calendar by which the keys expire.

use std::cell::RefMut;

use blindlist_protocol::{Deployment, KeyStatement, NodeId, NodeSecret, Operator, Party, SecretKey, Signed};
use blindlist_runtime::simulation::HostId;
use blindlist_server::KeyStatus;

use super::Simulation;
use crate::process::Process;

impl Simulation {
    /// Returns the files that servers read at a start or a reload. Clients keep those of the simulation's start.
    pub fn deployment(&self) -> RefMut<'_, Deployment> {
        self.cluster.environment.deployment.borrow_mut()
    }

    /// Returns the wall clock of the first server.
    pub fn get_unix_seconds(&self) -> u64 {
        self.cluster.world.read_clock(0).unix_seconds
    }

    /// Steps every wall clock ahead. The monotonic clocks, and so ticks, sessions and freshness, are not affected.
    pub fn advance_calendar(&mut self, seconds: u64) {
        self.injector.advance_calendar(&mut self.cluster, seconds as i64);
    }

    /// Lets the root of `party` sign its delegations and its directory again, with these lifetimes in seconds.
    pub fn renew_delegations(&mut self, party: Party, delegation_lifetime: u64, directory_lifetime: u64) {
        let (now, deployment) = (self.get_unix_seconds(), &mut *self.deployment());
        let root = &deployment.root_secrets[party as usize];
        for secret in deployment.secrets.values_mut().filter(|secret| secret.get_node().party == party) {
            let mut delegation = secret.delegation.get_unverified().clone();
            delegation.not_after = now + delegation_lifetime;
            secret.delegation = Signed::sign(delegation, root);
        }
        if let Some(signed) = deployment.directories.get_mut(party as usize) {
            let mut directory = signed.get_unverified().clone();
            (directory.serial, directory.not_after) = (directory.serial + 1, now + directory_lifetime);
            *signed = Signed::sign(directory, root);
        }
    }

    /// Gives `node` new keys with the same expiry and the next serial, and returns its previous secret.
    pub fn rotate_node_key(&mut self, node: NodeId) -> NodeSecret {
        let deployment = &mut *self.cluster.environment.deployment.borrow_mut();
        let (previous, root) = (deployment.secrets[&node].clone(), &deployment.root_secrets[node.party as usize]);
        let (not_after, ticket_key) = (previous.delegation.get_unverified().not_after, previous.ticket_key.clone());
        let secret = NodeSecret::generate(node, root, not_after, ticket_key, &mut *self.random);
        deployment
            .secrets
            .insert(node, secret.with_key_serial(previous.delegation.get_unverified().key_serial + 1, root));
        previous
    }

    /// Gives `party` a new root, and returns the serial of its key statement.
    pub fn rotate_root(&mut self, party: Party) -> u16 {
        let (successor, mut statement) = (SecretKey::generate(&mut *self.random), self.get_key_statement(party));
        let previous = std::mem::replace(&mut self.deployment().root_secrets[party as usize], successor.clone());
        statement.rotate_root(&previous, successor.derive_verifying_key());
        self.change_key_statement(party, |current| *current = statement)
    }

    /// Signs the key statement of `party` after `change`, and returns its serial.
    pub fn change_key_statement(&mut self, party: Party, change: impl FnOnce(&mut KeyStatement)) -> u16 {
        let (mut statement, deployment) = (self.get_key_statement(party), &mut *self.deployment());
        change(&mut statement);
        let serial = statement.get_serial();
        let signed = Signed::sign(statement, &deployment.root_secrets[party as usize]);
        self.cluster.environment.trust.add_key_statement(&signed).expect("the statement extends the previous one");
        deployment.key_statements.insert(party, signed);
        serial
    }

    /// Reloads the running servers that satisfy `condition`, with the key statement of `statement_party`.
    pub fn reload_servers(&mut self, statement_party: Party, condition: impl Fn(NodeId) -> bool) {
        let deployment = self.deployment().clone();
        for (host, (&node, secret)) in deployment.secrets.iter().enumerate().filter(|(_, (node, _))| condition(**node))
        {
            let mut config = deployment.get_node_config(node);
            config.key_statements = Vec::from_iter(deployment.key_statements.get(&statement_party).cloned());
            let result =
                self.cluster.world.with_node(host, |process: &mut Process, now| process.reload(&config, secret, now));
            result.transpose().unwrap_or_else(|error| panic!("cannot reload {node}: {error}"));
        }
    }

    /// Returns the state of the keys of the server on `host`, unless it is down.
    pub fn get_key_status(&self, host: HostId) -> Option<KeyStatus> {
        match self.cluster.world.get_node(host)? {
            Process::Publisher(publisher) => Some(publisher.get_key_status()),
            Process::Store(store) => Some(store.get_key_status()),
            Process::Worker(worker) => Some(worker.get_key_status()),
            process => Some(process.as_frontend()?.get_key_status()),
        }
    }

    /// Returns the serial of the key statement of `party` that the server or client on `host` uses, unless it is down.
    pub fn get_key_serial(&self, host: HostId, party: Party) -> Option<u16> {
        match self.cluster.get_client(host) {
            Some(client) => Some(client.node.trust().get_key_serial(party)),
            None => Some(self.get_key_status(host)?.statement_serials[party as usize]),
        }
    }

    /// Returns the slots that the proxies of `operator` have read.
    pub fn count_intercepted_slots(&self, operator: Operator) -> usize {
        self.cluster.environment.interception.borrow().slot_counts[operator.index()]
    }

    /// Returns the lane requests for the key statement of `party` that the proxies have read.
    pub fn count_statement_requests(&self, party: Party) -> usize {
        self.cluster.environment.interception.borrow().statement_request_counts[party as usize]
    }

    fn get_key_statement(&self, party: Party) -> KeyStatement {
        let deployment = self.deployment();
        let first = KeyStatement::new(party, *deployment.trust.roots.get_key(party));
        deployment.key_statements.get(&party).map_or(first, |signed| signed.get_unverified().clone())
    }
}
