//! Table deltas, snapshots, answers and prefilters.

use std::ops::Range;
use std::sync::LazyLock;

use blindlist_protocol::Digest;
use blindlist_table::{
    Change, Delta, Geometry, PopularSites, Prefilter, PrefilterDelta, PrefilterFormat, PrefilterState, Record, Table,
    ThreatType, get_candidate_rows, verify_answer, verify_row,
};

use super::check_canonical;

const SEED: [u8; 32] = [1; 32];
/// The formats of the prefilter seeds. At 6 bits, records and popular sites share prefixes.
const FORMATS: [PrefilterFormat; 8] = [
    PrefilterFormat { prefix_bits: 6, is_located: false, is_typed: true },
    PrefilterFormat { prefix_bits: 6, is_located: true, is_typed: true },
    PrefilterFormat { prefix_bits: 40, is_located: false, is_typed: true },
    PrefilterFormat { prefix_bits: 45, is_located: true, is_typed: true },
    PrefilterFormat { prefix_bits: 62, is_located: false, is_typed: true },
    PrefilterFormat { prefix_bits: 61, is_located: true, is_typed: true },
    PrefilterFormat { prefix_bits: 64, is_located: false, is_typed: false },
    PrefilterFormat { prefix_bits: 63, is_located: true, is_typed: false },
];

pub static TABLE: LazyLock<Table> =
    LazyLock::new(|| Table::build(Geometry::new(100).unwrap(), SEED, create_records(0..40, "first")).unwrap());

/// For each format, the prefilter of [`TABLE`], a delta with a reseed, and the digest after that delta.
static PREFILTERS: LazyLock<[(Prefilter, PrefilterDelta, [u8; 32]); FORMATS.len()]> = LazyLock::new(|| {
    let (mut table, delta) = (TABLE.clone(), create_delta());
    let table_applied = table.apply_delta(&delta, &[2; 32]).unwrap();
    FORMATS.map(|format| {
        let mut state = PrefilterState::from_table(format, &TABLE, &create_popular_sites()).unwrap();
        let filter = state.filter().clone();
        let applied = state.apply_delta(&table_applied, &table, None).unwrap();
        (filter, applied.delta().clone(), state.filter().digest())
    })
});

fn compute_hash(index: u8) -> [u8; 32] {
    Digest::compute(&[index]).0
}

fn create_records(indices: Range<u8>, detail: &str) -> impl Iterator<Item = Record> {
    indices.map(|index| Record::new(compute_hash(index), ThreatType::Malware, detail).unwrap())
}

fn create_popular_sites() -> PopularSites {
    PopularSites::new((38..50).map(compute_hash)).unwrap()
}

/// Returns a delta that adds, changes and removes records of [`TABLE`].
pub fn create_delta() -> Delta {
    let deletes = (0..2).map(compute_hash).map(Change::Delete);
    TABLE.compute_delta(create_records(38..42, "é").map(Change::Upsert).chain(deletes).collect(), false).unwrap().0
}

pub fn create_delta_seeds() -> Vec<Vec<u8>> {
    vec![create_delta().encode(), Delta::default().encode()]
}

pub fn run_delta(input: &[u8]) -> bool {
    let Ok(delta) = Delta::decode(input) else { return false };
    let mut table = TABLE.clone();
    let Ok(applied) = table.apply_delta(&delta, &SEED) else {
        assert_eq!(table.roots(), TABLE.roots(), "a failed delta changed the table");
        return false;
    };
    for change in delta.iter_changes() {
        let actual = table.get_record(&change.hash());
        assert_eq!(actual.map_or(Change::Delete(change.hash()), Change::Upsert), change);
    }
    for format in &FORMATS[..2] {
        let create_state = |table| PrefilterState::from_table(*format, table, &create_popular_sites()).unwrap();
        let mut state = create_state(&TABLE);
        state.apply_delta(&applied, &table, None).unwrap();
        assert_eq!(state.filter().digest(), create_state(&table).filter().digest());
    }
    table.undo(applied);
    assert_eq!(table.roots(), TABLE.roots());
    true
}

