//! Decides when to fetch static prefilter files, and from which source.
//!
//! Every decision is a function of time, of the list's history and of the sources' answers, never of a check.
//!
//! | Situation | What the client does |
//! |---|---|
//! | A source fails, or sends under 8 KiB in 10 s | Tries the next source. After the last one it backs off, up to between 30 and 90 s |
//! | A source would need over a quarter of the freshness bound | Tries the next source. Once it has left a source for that reason, it leaves it again only for one that was twice as fast |
//! | `Retry-After` | Leaves that source alone for one to two times the value, of which an hour counts |
//! | An interrupted or corrupt snapshot | Resumes at the first unverified chunk: at any source, on a new network or after a restart |
//! | No prefilter, a damaged one, or one that no delta follows | Fetches a snapshot |
//! | A step ends short of the target | Installs its prefilter if that is newer, and the held one no longer answers |
//! | A file fails | Tries it once more, and then the cheapest route without it. The file waits for the next round, and for a second per KiB that its failures have wasted |
//! | A named delta is missing or invalid for ten minutes, or the deltas cost more than half a snapshot | Fetches a snapshot whose route avoids it, at most once a day. Without links, a prefilter that is a day behind does not wait for the ten minutes |
//! | The pointer lacks a served version whose delta exceeds the lane, after half the freshness bound | Fetches the delta that the publisher wrote before it proposed that version |
//! | A change of network | Cancels the download, forgets its connections, backoff and unapplied deltas, and continues |
//! | A pointer that is more than eight versions behind the operators and, without a served version, an hour old by the publisher's clock | Advances only to a multiple of 256, so that a mirror cannot leave one device at a version of its own, and tries the next source |
//! | Without links, a source has nothing newer | Tries the next source. If all pointers are old, the update fails and is retried |
//! | One operator is silent, or no version is served and the prefilter is older than the freshness bound | Follows the newest pointer of all sources, every quarter to three quarters of that bound |
//! | Failed downloads have wasted over 128 MiB, less 1 KiB a second, since the prefilter was last current | After the next start or change of network, requests nothing until the excess has drained, or for a day |
//! | An operator lists no version, or a stream's frontend has unknown endpoints | Fetches the published directories |

mod backoff;
mod catch_up;
mod directories;
mod download;
mod plan;
mod probe;
mod receipts;
mod staged_delta;
mod waste;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use blindlist_protocol::FilterPointer;
use blindlist_runtime::{Now, Random, Time, lock};

use self::backoff::{BackoffTable, SnapshotLimit};
use self::catch_up::{CatchUp, DownloadTarget, StepOutcome};
use self::directories::DirectoryPoll;
use self::download::{Download, PartialSnapshots, Progress};
use self::waste::WasteTotal;
use crate::Checker;
use crate::prefilter::{
    ClockSkew, DownloadError, DownloadFault, Fetcher, RateMeter, VerifiedFilterFile, VersionedFilter,
};
use crate::shared::ClientState;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The limit of the backoff if no source is a URL. A local read costs little.
const MAX_LOCAL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A longer `Retry-After` is shortened to this, so that one response cannot end the protection.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// A client takes an installed prefilter within this time. Until then its status still asks for one.
const INSTALL_TIME: Duration = Duration::from_millis(1250);
/// How long new links may take to learn the served version before the loader follows the pointer.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns whether the filter source `location` is a URL rather than the path of a directory.
pub fn is_url(location: &str) -> bool {
    location.starts_with("http://") || location.starts_with("https://")
}

/// Returns whether the running download belongs to a previous network.
fn has_left_network(shared: &ClientState, is_interrupted: &AtomicBool) -> bool {
    if shared.poll_network.get().is_some_and(|poll_network| poll_network()) {
        shared.has_network_change.store(true, Ordering::Relaxed);
    }
    is_interrupted.load(Ordering::Relaxed) || !shared.has_links && shared.has_network_change.load(Ordering::Relaxed)
}

