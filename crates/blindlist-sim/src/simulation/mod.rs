//! A cluster with its workload, its faults and its checkers, advanced in steps.

mod keys;
mod profile_change;
mod restore;
mod step;

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_client::CheckResult;
use blindlist_protocol::{Role, enable_signature_cache};
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::{Random, SeededRandom, Time};

use crate::checkers::{self, PrivacyChecker, TrafficChecker};
use crate::faults::Injector;
use crate::ledger::Ledger;
use crate::parameters::STEP;
use crate::publication::Publications;
use crate::workload::Workload;
use crate::{Cluster, Fault, FaultId, Parameters, Promise, QueuedUpdate, Statistics, Trace, Violation};

/// An empty worker needs about 15 s at the lane rate of [`Parameters`], and is left out for 60 s after wrong answers.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
/// A run ends this long after its final checks, or with their last result if that is later.
const MAX_FINAL_PERIOD: Duration = Duration::from_secs(25);

/// A running deployment. Every method that advances time runs every checker, and stops at the first violation.
pub struct Simulation {
    cluster: Cluster,
    pub(crate) injector: Injector,
    workload: Workload,
    publications: Publications,
    ledger: Ledger,
    traffic: TrafficChecker,
    privacy: PrivacyChecker,
    version_order: checkers::VersionOrderChecker,
    random: Box<dyn Random>,
    step_count: u64,
    /// Checks that are submitted from this time on must not be refused.
    strict_since: Option<Time>,
    /// The clients' count of failed slots, while it must not rise.
    failed_slot_limit: Option<u64>,
    /// Since when an operator has listed only manifests other than the saved ones.
    other_manifests_since: Option<Time>,
    /// The results of the checks that [`Self::check_url`] waits for.
    awaited_results: BTreeMap<u64, Option<CheckResult>>,
    /// The last time at which the clients were overloaded.
    overload_time: Option<Time>,
    reflected_byte_count: u64,
    profile_change: Option<profile_change::ChangeStep>,
    statistics: Statistics,
}

impl Simulation {
    /// Starts every process with an empty disk.
    pub fn new(seed: u64, parameters: Parameters) -> Self {
        enable_signature_cache();
        let mut random = SeededRandom::new(seed);
        let mut cluster = Cluster::new(parameters, &mut *random.fork());
        // The flood replays the clients' first handshakes.
        cluster.send_log.borrow_mut().datagrams = Some(Vec::new());
        Self {
            injector: Injector::new(&mut cluster, random.fork()),
            workload: Workload::new(random.fork()),
            publications: Publications::new(cluster.parameters(), random.fork()),
            ledger: Ledger::default(),
            traffic: TrafficChecker::new(&cluster),
            privacy: PrivacyChecker::new(cluster.trust().clone()),
            random: random.fork(),
            version_order: checkers::VersionOrderChecker::default(),
            step_count: 0,
            strict_since: None,
            failed_slot_limit: None,
            other_manifests_since: None,
            awaited_results: BTreeMap::new(),
            overload_time: None,
            reflected_byte_count: 0,
            profile_change: None,
            statistics: Statistics::default(),
            cluster,
        }
    }

    /// Starts a simulation and runs it until every host serves the first version.
    pub fn start(seed: u64, parameters: Parameters) -> Result<Self, Violation> {
        let mut simulation = Self::new(seed, parameters);
        simulation.wait_for_recovery()?;
        Ok(simulation)
    }

    /// Returns the hosts.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns the counts so far.
    pub fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    /// Returns everything that operators and the network have seen, other than ciphertext and keys.
    pub fn trace(&self) -> &Trace {
        &self.privacy.trace
    }

    /// Returns the number of the newest saved version.
    pub fn get_saved_version(&self) -> u64 {
        self.ledger.get_newest_number()
    }

    /// Sets whether checks that are submitted from now on may be refused.
    pub fn allow_refusals(&mut self, is_allowed: bool) {
        self.strict_since = (!is_allowed).then(|| self.cluster.get_time());
    }

    /// Runs until the slots in flight have their outcome. Every later slot must be verified within the deadline.
    pub(crate) fn require_slots_on_time(&mut self) -> Result<(), Violation> {
        self.run_for(2 * self.cluster.link_profile().deadline())?;
        self.failed_slot_limit = Some(checkers::count_failed_slots(&self.cluster));
        Ok(())
    }

    /// Ends the requirement that every slot is on time.
    pub(crate) fn allow_failed_slots(&mut self) {
        self.failed_slot_limit = None;
    }

