//! What a publisher reports of itself.

use std::time::Duration;

use blindlist_agreement::{Proposer, get_publisher_index};
use blindlist_runtime::Now;
use serde::{Deserialize, Serialize};

use super::Publisher;
use crate::StoreClocks;
use crate::replica::{HistoryConflict, ReplicaStatus};

/// The state of a [`Publisher`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublisherStatus {
    /// Whether the publisher has been elected and has caught up, so that it can write.
    pub is_leader: bool,
    /// Whether it is a standby, and the stores of both operators report a working leader to it.
    pub is_following: bool,
    /// Whether it has not held the stores' newest version since its start or for 30 s, so that it cannot take over.
    pub is_lagging: bool,
    /// Whether the process has never heard a quorum of voters of each operator, so that it neither leads nor confirms a leader.
    #[serde(default)]
    pub is_unsynchronized: bool,
    /// Whether the stores of an operator have another `publisher_count`, so that it cannot be elected.
    #[serde(default)]
    pub has_other_publisher_count: bool,
    /// The epoch of this process, while it leads or is a candidate.
    pub epoch: Option<u64>,
    /// The newest saved version that the publisher holds.
    pub saved_version: Option<u64>,
    /// The submitted publications that have no outcome yet.
    pub pending_publication_count: usize,
    /// The version of the newest static prefilter files that this process has written.
    pub filter_file_version: Option<u64>,
    /// Whether `filter_directory` does not respond, or holds the files of another generation.
    pub is_filter_directory_unusable: bool,
    /// Whether the data directory has finished no operation for 30 s.
    pub is_disk_stalled: bool,
    /// The history, the disk and the replication links.
    pub replica: ReplicaStatus,
}

/// What decides whether a command should wait for a [`Publisher`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CommandStatus {
    /// Whether it has lost the stores' quorums since its start, and another publisher may be leading.
    pub is_isolated: bool,
    /// See [`ReplicaStatus::history_conflict`].
    pub conflict: Option<HistoryConflict>,
    /// The index of the leader that it follows as a standby.
    pub leader_index: Option<u32>,
    /// For how long the stores report a leader that has stopped.
    pub silence_timeout: Duration,
    /// They limit the time by which a command or a feed decides.
    pub store_clocks: StoreClocks,
}

impl Publisher {
    /// Returns the state after the last step. Unlike [`get_status`](Self::get_status), it is cheap.
    pub fn get_command_status(&self) -> CommandStatus {
        let proposer = self.proposer.as_ref().filter(|_| self.is_following());
        CommandStatus {
            is_isolated: self.is_isolated,
            store_clocks: StoreClocks::new(self.replica.peers().list_clock_offsets()),
            conflict: self.replica.get_conflict(),
            leader_index: proposer.map(|proposer| get_publisher_index(proposer.known_epoch)),
            silence_timeout: self.replica.peers().get_silence_timeout(),
        }
    }

    /// Returns the state of the publisher.
    pub fn get_status(&self, now: Now) -> PublisherStatus {
        let active_count = self.active.iter().filter(|active| active.id.is_some()).count();
        let mut replica = self.replica.get_status(now);
        replica.disk_error_count += self.cache_disk.get_error_count();
        PublisherStatus {
            is_leader: self.get_leader_epoch().is_some(),
            is_following: self.is_following(),
            is_lagging: self.replica.has_lasting_lag(now),
            is_unsynchronized: !self.proposer.as_ref().is_some_and(Proposer::is_synchronized),
            has_other_publisher_count: self.replica.peers().create_view(now, true).has_other_publisher_count(),
            epoch: self.get_epoch(),
            saved_version: Some(self.replica.get_saved_number()).filter(|&number| number > 0),
            pending_publication_count: self.queue.len() + active_count,
            is_disk_stalled: self.stall_detector.is_stalled,
            is_filter_directory_unusable: self.filter_files.as_ref().is_some_and(|files| files.is_unusable),
            filter_file_version: self
                .filter_files
                .as_ref()
                .map(|files| files.written_version)
                .filter(|&number| number > 0),
            replica,
        }
    }
}
