//! The prefilter, its deltas and the popular-site rule.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use blindlist_table::*;
use proptest::prelude::*;

use crate::support::*;

/// Nearly fills a table of one leaf, so that additions move other records.
const ID_COUNT: u64 = 7_800;

fn get_prefix(prefix_bits: u32, hash: &[u8; 32]) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().unwrap()) >> (64 - prefix_bits)
}

/// The threat code and the sub-table of a member, if its format has them.
type Tag = (Option<u8>, Option<u8>);

/// Returns the tags of the threat records with each prefix, read from the rows.
fn compute_model(format: PrefilterFormat, table: &Table) -> BTreeMap<u64, BTreeSet<Tag>> {
    let mut model = BTreeMap::<_, BTreeSet<_>>::new();
    for subtable in 0..2u8 {
        let (cells, _) = table.get_rows(subtable.into()).as_chunks::<RECORD_SIZE>();
        for cell in cells.iter().filter(|cell| cell[32] != 0 && !(format.is_typed && cell[32] == 5)) {
            let members = model.entry(get_prefix(format.prefix_bits.into(), cell.first_chunk().unwrap())).or_default();
            members.insert((format.is_typed.then_some(cell[32]), format.is_located.then_some(subtable)));
        }
    }
    model
}

/// Returns a record whose hash shares its first 31 bytes with the hash of `id`.
fn create_colliding_record(id: u64) -> Record {
    let mut hash = create_hash(id);
    hash[31] ^= 1;
    Record::new(hash, ThreatType::Other, "").unwrap()
}

/// A table, its server-side filter, and a client that receives only encoded filter deltas.
struct Fixture {
    table: Table,
    state: PrefilterState,
    client: Prefilter,
    layered: LayeredPrefilter,
    /// The snapshot of `layered`, and its changes with each delta since.
    stored: (Arc<dyn SnapshotStorage>, Vec<PrefilterDelta>),
    /// The filters of the last few versions, each with the delta that followed it.
    history: Vec<(Prefilter, PrefilterDelta)>,
}

impl Fixture {
    fn new(format: PrefilterFormat, table: Table, popular_sites: &PopularSites) -> Self {
        let state = PrefilterState::from_table(format, &table, popular_sites).unwrap();
        let client = Prefilter::decode(&state.filter().encode()).unwrap();
        let snapshot: Arc<dyn SnapshotStorage> = Arc::new(client.encode());
        let layered = LayeredPrefilter::open(Arc::clone(&snapshot), &[]).unwrap();
        Self { table, state, client, layered, stored: (snapshot, Vec::new()), history: Vec::new() }
    }

    /// Applies `delta` to `layered`, which must then equal `client`, also after a restart.
    fn update_layered_filter(&mut self, delta: &PrefilterDelta) {
        assert!(!matches!(self.layered.apply_deltas(&[delta], &[0; 32]), Ok(Some(_))), "a wrong digest was accepted");
        let mut snapshot = Cursor::new(Vec::new());
        self.layered.write_successor(&[delta], &mut snapshot).unwrap().unwrap();
        assert!(*snapshot.get_ref() == self.client.encode(), "the written snapshot is not the canonical one");
        let successor = self.layered.apply_deltas(&[delta], &self.client.digest()).unwrap();
        match &successor {
            Some(successor) => {
                self.stored
                    .1
                    .push(PrefilterDelta::decode(&successor.get_changes(Some(&self.layered)).encode()).unwrap());
            }
            None => self.stored = (Arc::new(snapshot.into_inner()), Vec::new()),
        }
        let reopened = LayeredPrefilter::open(Arc::clone(&self.stored.0), &self.stored.1).unwrap();
        let merged = LayeredPrefilter::open(Arc::clone(&self.stored.0), &[reopened.get_changes(None)]).unwrap();
        assert_eq!([reopened.digest(), merged.digest()], [self.client.digest(); 2]);
        self.layered = successor.unwrap_or(reopened);
        self.check_catch_up();
    }

