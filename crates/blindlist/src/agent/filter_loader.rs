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
/// The attempts to fetch a missing delta, about 30 s over HTTP, before a snapshot replaces a prefilter that is in use.
/// A web server may lag behind the operators, and the snapshot is thousands of times larger.
const MAX_DELTA_ATTEMPTS: u32 = 6;
/// The link thread takes installed files within a second. Until then the status still asks for them.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(5);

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
    let (geometry, Some(format)) = (trust.geometry(), trust.generation().get_prefilter_format()) else { return };
    let max_payload_size = get_max_prefilter_size(geometry, format).max(get_max_prefilter_delta_size(geometry, format));
    let install_file = |delta_parent: Option<u64>| -> Result<u64> {
        let name = get_file_name(delta_parent);
        // A longer file is cut here and then fails verification.
        let reader = source.open_file(&name).with_context(|| format!("cannot read {name}"))?;
        let reader = reader.take((max_payload_size + 2 * CertifiedManifest::MAX_SIZE) as u64);
        let result = match delta_parent {
            Some(parent_number) => checker.install_filter_delta(read_clock(), parent_number, reader),
            None => checker.install_filter_file(read_clock(), reader),
        };
        result.with_context(|| format!("cannot install {name}"))
    };
    // A client learns of a new version once per tick, so a long tick needs fewer wake-ups.
    let idle_interval = (trust.generation().request_interval() / 16).max(POLL_INTERVAL);
    let (mut interval, mut failure_count, mut previous_error) = (POLL_INTERVAL, 0, String::new());
    while !stop_flag.load(Ordering::Relaxed) {
        std::thread::sleep(interval);
        let status = checker.get_status(read_clock());
        if !status.needs_filter_file {
            (interval, failure_count) =
                (if status.filter_version.is_some() { idle_interval } else { POLL_INTERVAL }, 0);
            continue;
        }
        interval = source.get_retry_interval(interval);
        let is_in_use = status.version.is_some() && status.version == status.filter_version;
        let allows_snapshot = !is_in_use || failure_count >= MAX_DELTA_ATTEMPTS;
        match install_newest_filter(status.filter_version, allows_snapshot, install_file) {
            Ok(()) => wait_for_filter_change(checker, status.filter_version),
            Err(error) => {
                failure_count += 1;
                let error = format!("{error:#}");
                if error != previous_error {
                    tracing::warn!("the prefilter is not current: {error}");
                    previous_error = error;
                }
            }
        }
    }
}

/// Waits until the client has taken an installed file, so that it is not downloaded and held twice.
fn wait_for_filter_change(checker: &Checker, previous_version: Option<u64>) {
    let deadline = read_clock().time + INSTALL_TIMEOUT;
    while read_clock().time < deadline && checker.get_status(read_clock()).filter_version <= previous_version {
        std::thread::sleep(POLL_INTERVAL / 5);
    }
}

/// Returns the name of the delta from the version `delta_parent`, or of the snapshot.
fn get_file_name(delta_parent: Option<u64>) -> String {
    delta_parent.map_or_else(|| FilterFile::SNAPSHOT_NAME.to_owned(), FilterFile::get_delta_name)
}

/// Follows the deltas from `version`, or installs the snapshot and the deltas after it.
fn install_newest_filter(
    version: Option<u64>,
    allows_snapshot: bool,
    install_file: impl Fn(Option<u64>) -> Result<u64>,
) -> Result<()> {
    let install_delta = |parent| install_file(Some(parent));
    let follow_deltas = |start| {
        let versions = std::iter::successors(Some(start), |&parent| install_delta(parent).ok());
        versions.take(MAX_DELTA_COUNT).count()
    };
    match version.map(install_delta) {
        Some(Ok(successor)) if follow_deltas(successor) < MAX_DELTA_COUNT => {}
        Some(Err(error)) if !allows_snapshot => return Err(error),
        _ => _ = follow_deltas(install_file(None)?),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Returns the files that are installed from a source with a snapshot of version 9 and `delta_parents`.
    fn list_installed_files(version: Option<u64>, allows_snapshot: bool, delta_parents: &[u64]) -> Option<Vec<String>> {
        let names = RefCell::new(Vec::new());
        let install_file = |delta_parent: Option<u64>| {
            let number = match delta_parent {
                Some(parent) => delta_parents.contains(&parent).then_some(parent + 1).context("not found")?,
                None => 9,
            };
            names.borrow_mut().push(get_file_name(delta_parent));
            Ok(number)
        };
        install_newest_filter(version, allows_snapshot, install_file).ok().map(|()| names.take())
    }

    #[test]
    fn snapshot_is_the_last_resort() {
        assert_eq!(list_installed_files(Some(7), true, &[7, 8]).unwrap(), ["filter-7.delta", "filter-8.delta"]);
        assert_eq!(list_installed_files(Some(7), false, &[8]), None);
        assert_eq!(list_installed_files(Some(7), true, &[8, 9]).unwrap(), ["filter.snapshot", "filter-9.delta"]);
        assert_eq!(list_installed_files(None, true, &[]).unwrap(), ["filter.snapshot"]);
    }
}
