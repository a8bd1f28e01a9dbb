//! Fetches the directories that the publisher has passed on, for links that reach no frontend or lack its endpoints.

use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::{Delegated, Directory, PublishedDirectories, decode};
use blindlist_runtime::{Now, Time, lock};

use super::download::start_request;
use super::{FilterLoader, MAX_RETRY_INTERVAL, has_left_network};
use crate::prefilter::{DownloadError, DownloadFault};
use crate::shared::ClientState;

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval after the first response, and the longest. All clients ask while an operator is down.
const ANSWERED_POLL_INTERVALS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(600)];

/// When the current links may ask for the directories again.
#[derive(Default)]
pub(super) struct DirectoryPoll {
    time: Time,
    interval: Duration,
}

impl FilterLoader {
    /// Passes the newest published directories to the links if they need them. Returns when to call it again.
    pub(super) fn update_directories(&mut self, shared: &ClientState, read_clock: &dyn Fn() -> Now) -> Time {
        if !lock(&shared.state).needs_directories {
            self.directory_poll.interval = Duration::ZERO;
            return Time::MAX;
        }
        if read_clock().time < self.directory_poll.time {
            return self.directory_poll.time;
        }
        let mut has_answer = false;
        // Any of the sources may have stopped copying.
        for index in 0..self.sources.len() {
            if read_clock().time < self.sources[index].available_time {
                continue;
            }
            match self.fetch_directories(shared, &self.sources[index].location, read_clock()) {
                Ok(directories) => {
                    lock(&shared.published_directories).push(directories);
                    shared.link_thread.notify_thread();
                    has_answer = true;
                }
                Err(error) => {
                    tracing::debug!("found no published directories: {error}");
                    self.follow_retry_after(index, &error, read_clock().time);
                }
            }
        }
        let [min, max] = if has_answer { ANSWERED_POLL_INTERVALS } else { [MIN_POLL_INTERVAL, MAX_RETRY_INTERVAL] };
        let interval = (2 * self.directory_poll.interval).clamp(min, max);
        self.directory_poll = DirectoryPoll { time: read_clock().time + self.add_jitter(interval), interval };
        self.directory_poll.time
    }

    fn fetch_directories(
        &self,
        shared: &ClientState,
        location: &str,
        now: Now,
    ) -> Result<[Arc<Directory>; 2], DownloadError> {
        let (name, max_size) = (PublishedDirectories::NAME, PublishedDirectories::MAX_SIZE);
        let is_cancelled = || shared.is_stopped() || has_left_network(shared, &self.is_interrupted);
        let reader = start_request(&*self.fetcher, location, name, max_size, None);
        let signed: Delegated<PublishedDirectories> = decode(&reader.read_bytes(max_size, &is_cancelled)?)
            .map_err(|error| reader.create_error(DownloadFault::Invalid, error))?;
        let directories = signed.verify_directories(&shared.trust, now.unix_seconds);
        Ok(directories.map_err(|error| reader.create_error(DownloadFault::Invalid, error))?.map(Arc::new))
    }
}
