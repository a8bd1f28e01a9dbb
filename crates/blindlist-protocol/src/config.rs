//! The complete configuration of a client and of a node.

use std::net::SocketAddr;

use blindlist_runtime::MAX_DATAGRAM_SIZE;
use serde::{Deserialize, Serialize};

use crate::error::check_range;
use crate::{
    Cell, ConfigError, Directory, GroupMove, KeyStatement, LinkProfile, LinkProfiles, NodeId, NodeSecret, Operator,
    OperatorSettings, ProfileListing, Role, STORE_COUNT, Signed, Topology, Trust, TrustAnchors,
};

/// The most publishers of one generation, standbys included.
pub const MAX_PUBLISHERS: usize = 4;

/// Everything that a client needs. All of it is public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The root keys and the generation.
    pub trust: TrustAnchors,
    /// The frontends of operator A and of operator B.
    pub directories: [Signed<Directory>; 2],
    /// The statements of the parties that have rotated their root.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_statements: Vec<Signed<KeyStatement>>,
}

impl ClientConfig {
    /// Returns the configuration with those of `key_statements` that have a rotation. Clients fetch the others.
    pub fn new(
        trust: TrustAnchors,
        directories: [Signed<Directory>; 2],
        mut key_statements: Vec<Signed<KeyStatement>>,
    ) -> Self {
        key_statements.retain(|statement| !statement.get_unverified().rotations.is_empty());
        Self { trust, directories, key_statements }
    }

    /// Verifies the trust anchors and the key statements.
    pub fn create_trust(&self) -> Result<Trust, ConfigError> {
        Trust::new(&self.trust)?.with_key_statements(&self.key_statements)
    }
}

/// The links among the publisher and the six stores, which all three parties share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replication {
    /// The tick of these links.
    pub interval_ms: u32,
    /// The lane room in each tick of each link.
    pub lane_bytes: usize,
    /// The lane room from a publisher to a store, which carries the updates, if it is more than `lane_bytes`.
    #[serde(default)]
    pub publisher_lane_bytes: usize,
    /// The largest UDP payload. Keep it within the path MTU.
    pub datagram_size: usize,
    /// How long stores keep a saved version after a newer one exists.
    pub retention_seconds: u64,
    /// Stores stop vouching for a version that they have held for this long, so that nobody can freeze the list.
    #[serde(default = "get_default_max_version_age_seconds")]
    pub max_version_age_seconds: u64,
    /// The addresses of the publishers, which elect a leader.
    pub publishers: Vec<SocketAddr>,
    /// The stores' replication sockets, indexed by operator.
    pub stores: [[SocketAddr; STORE_COUNT]; 2],
}

impl Replication {
    /// Returns the lane room in each tick of a link whose sender has the role `sender`.
    pub fn get_lane_bytes(&self, sender: Role) -> usize {
        self.lane_bytes.max(if sender == Role::Publisher { self.publisher_lane_bytes } else { 0 })
    }
}

pub(crate) fn get_default_max_version_age_seconds() -> u64 {
    24 * 3600
}

/// Everything that a server process needs other than its [`NodeSecret`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The process that this configuration is for.
    pub node: NodeId,
    /// The root keys and the generation.
    pub trust: TrustAnchors,
    /// Without them, the generation gives the only link profile.
    pub link_profiles: Option<Signed<LinkProfiles>>,
    /// Required by publishers and stores.
    pub replication: Option<Replication>,
    /// Required by stores, workers and frontends.
    pub topology: Option<Topology>,
    /// Required by frontends, which pass it on to clients.
    pub directory: Option<Signed<Directory>>,
    /// The other operator's directory, which frontends confirm to clients.
    pub peer_directory: Option<Signed<Directory>>,
    /// The directories of operator A and of operator B, which publishers pass on to the mirrors.
    pub operator_directories: Option<[Signed<Directory>; 2]>,
    /// At most one for each party. The node also receives them from its peers.
    #[serde(default)]
    pub key_statements: Vec<Signed<KeyStatement>>,
}

