//! The TOML files of nodes and agents. A relative path in a file is relative to that file's directory.

use std::fs;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_api::config::check_secret_mode;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{KeyStatement, LinkProfiles, NodeConfig, NodeSecret, Party, Role, Signed, WorkerLayout};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::durable_file::{PUBLIC_MODE, SECRET_MODE, create_file, update_file};
pub use blindlist_api::config::{AgentFile, CanarySection, read_toml, resolve_path};
pub use blindlist_api::config::{create_invalid_file_error, read_text};

/// The `datagram_size` for server links on loopback, whose MTU is 65,536 bytes.
pub const LOOPBACK_DATAGRAM_SIZE: usize = 60_000;

/// The configuration file of a publisher, store, worker or frontend. The secret file determines which node it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    /// A [`NodeSecret`], inaccessible to group and others.
    pub secret_file: PathBuf,
    /// The [`TrustAnchors`](blindlist_protocol::TrustAnchors).
    pub trust_file: PathBuf,
    /// The [`Replication`](blindlist_protocol::Replication) settings, for publishers and stores.
    pub replication_file: Option<PathBuf>,
    /// The operator's [`Topology`](blindlist_protocol::Topology), for stores, workers and frontends.
    pub topology_file: Option<PathBuf>,
    /// The operator's signed [`Directory`](blindlist_protocol::Directory), for frontends.
    pub directory_file: Option<PathBuf>,
    /// The other operator's signed directory, which a frontend confirms to clients once the file exists.
    /// The default is `OPERATOR-directory.toml` beside `directory_file`.
    pub peer_directory_file: Option<PathBuf>,
    /// The node's own data directory.
    pub data_directory: PathBuf,
    /// Replaces the IP address of every UDP socket, for example with `0.0.0.0` behind NAT.
    pub bind_ip: Option<IpAddr>,
    /// Replaces `bind_ip` for a frontend's UDP and TCP sockets for clients. `::` serves IPv4 and IPv6.
    pub public_bind_ip: Option<IpAddr>,
    /// The certificate chain and private key of a frontend's streams, as PEM. The default is a self-signed one.
    pub certificate_file: Option<PathBuf>,
    /// The management HTTP endpoint. The default is a free loopback port.
    pub management_address: Option<SocketAddr>,
    /// For fault tests: the node discards all datagrams while this file exists.
    pub partition_file: Option<PathBuf>,
    /// Read by workers only.
    pub worker: Option<WorkerSection>,
    /// Required by publishers.
    pub publisher: Option<PublisherSection>,
}

/// The `[worker]` section.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerSection {
    /// The scan threads. The default is one per available CPU.
    pub threads: Option<NonZeroUsize>,
    /// The scan kernel. The default is the fastest that the CPU supports.
    pub backend: Option<String>,
}

/// The `[publisher]` section.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublisherSection {
    /// The Unix socket that takes publications.
    pub api_socket: PathBuf,
    /// If set, the union of the files in this directory replaces the list whenever they have changed.
    pub feed_directory: Option<PathBuf>,
    /// Accepts entries of `feed_directory` that block a whole public suffix.
    #[serde(default)]
    pub allow_public_suffixes: bool,
    /// Receives the static prefilter files, for a web server to host.
    pub filter_directory: Option<PathBuf>,
    /// Popular hosts or URLs, one per line, which the prefilter must not match by a prefix collision.
    pub popular_sites_file: Option<PathBuf>,
}

impl PublisherSection {
    pub(crate) fn iter_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let optional_paths = [&mut self.feed_directory, &mut self.filter_directory, &mut self.popular_sites_file];
        optional_paths.into_iter().flatten().chain([&mut self.api_socket])
    }
}

/// A node's configuration with every referenced file read.
#[derive(Clone, Debug)]
pub struct LoadedNode {
    /// The node's own file, with resolved paths.
    pub file: NodeFile,
    /// The contents of the public files.
    pub config: NodeConfig,
    /// The contents of the secret file.
    pub secret: NodeSecret,
}

