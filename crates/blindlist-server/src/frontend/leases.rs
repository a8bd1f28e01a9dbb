//! Admission: the slot leases of one group, and the tickets that carry them across members and restarts.
//!
//! The members of a group never talk to each other. Each grants leases by itself; a client presents one ticket to
//! both, and a presented ticket displaces a lease that was only offered. So both converge on the same assignment.

use std::collections::BTreeSet;
use std::time::Duration;

use blindlist_link::AddressGroup;
use blindlist_protocol::messages::client::{TagKey, Ticket};
use blindlist_protocol::{ByteArray, SecretKey, encode};
use blindlist_runtime::{Now, Random, Time};
use subtle::ConstantTimeEq;

use super::address_limit::AddressLimit;

/// A ticket displaces a holder of a lower rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// The client has not presented the ticket, and may have adopted the other member's.
    Offered,
    /// The lease was granted in the grace period after a start.
    Provisional,
    Firm,
}

/// The session that asks for a lease.
#[derive(Clone, Copy)]
pub(super) struct Claimant {
    pub session_index: u32,
    /// `None` if the session's address is exempt from the [`AddressLimit`].
    pub address_group: Option<AddressGroup>,
}

/// One client's hold on a lease.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub ticket_id: [u8; 8],
    pub claimant: Claimant,
    rank: Rank,
}