    /// The recent deltas in one pass, and the delta that merges them, must each lead to `client`.
    fn check_catch_up(&mut self) {
        self.history.drain(..self.history.len().saturating_sub(3));
        let (base, expected) = (&self.history[0].0, self.client.digest());
        let merged = PrefilterDelta::decode(&base.compute_delta(&self.client).unwrap().encode()).unwrap();
        base.clone().apply_delta(&merged, &expected).unwrap();
        let layered = LayeredPrefilter::open(Arc::new(base.encode()), &[]).unwrap();
        for deltas in [self.history.iter().map(|(_, delta)| delta).collect(), vec![&merged]] {
            layered.apply_deltas(&deltas, &expected).unwrap();
            let mut snapshot = Cursor::new(Vec::new());
            layered.write_successor(&deltas, &mut snapshot).unwrap().unwrap();
            assert!(snapshot.into_inner() == self.client.encode(), "{} deltas give another snapshot", deltas.len());
        }
    }

    fn publish_changes(&mut self, changes: Vec<Change>, popular_sites: Option<&PopularSites>) -> PrefilterDelta {
        self.publish_with_seed(changes, &self.table.seed(), popular_sites)
    }

    /// Publishes `changes` after one undone attempt, and returns the filter delta.
    fn publish_with_seed(
        &mut self,
        changes: Vec<Change>,
        seed: &Seed,
        popular_sites: Option<&PopularSites>,
    ) -> PrefilterDelta {
        let (delta, _) = self.table.compute_delta(changes, false).unwrap();
        let applied = self.table.apply_delta(&delta, seed).unwrap();
        let undone = self.state.apply_delta(&applied, &self.table, popular_sites).unwrap();
        let filter_delta = PrefilterDelta::decode(&undone.delta().encode()).unwrap();
        self.state.undo(undone);
        assert!(self.state.filter().encode() == self.client.encode(), "undo did not restore the filter");
        assert_eq!(*self.state.apply_delta(&applied, &self.table, popular_sites).unwrap().delta(), filter_delta);

        self.history.push((self.client.clone(), filter_delta.clone()));
        let previous = (self.client.encode(), self.client.digest());
        assert_eq!(self.client.apply_delta(&filter_delta, &[0; 32]), Err(PrefilterError::DigestMismatch));
        assert!((self.client.encode(), self.client.digest()) == previous, "a failed delta modified the filter");
        self.client.apply_delta(&filter_delta, &self.state.filter().digest()).unwrap();
        self.update_layered_filter(&filter_delta);
        filter_delta
    }

    fn assert_matches_table(&self) {
        let (format, prefix_bits) = (self.client.format(), self.client.prefix_bits());
        let popular_sites = self.state.popular_sites();
        let rebuilt = PrefilterState::from_table(format, &self.table, popular_sites).unwrap();
        assert_eq!(self.client.digest(), rebuilt.filter().digest());
        assert!(self.client.encode() == rebuilt.filter().encode(), "the encoding depends on the history");
        let model = compute_model(format, &self.table);
        assert_eq!(self.client.prefix_count(), model.values().map(BTreeSet::len).sum::<usize>());
        for hash in (0..ID_COUNT).map(create_hash).chain(self.table.iter_records().map(|record| record.hash())) {
            let kind = self.table.get_record(&hash).map(|record| record.kind());
            let is_exempt = popular_sites.as_slice().binary_search(&hash).is_ok() && kind.is_none();
            let expected = match model.get(&get_prefix(prefix_bits, &hash)).filter(|_| !is_exempt) {
                _ if format.is_typed && kind == Some(RecordKind::Exception) => FilterMatch::Exception,
                None => FilterMatch::Absent,
                Some(members) => {
                    let (code, subtable) = *members.first().unwrap();
                    FilterMatch::Prefix {
                        subtable: subtable.filter(|_| members.iter().all(|member| member.1 == subtable)),
                        threat_type: code.map(|code| ThreatType::ALL[usize::from(code) - 1]),
                    }
                }
            };
            assert_eq!(self.client.find_match(&hash), expected);
            assert_eq!(self.layered.find_match(&hash), Some(expected));
            assert_eq!(self.client.contains(&hash), matches!(expected, FilterMatch::Prefix { .. }));
        }
    }
}

