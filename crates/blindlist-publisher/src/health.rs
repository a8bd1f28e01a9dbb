//! When a publisher is ready.

use blindlist_api::management::{Health, NotReadyCause};
use blindlist_server::PublisherStatus;

/// Returns the health of a publisher with `status`. It is ready if it leads or could take over.
pub fn get_publisher_health(status: &PublisherStatus) -> Health {
    let requirements = [
        (!status.is_disk_stalled, NotReadyCause::DiskStalled),
        (status.is_leader || !status.has_other_publisher_count, NotReadyCause::OtherPublisherCount),
        (status.is_leader || status.is_following, NotReadyCause::NotLeader),
        (status.saved_version.is_some() && (status.is_leader || !status.is_lagging), NotReadyCause::CatchingUp),
        (!status.is_filter_directory_unusable, NotReadyCause::FilterDirectoryUnusable),
    ];
    Health::from_requirements(status.saved_version, &requirements)
}
