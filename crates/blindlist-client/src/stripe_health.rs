//! Finds a stripe whose slots keep failing between verified slots of the others. Long details then never become whole.

use blindlist_table::{MAX_STRIPE_COUNT, Stripe};

const MAX_FAILURE_COUNT: u8 = 3;

#[derive(Clone, Copy, Default)]
struct StripeState {
    /// Consecutive failed slots, each of which followed a verified slot of another stripe.
    failure_count: u8,
    /// Whether any slot has been verified since this stripe's last one.
    has_verified_slot: bool,
}

#[derive(Default)]
pub(crate) struct StripeHealth([StripeState; MAX_STRIPE_COUNT as usize]);

impl StripeHealth {
    pub fn record_slot(&mut self, stripe: Stripe, is_verified: bool) {
        let StripeState { failure_count, has_verified_slot } = self.0[stripe.index()];
        self.0.iter_mut().for_each(|state| state.has_verified_slot |= is_verified);
        let failure_count = if !is_verified && has_verified_slot { failure_count.saturating_add(1) } else { 0 };
        self.0[stripe.index()] = StripeState { failure_count, has_verified_slot: false };
    }

    pub fn has_failing_stripe(&self) -> bool {
        self.0.iter().any(|state| state.failure_count >= MAX_FAILURE_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_failures_of_one_stripe_count() {
        for (stripe_count, slots, expected) in [
            (4, "vvvXvvvXvvvX", true),
            (4, "vvvXvvvXvvvXvvvv", false),
            (4, "vXXXvXXXvXXXv", true),
            (4, "vvvXvvvXvvXv", false),
            (4, "vXXXXXXXXXXXXXXXXv", false),
            (1, "vXvXvXvX", false),
        ] {
            let mut health = StripeHealth::default();
            for (position, slot) in (0..).zip(slots.chars()) {
                health.record_slot(Stripe::new(stripe_count, position), slot == 'v');
            }
            assert_eq!(health.has_failing_stripe(), expected, "{slots}");
        }
    }
}
