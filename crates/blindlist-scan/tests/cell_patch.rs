//! Compares the expansion of cell patches with the XOR patches of the table's diffs.

use blindlist_scan::{
    Backend, Coding, PatchExpander, PatchedSlice, Slice, encode_slice, encode_slice_patch, patch_encoded_slice,
};
use blindlist_table::{
    BOTH_STRIPE_COUNTS, CellPatch, Change, Geometry, MAX_DETAIL_SIZE, Node, Record, Stripe, Table, TableDiff,
    ThreatType,
};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

/// Gives each sub-table five leaves, so that the ranges differ in length and the tree has padding.
const MAX_RECORDS: u64 = 39_000;

fn draw_record(random: &mut ChaCha8Rng, hash: Option<[u8; 32]>) -> Record {
    let mut bytes = [0; 32 + MAX_DETAIL_SIZE];
    random.fill_bytes(&mut bytes);
    let (new_hash, detail) = bytes.split_first_chunk().unwrap();
    let detail = detail[..random.next_u32() as usize % (MAX_DETAIL_SIZE + 1)].iter();
    let detail: String = detail.map(|byte| char::from(b'0' + byte % 64)).collect();
    Record::new(hash.unwrap_or(*new_hash), ThreatType::Phishing, &detail).unwrap()
}

/// Returns a table that is so full that most additions move records.
fn build_table(random: &mut ChaCha8Rng) -> Table {
    let records = (0..MAX_RECORDS * 95 / 100).map(|_| draw_record(random, None));
    Table::build(Geometry::new(MAX_RECORDS).unwrap(), [7; 32], records).unwrap().with_stripes(BOTH_STRIPE_COUNTS)
}

/// Adds `count` records, and replaces and removes half as many.
fn change_records(random: &mut ChaCha8Rng, table: &mut Table, count: usize) -> TableDiff {
    let hashes = Vec::from_iter(table.iter_records().map(|record| record.hash()));
    let mut changes = Vec::new();
    for index in 0..count {
        let hash = hashes[random.next_u32() as usize % hashes.len()];
        changes.push(Change::Upsert(draw_record(random, None)));
        changes.push(if index % 2 == 0 {
            Change::Upsert(draw_record(random, Some(hash)))
        } else {
            Change::Delete(hash)
        });
    }
    let (delta, _) = table.compute_delta(changes, false).unwrap();
    table.apply_delta(&delta, &table.seed()).unwrap().into_diff().unwrap()
}

fn load_slices(backend: Backend, table: &Table, stripe: Stripe, range_count: usize) -> Vec<Slice> {
    let coding = Coding::new(table.geometry(), 1, 0, range_count).unwrap().with_stripe(stripe);
    let specs = (0..coding.worker_count()).map(|index| coding.get_slice_spec(index));
    specs.map(|spec| Slice::load(backend, spec, &encode_slice(table, &spec)).unwrap()).collect()
}

fn expand_slices(slices: &[Slice], cells: &[u8]) -> Vec<Option<(Vec<u8>, Node)>> {
    let mut expander = PatchExpander::new(CellPatch::decode(slices[0].spec().coding().geometry(), cells).unwrap());
    let partitions = Vec::from_iter(slices.iter().map(|slice| PatchedSlice { slice, overlays: Vec::new() }));
    let expand_slice = |slice: &Slice| {
        let mut patch = Vec::new();
        let root = expander.expand_slice(&slice.spec(), &partitions, &mut patch);
        root.map(|root| (patch, root))
    };
    slices.iter().map(expand_slice).collect()
}

#[test]
fn expansion_equals_the_xor_patch_for_every_stripe_and_backend() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut table = build_table(&mut random);
    for (change_count, range_count) in [(0, 2), (1, 1), (30, 5), (1200, 2)] {
        let old = table.clone();
        let diff = change_records(&mut random, &mut table, change_count);
        for (backend, stripe) in [Backend::Portable, Backend::detect()]
            .into_iter()
            .flat_map(|backend| Stripe::iter_all(BOTH_STRIPE_COUNTS).map(move |stripe| (backend, stripe)))
        {
            let slices = load_slices(backend, &old, stripe, range_count);
            for (spec, actual) in slices.iter().map(Slice::spec).zip(expand_slices(&slices, &diff.cells)) {
                let expected = (encode_slice_patch(&diff, &spec), table.get_roots(stripe)[spec.subtable()]);
                assert!(actual == Some(expected), "change_count={change_count} backend={backend} spec={spec:?}");
            }
        }
    }
}

#[test]
fn concatenated_patches_lead_to_the_last_table() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let (mut table, stripe) = (build_table(&mut random), Stripe::new(4, 3));
    let slices = load_slices(Backend::detect(), &table, stripe, 2);
    let diffs = [1000, 0, 1000, 5, 1000].map(|count| change_records(&mut random, &mut table, count));
    let cells = CellPatch::concatenate(table.geometry(), &diffs.each_ref().map(|diff| &diff.cells[..])).unwrap();
    for (slice, expanded) in slices.iter().zip(expand_slices(&slices, &cells)) {
        let (spec, mut actual, (patch, root)) = (slice.spec(), slice.encode(), expanded.unwrap());
        patch_encoded_slice(&spec, &mut actual, &patch).unwrap();
        assert!(actual == encode_slice(&table, &spec) && root == table.get_roots(stripe)[spec.subtable()]);
    }
}

/// Otherwise the patch would hide a memory fault in the new version, and leave it in the old one.
#[test]
fn corrupt_row_that_the_patch_overwrites_never_yields_the_root() {
    let table = build_table(&mut ChaCha8Rng::seed_from_u64(3));
    let mut slices = load_slices(Backend::detect(), &table, Stripe::WHOLE, 1);
    let clear_cells =
        |cells: &[u32]| Vec::from_iter(cells.iter().flat_map(|&cell| [cell, u32::MAX]).flat_map(u32::to_le_bytes));
    // Row 512 is the sibling of row 0.
    let patches = [clear_cells(&[0]), clear_cells(&[0, 4 * 512])];
    let get_root = |slices: &[Slice], cells: &[u8]| expand_slices(slices, cells)[0].as_ref().map(|result| result.1);
    let expected = patches.each_ref().map(|cells| get_root(&slices, cells).unwrap());
    slices[0].flip_first_bit();
    assert!(patches.iter().zip(expected).all(|(cells, root)| get_root(&slices, cells) != Some(root)));
}

#[test]
fn cells_outside_the_table_or_out_of_order_are_rejected() {
    let geometry = Geometry::new(100).unwrap();
    let is_valid = |integers: &[u32]| {
        CellPatch::decode(geometry, &Vec::from_iter(integers.iter().copied().flat_map(u32::to_le_bytes))).is_ok()
    };
    assert!(is_valid(&[0, 8191, 8191, 0]));
    for integers in [&[8192, 0][..], &[0, 8192], &[1, 0, 1, 2], &[1, 0, 0, 1], &[0], &[0, u32::MAX - 1]] {
        assert!(!is_valid(integers), "integers={integers:?}");
    }
}
