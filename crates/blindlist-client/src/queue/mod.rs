//! The bounded queue of checks. The link thread runs part of it, so it never reads the prefilter: checks arrive with
//! their lookups planned, and leave through [`CheckQueue::take_unplanned_checks`] to be planned again.

mod caller;
mod check;
mod deferred;
mod delivery;
mod details;
mod findings;
mod slot_rate;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound;
use std::time::Duration;

use blindlist_runtime::Time;
use blindlist_table::Stripe;

pub(crate) use self::caller::{Answer, Hash, LookupTarget};
use self::caller::{Caller, Waiter, needs_detail};
pub(crate) use self::check::{Check, CheckMode, PrefixMatch};
use self::deferred::DeferredWork;
pub(crate) use self::deferred::SlotOutcome;
use self::details::DetailLookups;
use self::findings::Findings;
pub(crate) use self::slot_rate::SlotRate;
use crate::answered_version::AnsweredVersion;
use crate::{CallerId, Refusal};

/// The most callers with unfinished checks or a cache. An idle caller's cache makes room for a new caller.
pub(crate) const MAX_CALLERS: usize = 64;
/// The weight that a caller may hold beyond its queue capacity, for checks that share lookups.
const SPARE_WEIGHT: usize = 4096;

/// One expression of one caller in one version.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub caller: CallerId,
    pub version: u64,
    pub target: LookupTarget,
    /// The stripe of its slot, if it only collects a detail.
    pub detail_stripe: Option<Stripe>,
}

/// A version and the end of its freshness.
#[derive(Clone, Copy, Default)]
pub(crate) struct FreshVersion {
    /// 0 if no version is known.
    pub number: u64,
    pub valid_until: Time,
}

pub(crate) struct CheckQueue {
    version: FreshVersion,
    pub answered_version: AnsweredVersion,
    /// Set while every check is refused at once.
    global_refusal: Option<Refusal>,
    /// By serial, which is the order of submission.
    checks: BTreeMap<u64, Check>,
    /// The expiry and the serial of each check.
    expiries: BTreeSet<(Time, u64)>,
    /// The caller, the ID and the serial of each check that the program can cancel.
    cancellable_checks: BTreeSet<(CallerId, u64, u64)>,
    next_serial: u64,
    /// The checks that wait for a fresh version, for its prefilter, or to be planned for them.
    unplanned: Vec<Waiter>,
    deferred: DeferredWork,
    details: DetailLookups,
    callers: BTreeMap<CallerId, Caller>,
    /// The caller that got the most recent slot.
    last_served: CallerId,
    /// The slots that went to another lookup than the oldest.
    overtake_count: u64,
    /// The `overtake_limit` and the serial of each check.
    overtake_limits: BTreeSet<(u64, u64)>,
    slot_rate: SlotRate,
    capacity: usize,
    cache_capacity: usize,
}

impl CheckQueue {
    pub fn new(slot_rate: SlotRate, capacity: usize, cache_capacity: usize) -> Self {
        Self {
            version: FreshVersion::default(),
            answered_version: AnsweredVersion::default(),
            global_refusal: None,
            checks: BTreeMap::new(),
            expiries: BTreeSet::new(),
            cancellable_checks: BTreeSet::new(),
            next_serial: 0,
            unplanned: Vec::new(),
            deferred: DeferredWork::default(),
            details: DetailLookups::default(),
            callers: BTreeMap::new(),
            last_served: CallerId::default(),
            overtake_count: 0,
            overtake_limits: BTreeSet::new(),
            slot_rate,
            capacity,
            cache_capacity,
        }
    }

    /// Follows a change of the link profile. Every queued check stays, for at least `timeout` from its start.
    pub fn set_slot_rate(&mut self, slot_rate: SlotRate, capacity: usize, timeout: Duration) {
        (self.slot_rate, self.capacity) = (slot_rate, capacity);
        self.update_expiries(|check| check.deadline = check.deadline.max(check.start_time + timeout));
    }

