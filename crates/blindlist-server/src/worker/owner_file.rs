//! The file that names the deployment of a worker's table, whose own files cannot tell another one from damage.

use std::io;

use blindlist_protocol::{Digest, Roots, Signable, TrustAnchors, decode, encode};
use blindlist_runtime::Disk;

use crate::replica::files::{open_file, seal_file};

/// The name of the file, and of its format.
const FILE_NAME: &str = "owner";

fn create_owner(anchors: &TrustAnchors) -> (Digest, Roots) {
    (anchors.generation.get_unverified().compute_digest(), anchors.roots.clone())
}

fn read_owner(disk: &dyn Disk) -> Option<(Digest, Roots)> {
    decode(open_file(FILE_NAME, &disk.read_file(FILE_NAME).ok()?).ok()?).ok()
}

/// Fails if `disk` holds the table of another deployment or generation than that of `anchors`. Without the file,
/// `read_table_generation` tells that.
pub(super) fn check_owner(
    disk: &dyn Disk,
    anchors: &TrustAnchors,
    read_table_generation: fn(&dyn Disk) -> Option<Digest>,
) -> io::Result<()> {
    let (generation, roots) = create_owner(anchors);
    // Without the file, only the table's manifest tells anything, and it does not name the roots.
    let owner = read_owner(disk).or_else(|| Some((read_table_generation(disk)?, roots.clone())));
    let Some((stored_generation, stored)) = owner else { return Ok(()) };
    // A configuration may pin the new root of a party that has replaced it.
    let has_same_roots = stored.publisher == roots.publisher || (stored.a, stored.b) == (roots.a, roots.b);
    if stored_generation == generation && has_same_roots
        || !disk.list_files()?.iter().any(|name| name.contains(".slice"))
    {
        return Ok(());
    }
    Err(io::Error::other("its table belongs to other root keys or to another generation"))
}

/// Records the deployment of `anchors`, unless the file already names it.
pub(super) fn save_owner(disk: &dyn Disk, anchors: &TrustAnchors) -> io::Result<()> {
    let owner = create_owner(anchors);
    if read_owner(disk).as_ref() == Some(&owner) {
        return Ok(());
    }
    disk.save_file(FILE_NAME, &[&seal_file(FILE_NAME, &[&encode(&owner)])])
}
