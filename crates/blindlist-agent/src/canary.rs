//! Checks of URLs with known results, at a constant rate. They have nothing to do with any user's activity.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blindlist_api::agent_report::CanaryReport;
use blindlist_api::config::CanarySection;
use blindlist_client::{CallerId, CheckEvent, CheckResult, CheckUpdate, Checker, ClientOptions};
use blindlist_runtime::{OsRandom, Random, lock, lower_thread_priority, read_clock};
use blindlist_service::spawn_thread;
use blindlist_url::CanonicalUrl;

const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the options of the canary's own client. Results that shared the agent's queue would show its other callers.
pub fn create_client_options(agent_options: &ClientOptions) -> ClientOptions {
    ClientOptions {
        state_directory: agent_options.state_directory.as_ref().map(|path| path.join("blindlist-canary")),
        bind_address: agent_options.bind_address.map(|address| SocketAddr::new(address.ip(), 0)),
        ..agent_options.clone()
    }
}

/// A running canary.
#[derive(Clone, Default)]
pub struct Canary(Arc<Mutex<CanaryReport>>);

impl Canary {
    /// Starts to check the URLs of `section` in turn, one in each interval, however long earlier checks take.
    pub fn start(section: CanarySection, checker: Checker) -> Result<Self> {
        ensure!(
            !section.listed.is_empty() && !section.unlisted.is_empty(),
            "canary.listed or canary.unlisted is empty"
        );
        let (listed_count, urls) = (section.listed.len(), [section.listed, section.unlisted].concat());
        for url in &urls {
            CanonicalUrl::parse(url.as_bytes()).with_context(|| format!("invalid canary URL {url:?}"))?;
        }
        let interval = Duration::from_millis(section.interval_ms.get().into());
        let (canary, (sender, events)) = (Self::default(), mpsc::channel::<CheckEvent>());
        let (recorder, refusal_recorder) = (canary.clone(), canary.clone());
        spawn_thread("canary-results", move || {
            for CheckEvent { check_id, update, .. } in events {
                if let CheckUpdate::Final(result) = update {
                    recorder.record_result((check_id as usize) < listed_count, &result);
                }
            }
        })?;
        let (source_checker, fault_recorder) = (checker.clone(), canary.clone());
        // Small updates arrive in the links, so the canary's own prefilter shows no fault of the mirrors.
        spawn_thread("canary-sources", move || {
            loop {
                let fault = source_checker.probe_filter_sources(read_clock());
                lock(&fault_recorder.0).source_fault = fault;
                std::thread::sleep(interval.max(MIN_PROBE_INTERVAL));
            }
        })?;
        spawn_thread("canary", move || {
            lower_thread_priority();
            let mut next_time = Instant::now();
            for (check_id, url) in (0..).zip(&urls).cycle() {
                next_time = (next_time + interval).max(Instant::now());
                std::thread::sleep(next_time.saturating_duration_since(Instant::now()));
                // Lookups could answer a short URL without the prefilter, but not the URLs that a browser opens.
                let status = checker.get_status(read_clock());
                let needs_filter =
                    checker.get_link_profile().prefilter_bits.is_some() && check_id as usize >= listed_count;
                if needs_filter && status.filter_version != status.version {
                    lock(&refusal_recorder.0).unlisted.refused += 1;
                    continue;
                }
                // A new caller has an empty cache, so the check goes to the operators.
                let caller = CallerId(OsRandom.next_u64());
                checker.submit_check(read_clock(), caller, check_id, url.as_bytes(), &sender);
            }
        })?;
        Ok(canary)
    }

    pub fn get_report(&self) -> CanaryReport {
        *lock(&self.0)
    }

    fn record_result(&self, is_listed: bool, result: &CheckResult) {
        let mut report = lock(&self.0);
        let counts = if is_listed { &mut report.listed } else { &mut report.unlisted };
        *match result {
            CheckResult::Refused { .. } => &mut counts.refused,
            _ if matches!(result, CheckResult::Listed { .. }) == is_listed => &mut counts.correct,
            _ => &mut counts.wrong,
        } += 1;
    }
}
