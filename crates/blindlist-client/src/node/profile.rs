//! The move of both links to another link profile. The queue, the prefilter, the version and the port stay.
//!
//! A client draws its profile once on new links, and again only when one of its groups drains, when all are full, or when
//! the profile turns out to be a retired root's. It sends no slot from then until both new groups have admitted it, which
//! with a long tick happens between two slots. If there are none, and the drain outlasts the move timeout, it uses the draining groups again. Every decision follows
//! from time and from received messages.

use std::sync::Arc;

use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{LinkProfile, ProfileListing};
use blindlist_runtime::Time;

use super::admission::{JoinReason, Mode};
use super::tick::TickState;
use super::{ClientNode, draw_stripe_offset};
use crate::operator_link::OperatorLink;

/// The progress of the choice of a link profile.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ProfileState {
    /// New links have sent no slot.
    #[default]
    Undrawn,
    /// A group drains, and still answers the slots in flight. With a long tick there are none.
    Draining,
    /// A group does not admit the profile. The client has last joined because of these listings.
    Drained([ProfileListing; 2]),
    /// The links look for groups of a drawn profile. It `is_fallback` if those of the other profile were full.
    Moving { is_fallback: bool },
    /// The links send slots.
    Settled,
}

impl ClientNode {
    /// Returns the profile of the links.
    pub fn link_profile(&self) -> &LinkProfile {
        self.profile_trust.link_profile()
    }

    /// Returns whether the client may send slots, as far as its profile is concerned.
    pub fn is_profile_served(&self) -> bool {
        match self.profile_state {
            ProfileState::Undrawn => {
                self.profiles.as_ref().is_none_or(|profiles| !profiles.is_outdated()) && !self.is_group_drained()
            }
            ProfileState::Settled => true,
            ProfileState::Draining | ProfileState::Drained(_) | ProfileState::Moving { .. } => false,
        }
    }

    fn is_group_drained(&self) -> bool {
        let listings = self.profiles.iter().flat_map(|profiles| profiles.get_listings());
        listings
            .zip(&self.links)
            .any(|(listing, link)| !link.is_in_groups(&listing.get_groups(self.link_profile().serial)))
    }

    /// Joins other groups as soon as the slots of a drained one are answered, so that the next tick has its slots.
    ///
    /// Without any such groups the client waits for that tick, by which its own has most likely restarted.
    /// Only a datagram may cause this call, since the times of the exchanges with the queue depend on its lock.
    pub(super) fn leave_drained_group(&mut self, now: Time) {
        let may_move = (self.mode, self.profile_state) == (Mode::Querying, ProfileState::Settled)
            && matches!(self.step, TickState::Idle)
            && self.link_profile().has_long_tick()
            && self.is_group_drained()
            && self.profiles.as_ref().is_some_and(|profiles| profiles.has_common_profile(&self.links));
        if !may_move {
            return;
        }
        self.expire_slots(now);
        if !self.slots.has_requests() {
            let (due, interval) = (self.schedule.get_next_deadline(), self.schedule.get_interval());
            self.update_profile(now, JoinReason::Drain { due, interval });
        }
    }

