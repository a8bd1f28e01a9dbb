//! Checks through an agent while the list changes, with every answer compared with the list.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use blindlist_api::ApiError;
use blindlist_api::agent_api::CheckStream;
use blindlist_api::publisher_api::{PublishOptions, publish_changes};
use blindlist_client::{CheckReport, CheckStatus};
use blindlist_launcher::synthetic::DetailSizes;
use blindlist_table::Change;

use crate::harness::{TIMEOUT, wait_until};
use crate::rehearsal::Rehearsal;

/// The manual's first version lists `listed-0.example` up to this index. Updates add the following ones.
pub const INITIAL_RECORD_COUNT: u64 = 5000;
/// Half of the agent's 160 slots per second.
const CHECK_INTERVAL: Duration = Duration::from_micros(12_500);
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The checks that must be answered before the action, and again after it.
const MARGIN_CHECK_COUNT: usize = 100;

/// Sets its flag on drop, so that the threads also end when the action panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// By record index, the versions between which an update added it: one that lacks it, and one that has it.
pub type Additions = BTreeMap<u64, (u64, u64)>;

struct Load<'a> {
    is_stopped: AtomicBool,
    additions: &'a Mutex<Additions>,
    reports: Mutex<Vec<CheckReport>>,
}

/// Runs `action` under load on the agent in `user_directory`, and fails after a wrong answer or a refusal.
///
/// With `has_updates`, the first generation's publisher adds a record every second. Returns the number of checks.
pub fn run_under_load(rehearsal: &Rehearsal, user_directory: &str, has_updates: bool, action: impl FnOnce()) -> usize {
    let load = &Load { is_stopped: false.into(), additions: &rehearsal.additions, reports: Mutex::default() };
    let agent_socket = &rehearsal.get_path(user_directory).join("agent.sock");
    let publisher_socket = &rehearsal.get_path("publisher/data/g1/publisher-0/api.sock");
    std::thread::scope(|scope| {
        let _guard = StopGuard(&load.is_stopped);
        let (sender, urls) = sync_channel(256);
        scope.spawn(move || load.iter_urls().try_for_each(|url| sender.send(url.into_bytes())));
        scope.spawn(|| {
            CheckStream::new(agent_socket, urls).for_each(|report| load.reports.lock().unwrap().push(report))
        });
        if has_updates {
            scope.spawn(|| load.publish_updates(publisher_socket));
        }
        load.wait_for_checks();
        action();
        if has_updates {
            let count = load.additions.lock().unwrap().len();
            wait_until("a version is saved after the action", || load.additions.lock().unwrap().len() > count);
            let version = load.additions.lock().unwrap().values().next_back().map(|versions| versions.1);
            wait_until("the agent uses it", || load.reports.lock().unwrap().last().unwrap().version >= version);
        }
        load.wait_for_checks();
    });
    let reports = load.reports.lock().unwrap();
    let refusals: Vec<_> = reports.iter().filter_map(|report| report.reason.as_ref()).collect();
    reports.iter().filter(|report| report.reason.is_none()).for_each(|report| load.verify_answer(report));
    assert!(refusals.is_empty(), "{} of {} checks were refused: {:?}", refusals.len(), reports.len(), refusals.first());
    println!("{} checks and {} updates", reports.len(), load.additions.lock().unwrap().len());
    reports.len()
}

impl Load<'_> {
    /// Yields listed and unlisted URLs that the cache does not hold, and now and then the record being added.
    fn iter_urls(&self) -> impl Iterator<Item = String> {
        (0u64..).take_while(|_| !self.is_stopped.load(Ordering::Relaxed)).map(|check_index| {
            std::thread::sleep(CHECK_INTERVAL);
            let next_index = INITIAL_RECORD_COUNT + self.additions.lock().unwrap().len() as u64;
            let index = match check_index % 20 {
                0 => next_index,
                10 => next_index - 1,
                remainder if remainder % 2 == 0 => check_index / 2 % INITIAL_RECORD_COUNT,
                _ => 1_000_000 + check_index,
            };
            format!("http://listed-{index}.example/")
        })
    }

    fn publish_updates(&self, socket: &Path) {
        let mut previous_version = 0;
        while !self.is_stopped.load(Ordering::Relaxed) {
            let index = INITIAL_RECORD_COUNT + self.additions.lock().unwrap().len() as u64;
            let options = PublishOptions { timeout: TIMEOUT, ..PublishOptions::default() };
            // A request that the publisher's restart interrupts may have been saved, so it is repeated until it is.
            let version = loop {
                match publish_changes(socket, &[Change::Upsert(DetailSizes::Short.create_record(index))], options) {
                    Ok(report) => break report.version,
                    Err(ApiError::Unavailable { .. }) if self.is_stopped.load(Ordering::Relaxed) => return,
                    Err(ApiError::Unavailable { .. }) => std::thread::sleep(UPDATE_INTERVAL / 10),
                    Err(error) => panic!("{error}"),
                }
            };
            self.additions.lock().unwrap().insert(index, (previous_version, version));
            previous_version = version;
            std::thread::sleep(UPDATE_INTERVAL);
        }
    }

    fn wait_for_checks(&self) {
        let expected = self.reports.lock().unwrap().len() + MARGIN_CHECK_COUNT;
        wait_until("checks are answered", || self.reports.lock().unwrap().len() >= expected);
    }

    fn verify_answer(&self, report: &CheckReport) {
        let index: u64 = report.url.trim_matches(|character: char| !character.is_ascii_digit()).parse().unwrap();
        let (version, is_listed) = (report.version.unwrap(), report.status == CheckStatus::Listed);
        let is_correct = match self.additions.lock().unwrap().get(&index) {
            Some(&(without, _)) if is_listed => version > without,
            Some(&(_, with)) => version < with,
            None => is_listed == (index < INITIAL_RECORD_COUNT),
        };
        let details: Vec<_> = report.matches.iter().map(|found| found.detail.clone()).collect();
        let detail = if index < INITIAL_RECORD_COUNT { String::new() } else { format!("synthetic record {index}") };
        assert!(is_correct && details == Vec::from_iter(is_listed.then_some(detail)), "wrong answer: {report:?}");
    }
}
