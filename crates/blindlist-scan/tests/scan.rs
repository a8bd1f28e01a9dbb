//! Compares every backend with the reference evaluation, and tests the slice format and the decoder.

use std::collections::HashMap;

use blindlist_dpf::{Prg, evaluate_key, get_key_size};
use blindlist_scan::{
    Backend, BenchmarkError, BenchmarkOptions, Coding, DecodeError, Decoder, KeyRun, Overlay, Scanner, Slice,
    SliceSpec, encode_slice, encode_slice_patch, patch_encoded_slice, run_benchmark,
};
use blindlist_table::{Change, Geometry, Record, Table, TableDiff, ThreatType};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

const HEADER_SIZE: usize = 20;
const RECORDS_PER_LEAF: u64 = 7800;

fn create_config(cases: u32) -> ProptestConfig {
    ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 16,
        ..Default::default()
    }
}

fn draw_bytes(random: &mut ChaCha8Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

fn draw_record(random: &mut ChaCha8Rng) -> Record {
    let detail: String = draw_bytes(random, 200).iter().map(|byte| char::from(b'0' + byte % 64)).collect();
    Record::new(draw_bytes(random, 32).try_into().unwrap(), ThreatType::Phishing, &detail).unwrap()
}

fn build_table(random: &mut ChaCha8Rng, leaf_count: u64) -> Table {
    let geometry = Geometry::new(leaf_count * RECORDS_PER_LEAF).unwrap();
    Table::build(geometry, [7; 32], (0..leaf_count * 5000).map(|_| draw_record(random))).unwrap()
}

fn apply_changes(table: &mut Table, changes: Vec<Change>) -> TableDiff {
    let (delta, _) = table.compute_delta(changes, false).unwrap();
    table.apply_delta(&delta, &table.seed()).unwrap().into_diff().unwrap()
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// An encoded slice with random contents, which exercises every bit that a table could set.
fn draw_slice(random: &mut ChaCha8Rng, spec: &SliceSpec) -> Vec<u8> {
    // The header of a patch differs only in its magic.
    let mut encoded = [b"BLSL", &encode_empty_patch(spec)[4..HEADER_SIZE]].concat();
    encoded.resize(spec.encoded_size(), 0);
    random.fill_bytes(&mut encoded[HEADER_SIZE..]);
    encoded
}

/// Computes a slice answer from the definitions in `src/format.rs`.
fn compute_reference_answer(spec: &SliceSpec, encoded: &[u8], prg: &Prg, key: &[u8]) -> Vec<u8> {
    let (coding, geometry) = (spec.coding(), spec.coding().geometry());
    let get_first_row = |range: usize| (range * geometry.leaf_count() as usize / coding.range_count() * 1024) as u32;
    let range = spec.partition() % coding.range_count();
    let rows = get_first_row(range)..get_first_row(range + 1);
    let bits = evaluate_key(prg, geometry.row_count(), key);
    let (mut body, mut answer) = (&encoded[HEADER_SIZE..], Vec::new());
    for level in 0..=geometry.depth() {
        let width = if level == 0 { 1024usize } else { 32 }.div_ceil(coding.data_shard_count());
        let get_position = |row| (geometry.get_ancestor_index(row, level) - (rows.start >> level)) as usize;
        let mut selection = vec![0; get_position(rows.end - 1) + 1];
        rows.clone().for_each(|row| selection[get_position(row)] ^= bits[row as usize / 8] >> (row % 8) & 1);
        let values = body.split_off(..selection.len() * width).unwrap().chunks(width);
        let mut sum = vec![0; width];
        values.zip(selection).filter(|&(_, bit)| bit == 1).for_each(|(value, _)| xor_into(&mut sum, value));
        answer.extend(sum);
    }
    assert!(body.is_empty());
    answer
}

fn scan_keys(scanner: &Scanner, slice: &Slice, prg: &Prg, keys: &[u8]) -> Vec<u8> {
    let coding = slice.spec().coding();
    let mut answers = vec![0xa5; keys.len() / get_key_size(coding.geometry().row_count()) * coding.slice_answer_size()];
    scanner.scan(slice, prg, keys, &mut answers);
    answers
}

fn check_backends(seed: u64, spec: SliceSpec, key_count: usize, thread_count: usize) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let encoded = draw_slice(&mut random, &spec);
    let prg = Prg::derive(&draw_bytes(&mut random, 32).try_into().unwrap());
    let key_size = get_key_size(spec.coding().geometry().row_count());
    let keys = draw_bytes(&mut random, key_count * key_size);
    let expected: Vec<u8> =
        keys.chunks(key_size).flat_map(|key| compute_reference_answer(&spec, &encoded, &prg, key)).collect();
    let scanner = Scanner::new(thread_count, || {});
    for backend in Backend::list_supported() {
        let slice = Slice::load(backend, spec, &encoded).unwrap();
        assert!(
            scan_keys(&scanner, &slice, &prg, &keys) == expected,
            "backend={backend} key_count={key_count} {spec:?}"
        );
        assert!(slice.encode() == encoded, "backend={backend} {spec:?}");
        let mut streamed = Vec::new();
        Slice::read_encoded(backend, spec, &encoded[..]).unwrap().write_encoded(&mut streamed).unwrap();
        assert!(streamed == encoded && slice.has_consistent_copies(), "backend={backend} {spec:?}");
    }
}

fn encode_empty_patch(spec: &SliceSpec) -> Vec<u8> {
    encode_slice_patch(&TableDiff { stripes: vec![Default::default(); 4], ..Default::default() }, spec)
}

/// A patch that changes about one in `period` values of each level, each in a random range of its bytes.
fn draw_patch(random: &mut ChaCha8Rng, spec: &SliceSpec, period: u32) -> Vec<u8> {
    let mut patch = encode_empty_patch(spec)[..HEADER_SIZE].to_vec();
    for level in spec.levels() {
        let width = spec.coding().get_width(level);
        let indices: Vec<usize> =
            spec.get_index_range(level).filter(|_| random.next_u32().is_multiple_of(period)).collect();
        patch.extend((indices.len() as u32).to_le_bytes());
        patch.extend(indices.iter().flat_map(|&index| (index as u32).to_le_bytes()));
        for _ in indices {
            let bounds = [(); 2].map(|()| random.next_u32() as usize % (width + 1));
            let mut difference = vec![0; width];
            random.fill_bytes(&mut difference[bounds[0].min(bounds[1])..bounds[0].max(bounds[1])]);
            patch.extend(difference);
        }
    }
    patch
}

/// Each run is a key count and the periods of its patches. The first patch of the first run also applies to the others.
fn check_runs(seed: u64, spec: SliceSpec, runs: &[(usize, Vec<u32>)], thread_count: usize) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let encoded = draw_slice(&mut random, &spec);
    let key_size = get_key_size(spec.coding().geometry().row_count());
    let prgs: Vec<Prg> = (0..runs.len()).map(|index| Prg::derive(&[index as u8; 32])).collect();
    let keys: Vec<Vec<u8>> = runs.iter().map(|(key_count, _)| draw_bytes(&mut random, key_count * key_size)).collect();
    let mut draw_patches =
        |periods: &[u32]| periods.iter().map(|&period| draw_patch(&mut random, &spec, period)).collect();
    let patches: Vec<Vec<Vec<u8>>> = runs.iter().map(|(_, periods)| draw_patches(periods)).collect();
    let patches: Vec<Vec<&[u8]>> =
        patches.iter().map(|own| own.iter().chain(patches[0].first()).map(Vec::as_slice).collect()).collect();
    let scanner = Scanner::new(thread_count, || {});
    for backend in Backend::list_supported() {
        let slice = Slice::load(backend, spec, &encoded).unwrap();
        // One for each patch, so all runs share the first. The first run lists it twice.
        let create_overlay = |&patch: &&[u8]| (patch.as_ptr(), Overlay::new(backend, spec, &[patch]).unwrap());
        let patch_overlays = HashMap::<_, _>::from_iter(patches.iter().flatten().map(create_overlay));
        let (mut expected, mut overlays, mut patched_slices) = (Vec::new(), Vec::new(), Vec::new());
        for ((prg, keys), patches) in prgs.iter().zip(&keys).zip(&patches) {
            let mut patched_encoded = encoded.clone();
            patches.iter().for_each(|patch| patch_encoded_slice(&spec, &mut patched_encoded, patch).unwrap());
            let patched = slice.with_patches(patches).unwrap();
            assert!(patched.encode() == patched_encoded && patched.has_consistent_copies(), "backend={backend}");
            expected.push(scan_keys(&scanner, &patched, prg, keys));
            let overlay = Overlay::new(backend, spec, patches).unwrap();
            let [old_rows, new_rows] =
                [&encoded, &patched_encoded].map(|bytes| bytes[HEADER_SIZE..].chunks(spec.coding().get_width(0)));
            let row_pairs = old_rows.zip(new_rows).take(spec.get_index_range(0).len());
            assert_eq!(overlay.count_rows(), row_pairs.filter(|(old, new)| old != new).count());
            overlays.push((!patches.is_empty()).then_some(overlay));
            patched_slices.push(patched);
        }
        // The runs from `shared_count` on have slices of their own instead of overlays.
        for (shared_count, has_patch_overlays) in [(runs.len(), false), (runs.len(), true), (1, false)] {
            let mut answers: Vec<Vec<u8>> = expected.iter().map(|answers| vec![0xa5; answers.len()]).collect();
            let mut key_runs: Vec<KeyRun> = (answers.iter_mut().enumerate())
                .map(|(index, answers)| KeyRun {
                    slice: if index < shared_count { &slice } else { &patched_slices[index] },
                    prg: &prgs[index],
                    overlays: match has_patch_overlays {
                        true => patches[index].iter().map(|patch| &patch_overlays[&patch.as_ptr()]).collect(),
                        false => overlays[index].iter().filter(|_| index < shared_count).collect(),
                    },
                    keys: &keys[index],
                    answers: answers.chunks_mut(spec.coding().slice_answer_size()).collect(),
                })
                .collect();
            scanner.scan_runs(&mut key_runs);
            answers.iter_mut().flatten().for_each(|byte| *byte ^= 0xa5);
            let case = format!("shared_count={shared_count} has_patch_overlays={has_patch_overlays}");
            assert!(answers == expected, "backend={backend} runs={runs:?} {case} {spec:?}");
        }
    }
}