impl LoadedNode {
    /// Returns whether the node should start from a seed file.
    ///
    /// A worker of a coded cell downloads its small slice sooner than it could build the whole table.
    pub fn imports_seed_file(&self) -> bool {
        match self.config.node.role {
            Role::Worker => {
                self.config.get_topology().is_ok_and(|topology| topology.settings.get_assignment().is_pool())
            }
            role => role != Role::Frontend,
        }
    }

    /// Returns the addresses that the node binds, by socket index.
    pub fn get_bind_addresses(&self) -> Result<Vec<SocketAddr>, ApiError> {
        let mut addresses = self.config.get_addresses()?;
        addresses.iter_mut().for_each(|address| address.set_ip(self.file.bind_ip.unwrap_or(address.ip())));
        if let (Role::Frontend, [_, public], Some(ip)) =
            (self.config.node.role, &mut addresses[..], self.file.public_bind_ip)
        {
            public.set_ip(ip);
        }
        Ok(addresses)
    }
}

/// Returns the path of the key statement of `party`, which is beside `trust_file`.
pub(crate) fn get_key_statement_file(trust_file: &Path, party: Party) -> PathBuf {
    trust_file.with_file_name(format!("{party}-keys.toml"))
}

/// Returns the file whose change makes the node with the configuration file `config_path` reload.
pub fn get_reload_request_file(config_path: &Path) -> PathBuf {
    config_path.with_file_name("reload-request")
}

/// Reads the key statements that exist beside `trust_file`, without verifying them.
pub(crate) fn read_key_statements(trust_file: &Path) -> Result<Vec<Signed<KeyStatement>>, ApiError> {
    let paths = Party::ALL.map(|party| get_key_statement_file(trust_file, party));
    paths.iter().filter(|path| path.exists()).map(|path| read_toml(path)).collect()
}

/// Returns the path of the signed link profiles, which is beside `trust_file`.
pub(crate) fn get_link_profiles_file(trust_file: &Path) -> PathBuf {
    trust_file.with_file_name("link-profiles.toml")
}

/// Reads the link profiles if they exist beside `trust_file`, without verifying them.
pub(crate) fn read_link_profiles(trust_file: &Path) -> Result<Option<Signed<LinkProfiles>>, ApiError> {
    Some(get_link_profiles_file(trust_file)).filter(|path| path.exists()).as_deref().map(read_toml).transpose()
}

impl NodeFile {
    /// Reads the file at `path` and resolves its paths.
    pub fn read(path: &Path) -> Result<Self, ApiError> {
        let mut file: Self = read_toml(path)?;
        let mut paths = vec![&mut file.secret_file, &mut file.trust_file, &mut file.data_directory];
        let optional_paths = [
            &mut file.replication_file,
            &mut file.topology_file,
            &mut file.directory_file,
            &mut file.peer_directory_file,
            &mut file.certificate_file,
            &mut file.partition_file,
        ];
        paths.extend(optional_paths.into_iter().flatten());
        paths.extend(file.publisher.iter_mut().flat_map(PublisherSection::iter_paths));
        paths.into_iter().for_each(|relative| *relative = resolve_path(path, relative));
        Ok(file)
    }

    /// Returns the file that lets a publisher create the first version without a seed file, and exists until then.
    pub fn get_new_list_marker(&self) -> PathBuf {
        self.trust_file.with_file_name("new-list")
    }

    /// Records that the deployment has a list.
    pub fn remove_new_list_marker(&self) -> Result<(), ApiError> {
        let path = self.get_new_list_marker();
        // Another publisher or thread may remove it at the same time.
        let result = if path.exists() { fs::remove_file(&path) } else { Ok(()) };
        result
            .or_else(|error| if path.exists() { Err(error) } else { Ok(()) })
            .map_err(wrap_file_error("remove", &path))
    }

