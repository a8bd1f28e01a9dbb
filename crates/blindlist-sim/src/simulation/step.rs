//! One step of a simulation, and the checks after it.

use std::time::Duration;

use blindlist_client::{CheckResult, ProtectionCause};
use blindlist_protocol::Operator;
use blindlist_runtime::Time;

use super::Simulation;
use crate::addresses::FORGED_ADDRESS;
use crate::parameters::STEP;
use crate::workload::{PendingCheck, install_filter_files};
use crate::{Attack, Cluster, Fault, Promise, Violation, checkers};

const FILTER_POLL_STEP_COUNT: u64 = 16;

impl Simulation {
    /// Advances by one step and runs every checker.
    pub(crate) fn run_step(&mut self) -> Result<(), Violation> {
        self.observe_faults();
        self.workload.submit_checks(&self.cluster);
        let running_since: Vec<_> =
            self.cluster.list_hosts().into_iter().map(|host| self.cluster.get_running_since(host)).collect();
        run_world(&mut self.cluster, STEP);
        self.step_count += 1;
        self.check_traffic(&running_since)?;
        self.check_versions()?;
        self.check_leases()?;
        self.check_results()?;
        self.check_slots()?;
        if self.step_count.is_multiple_of(FILTER_POLL_STEP_COUNT) {
            if self.cluster.serves_filter_files {
                install_filter_files(&self.cluster);
            }
            if tracing::enabled!(tracing::Level::TRACE) {
                tracing::trace_span!("status", at = %self.format_time()).in_scope(|| self.cluster.log_statuses());
            }
        }
        self.injector.run_step(&mut self.cluster);
        self.advance_profile_change();
        Ok(())
    }

    pub(super) fn format_time(&self) -> String {
        format!("{:.3}", (self.cluster.get_time() - Time(0)).as_secs_f64())
    }

    pub(super) fn require_promise<T>(&self, promise: Promise, result: Result<T, String>) -> Result<T, Violation> {
        if result.is_err() {
            self.cluster.log_statuses();
        }
        result.map_err(|message| Violation { promise, time: self.cluster.get_time(), message })
    }

    /// Passes the active faults on to the workload and the send log.
    pub(super) fn observe_faults(&mut self) {
        // The first steps hold the clients' handshakes, which the flood replays.
        let mut records_datagrams = self.step_count < 8;
        self.workload.overload_factor = 0;
        for (_, fault) in self.injector.iter_active() {
            match fault {
                Fault::Flood => records_datagrams = true,
                Fault::Overload(factor) => {
                    (self.workload.overload_factor, self.overload_time) = (*factor, Some(self.cluster.get_time()));
                }
                _ => {}
            }
        }
        let attacks = self.cluster.environment.interception.borrow().attacks;
        let start_time = self.other_manifests_since.unwrap_or(self.cluster.get_time());
        self.other_manifests_since = attacks.contains(&Some(Attack::ListOtherManifests)).then_some(start_time);
        self.cluster.send_log.borrow_mut().datagrams = records_datagrams.then(Vec::new);
    }

    fn check_traffic(&mut self, running_since: &[Option<Time>]) -> Result<(), Violation> {
        for send in self.cluster.send_log.borrow_mut().records.drain(..) {
            self.privacy.record_send(&send);
            let result = if send.destination == FORGED_ADDRESS {
                self.reflected_byte_count += send.shape.get_total_size() as u64;
                let is_amplified = self.reflected_byte_count > self.injector.flood.forged_byte_count;
                if is_amplified { Err("a forged address received more bytes than it sent".to_owned()) } else { Ok(()) }
            } else {
                self.traffic.check_send(&self.cluster, &send, running_since[send.host].expect("the sender was running"))
            };
            self.require_promise(Promise::ConstantTraffic, result)?;
        }
        for frame in self.cluster.environment.interception.borrow_mut().frames.drain(..) {
            self.privacy.record_frame(self.cluster.get_time(), &frame);
        }
        let result = self.traffic.check_step(&self.cluster, self.strict_since);
        self.require_promise(Promise::ConstantTraffic, result)
    }

    fn check_versions(&mut self) -> Result<(), Violation> {
        let known_number = self.get_saved_version();
        let result = self
            .ledger
            .record_saved_versions(&self.cluster, &|parent, list| self.publications.check_successor(parent, list));
        self.require_promise(Promise::Durability, result)?;
        for version in self.ledger.iter_numbers(known_number + 1..).filter_map(|number| self.ledger.get_version(number))
        {
            tracing::info!("version {} is saved", version.id().number);
            for operator in Operator::BOTH {
                let was_destroyed = |host, name: &str| self.injector.has_destroyed_copy(host, name);
                let result = checkers::check_durable_copies(&self.cluster, operator, version, was_destroyed);
                self.require_promise(Promise::Durability, result)?;
            }
        }
        let result =
            self.publications.exchange_updates(&mut self.cluster, &self.ledger, &mut self.injector.takeover_host);
        self.require_promise(Promise::Durability, result)
    }

