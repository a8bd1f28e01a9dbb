//! The launcher, for the commands that take a cluster directory. Without the feature `tools` they refuse one.

#[cfg(feature = "tools")]
pub use blindlist_launcher::LocalCluster;

#[cfg(not(feature = "tools"))]
pub use self::disabled::LocalCluster;

#[cfg(not(feature = "tools"))]
mod disabled {
    use std::path::{Path, PathBuf};

    use anyhow::{Result, bail};
    use blindlist_api::ProcessName;
    use blindlist_deploy::StoreDirectories;
    use blindlist_protocol::Operator;

    /// A type without values.
    pub enum LocalCluster {}

    impl LocalCluster {
        pub fn open(directory: &Path) -> Result<Self> {
            bail!(
                "cannot open {} as a cluster: this build lacks the feature `tools`; use --config",
                directory.display()
            )
        }

        pub fn find_publisher(&self) -> ProcessName {
            match *self {}
        }

        pub fn get_config_path(&self, _: impl Into<ProcessName>) -> PathBuf {
            match *self {}
        }

        pub fn get_store_directories(&self, _: Option<Operator>) -> Result<StoreDirectories, std::convert::Infallible> {
            match *self {}
        }
    }
}
