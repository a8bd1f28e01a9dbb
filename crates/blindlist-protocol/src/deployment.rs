//! Keys and configuration for all three parties at once, for local clusters, tests and benchmarks.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use blindlist_runtime::Random;
use serde::{Deserialize, Serialize};

use crate::{
    Cell, CellWorker, ClientConfig, ConfigError, DeploymentSpec, Directory, FrontendAddresses, FrontendGroup,
    GroupMove, HistoryCertificate, KeyStatement, LinkProfiles, NodeConfig, NodeId, NodeSecret, Operator, Party,
    Replication, RestoreDeclaration, Role, Roots, SecretKey, Signable, Signed, Topology, Trust, TrustAnchors,
    VersionId,
};

/// Which of a node's sockets an address is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketPurpose {
    /// Links within one operator.
    Internal,
    /// Links among stores and publishers.
    Replication,
    /// Client links.
    Public,
}

/// A whole deployment. Whoever holds it holds every key, so it gives no privacy against that person.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The root secrets, indexed by [`Party`].
    pub root_secrets: [SecretKey; 3],
    /// The root keys and the generation.
    pub trust: TrustAnchors,
    /// Present once the link profile has begun to change.
    pub link_profiles: Option<Signed<LinkProfiles>>,
    /// The links among publishers and stores.
    pub replication: Replication,
    /// Indexed by operator.
    pub topologies: [Topology; 2],
    /// Indexed by operator.
    pub directories: [Signed<Directory>; 2],
    /// The secret of every node.
    pub secrets: BTreeMap<NodeId, NodeSecret>,
    /// The statements of the parties that have signed one.
    pub key_statements: BTreeMap<Party, Signed<KeyStatement>>,
}

impl Deployment {
    /// Returns the certificate of the history `serial`, which continues from `base`.
    pub fn sign_restore(&self, trust: &Trust, serial: u16, base: VersionId) -> HistoryCertificate {
        let declaration = RestoreDeclaration::new(trust, serial, base);
        let signed = self.root_secrets.each_ref().map(|root| Signed::sign(declaration, root));
        HistoryCertificate::new(signed).expect("all roots have signed one declaration")
    }

    /// Generates all keys, valid until the Unix time `not_after`, and takes each address from `allocate_address`.
    pub fn generate(
        spec: &DeploymentSpec,
        not_after: u64,
        random: &mut dyn Random,
        mut allocate_address: impl FnMut(NodeId, SocketPurpose) -> SocketAddr,
    ) -> Result<Self, ConfigError> {
        spec.validate()?;
        let root_secrets = Party::ALL.map(|_| SecretKey::generate(random));
        let ticket_keys = Operator::BOTH.map(|_| SecretKey::generate(random));
        let mut secrets = BTreeMap::new();
        let mut allocate = |node: NodeId, purpose| {
            secrets.entry(node).or_insert_with(|| {
                let ticket_key = (node.role == Role::Frontend).then(|| ticket_keys[node.party as usize].clone());
                NodeSecret::generate(node, &root_secrets[node.party as usize], not_after, ticket_key, random)
            });
            allocate_address(node, purpose)
        };
        let replication = spec.create_replication(
            (0..spec.publisher_count)
                .map(|index| allocate(NodeId::new_publisher(index), SocketPurpose::Replication))
                .collect(),
            Operator::BOTH.map(|operator| {
                std::array::from_fn(|index| {
                    allocate(NodeId::new(operator, Role::Store, index), SocketPurpose::Replication)
                })
            }),
        );
        let topologies = Operator::BOTH.map(|operator| {
            create_topology(
                spec,
                (0..spec.cell_count).map(|index| CellMembers::new(spec, index)),
                &mut |role, index, purpose| allocate(NodeId::new(operator, role, index), purpose),
            )
        });
        let directories = Operator::BOTH.map(|operator| {
            let directory =
                topologies[operator.index()].create_directory(spec.generation.compute_digest(), 1, not_after);
            Signed::sign(directory, &root_secrets[operator.index()])
        });
        let [a, b, publisher] = root_secrets.each_ref().map(SecretKey::derive_verifying_key);
        let generation = Signed::sign(spec.generation.clone(), &root_secrets[Party::Publisher as usize]);
        let trust = TrustAnchors { roots: Roots { publisher, a, b }, generation };
        Ok(Self {
            root_secrets,
            trust,
            link_profiles: None,
            replication,
            topologies,
            directories,
            secrets,
            key_statements: BTreeMap::new(),
        })
    }