fn choose_run() -> impl Strategy<Value = (usize, Vec<u32>)> {
    let periods = prop::collection::vec(prop::sample::select(vec![1, 2, 7, 200, 5000]), 0..=2);
    (prop_oneof![0..=3usize, 30..=140usize, 250..=450usize], periods)
}

fn choose_coding(max_leaf_count: u64) -> impl Strategy<Value = Coding> {
    let data_shard_count = prop_oneof![prop::sample::select(vec![1, 2, 8, 13]), 1..=58usize];
    (1..=max_leaf_count, data_shard_count, 0..=6usize, 1..=3usize).prop_map(
        |(leaf_count, data, parity, range_count)| {
            let geometry = Geometry::new(leaf_count * RECORDS_PER_LEAF).unwrap();
            Coding::new(geometry, data, parity, range_count.min(leaf_count as usize)).unwrap()
        },
    )
}

fn choose_spec(max_leaf_count: u64) -> impl Strategy<Value = SliceSpec> {
    (choose_coding(max_leaf_count), any::<prop::sample::Index>())
        .prop_map(|(coding, index)| coding.get_slice_spec(index.index(coding.worker_count())))
}

/// Returns the concatenated answers of the shards of `partition` to `key`.
fn scan_partition(table: &Table, coding: Coding, partition: usize, key: &[u8]) -> Vec<u8> {
    let scan_shard = |shard| {
        let spec = coding.get_slice_spec(partition * coding.shard_count() + shard);
        let slice = Slice::load(Backend::detect(), spec, &encode_slice(table, &spec)).unwrap();
        scan_keys(&Scanner::new(1, || {}), &slice, &Prg::derive(&[0; 32]), key)
    };
    (0..coding.shard_count()).flat_map(scan_shard).collect()
}

