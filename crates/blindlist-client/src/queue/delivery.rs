//! The path of a slot's outcome to the checks that wait for it, and their end.

use std::mem;

use blindlist_runtime::Time;

use super::caller::{Waiter, needs_detail};
use super::{Answer, CheckQueue, FreshVersion, Lookup, is_waiting};
use crate::Refusal;

impl CheckQueue {
    /// Delivers the verified answer of a slot whose version is fresh until `expiry`, or queues the lookup again.
    pub fn complete_lookup(&mut self, now: Time, lookup: Lookup, outcome: Result<Answer, Refusal>, expiry: Time) {
        let mut waiters = match lookup.detail_stripe {
            None => {
                let Some(caller) = self.callers.get_mut(&lookup.caller) else { return };
                let Some(waiters) = caller.waiters.remove(&(lookup.version, lookup.target)) else { return };
                waiters
            }
            Some(stripe) => {
                // An entry that has been replaced may be of another history, and has not sent this slot.
                let Some(detail) = self.details.find_mut(&lookup) else { return };
                let Some(index) = detail.sent_stripes.iter().position(|&sent| sent == stripe) else { return };
                detail.sent_stripes.remove(index);
                Vec::new()
            }
        };
        waiters.retain(|waiter| is_waiting(&self.checks, waiter));
        let version = FreshVersion { number: lookup.version, valid_until: expiry };
        match outcome {
            Ok(answer) => self.deliver_answer(now, lookup, waiters, answer, version),
            Err(reason) => self.repeat_lookup(lookup, waiters, reason),
        }
        // A slot that named an older version would be known to be real, so its chunks are discarded.
        let is_unfinished = self.details.find(&lookup).is_some_and(|detail| detail.get_unsent_chunks() != 0);
        if lookup.version != self.version.number && is_unfinished {
            let waiters = self.details.remove(&lookup);
            self.abandon_details(now, waiters, version);
        }
    }

    fn repeat_lookup(&mut self, lookup: Lookup, waiters: Vec<Waiter>, reason: Refusal) {
        let detail_waiters = self.details.find(&lookup).into_iter().flat_map(|detail| &detail.waiters);
        for waiter in waiters.iter().chain(detail_waiters) {
            self.checks.entry(waiter.check_serial).and_modify(|check| check.refusal = reason);
        }
        if lookup.version != self.version.number {
            self.unplanned.extend(waiters);
        } else if let Some(caller) = self.callers.get_mut(&lookup.caller).filter(|_| !waiters.is_empty()) {
            caller.waiters.insert((lookup.version, lookup.target), waiters);
            caller.queue.push_front(lookup.target);
        }
    }

    /// Adds `answer` to the chunks that have arrived, and gives the result to `undecided` and to their waiters.
    fn deliver_answer(
        &mut self,
        now: Time,
        lookup: Lookup,
        mut undecided: Vec<Waiter>,
        mut answer: Answer,
        version: FreshVersion,
    ) {
        let mut decided = Vec::new();
        if let Some(detail) = self.details.find_mut(&lookup) {
            if detail.record.is_some() { &mut decided } else { &mut undecided }.extend(mem::take(&mut detail.waiters));
            answer.iter_mut().zip(&detail.record).for_each(|(record, earlier)| record.add_chunks(earlier));
            detail.record.clone_from(&answer);
        }
        if needs_detail(&answer) {
            self.details.get_or_insert(lookup, answer.clone()).waiters.extend(decided.iter().chain(&undecided));
        } else {
            self.details.remove(&lookup);
        }
        if let Some(caller) = self.callers.get_mut(&lookup.caller).filter(|_| lookup.version == self.version.number) {
            caller.cache_answer(lookup.target, answer.clone(), self.cache_capacity);
        }
        let waiters = undecided.into_iter().map(|waiter| (waiter, false));
        for (waiter, is_decided) in decided.into_iter().map(|waiter| (waiter, true)).chain(waiters) {
            let check = self.checks.get_mut(&waiter.check_serial).filter(|check| check.attempt == waiter.attempt);
            let Some(check) = check else { continue };
            if is_decided {
                check.record_detail(&lookup.target.hash, &answer);
            } else {
                check.record_answer(&lookup.target.hash, &answer);
                check.remaining_count -= 1;
            }
            self.advance_check(now, waiter, version);
        }
    }

    fn advance_check(&mut self, now: Time, waiter: Waiter, version: FreshVersion) {
        let Some(check) = self.checks.get_mut(&waiter.check_serial) else { return };
        if check.remaining_count > 0 || check.findings.lacks_details() {
            check.report_first_match(now, version, &self.answered_version);
        } else if check.has_deferred_targets && !check.findings.has_decision()
            || !self.answered_version.record_answer(version.number)
        {
            self.unplanned.push(waiter);
        } else if let Some(check) = self.remove_check(waiter.check_serial) {
            check.send_answer(now, version);
        }
    }

    /// Restarts the checks that wait for chunks of `version`, which the links have left.
    ///
    /// One that has a whole record, and too little time to collect all of them again, ends with the records that it has.
    pub(super) fn abandon_details(&mut self, now: Time, waiters: Vec<Waiter>, version: FreshVersion) {
        for waiter in waiters {
            let check = self.checks.get(&waiter.check_serial).filter(|check| check.attempt == waiter.attempt);
            let Some(check) = check else { continue };
            if self.slot_rate.can_collect_twice(check.findings.list_threat_indices().len(), check.deadline - now)
                || !self.answer_with_whole_records(now, waiter.check_serial, version)
            {
                self.unplanned.push(waiter);
            }
        }
    }

    /// Ends a check whose most specific record is whole, and which lacks only other details. Returns whether it has.
    pub(super) fn answer_with_whole_records(&mut self, now: Time, check_serial: u64, version: FreshVersion) -> bool {
        let has_answer = now < version.valid_until
            && self.checks.get(&check_serial).is_some_and(|check| check.has_whole_record(version.number))
            && self.answered_version.record_answer(version.number);
        let check = has_answer.then(|| self.remove_check(check_serial)).flatten();
        check.map(|check| check.send_answer(now, version)).is_some()
    }
}
