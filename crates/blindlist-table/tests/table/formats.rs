//! Committed encodings, size limits and malformed input. Set `BLINDLIST_WRITE_FIXTURES=1` to write the fixtures of a
//! new format version.

use std::path::Path;

use blindlist_table::*;

use crate::support::*;

const MAX_RECORDS: u64 = 100;
/// Offset of the first leaf size in a snapshot.
const LEAF_SIZES_OFFSET: usize = 45;

type Reencode = fn(&[u8]) -> Result<Vec<u8>, DecodeError>;

/// Returns the name, a sample and a decode-then-encode function of each format.
fn create_samples() -> [(&'static str, Vec<u8>, Reencode); 11] {
    let mut table = build_table(MAX_RECORDS, 12);
    let popular_sites = PopularSites::new((10..40).map(create_hash)).unwrap();
    let mut state = PrefilterState::from_table(create_untyped_format(7, false), &table, &popular_sites).unwrap();
    let mut located_state = PrefilterState::from_table(create_untyped_format(7, true), &table, &popular_sites).unwrap();
    let mut reseeded_table = build_table(2 * MAX_RECORDS, 12);
    let mut changes = create_upserts(12..16);
    changes.extend([
        Change::Delete(create_hash(2)),
        Change::Delete(create_hash(11)),
        Change::Upsert(create_record(3, 1)),
    ]);
    let (delta, _) = table.compute_delta(changes, false).unwrap();
    let applied = table.apply_delta(&delta, &SEED).unwrap();
    let filter_delta = state.apply_delta(&applied, &table, None).unwrap().delta().encode();
    // A record enters sub-table 1 only if its row in sub-table 0 is occupied, so the reseed needs more records.
    let applied = apply_changes(&mut reseeded_table, create_upserts(40..120));
    located_state.apply_delta(&applied, &reseeded_table, None).unwrap();
    let applied = reseeded_table.apply_delta(&delta, &[8; 32]).unwrap();
    let located_delta = located_state.apply_delta(&applied, &reseeded_table, None).unwrap().delta().clone();
    assert!(located_delta.added_count() * located_delta.removed_count() * located_delta.moved_count() > 0);
    let [typed, located_typed] = [false, true].map(|is_located| {
        let mut table = build_table(2 * MAX_RECORDS, 90);
        apply_changes(&mut table, (4..7).map(create_exception).collect());
        let mut state = PrefilterState::from_table(create_format(7, is_located), &table, &popular_sites).unwrap();
        let changes = delta.iter_changes().chain([create_exception(7), Change::Delete(create_hash(4))]);
        let (delta, _) = table.compute_delta(changes.collect(), false).unwrap();
        let applied = table.apply_delta(&delta, &[8; 32]).unwrap();
        let filter_delta = state.apply_delta(&applied, &table, None).unwrap().delta().encode();
        (state.filter().encode(), filter_delta)
    });
    [
        ("prefilter-v2.bin", typed.0, |bytes| Ok(Prefilter::decode(bytes)?.encode())),
        ("prefilter-delta-v2.bin", typed.1, |bytes| Ok(PrefilterDelta::decode(bytes)?.encode())),
        ("located-prefilter-v2.bin", located_typed.0, |bytes| Ok(Prefilter::decode(bytes)?.encode())),
        ("located-prefilter-delta-v2.bin", located_typed.1, |bytes| Ok(PrefilterDelta::decode(bytes)?.encode())),
        ("delta-v1.bin", delta.encode(), |bytes| {
            let delta = Delta::decode(bytes)?;
            assert_eq!(delta.iter_changes().count(), delta.len());
            Ok(delta.encode())
        }),
        ("snapshot-v1.bin", table.encode_snapshot(), |bytes| Ok(decode_snapshot(bytes)?.encode_snapshot())),
        ("prefilter-v1.bin", state.filter().encode(), |bytes| Ok(Prefilter::decode(bytes)?.encode())),
        ("prefilter-delta-v1.bin", filter_delta, |bytes| Ok(PrefilterDelta::decode(bytes)?.encode())),
        ("located-prefilter-v1.bin", located_state.filter().encode(), |bytes| Ok(Prefilter::decode(bytes)?.encode())),
        ("located-prefilter-delta-v1.bin", located_delta.encode(), |bytes| Ok(PrefilterDelta::decode(bytes)?.encode())),
        ("popular-sites-v1.bin", popular_sites.encode(), |bytes| Ok(PopularSites::decode(bytes)?.encode())),
    ]
}

fn decode_snapshot(bytes: &[u8]) -> Result<Table, DecodeError> {
    Table::decode_snapshot(Geometry::new(MAX_RECORDS).unwrap(), bytes)
}

fn assert_matches_fixture(name: &str, actual: &[u8]) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name);
    if std::env::var_os("BLINDLIST_WRITE_FIXTURES").is_some() {
        std::fs::write(&path, actual).unwrap();
    }
    assert!(std::fs::read(&path).unwrap() == actual, "{name} differs from the current encoding");
}

