//! Arrival times and URLs of generated link checks.

use std::time::Duration;

use blindlist_runtime::{Random, SeededRandom};

use super::{RECORDS_PER_GROUP, SyntheticList, Target};
use crate::LoadError;
use crate::clock::MAX_OFFSET_MS;
use crate::error::check_input;

const SITE_COUNT: u64 = 1_000_000;
const PAGES_PER_SITE: u64 = 1000;
const SUBDOMAINS: [&str; 8] = ["", "", "www.", "www.", "www.", "www.", "m.", "static.cdn."];
const DIRECTORIES: [&str; 6] = ["", "", "news/", "shop/", "shop/items/", "docs/v2/guide/"];
/// A prime above every record count, so that its multiples visit each index once.
const INDEX_STRIDE: u128 = (1 << 61) - 1;

/// The kind of URLs and arrivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum UrlMode {
    /// Zipf-distributed sites and pages, about 6 expressions per URL, Poisson arrivals at random clients
    Realistic,
    /// One expression per URL and none repeated, so that no cache answers; evenly spaced over time and clients
    Distinct,
}

/// The parameters of generated link checks.
#[derive(Clone, Debug, clap::Args)]
pub struct TrafficOptions {
    /// Length of the run
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(..=MAX_OFFSET_MS))]
    pub duration_ms: u64,
    /// Link checks per second over all clients, outside bursts
    #[arg(long, default_value_t = 100.0)]
    pub rate: f64,
    /// Kind of URLs and arrivals
    #[arg(long, value_enum, default_value_t = UrlMode::Realistic)]
    pub urls: UrlMode,
    /// Share of checks for entries that are listed in every version
    #[arg(long, default_value_t = 0.05)]
    pub listed_share: f64,
    /// Share of checks for entries of the previous or the next update
    #[arg(long, default_value_t = 0.05)]
    pub updated_share: f64,
    /// Exponent of the popularity distribution of realistic URLs
    #[arg(long, default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// Multiplier of the rate during a burst
    #[arg(long, default_value_t = 1.0)]
    pub burst_factor: f64,
    /// Time between the starts of two bursts
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub burst_interval_ms: u64,
    /// Length of a burst, which ends with its interval
    #[arg(long, default_value_t = 1000)]
    pub burst_ms: u64,
    /// Seed of every random choice
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl TrafficOptions {
    fn validate(&self) -> Result<(), LoadError> {
        let ranges = [
            ("--rate", self.rate, 0.0..=1e8),
            ("--listed-share", self.listed_share, 0.0..=1.0),
            ("--updated-share", self.updated_share, 0.0..=1.0),
            ("--zipf-exponent", self.zipf_exponent, 0.0..=4.0),
            ("--burst-factor", self.burst_factor, 1.0..=1000.0),
        ];
        ranges.into_iter().try_for_each(|(name, value, range)| {
            check_input(
                range.contains(&value),
                format_args!("{name} is {value}; expected {} to {}", range.start(), range.end()),
            )
        })
    }
}

/// One stream of link checks. Streams with different indices are independent.
pub struct Traffic {
    list: SyntheticList,
    options: TrafficOptions,
    random: Box<dyn Random>,
    client_count: u32,
    /// The next arrival, in seconds.
    time: f64,
    arrival_count: u64,
    /// Distinguishes this stream's unlisted hosts from those of other streams and seeds.
    host_prefix: u32,
    unlisted_count: u64,
    stable_count: u64,
    /// The step, and how many entries of that step and of the next have been drawn in it.
    updated_counts: (u64, [u64; 2]),
}

impl Traffic {
    /// Returns stream `stream_index` of the seed, over `client_count` clients.
    pub fn new(
        list: SyntheticList,
        options: &TrafficOptions,
        stream_index: usize,
        client_count: u32,
    ) -> Result<Self, LoadError> {
        options.validate()?;
        let mut parent = SeededRandom::new(options.seed);
        let mut random = (0..stream_index).fold(parent.fork(), |_, _| parent.fork());
        Ok(Self {
            list,
            options: options.clone(),
            host_prefix: random.next_u64() as u32,
            random,
            client_count,
            time: 0.0,
            arrival_count: 0,
            unlisted_count: 0,
            stable_count: 0,
            updated_counts: (0, [0; 2]),
        })
    }

