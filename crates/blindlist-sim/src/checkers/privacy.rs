//! P1: what an operator or the network sees depends neither on the row nor on whether a slot is real.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;

use blindlist_dpf::{BLOCK_SIZE, Prg, evaluate_key, get_key_size};
use blindlist_protocol::messages::client::SlotHeader;
use blindlist_protocol::{Operator, SavedVersion, SlotKind, Trust};
use blindlist_runtime::Time;
use blindlist_table::{SUBTABLE_COUNT, get_candidate_rows};
use zerocopy::FromBytes;

use crate::adversary::ObservedFrame;
use crate::cluster::SendRecord;

/// A sum of fair bits exceeds this many standard deviations with a probability under 1e-13, which allows for
/// 100,000 bit pairs in each of a million seeds.
const MAX_DEVIATION: f64 = 7.5;

/// The time and a hash of everything that the network and both operators observe, other than ciphertext and keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace(Vec<(Time, u64)>);

impl Trace {
    /// Returns the time of the first event that differs from `other`, or `None` if the traces are identical.
    pub fn find_difference(&self, other: &Self) -> Option<Time> {
        let common_count = self.0.iter().zip(&other.0).take_while(|(left, right)| left == right).count();
        [self, other].into_iter().filter_map(|trace| Some(trace.0.get(common_count)?.0)).min()
    }

    /// Returns the number of events.
    pub fn count_events(&self) -> usize {
        self.0.len()
    }

    fn add_event(&mut self, time: Time, event: impl Hash) {
        let mut hasher = DefaultHasher::new();
        event.hash(&mut hasher);
        self.0.push((time, hasher.finish()));
    }
}

/// Counts how often each bit of one operator's view agrees with each secret label.
#[derive(Default)]
struct Agreement {
    sample_count: u32,
    counts: Vec<Vec<u32>>,
}

impl Agreement {
    fn add_sample(&mut self, view: &[u8], labels: &[bool]) {
        let bits: Vec<u32> = (0..8 * view.len()).map(|index| u32::from(view[index / 8] >> (index % 8) & 1)).collect();
        self.counts.resize_with(labels.len(), || vec![0; bits.len()]);
        for (counts, &label) in self.counts.iter_mut().zip(labels) {
            counts.iter_mut().zip(&bits).for_each(|(count, bit)| *count += bit ^ u32::from(!label));
        }
        self.sample_count += 1;
    }

    /// Returns the label, the bit and the deviation of a pair that is correlated.
    fn find_correlation(&self) -> Option<(usize, usize, f64)> {
        let total = f64::from(self.sample_count);
        let mut pairs = self.counts.iter().enumerate().flat_map(|(label, counts)| {
            let get_deviation = move |count| (2.0 * f64::from(count) - total).abs() / total.sqrt();
            counts.iter().enumerate().map(move |(bit, &count)| (label, bit, get_deviation(count)))
        });
        pairs.find(|&(.., deviation)| deviation > MAX_DEVIATION)
    }
}

/// A client's IP address and a slot header. Its NAT may change the port between the copies of one request.
type SlotName = (IpAddr, Vec<u8>);

pub(crate) struct PrivacyChecker {
    slot_kind: SlotKind,
    trust: Trust,
    pub trace: Trace,
    /// The keys of each slot, for each operator. A restarted client reuses slot names, so each name has a list.
    slots: BTreeMap<SlotName, [Vec<Vec<u8>>; 2]>,
}

impl PrivacyChecker {
    pub fn new(trust: Trust) -> Self {
        Self { slot_kind: trust.link_profile().slot_kind, trust, trace: Trace::default(), slots: BTreeMap::new() }
    }

    pub fn record_send(&mut self, send: &SendRecord) {
        let shape = (send.shape.datagram_size, send.shape.datagram_count);
        self.trace.add_event(send.time, (send.source, send.destination, shape, send.header));
    }

    pub fn record_frame(&mut self, time: Time, frame: &ObservedFrame) {
        let is_slot = frame.kind == SlotHeader::KIND;
        let (visible, keys) = frame.body.split_at(if is_slot { size_of::<SlotHeader>() } else { frame.body.len() });
        self.trace.add_event(time, (frame.operator, frame.client_address, frame.kind, visible, keys.len()));
        if is_slot {
            let copies = &mut self.slots.entry((frame.client_address.ip(), visible.to_vec())).or_default()
                [frame.operator.index()];
            // Both frontends of a group receive the same keys.
            if !copies.iter().any(|copy| copy == keys) {
                copies.push(keys.to_vec());
            }
        }
    }

