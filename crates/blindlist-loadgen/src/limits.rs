//! The limits on refusals and missed slots, and the verdict of a run.

use serde::Serialize;

use crate::options::parse_share;

/// The default of every limit: 99.9% of the lookups get an answer, and 99.9% of the slots are on time.
pub(crate) const DEFAULT_MAX_SHARE: f64 = 0.001;

/// The limits of a load run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limits {
    /// Fail above this share of refused lookups
    #[arg(long, default_value_t = DEFAULT_MAX_SHARE, value_parser = parse_share)]
    pub max_refused_share: f64,
    /// Fail above this share of slots that are not on time
    #[arg(long, default_value_t = DEFAULT_MAX_SHARE, value_parser = parse_share)]
    pub max_missed_slot_share: f64,
}

/// Why a run did not succeed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The broken promises and the exceeded limits.
    pub failures: Vec<String>,
    /// Why some answers are not verified, and the command that verifies them.
    pub inconclusive: Option<String>,
}

impl Verdict {
    /// Returns 0 for success, 1 for a failure, and 3 if nothing failed but some answers are not verified.
    pub fn get_exit_code(&self) -> u8 {
        match (&self.failures[..], &self.inconclusive) {
            ([], None) => 0,
            ([], Some(_)) => 3,
            _ => 1,
        }
    }

    pub(crate) fn require_zero(&mut self, name: &str, count: u64) {
        self.failures.extend((count > 0).then(|| format!("{name} is {count}; expected 0")));
    }

    /// Fails if `count` of `total` exceeds `max_share`, which the command-line option `option` sets.
    pub(crate) fn require_share(&mut self, option: &str, max_share: f64, count: u64, total: u64) {
        let is_exceeded = count as f64 > max_share * total as f64;
        self.failures.extend(is_exceeded.then(|| format!("{count} of {total} exceed {option} {max_share}")));
    }
}