#[test]
fn encodings_match_fixtures() {
    for (name, bytes, reencode) in create_samples() {
        assert_matches_fixture(name, &bytes);
        assert_eq!(reencode(&bytes).unwrap(), bytes);
    }
}

/// Stores replay deltas and compare roots and digests with the manifest, so the algorithms are part of the format.
#[test]
fn roots_and_digests_match_fixture() {
    let mut table = build_table(20_000, 20_000);
    let mut lines = vec![format!("build {}", hex::encode(table.roots().as_flattened()))];
    let deletions = (0..300).map(|id| Change::Delete(create_hash(id)));
    apply_changes(&mut table, deletions.chain(create_upserts(20_000..20_300)).collect());
    lines.push(format!("delta {}", hex::encode(table.roots().as_flattened())));
    table.apply_delta(&Delta::default(), &[8; 32]).unwrap();
    lines.push(format!("reseed {}", hex::encode(table.roots().as_flattened())));
    lines.push(format!("full {}", hex::encode(build_table(15_630, 15_630).roots().as_flattened())));
    let popular_sites = PopularSites::new((0..300).map(create_hash)).unwrap();
    let compute_digest = |prefix_bits, is_located| {
        let state =
            PrefilterState::from_table(create_untyped_format(prefix_bits, is_located), &table, &popular_sites).unwrap();
        format!("prefilter-{prefix_bits} {}", hex::encode(state.filter().digest()))
    };
    lines.extend([16, 40].map(|prefix_bits| compute_digest(prefix_bits, false)));
    assert_matches_fixture("digests-v1.txt", (lines.join("\n") + "\n").as_bytes());
    let lines = [16, 45].map(|prefix_bits| compute_digest(prefix_bits, true));
    assert_matches_fixture("located-digests-v1.txt", (lines.join("\n") + "\n").as_bytes());
    apply_changes(&mut table, (300..320).map(create_exception).collect());
    let lines = [(16, false), (40, false), (16, true), (45, true)].map(|(prefix_bits, is_located)| {
        let state = PrefilterState::from_table(create_format(prefix_bits, is_located), &table, &popular_sites).unwrap();
        format!("prefilter-{prefix_bits} is_located={is_located} {}\n", hex::encode(state.filter().digest()))
    });
    assert_matches_fixture("prefilter-digests-v2.txt", lines.concat().as_bytes());
}

#[test]
fn truncated_extended_and_newer_encodings_are_rejected() {
    for (name, bytes, reencode) in create_samples() {
        for size in 0..bytes.len() {
            assert!(reencode(&bytes[..size]).is_err(), "{name} size={size}");
        }
        assert_eq!(reencode(&[&bytes[..], &[0]].concat()), Err(DecodeError::TrailingBytes { count: 1 }));
        let newer = [&bytes[..4], &[3], &bytes[5..]].concat();
        let expected = if name.contains("prefilter") { 2 } else { 1 };
        assert_eq!(reencode(&newer), Err(DecodeError::UnsupportedVersion { expected, actual: 3 }));
    }
}

#[test]
fn altered_encodings_are_rejected_or_canonical() {
    for (name, mut bytes, reencode) in create_samples() {
        for (offset, error) in (0..bytes.len()).flat_map(|offset| [(offset, 1 << (offset % 8)), (offset, 0xff)]) {
            bytes[offset] ^= error;
            if let Ok(reencoded) = reencode(&bytes) {
                assert!(reencoded == bytes, "{name} offset={offset} decodes but is not canonical");
            }
            bytes[offset] ^= error;
        }
    }
}