    /// Sets whether clients can download the static prefilter files. Without them, recovery needs no prefilter.
    pub fn serve_filter_files(&mut self, is_served: bool) {
        self.cluster.serves_filter_files = is_served;
    }

    /// Sets the mean time between list updates. `None` stops them, which leaves the publisher's periodic versions.
    pub fn set_update_interval(&mut self, interval: Option<Duration>) {
        self.publications.set_interval(self.cluster.get_time(), interval);
    }

    /// Submits a list update as soon as a publisher accepts one, with `extra_record_count` further records.
    pub fn request_update(&mut self, extra_record_count: usize) {
        self.publications.request_update(extra_record_count);
    }

    /// Submits `update` as soon as a publisher leads, without waiting for the outcome of earlier ones.
    pub fn queue_update(&mut self, update: QueuedUpdate) {
        self.publications.queue_update(update);
    }

    /// Returns whether an update has no outcome yet.
    pub fn has_queued_updates(&self) -> bool {
        self.publications.has_queued_updates()
    }

    /// Returns the number of updates that a publisher has reported as saved.
    pub fn count_acknowledged_updates(&self) -> u64 {
        self.publications.count_acknowledged()
    }

    /// Copies the durable contents of every disk, for [`DiskFault::Backup`](crate::DiskFault::Backup).
    pub fn back_up_disks(&mut self) {
        self.injector.back_up_disks(&self.cluster);
    }

    /// Starts `fault`.
    pub fn start_fault(&mut self, fault: Fault) -> FaultId {
        if let Fault::Hosts(hosts, fault) = &fault {
            let names: Vec<_> = hosts.iter().map(|&host| self.cluster.get_name(host)).collect();
            tracing::info!("{}: starting {fault:?} on {names:?}", self.format_time());
        } else {
            tracing::info!("{}: starting {fault:?}", self.format_time());
        }
        self.statistics.add_count(&format!("fault {}", fault.get_kind()), 1);
        let id = self.injector.start_fault(&mut self.cluster, fault);
        tracing::info!("that is fault {id}");
        self.observe_faults();
        id
    }

    /// Ends the fault `id`.
    pub fn end_fault(&mut self, id: FaultId) {
        tracing::info!("{}: ending fault {id}", self.format_time());
        self.injector.end_fault(&mut self.cluster, id);
    }

    /// Ends every fault.
    pub fn end_all_faults(&mut self) {
        let ids: Vec<_> = self.injector.iter_active().map(|(id, _)| id).collect();
        ids.into_iter().for_each(|id| self.end_fault(id));
    }

    /// Runs for `duration` with `fault`.
    pub fn run_with_fault(&mut self, fault: Fault, duration: Duration) -> Result<(), Violation> {
        let id = self.start_fault(fault);
        self.run_for(duration)?;
        self.end_fault(id);
        Ok(())
    }