impl NodeConfig {
    /// Verifies the trust anchors, the key statements and the link profiles. A frontend's result has its group's profile.
    pub fn create_trust(&self) -> Result<Trust, ConfigError> {
        let trust = Trust::new(&self.trust)?.with_key_statements(&self.key_statements)?;
        trust.set_link_profiles(self.verify_link_profiles(&trust)?);
        Ok(self.find_own_profile().map_or_else(|| trust.clone(), |link_profile| trust.with_link_profile(&link_profile)))
    }

    /// Returns the groups of each link profile at the node's operator, without checking any signature.
    pub fn get_profile_listing(&self) -> ProfileListing {
        self.get_unverified_link_profiles().create_listing(self.get_group_move())
    }

    /// Returns how far the node's operator has moved its groups to the newest link profile.
    pub fn get_group_move(&self) -> GroupMove {
        self.topology.as_ref().map(|topology| topology.group_move).unwrap_or_default()
    }

    /// Returns the link profile of a frontend's group.
    fn find_own_profile(&self) -> Option<LinkProfile> {
        let link_profiles = (self.node.role == Role::Frontend).then(|| self.get_unverified_link_profiles())?;
        let group_index = self.node.index.checked_div(link_profiles.newest.frontends_per_client.into())?;
        Some(link_profiles.get_group_profile(self.get_group_move(), group_index).clone())
    }

    fn get_unverified_link_profiles(&self) -> LinkProfiles {
        let signed = self.link_profiles.as_ref().map(|signed| signed.value.clone());
        signed.unwrap_or_else(|| LinkProfiles::new(&self.trust.generation.value))
    }

    /// Returns the link profiles if `trust` accepts them.
    ///
    /// A retired root counts here, since a retirement that arrives through the links must not prevent a restart.
    pub fn verify_link_profiles(&self, trust: &Trust) -> Result<LinkProfiles, ConfigError> {
        let verify = |signed| trust.to_historical().verify_link_profiles(signed).cloned();
        self.link_profiles.as_ref().map_or_else(|| Ok(LinkProfiles::new(trust.generation())), verify)
    }

    /// Checks the configuration, and that `trust` accepts `secret` for the node at `unix_seconds`.
    pub fn validate(
        &self,
        trust: &Trust,
        role: Role,
        secret: &NodeSecret,
        unix_seconds: u64,
    ) -> Result<(), ConfigError> {
        if self.node.role != role {
            return Err(ConfigError::Invalid(format!("the configuration is for {}; expected a {role}", self.node)));
        }
        let delegation = trust.verify_delegation(&secret.delegation, unix_seconds)?;
        let has_delegated_keys = delegation.verifying_key == secret.signing_key.derive_verifying_key()
            && delegation.link_key == secret.link_key.derive_link_key();
        if delegation.node != self.node || !has_delegated_keys {
            return Err(ConfigError::Invalid(format!("the secret keys are not delegated to {}", self.node)));
        }
        let link_profiles = self.verify_link_profiles(trust)?;
        if let Some(topology) = &self.topology {
            link_profiles.iter().try_for_each(|link_profile| topology.validate(link_profile))?;
        }
        if let Some(replication) = &self.replication {
            check_range("interval_ms", replication.interval_ms, 1..=trust.link_profile().freshness_ms / 4)?;
            // The publisher renews a version one freshness bound before the limit.
            let min_age_seconds = (2 * u64::from(trust.link_profile().freshness_ms)).div_ceil(1000);
            check_range(
                "max_version_age_seconds",
                replication.max_version_age_seconds,
                min_age_seconds..=u32::MAX.into(),
            )?;
            check_range("lane_bytes", replication.lane_bytes, 256..=1 << 26)?;
            check_range("publisher_lane_bytes", replication.publisher_lane_bytes, 0..=1 << 26)?;
            check_range("datagram_size", replication.datagram_size, 1200..=MAX_DATAGRAM_SIZE)?;
            check_range("the number of publishers", replication.publishers.len(), 1..=MAX_PUBLISHERS)?;
        }
        self.get_addresses().map(drop)
    }

