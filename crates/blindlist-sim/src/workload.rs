//! The clients' link checks. They draw from their own generator, so the load changes nothing else in a run.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver, Sender};

use blindlist_client::{CallerId, CheckEvent, CheckResult, CheckUpdate, ThreatType};
use blindlist_runtime::simulation::{HostId, draw_bool};
use blindlist_runtime::{Random, Time};
use blindlist_url::{CanonicalUrl, hash_expression};

use crate::Cluster;
use crate::parameters::STEP;
use crate::publication::{SITE_COUNT, list_expressions};

pub(crate) const CALLER_COUNT: usize = 2;
/// The mean of the two URL forms' 1 and 4 expressions.
const MEAN_LOOKUP_COUNT: f64 = 2.5;
/// The normal load has at most this many unfinished checks for each client, so that its bursts fit the queue.
const MAX_NORMAL_PENDING_COUNT: usize = 3;

pub(crate) fn list_url_expressions(url: &str) -> Vec<String> {
    CanonicalUrl::parse(url.as_bytes()).map(|url| url.get_expressions()).unwrap_or_default()
}

#[derive(Debug)]
pub(crate) struct ProvisionalUpdate {
    pub update: CheckUpdate,
    pub threat_type: Option<ThreatType>,
    /// Whether it has the time of the submission.
    pub is_immediate: bool,
    /// The version of the client's prefilter at the end of the update's step.
    pub filter_number: Option<u64>,
}

pub(crate) struct PendingCheck {
    pub client: HostId,
    /// How often `client` had started when the check was submitted.
    pub start_count: u64,
    pub url: String,
    pub submit_time: Time,
    /// The same on the client's clock.
    local_submit_time: Time,
    /// The version of the client's prefilter at that time.
    pub filter_number: Option<u64>,
    /// The version that the client answered from at that time.
    pub version_number: Option<u64>,
    /// Whether the caller has checked a URL with a common expression before.
    pub may_be_cached: bool,
    pub provisional_updates: Vec<ProvisionalUpdate>,
}

pub(crate) struct Workload {
    random: Box<dyn Random>,
    /// By check ID, which is the order of submission.
    pending: BTreeMap<u64, PendingCheck>,
    check_count: u64,
    /// The expressions that each caller of each client has checked.
    checked_expressions: BTreeSet<(HostId, CallerId, String)>,
    events: (Sender<CheckEvent>, Receiver<CheckEvent>),
    /// The hash of every expression that may need a slot.
    pub hashes: BTreeSet<[u8; 32]>,
    /// Lookups of never-repeated sites that are offered in addition, as a multiple of each client's slots.
    pub overload_factor: u32,
}

impl Workload {
    pub fn new(random: Box<dyn Random>) -> Self {
        let hashes = list_expressions().iter().map(|expression| hash_expression(expression)).collect();
        Self {
            random,
            pending: BTreeMap::new(),
            check_count: 0,
            checked_expressions: BTreeSet::new(),
            events: mpsc::channel(),
            hashes,
            overload_factor: 0,
        }
    }

    /// Submits one step's checks to each running client.
    pub fn submit_checks(&mut self, cluster: &Cluster) {
        let (link_profile, load) = (cluster.link_profile(), cluster.parameters().load);
        let slot_count =
            f64::from(link_profile.slots_per_request) * STEP.div_duration_f64(link_profile.request_interval());
        for client in cluster.list_clients().into_iter().filter(|_| load > 0.0) {
            // With a prefilter only listed expressions need a slot, so the same rate of checks is a lighter load.
            if draw_bool(&mut *self.random, load * slot_count / MEAN_LOOKUP_COUNT)
                && self.has_queue_room(cluster, client)
            {
                let url = self.draw_url(cluster);
                self.submit_check(cluster, client, url);
            }
            let mut extra_count = f64::from(self.overload_factor) * slot_count;
            while draw_bool(&mut *self.random, extra_count) {
                extra_count -= 1.0;
                let expression = format!("unique{}.test/", self.check_count);
                self.hashes.insert(hash_expression(&expression));
                self.submit_check(cluster, client, format!("http://{expression}"));
            }
        }
    }

    /// Lets each client check the most popular site, unless its queue could overflow.
    pub fn submit_final_checks(&mut self, cluster: &Cluster) {
        for client in cluster.list_clients().into_iter().filter(|_| cluster.parameters().load > 0.0) {
            if !has_single_slot(cluster) || self.has_queue_room(cluster, client) {
                self.submit_check(cluster, client, format_page_url(cluster, 0));
            }
        }
    }

