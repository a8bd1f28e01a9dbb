//! The small deployment that all state machine targets share.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use blindlist_protocol::{
    Deployment, DeploymentSpec, KeyStatement, NodeId, Party, Profile, Role, SecretKey, Signed, Trust,
};
use blindlist_runtime::{Random, SeededRandom, SocketIndex};

/// The tick of every server link. The tick of the client link is twice as long.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
const CLIENT_PORT: u16 = u16::MAX;

/// The keys and configuration of every node. The addresses are never bound.
pub static DEPLOYMENT: LazyLock<Deployment> = LazyLock::new(|| {
    let mut spec = DeploymentSpec::with_load(Profile::Small, 100, 100, 2, 2).unwrap();
    let generation = &mut spec.generation;
    (generation.prefilter_bits, generation.min_version_interval_ms, generation.freshness_ms) = (Some(40), 0, 20_000);
    (spec.settings.control_interval_ms, spec.settings.datagram_size) = (50, 1200);
    (spec.settings.worker_lane_bytes, spec.replication_lane_bytes) = (30_000, 3000);
    let mut port = 0;
    let allocate_address = |_, _| {
        port += 1;
        create_address(port)
    };
    let random = &mut SeededRandom::new(0);
    let mut deployment = Deployment::generate(&spec, u64::MAX, random, allocate_address).unwrap();
    // Operator A receives both statements from its peers, and the client that of the publisher.
    for party in [Party::B, Party::Publisher] {
        let mut root = deployment.root_secrets[party as usize].clone();
        let mut statement = KeyStatement::new(party, root.derive_verifying_key());
        statement.revoke_key(&SecretKey::generate(random).derive_verifying_key());
        if party == Party::B {
            let previous = std::mem::replace(&mut root, SecretKey::generate(random));
            statement.rotate_root(&previous, root.derive_verifying_key());
        }
        deployment.key_statements.insert(party, Signed::sign(statement, &root));
    }
    deployment
});

/// The verified trust anchors of [`DEPLOYMENT`].
pub static TRUST: LazyLock<Trust> = LazyLock::new(|| Trust::new(&DEPLOYMENT.trust).unwrap());

fn create_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// A process of [`DEPLOYMENT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A publisher, store, worker or frontend.
    Server(NodeId),
    /// A client.
    Client,
}

impl Subject {
    /// Returns every server and one client.
    pub fn iter_all() -> impl Iterator<Item = Self> {
        DEPLOYMENT.secrets.keys().copied().map(Self::Server).chain([Self::Client])
    }

    /// Returns whether the two processes have a link.
    pub(super) fn has_link(self, other: Self) -> bool {
        match (self.min(other), self.max(other)) {
            (Self::Server(left), Self::Server(right)) => {
                let is_operator_link = left.party == right.party && left.role != right.role;
                is_operator_link || left != right && self.is_replica() && other.is_replica()
            }
            (server, _) => matches!(server, Self::Server(node) if node.role == Role::Frontend),
        }
    }

    /// Returns the index and address of the socket for the link to `peer`.
    pub(super) fn get_socket(self, peer: Self) -> (SocketIndex, SocketAddr) {
        static ADDRESSES: LazyLock<std::collections::BTreeMap<NodeId, Vec<SocketAddr>>> = LazyLock::new(|| {
            let get_addresses = |&node: &NodeId| (node, DEPLOYMENT.get_node_config(node).get_addresses().unwrap());
            DEPLOYMENT.secrets.keys().map(get_addresses).collect()
        });
        let Self::Server(node) = self else { return (0, create_address(CLIENT_PORT)) };
        let index = usize::from(peer == Self::Client || node.role == Role::Store && peer.is_replica());
        (index, ADDRESSES[&node][index])
    }

    fn is_replica(self) -> bool {
        matches!(self, Self::Server(NodeId { role: Role::Store | Role::Publisher, .. }))
    }
}

/// A seeded generator whose first 64-bit value is always the same.
///
/// That value is a link's incarnation, so the messages of a real process stay valid when a stand-in repeats them.
pub(super) struct RepeatableRandom {
    inner: SeededRandom,
    first_value: Option<u64>,
}

impl RepeatableRandom {
    pub fn new(seed: u64) -> Self {
        Self { inner: SeededRandom::new(seed), first_value: Some(1) }
    }
}

impl Random for RepeatableRandom {
    fn fill_bytes(&mut self, destination: &mut [u8]) {
        self.inner.fill_bytes(destination);
    }

    fn fork(&mut self) -> Box<dyn Random> {
        Box::new(Self::new(self.inner.next_u64()))
    }

    fn next_u64(&mut self) -> u64 {
        self.first_value.take().unwrap_or_else(|| self.inner.next_u64())
    }

    fn next_below(&mut self, bound: u64) -> u64 {
        self.inner.next_below(bound)
    }
}
