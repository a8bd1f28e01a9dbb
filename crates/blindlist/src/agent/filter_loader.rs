//! Loading of static prefilter files. Its timing depends on the clock and on the list's history, never on a check.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_client::Checker;
use blindlist_cluster::config::resolve_path;
use blindlist_protocol::{CertifiedManifest, FilterFile, Trust};
use blindlist_runtime::read_clock;
use blindlist_table::{get_max_prefilter_delta_size, get_max_prefilter_size};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// A longer chain of deltas takes more requests than a snapshot is worth.
const MAX_DELTA_COUNT: usize = 64;

/// Where the static files are.
pub enum FilterSource {
    Directory(PathBuf),
    Url(String),
}

impl FilterSource {
    /// Parses the `filter_source` of the configuration file at `config_path`.
    pub fn new(text: &str, config_path: &Path) -> Self {
        if text.starts_with("http://") || text.starts_with("https://") {
            return Self::Url(text.trim_end_matches('/').to_owned());
        }
        Self::Directory(resolve_path(config_path, Path::new(text)))
    }

    pub fn open_file(&self, name: &str) -> Result<Box<dyn Read>> {
        Ok(match self {
            Self::Directory(directory) => Box::new(std::fs::File::open(directory.join(name))?),
            Self::Url(url) => {
                let agent = ureq::Agent::config_builder().timeout_global(Some(DOWNLOAD_TIMEOUT)).build().new_agent();
                Box::new(agent.get(format!("{url}/{name}")).call()?.into_body().into_reader())
            }
        })
    }

    /// A failed download is repeated ever more slowly; a local read costs little.
    fn get_retry_interval(&self, previous: Duration) -> Duration {
        match self {
            Self::Directory(_) => (2 * previous).min(4 * POLL_INTERVAL),
            Self::Url(_) => (2 * previous).min(MAX_RETRY_INTERVAL),
        }
    }
}

/// Installs files from `source` whenever the client needs one, until `stop_flag` is set.
pub fn load_filter_files(source: &FilterSource, trust: &Trust, checker: &Checker, stop_flag: &AtomicBool) {
    let (geometry, prefix_bits) = (trust.geometry(), trust.generation().prefilter_bits.unwrap_or_default().into());
    let max_payload_size =
        get_max_prefilter_size(geometry, prefix_bits).max(get_max_prefilter_delta_size(geometry, prefix_bits));
    let install_file = |name: &str| -> Result<u64> {
        // A longer file is cut here and then fails verification.
        let reader = source.open_file(name).with_context(|| format!("cannot read {name}"))?;
        let reader = reader.take((max_payload_size + 2 * CertifiedManifest::MAX_SIZE) as u64);
        checker.install_filter_file(read_clock(), reader).with_context(|| format!("cannot install {name}"))
    };
    let (mut interval, mut previous_error) = (POLL_INTERVAL, String::new());
    while !stop_flag.load(Ordering::Relaxed) {
        std::thread::sleep(interval);
        let status = checker.get_status(read_clock());
        if !status.needs_filter_file {
            interval = POLL_INTERVAL;
            continue;
        }
        interval = source.get_retry_interval(interval);
        let error = install_newest_filter(status.filter_version, install_file).err().map(|error| format!("{error:#}"));
        if let Some(error) = error.filter(|error| *error != previous_error) {
            tracing::warn!("the prefilter is not current: {error}");
            previous_error = error;
        }
    }
}

/// Follows the deltas from `version`, or installs the snapshot and the deltas after it.
fn install_newest_filter(version: Option<u64>, install_file: impl Fn(&str) -> Result<u64>) -> Result<()> {
    let follow_deltas = |start| {
        let versions =
            std::iter::successors(Some(start), |&parent| install_file(&FilterFile::get_delta_name(parent)).ok());
        versions.take(MAX_DELTA_COUNT).count() - 1
    };
    if !(1..MAX_DELTA_COUNT - 1).contains(&version.map_or(0, follow_deltas)) {
        follow_deltas(install_file(FilterFile::SNAPSHOT_NAME)?);
    }
    Ok(())
}