/// Returns the pointer of `download`, and the time by the publisher's wall clock.
///
/// With links only served versions correct the clock, so that no mirror can. Without, `skew` is loaded if it is `None`.
fn fetch_dated_pointer(
    download: &mut Download<'_>,
    skew: &mut Option<ClockSkew>,
    has_links: bool,
    read_clock: &dyn Fn() -> Now,
) -> Result<(FilterPointer, Now), DownloadError> {
    let pointer = download.fetch_pointer(read_clock())?;
    let (store, issue_time, now) = (&download.shared.store, pointer.get_issue_time(), read_clock());
    if has_links {
        return Ok((pointer, skew.as_mut().map_or(now, |skew| skew.correct_clock(now))));
    }
    let skew = skew.get_or_insert_with(|| store.load_clock_skew().unwrap_or_default());
    let unix_seconds = issue_time.saturating_add(skew.estimate_age(download.location, issue_time, now));
    store.save_clock_skew(skew);
    Ok((pointer, Now { unix_seconds, ..now }))
}

/// See [`DownloadTarget::held_number`].
fn get_held_number(checker: &Checker, served_number: Option<u64>, has_links: bool) -> Option<u64> {
    checker.get_filter_number().filter(|&number| has_links && served_number.is_none_or(|served| number <= served))
}

struct Source {
    location: String,
    /// The end of its `Retry-After`.
    available_time: Time,
    backoff: BackoffTable,
    /// The bytes a second at which the client has left it, unless it has failed or the catch-up has ended since.
    slow_rate: Option<u64>,
}

fn sum_verified_bytes(partials: &PartialSnapshots) -> u64 {
    partials.values().map(|partial| partial.verified_bytes).sum()
}

fn create_sources(locations: &[String]) -> Vec<Source> {
    locations
        .iter()
        .map(|location| Source {
            location: location.clone(),
            available_time: Time(0),
            backoff: BackoffTable::new(location),
            slow_rate: None,
        })
        .collect()
}

/// Brings a client's prefilter up to date when its lane cannot: by deltas, and by a snapshot as the last resort.
pub struct FilterLoader {
    /// With links, the one that last succeeded is first. Without, nothing would show that it has stopped copying.
    sources: Vec<Source>,
    /// Their configured order.
    locations: Vec<String>,
    fetcher: Arc<dyn Fetcher>,
    random: Box<dyn Random>,
    /// Setting it cancels the running download and starts again without a backoff.
    pub(crate) is_interrupted: Arc<AtomicBool>,
    /// Without links the loader follows the pointer once for each `is_interrupted`, and replaces the prefilter itself.
    pub(crate) has_links: bool,
    snapshot_limit: SnapshotLimit,
    /// `None` until it has been read from the store.
    waste: Option<WasteTotal>,
    directory_poll: DirectoryPoll,
    /// With links, `None` until they have served a version. Without, until it has been read from the store.
    clock_skew: Option<ClockSkew>,
    /// Whether the last step of a client without links completed with a prefilter that is known to be behind.
    is_outdated: bool,
    catch_up: CatchUp,
    progress: Progress,
    partials: PartialSnapshots,
    /// The client's prefilter version when the backoff began.
    filter_number: Option<u64>,
    /// When the loader first saw that version.
    filter_time: Time,
    retry_time: Time,
    retry_interval: Duration,
    listing_deadline: Option<Time>,
    /// From this time a client whose links learn of no new version reads the pointer again.
    poll_time: Time,
}

impl FilterLoader {
    /// Returns a loader that tries `sources` in order. `random` spreads the retries.
    pub fn new(sources: Vec<String>, fetcher: Arc<dyn Fetcher>, random: Box<dyn Random>) -> Self {
        Self {
            sources: create_sources(&sources),
            locations: sources,
            fetcher,
            random,
            is_interrupted: Arc::default(),
            has_links: true,
            snapshot_limit: SnapshotLimit::default(),
            waste: None,
            directory_poll: DirectoryPoll::default(),
            clock_skew: None,
            is_outdated: false,
            catch_up: CatchUp::default(),
            progress: Progress::default(),
            partials: PartialSnapshots::new(),
            filter_number: None,
            filter_time: Time(0),
            retry_time: Time(0),
            retry_interval: MIN_RETRY_INTERVAL,
            listing_deadline: None,
            poll_time: Time(0),
        }
    }

    /// Fetches and installs a prefilter if the client of `checker` needs one and no backoff applies. Blocks meanwhile.
    ///
    /// Returns when to call it again, unless the client's status changes earlier. That status has any failure.
    pub fn update_filter(&mut self, checker: &Checker, read_clock: impl Fn() -> Now) -> Time {
        self.update_filter_after(checker, read_clock, || ())
    }

