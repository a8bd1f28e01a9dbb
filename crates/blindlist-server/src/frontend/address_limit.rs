//! The share of a group's leases that one address may take.
//!
//! Any address may use the first half of the leases, so a carrier NAT is not limited while there is room. The second half
//! is for addresses that hold few. A client that is refused tries other groups, each with its own limit.

use std::net::IpAddr;

use blindlist_link::AddressGroup;

/// The leases that an address may hold in a group that is over half full.
const MIN_FAIR_SHARE: usize = 256;
/// In a larger group the share is this fraction, because many addresses then hash to one [`AddressGroup`].
const FAIR_SHARE_DIVISOR: usize = 1024;

/// The address of a session, as the limits count it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ClientAddress {
    pub group: AddressGroup,
    /// Any other address is the operator's own, and may take every lease: a load balancer, a canary or a load test.
    is_public: bool,
}

impl ClientAddress {
    pub fn new(address: IpAddr, group: AddressGroup) -> Self {
        let is_public = match address.to_canonical() {
            IpAddr::V4(address) => !address.is_loopback() && !address.is_private(),
            IpAddr::V6(address) => !address.is_loopback() && !address.is_unique_local(),
        };
        Self { group, is_public }
    }

    fn get_counter_index(self) -> usize {
        2 * self.group.index() + usize::from(self.is_public)
    }
}

pub(super) struct AddressLimit {
    capacity: usize,
    /// Indexed by [`ClientAddress::get_counter_index`].
    lease_counts: Vec<u32>,
}

impl AddressLimit {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, lease_counts: vec![0; 2 * AddressGroup::COUNT] }
    }

    /// Returns the leases of all addresses in `group`.
    pub fn count_leases(&self, group: AddressGroup) -> usize {
        let addresses = [false, true].map(|is_public| ClientAddress { group, is_public });
        addresses.iter().map(|address| self.count_address_leases(*address)).sum()
    }

    /// Returns whether `address` may take one more lease, if other addresses have taken `other_count` before it.
    pub fn has_capacity(&self, address: ClientAddress, other_count: usize) -> bool {
        let fair_share = MIN_FAIR_SHARE.max(self.capacity / FAIR_SHARE_DIVISOR);
        !address.is_public
            || self.count_address_leases(address) < fair_share.max((self.capacity / 2).saturating_sub(other_count))
    }

    pub fn count_address_leases(&self, address: ClientAddress) -> usize {
        self.lease_counts[address.get_counter_index()] as usize
    }

    /// Records that a lease has passed from the address `previous` to `next`.
    pub fn move_lease(&mut self, previous: Option<ClientAddress>, next: Option<ClientAddress>) {
        if let Some(address) = previous {
            self.lease_counts[address.get_counter_index()] -= 1;
        }
        if let Some(address) = next {
            self.lease_counts[address.get_counter_index()] += 1;
        }
    }
}
