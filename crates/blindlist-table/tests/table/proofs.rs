//! The Merkle layout and the rejection of altered answers.

use blindlist_table::*;

use crate::support::*;

/// Computes the hashes of every level as `src/merkle.rs` specifies them, with the tree padded to full depth.
fn compute_reference_levels(table: &Table, subtable: usize) -> Vec<Vec<Node>> {
    let hash_input = |level: usize, index: usize, input: &[u8]| -> Node {
        let position = [&[subtable as u8, level as u8][..], &(index as u32).to_le_bytes()].concat();
        let key = [&b"blindlist merkle tree v1\0\0"[..], &position].concat().try_into().unwrap();
        if input.iter().all(|&byte| byte == 0) { [0; 32] } else { blake3::keyed_hash(&key, input).into() }
    };
    let depth = table.geometry().depth() as usize;
    let rows = table.get_rows(subtable).chunks(ROW_SIZE).enumerate();
    let mut levels = vec![rows.map(|(index, row)| hash_input(0, index, row)).collect::<Vec<_>>()];
    levels[0].resize(1 << depth, [0; 32]);
    for level in 1..=depth {
        let hash_node = |index| hash_input(level, index, get_children(&levels, level, index).as_flattened());
        levels.push((0..1 << (depth - level)).map(hash_node).collect());
    }
    levels
}

fn get_children(levels: &[Vec<Node>], level: usize, index: usize) -> [Node; 2] {
    let children = if level <= 10 {
        let (leaf, local_index) = (index / (1024 >> level), index % (1024 >> level));
        [local_index, local_index + (1024 >> level)].map(|child| leaf * (2048 >> level) + child)
    } else {
        [2 * index, 2 * index + 1]
    };
    children.map(|child| levels[level - 1][child])
}

#[test]
fn stored_nodes_follow_specified_layout() {
    for (max_records, record_count) in [(100, 100), (20_000, 50), (39_000, 39_000)] {
        let table = build_table(max_records, record_count);
        for subtable in 0..SUBTABLE_COUNT {
            let levels = compute_reference_levels(&table, subtable);
            assert_eq!(table.roots()[subtable], levels[levels.len() - 1][0]);
            for (level, index) in (1..levels.len()).flat_map(|level| (0..levels[level].len()).map(move |i| (level, i)))
            {
                let [left, right] = get_children(&levels, level, index);
                let expected: Node = std::array::from_fn(|byte| left[byte] ^ right[byte]);
                assert_eq!(table.get_node(Stripe::WHOLE, subtable, level as u32, index as u32), expected);
            }
        }
    }
}

#[test]
fn every_row_verifies() {
    for record_count in [0, 30, 20_000] {
        let table = build_table(20_000, record_count);
        let row_count = table.geometry().row_count();
        for rows in (0..row_count).map(|row| [row, row_count - 1 - row]) {
            verify_answer(table.geometry(), &table.roots(), rows, &table.read_answer(rows)).unwrap();
        }
    }
}

/// An operator can XOR any error into an answer. If one were accepted for some rows only, a failure would leak the row.
#[test]
fn every_altered_byte_fails_for_every_kind_of_row() {
    for record_count in [0, 30, 20_000] {
        let table = build_table(20_000, record_count);
        // The last leaf of three has padding as its sibling.
        for rows in [[0, 3071], [2048, 1023], get_candidate_rows(table.geometry(), &SEED, &create_hash(0))] {
            let mut answer = table.read_answer(rows);
            for (offset, error) in (0..answer.len()).flat_map(|offset| [(offset, 1 << (offset % 8)), (offset, 0xff)]) {
                answer[offset] ^= error;
                let result = verify_answer(table.geometry(), &table.roots(), rows, &answer);
                assert_eq!(result.unwrap_err(), VerifyError::RootMismatch, "offset={offset}");
                answer[offset] ^= error;
            }
        }
    }
}

#[test]
fn answer_is_bound_to_rows_and_subtables() {
    let table = build_table(20_000, 20_000);
    let (geometry, roots, mut answer) = (table.geometry(), table.roots(), table.read_answer([5, 5]));
    for rows in (0..geometry.row_count()).filter(|&row| row != 5).flat_map(|row| [[row, 5], [5, row]]) {
        assert_eq!(verify_answer(geometry, &roots, rows, &answer).unwrap_err(), VerifyError::RootMismatch);
    }
    let zeros = vec![0; answer.len()];
    assert_eq!(verify_answer(geometry, &roots, [5, 5], &zeros).unwrap_err(), VerifyError::RootMismatch);
    answer.rotate_left(geometry.subtable_answer_size());
    assert_eq!(verify_answer(geometry, &[roots[1], roots[0]], [5, 5], &answer).unwrap_err(), VerifyError::RootMismatch);
}

