//! The checks of one request. They outlive it, so that a repeated request is answered from its caller's cache.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use blindlist_client::{CallerId, CheckBatch, CheckEvent, CheckReport, CheckResult, Checker, EventSink, Refusal};
use blindlist_runtime::{lock, read_clock};
use percent_encoding::percent_decode;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use super::common::{Answers, CacheDuration};
use super::error::ApiError;

/// Of the client's 64 callers with unfinished checks. The rest are left to the Unix socket.
const MAX_ACTIVE_CALLERS: usize = 32;
/// Of the endpoint's 64 connections. The rest are left to requests that need no slot.
const MAX_WAITING_REQUESTS: usize = 48;
/// With a tick of at most this, a request waits too briefly for [`MAX_WAITING_REQUESTS`] to apply, and it waits for whole
/// records rather than decisions.
const MAX_SHORT_TICK: Duration = Duration::from_secs(1);

/// Each unfinished check holds a clone, which keeps its caller active.
#[derive(Clone)]
struct RequestSink {
    sender: mpsc::UnboundedSender<CheckEvent>,
    caller_guard: Option<Arc<()>>,
}

impl EventSink for RequestSink {
    fn send_event(&self, event: CheckEvent) {
        // Ignore `SendError`: the request has ended.
        let _ = self.sender.send(event);
    }
}

pub(super) struct RequestChecker {
    checker: Checker,
    active_callers: Mutex<HashMap<CallerId, Weak<()>>>,
    wait_permits: Semaphore,
}

impl RequestChecker {
    pub fn new(checker: Checker) -> Self {
        Self { checker, active_callers: Mutex::default(), wait_permits: Semaphore::new(MAX_WAITING_REQUESTS) }
    }

    /// Checks `urls`, which errors call `field_name`. Fails if a URL has no answer within `timeout`, or none is valid.
    pub async fn check_urls(
        &self,
        caller: CallerId,
        field_name: &str,
        urls: Vec<Vec<u8>>,
        timeout: Duration,
    ) -> Result<Answers, ApiError> {
        let link_profile = self.checker.get_link_profile();
        let permit = self.wait_permits.try_acquire();
        let can_wait = permit.is_ok() || link_profile.request_interval() <= MAX_SHORT_TICK;
        let decoded_urls: Vec<_> = urls.iter().map(|url| decode_whole_url(url)).collect();
        let results =
            self.collect_results(caller, &decoded_urls, if can_wait { timeout } else { Duration::ZERO }).await;
        let has_valid_url = !results.iter().all(is_invalid_url);
        let errors = results.iter().enumerate().filter_map(|(index, result)| match *result {
            CheckResult::Refused { reason, suspected, .. } if !(has_valid_url && is_invalid_url(result)) => {
                Some((index, reason, suspected))
            }
            _ => None,
        });
        // A timeout may only be the consequence of another refusal, which has ended the request.
        let error = errors.min_by_key(|&(_, reason, suspected)| (reason == Refusal::Timeout, !suspected));
        if let Some((index, reason, suspected)) = error {
            let has_prefilter = link_profile.prefilter_bits.is_some();
            let format_field = |index| format!("{field_name}[{index}]");
            let other_indices = (0..results.len()).filter(|&other| other != index && is_dangerous(&results[other]));
            let error = ApiError::from_refusal(&format_field(index), reason, suspected, has_prefilter);
            return Err(error.add_dangerous_fields(&Vec::from_iter(other_indices.map(format_field))));
        }
        let reports: Vec<_> = urls
            .iter()
            .zip(&results)
            .map(|(url, result)| CheckReport::new(String::from_utf8_lossy(url).into(), result))
            .collect();
        let versions = reports.iter().filter_map(|report| report.version);
        let validity = versions.map(|version| self.checker.get_remaining_validity(read_clock(), version)).min();
        // Version numbers are comparable only within one generation.
        let is_same_generation = self.checker.get_link_profile() == link_profile;
        let cache_duration = CacheDuration::new(validity.filter(|_| is_same_generation).unwrap_or_default());
        Ok(Answers { reports, cache_duration })
    }

    /// Returns at `timeout`, at the first refusal of a valid URL, or with every result. Every URL is submitted.
    async fn collect_results(&self, caller: CallerId, urls: &[Vec<u8>], timeout: Duration) -> Vec<CheckResult> {
        let (sender, mut events) = mpsc::unbounded_channel();
        let sink = RequestSink { sender, caller_guard: self.activate_caller(caller) };
        let deadline = Instant::now() + timeout;
        let mut batch = CheckBatch::new(&self.checker, caller, urls);
        if self.checker.get_link_profile().request_interval() > MAX_SHORT_TICK {
            batch.accept_decisions();
        }
        if sink.caller_guard.is_none() {
            batch.disable_lookups();
        }
        while !batch.is_complete() && Instant::now() < deadline {
            if events.is_empty() && batch.can_submit_check() {
                batch.submit_check(&sink);
            } else if let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
                && let Some(result @ CheckResult::Refused { .. }) = batch.handle_event(event)
                && !is_invalid_url(result)
            {
                break;
            }
        }
        // The prefilter or the cache may answer the remaining URLs. The others are queued for a repeated request.
        while batch.submit_check(&sink) {}
        while let Ok(event) = events.try_recv() {
            batch.handle_event(event);
        }
        batch.into_results()
    }

    /// Returns the guard that keeps `caller` active, or `None` if too many others are.
    fn activate_caller(&self, caller: CallerId) -> Option<Arc<()>> {
        // Each caller may queue one check beyond its share, so more callers would take all slots of a short queue.
        let max_caller_count = self.checker.get_status(read_clock()).queue_capacity.div_ceil(2).min(MAX_ACTIVE_CALLERS);
        let mut callers = lock(&self.active_callers);
        callers.retain(|_, guard| guard.strong_count() > 0);
        let guard = callers.get(&caller).and_then(Weak::upgrade);
        let guard = guard.or_else(|| (callers.len() < max_caller_count).then(Arc::default))?;
        callers.insert(caller, Arc::downgrade(&guard));
        Some(guard)
    }
}

/// Some clients percent-encode a whole URL, as in `https%3A%2F%2Fa.example`, which is otherwise no URL.
fn decode_whole_url(url: &[u8]) -> Vec<u8> {
    let is_encoded =
        |prefix: &&str| url.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()));
    let has_delimiter = url.iter().any(|byte| b":@".contains(byte));
    if !has_delimiter && ["http%3A", "https%3A"].iter().any(is_encoded) {
        percent_decode(url).collect()
    } else {
        url.to_vec()
    }
}

fn is_invalid_url(result: &CheckResult) -> bool {
    matches!(result, CheckResult::Refused { reason: Refusal::InvalidUrl(_), .. })
}

fn is_dangerous(result: &CheckResult) -> bool {
    matches!(result, CheckResult::Listed { .. } | CheckResult::Refused { suspected: true, .. })
}
