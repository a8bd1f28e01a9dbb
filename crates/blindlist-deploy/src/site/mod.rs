//! A site directory: one party's configuration of a real deployment.
//!
//! Unlike a cluster directory it holds no key of another party. `docs/operations.md` describes the files and the order
//! in which the parties create and exchange them.

mod addresses;
mod configure;
mod creation;
mod inventory;
mod key_statements;
mod link_profiles;
mod local_nodes;
mod machines;
mod node_keys;
mod receiver;
mod remote;
mod remote_command;
mod restore;
mod root;
mod seeding;
mod signer_state;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_protocol::{
    CellMembers, DeploymentSpec, GroupMove, NodeId, OperatorSettings, Party, Profile, Trust, TrustAnchors, WorkerLayout,
};
use serde::{Deserialize, Serialize};

pub use self::addresses::SitePlan;
pub use self::creation::SiteOptions;
pub use self::key_statements::Revocation;
pub use self::machines::NewMachine;
pub use self::node_keys::KeyMode;
pub use self::receiver::receive_request;
pub use self::remote::{NodeKeyState, PushedSeed};
pub use self::restore::RestoreRequest;
pub use self::seeding::{SeedOutcome, has_first_version};
pub use self::signer_state::RootKey;
use crate::config::{
    PublisherSection, WorkerSection, create_invalid_file_error, override_worker_layout, read_key_statements, read_toml,
};
use crate::{Host, Placement};

/// The contents of `site.toml`, the only file of a site that a person edits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteFile {
    /// The owner of the site.
    pub party: Party,
    /// The first port. Each node has the same two ports on whichever host it runs.
    pub base_port: u16,
    /// Each node writes to a subdirectory with its name.
    pub data_root: PathBuf,
    /// A shell command that runs its arguments on the host `$BLINDLIST_HOST`, in the directory that holds its sites.
    pub remote_command: Option<String>,
    /// Makes management endpoints listen on each host's address instead of loopback.
    #[serde(default)]
    pub expose_management: bool,
    /// The indices of an operator's cells.
    #[serde(default)]
    pub cells: Vec<usize>,
    /// The pools whose size differs from that of a new cell.
    #[serde(default)]
    pub resized_cells: Vec<CellMembers>,
    /// The frontend groups that the next directory leaves out.
    #[serde(default)]
    pub drained_groups: Vec<usize>,
    /// The cells that the next directory leaves out.
    #[serde(default)]
    pub drained_cells: Vec<usize>,
    /// How far the operator has moved its frontend groups to a new link profile.
    #[serde(default, skip_serializing_if = "GroupMove::is_unused")]
    pub group_move: GroupMove,
    /// Replaces fields of the settings that the publisher's spec recommends.
    #[serde(default)]
    pub settings: toml::Table,
    /// The `[worker]` section of every worker.
    #[serde(default)]
    pub worker: WorkerSection,
    /// Replaces fields of the `[publisher]` section of every publisher.
    #[serde(default)]
    pub publisher: toml::Table,
    /// The hosts by name.
    pub hosts: BTreeMap<String, Host>,
    /// By host name, the address at which clients and other parties reach a host, if it is not the host's `address`.
    #[serde(default)]
    pub public_addresses: BTreeMap<String, IpAddr>,
}

impl SiteFile {
    /// Returns the file of a party whose hosts are `placement`, with every cell of `spec` and an empty `data_root`.
    pub fn new(party: Party, base_port: u16, spec: &DeploymentSpec, placement: Placement) -> Self {
        Self {
            party,
            base_port,
            data_root: PathBuf::new(),
            remote_command: None,
            expose_management: placement.expose_management,
            cells: party.operator().map_or_else(Vec::new, |_| (0..spec.cell_count).collect()),
            resized_cells: Vec::new(),
            drained_groups: Vec::new(),
            drained_cells: Vec::new(),
            group_move: GroupMove::default(),
            settings: toml::Table::new(),
            worker: WorkerSection::default(),
            publisher: toml::Table::new(),
            hosts: placement.hosts,
            public_addresses: BTreeMap::new(),
        }
    }
}

/// A site directory. All state is in its files.
#[derive(Clone, Debug)]
pub struct DeploymentDirectory {
    directory: PathBuf,
}

