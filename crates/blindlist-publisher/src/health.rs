//! When a store or a publisher is ready.

use blindlist_api::management::{Health, NotReadyCause};
use blindlist_server::{PublisherStatus, Staleness, StoreStatus};

/// Returns the health of a publisher with `status`. It is ready if it is current, and leads or could take over.
pub fn get_publisher_health(status: &PublisherStatus) -> Health {
    let staleness = status.replica.staleness;
    let requirements = [
        (!status.is_disk_stalled, NotReadyCause::DiskStalled),
        (status.is_leader || !status.has_other_publisher_count, NotReadyCause::OtherPublisherCount),
        (staleness != Some(Staleness::Conflict), NotReadyCause::HistoryConflict),
        (staleness != Some(Staleness::NoQuorum), NotReadyCause::NoQuorumHeard),
        (status.is_leader || status.is_following, NotReadyCause::NotLeader),
        (status.saved_version.is_some() && staleness.is_none(), NotReadyCause::CatchingUp),
        (!status.is_filter_directory_unusable, NotReadyCause::FilterDirectoryUnusable),
    ];
    Health::from_requirements(status.saved_version, &requirements)
}

/// Returns the health of a store with `status`. It is ready if it is current and vouches for its version.
pub fn get_store_health(status: &StoreStatus) -> Health {
    let staleness = status.replica.staleness;
    // Only a new deployment can be without a version. A restore always starts from one.
    let lacks_restored_version = status.saved_version.is_none() && status.replica.history_serial > 0;
    let requirements = [
        (staleness != Some(Staleness::Conflict), NotReadyCause::HistoryConflict),
        (status.is_caught_up && !lacks_restored_version, NotReadyCause::CatchingUp),
        (staleness != Some(Staleness::NoQuorum), NotReadyCause::NoQuorumHeard),
        (staleness.is_none(), NotReadyCause::CatchingUp),
        (status.is_vouching || status.saved_version.is_none(), NotReadyCause::NotVouching),
    ];
    Health::from_requirements(status.saved_version, &requirements)
}