    /// Runs for `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        (0..duration.div_duration_f64(STEP).ceil() as u64).try_for_each(|_| self.run_step())
    }

    /// Runs until `condition` holds. It is a liveness violation, described by `goal`, if that exceeds `timeout`.
    pub fn wait_until(
        &mut self,
        goal: &str,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let end = self.cluster.get_time() + timeout;
        while !condition(self) {
            if self.cluster.get_time() >= end {
                return self.require_promise(Promise::Liveness, Err(format!("no {goal} within {timeout:?}")));
            }
            self.run_step()?;
        }
        Ok(())
    }

    /// Runs until every host serves a version that is at least as new as the newest one now.
    pub fn wait_for_recovery(&mut self) -> Result<(), Violation> {
        let (number, start) = (self.get_saved_version().max(1), self.cluster.get_time());
        loop {
            let (hosts, elapsed) =
                (checkers::list_unrecovered_hosts(&self.cluster, number), self.cluster.get_time() - start);
            if hosts.is_empty() {
                self.statistics.add_count("max recovery ms", elapsed.as_millis() as u64);
                return Ok(());
            }
            if elapsed >= self.get_recovery_timeout() {
                let names: Vec<_> = hosts.into_iter().map(|host| self.cluster.get_name(host)).collect();
                return self.require_promise(
                    Promise::Liveness,
                    Err(format!("{names:?} do not serve version {number} after {elapsed:?}")),
                );
            }
            self.run_step()?;
        }
    }

    /// With a 30 s tick, a client takes several minutes to notice a silence, back off and fetch a version.
    fn get_recovery_timeout(&self) -> Duration {
        // An empty worker may need the table that clients use and its successor.
        let transfer_time = self.cluster.parameters().transfer_time.unwrap_or_default();
        RECOVERY_TIMEOUT.max(8 * self.cluster.link_profile().request_interval()) + 2 * transfer_time
    }

    /// Publishes an update, and runs until the publisher reports it saved and every host serves it.
    pub fn publish_update(&mut self) -> Result<(), Violation> {
        let acknowledged_count = self.publications.count_acknowledged();
        self.request_update(0);
        self.wait_until("saved update", self.get_recovery_timeout(), |simulation| {
            simulation.publications.count_acknowledged() > acknowledged_count
        })?;
        self.wait_for_recovery()
    }

    /// Submits `url` to the running `client` and runs until it has a result.
    pub fn check_url(&mut self, client: HostId, url: &str) -> Result<CheckResult, Violation> {
        let id = self.workload.submit_check(&self.cluster, client, url.to_owned()).expect("the client is running");
        self.awaited_results.insert(id, None);
        self.wait_until("result", self.get_recovery_timeout(), |simulation| simulation.awaited_results[&id].is_some())?;
        Ok(self.awaited_results.remove(&id).flatten().expect("the result has arrived"))
    }

    /// Ends all faults, and checks recovery, a new version, answers without refusals, the stored history and the keys.
    pub fn finish(&mut self) -> Result<(), Violation> {
        self.end_all_faults();
        self.set_update_interval(None);
        self.injector.restart_corrupt_stores(&mut self.cluster);
        // Only the next version ends an abandoned mirror, and with a long tick that is due after the recovery timeout.
        let publish_interval =
            Duration::from_millis(self.cluster.parameters().spec.generation.publish_interval_ms.into());
        if publish_interval > self.get_recovery_timeout() {
            self.wait_until("new prefilter files", publish_interval + RECOVERY_TIMEOUT, |simulation| {
                !simulation.injector.has_abandoned_mirror(&simulation.cluster)
            })?;
        }
        self.wait_for_profile_change()?;
        self.wait_for_recovery()?;
        self.publish_update()?;
        // A store learns of a file whose certificate arrived after its start only at the next start.
        self.injector.restart_corrupt_stores(&mut self.cluster);
        self.wait_until("repair of every store", self.get_recovery_timeout(), |simulation| {
            !simulation.cluster.list_role(Role::Store).into_iter().any(|host| simulation.injector.is_damaged(host))
        })?;
        let client = self.cluster.get_client(self.cluster.list_clients()[0]).expect("every client has recovered");
        let check_timeout = client.checker.get_check_timeout();
        // Checks of an overload may wait in the queues until their timeout, which new versions can double.
        self.run_for(
            self.overload_time.map_or(Duration::ZERO, |time| time + 2 * check_timeout - self.cluster.get_time()),
        )?;
        self.strict_since.get_or_insert(self.cluster.get_time());
        self.workload.submit_final_checks(&self.cluster);
        let (number, submit_time) = (self.get_saved_version(), self.cluster.get_time());
        let duration = check_timeout + 2 * self.cluster.link_profile().request_interval();
        self.run_for(duration.min(MAX_FINAL_PERIOD))?;
        self.wait_until("result of every check", duration + check_timeout, |simulation| {
            simulation.workload.iter_pending().next().is_none_or(|oldest| oldest.submit_time > submit_time)
        })?;
        let numbers = self.ledger.list_retained_numbers(number);
        let sample_number = numbers[self.random.next_below(numbers.len() as u64) as usize];
        self.require_promise(
            Promise::Durability,
            checkers::check_stored_history(&self.cluster, &self.ledger, number, sample_number),
        )?;
        let keys = self.privacy.check_keys(|number| self.ledger.get_version(number), &self.workload.hashes);
        let [real_count, dummy_count] = self.require_promise(Promise::Privacy, keys)?;
        let rewritten_frame_count = self.cluster.environment.interception.borrow().rewritten_frame_count;
        for (name, count) in [
            ("real slots with tested keys", real_count),
            ("dummy slots with tested keys", dummy_count),
            ("frames rewritten by an operator", rewritten_frame_count),
            ("saved versions", numbers.len() as u64),
            ("reseeds", self.ledger.count_reseeds()),
            ("simulated seconds", (self.cluster.get_time() - Time(0)).as_secs()),
        ] {
            self.statistics.add_count(name, count);
        }
        self.traffic.add_counts(&self.cluster, &mut self.statistics);
        Ok(())
    }
}
