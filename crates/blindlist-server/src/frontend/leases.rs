//! Admission: the slot leases of one group, and the tickets that carry them across members and restarts.
//!
//! The members of a group never talk to each other. Each grants leases by itself; a client presents one ticket to
//! both, and a presented ticket displaces a lease that was only offered. So both converge on the same assignment.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use blindlist_protocol::messages::client::{TagKey, Ticket};
use blindlist_protocol::{ByteArray, SecretKey, encode, encode_into};
use blindlist_runtime::{Now, Random, Time, prefetch_value};
use subtle::ConstantTimeEq;

use super::address_limit::{AddressLimit, ClientAddress};

/// A ticket displaces a holder of a lower priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LeasePriority {
    /// The client has not presented the ticket, and may have adopted the other member's.
    Offered,
    /// The lease was granted in a grace period.
    Provisional,
    Confirmed,
}

/// The session that asks for a lease.
#[derive(Clone, Copy)]
pub(super) struct LeaseRequester {
    pub session_index: u32,
    pub address: ClientAddress,
}

/// One client's hold on a lease.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub ticket_id: [u8; 8],
    pub requester: LeaseRequester,
    priority: LeasePriority,
}

impl Holder {
    pub fn has_presented_ticket(&self) -> bool {
        self.priority > LeasePriority::Offered
    }
}

/// The result of a request for a lease.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Grant {
    /// `None` if the group is full, or has no room for the session's address.
    pub lease_index: Option<u32>,
    /// The session that lost the lease to this one.
    pub displaced_session: Option<u32>,
}

pub(super) struct LeaseTable {
    holders: Vec<Option<Holder>>,
    free_indices: BTreeSet<u32>,
    /// `leases_per_group`.
    pub own_count: usize,
    /// A client without a ticket gets a lease only while fewer are taken.
    pub limit: usize,
    /// Whether tickets may take more than `own_count` leases outside a grace period.
    pub allows_surplus: bool,
    pub address_limit: AddressLimit,
    mac_key: [u8; 32],
    /// The second member offers the upper half of the free indices, so that the members rarely offer the same one.
    offers_upper_half: bool,
    /// Until then the table may lack admitted clients, so new leases yield to their tickets.
    grace_end: Time,
    last_request_time: Time,
    lease_timeout: Duration,
    random: Box<dyn Random>,
}

impl LeaseTable {
    /// `lease_counts` runs from the group's own leases to the highest `limit`.
    ///
    /// Tickets hold for one link profile. Those of the previous one would displace clients that have moved to the group.
    pub fn new(
        lease_counts: RangeInclusive<usize>,
        (ticket_key, profile_serial): (&SecretKey, u32),
        (group_index, member_index): (usize, usize),
        lease_timeout: Duration,
        random: Box<dyn Random>,
        now: Now,
    ) -> Self {
        let (own_count, max_count) = lease_counts.into_inner();
        Self {
            holders: vec![None; max_count],
            free_indices: (0..max_count as u32).collect(),
            own_count,
            limit: own_count,
            allows_surplus: true,
            address_limit: AddressLimit::new(own_count),
            mac_key: blake3::derive_key("blindlist ticket v1", &encode(&(ticket_key, group_index, profile_serial))),
            offers_upper_half: member_index > 0,
            grace_end: now.time + lease_timeout,
            last_request_time: now.time,
            lease_timeout,
            random,
        }
    }

    /// Returns the leases that may be taken now. A lower `limit` does not end any at once.
    pub fn get_capacity(&self) -> usize {
        self.own_count.max(self.limit).max(self.count_leases())
    }

    pub fn count_leases(&self) -> usize {
        self.holders.len() - self.free_indices.len()
    }

    pub fn get_holder(&self, lease_index: u32) -> Option<Holder> {
        *self.holders.get(lease_index as usize)?
    }