    /// Like [`update_filter`](Self::update_filter), and calls `delay_download` before each step.
    pub(crate) fn update_filter_after(
        &mut self,
        checker: &Checker,
        read_clock: impl Fn() -> Now,
        delay_download: impl Fn(),
    ) -> Time {
        let shared = checker.get_shared();
        loop {
            self.handle_interruption(shared, read_clock());
            let directory_time = self.update_directories(shared, &read_clock);
            let now = read_clock();
            let listing_deadline = *self.listing_deadline.get_or_insert(now.time + LISTING_TIMEOUT);
            let (mut target, is_needed) = self.read_target(checker, now);
            target.is_listing_expected =
                self.has_links && target.served_number.is_none() && now.time < listing_deadline;
            let poll_interval = shared.trust.link_profile().freshness() / 2;
            let filter_number = target.filter.as_ref().map(VersionedFilter::get_number);
            self.record_filter_number(filter_number, now.time);
            self.record_served_version(checker, now);
            if !is_needed {
                // The client needs nothing while it adopts the result of a step, but may need the next one afterwards.
                if !lock(&shared.view).is_filter_updating()
                    && self.catch_up.newest.as_ref().map(VersionedFilter::get_number) <= filter_number
                {
                    (self.catch_up, self.progress, self.partials) = Default::default();
                }
                shared.set_faults(|faults| faults.download = None);
                if now.time >= self.poll_time && now.time >= listing_deadline {
                    // The timer also runs while the links work, which spreads the requests at the start of an outage.
                    self.poll_time = now.time + self.add_jitter(poll_interval);
                }
                return directory_time.min(self.poll_time.max(listing_deadline)).min(now.time + 2 * poll_interval);
            }
            if target.is_listing_expected && self.catch_up.pointer.is_some() {
                return directory_time.min(listing_deadline);
            }
            if now.time < self.retry_time {
                return directory_time.min(self.retry_time);
            }
            delay_download();
            let result = self.run_limited_step(shared, &target, &read_clock);
            if shared.is_stopped() {
                return now.time;
            }
            let now = read_clock();
            self.keep_outcome(checker, &target, result.as_ref().ok(), &read_clock);
            match result {
                Ok(StepOutcome::AwaitingListing | StepOutcome::Advanced(_)) => {}
                Ok(StepOutcome::Complete(_)) if self.is_outdated => {
                    let error = DownloadError::new(DownloadFault::Outdated, "no source has a current pointer");
                    self.record_failure(checker, now, &error);
                }
                Ok(StepOutcome::Complete(_)) => {
                    shared.set_faults(|faults| faults.download = None);
                    if !self.has_links {
                        shared.set_needs_filter_file(false);
                    }
                    self.poll_time = if self.has_links { now.time + self.add_jitter(poll_interval) } else { Time::MAX };
                    self.schedule_retry(now.time + INSTALL_TIME);
                }
                Err(_) if has_left_network(shared, &self.is_interrupted) => {}
                Err(error) => self.record_failure(checker, now, &error),
            }
        }
    }

    /// Installs the prefilter of a step, or else counts the snapshots that the step has downloaded as waste.
    fn keep_outcome(
        &mut self,
        checker: &Checker,
        target: &DownloadTarget,
        outcome: Option<&StepOutcome>,
        read_clock: &dyn Fn() -> Now,
    ) {
        let (shared, now) = (checker.get_shared(), read_clock());
        let held_number = get_held_number(checker, target.served_number, self.has_links);
        let is_answering = lock(&shared.view).get_fresh_filter_number(now.time).is_some();
        let new_filter = match (outcome, &target.filter) {
            (Some(StepOutcome::Complete(filter) | StepOutcome::Advanced(filter)), None) => Some(filter),
            (Some(StepOutcome::Complete(filter)), Some(current)) => {
                self.may_replace(shared, current, filter).then_some(filter)
            }
            // A step short of the target replaces only a prefilter that no longer answers.
            (Some(StepOutcome::Advanced(filter)), Some(current)) => {
                let is_newer = filter.version.manifest().is_newer_than(current.version.manifest());
                (is_newer && !is_answering).then_some(filter)
            }
            _ => None,
        };
        let snapshot_bytes =
            self.sources.iter_mut().map(|source| std::mem::take(&mut source.backoff.new_snapshot_bytes)).sum();
        match new_filter.filter(|filter| Some(filter.get_number()) >= held_number) {
            Some(filter) => self.install_filter(shared, filter.clone().into(), read_clock),
            None => self.waste.iter_mut().for_each(|waste| waste.add_bytes(&*shared.store, now, snapshot_bytes)),
        }
    }

