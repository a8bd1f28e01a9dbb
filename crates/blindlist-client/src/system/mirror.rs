//! Web servers and directories with the static prefilter files.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::time::Duration;

use blindlist_protocol::FilterFile;
use ureq::http::StatusCode;

use crate::FilterSource;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For the response header, so that a server that accepts connections and stalls does not hold up the other mirrors.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
const DELTA_TIMEOUT: Duration = Duration::from_secs(120);
/// The next attempt resumes a snapshot that takes longer.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(900);

/// A [`FilterSource`] on the web or in the file system.
pub struct Mirror(Location);

enum Location {
    Directory(PathBuf),
    /// The agent keeps the connection open from one delta to the next.
    Web {
        base_url: String,
        agent: ureq::Agent,
    },
}

impl Mirror {
    /// Returns the mirror at `location`, an `http(s)` URL or the path of a directory.
    pub fn new(location: &str) -> Self {
        if !Self::is_url(location) {
            return Self(Location::Directory(location.into()));
        }
        let config = ureq::Agent::config_builder()
            .timeout_resolve(Some(CONNECT_TIMEOUT))
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_recv_response(Some(RESPONSE_TIMEOUT));
        Self(Location::Web { base_url: location.trim_end_matches('/').into(), agent: config.build().new_agent() })
    }

    /// Returns whether `location` is a URL rather than a path.
    pub fn is_url(location: &str) -> bool {
        location.starts_with("http://") || location.starts_with("https://")
    }
}

impl FilterSource for Mirror {
    fn open_file(&self, name: &str, offset: u64) -> io::Result<Box<dyn Read>> {
        match &self.0 {
            Location::Directory(path) => {
                let mut file = File::open(path.join(name))?;
                file.seek(SeekFrom::Start(offset))?;
                Ok(Box::new(file))
            }
            Location::Web { base_url, agent } => {
                let timeout = if name == FilterFile::SNAPSHOT_NAME { SNAPSHOT_TIMEOUT } else { DELTA_TIMEOUT };
                let request = agent.get(format!("{base_url}/{name}")).config().timeout_recv_body(Some(timeout)).build();
                let request = if offset > 0 { request.header("Range", format!("bytes={offset}-")) } else { request };
                let response = match request.call() {
                    Ok(response) => response,
                    // The previous attempt ended after the last byte.
                    Err(ureq::Error::StatusCode(416)) => return Ok(Box::new(io::empty())),
                    // An object store answers 403 for a missing file in a bucket that cannot be listed.
                    Err(error @ ureq::Error::StatusCode(403 | 404 | 410)) => {
                        return Err(io::Error::new(ErrorKind::NotFound, error));
                    }
                    Err(error) => return Err(io::Error::other(error)),
                };
                let ignored_size = if response.status() == StatusCode::PARTIAL_CONTENT { 0 } else { offset };
                let mut reader = response.into_body().into_reader();
                io::copy(&mut reader.by_ref().take(ignored_size), &mut io::sink())?;
                Ok(Box::new(reader))
            }
        }
    }

    /// A local read costs little.
    fn get_max_retry_interval(&self) -> Duration {
        Duration::from_secs(if matches!(self.0, Location::Directory(_)) { 1 } else { 60 })
    }
}