impl Holder {
    pub fn has_presented_ticket(&self) -> bool {
        self.rank > Rank::Offered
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
    address_limit: AddressLimit,
    mac_key: [u8; 32],
    /// The second member grants from the highest index down, so that the members rarely grant the same one.
    grants_descending: bool,
    /// Until then, new leases yield to the tickets of clients from before a restart.
    grace_end: Time,
    ticket_lifetime: Duration,
    random: Box<dyn Random>,
}

impl LeaseTable {
    pub fn new(
        lease_count: u32,
        ticket_key: &SecretKey,
        (group_index, member_index): (usize, usize),
        lease_timeout: Duration,
        random: Box<dyn Random>,
        now: Now,
    ) -> Self {
        Self {
            holders: vec![None; lease_count as usize],
            free_indices: (0..lease_count).collect(),
            address_limit: AddressLimit::new(lease_count as usize),
            mac_key: blake3::derive_key("blindlist ticket v1", &encode(&(ticket_key, group_index))),
            grants_descending: member_index > 0,
            grace_end: now.time + lease_timeout,
            ticket_lifetime: 4 * lease_timeout,
            random,
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.holders.len()
    }

    pub fn count_leases(&self) -> usize {
        self.holders.len() - self.free_indices.len()
    }

    pub fn get_holder(&self, lease_index: u32) -> Option<Holder> {
        *self.holders.get(lease_index as usize)?
    }

    /// Decides on the lease of a session that holds `current` and presents `ticket`.
    pub fn grant_lease(&mut self, now: Now, claimant: Claimant, current: Option<u32>, ticket: Option<Ticket>) -> Grant {
        if let Some(lease_index) = current {
            let holder = self.get_holder(lease_index).expect("a session's lease has a holder");
            let rank = match ticket.filter(|ticket| ticket.id == holder.ticket_id) {
                None => Rank::Offered,
                Some(_) if now.time >= self.grace_end => Rank::Firm,
                Some(ticket) if self.is_valid(now, &ticket) => holder.rank.max(get_rank(&ticket)),
                Some(_) => holder.rank.max(Rank::Provisional),
            };
            self.holders[lease_index as usize] = Some(Holder { rank, ..holder });
            if rank > Rank::Offered {
                return Grant { lease_index: current, displaced_session: None };
            }
        }
        let has_capacity = current.is_some()
            || claimant.address_group.is_none_or(|group| self.address_limit.has_capacity(group, self.count_leases()));
        // A ticket does not lift the limit, since one address could collect many. A reconnection adds no lease to it.
        let is_reconnection = |ticket: &Ticket| {
            self.get_holder(ticket.lease_index)
                .is_some_and(|held| held.claimant.address_group == claimant.address_group)
        };
        if let Some(ticket) =
            ticket.filter(|ticket| (has_capacity || is_reconnection(ticket)) && self.is_honoured(now, ticket))
        {
            if let Some(lease_index) = current {
                self.release_lease(lease_index);
            }
            let holder = Holder { ticket_id: ticket.id, claimant, rank: get_rank(&ticket) };
            let displaced = self.replace_holder(ticket.lease_index, Some(holder));
            return Grant {
                lease_index: Some(ticket.lease_index),
                displaced_session: displaced.map(|holder| holder.claimant.session_index),
            };
        }
        let lease_index = if current.is_none() && has_capacity { self.allocate_lease(claimant) } else { current };
        Grant { lease_index, displaced_session: None }
    }

    pub fn release_lease(&mut self, lease_index: u32) {
        self.replace_holder(lease_index, None);
    }

    /// Returns a fresh ticket for the holder of `lease_index`.
    pub fn issue_ticket(&self, now: Now, lease_index: u32) -> Option<Ticket> {
        let holder = self.get_holder(lease_index)?;
        let ticket = Ticket {
            id: holder.ticket_id,
            lease_index,
            not_after: now.unix_seconds.saturating_add(self.ticket_lifetime.as_secs()),
            is_provisional: now.time < self.grace_end && holder.rank < Rank::Firm,
            mac: ByteArray::default(),
        };
        Some(Ticket { mac: self.compute_mac(&ticket), ..ticket })
    }

    /// Returns a random ticket ID, or the key of the version tags for a client without a ticket.
    pub fn draw_tag_key(&mut self) -> TagKey {
        self.random.next_u64().to_le_bytes()
    }

    fn is_valid(&self, now: Now, ticket: &Ticket) -> bool {
        now.unix_seconds <= ticket.not_after && bool::from(self.compute_mac(ticket).0.ct_eq(&ticket.mac.0))
    }

    /// Returns whether `ticket` is valid and names a lease that it may take.
    fn is_honoured(&self, now: Now, ticket: &Ticket) -> bool {
        let is_available = |holder: &Option<Holder>| {
            holder.is_none_or(|held| held.rank < get_rank(ticket) || held.ticket_id == ticket.id)
        };
        self.holders.get(ticket.lease_index as usize).is_some_and(is_available) && self.is_valid(now, ticket)
    }

    fn replace_holder(&mut self, lease_index: u32, holder: Option<Holder>) -> Option<Holder> {
        let previous = std::mem::replace(&mut self.holders[lease_index as usize], holder);
        let get_address_group = |holder: Option<Holder>| holder?.claimant.address_group;
        self.address_limit.move_lease(get_address_group(previous), get_address_group(holder));
        if holder.is_some() {
            self.free_indices.remove(&lease_index);
        } else {
            self.free_indices.insert(lease_index);
        }
        previous
    }

    fn allocate_lease(&mut self, claimant: Claimant) -> Option<u32> {
        let lease_index = *if self.grants_descending { self.free_indices.last() } else { self.free_indices.first() }?;
        let ticket_id = self.draw_tag_key();
        self.replace_holder(lease_index, Some(Holder { ticket_id, claimant, rank: Rank::Offered }));
        Some(lease_index)
    }

    fn compute_mac(&self, ticket: &Ticket) -> ByteArray<16> {
        let fields = (ticket.id, ticket.lease_index, ticket.not_after, ticket.is_provisional);
        let hash = blake3::keyed_hash(&self.mac_key, &encode(&fields));
        ByteArray(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

fn get_rank(ticket: &Ticket) -> Rank {
    if ticket.is_provisional { Rank::Provisional } else { Rank::Firm }
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::SeededRandom;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    fn get_now(seconds: u64) -> Now {
        Now { time: Time(seconds * 1_000_000_000), unix_seconds: 1000 + seconds }
    }

    fn create_table(lease_count: u32, position: (usize, usize), start_seconds: u64) -> LeaseTable {
        let key = SecretKey::generate(&mut SeededRandom::new(1));
        let random = Box::new(SeededRandom::new(start_seconds + position.1 as u64));
        LeaseTable::new(lease_count, &key, position, TIMEOUT, random, get_now(start_seconds))
    }

    fn create_claimant(session_index: u32) -> Claimant {
        Claimant { session_index, address_group: None }
    }

    fn admit_session(table: &mut LeaseTable, seconds: u64, session_index: u32) -> Option<Ticket> {
        let lease_index = table.grant_lease(get_now(seconds), create_claimant(session_index), None, None).lease_index?;
        let ticket = table.issue_ticket(get_now(seconds), lease_index);
        table.grant_lease(get_now(seconds), create_claimant(session_index), Some(lease_index), ticket);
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
    fn ticket_displaces_a_newcomer_only_during_the_grace_period_after_a_restart() {
        let ticket = admit_session(&mut create_table(1, (0, 0), 0), 20, 0);
        for (newcomer_seconds, expected) in
            [(22, Grant { lease_index: Some(0), displaced_session: Some(7) }), (32, Grant::default())]
        {
            let mut restarted = create_table(1, (0, 0), 21);
            admit_session(&mut restarted, newcomer_seconds, 7).unwrap();
            assert_eq!(restarted.grant_lease(get_now(newcomer_seconds), create_claimant(8), None, ticket), expected);
        }
    }

    #[test]
    fn second_member_adopts_the_ticket_of_the_first() {
        let (mut first, mut second) = (create_table(4, (3, 0), 0), create_table(4, (3, 1), 0));
        let ticket = admit_session(&mut first, 20, 0);
        let own = second.grant_lease(get_now(20), create_claimant(5), None, None).lease_index;
        assert_eq!(own, Some(3));
        assert_eq!(second.grant_lease(get_now(20), create_claimant(5), own, ticket).lease_index, Some(0));
        assert_eq!(second.count_leases(), 1);
    }

    #[test]
    fn forged_expired_and_foreign_tickets_displace_nobody() {
        let ticket = admit_session(&mut create_table(1, (0, 0), 0), 20, 0).unwrap();
        let forged = Ticket { not_after: ticket.not_after + 1, ..ticket };
        for (group_index, seconds, ticket) in [(0, 21, forged), (0, 61, ticket), (1, 21, ticket)] {
            let mut table = create_table(1, (group_index, 0), seconds);
            admit_session(&mut table, seconds, 7).unwrap();
            assert_eq!(table.grant_lease(get_now(seconds), create_claimant(8), None, Some(ticket)), Grant::default());
        }
    }
}