    pub fn prefetch_holder(&self, lease_index: u32) {
        self.holders.get(lease_index as usize).inspect(|holder| prefetch_value(*holder));
    }

    /// Starts a grace period if no client was heard for a while, as in a partition or a pause. Leases time out then.
    pub fn record_request(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.last_request_time, now) > self.lease_timeout / 2 {
            self.grace_end = now + self.lease_timeout;
        }
    }

    /// Decides on the lease of a session that holds `current` and presents `ticket`.
    pub fn grant_lease(
        &mut self,
        now: Now,
        requester: LeaseRequester,
        current: Option<u32>,
        ticket: Option<Ticket>,
    ) -> Grant {
        if let Some(lease_index) = current {
            let holder = self.get_holder(lease_index).expect("a session's lease has a holder");
            let priority = match ticket.filter(|ticket| ticket.id == holder.ticket_id) {
                None => LeasePriority::Offered,
                Some(_) if now.time >= self.grace_end => LeasePriority::Confirmed,
                Some(ticket) if self.is_valid(now, &ticket) => holder.priority.max(get_ticket_priority(&ticket)),
                Some(_) => holder.priority.max(LeasePriority::Provisional),
            };
            self.holders[lease_index as usize] = Some(Holder { priority, ..holder });
            if priority > LeasePriority::Offered {
                return Grant { lease_index: current, displaced_session: None };
            }
        }
        let other_count = self.count_leases() - self.address_limit.count_address_leases(requester.address);
        let has_capacity = current.is_some() || self.address_limit.has_capacity(requester.address, other_count);
        // A ticket does not lift the limit, since one address could collect many. But admitted clients return in any
        // order, so in a grace period each address counts as the first. A reconnection adds no lease to the address.
        let is_return =
            |ticket: &Ticket| self.is_returning(now, ticket) && self.address_limit.has_capacity(requester.address, 0);
        let is_reconnection = |ticket: &Ticket| {
            self.get_holder(ticket.lease_index).is_some_and(|held| held.requester.address == requester.address)
        };
        let is_within_limit = |ticket: &Ticket| has_capacity || is_return(ticket) || is_reconnection(ticket);
        // After a group's return, some indices below `own_count` are free although the group is full.
        let has_room = current.is_some() || self.allows_surplus || self.count_leases() < self.own_count;
        let is_accepted = |ticket: &Ticket| is_within_limit(ticket) && self.is_ticket_accepted(now, ticket, has_room);
        if let Some(ticket) = ticket.filter(is_accepted) {
            if let Some(lease_index) = current {
                self.release_lease(lease_index);
            }
            let holder = Holder { ticket_id: ticket.id, requester, priority: get_ticket_priority(&ticket) };
            let displaced = self.replace_holder(ticket.lease_index, Some(holder));
            return Grant {
                lease_index: Some(ticket.lease_index),
                displaced_session: displaced.map(|holder| holder.requester.session_index),
            };
        }
        let can_allocate = current.is_none() && has_capacity;
        let lease_index = if can_allocate { self.allocate_lease(requester) } else { current };
        Grant { lease_index, displaced_session: None }
    }

    pub fn release_lease(&mut self, lease_index: u32) {
        self.replace_holder(lease_index, None);
    }

    /// Returns a fresh ticket for the holder of `lease_index`.
    pub fn issue_ticket(&self, now: Now, lease_index: u32) -> Option<Ticket> {
        let (holder, lifetime) = (self.get_holder(lease_index)?, 4 * self.lease_timeout);
        let ticket = Ticket {
            id: holder.ticket_id,
            lease_index,
            not_after: now.unix_seconds.saturating_add(lifetime.as_secs()).try_into().unwrap_or(u32::MAX),
            is_provisional: now.time < self.grace_end && holder.priority < LeasePriority::Confirmed,
            mac: ByteArray::default(),
        };
        Some(Ticket { mac: self.compute_mac(&ticket), ..ticket })
    }

    /// Returns a random ticket ID, or the key of the version tags for a client without a ticket.
    pub fn draw_tag_key(&mut self) -> TagKey {
        self.random.next_u64().to_le_bytes()
    }

    fn is_valid(&self, now: Now, ticket: &Ticket) -> bool {
        now.unix_seconds <= ticket.not_after.into() && bool::from(self.compute_mac(ticket).0.ct_eq(&ticket.mac.0))
    }

    /// Returns whether `ticket` may be that of an admitted client whose lease the table has lost.
    fn is_returning(&self, now: Now, ticket: &Ticket) -> bool {
        now.time < self.grace_end && !ticket.is_provisional
    }

    /// Returns whether `ticket` is valid and names a lease that it may take. A free lease needs `has_room`.
    fn is_ticket_accepted(&self, now: Now, ticket: &Ticket, has_room: bool) -> bool {
        let is_available = |holder: &Option<Holder>| match holder {
            None => has_room || self.is_returning(now, ticket),
            Some(held) => held.priority < get_ticket_priority(ticket) || held.ticket_id == ticket.id,
        };
        self.holders.get(ticket.lease_index as usize).is_some_and(is_available) && self.is_valid(now, ticket)
    }

    fn replace_holder(&mut self, lease_index: u32, holder: Option<Holder>) -> Option<Holder> {
        let previous = std::mem::replace(&mut self.holders[lease_index as usize], holder);
        let get_address = |holder: Holder| holder.requester.address;
        self.address_limit.move_lease(previous.map(get_address), holder.map(get_address));
        if holder.is_some() {
            self.free_indices.remove(&lease_index);
        } else {
            self.free_indices.insert(lease_index);
        }
        previous
    }

    /// Offers a random free lease within `limit`. If a client could predict it, that client could take it with an old ticket.
    pub fn allocate_lease(&mut self, requester: LeaseRequester) -> Option<u32> {
        if self.count_leases() >= self.limit {
            return None;
        }
        // A client that comes from a dead group reaches the second member a tick later. Spare indices prevent most conflicts.
        let index_count = if self.limit > self.own_count { self.holders.len() } else { self.limit };
        let highest_index = *self.free_indices.range(..index_count as u32).next_back()?;
        let lowest_index = *self.free_indices.first()?;
        let offset = self.random.next_below(u64::from(highest_index - lowest_index) / 2 + 1) as u32;
        let lease_index = *if self.offers_upper_half {
            self.free_indices.range(highest_index - offset..).next()
        } else {
            self.free_indices.range(..=lowest_index + offset).next_back()
        }?;
        let ticket_id = self.draw_tag_key();
        self.replace_holder(lease_index, Some(Holder { ticket_id, requester, priority: LeasePriority::Offered }));
        Some(lease_index)
    }

    fn compute_mac(&self, ticket: &Ticket) -> ByteArray<8> {
        let fields = (ticket.id, ticket.lease_index, ticket.not_after, ticket.is_provisional);
        let hash = blake3::keyed_hash(&self.mac_key, encode_into(&fields, &mut [0; 32]));
        ByteArray(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

fn get_ticket_priority(ticket: &Ticket) -> LeasePriority {
    if ticket.is_provisional { LeasePriority::Provisional } else { LeasePriority::Confirmed }
}

#[cfg(test)]
mod tests {
    use blindlist_link::AddressGroup;
    use blindlist_runtime::SeededRandom;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    fn get_now(seconds: u64) -> Now {
        Now { time: Time(seconds * 1_000_000_000), unix_seconds: 1000 + seconds }
    }

    fn create_table(lease_count: usize, position: (usize, usize), start_seconds: u64) -> LeaseTable {
        let key = SecretKey::generate(&mut SeededRandom::new(1));
        let random = Box::new(SeededRandom::new(start_seconds + position.1 as u64));
        LeaseTable::new(lease_count..=2 * lease_count, (&key, 0), position, TIMEOUT, random, get_now(start_seconds))
    }

    fn create_requester(session_index: u32) -> LeaseRequester {
        LeaseRequester { session_index, address: ClientAddress::new([10, 0, 0, 1].into(), AddressGroup::from_hash(0)) }
    }

    fn admit_session(table: &mut LeaseTable, seconds: u64, session_index: u32) -> Option<Ticket> {
        let lease_index =
            table.grant_lease(get_now(seconds), create_requester(session_index), None, None).lease_index?;
        let ticket = table.issue_ticket(get_now(seconds), lease_index);
        table.grant_lease(get_now(seconds), create_requester(session_index), Some(lease_index), ticket);
        ticket
    }

    #[test]
    fn full_group_refuses_until_a_lease_is_released() {
        let mut table = create_table(1, (0, 0), 0);
        let ticket = admit_session(&mut table, 20, 0).unwrap();
        assert_eq!(admit_session(&mut table, 20, 1), None);
        table.release_lease(ticket.lease_index);
        assert!(admit_session(&mut table, 20, 1).is_some());
    }

    #[test]
    fn ticket_displaces_a_new_client_only_during_the_grace_period_after_a_restart() {
        let ticket = admit_session(&mut create_table(1, (0, 0), 0), 20, 0);
        for (new_client_seconds, expected) in
            [(22, Grant { lease_index: Some(0), displaced_session: Some(7) }), (32, Grant::default())]
        {
            let mut restarted = create_table(1, (0, 0), 21);
            admit_session(&mut restarted, new_client_seconds, 7).unwrap();
            assert_eq!(restarted.grant_lease(get_now(new_client_seconds), create_requester(8), None, ticket), expected);
        }
    }

    #[test]
    fn second_member_adopts_the_ticket_of_the_first() {
        let (mut first, mut second) = (create_table(4, (3, 0), 0), create_table(4, (3, 1), 0));
        let ticket = admit_session(&mut first, 20, 0);
        let own = second.grant_lease(get_now(20), create_requester(5), None, None).lease_index;
        let expected = ticket.map(|ticket| ticket.lease_index);
        assert!(matches!((expected, own), (Some(0..2), Some(2..4))));
        assert_eq!(second.grant_lease(get_now(20), create_requester(5), own, ticket).lease_index, expected);
        assert_eq!(second.count_leases(), 1);
    }

    #[test]
    fn collected_tickets_give_an_address_half_of_the_leases_at_most_and_only_in_a_grace_period() {
        let mut issuer = create_table(1200, (0, 0), 0);
        let tickets = Vec::from_iter((0..1200).map(|session_index| admit_session(&mut issuer, 20, session_index)));
        let address = ClientAddress::new([203, 0, 113, 1].into(), AddressGroup::from_hash(1));
        for (seconds, expected) in [(22, 600), (32, 256)] {
            let mut table = create_table(1200, (0, 0), 21);
            for (session_index, &ticket) in (0..).zip(&tickets) {
                let other = create_requester(session_index);
                let requester = if session_index < 500 { other } else { LeaseRequester { address, ..other } };
                table.grant_lease(get_now(seconds), requester, None, ticket);
            }
            assert_eq!(table.address_limit.count_address_leases(address), expected);
        }
    }

    #[test]
    fn forged_expired_and_foreign_tickets_displace_nobody() {
        let ticket = admit_session(&mut create_table(1, (0, 0), 0), 20, 0).unwrap();
        let forged = Ticket { not_after: ticket.not_after + 1, ..ticket };
        for (group_index, seconds, ticket) in [(0, 21, forged), (0, 61, ticket), (1, 21, ticket)] {
            let mut table = create_table(1, (group_index, 0), seconds);
            admit_session(&mut table, seconds, 7).unwrap();
            assert_eq!(table.grant_lease(get_now(seconds), create_requester(8), None, Some(ticket)), Grant::default());
        }
    }
}
