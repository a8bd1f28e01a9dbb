//! Sequences of deltas, compared with a `BTreeMap`.

use blindlist_table::*;
use proptest::prelude::*;

use crate::support::*;

#[derive(Clone, Debug)]
struct ModelUpdate {
    /// (record ID, revision), or no revision for a deletion.
    changes: Vec<(u64, Option<u64>)>,
    replace: bool,
    reseed: bool,
    undo: bool,
}

fn generate_step(id_count: u64) -> impl Strategy<Value = ModelUpdate> {
    let change = (0..id_count, prop::option::weighted(0.7, 0..3u64));
    let changes = prop_oneof![prop::collection::vec(change.clone(), 0..200), prop::collection::vec(change, 0..1500)];
    (changes, prop::bool::weighted(0.08), prop::bool::weighted(0.15), prop::bool::weighted(0.3))
        .prop_map(|(changes, replace, reseed, undo)| ModelUpdate { changes, replace, reseed, undo })
}

fn count_changes(old: &Model, new: &Model) -> ChangeCounts {
    ChangeCounts {
        added: new.keys().filter(|hash| !old.contains_key(*hash)).count() as u64,
        changed: new.iter().filter(|(hash, record)| old.get(*hash).is_some_and(|old| old != *record)).count() as u64,
        removed: old.keys().filter(|hash| !new.contains_key(*hash)).count() as u64,
    }
}

fn run_step(table: &mut Table, model: &mut Model, step: &ModelUpdate) {
    let create_change = |&(id, revision): &(u64, Option<u64>)| match revision {
        Some(revision) => Change::Upsert(create_record(id, revision)),
        None => Change::Delete(create_hash(id)),
    };
    let changes: Vec<Change> = step.changes.iter().map(create_change).collect();
    let mut next_model = if step.replace { Model::new() } else { model.clone() };
    for change in &changes {
        match change {
            Change::Upsert(record) => next_model.insert(record.hash(), record.clone()),
            Change::Delete(hash) => next_model.remove(hash),
        };
    }
    let (record_count, max_records) = (next_model.len() as u64, table.geometry().max_records());
    let result = table.compute_delta(changes, step.replace);
    if record_count > max_records {
        assert_eq!(result.unwrap_err(), TableError::TooManyRecords { record_count, max_records });
        return;
    }
    let (delta, counts) = result.unwrap();
    assert_eq!(counts, count_changes(model, &next_model));
    assert_eq!(Delta::decode(&delta.encode()).unwrap(), delta);

    let previous = table.clone();
    let seed = if step.reseed { blake3::hash(&table.seed()).into() } else { table.seed() };
    let applied = table.apply_delta(&delta, &seed).unwrap();
    match applied.diff() {
        Some(diff) => {
            let expected = blindlist_table::TableDiff { cells: diff.cells.clone(), ..compute_diff(&previous, table) };
            assert!(*diff == expected, "diff is not the XOR of the tables");
        }
        None => assert_eq!(applied.previous_table().unwrap().roots(), previous.roots()),
    }
    // A store that starts from a snapshot must reach the same table as one that applied every delta.
    let mut restored = Table::decode_snapshot(previous.geometry(), &previous.encode_snapshot()).unwrap();
    restored.apply_delta(&delta, &seed).unwrap();
    assert_same_table(&restored, table);
    if step.reseed {
        assert!(applied.diff().is_none());
        assert_same_table(table, &Table::build(table.geometry(), seed, next_model.values().rev().cloned()).unwrap());
    }
    if step.undo {
        table.undo(applied);
        assert_same_table(table, &previous);
    } else {
        *model = next_model;
    }
}

fn check_steps(max_records: u64, initial_count: u64, steps: &[ModelUpdate]) {
    let mut table = build_table(max_records, initial_count);
    let mut model: Model = (0..initial_count).map(|id| (create_hash(id), create_record(id, 0))).collect();
    for step in steps {
        run_step(&mut table, &mut model, step);
        let mut records: Vec<Record> = table.iter_records().collect();
        records.sort();
        assert!(records.iter().eq(model.values()), "records differ from the model");
        assert_eq!(table.record_count(), model.len() as u64);
        for hash in step.changes.iter().map(|&(id, _)| create_hash(id)) {
            assert_eq!(table.get_record(&hash).as_ref(), model.get(&hash));
            assert_eq!(look_up_record(&table, &hash).as_ref(), model.get(&hash));
        }
    }
}

proptest! {
    #![proptest_config(create_config(12))]

    #[test]
    fn full_table_matches_model(steps in prop::collection::vec(generate_step(10_800), 1..8)) {
        check_steps(7_815, 7_750, &steps);
    }

    #[test]
    fn sparse_padded_table_matches_model(steps in prop::collection::vec(generate_step(2_000), 1..8)) {
        check_steps(20_000, 0, &steps);
    }
}

#[test]
fn parallel_paths_match_model() {
    let create_step = |ids: std::ops::Range<u64>, replace, reseed, undo| ModelUpdate {
        changes: ids.map(|id| (id, (id % 5 != 0).then_some(id % 3))).collect(),
        replace,
        reseed,
        undo,
    };
    let steps = [
        create_step(258_000..266_000, false, false, false),
        create_step(0..40_000, false, false, true),
        create_step(100_000..101_000, false, true, false),
        create_step(230_000..280_000, true, false, false),
    ];
    check_steps(270_000, 260_000, &steps);
}