/// Returns a mask of `count` random members of the mask `candidates`.
fn draw_subset(random: &mut ChaCha8Rng, candidates: u64, count: usize) -> u64 {
    let mut subset = 0u64;
    while (subset.count_ones() as usize) < count {
        subset |= candidates & 1 << (random.next_u32() % 64);
    }
    subset
}

/// Reads random ranges of every level, and the whole patch, back from the overlays of patches with `periods`.
fn check_overlay_reads(seed: u64, spec: SliceSpec, periods: &[u32]) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let encoded = draw_slice(&mut random, &spec);
    let patches = Vec::from_iter(periods.iter().map(|&period| draw_patch(&mut random, &spec, period)));
    for backend in Backend::list_supported() {
        let slice = Slice::load(backend, spec, &encoded).unwrap();
        let patched = slice.with_patches(&Vec::from_iter(patches.iter().map(Vec::as_slice))).unwrap();
        let overlays = Vec::from_iter(patches.iter().map(|patch| Overlay::new(backend, spec, &[patch]).unwrap()));
        for level in spec.levels() {
            let indices = spec.get_index_range(level);
            let bounds = [(); 2].map(|()| indices.start + random.next_u32() as usize % indices.len());
            let (first_index, count) = (bounds[0].min(bounds[1]), bounds[0].abs_diff(bounds[1]) + 1);
            let [mut actual, expected] = [&slice, &patched].map(|slice| {
                let mut values = vec![0; count * spec.coding().get_width(level)];
                slice.read_values(level, first_index, &mut values);
                values
            });
            let width = spec.coding().get_width(level);
            for (index, expected) in (first_index..).zip(expected.chunks(width)).take(64) {
                let offset = [0, random.next_u32() as usize % width][index % 2];
                let mut value = vec![0; width - offset];
                slice.read_value(level, index, offset, &mut value);
                overlays.iter().for_each(|overlay| overlay.xor_value(level, index, offset, &mut value));
                assert!(value == expected[offset..], "backend={backend} level={level} index={index} offset={offset}");
            }
            overlays.iter().for_each(|overlay| _ = overlay.xor_values(level, first_index, &mut actual));
            assert!(actual == expected, "backend={backend} level={level} first_index={first_index} count={count}");
        }
        let mut patch = vec![1];
        blindlist_scan::encode_overlay_patch(&spec, &Vec::from_iter(&overlays), &mut patch);
        assert!(slice.with_patch(&patch).unwrap().encode() == patched.encode(), "backend={backend}");
    }
}

