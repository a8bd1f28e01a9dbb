//! The share of a group's leases that one address may take.
//!
//! Any address may use the first half of the leases, so a carrier NAT is not limited while there is room. The second half
//! is for addresses that hold few. A client that is refused tries other groups, each with its own limit.

use std::collections::BTreeMap;
use std::net::IpAddr;

use blindlist_link::AddressGroup;

/// The leases that an address may hold in a group that is over half full.
const MIN_FAIR_SHARE: usize = 256;
/// In a larger group the share is this fraction, because many addresses then hash to one [`AddressGroup`].
const FAIR_SHARE_DIVISOR: usize = 1024;

pub(super) struct AddressLimit {
    capacity: usize,
    lease_counts: BTreeMap<AddressGroup, usize>,
}

impl AddressLimit {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, lease_counts: BTreeMap::new() }
    }

    /// Returns whether `group` may take one more lease while `total_count` are taken.
    pub fn has_capacity(&self, group: AddressGroup, total_count: usize) -> bool {
        let fair_share = MIN_FAIR_SHARE.max(self.capacity / FAIR_SHARE_DIVISOR);
        total_count < self.capacity / 2 || self.lease_counts.get(&group).is_none_or(|&count| count < fair_share)
    }

    /// Records that a lease has passed from the address group `previous` to `next`.
    pub fn move_lease(&mut self, previous: Option<AddressGroup>, next: Option<AddressGroup>) {
        if let Some(group) = previous {
            self.lease_counts.entry(group).and_modify(|count| *count -= 1);
        }
        if let Some(group) = next {
            *self.lease_counts.entry(group).or_default() += 1;
        }
    }
}

/// Returns whether `address` is limited. Any other is the operator's own: a load balancer, a canary or a load test.
pub(super) fn is_public_address(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => !address.is_loopback() && !address.is_private(),
        IpAddr::V6(address) => !address.is_loopback() && !address.is_unique_local(),
    }
}
