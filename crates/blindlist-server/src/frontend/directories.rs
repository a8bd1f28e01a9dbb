//! The directories and link profiles that a frontend passes on to its clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindlist_link::Object;
use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::{ConfigError, NodeConfig, Signed, Trust, encode};
use blindlist_runtime::Now;

use super::DirectorySummary;

pub(super) struct Directories {
    /// The operator's own directory.
    pub summary: DirectorySummary,
    /// The groups of each link profile, once the publisher has signed any.
    pub profile_listing: Option<Vec<u8>>,
    /// The lane objects of both operators' directories, and of the link profiles.
    pub objects: BTreeMap<ObjectName, Object>,
}

pub(super) fn load_directories(config: &NodeConfig, trust: &Trust, now: Now) -> Result<Directories, ConfigError> {
    let signed = (config.directory.as_ref())
        .ok_or_else(|| ConfigError::Invalid(format!("{} lacks the directory section", config.node)))?;
    let operator = config.get_operator()?;
    let directory = trust.verify_directory(operator, signed, now.unix_seconds)?;
    // Its expiry or an unknown root is the other operator's fault, and must not stop this one.
    let peer_directory = config.peer_directory.as_ref().filter(|signed| {
        let result = trust.to_historical().verify_directory(operator.other(), signed, 0);
        result.inspect_err(|error| tracing::warn!("ignored peer_directory_file: {error}")).is_ok()
    });
    let peer_id = peer_directory.map(Signed::compute_id).unwrap_or_default();
    let mut objects = vec![
        (ObjectName::Directory(directory.serial), encode(&signed.remove_endpoints())),
        (ObjectName::WholeDirectory(operator, directory.serial), encode(signed)),
        (ObjectName::PeerDirectoryId, encode(&peer_id)),
    ];
    if let Some(peer_directory) = peer_directory {
        objects.push((ObjectName::WholeDirectory(operator.other(), peer_id.serial), encode(peer_directory)));
    }
    if let Some(Err(error)) = config.link_profiles.as_ref().map(|signed| trust.verify_link_profiles(signed)) {
        tracing::error!("clients reject link-profiles.toml until a store passes on its new signature: {error}");
    }
    let link_profiles = config.link_profiles.iter();
    objects
        .extend(link_profiles.map(|signed| (ObjectName::LinkProfiles(signed.get_unverified().serial), encode(signed))));
    let profile_listing = config.link_profiles.as_ref().map(|_| encode(&config.get_profile_listing()));
    let group_index = config.node.index / u32::from(trust.link_profile().frontends_per_client);
    let has_own_group = directory.groups.iter().any(|group| group.index == group_index);
    let summary = DirectorySummary { serial: directory.serial, not_after: directory.not_after, has_own_group };
    let objects = objects.into_iter().map(|(name, bytes)| (name, Object::new(Arc::new(bytes)))).collect();
    Ok(Directories { summary, profile_listing, objects })
}