impl DeploymentDirectory {
    /// Refers to the site in `directory`, which need not exist.
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned() }
    }

    /// Returns whether the directory has a `site.toml`.
    pub fn has_site_file(&self) -> bool {
        self.get_site_file().exists()
    }

    /// Reads `site.toml` and the spec, and assigns every node its host and its addresses.
    pub fn read_plan(&self) -> Result<SitePlan, ApiError> {
        let file: SiteFile = read_toml(&self.get_site_file())?;
        let mut spec: DeploymentSpec = read_toml(&self.get_public_file("spec"))?;
        if self.has_trust_file() && spec.generation != *self.read_trust()?.1.generation() {
            return Err(create_invalid_file_error(
                &self.get_public_file("spec"),
                "its generation is not that of trust.toml",
            ));
        }
        spec.settings = self.replace_fields(&get_default_settings(&spec, &file.settings)?, &file.settings)?;
        SitePlan::new(file, spec).map_err(|error| create_invalid_file_error(&self.get_site_file(), error))
    }

    /// Returns the node's configuration file.
    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_file(node, "config")
    }

    /// Returns the node's secret file.
    pub fn get_secret_path(&self, node: NodeId) -> PathBuf {
        self.get_node_file(node, "secret")
    }

    fn has_trust_file(&self) -> bool {
        self.get_public_file("trust").exists()
    }

    /// Reads `trust.toml`, and checks it against the root keys that came from the parties themselves.
    pub fn read_trust(&self) -> Result<(TrustAnchors, Trust), ApiError> {
        let path = self.get_public_file("trust");
        let anchors: TrustAnchors = read_toml(&path)?;
        for party in Party::ALL {
            if self.read_key_statement(party)?.iter_roots().all(|root| root != *anchors.roots.get_key(party)) {
                return Err(create_invalid_file_error(
                    &path,
                    "its roots differ from the PARTY-root.toml files beside it",
                ));
            }
        }
        let trust = Trust::new(&anchors)?.with_key_statements(&read_key_statements(&path)?)?;
        Ok((anchors, trust))
    }

    fn create_publisher_section(&self, plan: &SitePlan, root: &Path) -> Result<PublisherSection, ApiError> {
        let defaults = PublisherSection {
            api_socket: root.join("api.sock"),
            filter_directory: plan.spec.generation.prefilter_bits.map(|_| root.join("filters")),
            ..PublisherSection::default()
        };
        let mut section = self.replace_fields(&defaults, &plan.file.publisher)?;
        // A path in site.toml is relative to that file, and not to the node's.
        section.iter_paths().for_each(|path| *path = configure::relocate_path(path));
        Ok(section)
    }

    fn replace_fields<T: Serialize + for<'a> Deserialize<'a>>(
        &self,
        value: &T,
        fields: &toml::Table,
    ) -> Result<T, ApiError> {
        let path = self.get_site_file();
        let mut table = toml::Table::try_from(value).map_err(|error| create_invalid_file_error(&path, error))?;
        table.extend(fields.clone());
        table.try_into().map_err(|error| create_invalid_file_error(&path, error))
    }

    /// Returns the path of `site.toml`.
    pub fn get_site_file(&self) -> PathBuf {
        self.get_file("site")
    }

    fn get_public_file(&self, stem: &str) -> PathBuf {
        self.get_file(&format!("public/{stem}"))
    }

    fn get_node_file(&self, node: NodeId, stem: &str) -> PathBuf {
        self.get_file(&format!("nodes/{node}/{stem}"))
    }

    fn get_file(&self, stem: &str) -> PathBuf {
        self.directory.join(format!("{stem}.toml"))
    }
}

/// Returns the name of the site directory on a host, which is also part of the name of its systemd unit.
fn get_site_name(spec: &DeploymentSpec) -> String {
    format!("g{}", spec.generation.number)
}

/// Returns the settings of `spec`, or those of an erasure-coded cell if `fields` asks for one in place of a pool.
fn get_default_settings(spec: &DeploymentSpec, fields: &toml::Table) -> Result<OperatorSettings, ApiError> {
    let mut spec = spec.clone();
    let layout = override_worker_layout(WorkerLayout::default(), fields);
    if spec.settings.get_assignment().is_pool() && layout.data_shards.is_some() {
        spec.set_worker_layout(Profile::Fleet, layout)?;
    }
    Ok(spec.settings)
}

fn check_absent(paths: &[&Path]) -> Result<(), ApiError> {
    match paths.iter().find(|path| path.symlink_metadata().is_ok()) {
        Some(path) => Err(ApiError::InvalidRequest(format!("{} exists and is not replaced", path.display()))),
        None => Ok(()),
    }
}