    fn check_leases(&mut self) -> Result<(), Violation> {
        for operator in Operator::BOTH {
            self.require_promise(
                Promise::Freshness,
                checkers::check_listed_validity(&self.cluster, &self.ledger, operator),
            )?;
        }
        Ok(())
    }

    fn check_slots(&self) -> Result<(), Violation> {
        let Some(limit) = self.failed_slot_limit else { return Ok(()) };
        let result = match checkers::count_failed_slots(&self.cluster).saturating_sub(limit) {
            0 => Ok(()),
            failed_count => Err(format!("{failed_count} slots were not on time")),
        };
        self.require_promise(Promise::Liveness, result)
    }

    /// Checks an answer from `version` at `time` against the bound and both operators' listings.
    fn check_freshness(&mut self, version: u64, time: Time) -> Result<(), Violation> {
        let bound = self.cluster.link_profile().freshness();
        let result = if self.other_manifests_since.is_some_and(|start| self.ledger.get_save_time(version) > Some(start))
        {
            Err(format!("an answer from version {version}, whose manifest one operator has never listed"))
        } else {
            checkers::check_freshness(&self.ledger, version, time, bound)
        };
        let staleness = self.require_promise(Promise::Freshness, result)?;
        self.statistics
            .add_count("max staleness, in 1/1000 of the bound", (1000.0 * staleness.div_duration_f64(bound)) as u64);
        Ok(())
    }

    fn check_results(&mut self) -> Result<(), Violation> {
        loop {
            let next = self.workload.take_result(&self.cluster);
            let Some((id, check, result, time)) = self.require_promise(Promise::Overload, next)? else { break };
            self.check_result(&check, &result, time)?;
            self.awaited_results.entry(id).and_modify(|awaited| *awaited = Some(result));
        }
        self.require_promise(Promise::Overload, checkers::check_queues(&self.cluster, &self.ledger, &self.workload))
    }

    fn check_result(&mut self, check: &PendingCheck, result: &CheckResult, time: Time) -> Result<(), Violation> {
        self.require_promise(
            Promise::ExactAnswers,
            checkers::check_provisional_results(&self.ledger, self.cluster.link_profile(), check, result),
        )?;
        self.statistics.add_count("provisional results", check.provisional_updates.len() as u64);
        let (version, matches, name) = match result {
            CheckResult::Listed { version, matches } => (*version, &matches[..], "answers listed"),
            CheckResult::NotListed { version } => (*version, &[][..], "answers not listed"),
            CheckResult::Refused { reason, .. } => {
                self.statistics.add_count("refusals", 1);
                self.statistics.add_count(&format!("refusals {}", reason.code()), 1);
                let is_exempt = self.require_promise(
                    Promise::Liveness,
                    checkers::check_no_refusal(&self.cluster, &self.ledger, self.strict_since, check, *reason),
                )?;
                self.statistics.add_count("exempt timeouts beside a false match", is_exempt.into());
                return Ok(());
            }
        };
        // An outage expires every check at once. The client's clock may run faster than the simulation's.
        let has_outage = matches!(
            self.cluster.get_client_status(check.client).and_then(|status| status.protection.get_cause()),
            Some(ProtectionCause::OperatorUnreachable | ProtectionCause::ServiceFull | ProtectionCause::NoFreshVersion)
        );
        let is_expired = (self.cluster.get_client(check.client))
            .is_none_or(|client| time - check.submit_time >= client.checker.get_check_timeout().mul_f64(0.98));
        self.require_promise(
            Promise::ExactAnswers,
            checkers::check_answer(&self.ledger, check, version, matches, is_expired || has_outage),
        )?;
        self.check_freshness(version, time)?;
        let order = self.version_order.check_version(check, version);
        self.require_promise(Promise::ExactAnswers, order)?;
        self.statistics.add_count("answers", 1);
        self.statistics.add_count(name, 1);
        Ok(())
    }
}

/// Advances the world by `duration`. If logging is on, each event is in a span with its time and host.
fn run_world(cluster: &mut Cluster, duration: Duration) {
    let end = cluster.get_time() + duration;
    if !tracing::enabled!(tracing::Level::INFO) {
        return cluster.world.run_for(duration);
    }
    while let Some((time, host)) = cluster.world.peek_event().filter(|&(time, _)| time <= end) {
        let seconds = (time - Time(0)).as_secs_f64();
        tracing::info_span!("event", at = %format_args!("{seconds:.3} {}", cluster.get_name(host)))
            .in_scope(|| cluster.world.run_step(end));
    }
    cluster.world.run_step(end);
}