pub fn create_snapshot_seeds() -> Vec<Vec<u8>> {
    vec![TABLE.encode_snapshot(), Table::new(TABLE.geometry(), SEED).encode_snapshot()]
}

pub fn run_snapshot(input: &[u8]) -> bool {
    check_canonical(
        input,
        |bytes| Table::decode_snapshot(TABLE.geometry(), bytes),
        |table| {
            assert!(table.iter_records().all(|record| table.get_record(&record.hash()) == Some(record)));
            table.encode_snapshot()
        },
    )
}

fn get_rows(index: u8) -> [u32; 2] {
    get_candidate_rows(TABLE.geometry(), &SEED, &compute_hash(index))
}

/// An input is the index of a hash and then an answer for its rows.
pub fn create_answer_seeds() -> Vec<Vec<u8>> {
    [0, 201].map(|index| [vec![index], TABLE.read_answer(get_rows(index))].concat()).into()
}

pub fn run_answer(input: &[u8]) -> bool {
    let [index, ref answer @ ..] = *input else { return false };
    let verified = verify_answer(TABLE.geometry(), &TABLE.roots(), get_rows(index), answer);
    assert_eq!(verified.is_ok(), answer == TABLE.read_answer(get_rows(index)));
    let (subtable, row) = (index % 2, get_rows(index)[usize::from(index % 2)]);
    let row_answer = answer.chunks(TABLE.geometry().subtable_answer_size()).nth(subtable.into()).unwrap_or_default();
    let verified_row = verify_row(TABLE.geometry(), &TABLE.roots(), subtable, row, row_answer);
    assert_eq!(verified_row.is_ok(), row_answer == TABLE.read_row_answer(subtable.into(), row));
    let hash = compute_hash(index);
    verified.map(|rows| assert_eq!(rows.find_record(&hash), TABLE.get_record(&hash).as_ref().map(Into::into))).is_ok()
}

pub fn create_prefilter_seeds() -> Vec<Vec<u8>> {
    let encodings = PREFILTERS.iter().flat_map(|(filter, delta, _)| [filter.encode(), delta.encode()]);
    encodings.chain([create_popular_sites().encode()]).collect()
}

/// Passes `input` to the decoders of prefilters, their deltas and popular-site sets, which differ in their magic.
pub fn run_prefilter(input: &[u8]) -> bool {
    let layered = blindlist_table::LayeredPrefilter::open(std::sync::Arc::new(input.to_vec()), &[]);
    std::hint::black_box(
        layered.iter().flat_map(|filter| (0..50).map(|index| filter.find_match(&compute_hash(index)))).count(),
    );
    let encode_filter = |filter: &Prefilter| {
        assert_eq!(layered.as_ref().unwrap().digest(), filter.digest());
        std::hint::black_box((0..50).filter(|&index| filter.contains(&compute_hash(index))).count());
        PREFILTERS.iter().for_each(|(_, delta, digest)| check_application(filter, delta, digest));
        filter.encode()
    };
    let encode_delta = |delta: &PrefilterDelta| {
        PREFILTERS.iter().for_each(|(filter, _, digest)| check_application(filter, delta, digest));
        delta.encode()
    };
    check_canonical(input, Prefilter::decode, encode_filter)
        || check_canonical(input, PrefilterDelta::decode, encode_delta)
        || check_canonical(input, PopularSites::decode, PopularSites::encode)
}

/// Asserts that `delta` yields the filter with `digest` or changes nothing.
fn check_application(filter: &Prefilter, delta: &PrefilterDelta, digest: &[u8; 32]) {
    let mut updated = filter.clone();
    let expected = updated.apply_delta(delta, digest).map_or(filter.digest(), |()| *digest);
    assert_eq!(Prefilter::decode(&updated.encode()).unwrap().digest(), expected);
}
