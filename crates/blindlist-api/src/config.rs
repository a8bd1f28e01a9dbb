//! The agent's file, and the reading of TOML files. A relative path in a file is relative to that file's directory.

use std::fs::File;
use std::io::Read;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use blindlist_client::is_url;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::ApiError;
use crate::error::wrap_file_error;

const MAX_FILE_SIZE: u64 = 16 << 20;

/// The configuration file of an agent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentFile {
    /// The [`ClientConfig`](blindlist_protocol::ClientConfig).
    pub client_file: PathBuf,
    /// The Unix socket that takes checks.
    pub api_socket: PathBuf,
    /// The loopback address of the Safe Browsing API. A port from 1024 needs a certificate. The default is none.
    pub safe_browsing_address: Option<SocketAddr>,
    /// A PEM chain and its private key, with which the Safe Browsing API uses HTTPS.
    pub safe_browsing_certificate_file: Option<PathBuf>,
    /// How long a Safe Browsing request waits for its records, unless it names a timeout. The default is 50 s.
    pub safe_browsing_timeout_ms: Option<u32>,
    /// The UDP socket of the client links. The default is a free port on all interfaces.
    pub bind_address: Option<SocketAddr>,
    /// The HTTP proxy for prefilter downloads and for the streams that replace blocked UDP. The default is the system's.
    pub proxy: Option<String>,
    /// The management HTTP endpoint. The default is a free loopback port.
    pub management_address: Option<SocketAddr>,
    /// The directory or `http(s)` URL with the static prefilter files. Required if the generation has a prefilter.
    pub filter_source: Option<String>,
    /// Further locations of the same files, for when `filter_source` fails.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filter_mirrors: Vec<String>,
    /// Where the prefilter and the key statements are kept between runs. The default is `$STATE_DIRECTORY`.
    pub state_directory: Option<PathBuf>,
    /// See [`ClientOptions::disable_links`](blindlist_client::ClientOptions::disable_links).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disable_links: bool,
    /// The time between the updates of the prefilter with `disable_links`. The default is 30 minutes.
    pub filter_update_interval_ms: Option<NonZeroU32>,
    /// For fault tests: the agent discards all datagrams while this file exists.
    pub partition_file: Option<PathBuf>,
    /// Makes the agent a canary.
    pub canary: Option<CanarySection>,
}

/// The `[canary]` section.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CanarySection {
    /// URLs that every version lists.
    pub listed: Vec<String>,
    /// URLs that no version lists.
    pub unlisted: Vec<String>,
    /// The time between two checks.
    pub interval_ms: NonZeroU32,
}

impl AgentFile {
    /// Reads the file at `path` and resolves its paths.
    pub fn read(path: &Path) -> Result<Self, ApiError> {
        let mut file: Self = read_toml(path)?;
        let optional_paths = file
            .partition_file
            .iter_mut()
            .chain(&mut file.state_directory)
            .chain(&mut file.safe_browsing_certificate_file);
        for relative in [&mut file.client_file, &mut file.api_socket].into_iter().chain(optional_paths) {
            *relative = resolve_path(path, relative);
        }
        for source in file.filter_source.iter_mut().chain(&mut file.filter_mirrors).filter(|source| !is_url(source)) {
            *source = resolve_path(path, Path::new(source)).display().to_string();
        }
        Ok(file)
    }
}

/// Returns the keys whose values differ between the files `initial` and `new`, other than `reloadable_keys`.
///
/// A key within a section has the form `section.key`.
pub fn list_changed_keys<T: Serialize>(initial: &T, new: &T, reloadable_keys: &[&str]) -> Vec<String> {
    let [initial, new] = [initial, new].map(|file| {
        let mut values = toml::Table::new();
        for (name, value) in toml::Table::try_from(file).unwrap_or_default() {
            match value {
                toml::Value::Table(section) => {
                    values.extend(section.into_iter().map(|(key, value)| (format!("{name}.{key}"), value)));
                }
                value => _ = values.insert(name, value),
            }
        }
        values
    });
    let keys = initial.keys().chain(new.keys().filter(|key| !initial.contains_key(*key)));
    keys.filter(|key| initial.get(*key) != new.get(*key) && !reloadable_keys.contains(&key.as_str())).cloned().collect()
}

/// Returns the log line of a reload that cannot adopt `changed_keys`, if there are any.
pub fn format_restart_warning(changed_keys: &[String]) -> Option<String> {
    (!changed_keys.is_empty())
        .then(|| format!("ignored a change of {}, which needs a restart", changed_keys.join(", ")))
}

/// Returns the location of `path`, as written in the file at `file_path`.
pub fn resolve_path(file_path: &Path, path: &Path) -> PathBuf {
    file_path.parent().unwrap_or(Path::new("")).join(path)
}

/// Reads a configuration file, which may hold a secret.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, ApiError> {
    let mut text = Zeroizing::new(String::new());
    let result = File::open(path).and_then(|file| file.take(MAX_FILE_SIZE + 1).read_to_string(&mut text));
    if result.map_err(wrap_file_error("read", path))? as u64 > MAX_FILE_SIZE {
        return Err(create_invalid_file_error(path, format!("it exceeds {MAX_FILE_SIZE} bytes")));
    }
    Ok(text)
}

/// Fails unless only its owner can access the file at `path`.
pub fn check_secret_mode(path: &Path) -> Result<(), ApiError> {
    let mode = path.metadata().map_err(wrap_file_error("read", path))?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(create_invalid_file_error(path, format!("a secret file has mode {mode:04o}; expected 0600")));
    }
    Ok(())
}

/// Returns the error for the file at `path`.
pub fn create_invalid_file_error(path: &Path, message: impl ToString) -> ApiError {
    ApiError::InvalidFile { path: path.to_owned(), message: message.to_string().trim_end().to_owned() }
}

/// Parses the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ApiError> {
    toml::from_str(&read_text(path)?).map_err(|error| create_invalid_file_error(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn added_removed_and_changed_keys_are_listed_unless_they_are_reloadable() {
        let create_canary = |url: &str| {
            Some(CanarySection { listed: vec![url.into()], unlisted: Vec::new(), interval_ms: NonZeroU32::MIN })
        };
        let initial = AgentFile {
            proxy: Some("http://proxy.test".into()),
            canary: create_canary("a.test"),
            ..AgentFile::default()
        };
        let new = AgentFile {
            client_file: "new.toml".into(),
            disable_links: true,
            canary: create_canary("b.test"),
            ..AgentFile::default()
        };
        let mut keys = list_changed_keys(&initial, &new, &["client_file"]);
        keys.sort();
        assert_eq!(keys, ["canary.listed", "disable_links", "proxy"]);
    }
}
