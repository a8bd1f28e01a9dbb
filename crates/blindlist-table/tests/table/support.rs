//! Deterministic records and shared assertions.

use std::collections::BTreeMap;
use std::ops::Range;

use blindlist_table::*;
use proptest::test_runner::{Config, RngSeed};

pub const SEED: Seed = [7; 32];

pub type Model = BTreeMap<[u8; 32], Record>;

pub fn create_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

pub fn create_format(prefix_bits: u8, is_located: bool) -> PrefilterFormat {
    PrefilterFormat { prefix_bits, is_located, is_typed: true }
}

pub fn create_untyped_format(prefix_bits: u8, is_located: bool) -> PrefilterFormat {
    PrefilterFormat { prefix_bits, is_located, is_typed: false }
}

pub fn create_exception(id: u64) -> Change {
    Change::Upsert(Record::new(create_hash(id), RecordKind::Exception, "").unwrap())
}

pub fn create_hash(id: u64) -> [u8; 32] {
    blake3::hash(&id.to_le_bytes()).into()
}

/// Returns a record whose threat type and detail size (0 to 200 bytes) vary with `id` and `revision`.
pub fn create_record(id: u64, revision: u64) -> Record {
    let detail = "é".repeat(((id * 7 + revision * 13) % 101) as usize);
    Record::new(create_hash(id), ThreatType::ALL[((id + revision) % 4) as usize], &detail).unwrap()
}

pub fn create_upserts(ids: Range<u64>) -> Vec<Change> {
    ids.map(|id| Change::Upsert(create_record(id, 0))).collect()
}

pub fn build_table(max_records: u64, record_count: u64) -> Table {
    Table::build(Geometry::new(max_records).unwrap(), SEED, (0..record_count).map(|id| create_record(id, 0))).unwrap()
}

pub fn apply_changes(table: &mut Table, changes: Vec<Change>) -> Applied {
    let (delta, _) = table.compute_delta(changes, false).unwrap();
    table.apply_delta(&delta, &table.seed()).unwrap()
}

/// Looks up `hash` as a client does, through the answer and its proof.
pub fn look_up_record(table: &Table, hash: &[u8; 32]) -> Option<Record> {
    let rows = get_candidate_rows(table.geometry(), &table.seed(), hash);
    let found =
        verify_answer(table.geometry(), &table.roots(), rows, &table.read_answer(rows)).unwrap().find_record(hash)?;
    Some(Record::new(*hash, found.kind(), found.get_detail().unwrap()).unwrap())
}

pub fn assert_same_table(actual: &Table, expected: &Table) {
    assert_eq!(actual.roots(), expected.roots());
    assert_eq!(actual.record_count(), expected.record_count());
    assert!(actual.encode_snapshot() == expected.encode_snapshot(), "snapshots differ");
    assert_eq!(compute_diff(actual, expected), TableDiff::default());
}

/// Compares every row and stored node of two tables.
pub fn compute_diff(old: &Table, new: &Table) -> TableDiff {
    fn xor_arrays<const N: usize>(left: &[u8; N], right: &[u8; N]) -> Option<[u8; N]> {
        (left != right).then(|| std::array::from_fn(|byte| left[byte] ^ right[byte]))
    }
    let geometry = old.geometry();
    let mut diff = TableDiff::default();
    for subtable in 0..SUBTABLE_COUNT {
        let [old_rows, new_rows] = [old, new].map(|table| table.get_rows(subtable).as_chunks::<ROW_SIZE>().0);
        for (index, (old_row, new_row)) in (0..).zip(old_rows.iter().zip(new_rows)) {
            diff.rows.extend(xor_arrays(old_row, new_row).map(|difference| RowDiff { subtable, index, difference }));
        }
        for level in 1..=geometry.depth() {
            for index in 0..geometry.get_node_count(level) {
                let difference = xor_arrays(
                    &old.get_node(Stripe::WHOLE, subtable, level, index),
                    &new.get_node(Stripe::WHOLE, subtable, level, index),
                );
                diff.nodes.extend(difference.map(|difference| NodeDiff { subtable, level, index, difference }));
            }
        }
    }
    diff
}