proptest! {
    #![proptest_config(create_config(40))]

    #[test]
    fn overlays_yield_the_differences_of_their_patches(
        seed: u64,
        spec in choose_spec(11),
        stripe_count in prop::sample::select(vec![1, 4]),
        (_, periods) in choose_run(),
    ) {
        let coding = spec.coding().with_stripe(blindlist_table::Stripe::new(stripe_count, 1));
        check_overlay_reads(seed, coding.get_slice_spec(spec.worker_index()), &periods);
    }

    #[test]
    fn every_backend_matches_the_reference(
        seed: u64,
        spec in choose_spec(11),
        key_count in prop_oneof![0..=9usize, 30..=200usize, 450..=1200usize],
        thread_count in 1..=3usize,
    ) {
        check_backends(seed, spec, key_count, thread_count);
    }

    #[test]
    fn runs_with_overlays_match_patched_slices(
        seed: u64,
        spec in choose_spec(11),
        runs in prop::collection::vec(choose_run(), 0..=4),
        thread_count in 1..=3usize,
    ) {
        check_runs(seed, spec, &runs, thread_count);
    }

    #[test]
    fn any_range_of_values_can_be_read(seed: u64, spec in choose_spec(5)) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let encoded = draw_slice(&mut random, &spec);
        let slice = Slice::load(Backend::detect(), spec, &encoded).unwrap();
        let mut body = &encoded[HEADER_SIZE..];
        for level in spec.levels() {
            let (indices, width) = (spec.get_index_range(level), spec.coding().get_width(level));
            let values = body.split_off(..indices.len() * width).unwrap();
            let start = random.next_u32() as usize % indices.len();
            let mut actual = vec![0xa5; random.next_u32() as usize % (indices.len() - start + 1) * width];
            slice.read_values(level, indices.start + start, &mut actual);
            prop_assert!(values[start * width..].starts_with(&actual), "level={}", level);
        }
    }

    #[test]
    fn patch_converts_between_versions_in_both_directions(seed: u64, spec in choose_spec(5), change_count in 0..40usize) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut table = build_table(&mut random, spec.coding().geometry().leaf_count().into());
        let old_encoded = encode_slice(&table, &spec);
        let mut changes: Vec<Change> = table.iter_records().take(change_count).map(|record| Change::Delete(record.hash())).collect();
        changes.extend((0..change_count).map(|_| Change::Upsert(draw_record(&mut random))));
        let patch = encode_slice_patch(&apply_changes(&mut table, changes), &spec);
        prop_assert!(patch.len() <= spec.max_patch_size());
        let new_encoded = encode_slice(&table, &spec);
        let mut reverted = new_encoded.clone();
        patch_encoded_slice(&spec, &mut reverted, &patch).unwrap();
        prop_assert!(reverted == old_encoded);
        let (scanner, prg) = (Scanner::new(1, || {}), Prg::derive(&[0; 32]));
        let keys = draw_bytes(&mut random, 8 * get_key_size(table.geometry().row_count()));
        for backend in Backend::list_supported() {
            let patched = Slice::load(backend, spec, &old_encoded).unwrap().with_patch(&patch).unwrap();
            prop_assert!(patched.encode() == new_encoded);
            prop_assert!(patched.with_patches(&[&patch[..]; 3]).unwrap().encode() == old_encoded);
            // `encode` reads one copy of each upper node; a scan reads all of them.
            let loaded = Slice::load(backend, spec, &new_encoded).unwrap();
            prop_assert!(scan_keys(&scanner, &patched, &prg, &keys) == scan_keys(&scanner, &loaded, &prg, &keys));
        }
    }

    #[test]
    fn decoder_corrects_or_detects_wrong_shards(seed: u64, coding in choose_coding(2)) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let table = build_table(&mut random, coding.geometry().leaf_count().into());
        let key = draw_bytes(&mut random, get_key_size(table.geometry().row_count()));
        let uncoded = Coding::new(table.geometry(), 1, 0, coding.range_count()).unwrap();
        let expected = scan_partition(&table, uncoded, 1, &key);
        let correct_answers = scan_partition(&table, coding, 1, &key);
        let (mut decoder, answer_size) = (Decoder::new(coding), coding.slice_answer_size());
        let all_shards = u64::MAX >> (64 - coding.shard_count());
        for _ in 0..300 {
            let spare_count = random.next_u32() as usize % (coding.parity_shard_count() + 1);
            let wrong_count = random.next_u32() as usize % (spare_count.div_ceil(2) + 1);
            let present = draw_subset(&mut random, all_shards, coding.data_shard_count() + spare_count);
            let wrong = draw_subset(&mut random, present, wrong_count);
            let mut answers = correct_answers.clone();
            for (shard, answer) in answers.chunks_mut(answer_size).enumerate() {
                if present >> shard & 1 == 0 || wrong >> shard & 1 == 1 && random.next_u32() % 2 == 0 {
                    random.fill_bytes(answer);
                } else if wrong >> shard & 1 == 1 {
                    answer[random.next_u32() as usize % answer_size] ^= 1 << (random.next_u32() % 8);
                }
            }
            let mut output = expected.clone();
            let result = decoder.decode(&answers, present, &mut output);
            if wrong_count <= spare_count / 2 {
                prop_assert_eq!(result.map(|decoded| decoded.faulty_shards), Ok(wrong));
                prop_assert!(output.iter().all(|&byte| byte == 0));
            } else {
                prop_assert_eq!(result, Err(DecodeError::Inconsistent));
                prop_assert!(output == expected);
            }
        }
        let too_few = draw_subset(&mut random, all_shards, coding.data_shard_count() - 1) | !all_shards;
        prop_assert_eq!(decoder.decode(&correct_answers, too_few, &mut vec![0; expected.len()]), Err(DecodeError::TooFewShards));
    }
}