#[test]
fn stale_answer_fails_even_for_unchanged_rows() {
    let old = build_table(5_000, 1_000);
    let mut new = old.clone();
    apply_changes(&mut new, create_upserts(1_000..1_001));
    for rows in (0..old.geometry().row_count()).map(|row| [row, row]) {
        let result = verify_answer(new.geometry(), &new.roots(), rows, &old.read_answer(rows));
        assert_eq!(result.unwrap_err(), VerifyError::RootMismatch);
    }
}

#[test]
fn wrong_size_and_padding_rows_are_rejected() {
    let table = build_table(20_000, 0);
    let (geometry, expected) = (table.geometry(), table.geometry().answer_size());
    for actual in [0, expected - 1, expected + 1, expected + NODE_SIZE] {
        let result = verify_answer(geometry, &table.roots(), [0, 0], &vec![0; actual]);
        assert_eq!(result.unwrap_err(), VerifyError::WrongSize { expected, actual });
    }
    let result = verify_answer(geometry, &table.roots(), [0, 3072], &vec![0; expected]);
    assert_eq!(result.unwrap_err(), VerifyError::RowOutOfRange { row_count: 3072 });
}

/// Returns an empty table, one whose sub-table 1 alone is empty, a sparse one and a full one. Each has three leaves.
fn build_sample_tables() -> [Table; 4] {
    let tables = [0, 10, 2_000, 20_000].map(|record_count| build_table(20_000, record_count));
    let is_subtable_empty = tables.each_ref().map(|table| table.roots().map(|root| root == [0; NODE_SIZE]));
    assert_eq!(is_subtable_empty, [[true, true], [false, true], [false, false], [false, false]]);
    tables
}

fn iter_positions(table: &Table) -> impl Iterator<Item = (u8, u32)> {
    (0..table.geometry().row_count()).flat_map(|row| [(0, row), (1, row)])
}

fn xor_bytes(left: &[u8], right: &[u8]) -> Vec<u8> {
    left.iter().zip(right).map(|(left, right)| left ^ right).collect()
}

/// An operator does not know the row, so its error is the same for all of them. The errors here include those that
/// turn the answer of some row into zeros, into its sibling's, or into the other sub-table's.
#[test]
fn constant_error_fails_for_every_row_of_both_subtables() {
    for table in build_sample_tables() {
        let (geometry, roots) = (table.geometry(), table.roots());
        let size = geometry.subtable_answer_size();
        let row = get_candidate_rows(geometry, &SEED, &create_hash(0))[0];
        let answer = table.read_row_answer(0, row);
        let mut errors = vec![answer.clone(), table.read_row_answer(1, row), vec![0xff; size]];
        let others = [(1, row), (0, row ^ 512), (0, (row + 1024) % 3072)];
        errors.extend(others.map(|(subtable, row)| xor_bytes(&answer, &table.read_row_answer(subtable, row))));
        for (offset, bytes) in [
            (0, &create_record(0, 0).as_bytes()[..]),
            (ROW_SIZE - 1, &[1]),
            (ROW_SIZE, &[1]),
            (size - NODE_SIZE, &answer[size - NODE_SIZE..]),
            (size - NODE_SIZE, &xor_bytes(&roots[0], &roots[1])),
            (size - 1, &[1]),
        ] {
            errors.push([&vec![0; offset], bytes, &vec![0; size - offset - bytes.len()]].concat());
        }
        errors.retain(|error| error.iter().any(|&byte| byte != 0));
        for (subtable, row) in iter_positions(&table) {
            let answer = table.read_row_answer(subtable.into(), row);
            verify_row(geometry, &roots, subtable, row, &answer).unwrap();
            for (index, error) in errors.iter().enumerate() {
                let result = verify_row(geometry, &roots, subtable, row, &xor_bytes(&answer, error));
                assert_eq!(
                    result.err(),
                    Some(VerifyError::RootMismatch),
                    "subtable={subtable} row={row} error={index}"
                );
            }
        }
    }
}

/// The zeros of an empty sub-table must not prove absence in the other one.
#[test]
fn row_is_verified_against_the_root_of_its_own_subtable() {
    for table in &build_sample_tables()[1..] {
        for (subtable, row) in iter_positions(table) {
            let answer = table.read_row_answer(usize::from(1 - subtable), row);
            let result = verify_row(table.geometry(), &table.roots(), subtable, row, &answer);
            assert_eq!(result.unwrap_err(), VerifyError::RootMismatch, "subtable={subtable} row={row}");
        }
    }
}

#[test]
fn row_with_wrong_size_or_position_is_rejected() {
    let table = build_table(20_000, 0);
    let (geometry, expected) = (table.geometry(), table.geometry().subtable_answer_size());
    let verify = |subtable, row, size| verify_row(geometry, &table.roots(), subtable, row, &vec![0; size]).unwrap_err();
    for actual in [0, expected - 1, expected + 1, geometry.answer_size()] {
        assert_eq!(verify(0, 0, actual), VerifyError::WrongSize { expected, actual });
    }
    assert_eq!(verify(1, 3072, expected), VerifyError::RowOutOfRange { row_count: 3072 });
    assert_eq!(verify(2, 0, expected), VerifyError::SubtableOutOfRange);
}