    /// Returns the configuration of `node`, with only the sections that its role needs.
    pub fn get_node_config(&self, node: NodeId) -> NodeConfig {
        let operator = node.party.operator();
        NodeConfig {
            operator_directories: None,
            node,
            trust: self.trust.clone(),
            link_profiles: self.link_profiles.clone(),
            replication: matches!(node.role, Role::Publisher | Role::Store).then(|| self.replication.clone()),
            topology: operator.map(|operator| self.topologies[operator.index()].clone()),
            directory: operator
                .filter(|_| node.role == Role::Frontend)
                .map(|operator| self.directories[operator.index()].clone()),
            peer_directory: operator
                .filter(|_| node.role == Role::Frontend)
                .map(|operator| self.directories[operator.other().index()].clone()),
            key_statements: Vec::from_iter(self.key_statements.get(&node.party).cloned()),
        }
    }

    /// Returns the configuration of every client.
    pub fn get_client_config(&self) -> ClientConfig {
        ClientConfig::new(self.trust.clone(), self.directories.clone(), self.key_statements.values().cloned().collect())
    }
}

/// The indices of the workers and frontend groups of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellMembers {
    /// The cell's index.
    pub cell: usize,
    /// In ascending order.
    pub workers: Vec<usize>,
    /// In ascending order.
    pub groups: Vec<usize>,
}

impl CellMembers {
    /// Returns the members of a new cell of `spec` with the index `cell`.
    pub fn new(spec: &DeploymentSpec, cell: usize) -> Self {
        let list_indices = |count| Vec::from_iter(cell * count..(cell + 1) * count);
        Self {
            cell,
            workers: list_indices(spec.settings.get_worker_count()),
            groups: list_indices(spec.settings.groups_per_cell),
        }
    }
}

impl From<&Cell> for CellMembers {
    fn from(cell: &Cell) -> Self {
        let workers = cell.workers.iter().map(|worker| worker.index).collect();
        Self { cell: cell.index, workers, groups: cell.groups.iter().map(|group| group.index).collect() }
    }
}

/// Returns a topology with the settings of `spec` and with `cells`, whose addresses come from `allocate`.
pub fn create_topology(
    spec: &DeploymentSpec,
    cells: impl Iterator<Item = CellMembers>,
    allocate: &mut dyn FnMut(Role, usize, SocketPurpose) -> SocketAddr,
) -> Topology {
    let member_count = usize::from(spec.generation.frontends_per_client);
    let stores = std::array::from_fn(|index| allocate(Role::Store, index, SocketPurpose::Internal));
    let cells = cells.map(|members| Cell {
        index: members.cell,
        workers: members
            .workers
            .into_iter()
            .map(|index| CellWorker { index, address: allocate(Role::Worker, index, SocketPurpose::Internal) })
            .collect(),
        groups: members
            .groups
            .into_iter()
            .map(|index| FrontendGroup {
                index,
                members: (index * member_count..(index + 1) * member_count)
                    .map(|node_index| FrontendAddresses {
                        internal: allocate(Role::Frontend, node_index, SocketPurpose::Internal),
                        public: allocate(Role::Frontend, node_index, SocketPurpose::Public),
                    })
                    .collect(),
            })
            .collect(),
    });
    Topology { settings: spec.settings.clone(), stores, cells: cells.collect(), group_move: GroupMove::default() }
}