/// Covers partial tiles, an odd number of panels, padded key vectors, overlays, and working memory of earlier scans.
#[test]
fn two_strassen_levels_match_the_plain_product() {
    let (mut random, prg) = (ChaCha8Rng::seed_from_u64(1), Prg::derive(&[0; 32]));
    for (leaf_count, data_shard_count, key_count, thread_count) in
        [(19, 1, 1536, 1), (18, 3, 1470, 1), (17, 2, 1250, 1), (33, 4, 3000, 2)]
    {
        let geometry = Geometry::new(leaf_count * RECORDS_PER_LEAF).unwrap();
        let spec = Coding::new(geometry, data_shard_count, 0, 1).unwrap().get_slice_spec(0);
        let (encoded, patch) = (draw_slice(&mut random, &spec), draw_patch(&mut random, &spec, 200));
        let (scanner, key_size) = (Scanner::new(thread_count, || {}), get_key_size(geometry.row_count()));
        let keys = draw_bytes(&mut random, key_count * key_size);
        for backend in Backend::list_supported().into_iter().filter(|&backend| backend != Backend::Portable) {
            let slice = Slice::load(backend, spec, &encoded).unwrap();
            let (patched, overlay) =
                (slice.with_patch(&patch).unwrap(), Overlay::new(backend, spec, &[&patch]).unwrap());
            let expected: Vec<u8> =
                keys.chunks(256 * key_size).flat_map(|keys| scan_keys(&scanner, &patched, &prg, keys)).collect();
            let mut actual = vec![0; expected.len()];
            let answers = actual.chunks_mut(spec.coding().slice_answer_size()).collect();
            let run = KeyRun { slice: &slice, prg: &prg, overlays: vec![&overlay], keys: &keys, answers };
            scanner.scan_runs(&mut [run]);
            assert!(actual == expected, "backend={backend} key_count={key_count} {spec:?}");
        }
    }
}