    fn has_queue_room(&self, cluster: &Cluster, client: HostId) -> bool {
        let limit = if has_single_slot(cluster) { 1 } else { MAX_NORMAL_PENDING_COUNT };
        self.pending.values().filter(|check| check.client == client).count() < limit
    }

    /// Submits `url` if `client` is running, and returns the ID of the check.
    pub fn submit_check(&mut self, cluster: &Cluster, client: HostId, url: String) -> Option<u64> {
        let process = cluster.get_running_since(client).and(cluster.get_client(client))?;
        self.check_count += 1;
        let now = process.read_clock(cluster.world.read_clock(client));
        let caller = CallerId(self.check_count % CALLER_COUNT as u64);
        let (filter_number, version_number) =
            (find_filter_number(cluster, client), process.checker.get_status(now).version);
        let mut may_be_cached = false;
        for expression in list_url_expressions(&url) {
            may_be_cached |= !self.checked_expressions.insert((client, caller, expression));
        }
        process.checker.submit_check(now, caller, self.check_count, url.as_bytes(), &self.events.0);
        let check = PendingCheck {
            client,
            start_count: cluster.get_start_count(client),
            url,
            submit_time: cluster.get_time(),
            local_submit_time: now.time,
            filter_number,
            version_number,
            may_be_cached,
            provisional_updates: Vec::new(),
        };
        self.pending.insert(self.check_count, check);
        Some(self.check_count)
    }

    /// Returns the next finished check with its ID, its result and the simulation time of that result.
    pub fn take_result(&mut self, cluster: &Cluster) -> Result<Option<(u64, PendingCheck, CheckResult, Time)>, String> {
        for event in self.events.1.try_iter() {
            let Entry::Occupied(mut entry) = self.pending.entry(event.check_id) else {
                return Err(format!("check {} has an update after its result", event.check_id));
            };
            let CheckUpdate::Final(result) = event.update else {
                let check = entry.get_mut();
                check.provisional_updates.push(ProvisionalUpdate {
                    update: event.update,
                    threat_type: event.threat_type,
                    is_immediate: event.time == check.local_submit_time,
                    filter_number: find_filter_number(cluster, check.client),
                });
                continue;
            };
            let check = entry.remove();
            let age = cluster
                .get_client(check.client)
                .map(|process| process.read_clock(cluster.world.read_clock(check.client)).time - event.time);
            // Results are collected in every step, so a larger age would be an error of the client's own clock.
            let time = Time(cluster.get_time().0.saturating_sub(age.unwrap_or(STEP).min(STEP).as_nanos() as u64));
            return Ok(Some((event.check_id, check, result, time)));
        }
        Ok(None)
    }

    /// Returns the unfinished checks, oldest first.
    pub fn iter_pending(&self) -> impl Iterator<Item = &PendingCheck> {
        self.pending.values()
    }

    /// Returns a URL of a site with a popularity of about 1/rank.
    fn draw_url(&mut self, cluster: &Cluster) -> String {
        let bound = 1 + self.random.next_below(SITE_COUNT);
        let site = self.random.next_below(bound);
        match self.random.next_below(2) {
            0 => format!("http://site{site}.test/"),
            _ => format_page_url(cluster, site),
        }
    }
}

/// Returns the prefilter that the status of `client` names, or else the one that it holds.
fn find_filter_number(cluster: &Cluster, client: HostId) -> Option<u64> {
    cluster.get_client_status(client)?.filter_version.or(cluster.get_client(client)?.checker.get_filter_number())
}

/// The queue of such a client holds five lookups, and an expression may take two.
fn has_single_slot(cluster: &Cluster) -> bool {
    cluster.link_profile().slots_per_request == 1
}

/// Returns a URL of `site` with four expressions, or with two if four might not fit the queue.
fn format_page_url(cluster: &Cluster, site: u64) -> String {
    format!("https://{}site{site}.test/page", if has_single_slot(cluster) { "" } else { "www." })
}

/// Runs the loader of static prefilter files of each running client.
pub(crate) fn install_filter_files(cluster: &Cluster) {
    for host in cluster.list_clients().into_iter().filter(|&host| cluster.get_running_since(host).is_some()) {
        let Some(client) = cluster.get_client(host) else { continue };
        let now = client.read_clock(cluster.world.read_clock(host));
        // The publisher may not have written the files yet. The liveness checker sees a lasting failure.
        client.filter_loader.borrow_mut().update_filter(&client.checker, || now);
    }
}