/// At 9 to 14 bits, many records share a prefix.
fn generate_format() -> impl Strategy<Value = PrefilterFormat> {
    (prop_oneof![1..=64u8, 9..=14u8, Just(64)], any::<bool>(), prop::bool::weighted(0.7)).prop_map(
        |(bits, is_located, is_typed)| {
            let prefix_bits = bits.min(64 - u8::from(is_located) - 2 * u8::from(is_typed));
            PrefilterFormat { prefix_bits, is_located, is_typed }
        },
    )
}

proptest! {
    #![proptest_config(create_config(96))]

    #[test]
    fn filter_matches_table_after_each_delta(
        format in generate_format(),
        initial_count in prop_oneof![Just(0), Just(ID_COUNT - 400)],
        steps in prop::collection::vec(
            (
                0..ID_COUNT,
                prop_oneof![0..40u64, 0..250u64, 0..ID_COUNT],
                any::<bool>(),
                prop::option::weighted(0.3, 1..9usize),
                prop::option::weighted(0.15, any::<Seed>()),
            ),
            1..7,
        ),
    ) {
        let mut fixture = Fixture::new(format, build_table(ID_COUNT, initial_count), &PopularSites::default());
        for (first_id, count, is_deletion, popular_stride, new_seed) in steps {
            // Every fifth change has the opposite kind, so one delta both adds and removes.
            let create_change = |id| match is_deletion ^ (id % 5 == first_id % 5) {
                true => Change::Delete(create_hash(id)),
                false if (id + count) % 7 == 0 => create_exception(id),
                false => Change::Upsert(create_record(id, count)),
            };
            let changes = (first_id..first_id + count).map(|id| create_change(id % ID_COUNT)).collect();
            let popular_sites =
                popular_stride.map(|stride| PopularSites::new((0..ID_COUNT).step_by(stride).map(create_hash)).unwrap());
            fixture.publish_with_seed(changes, &new_seed.unwrap_or(fixture.table.seed()), popular_sites.as_ref());
            fixture.assert_matches_table();
        }
    }

    #[test]
    fn clustered_prefixes_round_trip(
        format in generate_format(),
        values in prop::collection::vec(prop_oneof![0..3000u64, u64::MAX - 3000..=u64::MAX, any::<u64>()], 0..4000),
    ) {
        let create_raw_hash = |value: u64| *[value.to_be_bytes(); 4].as_flattened().first_chunk().unwrap();
        let hashes: Vec<[u8; 32]> = values.iter().copied().map(create_raw_hash).collect();
        let prefix_bits = u32::from(format.prefix_bits);
        let mut fixture = Fixture::new(format, build_table(ID_COUNT, 0), &PopularSites::default());
        let upserts = hashes.iter().map(|hash| Change::Upsert(Record::new(*hash, ThreatType::Other, "").unwrap()));
        fixture.publish_changes(upserts.collect(), None);
        let built = Prefilter::build(prefix_bits, hashes.iter().copied()).unwrap();
        fixture.assert_matches_table();
        assert_eq!(Prefilter::decode(&built.encode()).unwrap().digest() != fixture.client.digest(), format.is_located || format.is_typed);
        let prefixes: BTreeSet<_> = hashes.iter().map(|hash| get_prefix(prefix_bits, hash)).collect();
        for hash in values.iter().flat_map(|value| [*value, value.wrapping_add(1)]).map(create_raw_hash) {
            assert_eq!(built.contains(&hash), prefixes.contains(&get_prefix(prefix_bits, &hash)));
            assert_eq!(fixture.client.contains(&hash), built.contains(&hash));
        }
        fixture.publish_changes(hashes.into_iter().map(Change::Delete).collect(), None);
        assert_eq!(fixture.client.prefix_count(), 0);
    }
}

#[test]
fn shared_prefix_stays_until_its_last_record_is_removed() {
    let mut fixture = Fixture::new(create_format(40, false), build_table(100, 10), &PopularSites::default());
    let colliding = create_colliding_record(3);
    assert_eq!(fixture.publish_changes(vec![Change::Upsert(colliding.clone())], None).added_count(), 0);
    assert_eq!(fixture.publish_changes(vec![Change::Delete(create_hash(3))], None).removed_count(), 0);
    assert!(fixture.client.contains(&colliding.hash()));
    assert_eq!(fixture.publish_changes(vec![Change::Delete(colliding.hash())], None).removed_count(), 1);
    assert!(!fixture.client.contains(&colliding.hash()));
}