/// The levels above a leaf are multiplied for 512 leaves at a time.
#[test]
fn upper_levels_of_many_wide_leaves_match_the_reference() {
    let geometry = Geometry::new(523 * RECORDS_PER_LEAF).unwrap();
    let spec = Coding::new(geometry, 4, 0, 1).unwrap().get_slice_spec(0);
    let (mut random, prg) = (ChaCha8Rng::seed_from_u64(1), Prg::derive(&[0; 32]));
    let (encoded, key) = (draw_slice(&mut random, &spec), draw_bytes(&mut random, get_key_size(geometry.row_count())));
    let slice = Slice::load(Backend::detect(), spec, &encoded).unwrap();
    let expected = compute_reference_answer(&spec, &encoded, &prg, &key);
    assert!(scan_keys(&Scanner::new(1, || {}), &slice, &prg, &key) == expected);
}

/// Covers more threads than leaves, more blocks than threads, and blocks with unequal numbers of threads.
#[test]
fn answers_do_not_depend_on_the_thread_count() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (prg, single_thread) = (Prg::derive(&[0; 32]), Scanner::new(1, || {}));
    let scanners = [2, 3, 7, 32].map(|thread_count| Scanner::new(thread_count, || {}));
    for (leaf_count, key_count) in [(1, 2100), (5, 65), (20, 5000), (100, 300)] {
        let geometry = Geometry::new(leaf_count * RECORDS_PER_LEAF).unwrap();
        let spec = Coding::new(geometry, 13, 0, 1).unwrap().get_slice_spec(0);
        let slice = Slice::load(Backend::detect(), spec, &draw_slice(&mut random, &spec)).unwrap();
        let keys = draw_bytes(&mut random, key_count * get_key_size(geometry.row_count()));
        let expected = scan_keys(&single_thread, &slice, &prg, &keys);
        for scanner in &scanners {
            assert!(
                scan_keys(scanner, &slice, &prg, &keys) == expected,
                "leaf_count={leaf_count} key_count={key_count} thread_count={}",
                scanner.thread_count()
            );
        }
    }
}