    /// Starts again after a change of network or of the sources, or for an update without links.
    fn handle_interruption(&mut self, shared: &ClientState, now: Now) {
        if self.is_interrupted.swap(false, Ordering::Relaxed) {
            if self.has_links {
                self.forget_network(now)
            } else {
                self.restart_catch_up()
            }
            self.adopt_sources(shared);
            self.poll_time = Time(0);
        }
        if !self.has_links && shared.has_network_change.swap(false, Ordering::Relaxed) {
            self.forget_network(now);
        }
    }

    /// Takes the client's filter sources, if it has any and they have changed.
    fn adopt_sources(&mut self, shared: &ClientState) {
        let locations = lock(&shared.filter_sources).clone();
        if !locations.is_empty() && locations != self.locations {
            (self.sources, self.locations) = (create_sources(&locations), locations);
        }
    }

    /// Ends the backoff if the client's prefilter has changed.
    fn record_filter_number(&mut self, filter_number: Option<u64>, now: Time) {
        if std::mem::replace(&mut self.filter_number, filter_number) != filter_number {
            (self.retry_time, self.retry_interval) = (Time(0), MIN_RETRY_INTERVAL);
            self.filter_time = now;
        }
    }

    /// Dates later pointers by the fresh version of the links, if they have one.
    fn record_served_version(&mut self, checker: &Checker, now: Now) {
        let status = checker.get_status(now);
        if let Some(issue_time) = status.version.and(status.issue_time) {
            self.clock_skew.get_or_insert_default().record_issue_time(issue_time, now);
        }
    }

    fn record_failure(&mut self, checker: &Checker, now: Now, error: &DownloadError) {
        if checker.get_status(now).download_fault != Some(error.fault) {
            tracing::warn!("the prefilter is not current: {error}");
        }
        checker.get_shared().set_faults(|faults| faults.download = Some(error.fault));
        self.schedule_retry(now.time);
    }

    /// Returns the newest served prefilter that the sources have, without a backoff and without installing it.
    ///
    /// A program with many clients passes it to [`Checker::install_verified_file`] of each. The next call continues from it.
    pub fn fetch_filter(&mut self, checker: &Checker, now: Now) -> Result<VerifiedFilterFile, DownloadError> {
        let (target, _) = self.read_target(checker, now);
        loop {
            if let StepOutcome::Complete(filter) = self.try_sources(checker.get_shared(), &target, &|| now)? {
                return Ok(filter.into());
            }
        }
    }

    /// Without links only saved manifests can show that a lower number is newer: a stolen key may sign the pointer.
    fn may_replace(&self, shared: &ClientState, current: &VersionedFilter, fetched: &VersionedFilter) -> bool {
        let [present, next] = [current, fetched].map(|filter| filter.version.manifest());
        let is_older = !next.is_newer_than(present);
        current.version != fetched.version
            && (self.has_links || !is_older || shared.trust.is_revoked(current.version.signer()))
    }

    pub(crate) fn install_filter(&self, shared: &ClientState, file: VerifiedFilterFile, read_clock: &dyn Fn() -> Now) {
        if self.has_links {
            return shared.install_file(file);
        }
        lock(&shared.state).filter_updates.push(file);
        shared.run_filter_work(read_clock);
    }