    fn update_expiries(&mut self, update: impl FnMut(&mut Check)) {
        self.checks.values_mut().for_each(update);
        self.expiries = self.checks.iter().map(|(&serial, check)| (check.get_expiry(), serial)).collect();
    }

    /// Returns the number of the current version if it is fresh at `now`.
    fn get_fresh_version(&self, now: Time) -> Option<u64> {
        (now < self.version.valid_until).then_some(self.version.number)
    }

    pub fn count_queued_lookups(&self) -> usize {
        self.callers.values().map(|caller| caller.queue.len()).sum()
    }

    /// Returns the records whose detail is being collected.
    pub fn count_pending_details(&self) -> usize {
        self.details.len()
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Answers `check` from the cache and queues the `targets` that remain. Without `targets` it waits to be planned.
    pub fn submit_check(&mut self, now: Time, mut check: Check, mut targets: Option<Vec<LookupTarget>>) {
        let version = self.version.number;
        check.start_attempt(version, targets.as_deref().unwrap_or_default());
        check.report_filter_matches();
        let caller_id = check.caller;
        let create_lookup = |target| Lookup { caller: caller_id, version, target, detail_stripe: None };
        let mut details = Vec::new();
        if let (Some(targets), Some(caller)) = (&mut targets, self.callers.get_mut(&check.caller)) {
            caller.last_used = now;
            targets.retain(|&target| {
                let partial = self.details.find(&create_lookup(target)).map(|detail| &detail.record);
                let answer = partial.filter(|record| record.is_some()).or_else(|| caller.get_cached_answer(&target));
                details.extend(answer.filter(|answer| needs_detail(answer)).map(|answer| (target, answer.clone())));
                answer.map(|answer| check.record_answer(&target.hash, answer)).is_none()
            });
            check.remove_disproved_matches(targets);
        }
        check.report_suspected(now);
        let repeats_detail = self.repeats_only_details(&check);
        if let Some(targets) = &mut targets {
            // The slots for which the client is sure to keep a version suffice for one long record.
            let is_short_of_time = !self.slot_rate.can_collect_twice(targets.len(), check.deadline - now);
            let capacity = if repeats_detail && check.has_long_detail && is_short_of_time { 1 } else { self.capacity };
            check.defer_excess_targets(targets, capacity);
        }
        if targets.take_if(|targets| targets.is_empty() && !check.findings.lacks_details()).is_some()
            && self.answered_version.record_answer(version)
        {
            return check.send_answer(now, self.version);
        }
        check.report_first_match(now, self.version, &self.answered_version);
        if let Err(reason) = self.admit_check(now, &mut check, targets.as_deref().unwrap_or_default()) {
            return check.send_refusal(now, reason);
        }
        check.report_wait();
        self.next_serial += 1;
        let check_serial = *check.serial.get_or_insert(self.next_serial);
        check.attempt += 1;
        let waiter = Waiter { check_serial, attempt: check.attempt };
        let caller = self.callers.entry(check.caller).or_default();
        if let Some(mut targets) = targets {
            check.remaining_count = targets.len();
            check.admission_version.get_or_insert(version);
            if repeats_detail {
                details.extend(targets.drain(..).map(|target| (target, None)));
            }
            for (target, record) in details {
                self.details.get_or_insert(create_lookup(target), record).waiters.push(waiter);
            }
            let queued_repeat_count = if caller.queue.is_empty() { 0 } else { caller.repeat_count };
            caller.repeat_count = queued_repeat_count.max(targets.len().saturating_sub(1));
            targets.into_iter().for_each(|target| caller.add_waiter(version, target, waiter));
        } else {
            self.unplanned.push(waiter);
        }
        caller.last_used = now;
        self.insert_check(check_serial, check);
    }

    /// Returns whether the lookups of `check` follow its decision, and so take only the slots that no other decision needs.
    fn repeats_only_details(&self, check: &Check) -> bool {
        self.slot_rate.stripe_count > 1 && check.is_decided()
    }

    /// Withdraws the unsent lookups, because the version or the prefilter that they were planned for has changed.
    pub fn unplan_queued_lookups(&mut self) {
        self.unplanned.extend(self.callers.values_mut().flat_map(|caller| caller.drain_queue(self.version.number)));
    }

    /// Returns whether checks wait to be planned although the version is fresh at `now`.
    pub fn needs_planning(&self, now: Time) -> bool {
        !self.unplanned.is_empty() && self.get_fresh_version(now).is_some()
    }

    /// Removes the checks that wait to be planned, in the order of submission. Each must be answered or submitted again.
    pub fn take_unplanned_checks(&mut self) -> Vec<Check> {
        let mut waiters = mem::take(&mut self.unplanned);
        waiters.retain(|waiter| is_waiting(&self.checks, waiter));
        waiters.sort_unstable();
        let mut checks: Vec<_> = waiters.iter().filter_map(|waiter| self.remove_check(waiter.check_serial)).collect();
        checks.iter_mut().for_each(|check| check.findings = Findings::default());
        self.details.prune(|_, waiters| waiters.retain(|waiter| is_waiting(&self.checks, waiter)));
        checks
    }

    /// Refuses every check that needs a slot, now and later, with `reason`; or stops doing so.
    pub fn set_global_refusal(&mut self, now: Time, reason: Option<Refusal>) {
        self.global_refusal = reason;
        if let Some(reason) = reason {
            self.update_expiries(|check| (check.deadline, check.is_extended, check.refusal) = (now, false, reason));
            self.expire_checks(now);
        }
    }

    /// Returns the lookup for the next slot, which reads `stripe`. Every decision precedes every detail.
    pub fn take_lookup(&mut self, now: Time, stripe: Stripe) -> Option<Lookup> {
        let version = self.get_fresh_version(now)?;
        self.take_decision_lookup(version).or_else(|| self.details.take_lookup(version, stripe))
    }

    /// Callers take turns, unless an older check needs the slot to finish in time.
    fn take_decision_lookup(&mut self, version: u64) -> Option<Lookup> {
        let later_callers = self.callers.range((Bound::Excluded(self.last_served), Bound::Unbounded));
        let (&next, _) = later_callers.chain(&self.callers).find(|(_, caller)| !caller.queue.is_empty())?;
        let first_serials =
            self.callers.iter().filter_map(|(&id, caller)| Some((caller.get_first_serial(version)?, id)));
        let oldest = first_serials.min().map_or(next, |(_, id)| id);
        let reserved_count = self.iter_waiting_callers().map(|(_, caller)| caller.repeat_count as u64).sum::<u64>();
        let may_overtake =
            self.overtake_limits.first().is_none_or(|&(limit, _)| self.overtake_count + reserved_count < limit);
        let caller = if may_overtake { next } else { oldest };
        self.overtake_count += u64::from(caller != oldest);
        self.last_served = caller;
        Some(Lookup { caller, version, target: self.callers.get_mut(&caller)?.queue.pop_front()?, detail_stripe: None })
    }

    /// Refuses the checks that have expired, or extends those that have lost slots to new versions.
    ///
    /// Admission cannot reserve those slots, since it does not know how many versions will follow.
    pub fn expire_checks(&mut self, now: Time) {
        let mut ended_serials = BTreeMap::<CallerId, BTreeSet<u64>>::new();
        let has_version = self.get_fresh_version(now).is_some();
        while let Some(&(_, serial)) = self.expiries.first().filter(|&&(expiry, _)| expiry <= now) {
            let caller = self.checks[&serial].caller;
            if self.answer_with_whole_records(now, serial, self.version) {
                ended_serials.entry(caller).or_default().insert(serial);
                continue;
            }
            let Some(mut check) = self.remove_check(serial) else { break };
            if has_version && self.global_refusal.is_none() && check.may_extend(self.version.number) {
                check.is_extended = true;
                // Details use only spare slots, so they must not suspend the turns of the callers.
                if !self.repeats_only_details(&check) {
                    check.overtake_limit = 0;
                }
                self.insert_check(serial, check);
                continue;
            }
            let reason = if has_version || self.global_refusal.is_some() {
                check.refusal
            } else {
                Refusal::NoFreshVersion { filter_age: None }
            };
            check.send_refusal(now, reason);
            ended_serials.entry(caller).or_default().insert(serial);
        }
        for (caller, serials) in ended_serials {
            self.prune_waiters(caller, |serial| serials.contains(&serial));
        }
    }

    /// Returns the earliest expiry of a check.
    pub fn get_next_deadline(&self) -> Option<Time> {
        self.expiries.first().map(|&(expiry, _)| expiry)
    }

    /// Refuses the oldest check of `caller` with `check_id`, if there is one, and withdraws its unsent lookups.
    pub fn cancel_check(&mut self, now: Time, caller: CallerId, check_id: u64) -> bool {
        let mut checks = self.cancellable_checks.range((caller, check_id, 0)..=(caller, check_id, u64::MAX));
        let Some(&(.., serial)) = checks.next() else { return false };
        if let Some(check) = self.remove_check(serial) {
            check.send_refusal(now, Refusal::Cancelled);
        }
        self.prune_waiters(caller, |other| other == serial);
        true
    }

    fn iter_waiting_callers(&self) -> impl Iterator<Item = (CallerId, &Caller)> {
        self.callers.iter().filter(|(_, caller)| !caller.queue.is_empty()).map(|(&id, caller)| (id, caller))
    }

    /// Returns the slots that a new version could repeat, once `caller` has queued a check of `lookup_count` lookups.
    ///
    /// Each caller has at most one partly answered check.
    fn count_repeated_slots(&self, caller: CallerId, lookup_count: usize) -> usize {
        let (mut own_count, mut other_count) = (lookup_count.saturating_sub(1), 0);
        for (id, waiting) in self.iter_waiting_callers() {
            if id == caller {
                own_count = own_count.max(waiting.repeat_count);
            } else {
                other_count += waiting.repeat_count;
            }
        }
        own_count + other_count
    }

    /// Withdraws the checks of `caller` whose serial `has_ended`. It costs no time for the checks of other callers.
    fn prune_waiters(&mut self, caller: CallerId, has_ended: impl Fn(u64) -> bool) {
        // Each use skips the waiters of ended checks, so this only bounds their memory.
        if self.unplanned.len() > 2 * self.checks.len() {
            self.unplanned.retain(|waiter| is_waiting(&self.checks, waiter));
            self.unplanned.sort_unstable();
            self.unplanned.dedup();
        }
        let prune = |waiters: &mut Vec<Waiter>| {
            waiters.retain(|waiter| !has_ended(waiter.check_serial));
            // The waiters of earlier attempts must keep no lookup.
            waiters.drain(..waiters.iter().take_while(|waiter| !is_waiting(&self.checks, waiter)).count());
        };
        self.details.prune(|owner, waiters| {
            if owner == caller {
                prune(waiters)
            }
        });
        self.callers.entry(caller).and_modify(|caller| caller.prune_queue(self.version.number, prune));
    }

    /// Makes room for the caller of `check`, or returns why its `targets` cannot be queued.
    ///
    /// Refusing on arrival keeps the queue short enough for every accepted check to be served in time.
    fn admit_check(&mut self, now: Time, check: &mut Check, targets: &[LookupTarget]) -> Result<(), Refusal> {
        if let Some(reason) = self.global_refusal {
            return Err(reason);
        }
        if targets.len() > self.capacity {
            return Err(Refusal::TooManyLookups { lookup_count: targets.len(), capacity: self.capacity });
        }
        if check.mode == CheckMode::Local {
            return Err(Refusal::Timeout);
        }
        if check.admission_version.is_some() {
            return self.admit_restart(now, check, targets.len());
        }
        let caller = self.callers.get(&check.caller);
        let is_new = |target| caller.is_none_or(|caller| !caller.waiters.contains_key(&(self.version.number, target)));
        let new_count = targets.iter().filter(|&&target| is_new(target)).count();
        let other_count = self.iter_waiting_callers().filter(|&(id, _)| id != check.caller).count();
        if new_count > 0 {
            let slot_count = self.slot_rate.count_slots(check.deadline - now).max(self.capacity);
            let spare_count =
                slot_count.checked_sub(self.count_queued_lookups() + new_count).ok_or(Refusal::QueueFull)?;
            // One caller must not be able to reserve the share of a second.
            let own_count = caller.map_or(0, |caller| caller.queue.len()) + new_count;
            let is_guaranteed = other_count < 2 && own_count <= self.capacity / (other_count + 1);
            if !is_guaranteed && spare_count < self.count_repeated_slots(check.caller, targets.len()) {
                return Err(Refusal::QueueFull);
            }
            check.overtake_limit = self.overtake_count + spare_count as u64;
        }
        let Some(caller) = caller else { return self.evict_idle_callers() };
        // An idle caller may exceed its share with one check. A larger share for all would outlast the timeout.
        let share = if caller.queue.is_empty() { self.capacity } else { self.capacity / (other_count + 1) };
        let is_full = new_count > 0 && caller.queue.len() + new_count > share
            || caller.check_weight > 0 && caller.check_weight + check.get_weight() > 2 * self.capacity + SPARE_WEIGHT;
        if is_full { Err(Refusal::QueueFull) } else { Ok(()) }
    }

    /// Gives the `lookup_count` repeated lookups of `check` the spare slots, and then those of its extension.
    ///
    /// A check that cannot reach its decision even then is refused at once, and leaves its slots to the later ones.
    fn admit_restart(&self, now: Time, check: &mut Check, lookup_count: usize) -> Result<(), Refusal> {
        let required_count = self.count_queued_lookups() + lookup_count;
        let spare_count = self.slot_rate.count_slots(check.deadline - now).saturating_sub(required_count);
        check.overtake_limit = self.overtake_count + spare_count as u64;
        let slot_count = self.slot_rate.count_slots(check.get_extended_deadline() - now);
        // The queue may have the lookups of later checks, which this one precedes.
        let earlier_counts = self.checks.range(..check.serial.unwrap_or(0)).map(|(_, earlier)| earlier.remaining_count);
        let has_room = required_count <= slot_count || earlier_counts.sum::<usize>() + lookup_count <= slot_count;
        if has_room || self.repeats_only_details(check) { Ok(()) } else { Err(Refusal::QueueFull) }
    }

    /// Makes room for one more caller by dropping the caches of the least recently used idle ones.
    fn evict_idle_callers(&mut self) -> Result<(), Refusal> {
        while self.callers.len() >= MAX_CALLERS {
            let idle_callers = self.callers.iter().filter(|(_, caller)| caller.check_weight == 0);
            let (&oldest, _) = idle_callers.min_by_key(|(_, caller)| caller.last_used).ok_or(Refusal::QueueFull)?;
            self.callers.remove(&oldest);
        }
        Ok(())
    }

    fn insert_check(&mut self, check_serial: u64, check: Check) {
        self.expiries.insert((check.get_expiry(), check_serial));
        self.overtake_limits.insert((check.overtake_limit, check_serial));
        self.callers.entry(check.caller).and_modify(|caller| caller.check_weight += check.get_weight());
        if check.mode == CheckMode::Cancellable {
            self.cancellable_checks.insert((check.caller, check.id, check_serial));
        }
        self.checks.insert(check_serial, check);
    }

    fn remove_check(&mut self, check_serial: u64) -> Option<Check> {
        let check = self.checks.remove(&check_serial)?;
        self.expiries.remove(&(check.get_expiry(), check_serial));
        self.cancellable_checks.remove(&(check.caller, check.id, check_serial));
        self.overtake_limits.remove(&(check.overtake_limit, check_serial));
        self.callers.entry(check.caller).and_modify(|caller| caller.check_weight -= check.get_weight());
        Some(check)
    }
}

fn is_waiting(checks: &BTreeMap<u64, Check>, waiter: &Waiter) -> bool {
    checks.get(&waiter.check_serial).is_some_and(|check| check.attempt == waiter.attempt)
}

#[cfg(test)]
mod tests;