    /// Checks the recorded keys, and returns how many real and dummy slots it tested.
    ///
    /// The checker colludes: it combines both operators' keys to learn each row, and tests each operator's view alone
    /// against that. A slot is real if its rows are those of one of `workload_hashes`.
    pub fn check_keys<'a>(
        &self,
        find_version: impl Fn(u64) -> Option<&'a SavedVersion>,
        workload_hashes: &BTreeSet<[u8; 32]>,
    ) -> Result<[u64; 2], String> {
        self.check_seeds()?;
        // The sizes of keys and evaluations depend on the domain.
        let mut agreements_by_domain: BTreeMap<u32, [Agreement; 2]> = BTreeMap::new();
        let mut versions = BTreeMap::new();
        let (mut slot_counts, mut dummy_subtables) = ([0; 2], Agreement::default());
        for ((_, header), [first, second]) in &self.slots {
            let number = SlotHeader::ref_from_bytes(header).map_or(0, |header| header.version.get());
            let ([first], [second], Some(version)) = (&first[..], &second[..], find_version(number)) else { continue };
            let (prg, real_rows) = versions.entry(number).or_insert_with(|| {
                let get_rows = |hash| self.list_real_points(version, hash);
                (
                    Prg::derive(&version.id().digest.0),
                    workload_hashes.iter().flat_map(get_rows).collect::<BTreeSet<_>>(),
                )
            });
            let domain_size = self.get_domain_size(version);
            let agreements = agreements_by_domain.entry(domain_size).or_default();
            let Some(rows) = self.add_slot(agreements, domain_size, prg, [first, second], real_rows) else { continue };
            let is_real = real_rows.contains(&rows);
            slot_counts[usize::from(!is_real)] += 1;
            if self.slot_kind == SlotKind::Located && !is_real {
                // All eight bits of the sample are the sub-table.
                dummy_subtables.add_sample(&[u8::MAX * u8::from(rows[0] >= domain_size / 2)], &[true]);
            }
        }
        if let Some((.., deviation)) = dummy_subtables.find_correlation() {
            return Err(format!("dummies prefer one sub-table by {deviation:.1} standard deviations"));
        }
        for (operator, agreement) in
            agreements_by_domain.values().flat_map(|agreements| Operator::BOTH.iter().zip(agreements))
        {
            if let Some((label, bit, deviation)) = agreement.find_correlation() {
                return Err(format!(
                    "bit {bit} of operator {operator}'s keys and evaluations follows label {label} (0: constant, 1: real \
                     slot, then row bits) by {deviation:.1} standard deviations in {} keys",
                    agreement.sample_count
                ));
            }
        }
        Ok(slot_counts)
    }

    /// Returns the points of the keys of each slot that a lookup of `hash` may take.
    fn list_real_points(&self, version: &SavedVersion, hash: &[u8; 32]) -> Vec<Vec<u32>> {
        let [first, second] =
            get_candidate_rows(self.trust.get_layout(version.manifest()).geometry, &version.manifest().seed.0, hash);
        match self.slot_kind {
            SlotKind::Paired => vec![vec![first, second]],
            SlotKind::Located => vec![vec![first], vec![self.get_domain_size(version) / 2 + second]],
        }
    }

    /// Returns the points that one key chooses from. A located key has both sub-tables, each padded to a power of two of leaves.
    fn get_domain_size(&self, version: &SavedVersion) -> u32 {
        let geometry = self.trust.get_layout(version.manifest()).geometry;
        match self.slot_kind {
            SlotKind::Paired => geometry.row_count(),
            SlotKind::Located => 2 << geometry.depth(),
        }
    }

    /// Returns each key with its padding, which depends on the link profile.
    fn iter_keys<'a>(&self, slot_keys: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let key_count = if self.slot_kind == SlotKind::Paired { SUBTABLE_COUNT } else { 1 };
        slot_keys.chunks(slot_keys.len() / key_count)
    }

    fn check_seeds(&self) -> Result<(), String> {
        let mut seeds = BTreeSet::new();
        for key in self.slots.values().flatten().flatten().flat_map(|keys| self.iter_keys(keys)) {
            if !seeds.insert(&key[..BLOCK_SIZE]) {
                return Err(format!("a root seed repeats after {} distinct ones", seeds.len()));
            }
        }
        Ok(())
    }

    /// Returns the point of each of the slot's keys, or `None` if the keys are from different runs of a client.
    fn add_slot(
        &self,
        agreements: &mut [Agreement; 2],
        row_count: u32,
        prg: &Prg,
        slot_keys: [&[u8]; 2],
        real_rows: &BTreeSet<Vec<u32>>,
    ) -> Option<Vec<u32>> {
        let mut rows = vec![0; self.iter_keys(slot_keys[0]).count()];
        let mut views = Vec::new();
        for (row, (first, second)) in
            rows.iter_mut().zip(self.iter_keys(slot_keys[0]).zip(self.iter_keys(slot_keys[1])))
        {
            let [first, second] = [first, second].map(|key| &key[..get_key_size(row_count)]);
            let evaluations = [first, second].map(|key| evaluate_key(prg, row_count, key));
            let differences = evaluations[0].iter().zip(&evaluations[1]).map(|(left, right)| left ^ right);
            let differences: Vec<_> = differences.enumerate().filter(|&(_, byte)| byte != 0).take(2).collect();
            let [(byte_index, byte)] = differences[..] else { return None };
            *row = 8 * byte_index as u32 + byte.trailing_zeros();
            // The last byte starts at the row, to expose a bias that moves with it.
            let create_view = |key, evaluation: &[u8]| {
                [key, evaluation, &[evaluation[byte_index].rotate_right(byte.trailing_zeros())]].concat()
            };
            views.push([create_view(first, &evaluations[0]), create_view(second, &evaluations[1])]);
        }
        let is_real = real_rows.contains(&rows);
        for (row, views) in rows.iter().zip(views) {
            let mut labels = vec![true, is_real];
            labels.extend((0..row_count.next_power_of_two().ilog2()).map(|bit| row >> bit & 1 == 1));
            agreements.iter_mut().zip(views).for_each(|(agreement, view)| agreement.add_sample(&view, &labels));
        }
        Some(rows)
    }
}