    /// Returns the offset and the client of the next check, or `None` after the last.
    pub fn draw_arrival(&mut self) -> Option<(Duration, u32)> {
        let TrafficOptions { duration_ms, rate, burst_factor, burst_interval_ms, burst_ms, .. } = self.options;
        // Rounding keeps accumulated floating-point error from adding an arrival at the very end.
        let offset = Duration::from_micros((self.time * 1e6).round() as u64);
        if rate == 0.0 || offset >= Duration::from_millis(duration_ms) {
            return None;
        }
        let is_burst = burst_interval_ms - offset.as_millis() as u64 % burst_interval_ms <= burst_ms;
        let (gap, client_index) = match self.options.urls {
            UrlMode::Realistic => {
                (-(1.0 - self.draw_fraction()).ln(), self.random.next_below(self.client_count.into()))
            }
            UrlMode::Distinct => (1.0, self.arrival_count % u64::from(self.client_count)),
        };
        self.time += gap / rate / if is_burst { burst_factor } else { 1.0 };
        self.arrival_count += 1;
        Some((offset, client_index as u32))
    }

    /// Returns a URL and the entries that it matches, given that update `step` is the newest.
    pub fn draw_url(&mut self, step: u64) -> (String, Target) {
        let fraction = self.draw_fraction();
        let target = if fraction < self.options.listed_share {
            self.draw_stable_target()
        } else if fraction < self.options.listed_share + self.options.updated_share {
            self.draw_updated_target(step)
        } else {
            None
        };
        let target = target.unwrap_or(Target::Unlisted);
        let url = match (self.options.urls, target.get_expression()) {
            (UrlMode::Distinct, Some(expression)) => format!("http://{expression}"),
            (UrlMode::Distinct, None) => {
                self.unlisted_count += 1;
                format!("http://u{:x}-{}.example/", self.host_prefix, self.unlisted_count)
            }
            (UrlMode::Realistic, Some(expression)) if !expression.ends_with('/') => format!("https://www.{expression}"),
            (UrlMode::Realistic, Some(expression)) => self.draw_page(&expression),
            (UrlMode::Realistic, None) => {
                let site = self.draw_rank(SITE_COUNT);
                self.draw_page(&format!("site-{site}.example/"))
            }
        };
        (url, target)
    }

    /// Returns `None` once distinct mode has used every record.
    fn draw_stable_target(&mut self) -> Option<Target> {
        let indices = self.list.get_stable_indices();
        let count = indices.end - indices.start;
        self.stable_count += 1;
        let rank = match self.options.urls {
            UrlMode::Realistic => self.draw_rank(count),
            UrlMode::Distinct if self.stable_count <= count => self.stable_count + u64::from(self.host_prefix),
            UrlMode::Distinct => return None,
        };
        Some(Target::Stable(indices.start + (u128::from(rank) * INDEX_STRIDE % u128::from(count)) as u64))
    }

    /// Returns an entry of update `step` or of the next, or `None` once distinct mode has used them all.
    fn draw_updated_target(&mut self, step: u64) -> Option<Target> {
        let is_next = self.random.next_below(2);
        if !(1..=self.list.get_max_step()).contains(&(step + is_next)) {
            return None;
        }
        let groups = self.list.get_groups(step + is_next);
        let is_distinct = self.options.urls == UrlMode::Distinct;
        let (group, kind) = if is_distinct {
            if self.updated_counts.0 != step {
                self.updated_counts = (step, [0; 2]);
            }
            // Even groups are asked for after their update, and odd groups before it.
            let count = &mut self.updated_counts.1[is_next as usize];
            *count += 1;
            (groups.start + (*count - 1) / 4 * 2 + is_next, *count % 4)
        } else {
            (groups.start + self.random.next_below(groups.end - groups.start), self.random.next_below(4))
        };
        groups.contains(&group).then_some(match kind {
            0 | 1 => Target::Deleted(RECORDS_PER_GROUP * group + kind),
            2 => Target::Added(group),
            _ if is_distinct => Target::Changed(group),
            _ => Target::ChangedWithPath(group),
        })
    }

    /// Returns a URL under `host_expression`. A page's rank determines its URL, so popular pages repeat exactly.
    fn draw_page(&mut self, host_expression: &str) -> String {
        let page = self.draw_rank(PAGES_PER_SITE) as usize;
        let subdomain = SUBDOMAINS[(page + host_expression.len()) % SUBDOMAINS.len()];
        let directory = DIRECTORIES[page % DIRECTORIES.len()];
        let query = if page % 5 == 4 { format!("?id={}", self.random.next_below(1 << 20)) } else { String::new() };
        format!("https://{subdomain}{host_expression}{directory}page-{page}.html{query}")
    }

    /// Returns a rank in `0..count`, by inverting the continuous form of the Zipf distribution.
    fn draw_rank(&mut self, count: u64) -> u64 {
        let (fraction, end, power) = (self.draw_fraction(), (count + 1) as f64, 1.0 - self.options.zipf_exponent);
        let rank = if power.abs() < 1e-6 {
            end.powf(fraction)
        } else {
            (1.0 + fraction * (end.powf(power) - 1.0)).powf(power.recip())
        };
        (rank as u64).clamp(1, count) - 1
    }

    /// Returns a uniform value in `0.0..1.0`.
    fn draw_fraction(&mut self) -> f64 {
        (self.random.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }
}