/// Covers Strassen's algorithm with odd numbers of key vectors, partial tiles, a tail of rows, and reused scratch memory.
#[test]
fn large_batches_match_the_reference() {
    let geometry = Geometry::new(7 * RECORDS_PER_LEAF).unwrap();
    for (data_shard_count, key_count, thread_count) in
        [(1, 4000, 1), (1, 513, 1), (3, 481, 2), (3, 3500, 1), (4, 2040, 1), (2, 5100, 2), (13, 2100, 3)]
    {
        let spec = Coding::new(geometry, data_shard_count, 0, 1).unwrap().get_slice_spec(0);
        check_backends(1, spec, key_count, thread_count);
    }
}

/// Covers enough leaves that the top segment and sparse overlays are multiplied before the end of the scan.
#[test]
fn long_scans_match_the_reference() {
    let geometry = Geometry::new(71 * RECORDS_PER_LEAF).unwrap();
    for (data_shard_count, key_count) in [(3, 520), (13, 70)] {
        let spec = Coding::new(geometry, data_shard_count, 0, 1).unwrap().get_slice_spec(0);
        check_backends(1, spec, key_count, 1);
        check_runs(1, spec, &[(key_count, vec![200]), (3, vec![50])], 1);
    }
}

#[test]
fn large_runs_with_overlays_match_patched_slices() {
    let spec = Coding::new(Geometry::new(37 * RECORDS_PER_LEAF).unwrap(), 1, 0, 2).unwrap().get_slice_spec(3);
    check_runs(1, spec, &[(1500, vec![]), (1900, vec![200]), (70, vec![200, 6]), (700, vec![])], 2);
}

#[test]
fn large_runs_of_a_stripe_match_patched_slices() {
    let coding = Coding::new(Geometry::new(37 * RECORDS_PER_LEAF).unwrap(), 1, 0, 2).unwrap();
    let spec = coding.with_stripe(blindlist_table::Stripe::new(4, 2)).get_slice_spec(3);
    check_runs(2, spec, &[(1500, vec![]), (1900, vec![200]), (70, vec![200, 6]), (700, vec![])], 2);
    check_runs(3, spec, &[(1, vec![]), (600, vec![6])], 1);
    // One thread has enough leaves for two levels of Strassen's algorithm.
    check_runs(4, spec, &[(900, vec![6]), (600, vec![6]), (36, vec![6, 5000])], 1);
}

/// Covers vectors with many versions, with and without dense nodes, and every position of a half pair in a register tile.
#[test]
fn versions_that_share_vectors_match_patched_slices() {
    let coding = Coding::new(Geometry::new(5 * RECORDS_PER_LEAF).unwrap(), 1, 0, 1).unwrap();
    let spec = coding.with_stripe(blindlist_table::Stripe::new(4, 1)).get_slice_spec(1);
    for key_count in [430, 560, 680, 810] {
        let runs =
            [(1, vec![]), (3, vec![2]), (key_count, vec![7, 200]), (1, vec![7, 2]), (9, vec![5000]), (2, vec![])];
        check_runs(1, spec, &runs, 1);
    }
}