    /// Also returns whether the client needs a download.
    fn read_target(&self, checker: &Checker, now: Now) -> (DownloadTarget, bool) {
        let (shared, status) = (checker.get_shared(), checker.get_status(now));
        let view = lock(&shared.view).clone();
        let filter = view.get_filter().filter(|_| !self.has_links || status.filter_version.is_some());
        // The other operator may still save versions with the silent one's stores. Their prefilter is ready when this one expires.
        let is_cut_off =
            now.time >= self.poll_time && !status.needs_filter_file && lock(&shared.state).is_operator_silent;
        let version = status.version.filter(|_| !is_cut_off);
        let (served_number, served_id) = (version.and(status.served_version), version.and(view.get_version_id()));
        let freshness = shared.trust.link_profile().freshness();
        // A wrong wall clock can only make the client poll sooner.
        let is_stale = filter.is_some_and(|filter| {
            now.unix_seconds.abs_diff(filter.version.manifest().issue_time) > freshness.as_secs()
                || self.filter_number == Some(filter.get_number()) && now.time - self.filter_time > freshness
        });
        let follows_pointer =
            served_number.is_none() && now.time >= self.poll_time && (is_stale || is_cut_off || !self.has_links);
        let target = DownloadTarget {
            filter: filter.cloned(),
            held_number: get_held_number(checker, served_number, self.has_links),
            served_number,
            served_id,
            listed_number: status.operator_versions.into_iter().flatten().max(),
            is_listing_expected: false,
            has_links: self.has_links,
        };
        (target, status.needs_filter_file || follows_pointer)
    }

    /// Runs [`try_sources`](Self::try_sources) within the total of failed downloads.
    fn run_limited_step(
        &mut self,
        shared: &ClientState,
        target: &DownloadTarget,
        read_clock: &dyn Fn() -> Now,
    ) -> Result<StepOutcome, DownloadError> {
        let (store, now) = (&*shared.store, read_clock());
        let mut waste = self.waste.take().unwrap_or_else(|| WasteTotal::load(store, now, &mut *self.random));
        let result = if now.time < waste.start_time {
            Err(DownloadError::new(DownloadFault::BudgetExhausted, "failed downloads have exceeded their total"))
        } else {
            self.try_sources(shared, target, read_clock)
        };
        let wasted_bytes =
            self.sources.iter_mut().map(|source| std::mem::take(&mut source.backoff.new_wasted_bytes)).sum();
        if matches!(result, Ok(StepOutcome::Complete(_))) {
            self.sources.iter_mut().for_each(|source| source.slow_rate = None);
        }
        match result {
            Ok(StepOutcome::Complete(_)) if !self.is_outdated => waste.clear(store),
            _ => waste.add_bytes(store, read_clock(), wasted_bytes),
        }
        self.waste = Some(waste);
        result
    }

    /// Runs one step at the first source that can serve it. The error is that of the first source that was asked.
    ///
    /// A source with an old pointer, without links one with nothing newer, and in an outage every source, completes the
    /// catch-up only if no later one has a newer prefilter.
    fn try_sources(
        &mut self,
        shared: &ClientState,
        target: &DownloadTarget,
        read_clock: &dyn Fn() -> Now,
    ) -> Result<StepOutcome, DownloadError> {
        self.is_outdated = false;
        if let Some(filter) = self.catch_up.newest.as_ref().filter(|filter| target.is_served(filter)) {
            return Ok(StepOutcome::Complete(filter.clone()));
        }
        let is_interrupted = Arc::clone(&self.is_interrupted);
        let (mut old_filters, mut are_all_old, mut min_age_seconds) = (Vec::new(), true, u64::MAX);
        let is_cancelled = || shared.is_stopped() || has_left_network(shared, &is_interrupted);
        let (round_start, mut errors) = (read_clock(), BTreeMap::new());
        // A source returns to the queue, with its pointer, when a file has failed and another route may remain.
        let mut queue = VecDeque::from_iter((0..self.sources.len()).map(|index| (index, None)));
        while let Some((index, pointer)) = queue.pop_front() {
            let sufficient_rate = self.get_sufficient_rate(index, read_clock().time);
            let source = &mut self.sources[index];
            if read_clock().time < source.available_time || is_cancelled() {
                continue;
            }
            let (failure_count, verified_bytes) = (source.backoff.failure_count, sum_verified_bytes(&self.partials));
            let mut download = Download {
                shared,
                fetcher: &*self.fetcher,
                location: &source.location,
                backoff: &mut source.backoff,
                round_start,
                progress: &mut self.progress,
                partials: &mut self.partials,
                is_cancelled: &is_cancelled,
                meter: RateMeter::new(sufficient_rate, shared.trust.link_profile().freshness() / 4),
            };
            let pointer = match pointer.or(self.catch_up.pointer.take()) {
                Some(pointer) => Ok(pointer),
                None => fetch_dated_pointer(&mut download, &mut self.clock_skew, self.has_links, read_clock),
            };
            let mut age_seconds = 0;
            let result = pointer.and_then(|(pointer, now)| {
                age_seconds = now.unix_seconds.saturating_sub(pointer.get_issue_time());
                let result = self.catch_up.run_step(&mut download, target, &pointer, &mut self.snapshot_limit, now);
                if result.as_ref().is_err_and(DownloadError::is_answer)
                    && download.backoff.failure_count > failure_count
                {
                    queue.push_back((index, Some((pointer, now))));
                }
                result
            });
            if result.is_err() {
                source.slow_rate = download.meter.get_slow_rate();
            }
            if sum_verified_bytes(&self.partials) > verified_bytes {
                self.retry_interval = MIN_RETRY_INTERVAL;
            }
            let error = match result {
                Ok(StepOutcome::Complete(filter)) if self.catch_up.is_pointer_old || target.may_be_behind(&filter) => {
                    are_all_old &= self.catch_up.is_pointer_old;
                    min_age_seconds = min_age_seconds.min(age_seconds);
                    old_filters.push(filter);
                    continue;
                }
                Ok(outcome) => {
                    self.sources[..=index].rotate_right(usize::from(self.has_links));
                    return Ok(outcome);
                }
                Err(error) => error,
            };
            self.follow_retry_after(index, &error, read_clock().time);
            errors.insert(index, error);
        }
        // A source that has failed, or was not asked, probably has the version that is overdue at the others.
        let is_overdue = min_age_seconds > shared.trust.link_profile().freshness().as_secs();
        self.is_outdated = !self.has_links && (are_all_old || is_overdue && old_filters.len() < self.sources.len());
        old_filters.into_iter().max_by_key(VersionedFilter::get_number).map(StepOutcome::Complete).ok_or_else(|| {
            let error = errors.into_values().next();
            error.unwrap_or_else(|| DownloadError::new(DownloadFault::Deferred, "every source has sent Retry-After"))
        })
    }

