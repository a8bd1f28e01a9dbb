//! A change of group without a change of traffic: one of the client's two requests goes to another group.
//!
//! | Reason | Target | The client moves if |
//! |---|---|---|
//! | Both members are overdue | A random other group | Only that group answers. The request of the third tick is then served |
//! | The client has left its first group for that reason | That group | It admits the client, and lacks no version |
//! | A new directory omits the client's group | A random group | The same. After [`MAX_DRAIN_TICKS`] it leaves anyway |
//! | The group has lagged behind the other operator since the links started | A random other group | It admits the client, and lists a newer version |
//!
//! The other member stays, so that a client keeps its group and its lease when the whole operator or its own network was
//! down, and loses no slot when it returns.

use std::net::SocketAddr;

use blindlist_protocol::messages::client::{Admission, ResponseStatus};
use blindlist_runtime::Random;

use super::OperatorLink;
use super::member::Member;

/// A return needs a hello and a request. One more allows for a cookie, and the displaced member's lease lasts four ticks.
const MAX_RETURN_REQUEST_COUNT: u32 = 3;
/// Time for about eight groups, some of which may be full.
pub(super) const MAX_DRAIN_TICKS: u32 = 24;
/// New links try this many groups in place of one that lags. Whichever version the device has kept, they act alike.
pub(super) const MAX_LAG_TRIAL_COUNT: u8 = 4;
/// The ticks between two attempts to return are between one and two times a quarter of the absence, within this range.
const RETURN_INTERVAL_TICKS: (u32, u32) = (3, 60);

/// A member of another group in the place of the client's own member with `member_index`.
pub(super) struct Trial {
    group_position: usize,
    pub member_index: usize,
    displaced: Member,
    /// The ticks of a return so far, or `None` if the client's group is overdue.
    return_tick_count: Option<u32>,
    /// Whether the client moves only to a group that is ahead of its own.
    needs_newer_version: bool,
    /// It counts only once the client has moved.
    pub status: Option<ResponseStatus>,
}

/// The group that the links drew first, while the client is in another. Returning there restores the even spread.
pub(super) struct HomeGroup {
    index: u32,
    absent_tick_count: u32,
    return_tick: u32,
}

impl HomeGroup {
    fn schedule_return(&mut self, random: &mut dyn Random) {
        let interval = (self.absent_tick_count / 4).clamp(RETURN_INTERVAL_TICKS.0, RETURN_INTERVAL_TICKS.1);
        self.return_tick = self.absent_tick_count + interval + random.next_below(interval.into()) as u32;
    }
}

