//! The metrics of the server roles. They show nothing that `/status` does not.

use blindlist_deploy::reports::{RoleReport, ServerReport};
use blindlist_link::LinkCounters;
use blindlist_protocol::{Party, Role};
use blindlist_runtime::read_clock;
use blindlist_server::{EvaluatorCounters, FrontendReport, RefusalCounters, ReplicaStatus, WorkerReport};
use blindlist_service::Metrics;

const RESPONSIVE_STORES_HELP: &str = "The operator's stores that were heard within ten control ticks";

#[rustfmt::skip]
pub(super) fn add_server_metrics(metrics: &mut Metrics, report: &ServerReport) {
    let list_age = report.role.get_issue_time().map(|time| read_clock().unix_seconds as f64 - time as f64);
    metrics.add_gauge("generation", "The configuration generation").set_count(report.generation);
    metrics.add_gauge("delegation_expiry_timestamp_seconds", "When the node's delegation expires").set_count(report.delegation_not_after);
    metrics.add_gauge("list_age_seconds", "The time since the newest version was issued").set_value(list_age);
    metrics.add_gauge("lane_backlog_bytes", "The bytes that the node's downloads still lack").set_count(report.role.get_lane_backlog_bytes());
    metrics.add_gauge("follows_crash", "1 if the previous process was killed, panicked or lost power").set_count(report.follows_crash);
    metrics.add_gauge("key_statement_serial", "The serial of the issuer's key statement that the node holds, or 0").set_by_label("issuer", Party::ALL.into_iter().zip(report.key_statement_serials));
    add_peer_metrics(metrics, &report.role);
    match &report.role {
        RoleReport::Frontend(report) => add_frontend_metrics(metrics, report),
        RoleReport::Worker(report) => add_worker_metrics(metrics, report),
        RoleReport::Store(status) => {
            add_replica_metrics(metrics, &status.replica);
            metrics.add_gauge("store_voter", "1 if the store votes on new versions").set_count(status.is_voter);
            metrics.add_gauge("awaited_store", "1 while the store can neither vote nor vouch until this silent one starts").set_by_label("store", status.awaited_stores.clone());
        }
        RoleReport::Publisher { status, sources } => {
            add_replica_metrics(metrics, &status.replica);
            metrics.add_gauge("publisher_leader", "1 if the publisher leads, and 0 for a standby or a candidate").set_count(status.is_leader);
            let faults = sources.feeds.iter().map(|(name, feed)| (name, feed.fault.is_some()));
            metrics.add_gauge("feed_fault", "1 if the list does not follow the feed's file, or with a dot its directory").set_by_label("feed", faults);
            let ages = sources.feeds.iter().map(|(name, feed)| (name, feed.get_age(read_clock().unix_seconds).unwrap_or_default().as_secs()));
            metrics.add_gauge("feed_age_seconds", "The time since the feed's newest imported file was modified, or 0 without one").set_by_label("feed", ages);
            metrics.add_gauge("held_entries", "Entries of feeds that are not listed until a person accepts them").set_count(sources.held_entries.len());
        }
    }
}

#[rustfmt::skip]
fn add_frontend_metrics(metrics: &mut Metrics, report: &FrontendReport) {
    let FrontendReport { counters, deadline_margin, directory, .. } = report;
    let RefusalCounters { version_not_served, inconsistent, too_few_workers, timeout } = counters.refusals;
    let refusals = [("version_not_served", version_not_served), ("inconsistent", inconsistent), ("too_few_workers", too_few_workers), ("timeout", timeout)];
    let workers = report.peer_traffic.iter().map(|traffic| traffic.peer).filter(|peer| peer.role == Role::Worker);
    let exclusions = workers.map(|worker| (worker, report.excluded_workers.contains(&(worker.index as usize))));
    let validity_ms = report.versions.last().map_or(0, |version| version.validity_ms);
    add_link_metrics(metrics, &report.links, report.skipped_tick_count);
    metrics.add_gauge("directory_expiry_timestamp_seconds", "When the served directory expires").set_count(directory.not_after);
    metrics.add_gauge("directory_serial", "The serial of the served directory").set_count(directory.serial);
    metrics.add_gauge("streams", "The open streams, which replace blocked UDP").set_count(report.stream_count);
    metrics.add_gauge("spare_shards", "Usable workers beyond those that the full load needs; below 0, every slot is refused").set_value(report.spare_shard_count as f64);
    metrics.add_gauge("excluded_workers", "Workers that are left out for wrong data").set_count(report.excluded_workers.len());
    metrics.add_gauge("worker_excluded", "1 if the worker is left out for wrong data").set_by_label("worker", exclusions);
    metrics.add_gauge("deadline_margin_ratio", "The share of reply_timeout_ms left when a slot became decodable, or 0 if it never did").set_histogram(&deadline_margin.counts, deadline_margin.sum);
    metrics.add_gauge("freshness_lease_remaining_seconds", "How long the newest version may be served without hearing from two stores").set_value(f64::from(validity_ms) / 1e3);
    metrics.add_gauge("clients", "Admitted clients").set_count(report.lease_count);
    metrics.add_gauge("client_capacity", "The most clients that the group admits").set_count(report.lease_capacity);
    metrics.add_gauge("responsive_stores", RESPONSIVE_STORES_HELP).set_count(report.responsive_store_count);
    metrics.add_counter("inconsistent_slots", "Slots with wrong data and too few spare workers to name the worker").set_count(report.inconsistent_slot_count);
    metrics.add_counter("answered_slots", "Real and dummy slots that got a share").set_count(counters.answered);
    metrics.add_counter("adopted_slots", "Answered slots whose request reached only the other member").set_count(counters.adopted);
    metrics.add_counter("refused_slots", "Real and dummy slots that got a refusal").set_count(counters.refused);
    metrics.add_counter("slot_refusals", "The refused slots by reason").set_by_label("reason", refusals);
    metrics.add_counter("over_rate_requests", "Requests that were ignored because their session sends more than one per tick").set_count(report.over_rate_request_count);
    metrics.add_counter("unscheduled_requests", "Requests that found no batch with room within the deadline").set_count(report.unscheduled_request_count);
    metrics.add_counter("repeated_keys", "Keys that went to a second worker of the pool because the first would not answer in time").set_count(report.repeated_key_count);
    metrics.add_counter("client_link_events", "Handshakes and dropped datagrams on the public socket").set_by_label("event", report.client_links.list_events());
}