    /// Returns the bytes a second below which the client may leave the source `index` for another.
    ///
    /// It halves with every return to a source, so a client whose own link is slow soon stays with one.
    fn get_sufficient_rate(&self, index: usize, now: Time) -> u64 {
        let others =
            self.sources.iter().enumerate().filter(|&(other, source)| other != index && now >= source.available_time);
        let rates = others.map(|(_, other)| match self.sources[index].slow_rate {
            Some(_) => other.slow_rate.unwrap_or(0) / 2,
            None => u64::MAX,
        });
        rates.max().unwrap_or(0)
    }

    fn follow_retry_after(&mut self, source_index: usize, error: &DownloadError, now: Time) {
        if let Some(delay) = error.retry_after.map(|delay| delay.min(MAX_RETRY_AFTER)) {
            self.sources[source_index].available_time = now + delay / 2 + self.add_jitter(delay);
        }
    }

    /// Discards the times and the sets of files that a mirror has chosen, by which it could recognise the device.
    fn forget_network(&mut self, now: Now) {
        self.waste.iter_mut().for_each(|waste| waste.begin_connection(now, &mut *self.random));
        self.sources = create_sources(&self.locations);
        (self.snapshot_limit, self.directory_poll) = Default::default();
        self.restart_catch_up();
    }

    /// Starts again with new connections and a new round. Each `Retry-After` and each file's backoff still hold.
    fn restart_catch_up(&mut self) {
        self.fetcher.reset_connections();
        self.catch_up.restart();
        (self.progress, self.listing_deadline) = (Progress::default(), None);
        (self.retry_time, self.retry_interval) = (Time(0), MIN_RETRY_INTERVAL);
    }

    fn schedule_retry(&mut self, earliest: Time) {
        let has_url = self.sources.iter().any(|source| is_url(&source.location));
        self.retry_time = earliest + self.add_jitter(self.retry_interval);
        self.retry_interval =
            (2 * self.retry_interval).min(if has_url { MAX_RETRY_INTERVAL } else { MAX_LOCAL_RETRY_INTERVAL });
    }

    /// Returns between half and one and a half times `interval`.
    fn add_jitter(&mut self, interval: Duration) -> Duration {
        interval / 2 + Duration::from_nanos(self.random.next_below(interval.as_nanos() as u64 + 1))
    }
}
