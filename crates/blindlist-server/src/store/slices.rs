//! The objects that a store builds for its workers and frontends.

use std::sync::Arc;
use std::time::Duration;

use blindlist_link::Object;
use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::{NodeId, OperatorSettings, Role, STORE_QUORUM, Trust, WorkerAssignment, encode};
use blindlist_runtime::Time;
use blindlist_scan::{SliceSpec, encode_slice, encode_slice_patch, patch_encoded_slice};
use blindlist_table::{CellPatch, NODE_SIZE, ROW_SIZE, SUBTABLE_COUNT, get_large_row_count};

use crate::replica::Replica;
use crate::replica::list::{List, ListSummary};
use crate::replica::objects::{ObjectCache, create_object};
use crate::{SliceObject, list_slice_specs};

/// Patches and prefilter deltas are small, so several may be queued ahead of the next version.
const MAX_CONCURRENT_PATCH_BUILDS: usize = 16;
/// The control ticks in which an object is requested, built and loaded, beyond its transfer.
const OBJECT_DELAY_TICKS: usize = 4;
/// The control ticks that one lane needs for a large patch, beside which the delay of a further object is small.
const LARGE_PATCH_TICKS: usize = 10 * OBJECT_DELAY_TICKS;
/// What Merkle nodes and compressed padding add to a table's records, as a share of its size.
const COMPRESSION_OVERHEAD: f64 = 0.05;

/// The bytes that the index and the Merkle nodes of a changed row add to a patch, on average.
const ROW_CHANGE_OVERHEAD: usize = 128;
/// What a busy worker needs for each changed row of a cell patch: about three times the CPU time of its expansion.
const ROW_EXPANSION_TIME: Duration = Duration::from_micros(20);

/// An object's name and the index in its cell of the first worker that holds those slices. All cells share the objects.
type ObjectKey = (ObjectName, usize);

pub(super) struct SliceServer {
    settings: OperatorSettings,
    assignment: WorkerAssignment,
    /// Built one at a time, since each reads half of the table.
    slices: ObjectCache<ObjectKey, ()>,
    patches: ObjectCache<ObjectKey, ()>,
}

impl SliceServer {
    pub fn new(settings: OperatorSettings) -> Self {
        Self {
            assignment: settings.get_assignment(),
            settings,
            slices: ObjectCache::new(1),
            patches: ObjectCache::new(MAX_CONCURRENT_PATCH_BUILDS),
        }
    }

    /// Returns the object `name` for `node` if it is built, and otherwise queues its build.
    pub fn request_object(
        &mut self,
        replica: &Replica,
        now: Time,
        node: NodeId,
        link_index: usize,
        name: ObjectName,
    ) -> Option<Object> {
        let worker_index =
            self.assignment.get_slice_indices(node.index as usize % self.assignment.get_worker_count()).start;
        let (cache, key) = match (node.role, name) {
            (Role::Worker, ObjectName::Slice { .. }) => (&mut self.slices, (name, worker_index)),
            (Role::Worker, ObjectName::SlicePatches { .. }) => (&mut self.patches, (name, worker_index)),
            (Role::Worker, ObjectName::CellPatch { .. }) if self.assignment.is_pool() => (&mut self.patches, (name, 0)),
            (Role::Frontend, ObjectName::FilterDelta(_)) => (&mut self.patches, (name, 0)),
            (Role::Frontend, ObjectName::CertifiedManifest(number)) => {
                return Some(create_object(encode(&*replica.history().get_entry(number)?.certified)));
            }
            _ => return None,
        };
        cache.request_object(replica.jobs(), now, link_index, key)
    }

    pub fn advance_builds(&mut self, replica: &Replica, now: Time) {
        for cache in [&mut self.patches, &mut self.slices] {
            cache.advance_builds(replica.jobs(), now, |(name, worker_index)| {
                let (settings, trust) = (self.settings.clone(), Arc::clone(replica.trust()));
                Some(replica.spawn_list_job(move |list| {
                    list.as_ref()
                        .and_then(|list| encode_object(list, &trust, &settings, worker_index, name))
                        .map(create_object)
                        .ok_or(())
                }))
            });
        }
    }

    pub fn get_total_size(&self) -> u64 {
        self.slices.get_total_size() + self.patches.get_total_size()
    }
}

/// Returns about how many bytes a worker downloads for `row_count` changed rows or else a table, and in how many objects.
fn estimate_download(settings: &OperatorSettings, summary: &ListSummary, row_count: Option<usize>) -> (usize, usize) {
    let Some(specs) = summary.layout.and_then(|layout| list_slice_specs(layout, settings, 0).ok()) else {
        return (0, 0);
    };
    let (assignment, table_size) = (settings.get_assignment(), specs.iter().map(SliceSpec::encoded_size).sum());
    let codings = specs.chunks(assignment.get_slice_indices(0).len()).map(|specs| specs[0].coding());
    let stripe_count = codings.len();
    let size = match (row_count, assignment.is_pool()) {
        // A change affects one cell of a row in each stripe.
        (Some(row_count), true) => {
            row_count * codings.map(|coding| coding.stripe().cell_size() + ROW_CHANGE_OVERHEAD).sum::<usize>()
        }
        (None, true) => {
            // Only the nodes of one tree are within the overhead.
            let node_share = (stripe_count - 1) as f64 * NODE_SIZE as f64 / ROW_SIZE as f64;
            (table_size as f64 * (summary.density + COMPRESSION_OVERHEAD + node_share)) as usize
        }
        // Parity does not compress. Indices and Merkle nodes can double the size of its patch.
        (Some(row_count), false) => 2 * row_count * codings.map(|coding| coding.get_width(0)).sum::<usize>(),
        (None, false) => table_size,
    };
    (size, if row_count.is_none() { specs.len() } else { 1 })
}

