//! The stripes of a table: their cells, proofs and differences.

use blindlist_table::*;

use crate::support::*;

fn create_sized_record(id: u64, size: usize) -> Record {
    // Characters of two bytes lie across the borders of the chunks.
    let detail = "x".repeat(size % 2) + &"é".repeat(size / 2);
    Record::new(create_hash(id), ThreatType::Phishing, &detail).unwrap()
}

fn build_striped_table() -> Table {
    let records = (0..=MAX_DETAIL_SIZE).map(|size| create_sized_record(size as u64, size));
    Table::build(Geometry::new(20_000).unwrap(), SEED, records).unwrap().with_stripes(4)
}

fn find_part(table: &Table, stripe: Stripe, hash: &[u8; 32]) -> Option<PartialRecord> {
    (0..).zip(get_candidate_rows(table.geometry(), &table.seed(), hash)).find_map(|(subtable, row)| {
        let answer = table.read_stripe_answer(stripe, subtable.into(), row);
        let verified = verify_stripe_row(table.geometry(), stripe, &table.get_roots(stripe), subtable, row, &answer);
        verified.unwrap().find_record(hash)
    })
}

#[test]
fn consecutive_stripes_give_every_detail_and_none_gives_part_of_one() {
    let table = build_striped_table();
    for (size, first) in (0..=MAX_DETAIL_SIZE).flat_map(|size| (0..4).map(move |first| (size, first))) {
        let expected = create_sized_record(size as u64, size);
        let stripe_count = if size <= 50 {
            1
        } else if size <= 100 {
            2
        } else {
            4
        };
        let mut parts = (first..first + stripe_count)
            .map(|index| find_part(&table, Stripe::new(4, index), &expected.hash()).unwrap());
        let mut record = parts.next().unwrap();
        for part in parts {
            assert!(record.get_detail().is_none_or(|detail| detail == expected.detail()));
            record.add_chunks(&part);
        }
        assert_eq!((record.kind(), record.get_detail()), (expected.kind(), Some(expected.detail())), "size={size}");
    }
    assert!(Stripe::iter_all(4).all(|stripe| find_part(&table, stripe, &create_hash(1000)).is_none()));
}

#[test]
fn answer_verifies_only_unchanged_and_for_its_own_stripe() {
    let (table, hash) = (build_striped_table(), create_hash(10));
    let (geometry, row) = (table.geometry(), get_candidate_rows(table.geometry(), &SEED, &hash)[0]);
    let [stripe, other] = [0, 1].map(|index| Stripe::new(4, index));
    let (roots, mut answer) = (table.get_roots(stripe), table.read_stripe_answer(stripe, 0, row));
    assert!(verify_stripe_row(geometry, stripe, &roots, 0, row, &answer).unwrap().find_record(&hash).is_some());
    assert!(verify_stripe_row(geometry, other, &roots, 0, row, &answer).is_err());
    for offset in 0..answer.len() {
        answer[offset] ^= 1;
        assert!(verify_stripe_row(geometry, stripe, &roots, 0, row, &answer).is_err(), "offset={offset}");
        answer[offset] ^= 1;
    }
}

#[test]
fn diff_of_each_stripe_leads_to_the_stripe_of_the_new_table_and_is_undone() {
    let original = build_striped_table();
    let mut table = original.clone();
    let mut changes = Vec::from_iter((0..150).map(|id| Change::Upsert(create_sized_record(id, 200 - id as usize))));
    changes.extend((150..180).map(|id| Change::Delete(create_hash(id))));
    let applied = apply_changes(&mut table, changes);
    assert_eq!(table.list_stripe_roots(), table.clone().with_stripes(4).list_stripe_roots());
    let geometry = table.geometry();
    for (stripe, subtable) in Stripe::iter_all(4).flat_map(|stripe| [(stripe, 0), (stripe, 1)]) {
        let changes = applied.diff().unwrap().iter_changes(stripe, subtable);
        let changes =
            std::collections::BTreeMap::from_iter(changes.map(|(level, index, bytes)| ((level, index), bytes)));
        for row in 0..geometry.row_count() {
            let mut answer = original.read_stripe_answer(stripe, subtable, row);
            let (contents, path) = answer.split_at_mut(stripe.row_size());
            for (level, value) in (0..).zip([contents].into_iter().chain(path.chunks_mut(NODE_SIZE))) {
                let difference =
                    changes.get(&(level, geometry.get_ancestor_index(row, level))).copied().unwrap_or_default();
                value.iter_mut().zip(difference).for_each(|(byte, other)| *byte ^= other);
            }
            assert!(answer == table.read_stripe_answer(stripe, subtable, row), "{stripe:?} row={row}");
        }
    }
    table.undo(applied);
    assert_eq!(table.list_stripe_roots(), original.list_stripe_roots());
}

#[test]
fn diff_of_only_the_rows_gives_the_same_table_and_is_undone() {
    let original = build_striped_table();
    let (mut expected, mut actual) = (original.clone(), original.clone());
    let changes = (0..150).map(|id| Change::Upsert(create_sized_record(id, 200 - id as usize))).collect();
    let (delta, _) = original.compute_delta(changes, false).unwrap();
    let rows = expected.apply_delta(&delta, &original.seed()).unwrap().diff().unwrap().rows.clone();
    let layout = (original.geometry(), original.stripe_count());
    let applied = actual.apply_delta_with_layout(&delta, layout, &original.seed(), DiffScope::Rows).unwrap();
    assert!(applied.diff() == Some(&TableDiff { rows, ..TableDiff::default() }));
    assert_eq!((actual.roots(), actual.list_stripe_roots()), (expected.roots(), expected.list_stripe_roots()));
    actual.undo(applied);
    assert_eq!(actual.list_stripe_roots(), original.list_stripe_roots());
}