#[test]
fn change_of_kind_travels_in_a_delta() {
    let mut fixture = Fixture::new(create_format(45, false), build_table(100, 10), &PopularSites::default());
    let mut publish_kind = |kind: RecordKind| {
        let delta = fixture.publish_changes(vec![Change::Upsert(Record::new(create_hash(0), kind, "").unwrap())], None);
        (delta.added_count(), delta.removed_count(), fixture.layered.find_match(&create_hash(0)).unwrap())
    };
    let create_match = |threat_type| FilterMatch::Prefix { subtable: None, threat_type: Some(threat_type) };
    assert_eq!(publish_kind(ThreatType::Unwanted.into()), (1, 1, create_match(ThreatType::Unwanted)));
    assert_eq!(publish_kind(RecordKind::Exception), (0, 1, FilterMatch::Exception));
    assert_eq!(publish_kind(ThreatType::Phishing.into()), (1, 0, create_match(ThreatType::Phishing)));
}

#[test]
fn shared_prefix_has_the_type_with_the_lowest_code() {
    let mut fixture = Fixture::new(create_format(40, false), build_table(100, 10), &PopularSites::default());
    let colliding = create_colliding_record(1);
    fixture.publish_changes(vec![Change::Upsert(colliding.clone())], None);
    let create_match = |threat_type| FilterMatch::Prefix { subtable: None, threat_type: Some(threat_type) };
    assert_eq!(fixture.client.find_match(&colliding.hash()), create_match(ThreatType::Phishing));
    fixture.publish_changes(vec![create_exception(1)], None);
    assert_eq!(fixture.client.find_match(&colliding.hash()), create_match(ThreatType::Other));
    assert_eq!(fixture.client.find_match(&create_hash(1)), FilterMatch::Exception);
}

#[test]
fn exceptions_beyond_the_limit_are_refused_and_change_nothing() {
    let (format, max_count) = (create_format(45, true), MAX_EXCEPTION_COUNT as u64);
    let mut fixture = Fixture::new(format, build_table(max_count + 10, 0), &PopularSites::default());
    fixture.publish_changes((0..max_count).map(create_exception).collect(), None);
    fixture.publish_changes(vec![Change::Delete(create_hash(0)), create_exception(max_count)], None);
    let Fixture { mut table, mut state, client, .. } = fixture;
    let applied = apply_changes(&mut table, vec![create_exception(0)]);
    let expected = PrefilterError::TooManyExceptions(MAX_EXCEPTION_COUNT + 1);
    assert_eq!(state.apply_delta(&applied, &table, None).unwrap_err(), expected);
    assert_eq!(state.filter().digest(), client.digest());
    assert_eq!(PrefilterState::from_table(format, &table, &PopularSites::default()).unwrap_err(), expected);
}

#[test]
fn no_delta_leads_to_another_format() {
    let mut fixtures = [create_untyped_format(45, true), create_format(45, true)]
        .map(|format| Fixture::new(format, build_table(100, 10), &PopularSites::default()));
    assert_eq!(fixtures[0].client.compute_delta(&fixtures[1].client), None);
    let (delta, digest) = (fixtures[1].publish_changes(create_upserts(10..11), None), fixtures[1].client.digest());
    assert_eq!(fixtures[0].layered.apply_deltas(&[&delta], &digest).unwrap_err(), PrefilterError::DeltaMismatch);
}

#[test]
fn popular_site_matches_only_while_it_is_listed() {
    let popular_hash = create_hash(50);
    let mut fixture =
        Fixture::new(create_format(40, false), build_table(100, 10), &PopularSites::new([popular_hash]).unwrap());
    let colliding = create_colliding_record(50);
    fixture.publish_changes(vec![Change::Upsert(colliding.clone())], None);
    assert!(fixture.client.contains(&colliding.hash()) && !fixture.client.contains(&popular_hash));
    fixture.publish_changes(create_upserts(50..51), None);
    assert!(fixture.client.contains(&popular_hash));
    fixture.publish_changes(vec![Change::Delete(popular_hash)], None);
    assert!(!fixture.client.contains(&popular_hash));
    fixture.publish_changes(Vec::new(), Some(&PopularSites::default()));
    assert!(fixture.client.contains(&popular_hash));
}