    /// Reads the file at `path` and the files that it refers to.
    pub fn load(path: &Path) -> Result<LoadedNode, ApiError> {
        let file = Self::read(path)?;
        let secret: NodeSecret = read_secret_toml(&file.secret_file)?;
        let peer_directory_file = file.peer_directory_file.clone().or_else(|| {
            let name = format!("{}-directory.toml", secret.get_node().party.operator()?.other());
            Some(file.directory_file.as_ref()?.with_file_name(name))
        });
        let [a, b] = ["a", "b"].map(|operator| {
            let path = file.trust_file.with_file_name(format!("{operator}-directory.toml"));
            (secret.get_node().role == blindlist_protocol::Role::Publisher && path.exists())
                .then(|| read_toml(&path))
                .transpose()
        });
        let config = NodeConfig {
            operator_directories: a?.zip(b?).map(Into::into),
            node: secret.get_node(),
            trust: read_toml(&file.trust_file)?,
            link_profiles: read_link_profiles(&file.trust_file)?,
            replication: file.replication_file.as_deref().map(read_toml).transpose()?,
            topology: file.topology_file.as_deref().map(read_toml).transpose()?,
            directory: file.directory_file.as_deref().map(read_toml).transpose()?,
            peer_directory: peer_directory_file.as_deref().filter(|path| path.exists()).map(read_toml).transpose()?,
            key_statements: read_key_statements(&file.trust_file)?,
        };
        Ok(LoadedNode { file, config, secret })
    }
}

/// Parses a TOML file that only its owner can access. Errors do not quote the contents.
pub fn read_secret_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ApiError> {
    check_secret_mode(path)?;
    toml::from_str(&read_text(path)?).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        create_invalid_file_error(path, format!("malformed secret at byte {offset}"))
    })
}

/// Writes `value` to the new file `path`, creating its directory.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), ApiError> {
    save_toml(path, value, create_file, PUBLIC_MODE)
}

/// Writes `value` to the new file `path` with mode 0600, creating its directory.
pub(crate) fn write_secret_toml(path: &Path, value: &impl Serialize) -> Result<(), ApiError> {
    save_toml(path, value, create_file, SECRET_MODE)
}

/// Like [`write_toml`], but atomically replaces an existing file.
pub fn replace_toml(path: &Path, value: &impl Serialize) -> Result<(), ApiError> {
    save_toml(path, value, update_file, PUBLIC_MODE)
}

/// Like [`write_secret_toml`], but atomically replaces an existing file.
pub(crate) fn replace_secret_toml(path: &Path, value: &impl Serialize) -> Result<(), ApiError> {
    save_toml(path, value, update_file, SECRET_MODE)
}

fn save_toml(
    path: &Path,
    value: &impl Serialize,
    write: fn(&Path, &[u8], u32) -> io::Result<()>,
    mode: u32,
) -> Result<(), ApiError> {
    let text = Zeroizing::new(toml::to_string_pretty(value).map_err(|error| create_invalid_file_error(path, error))?);
    write(path, text.as_bytes(), mode).map_err(wrap_file_error("write", path))
}

/// Makes `data_shards` and `pool_workers` among the `fields` of a `settings` table select the kind of cell.
pub fn override_worker_layout(layout: WorkerLayout, fields: &toml::Table) -> WorkerLayout {
    let get_count = |name| usize::try_from(fields.get(name)?.as_integer()?).ok();
    let parity_shards = get_count("parity_shards").or(layout.parity_shards);
    match (get_count("pool_workers"), get_count("data_shards")) {
        (None, None) => WorkerLayout { parity_shards, ..layout },
        (Some(0) | None, data_shards) => WorkerLayout {
            pool_workers: None,
            data_shards: data_shards.or(layout.data_shards).or(Some(1)),
            parity_shards,
        },
        (pool_workers, _) => WorkerLayout { pool_workers, data_shards: None, parity_shards },
    }
}