    /// Checks that a node that started with `self` can adopt `new`: only the cells, other addresses, directories, key
    /// statements, link profiles other than a frontend's own, `max_records_limit` and `worker_lane_bytes` may differ.
    pub fn check_reload(&self, new: &Self) -> Result<(), ConfigError> {
        let get_settings = |config: &Self| {
            config.topology.as_ref().map(|topology| OperatorSettings {
                max_records_limit: None,
                worker_lane_bytes: 0,
                ..topology.settings.clone()
            })
        };
        let get_link_settings = |config: &Self| {
            (config.replication.as_ref()).map(|links| {
                (
                    links.interval_ms,
                    [links.lane_bytes, links.publisher_lane_bytes],
                    links.datagram_size,
                    links.publishers.len(),
                )
            })
        };
        let parts = [
            ("the node", self.node == new.node),
            ("the trust file", self.trust == new.trust),
            ("the operator's settings", get_settings(self) == get_settings(new)),
            ("the replication settings", get_link_settings(self) == get_link_settings(new)),
            ("the link profile of the frontend's group", self.find_own_profile() == new.find_own_profile()),
            ("the node's own addresses", self.get_addresses()? == new.get_addresses()?),
        ];
        match parts.into_iter().find(|(_, is_equal)| !is_equal) {
            Some((part, _)) => Err(ConfigError::Invalid(format!("a change of {part} needs a restart"))),
            None => Ok(()),
        }
    }

    /// Returns the node's operator.
    pub fn get_operator(&self) -> Result<Operator, ConfigError> {
        self.node.party.operator().ok_or_else(|| self.report_missing("an operator"))
    }

    /// Returns the `replication` section.
    pub fn get_replication(&self) -> Result<&Replication, ConfigError> {
        self.replication.as_ref().ok_or_else(|| self.report_missing("the replication section"))
    }

    /// Returns the `topology` section.
    pub fn get_topology(&self) -> Result<&Topology, ConfigError> {
        self.topology.as_ref().ok_or_else(|| self.report_missing("the topology section"))
    }

    /// Returns the cell of a worker or frontend, and the node's index among the cell's nodes of that role.
    pub fn get_cell(&self) -> Result<(&Cell, usize), ConfigError> {
        let index = self.node.index as usize;
        let mut cells = self.get_topology()?.cells.iter();
        let position = cells.find_map(|cell| Some((cell, cell.find_position(self.node.role, index)?)));
        position.ok_or_else(|| self.report_missing("an address in a cell"))
    }

    /// Returns the settings of a worker or frontend, with the present size of its cell.
    pub fn get_cell_settings(&self) -> Result<OperatorSettings, ConfigError> {
        Ok(self.get_topology()?.get_cell_settings(self.get_cell()?.0))
    }

    /// Returns the addresses of the node's sockets, by socket index.
    ///
    /// A store has its internal socket, then its replication socket. A frontend has its internal socket, then its
    /// public socket. Workers and publishers have one socket.
    pub fn get_addresses(&self) -> Result<Vec<SocketAddr>, ConfigError> {
        let select = |addresses: &[SocketAddr]| {
            addresses.get(self.node.index as usize).copied().ok_or_else(|| self.report_missing("an address"))
        };
        Ok(match self.node.role {
            Role::Publisher => vec![select(&self.get_replication()?.publishers)?],
            Role::Store => vec![
                select(&self.get_topology()?.stores)?,
                select(&self.get_replication()?.stores[self.get_operator()?.index()])?,
            ],
            Role::Worker => self.get_cell().map(|(cell, index)| vec![cell.workers[index].address])?,
            Role::Frontend => {
                let (cell, position) = self.get_cell()?;
                let own = cell.iter_frontends().skip(position).take(1);
                own.flat_map(|(_, addresses)| [addresses.internal, addresses.public]).collect()
            }
        })
    }

    fn report_missing(&self, part: &str) -> ConfigError {
        ConfigError::Invalid(format!("{} lacks {part}", self.node))
    }
}
