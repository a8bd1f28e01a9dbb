use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use blindlist_dpf::get_key_size;
use blindlist_protocol::messages::control::SliceAssignment;
use blindlist_protocol::{ByteArray, Deployment, DeploymentSpec, Digest, Profile, TableLayout, Trust, encode};
use blindlist_runtime::simulation::SimulatedDisk;
use blindlist_runtime::{Disk, InlineExecutor, Random, SeededRandom, Time};
use blindlist_scan::{encode_slice, encode_slice_patch};
use blindlist_table::{Change, NodeDiff, ROW_SIZE, Record, RowDiff, TableDiff, ThreatType};

use super::*;
use crate::slice_object::SliceObject;
use crate::worker::file_writer::FileWriter;
use crate::worker::held_versions::{HeldVersions, get_overlay_size_limit};
use crate::worker::maintenance::Maintenance;
use crate::worker::slice_copies::count_allowed_copies;
use crate::worker::slices::SliceSet;
use crate::worker::table_files::{StoredTable, TableFiles, compress_slice};
use crate::worker::table_format::TableFormats;
use blindlist_scan::{Backend, SliceSpec};

/// Gives each sub-table five leaves, so that the ranges differ in length and the tree has padding.
const MAX_RECORDS: u64 = 36_000;

thread_local! {
    /// The sum of the sleeps that throttles have requested.
    static SLEEP_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn create_throttle() -> Throttle {
    Throttle::new(Duration::from_secs(2), |duration| SLEEP_TIME.set(SLEEP_TIME.get() + duration))
}

/// A list and the files of worker 0, which is in a pool or in a coded cell.
struct Fixture {
    deployment: Deployment,
    disk: Arc<SimulatedDisk>,
    files: TableFiles,
    format: TableFormat,
    throttle: Throttle,
    list: blindlist_table::Table,
    manifest: Manifest,
    random: SeededRandom,
}

impl Fixture {
    fn new(is_pool: bool) -> Self {
        let mut spec = DeploymentSpec::new(Profile::Small, MAX_RECORDS).unwrap();
        if is_pool {
            (spec.settings.pool_workers, spec.settings.data_shards, spec.settings.row_ranges) = (2, 1, 2);
        }
        let (mut random, mut port) = (SeededRandom::new(1), 0);
        let deployment = Deployment::generate(&spec, u64::MAX, &mut random, |_, _| {
            port += 1;
            SocketAddr::from(([10, 0, 0, 1], port))
        });
        let deployment = deployment.unwrap();
        let (trust, disk) = (Trust::new(&deployment.trust).unwrap(), Arc::new(SimulatedDisk::default()));
        let formats = TableFormats::new(Backend::detect(), Arc::new(trust.clone()), &spec.settings, 0);
        let format = formats.create_format(None).unwrap();
        let files = TableFiles::new(disk.clone(), &deployment.trust, &spec.settings, 0, formats);
        let manifest = Manifest {
            deployment: trust.deployment_id(),
            extension: None,
            number: 0,
            epoch: 0,
            parent: VersionId::default(),
            issue_time: 0,
            seed: ByteArray([0; 32]),
            roots: Default::default(),
            record_count: 0,
            delta: Digest::default(),
            filter: None,
        };
        let list = blindlist_table::Table::new(trust.initial_geometry(), [0; 32]);
        let mut fixture = Self { deployment, disk, files, format, throttle: create_throttle(), list, manifest, random };
        fixture.publish_version(1000);
        fixture
    }

    fn publish_version(&mut self, addition_count: usize) -> TableDiff {
        let create_change = |_| {
            let mut hash = [0; 32];
            self.random.fill_bytes(&mut hash);
            Change::Upsert(Record::new(hash, ThreatType::Malware, "detail").unwrap())
        };
        let (delta, _) = self.list.compute_delta((0..addition_count).map(create_change).collect(), false).unwrap();
        let diff = self.list.apply_delta(&delta, &[0; 32]).unwrap().into_diff().unwrap();
        (self.manifest.number, self.manifest.roots) = (self.manifest.number + 1, self.list.roots().map(ByteArray));
        diff
    }

    fn load_slices(&self) -> Vec<Slice> {
        let load = |spec: &SliceSpec| Slice::load(Backend::detect(), *spec, &encode_slice(&self.list, spec)).unwrap();
        self.format.specs.iter().map(load).collect()
    }

    fn create_table(&self) -> Arc<VersionSlices> {
        let label = VersionLabel::new(self.manifest.clone());
        VersionSlices::create_table(self.format.clone(), label, self.load_slices())
    }

    fn derive_version(&self, parent: &VersionSlices, diff: &TableDiff) -> Result<Arc<VersionSlices>, TableError> {
        parent.derive_version(self.manifest.clone(), &self.throttle, |slice_index, patches| {
            *patches = vec![encode_slice_patch(diff, &self.format.specs[slice_index])];
            Ok(None)
        })
    }

    fn expand_version(&self, parent: &VersionSlices, parts: &[&[u8]]) -> Result<Arc<VersionSlices>, TableError> {
        let object = crate::SliceObject { manifest: self.manifest.clone(), parts: parts.to_vec() };
        crate::worker::expansion::expand_version(parent, object, &self.throttle)
    }

    fn save_slice(&self, table: &Table, index: usize) -> std::io::Result<()> {
        self.files.save_slice_part(&table.get_base().manifest.unwrap(), index, &compress_slice(table, index))
    }

    fn save_table(&self, table: &Table) {
        (0..table.slices.len()).for_each(|index| self.save_slice(table, index).unwrap());
    }

    /// Publishes a version, rebases the table of `parent` to it and saves its patches.
    fn append_version(&mut self, parent: &VersionSlices) -> Arc<VersionSlices> {
        let diff = self.publish_version(20);
        let version = self.derive_version(parent, &diff).unwrap();
        self.files
            .save_patches(StoredTable::new(parent.id), &self.manifest, &version.rebase_table(true).unwrap())
            .unwrap();
        version
    }

    fn assert_files_hold_list(&self) {
        let (version, _) = self.files.load_table().table.unwrap();
        assert_eq!(version.id, self.manifest.compute_id());
        for (index, spec) in self.format.specs.iter().enumerate() {
            assert!(version.table.read_slice(index).encode() == encode_slice(&self.list, spec), "index={index}");
        }
    }
}

/// Returns a diff that flips one bit of the row (`level` 0) or node `index` of sub-table 1.
fn create_bit_flip(level: u32, index: u32) -> TableDiff {
    let mut diff = TableDiff::default();
    match level {
        0 => diff.rows.push(RowDiff {
            subtable: 1,
            index,
            difference: std::array::from_fn(|i| u8::from(i == ROW_SIZE - 1)),
        }),
        _ => diff.nodes.push(NodeDiff {
            subtable: 1,
            level,
            index,
            difference: std::array::from_fn(|i| u8::from(i == 7)),
        }),
    }
    diff
}

#[test]
fn every_version_stays_exact_while_another_thread_rebases_its_table() {
    for (is_pool, addition_counts) in [(true, [1, 0, 300]), (false, [1, 0, 300]), (true, [2500, 0, 2500])] {
        let mut fixture = Fixture::new(is_pool);
        let (mut versions, mut copies) = (vec![fixture.create_table()], vec![fixture.load_slices()]);
        for addition_count in addition_counts {
            let diff = fixture.publish_version(addition_count);
            versions.push(fixture.derive_version(versions.last().unwrap(), &diff).unwrap());
            copies.push(fixture.load_slices());
            versions[versions.len() / 2].rebase_table(true).unwrap();
        }
        let (scanner, coding) = (Scanner::new(1, || ()), fixture.format.specs[0].coding());
        let mut keys = vec![0; 3 * get_key_size(coding.geometry().row_count())];
        fixture.random.fill_bytes(&mut keys);
        let assert_exact = |slice_index: usize| {
            let mut answers = vec![vec![0; 3 * coding.slice_answer_size()]; versions.len()];
            let runs = versions.iter().zip(&mut answers).map(|(version, answers)| KeyRun {
                version,
                slice_index,
                keys: &keys,
                answers: answers.chunks_mut(coding.slice_answer_size()).collect(),
            });
            scan_slices(&scanner, runs.collect());
            for ((version, slices), actual) in versions.iter().zip(&copies).zip(answers) {
                let mut expected = vec![0; actual.len()];
                scanner.scan(&slices[slice_index], &version.prg, &keys, &mut expected);
                assert!(actual == expected, "number={} slice_index={slice_index}", version.id.number);
            }
        };
        std::thread::scope(|scope| {
            let versions = &versions;
            let rebase = move |(round, &index): (usize, &usize)| {
                let (table, slice_indices) = (&versions[0].table, 0..versions[0].table.slices.len());
                slice_indices
                    .clone()
                    .for_each(|slice_index| versions[(index + 1) % 4].create_copy(slice_index).unwrap());
                versions[index].rebase_table(true).unwrap();
                slice_indices
                    .for_each(|slice_index| _ = table.take_copy_if(slice_index, |_| (round + slice_index) % 2 == 0));
            };
            let thread = scope.spawn(move || [3, 0, 2, 1, 3, 1].iter().cycle().take(24).enumerate().for_each(rebase));
            while !thread.is_finished() {
                (0..copies[0].len()).for_each(assert_exact);
            }
        });
        (0..copies[0].len()).for_each(assert_exact);
        assert_eq!(versions.iter().map(|version| version.get_difference().0.len()).collect::<Vec<_>>(), [1, 0, 1, 2]);
    }
}

#[test]
fn base_follows_the_median_client_and_frees_the_steps_behind_it() {
    let mut fixture = Fixture::new(true);
    let mut held = vec![fixture.create_table()];
    for addition_count in [2500, 1, 2500] {
        let diff = fixture.publish_version(addition_count);
        held.push(fixture.derive_version(held.last().unwrap(), &diff).unwrap());
    }
    let first_step = Arc::downgrade(&held[1].get_difference().0[0]);
    assert!(held[2..].iter().all(|version| version.get_difference().contains(&first_step.upgrade().unwrap())));
    let (executor, mut now) = (Arc::new(InlineExecutor), Time::default());
    let mut maintenance = Maintenance::new(
        FileWriter::new(fixture.files.clone(), Arc::default(), executor.clone()),
        create_throttle(),
        executor,
        1.0,
        now,
    );
    // Returns the base after three seconds with `key_counts` in each tick.
    let mut run_ticks = |held: &[Arc<VersionSlices>], key_counts: &[u64]| {
        for _ in 0..30 {
            now += Duration::from_millis(100);
            held.iter()
                .zip(key_counts)
                .for_each(|(version, &count)| _ = version.scanned_key_count.fetch_add(count, Ordering::Relaxed));
            assert!(maintenance.collect_result(now).is_none());
            maintenance.start_job(now, held, held, 0, false);
        }
        held[0].table.get_base().id.number
    };
    assert_eq!(run_ticks(&held, &[6000, 4000, 0, 0]), 1);
    assert_eq!(run_ticks(&held, &[4000, 2000, 1000, 3000]), 2);
    assert!(first_step.upgrade().is_some());
    held.remove(0);
    assert!(first_step.upgrade().is_none());
    assert_eq!(run_ticks(&held, &[0, 0, 10_000]), 4);
    held[0].table.verify_all_leaves().unwrap();
    fixture.assert_files_hold_list();
}

#[test]
fn distant_version_has_copies_within_the_limit_until_the_base_has_followed_its_last_clients() {
    let mut fixture = Fixture::new(true);
    let mut held = vec![fixture.create_table()];
    for addition_count in [2500, 2500, 2500, 1] {
        let diff = fixture.publish_version(addition_count);
        held.push(fixture.derive_version(held.last().unwrap(), &diff).unwrap());
    }
    let (table, executor, mut now) = (Arc::clone(&held[0].table), Arc::new(InlineExecutor), Time::default());
    let writer = FileWriter::new(fixture.files.clone(), Arc::default(), executor.clone());
    let mut maintenance = Maintenance::new(writer, create_throttle(), executor, 1.0, now);
    // Returns the base and the copies after five seconds with the keys of the first and the last version in each tick.
    let mut run_ticks = |key_counts: [u64; 2], copy_limit, is_transferring| {
        for _ in 0..50 {
            now += Duration::from_millis(100);
            for (index, count) in [0, 4].into_iter().zip(key_counts) {
                held[index].scanned_key_count.fetch_add(count, Ordering::Relaxed);
            }
            assert!(maintenance.collect_result(now).is_none());
            maintenance.start_job(now, &held, &held, copy_limit, is_transferring);
        }
        (table.get_base().id.number, (0..table.slices.len()).filter(|&index| table.has_copy(index)).count())
    };
    assert_eq!(run_ticks([10_000, 0], 3, true), (1, 0));
    held[4].has_copy_failed.store(true, Ordering::Relaxed);
    assert_eq!(run_ticks([10_000, 0], 3, false), (1, 0));
    held[4].has_copy_failed.store(false, Ordering::Relaxed);
    assert_eq!(run_ticks([10_000, 0], 3, false), (1, 3));
    let step_counts = held.iter().map(|version| version.find_nearer_copy(0).map(|(_, steps)| steps.0.len()));
    assert_eq!(Vec::from_iter(step_counts), [None, None, Some(2), Some(1), Some(0)]);
    assert_eq!(run_ticks([100, 10_000], 2, false), (1, 2));
    assert_eq!(run_ticks([0, 10_000], 2, false), (5, 0));
}

#[test]
fn only_stripes_of_a_pool_get_copies_and_only_beside_the_overlays() {
    let fixture = Fixture::new(true);
    assert_eq!(count_allowed_copies(&fixture.format, 0), 0);
    let layout = TableLayout { geometry: fixture.format.get_geometry(), stripe_count: 4 };
    let specs = crate::list_slice_specs(layout, &fixture.deployment.topologies[0].settings, 0).unwrap();
    let format = TableFormat { specs, ..fixture.format };
    let table_size = format.get_encoded_size();
    let counts = [0.4, 0.7, 1.2, 2.0].map(|share| count_allowed_copies(&format, (share * table_size as f64) as usize));
    assert_eq!(counts, [13, 8, 0, 0]);
    assert_eq!(count_allowed_copies(&TableFormat { has_whole_rows: false, ..format }, 0), 0);
}

#[test]
fn overlays_beyond_their_limit_stop_patches_until_clients_have_had_time_to_leave_the_oldest_version() {
    let (mut fixture, follow_time) = (Fixture::new(true), Duration::from_secs(150));
    let assignment = fixture.deployment.topologies[0].settings.get_assignment();
    let mut held = HeldVersions::new(Arc::new(InlineExecutor), assignment, follow_time);
    held.insert_version(Time(0), fixture.create_table());
    // A patch is an XOR, so the same one leads to and fro.
    let (mut other_roots, diff) = (fixture.manifest.roots, fixture.publish_version(2500));
    while held.has_room_for_patches() {
        held.insert_version(Time(0), fixture.derive_version(held.as_slice().last().unwrap(), &diff).unwrap());
        std::mem::swap(&mut fixture.manifest.roots, &mut other_roots);
        fixture.manifest.number += 1;
    }
    let (count, step_size) = (held.as_slice().len(), held.as_slice()[1].get_difference().0[0].memory_size);
    assert_eq!(count, get_overlay_size_limit(fixture.format.get_encoded_size()) / step_size + 2);
    let mut assigned = Vec::from_iter(held.as_slice().iter().map(|version| version.id));
    held.evict_version(Time(0) + follow_time, &assigned);
    assigned.push(fixture.manifest.compute_id());
    held.evict_version(Time(0) + follow_time / 2, &assigned);
    assert_eq!(held.as_slice().len(), count);
    (0..2).for_each(|_| held.evict_version(Time(0) + follow_time, &assigned));
    assert_eq!((held.as_slice()[0].id, held.has_room_for_patches()), (assigned[1], false));
    held.as_slice()[0].rebase_table(false).unwrap();
    assert!(held.has_room_for_patches());
    // A version that is not assigned goes at once.
    held.insert_version(Time(0), fixture.derive_version(held.as_slice().last().unwrap(), &diff).unwrap());
    held.evict_version(Time(0), &[VersionId { number: 100, ..VersionId::default() }]);
    assert_eq!(held.as_slice()[0].id, assigned[2]);
}

/// Releases until 0.3.0 wrote the patches of each version into the file, one after the other.
#[test]
fn patch_file_with_several_versions_loads() {
    let mut fixture = Fixture::new(true);
    let first = fixture.create_table();
    fixture.save_table(&first.table);
    let diffs = [20, 2500, 0].map(|addition_count| fixture.publish_version(addition_count));
    let patches = diffs.iter().flat_map(|diff| fixture.format.specs.iter().map(|spec| encode_slice_patch(diff, spec)));
    let object = SliceObject::encode_uncompressed(&fixture.manifest, patches);
    let parts = Vec::from_iter(SliceObject::decode(&object).unwrap().parts.into_iter().map(Vec::from));
    fixture.files.save_patches(StoredTable::new(first.id), &fixture.manifest, &parts).unwrap();
    fixture.assert_files_hold_list();
}

#[test]
fn only_large_updates_wait_for_a_scan_that_is_behind_and_at_most_half_a_second_for_each_slice() {
    for (addition_count, backlog_ms, expected_ms) in [(2500, 1000, 500), (2500, 100, 0), (20, 1000, 0)] {
        let mut fixture = Fixture::new(true);
        let (base, diff) = (fixture.create_table(), fixture.publish_version(addition_count));
        let expected = Duration::from_millis(expected_ms) * fixture.format.specs.len() as u32;
        fixture.throttle.record_backlog(Duration::from_millis(backlog_ms));
        let version = fixture.derive_version(&base, &diff).unwrap();
        assert_eq!(SLEEP_TIME.take(), expected, "addition_count={addition_count} backlog_ms={backlog_ms}");
        version.rebase_table(true).unwrap();
        version.table.verify_all_leaves().unwrap();
    }
}

#[test]
fn flipped_bit_at_any_level_fails_the_verification() {
    let fixture = Fixture::new(true);
    let (version, geometry) = (fixture.create_table(), fixture.list.geometry());
    for level in 0..=geometry.depth() {
        for index in [0, geometry.get_node_count(level) - 1] {
            version.table.corrupt_slices(&create_bit_flip(level, index));
            assert!(version.table.verify_all_leaves().is_err(), "level={level} index={index}");
            version.table.corrupt_slices(&create_bit_flip(level, index));
        }
    }
    version.table.verify_all_leaves().unwrap();
}

#[test]
fn patches_that_do_not_yield_the_roots_are_rejected() {
    let mut fixture = Fixture::new(true);
    let (base, diff) = (fixture.create_table(), fixture.publish_version(5));
    let mut wrong_diffs = vec![TableDiff::default(), diff.clone(), diff.clone(), diff.clone()];
    wrong_diffs[1].rows[0].difference[0] ^= 1;
    wrong_diffs[2].nodes[0].difference[0] ^= 1;
    wrong_diffs[3].nodes.pop();
    for wrong_diff in wrong_diffs {
        assert!(matches!(fixture.derive_version(&base, &wrong_diff), Err(TableError::Mismatch { .. })));
    }
    fixture.derive_version(&base, &diff).unwrap();
}

#[test]
fn cell_patches_yield_exact_slices_whichever_version_is_the_base() {
    let mut fixture = Fixture::new(true);
    // In a nearly full table, additions move records between all partitions.
    (0..12).for_each(|_| drop(fixture.publish_version(2500)));
    let mut versions = vec![fixture.create_table()];
    for addition_count in [1500, 0, 20, 1500, 1, 1500] {
        let diff = fixture.publish_version(addition_count);
        versions.push(fixture.expand_version(versions.last().unwrap(), &[&diff.cells]).unwrap());
        versions[versions.len() / 2 - 1].rebase_table(false).unwrap();
    }
    versions.last().unwrap().rebase_table(false).unwrap();
    for (index, spec) in fixture.format.specs.iter().enumerate() {
        assert!(versions[0].table.read_slice(index).encode() == encode_slice(&fixture.list, spec), "index={index}");
    }
}

#[test]
fn cell_patches_that_do_not_yield_the_roots_are_rejected() {
    let mut fixture = Fixture::new(true);
    let (base, cells) = (fixture.create_table(), fixture.publish_version(5).cells);
    for offset in 0..cells.len() {
        let mut wrong_cells = cells.clone();
        wrong_cells[offset] ^= 1;
        assert!(fixture.expand_version(&base, &[&wrong_cells]).is_err(), "offset={offset}");
        assert!(fixture.expand_version(&base, &[&cells[..offset]]).is_err(), "offset={offset}");
    }
    assert!(fixture.expand_version(&base, &[]).is_err() && fixture.expand_version(&base, &[&cells, &[]]).is_err());
    fixture.expand_version(&base, &[&cells]).unwrap();
    let coded = Fixture::new(false);
    assert!(matches!(coded.expand_version(&coded.create_table(), &[&[]]), Err(TableError::Malformed)));
}

#[test]
fn worker_withdraws_a_table_with_a_flipped_bit_within_the_scrub_period_and_reloads_it() {
    check_withdrawal_and_reload(Fixture::new(true), |row| create_bit_flip(0, row));
}

/// Worker 0 of a coded cell holds the first columns of sub-table 0.
fn create_coded_bit_flip(index: u32) -> TableDiff {
    let row = RowDiff { subtable: 0, index, difference: std::array::from_fn(|i| u8::from(i == 0)) };
    TableDiff { rows: vec![row], ..TableDiff::default() }
}

#[test]
fn coded_worker_withdraws_a_slice_with_a_flipped_bit_within_the_scrub_period_and_reloads_it() {
    check_withdrawal_and_reload(Fixture::new(false), create_coded_bit_flip);
}

#[test]
fn rebase_does_not_hide_a_flipped_bit_of_a_coded_slice() {
    let mut fixture = Fixture::new(false);
    let parent = fixture.create_table();
    let diff = fixture.publish_version(20);
    let version = fixture.derive_version(&parent, &diff).unwrap();
    parent.table.corrupt_slices(&create_coded_bit_flip(7));
    assert!(version.rebase_table(true).is_err());
}

fn check_withdrawal_and_reload(fixture: Fixture, create_fault: fn(u32) -> TableDiff) {
    fixture.save_table(&fixture.create_table().table);
    let (trust, id) = (Trust::new(&fixture.deployment.trust).unwrap(), fixture.manifest.compute_id());
    let (settings, mut now) = (&fixture.deployment.topologies[0].settings, Time::default());
    let writer = FileWriter::new(fixture.files.clone(), Arc::default(), Arc::new(InlineExecutor));
    let mut slices = SliceSet::new(writer, create_throttle(), Arc::new(InlineExecutor), &trust, settings, 0.5, now);
    let mut run_tick = |slices: &mut SliceSet| {
        now += Duration::from_millis(100);
        slices.handle_assignment(now, 0, SliceAssignment { live: vec![id], ..SliceAssignment::default() });
        slices.advance_transfers(now);
        slices.is_caught_up(now)
    };
    assert!((0..2500).all(|_| run_tick(&mut slices)));
    for (mismatch_count, row) in (1..).zip([0, 5119, 2500]) {
        slices.find_version(id.get_key()).unwrap().table.corrupt_slices(&create_fault(row));
        assert!((0..2402).any(|_| !run_tick(&mut slices)), "row={row}");
        assert_eq!((slices.table_mismatch_count, slices.get_held_keys()), (mismatch_count, vec![]));
        assert!(run_tick(&mut slices));
        slices.find_version(id.get_key()).unwrap().table.verify_all_leaves().unwrap();
    }
}

#[test]
fn damaged_patch_file_loses_only_the_later_versions_and_a_corrupt_base_is_rejected() {
    let mut fixture = Fixture::new(true);
    let first = fixture.create_table();
    fixture.save_table(&first.table);
    let second = fixture.append_version(&first);
    let third = fixture.append_version(&second);
    fixture.assert_files_hold_list();
    fixture.disk.write_file(fixture.disk.list_files().unwrap().last().unwrap(), &[b"damaged"]).unwrap();
    let result = fixture.files.load_table();
    assert_eq!((result.table.unwrap().0.id, result.error.is_some()), (second.id, true));
    // The checksums of these files are right.
    third.table.corrupt_slices(&create_bit_flip(0, 77));
    fixture.save_table(&third.table);
    let result = fixture.files.load_table();
    assert!(result.table.is_none() && result.error.unwrap().to_string().contains("Merkle root"));
}

#[test]
fn power_loss_at_any_point_of_a_save_leaves_a_complete_table() {
    let mut fixture = Fixture::new(true);
    let first = fixture.create_table();
    fixture.save_table(&first.table);
    let (second, image) = (fixture.append_version(&first), fixture.disk.get_image());
    for operation_count in 0.. {
        fixture.disk.restore_image(&image);
        fixture.disk.fail_after(Some(operation_count));
        let is_saved = (0..4).all(|index| fixture.save_slice(&second.table, index).is_ok());
        fixture.disk.fail_after(None);
        fixture.disk.lose_power(&mut fixture.random);
        fixture.assert_files_hold_list();
        if is_saved {
            return assert_eq!(fixture.disk.list_files().unwrap().len(), 4);
        }
    }
}

#[test]
fn slice_file_of_format_1_loads_and_takes_patches() {
    let mut fixture = Fixture::new(false);
    let (id, slice) = (fixture.manifest.compute_id(), encode_slice(&fixture.list, &fixture.format.specs[0]));
    let scope = Digest::compute(&encode(&(&fixture.deployment.trust, 2_usize, 1_usize, 1_usize, 0_usize)));
    let checksum: Digest = ByteArray(blake3::keyed_hash(&scope.0, &[&encode(&id)[..], &slice].concat()).into());
    fixture.disk.save_file("slice", &[b"blindlist slice file 1\n", &encode(&(id, checksum)), &slice]).unwrap();
    fixture.assert_files_hold_list();
    let second = fixture.append_version(&fixture.files.load_table().table.unwrap().0);
    fixture.assert_files_hold_list();
    fixture.save_table(&second.table);
    fixture.assert_files_hold_list();
    assert_eq!(fixture.disk.list_files().unwrap().len(), 1);
}
