//! A client configuration whose signatures are checked.

use std::sync::Arc;

use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{ClientConfig, ConfigError, Directory, Operator, Trust};

/// A verified [`ClientConfig`]. The clients that are created from it share its memory.
#[derive(Clone)]
pub struct VerifiedConfig {
    pub(crate) trust: Arc<Trust>,
    pub(crate) layout: ClientLayout,
    /// Indexed by operator.
    pub(crate) directories: [Arc<Directory>; 2],
}

impl VerifiedConfig {
    /// Verifies the signatures in `config`.
    pub fn new(config: &ClientConfig) -> Result<Self, ConfigError> {
        let trust = config.create_trust()?;
        let layout = ClientLayout::new(trust.link_profile())?;
        // An expired directory still leads to frontends, which prove who they are and offer the current one.
        let [a, b] = Operator::BOTH.map(|operator| {
            trust.to_historical().verify_directory(operator, &config.directories[operator.index()], 0).cloned()
        });
        Ok(Self { trust: Arc::new(trust), layout, directories: [a?, b?].map(Arc::new) })
    }

    /// Leaves only the groups with `indices` in both directories, and returns whether each still has one.
    pub fn retain_groups(&mut self, indices: &[u32]) -> bool {
        self.directories.iter_mut().map(Arc::make_mut).all(|directory| {
            directory.groups.retain(|group| indices.contains(&group.index));
            !directory.groups.is_empty()
        })
    }
}
