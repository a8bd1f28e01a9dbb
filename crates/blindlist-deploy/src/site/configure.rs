//! The files of a site that derive from `site.toml` and from the other parties' public files.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{
    ClientConfig, DeploymentSpec, NodeId, Operator, Party, Replication, Role, STORE_COUNT, Signed, SocketPurpose,
};
use serde::{Deserialize, Serialize};

use super::{DeploymentDirectory, SitePlan};
use crate::config::{NodeFile, WorkerSection, create_invalid_file_error, read_toml, replace_toml};

/// The path from a node's configuration file to the site directory.
const SITE_FROM_CONFIG: &str = "../..";

/// The contents of `PARTY-addresses.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AddressFile {
    /// The replication sockets of the party's stores or publishers. Links authenticate them.
    replication: Vec<SocketAddr>,
}

/// Converts a path that is relative to the site directory into one for a node's configuration file.
pub(super) fn relocate_path(path: &Path) -> PathBuf {
    Path::new(SITE_FROM_CONFIG).join(path)
}

impl DeploymentDirectory {
    /// Writes the addresses that the other two parties need, and returns the file's path.
    pub fn write_addresses(&self, plan: &SitePlan) -> Result<PathBuf, ApiError> {
        let nodes = plan.iter_nodes().filter(|(node, _)| matches!(node.role, Role::Publisher | Role::Store));
        let replication = nodes.map(|(node, _)| plan.get_address(node, SocketPurpose::Replication)).collect();
        let path = self.get_address_file(plan.file.party);
        replace_toml(&path, &AddressFile { replication }).map(|()| path)
    }

    /// Returns the files that a new site still awaits from its offline machine and from the other parties.
    pub fn list_awaited_files(&self, plan: &SitePlan) -> Vec<PathBuf> {
        let paths = Party::ALL.into_iter().flat_map(|party| [self.get_root_file(party), self.get_address_file(party)]);
        let directory = plan.file.party.operator().map(|operator| self.get_directory_file(operator.into()));
        let is_new = !self.get_file("replication").exists();
        paths
            .chain(directory)
            .chain([self.get_generation_file()].into_iter().filter(|_| !self.has_trust_file()))
            .filter(|path| is_new && !path.exists())
            .collect()
    }

    /// Writes the trust anchors, the topology, the replication settings, the inventory and the file of every node.
    pub fn write_configuration(&self, plan: &SitePlan) -> Result<(), ApiError> {
        self.write_node_files(plan, |_, file| file)?;
        self.write_inventory(plan)
    }

    /// Like [`write_configuration`](Self::write_configuration) without the inventory. `adjust_file` may change each file.
    pub fn write_node_files(
        &self,
        plan: &SitePlan,
        adjust_file: impl Fn(NodeId, NodeFile) -> NodeFile,
    ) -> Result<(), ApiError> {
        if !self.has_trust_file() {
            self.write_trust_file(&plan.spec)?;
        }
        let topology = plan.create_topology();
        for link_profile in self.read_link_profiles()?.iter() {
            topology.iter().try_for_each(|topology| topology.validate(link_profile))?;
        }
        let create_file = |(node, _)| Ok((node, adjust_file(node, self.create_node_file(plan, node)?)));
        let files = plan.iter_nodes().map(create_file).collect::<Result<Vec<_>, ApiError>>()?;
        self.write_addresses(plan)?;
        replace_toml(&self.get_file("replication"), &self.read_replication()?)?;
        topology.iter().try_for_each(|topology| replace_toml(&self.get_file("topology"), topology))?;
        files.iter().try_for_each(|(node, file)| replace_toml(&self.get_config_path(*node), file))
    }

    /// Joins the trust anchors and both directories, which must be valid at `unix_seconds`, and returns the file's path.
    pub fn write_client_file(&self, unix_seconds: u64) -> Result<PathBuf, ApiError> {
        let (anchors, trust) = self.read_trust()?;
        let [a, b] = Operator::BOTH.map(|operator| {
            let path = self.get_directory_file(operator.into());
            let directory: Signed<_> = read_toml(&path)?;
            let result = trust.verify_directory(operator, &directory, unix_seconds);
            result.map_err(|error| create_invalid_file_error(&path, error))?;
            Ok::<_, ApiError>(directory)
        });
        let path = self.get_public_file("client");
        replace_toml(&path, &ClientConfig::new(anchors, [a?, b?], trust.list_key_statements())).map(|()| path)
    }

    pub(super) fn get_directory_file(&self, party: Party) -> PathBuf {
        self.get_public_file(&format!("{party}-directory"))
    }

    fn get_address_file(&self, party: Party) -> PathBuf {
        self.get_public_file(&format!("{party}-addresses"))
    }

    fn read_replication(&self) -> Result<Replication, ApiError> {
        let read_addresses = |party, expected: usize| {
            let path = self.get_address_file(party);
            match read_toml::<AddressFile>(&path)?.replication {
                addresses if addresses.len() == expected => Ok(addresses),
                other => Err(create_invalid_file_error(
                    &path,
                    format!("it has {} addresses; expected {expected}", other.len()),
                )),
            }
        };
        let (a, b) = (read_addresses(Party::A, STORE_COUNT)?, read_addresses(Party::B, STORE_COUNT)?);
        let stores = [a, b].map(|addresses| std::array::from_fn(|index| addresses[index]));
        // The site's own `datagram_size` is for its own network, and does not apply to links between parties.
        let spec: DeploymentSpec = read_toml(&self.get_public_file("spec"))?;
        Ok(spec.create_replication(read_addresses(Party::Publisher, spec.publisher_count)?, stores))
    }

    fn create_node_file(&self, plan: &SitePlan, node: NodeId) -> Result<NodeFile, ApiError> {
        let site = Self::new(Path::new(SITE_FROM_CONFIG));
        let (host, root) = (plan.get_host(node), plan.file.data_root.join(node.to_string()));
        let threads = host.worker_threads.or(plan.file.worker.threads);
        Ok(NodeFile {
            secret_file: "secret.toml".into(),
            trust_file: site.get_public_file("trust"),
            replication_file: matches!(node.role, Role::Publisher | Role::Store).then(|| site.get_file("replication")),
            topology_file: (node.role != Role::Publisher).then(|| site.get_file("topology")),
            directory_file: (node.role == Role::Frontend).then(|| site.get_directory_file(node.party)),
            data_directory: relocate_path(&root.join("data")),
            management_address: Some(plan.get_management_address(node)),
            worker: (node.role == Role::Worker).then(|| WorkerSection { threads, ..plan.file.worker.clone() }),
            publisher: (node.role == Role::Publisher)
                .then(|| self.create_publisher_section(plan, &root))
                .transpose()?,
            ..host.create_node_defaults(node)
        })
    }
}