#[test]
fn altered_prefilter_is_rejected_or_has_another_digest() {
    for is_located in [false, true] {
        let mut table = build_table(1_100, 1_100);
        apply_changes(&mut table, vec![create_exception(0)]);
        let state = PrefilterState::from_table(create_format(24, is_located), &table, &Default::default()).unwrap();
        let (digest, mut bytes) = (state.filter().digest(), state.filter().encode());
        for bit in 0..8 * bytes.len() {
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!Prefilter::decode(&bytes).is_ok_and(|altered| altered.digest() == digest), "bit={bit}");
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}

/// Follows the specification in `src/encoding.rs`, and reads only the header, one directory entry and one block.
fn locate_in_snapshot(snapshot: &[u8], hash: &[u8; 32]) -> FilterMatch {
    let read_u32 = |offset: usize| u32::from_le_bytes(*snapshot[offset..].first_chunk().unwrap()) as usize;
    let exceptions_offset = 20 + 32 * read_u32(12);
    let directory_offset = exceptions_offset + 32 * read_u32(exceptions_offset - 4) + 4;
    if snapshot[exceptions_offset..directory_offset - 4].as_chunks().0.contains(hash) {
        return FilterMatch::Exception;
    }
    let block_bits = read_u32(directory_offset - 4).div_ceil(1024).next_power_of_two().ilog2();
    let suffix_bits = u32::from(snapshot[5]) + 3 - block_bits;
    let prefix = u64::from_be_bytes(*hash.first_chunk().unwrap()) >> (64 - snapshot[5]);
    let entry_offset = directory_offset + 8 * (prefix >> (suffix_bits - 3)) as usize;
    let block_offset = directory_offset + (8 << block_bits) + 8 * read_u32(entry_offset + 4);
    assert_eq!(block_offset % 8, 0);
    let read_bit = |index: usize| u64::from(snapshot[block_offset + index / 8] >> (index % 8) & 1);
    let count = read_u32(entry_offset);
    let high_bits = count.next_power_of_two().ilog2().min(suffix_bits);
    let (low_bits, low_start) = ((suffix_bits - high_bits) as usize, (count + (1 << high_bits)).next_multiple_of(64));
    let suffixes = (0..).filter(|&bit| read_bit(bit) == 1).take(count).enumerate().map(|(index, bit)| {
        let low: u64 = (0..low_bits).map(|bit| read_bit(low_start + index * low_bits + bit) << bit).sum();
        ((bit - index) as u64) << low_bits | low
    });
    let members: Vec<_> = suffixes.filter(|suffix| suffix >> 3 == prefix % (1 << (suffix_bits - 3))).collect();
    members.first().map_or(FilterMatch::Absent, |first| FilterMatch::Prefix {
        subtable: members.iter().all(|member| member % 2 == first % 2).then_some(*first as u8 % 2),
        threat_type: Some(ThreatType::ALL[*first as usize / 2 % 4]),
    })
}

#[test]
fn located_snapshot_supports_lookups_in_place() {
    let (mut table, popular_sites) =
        (build_table(7_000, 7_000), PopularSites::new((9_000..9_100).map(create_hash)).unwrap());
    apply_changes(&mut table, (6_500..6_510).map(create_exception).collect());
    for prefix_bits in [14, 45] {
        let state = PrefilterState::from_table(create_format(prefix_bits, true), &table, &popular_sites).unwrap();
        let snapshot = state.filter().encode();
        for hash in (6_500..7_500).map(create_hash) {
            assert_eq!(locate_in_snapshot(&snapshot, &hash), state.filter().find_match(&hash));
        }
    }
}

/// Returns a snapshot that has record 0 in each of the (sub-table, cell index) `cells`.
fn create_snapshot(cells: &[(usize, usize)]) -> Vec<u8> {
    let mut leaves = [Vec::new(), Vec::new()];
    for &(subtable, cell) in cells {
        let leaf = &mut leaves[subtable];
        leaf.resize(leaf.len().max(512), 0);
        leaf[cell / 8] |= 1 << (cell % 8);
        leaf.extend(&create_record(0, 0).as_bytes()[..34]);
    }
    let mut bytes = build_table(MAX_RECORDS, 0).encode_snapshot()[..LEAF_SIZES_OFFSET].to_vec();
    bytes.extend(leaves.iter().flat_map(|leaf| (leaf.len() as u32).to_le_bytes()));
    [bytes, leaves.concat()].concat()
}

#[test]
fn snapshot_placement_is_validated() {
    let rows = get_candidate_rows(Geometry::new(MAX_RECORDS).unwrap(), &SEED, &create_hash(0));
    let [first, second] = rows.map(|row| row as usize * CELLS_PER_ROW);
    let table = decode_snapshot(&create_snapshot(&[(1, second + 3)])).unwrap();
    assert_eq!(look_up_record(&table, &create_hash(0)), Some(create_record(0, 0)));
    for (cells, reason) in [
        (&[(0, first ^ CELLS_PER_ROW)][..], "a record is not in one of its candidate rows"),
        (&[(0, first), (0, first + 1)], "two records have the same hash"),
        (&[(0, first), (1, second)], "two records have the same hash"),
    ] {
        assert_eq!(decode_snapshot(&create_snapshot(cells)).unwrap_err(), DecodeError::Invalid(reason));
    }
}

#[test]
fn snapshot_must_fit_geometry() {
    let mut bytes = build_table(101, 101).encode_snapshot();
    assert_eq!(decode_snapshot(&bytes).unwrap_err(), DecodeError::GeometryMismatch { expected: 100, actual: 101 });
    bytes[5] = 100;
    assert_eq!(decode_snapshot(&bytes).unwrap_err(), DecodeError::Invalid("record count exceeds max_records"));
}

#[test]
fn size_limits_cover_largest_encodings() {
    let geometry = Geometry::new(9_000).unwrap();
    let create_largest = |id| Record::new(create_hash(id), ThreatType::Other, &"x".repeat(MAX_DETAIL_SIZE)).unwrap();
    let table = Table::build(geometry, SEED, (0..9_000).map(create_largest)).unwrap();
    assert_eq!(table.encode_snapshot().len(), get_max_snapshot_size(geometry));
    let (delta, _) =
        table.compute_delta((9_000..18_000).map(create_largest).map(Change::Upsert).collect(), true).unwrap();
    assert_eq!(delta.encode().len(), get_max_delta_size(geometry));
}
