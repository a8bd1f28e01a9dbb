//! Which client handshakes get Diffie-Hellman: cookies, a global rate, and fairness between addresses.
//!
//! The **handshake rate** is twice the leases per client tick, and at least 2,000 per second, so that all clients of a
//! restarted frontend return within one tick without cookies. The link thread computes 2,000 handshakes per second, and
//! background threads the rest. **Utilization** is the used fraction of the burst (a quarter of a second at that rate)
//! or of the background queue (one second), whichever is larger. The rate and the handshake timeout bound the pending
//! sessions.
//!
//! | Condition | Effect |
//! |---|---|
//! | Hellos without a cookie exceed half of the rate, or utilization is over 50% | Such hellos get a stateless cookie, bound to the IP address and the hello and valid for one to two handshake timeouts |
//! | Utilization is over the limit of the hello's IPv4 address or IPv6 /56 | The hello gets a cookie again. The limit starts at 100% and falls by 2.5 points with each doubling of the address's recent handshakes, so addresses that flood cannot exclude one that does not |
//! | Over 16,384 cookies, or a burst if that is more, are due in one tick | A uniform sample is sent; the other clients retry at their next tick |

use std::net::IpAddr;
use std::time::Duration;

use blindlist_runtime::{Random, Time, get_subscriber_prefix};
use subtle::ConstantTimeEq;

use super::ListenerLimits;
use super::token_bucket::TokenBucket;
use crate::counters::DropCause;
use crate::datagram::COOKIE_SIZE;
use crate::handshake::read_array;

const SECOND: Duration = Duration::from_secs(1);
/// Unvalidated hellos, and the address groups with the highest counts, get no handshake beyond this utilization.
const SHARED_UTILIZATION: f64 = 0.5;
/// The utilization limit of a group falls in this many steps, one for each doubling of its handshake count.
const PRIORITY_LEVEL_COUNT: u32 = 20;

/// The recent handshakes of one address group.
#[derive(Clone, Copy, Default)]
struct GroupUsage {
    /// The period of the last update, modulo 2^32.
    period: u32,
    /// Halved at the start of each period.
    handshake_count: u32,
}

/// The hash of an IPv4 address or an IPv6 /56 prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AddressGroup(u32);

impl AddressGroup {
    /// Addresses are hashed into this many groups, so that a flood of addresses allocates nothing.
    pub const COUNT: usize = 1 << 14;

    /// Returns the group of an address with `hash`.
    pub fn from_hash(hash: u32) -> Self {
        Self(hash)
    }

    /// Returns an index below [`Self::COUNT`].
    pub fn index(self) -> usize {
        self.0 as usize % Self::COUNT
    }

    /// Returns another such index, which is independent of [`index`](Self::index).
    pub fn get_second_index(self) -> usize {
        self.0 as usize / Self::COUNT % Self::COUNT
    }
}

pub(super) enum HelloDecision {
    Admitted,
    /// The sender must repeat this cookie.
    CookieRequired([u8; COOKIE_SIZE]),
    /// The cookie was valid. The sender gets this one, which shows it that the listener is running.
    RateLimited([u8; COOKIE_SIZE]),
}

pub(super) struct Admission {
    limits: ListenerLimits,
    secret: [u8; 32],
    handshakes: TokenBucket,
    /// Measures the arrival rate of hellos without a valid cookie.
    unvalidated_hellos: TokenBucket,
    /// Cookies are required until this time.
    overload_end: Time,
    groups: Vec<GroupUsage>,
}

impl Admission {
    pub(super) fn new(limits: ListenerLimits, random: &mut dyn Random) -> Self {
        let mut secret = [0; 32];
        random.fill_bytes(&mut secret);
        Self {
            limits,
            secret,
            handshakes: TokenBucket::new(limits.handshakes_per_second),
            unvalidated_hellos: TokenBucket::new(limits.handshakes_per_second / 2),
            overload_end: Time(0),
            groups: vec![GroupUsage::default(); AddressGroup::COUNT],
        }
    }

