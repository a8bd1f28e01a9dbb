//! Failed updates, reseeding and sustained churn.

use blindlist_table::*;

use crate::support::*;

/// Returns upserts of nine records that have the same two candidate rows, which hold eight, under [`SEED`].
fn create_unplaceable_upserts(geometry: Geometry) -> Vec<Change> {
    let mut ids_by_rows = std::collections::BTreeMap::<_, Vec<u64>>::new();
    for id in 1 << 32.. {
        let rows = get_candidate_rows(geometry, &SEED, &create_hash(id));
        // One row of sub-table 0 is enough to search, and keeps the map small.
        if rows[0] == 0 {
            let ids = ids_by_rows.entry(rows).or_default();
            ids.push(id);
            if ids.len() == 2 * CELLS_PER_ROW + 1 {
                return ids.iter().map(|&id| Change::Upsert(create_record(id, 0))).collect();
            }
        }
    }
    unreachable!("the ID range is unbounded")
}

#[test]
fn failed_insertion_changes_nothing_and_reseed_keeps_every_record() {
    let original = build_table(5_000, 3_000);
    let unplaceable = create_unplaceable_upserts(original.geometry());
    // The small delta is applied in place; the large one is written to a new table.
    for added_count in [50, 1_000] {
        let mut table = original.clone();
        let mut changes = [unplaceable.clone(), create_upserts(3_000..3_000 + added_count)].concat();
        changes.extend([Change::Delete(create_hash(0)), Change::Upsert(create_record(1, 1))]);
        let (delta, _) = table.compute_delta(changes.clone(), false).unwrap();
        assert_eq!(table.apply_delta(&delta, &SEED).unwrap_err(), TableError::InsertionFailed);
        assert_same_table(&table, &original);

        let mut expected = original.clone();
        let [applied, _] = [&mut table, &mut expected].map(|table| apply_changes(table, create_upserts(9_000..9_200)));
        assert_same_table(&table, &expected);
        table.undo(applied);

        table.apply_delta(&delta, &[8; 32]).unwrap();
        assert_eq!(table.record_count(), 3_000 + added_count + 9 - 1);
        for change in changes {
            let actual = look_up_record(&table, &change.hash()).map_or(Change::Delete(change.hash()), Change::Upsert);
            assert_eq!(actual, change);
        }
        let reseeded = table.clone();
        assert_eq!(table.apply_delta(&Delta::default(), &SEED).unwrap_err(), TableError::InsertionFailed);
        assert_same_table(&table, &reseeded);
    }
}

#[test]
fn delta_of_another_list_changes_nothing() {
    let original = build_table(100, 100);
    let other = build_table(1_000, 200);
    for (base, change, expected) in [
        (&other, Change::Delete(create_hash(150)), TableError::DeltaMismatch { entry_index: 0 }),
        (&other, Change::Upsert(create_record(150, 1)), TableError::DeltaMismatch { entry_index: 0 }),
        (&build_table(100, 0), Change::Upsert(create_record(5, 0)), TableError::DeltaMismatch { entry_index: 0 }),
        (
            &other,
            Change::Upsert(create_record(500, 0)),
            TableError::TooManyRecords { record_count: 101, max_records: 100 },
        ),
    ] {
        let (delta, _) = base.compute_delta(vec![change], false).unwrap();
        let mut table = original.clone();
        assert_eq!(table.apply_delta(&delta, &SEED).unwrap_err(), expected);
        assert_same_table(&table, &original);
    }
}

#[test]
fn full_table_sustains_churn_without_reseed() {
    let mut table = build_table(15_630, 15_630);
    for first_id in (0..50_000).step_by(250) {
        let mut changes = create_upserts(first_id + 15_630..first_id + 15_880);
        changes.extend((first_id..first_id + 250).map(|id| Change::Delete(create_hash(id))));
        assert!(apply_changes(&mut table, changes).diff().is_some());
    }
    assert!((50_000..65_630).all(|id| table.get_record(&create_hash(id)) == Some(create_record(id, 0))));
}

#[test]
fn deltas_are_undone_in_reverse_order() {
    let original = build_table(5_000, 100);
    let mut table = original.clone();
    let history = [100..110, 110..2_000, 2_000..2_010].map(|ids| apply_changes(&mut table, create_upserts(ids)));
    history.into_iter().rev().for_each(|applied| table.undo(applied));
    assert_same_table(&table, &original);
}

#[test]
#[should_panic(expected = "not the last delta")]
fn undo_out_of_order_panics() {
    let mut table = build_table(100, 0);
    let [first, _] = [0..1, 1..2].map(|ids| apply_changes(&mut table, create_upserts(ids)));
    table.undo(first);
}

#[test]
fn resize_keeps_every_record_and_is_undone() {
    let original = build_table(20_000, 15_000);
    for max_records in [15_000, 19_000, 23_000, 70_000] {
        let (mut table, geometry) = (original.clone(), Geometry::new(max_records).unwrap());
        let changes = vec![Change::Delete(create_hash(0)), Change::Upsert(create_record(15_000, 0))];
        let (delta, _) = table.compute_delta(changes, false).unwrap();
        let applied = table.apply_delta_with_layout(&delta, (geometry, 1), &SEED, DiffScope::Rows).unwrap();
        assert_eq!((table.geometry(), table.record_count()), (geometry, 15_000));
        assert_eq!(look_up_record(&table, &create_hash(0)), None);
        assert!((1..=15_000).all(|id| look_up_record(&table, &create_hash(id)) == Some(create_record(id, 0))));
        assert_same_table(&Table::decode_snapshot(geometry, &table.encode_snapshot()).unwrap(), &table);
        table.undo(applied);
        assert_same_table(&table, &original);
    }
}

#[test]
fn resize_below_the_record_count_changes_nothing() {
    let original = build_table(20_000, 15_000);
    let (mut table, (delta, _)) = (original.clone(), original.compute_delta(Vec::new(), false).unwrap());
    let result = table.apply_delta_with_layout(&delta, (Geometry::new(14_999).unwrap(), 1), &SEED, DiffScope::Rows);
    assert_eq!(result.unwrap_err(), TableError::TooManyRecords { record_count: 15_000, max_records: 14_999 });
    assert_same_table(&table, &original);
}

#[test]
fn doubled_table_keeps_each_record_in_its_subtable() {
    let mut table = build_table(15_600, 15_600);
    let list_first_subtable = |table: &Table| {
        let cells = table.get_rows(0).chunks(RECORD_SIZE).filter(|cell| cell.iter().any(|&byte| byte != 0));
        cells.map(<[u8]>::to_vec).collect::<std::collections::BTreeSet<_>>()
    };
    let (expected, (delta, _)) = (list_first_subtable(&table), table.compute_delta(Vec::new(), false).unwrap());
    table.apply_delta_with_layout(&delta, (Geometry::new(31_200).unwrap(), 1), &SEED, DiffScope::Rows).unwrap();
    assert!(list_first_subtable(&table) == expected);
}