/// Returns about how long a worker with one lane takes from the version `base_number` to `target_number`.
pub(super) fn estimate_transfer_time(
    settings: &OperatorSettings,
    summary: &ListSummary,
    base_number: u64,
    target_number: u64,
    uses_cell_patches: bool,
) -> Duration {
    let steps = || summary.get_steps_until(target_number).iter().filter(|step| step.id.number > base_number);
    let multiply_time = |time: Duration, count: usize| time * u32::try_from(count).unwrap_or(u32::MAX);
    let get_lane_time = |(size, object_count): (usize, usize)| {
        let tick_count = size.div_ceil(settings.worker_lane_bytes) + object_count * OBJECT_DELAY_TICKS;
        multiply_time(settings.control_interval(), tick_count)
    };
    let tables = steps().filter(|step| step.row_count.is_none());
    let table_times = tables.map(|_| get_lane_time(estimate_download(settings, summary, None)));
    let patch_time = steps().filter_map(|step| step.row_count).reduce(usize::saturating_add).map(|row_count| {
        if !uses_cell_patches {
            return get_lane_time(estimate_download(settings, summary, Some(row_count)));
        }
        get_lane_time((steps().map(|step| step.cell_patch_size).sum(), 1))
            + multiply_time(ROW_EXPANSION_TIME, row_count)
    });
    table_times.chain(patch_time).sum()
}

/// Returns the changed rows at which a patch ends: a large change, unless a lane carries that in a few ticks.
///
/// The size of its XOR patches counts for a cell patch too, since the worker expands that into them.
pub(super) fn get_patch_row_limit(settings: &OperatorSettings, summary: &ListSummary) -> usize {
    let (row_size, _) = estimate_download(settings, summary, Some(1));
    let leaf_count = summary.layout.map_or(0, |layout| SUBTABLE_COUNT * layout.geometry.leaf_count() as usize);
    get_large_row_count(leaf_count).max(LARGE_PATCH_TICKS * settings.worker_lane_bytes / row_size.max(1))
}

/// Returns the `worker_lane_bytes` with which the newest table would arrive in time, if the present value is lower.
pub(super) fn find_required_lane_bytes(replica: &Replica, settings: &OperatorSettings) -> Option<usize> {
    let (size, _) = estimate_download(settings, replica.summary(), None);
    let max_time = replica.trust().get_link_profiles().get_slowest().get_max_table_transfer_time();
    let lane_tick_count = STORE_QUORUM as f64 * max_time.div_duration_f64(settings.control_interval());
    Some((size as f64 / lane_tick_count).ceil() as usize).filter(|&required| required > settings.worker_lane_bytes)
}

fn encode_object(
    list: &List,
    trust: &Trust,
    settings: &OperatorSettings,
    worker_index: usize,
    name: ObjectName,
) -> Option<Vec<u8>> {
    let list_specs =
        |version| list_slice_specs(trust.get_layout(list.get_manifest(version)?), settings, worker_index).ok();
    match name {
        ObjectName::Slice { version, index } => {
            let (spec, (table, diffs)) =
                (&list_specs(version)?.into_iter().nth(index)?, list.reconstruct_table(version)?);
            let mut slice = encode_slice(table, spec);
            // Only a pool's worker can verify its slices. The periodic check of the list repairs a fault.
            let first_part = spec.subtable() * spec.coding().geometry().leaf_count() as usize;
            if !settings.get_assignment().is_pool() && !spec.leaves().all(|leaf| table.verify_part(first_part + leaf)) {
                return None;
            }
            for diff in diffs {
                patch_encoded_slice(spec, &mut slice, &encode_slice_patch(diff, spec)).ok()?;
            }
            Some(SliceObject::encode_uncompressed(list.get_manifest(version)?, [slice]))
        }
        ObjectName::SlicePatches { base, target } => {
            let (diffs, specs) = (list.get_diffs(base, target)?, list_specs(target)?);
            let patches = diffs.iter().flat_map(|diff| specs.iter().map(|spec| encode_slice_patch(diff, spec)));
            Some(SliceObject::encode_uncompressed(list.get_manifest(target)?, patches))
        }
        ObjectName::CellPatch { base, target } if base < target => {
            let (diffs, manifest) = (list.get_diffs(base, target)?, list.get_manifest(target)?);
            let patches = Vec::from_iter(diffs.iter().map(|diff| &diff.cells[..]));
            let patch = CellPatch::concatenate(trust.get_layout(manifest).geometry, &patches).ok()?;
            Some(SliceObject::encode_parts(manifest, &[&patch]))
        }
        ObjectName::FilterDelta(number) => list.get_filter_delta(number).map(<[u8]>::to_vec),
        _ => None,
    }
}