impl OperatorLink {
    pub(super) fn is_on_trial(&self, member_index: usize) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.member_index == member_index)
    }

    /// Returns the member of the client's own group, even if a trial has displaced it.
    pub(super) fn get_own_member(&self, member_index: usize) -> &Member {
        let trial = self.trial.as_ref().filter(|trial| trial.member_index == member_index);
        trial.map_or(&self.members[member_index], |trial| &trial.displaced)
    }

    /// Returns the address of the group's frontend that a trial has displaced until it ends.
    pub fn get_displaced_address(&self) -> Option<SocketAddr> {
        Some(self.trial.as_ref()?.displaced.link.get_address())
    }

    /// Starts, continues or ends a trial. Returns whether the members' statuses are to be ignored in this tick.
    pub(super) fn update_trial(
        &mut self,
        is_querying: bool,
        other_number: Option<u64>,
        random: &mut dyn Random,
    ) -> bool {
        let is_lagging = self.get_newest_listed_number().zip(other_number).map(|(own, other)| own < other);
        if is_lagging == Some(false) {
            self.remaining_lag_trials = 0;
        }
        if self.remaining_drain_ticks > 0 {
            self.update_drain(random);
            return true;
        }
        if self.members.len() < 2 || self.directory.groups.len() < 2 {
            return false;
        }
        self.home.iter_mut().for_each(|home| home.absent_tick_count += u32::from(is_querying));
        let had_trial = self.trial.is_some();
        match self.trial.as_ref().map(|trial| (trial.member_index, trial.return_tick_count)) {
            Some((member_index, None)) => self.check_failover(member_index, random),
            Some((member_index, Some(tick_count))) => self.check_return(member_index, tick_count + 1, random),
            None if self.members.iter().all(|member| member.is_overdue) => {
                let member_index = self.choose_displaced_member(random);
                self.start_failover(member_index, random);
            }
            None if !is_querying || self.leave_time.is_some() => {}
            None if is_lagging == Some(true) && self.remaining_lag_trials > 0 => {
                self.remaining_lag_trials -= 1;
                self.start_trial(self.choose_next_group(random), self.choose_displaced_member(random), Some(0));
                self.trial.iter_mut().for_each(|trial| trial.needs_newer_version = true);
            }
            None => self.start_return(random),
        }
        had_trial || self.trial.is_some()
    }

    /// Tries one listed group after another, for as long as a member of the drained one serves.
    fn update_drain(&mut self, random: &mut dyn Random) {
        let is_served = self.members.iter().any(|member| member.is_serving() && !member.is_overdue);
        self.remaining_drain_ticks =
            if is_served && !self.directory.groups.is_empty() { self.remaining_drain_ticks - 1 } else { 0 };
        if let Some(trial) = &self.trial {
            self.check_return(trial.member_index, trial.return_tick_count.unwrap_or(0) + 1, random);
        }
        if self.remaining_drain_ticks > 0 && self.trial.is_none() {
            let position = random.next_below(self.directory.groups.len() as u64) as usize;
            self.start_trial(position, self.choose_displaced_member(random), Some(0));
        }
    }

    /// Returns the member that has been silent for longer, or a random one.
    fn choose_displaced_member(&self, random: &mut dyn Random) -> usize {
        let [first, second] = [0, 1].map(|index| (self.members[index].is_silent, self.members[index].is_overdue));
        if first == second { random.next_below(2) as usize } else { usize::from(second > first) }
    }

    fn start_failover(&mut self, member_index: usize, random: &mut dyn Random) {
        self.start_trial(self.choose_next_group(random), member_index, None);
        // A group that is down may have room, so it does not count towards a full service.
        self.full_group_count = 0;
    }

    fn check_failover(&mut self, member_index: usize, random: &mut dyn Random) {
        if !self.members[1 - member_index].is_overdue {
            self.end_trial();
        } else if self.members[member_index].is_overdue {
            // The members take turns, since either may be the one that returns.
            self.end_trial();
            self.members[member_index].give_up_session();
            self.start_failover(1 - member_index, random);
        } else if self.members[member_index].link.is_connected() {
            let index = self.group_position.map(|position| self.directory.groups[position].index);
            if let Some(index) = index.filter(|_| self.home.is_none() && self.trust.link_profile().has_long_tick()) {
                self.home.insert(HomeGroup { index, absent_tick_count: 0, return_tick: 0 }).schedule_return(random);
            }
            self.move_to_trial_group();
        }
    }

    fn start_return(&mut self, random: &mut dyn Random) {
        let Some(home) = self.home.as_ref().filter(|home| home.absent_tick_count >= home.return_tick) else { return };
        let position = self.directory.groups.iter().position(|group| group.index == home.index);
        match position.filter(|&position| Some(position) != self.group_position) {
            Some(position) => self.start_trial(position, self.choose_displaced_member(random), Some(0)),
            None => self.home = None,
        }
    }

    fn check_return(&mut self, member_index: usize, tick_count: u32, random: &mut dyn Random) {
        let newest_number = self.get_newest_listed_number();
        let Some(trial) = &mut self.trial else { return };
        trial.return_tick_count = Some(tick_count);
        let required_number = newest_number.map(|number| number.saturating_add(trial.needs_newer_version.into()));
        let can_serve = |status: &ResponseStatus| {
            matches!(status.admission, Admission::Admitted(_))
                && status.versions.iter().any(|version| Some(version.number) >= required_number)
        };
        if trial.status.as_ref().is_some_and(can_serve) {
            self.home = None;
            self.move_to_trial_group();
        } else if trial.status.is_some()
            || tick_count >= MAX_RETURN_REQUEST_COUNT
            || self.members[member_index].is_overdue
            || self.members[1 - member_index].is_overdue
        {
            self.end_trial();
            self.home.iter_mut().for_each(|home| home.schedule_return(random));
        }
    }

    fn start_trial(&mut self, group_position: usize, member_index: usize, return_tick_count: Option<u32>) {
        let member = self.create_member(&self.directory.groups[group_position], member_index);
        let displaced = std::mem::replace(&mut self.members[member_index], member);
        self.trial = Some(Box::new(Trial {
            group_position,
            member_index,
            displaced,
            return_tick_count,
            needs_newer_version: false,
            status: None,
        }));
    }

    pub(super) fn end_trial(&mut self) {
        if let Some(trial) = self.trial.take() {
            self.members[trial.member_index] = trial.displaced;
        }
    }

    /// The lease in the previous group ends with its timeout.
    fn move_to_trial_group(&mut self) {
        let Some(trial) = self.trial.take() else { return };
        let member = self.members.swap_remove(trial.member_index);
        self.join_group(trial.group_position);
        self.members[trial.member_index] = member;
        if let Some(status) = trial.status {
            self.handle_status(trial.member_index, status, self.header.sequence.wrapping_add(1));
        }
    }
}