#[rustfmt::skip]
fn add_worker_metrics(metrics: &mut Metrics, report: &WorkerReport) {
    let EvaluatorCounters { evaluated, unknown_version, conflicting, expired } = report.keys;
    let keys = [("evaluated", evaluated), ("unknown_version", unknown_version), ("conflicting", conflicting), ("expired", expired)];
    add_link_metrics(metrics, &report.links, report.skipped_tick_count);
    add_table_metrics(metrics, report.disk_error_count, report.table_mismatch_count);
    metrics.add_gauge("responsive_stores", RESPONSIVE_STORES_HELP).set_count(report.responsive_store_count);
    metrics.add_gauge("worker_speed_slots_per_second", "The estimated scan rate with full batches: inexact while mostly idle, and 0 in a stall").set_count(report.speed);
    metrics.add_gauge("worker_backlog_seconds", "The time that the scan needs for the keys that it has").set_value(f64::from(report.backlog_ms) / 1e3);
    metrics.add_counter("worker_keys", "Real and dummy keys; conflicting ones differ from those that the other member sent for the slot").set_by_label("outcome", keys);
}

#[rustfmt::skip]
fn add_replica_metrics(metrics: &mut Metrics, status: &ReplicaStatus) {
    add_link_metrics(metrics, &status.links, status.skipped_tick_count);
    add_table_metrics(metrics, status.disk_error_count, status.table_mismatch_count);
    metrics.add_gauge("list_records", "The records of the newest saved version").set_count(status.record_count);
    metrics.add_gauge("max_records", "The capacity of the newest saved version's table").set_count(status.max_records);
    metrics.add_gauge("loaded_version", "The newest saved version that the data directory held at the start, or 0").set_value(status.loaded_version.map(|number| number as f64));
    metrics.add_gauge("history_serial", "The serial of the last restore that the node has followed, or 0").set_count(status.history_serial);
    metrics.add_gauge("history_conflict", "1 while publication is stopped because the history lacks a saved version").set_count(status.history_conflict.is_some());
    metrics.add_gauge("versions_behind", "Saved versions that the node has yet to apply").set_count(status.versions_behind);
    metrics.add_counter("damaged_files", "Files that were missing, unreadable or corrupt").set_count(status.damaged_file_count);
}

#[rustfmt::skip]
fn add_table_metrics(metrics: &mut Metrics, disk_error_count: u64, table_mismatch_count: u64) {
    metrics.add_counter("disk_errors", "Failed disk operations").set_count(disk_error_count);
    metrics.add_counter("table_mismatches", "Times that the table in memory did not match its manifest and was loaded again").set_count(table_mismatch_count);
}

#[rustfmt::skip]
fn add_link_metrics(metrics: &mut Metrics, counters: &LinkCounters, skipped_tick_count: u64) {
    metrics.add_counter("link_events", "Handshakes and dropped datagrams on server links").set_by_label("event", counters.list_events());
    metrics.add_counter("skipped_ticks", "Ticks that were skipped because the process ran late").set_count(skipped_tick_count);
}

#[rustfmt::skip]
fn add_peer_metrics(metrics: &mut Metrics, role: &RoleReport) {
    let links = match role {
        RoleReport::Frontend(report) => &report.peer_traffic,
        RoleReport::Worker(report) => &report.peer_traffic,
        RoleReport::Store(status) => &[&status.replica.peer_traffic[..], &status.control_traffic].concat(),
        RoleReport::Publisher { status, .. } => &status.replica.peer_traffic,
    };
    metrics.add_counter("peer_received_datagrams", "Authenticated datagrams from the peer").set_by_label("peer", links.iter().map(|link| (link.peer, link.received_count)));
    metrics.add_counter("peer_expected_datagrams", "Received datagrams from the peer, and the gaps between their counters").set_by_label("peer", links.iter().map(|link| (link.peer, link.expected_count)));
}