    /// Follows the frontends' listings. Returns whether the client joins for `reason`, so that the current tick is dropped.
    pub(super) fn update_profile(&mut self, now: Time, reason: JoinReason) -> bool {
        let Some(listings) = self.profiles.as_ref().map(|profiles| profiles.get_listings()) else { return false };
        let (previous_state, previous_serial) = (self.profile_state, self.link_profile().serial);
        let is_drained = self.is_group_drained();
        let is_full = self.links.iter().any(OperatorLink::is_service_full)
            && previous_state != ProfileState::Moving { is_fallback: true };
        // The listing of the first operator to answer would otherwise decide alone.
        let is_new = previous_state == ProfileState::Undrawn && listings.iter().all(|listing| listing.serial > 0);
        // A statement of the publisher discards the fetched profiles, so a later profile than the first is confirmed again.
        let is_signed = match previous_serial {
            0 => Some(true),
            _ => self.profiles.as_ref().and_then(|profiles| profiles.contains_profile(self.link_profile())),
        };
        let needs_choice = is_drained || is_full || is_new || is_signed == Some(false);
        // Operators that offer no valid profiles must not keep versions out of the lane.
        let needs_profiles = needs_choice || is_signed.is_none() && !self.is_fetch_urgent;
        self.profiles.iter_mut().for_each(|profiles| profiles.select_objects(needs_profiles));
        if is_drained && self.slots.has_requests() {
            self.profile_state = ProfileState::Draining;
            return false;
        }
        let profiles = self.profiles.as_ref().filter(|_| needs_choice);
        let excluded_serial = is_full.then_some(previous_serial);
        let drawn =
            profiles.and_then(|profiles| profiles.draw_profile(&self.links, excluded_serial, &mut *self.random));
        if drawn.is_some() || !is_drained {
            let serial = drawn.as_ref().map_or(previous_serial, |profile| profile.serial);
            for (link, listing) in self.links.iter_mut().zip(listings) {
                link.restrict_groups(listing.get_groups(serial));
            }
        }
        // A frontend that has just restarted admits clients before it hears its workers.
        let can_serve = |link: &OperatorLink| link.get_serving_mask() != 0 && link.get_newest_listed_number().is_some();
        let is_admitted = self.links.iter().all(|link| link.has_group() && can_serve(link));
        self.profile_state = match (&drawn, previous_state) {
            (Some(_), _) => ProfileState::Moving { is_fallback: is_full },
            (None, _) if is_drained => ProfileState::Drained(listings),
            (None, ProfileState::Draining | ProfileState::Drained(_)) => ProfileState::Moving { is_fallback: false },
            (None, ProfileState::Moving { .. }) if is_admitted => ProfileState::Settled,
            (None, state) => state,
        };
        let has_new_profile = drawn
            .filter(|profile| profile != self.link_profile())
            .inspect(|profile| self.set_link_profile(profile))
            .is_some();
        if is_drained {
            self.links.iter_mut().for_each(OperatorLink::expect_restart);
        }
        if matches!(self.profile_state, ProfileState::Drained(_)) {
            let timeout = self.link_profile().get_move_timeout();
            self.profiles.iter_mut().for_each(|profiles| profiles.record_drain(now, timeout));
        }
        // An operator that lists no common profile gets one join for each listing, and then the pace of the tick.
        let is_interrupted = self.profile_state != previous_state && !self.is_profile_served();
        // A join that is under way continues, so that the first slot after a change of network still follows at once.
        let must_join = match self.mode {
            Mode::Joining { .. } => !self.has_join_phase(),
            mode => has_new_profile || is_interrupted && mode == Mode::Querying && self.has_join_phase(),
        };
        if must_join {
            self.start_joining(now, reason);
        }
        must_join
    }

    /// Returns new links to the deployment's first profile.
    pub(super) fn reset_profile(&mut self) {
        (self.profiles, self.profile_state) = Default::default();
        let trust = Arc::clone(&self.shared.trust);
        if self.link_profile() != trust.link_profile() {
            self.set_link_profile(trust.link_profile());
        }
    }

    fn set_link_profile(&mut self, link_profile: &LinkProfile) {
        let layout = ClientLayout::new(link_profile).expect("verified profiles have a layout");
        self.profile_trust = self.shared.trust.with_link_profile(link_profile).into();
        self.links.iter_mut().for_each(|link| link.set_link_profile(link_profile, layout.request_shape));
        self.slots.set_link_profile(link_profile, layout);
        self.versions.set_trust(Arc::clone(&self.profile_trust));
        // Clients that started together would otherwise all read the same stripe.
        if let Some(&last_send_time) = self.send_times.back() {
            let skipped_count = draw_stripe_offset(&self.profile_trust, &mut *self.random);
            self.sequence = self.sequence.wrapping_add(skipped_count);
            self.send_times.extend((0..skipped_count).map(|_| last_send_time));
        }
    }
}