#[test]
fn state_rejects_table_that_lacks_the_delta() {
    let old_table = build_table(100, 10);
    let popular_sites = PopularSites::new([create_hash(50)]).unwrap();
    let mut state = PrefilterState::from_table(create_format(40, false), &old_table, &popular_sites).unwrap();
    let digest = state.filter().digest();
    let (mut table, mut other_table) = (old_table.clone(), old_table.clone());
    let applied = apply_changes(&mut table, create_upserts(50..51));
    assert_eq!(state.apply_delta(&applied, &old_table, None).unwrap_err(), PrefilterError::DeltaMismatch);
    apply_changes(&mut other_table, create_upserts(51..52));
    assert_eq!(state.apply_delta(&applied, &other_table, None).unwrap_err(), PrefilterError::DeltaMismatch);
    let second_applied = apply_changes(&mut table, create_upserts(51..52));
    assert_eq!(state.apply_delta(&second_applied, &table, None).unwrap_err(), PrefilterError::DeltaMismatch);
    assert_eq!(state.filter().digest(), digest);
}

#[test]
fn delta_of_another_filter_changes_nothing() {
    let mut fixture = Fixture::new(create_untyped_format(40, false), build_table(1000, 1000), &PopularSites::default());
    let delta = fixture.publish_changes((0..500).map(|id| Change::Delete(create_hash(id))).collect(), None);
    for (prefix_bits, ids, expected) in [
        (40, 0..10, PrefilterError::DeltaMismatch),
        (32, 0..1000, PrefilterError::DeltaMismatch),
        (40, 1..1001, PrefilterError::DigestMismatch),
    ] {
        let mut filter = Prefilter::build(prefix_bits, ids.map(create_hash)).unwrap();
        let previous = filter.encode();
        assert_eq!(filter.apply_delta(&delta, &fixture.client.digest()), Err(expected));
        assert!(filter.encode() == previous, "a failed delta modified the filter");
    }
}

#[test]
fn peak_delta_fits_the_client_lane() {
    let mut fixture = Fixture::new(create_format(40, false), build_table(20_000, 10_000), &PopularSites::default());
    // The entropy of 10,000 uniform 40-bit prefixes with their types is 37,693 bytes; the lane carries 40,000 per five minutes.
    let size = fixture.publish_changes(create_upserts(10_000..20_000), None).encode().len();
    assert!(size <= 37_900, "delta has {size} bytes");
}

#[test]
fn build_rejects_invalid_prefix_bits() {
    let result = PrefilterState::from_table(create_format(62, true), &build_table(100, 0), &PopularSites::default());
    assert_eq!(result.unwrap_err(), PrefilterError::InvalidPrefixBits(62));
    for prefix_bits in [0, 65, 256 + 40] {
        assert_eq!(Prefilter::build(prefix_bits, []).unwrap_err(), PrefilterError::InvalidPrefixBits(prefix_bits));
    }
}

/// At 13 bits, unlisted hashes match often, and many prefixes have both pairs.
#[test]
fn located_row_proves_presence_or_absence() {
    let mut fixture = Fixture::new(create_format(13, true), build_table(ID_COUNT, 7_600), &PopularSites::default());
    assert!(fixture.publish_changes(create_upserts(7_600..ID_COUNT), None).moved_count() > 0);
    let (table, mut counts) = (&fixture.table, BTreeMap::new());
    for hash in (0..2 * ID_COUNT).map(create_hash) {
        let FilterMatch::Prefix { subtable: Some(subtable), .. } = fixture.client.find_match(&hash) else { continue };
        let row = get_candidate_rows(table.geometry(), &SEED, &hash)[usize::from(subtable)];
        let answer = table.read_row_answer(subtable.into(), row);
        let record = verify_row(table.geometry(), &table.roots(), subtable, row, &answer).unwrap().find_record(&hash);
        assert_eq!(record, table.get_record(&hash).as_ref().map(PartialRecord::from));
        *counts.entry((subtable, record.is_some())).or_insert(0) += 1;
    }
    assert!(counts.len() == 4 && counts.values().all(|&count| count > 1_000), "counts={counts:?}");
}

