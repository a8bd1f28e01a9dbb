//! What the agent's management endpoint reports.

use blindlist_api::agent_report::{AgentReport, ResultCounts};
use blindlist_api::management::Health;
use blindlist_client::{Checker, Protection, ProtectionCause, SlotCounters, read_clock};
use blindlist_service::Metrics;

use crate::canary::Canary;

pub fn create_report(checker: &Checker, canary: Option<&Canary>) -> (Health, AgentReport) {
    let (status, generation) = (checker.get_status(read_clock()), checker.get_generation());
    let can_answer = match generation.prefilter_bits {
        Some(_) => status.filter_version == status.version,
        None => status.slots.on_time + status.slots.late > 0,
    };
    let is_ready_without_links = status.protection == Protection::Degraded(ProtectionCause::LinksDisabled);
    let is_ready = status.is_connected && status.version.is_some() && can_answer || is_ready_without_links;
    let report = AgentReport {
        protection: status.protection,
        list_age_seconds: status.list_age_seconds,
        download_fault: status.download_fault,
        storage_fault: status.storage_fault,
        is_connected: status.is_connected,
        link_profile_serial: status.link_profile_serial,
        stream_count: status.stream_count,
        queue_capacity: status.queue_capacity,
        operator_versions: status.operator_versions,
        operator_key_serials: status.operator_key_serials,
        filter_version: status.filter_version,
        needs_filter_file: status.needs_filter_file,
        slots: status.slots,
        generation: generation.number,
        canary: canary.map(Canary::get_report),
    };
    (Health { is_ready, version: status.version, cause: None }, report)
}

#[rustfmt::skip]
pub fn add_agent_metrics(metrics: &mut Metrics, report: &AgentReport) {
    let SlotCounters { sent, on_time, late, refused, lost, invalid } = report.slots;
    let slots = [("sent", sent), ("on_time", on_time), ("late", late), ("refused", refused), ("lost", lost), ("invalid", invalid)];
    let label_operators = |numbers: [Option<u64>; 2]| ["a", "b"].into_iter().zip(numbers).filter_map(|(name, number)| Some((name, number?)));
    let state = match report.protection {
        Protection::Protected => "protected",
        Protection::Degraded(_) => "degraded",
        Protection::Off(_) => "off",
    };
    metrics.add_gauge("generation", "The configuration generation").set_count(report.generation);
    metrics.add_gauge("streams", "The open streams, which replace blocked UDP").set_count(report.stream_count);
    metrics.add_gauge("agent_protection", "The agent's protection state").set_by_label("state", [(state, true)]);
    metrics.add_gauge("agent_protection_cause", "Why the agent is not protected").set_variant("cause", report.protection.get_cause());
    metrics.add_gauge("agent_download_fault", "Why the last download of prefilter files has failed").set_variant("fault", report.download_fault.or(report.canary.and_then(|canary| canary.source_fault)));
    metrics.add_gauge("agent_operator_version", "The newest version that the operator says it serves").set_by_label("operator", label_operators(report.operator_versions));
    metrics.add_gauge("agent_operator_key_serials", "The sum of the serials of the key statements that the operator announces").set_by_label("operator", label_operators(report.operator_key_serials));
    metrics.add_counter("agent_slots", "The agent's real and dummy slots").set_by_label("outcome", slots);
    if let Some(canary) = report.canary {
        let label_counts = |ResultCounts { correct, wrong, refused }| [("correct", correct), ("wrong", wrong), ("refused", refused)];
        metrics.add_counter("canary_listed_checks", "Canary checks of listed URLs").set_by_label("result", label_counts(canary.listed));
        metrics.add_counter("canary_unlisted_checks", "Canary checks of unlisted URLs").set_by_label("result", label_counts(canary.unlisted));
    }
}