#[test]
fn lookups_verify_against_the_merkle_roots() {
    for backend in Backend::list_supported() {
        let codings = [(1, 0, 1, 0), (13, 3, 2, 0), (2, 1, 5, 0), (1, 0, 2, 300), (13, 3, 1, 20)];
        for ((data_shard_count, parity_shard_count, range_count, change_count), stripe_count) in
            codings.into_iter().flat_map(|coding| [(coding, 1), (coding, 4)])
        {
            let options = BenchmarkOptions {
                data_shard_count,
                parity_shard_count,
                range_count,
                change_count,
                stripe_count,
                min_duration: Default::default(),
            };
            let report = run_benchmark(5 * RECORDS_PER_LEAF, 71, 2, backend, options).unwrap();
            assert_eq!(report.verified_lookups, 71);
        }
    }
}

#[test]
fn malformed_slices_and_patches_are_rejected() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut table = build_table(&mut random, 2);
    let coding = Coding::new(table.geometry(), 13, 3, 2).unwrap();
    let spec = coding.get_slice_spec(15);
    let encoded = encode_slice(&table, &spec);
    let load = |bytes: &[u8]| Slice::load(Backend::Portable, spec, bytes);
    assert!(
        load(&[]).is_err()
            && load(&encoded[..encoded.len() - 1]).is_err()
            && load(&[&encoded[..], &[0]].concat()).is_err()
    );
    assert!(load(&encode_slice(&table, &coding.get_slice_spec(14))).is_err());

    let mut slice = load(&encoded).unwrap();
    let changes: Vec<Change> = (0..20).map(|_| Change::Upsert(draw_record(&mut random))).collect();
    let patch = encode_slice_patch(&apply_changes(&mut table, changes), &spec);
    assert!(slice.with_patch(&patch).is_ok() && slice.with_patch(&[&patch[..], &[0]].concat()).is_err());
    for length in 0..patch.len() {
        assert!(slice.with_patch(&patch[..length]).is_err(), "length={length}");
        let mut corrupted = patch.clone();
        corrupted[length] ^= 0x84;
        assert!(slice.with_patch(&corrupted).is_err() || length >= HEADER_SIZE + 4, "offset={length}");
    }
    let mut outside_range = patch.clone();
    outside_range[HEADER_SIZE + 4..][..4].copy_from_slice(&1024u32.to_le_bytes());
    assert!(slice.with_patch(&outside_range).is_err());
    assert!(Overlay::new(Backend::Portable, spec, &[&patch, &outside_range]).is_err());
    assert!(slice.apply_patches(&[&patch, &outside_range]).is_err() && slice.encode() == encoded);
    assert!(Slice::read_encoded(Backend::Portable, spec, &encoded[..encoded.len() - 1]).is_err());
    assert!(Slice::read_encoded(Backend::Portable, coding.get_slice_spec(14), &encoded[..]).is_err());
}

#[test]
fn invalid_parameters_are_rejected() {
    let geometry = Geometry::new(2 * RECORDS_PER_LEAF).unwrap();
    for (data, parity, range_count) in [(0, 1, 1), (60, 5, 1), (1, usize::MAX, 1), (1, 0, 0), (1, 0, 3)] {
        assert!(Coding::new(geometry, data, parity, range_count).is_err(), "{data}+{parity} range_count={range_count}");
    }
    for change_count in [4000, 5001] {
        let result =
            run_benchmark(5000, 1, 1, Backend::Portable, BenchmarkOptions { change_count, ..Default::default() });
        assert!(matches!(result, Err(BenchmarkError::ChangeCount(_))), "change_count={change_count}");
    }
    assert!("sse".parse::<Backend>().is_err());
}

#[test]
fn every_backend_has_a_name_and_each_untested_one_is_reported() {
    for &backend in Backend::ALL {
        assert_eq!(backend.to_string().parse(), Ok(backend));
        if !backend.is_supported() {
            // The test harness captures `eprintln!`, but not a direct write.
            let line = format!("SKIPPED: the scan tests of backend {backend}: this CPU lacks its instructions\n");
            std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).unwrap();
        }
    }
}