/// Returns the entropy in bytes of `count` uniform values below `2^value_bits`.
fn compute_entropy(count: usize, value_bits: f64) -> f64 {
    (0..count).map(|index| ((value_bits.exp2() - index as f64) / (count - index) as f64).log2()).sum::<f64>() / 8.0
}

#[test]
fn moves_are_encoded_as_ranks_and_a_reseed_as_a_bitmap() {
    const HEADERS_SIZE: usize = 41;
    let mut fixture = Fixture::new(create_format(45, true), build_table(125_000, 124_700), &PopularSites::default());
    let delta = fixture.publish_changes(create_upserts(124_700..125_000), None);
    assert_eq!((delta.added_count(), delta.removed_count()), (300, 0));
    assert!(delta.moved_count() > 300, "{delta:?}");
    let entropy = compute_entropy(300, 48.0) + compute_entropy(delta.moved_count(), 124_700_f64.log2());
    assert!((delta.encode().len() - HEADERS_SIZE) as f64 <= 1.01 * entropy, "entropy={entropy}");

    let delta = fixture.publish_with_seed(Vec::new(), &[8; 32], None);
    assert_eq!((delta.added_count(), delta.removed_count()), (0, 0));
    assert!(delta.moved_count() > 50_000 && delta.encode().len() <= HEADERS_SIZE + 125_000 / 8, "{delta:?}");
    fixture.assert_matches_table();
}

/// The moves of a foreign delta name ranks of prefixes that have both pairs, which no computed delta does.
#[test]
fn located_delta_of_another_filter_changes_nothing() {
    for prefix_bits in [8, 12, 45] {
        let create_fixture = |is_located, record_count| {
            let table = build_table(ID_COUNT, record_count);
            Fixture::new(create_format(prefix_bits, is_located), table, &PopularSites::default())
        };
        let mut fixture = create_fixture(true, 700);
        let changes = (0..50).map(|id| Change::Delete(create_hash(id))).chain(create_upserts(700..750)).collect();
        let delta = fixture.publish_with_seed(changes, &[8; 32], None);
        assert!(delta.moved_count() > 10, "{delta:?}");
        for (is_located, record_count, expected) in [
            (false, 700, PrefilterError::DeltaMismatch),
            (true, 10, PrefilterError::DeltaMismatch),
            (true, 3_000, PrefilterError::DigestMismatch),
        ] {
            let mut filter = create_fixture(is_located, record_count).client;
            let previous = filter.encode();
            assert_eq!(filter.apply_delta(&delta, &fixture.client.digest()), Err(expected));
            assert!(filter.encode() == previous, "a failed delta modified the filter");
        }
    }
}

/// A snapshot that changes from its first to its second contents, as a file can.
struct ChangingSnapshot([Vec<u8>; 2], AtomicBool);

impl AsRef<[u8]> for ChangingSnapshot {
    fn as_ref(&self) -> &[u8] {
        &self.0[usize::from(self.1.load(Ordering::Relaxed))]
    }
}

#[test]
fn flipped_bit_in_a_snapshot_never_changes_a_location() {
    let mut fixture = Fixture::new(create_format(45, true), build_table(100, 30), &PopularSites::default());
    fixture.publish_changes(
        vec![Change::Delete(create_hash(3)), Change::Upsert(create_record(50, 0)), create_exception(4)],
        None,
    );
    let (intact, changes) = (fixture.history[0].0.encode(), &fixture.stored.1);
    assert_eq!(changes.len(), 1);
    for bit in 0..8 * intact.len() {
        let mut damaged = intact.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let opened_after = LayeredPrefilter::open(Arc::new(damaged.clone()), changes).ok();
        let snapshot = Arc::new(ChangingSnapshot([intact.clone(), damaged], false.into()));
        let opened_before = LayeredPrefilter::open(snapshot.clone(), changes).unwrap();
        snapshot.1.store(true, Ordering::Relaxed);
        for filter in
            opened_after.iter().filter(|filter| filter.digest() == fixture.client.digest()).chain([&opened_before])
        {
            for hash in (0..60).map(create_hash) {
                assert!(
                    filter.find_match(&hash).is_none_or(|found| found == fixture.client.find_match(&hash)),
                    "bit={bit}"
                );
            }
        }
    }
}