    /// Returns a secret function of a hello and its source. `domain` separates the uses.
    pub(super) fn hash_hello(&self, domain: u64, address: IpAddr, message: &[u8]) -> [u8; 32] {
        let mut input = [0; 64];
        input[..8].copy_from_slice(&domain.to_le_bytes());
        input[8..24].copy_from_slice(&encode_address(address).to_be_bytes());
        input[24..][..message.len()].copy_from_slice(message);
        blake3::keyed_hash(&self.secret, &input).into()
    }

    /// Returns the index of the period that contains `now`. A cookie is valid in its own period and the next.
    fn get_period(&self, now: Time) -> u64 {
        now.0 / self.limits.get_handshake_timeout().as_nanos() as u64
    }

    /// Charges one handshake for the hello `message`, which repeats `cookie`, or returns the cookie to reply with.
    ///
    /// `queue_length` counts the admitted handshakes that have not been computed yet.
    pub(super) fn admit_hello(
        &mut self,
        now: Time,
        address: IpAddr,
        cookie: &[u8],
        message: &[u8],
        queue_length: usize,
    ) -> HelloDecision {
        let period = self.get_period(now);
        let compute_cookie = |period| read_array::<COOKIE_SIZE>(&self.hash_hello(period, address, message));
        let current = compute_cookie(period);
        let is_absent = cookie == [0; COOKIE_SIZE];
        if !is_absent && bool::from(current.ct_eq(cookie) | compute_cookie(period.saturating_sub(1)).ct_eq(cookie)) {
            return match self.admit_validated_handshake(now, address, queue_length) {
                Ok(()) => HelloDecision::Admitted,
                Err(_) => HelloDecision::RateLimited(current),
            };
        }
        // No group is charged for an unvalidated address, or a spoofer could lower its priority.
        if !self.unvalidated_hellos.take_token(now) {
            self.overload_end = now + SECOND;
        }
        let is_admitted = now >= self.overload_end
            && self.get_utilization(now, queue_length) < SHARED_UTILIZATION
            && self.handshakes.take_token(now);
        if is_admitted { HelloDecision::Admitted } else { HelloDecision::CookieRequired(current) }
    }

    /// Returns a number that differs at every start and is not 0.
    pub(super) fn derive_incarnation(&self) -> u64 {
        u64::from_le_bytes(read_array(&self.hash_hello(u64::MAX - 2, [0; 4].into(), &[]))) | 1
    }

    pub(super) fn get_group(&self, address: IpAddr) -> AddressGroup {
        let prefix = get_subscriber_prefix(address);
        AddressGroup::from_hash(u32::from_le_bytes(read_array(&self.hash_hello(u64::MAX, prefix, &[]))))
    }

    /// Charges one handshake to the group of `address`.
    ///
    /// The utilization up to which a group is admitted falls with its `handshake_count`. Groups that flood thus hold
    /// the utilization at their own limit, however many they are, and a group with a lower count is still admitted.
    pub(super) fn admit_validated_handshake(
        &mut self,
        now: Time,
        address: IpAddr,
        queue_length: usize,
    ) -> Result<(), DropCause> {
        let (period, utilization) = (self.get_period(now) as u32, self.get_utilization(now, queue_length));
        let group_index = self.get_group(address).index();
        let usage = &mut self.groups[group_index];
        let handshake_count = usage.handshake_count.unbounded_shr(period.wrapping_sub(usage.period));
        let level = (u32::BITS - handshake_count.leading_zeros()).min(PRIORITY_LEVEL_COUNT);
        let max_utilization = 1.0 - (1.0 - SHARED_UTILIZATION) * f64::from(level) / f64::from(PRIORITY_LEVEL_COUNT);
        if utilization >= max_utilization || !self.handshakes.take_token(now) {
            return Err(DropCause::RateLimited);
        }
        *usage = GroupUsage { period, handshake_count: handshake_count.saturating_add(1) };
        Ok(())
    }

    /// Returns the used fraction of the burst or of the queue, whichever is larger. The queue holds one second's tokens.
    fn get_utilization(&self, now: Time, queue_length: usize) -> f64 {
        self.handshakes.get_utilization(now).max(queue_length as f64 / f64::from(self.limits.handshakes_per_second))
    }
}

fn encode_address(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().to_bits(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
