//! The Prometheus form of a [`StatusReport`]. `docs/metrics.md` describes every metric.
//!
//! A process exports the metrics whose field its report has, so `/metrics` shows nothing that `/status` does not.

use std::borrow::Cow;
use std::fmt;

use blindlist_api::management::StatusReport;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Histogram};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::Value;

use self::Conversion::{Age, Divide, FeedFaults, Label, LastValidity, Length, Margins, Number, Text};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// How a field of the report becomes samples.
#[derive(Clone, Copy)]
enum Conversion {
    /// A number, or a Boolean as 0 or 1.
    Number,
    /// A number, divided by this to get the base unit.
    Divide(f64),
    /// The seconds since a Unix time.
    Age,
    /// The length of an array.
    Length,
    /// The validity in seconds of the last of the listed versions, or 0.
    LastValidity,
    /// One sample for each field of an object, whose name is the value of this label.
    Label(&'static str),
    /// The constant 1, with the field's text as the value of this label.
    Text(&'static str),
    /// One sample for each feed, which is 1 if it has a fault.
    FeedFaults,
    /// A [`MarginHistogram`].
    Margins,
}

/// The name after `blindlist_`, the type, the JSON pointer into the report, the conversion and the help text.
type Definition = (&'static str, MetricType, &'static str, Conversion, &'static str);

#[rustfmt::skip]
const DEFINITIONS: &[Definition] = &[
    ("ready", Gauge, "/is_ready", Number, "1 if the process has caught up and serves"),
    ("release", Gauge, "/details/release", Text("release"), "The release of the executable"),
    ("generation", Gauge, "/details/generation", Number, "The configuration generation"),
    ("list_version", Gauge, "/version", Number, "The newest saved version that the process holds or serves"),
    ("list_age_seconds", Gauge, "/details/issue_time", Age, "The time since that version was issued"),
    ("delegation_expiry_timestamp_seconds", Gauge, "/details/delegation_not_after", Number, "When the node's delegation expires"),
    ("directory_expiry_timestamp_seconds", Gauge, "/details/directory/not_after", Number, "When the served directory expires"),
    ("streams", Gauge, "/details/stream_count", Number, "The open streams, which replace blocked UDP"),
    ("directory_serial", Gauge, "/details/directory/serial", Number, "The serial of the served directory"),
    ("spare_shards", Gauge, "/details/spare_shard_count", Number, "Usable workers beyond those that the full load needs"),
    ("excluded_workers", Gauge, "/details/excluded_workers", Length, "Workers that are left out for wrong data"),
    ("inconsistent_slots", Counter, "/details/inconsistent_slot_count", Number, "Slots whose slice answers disagreed"),
    ("deadline_margin_ratio", Histogram, "/details/deadline_margin", Margins, "The share of reply_timeout_ms left when a slot became decodable"),
    ("freshness_lease_remaining_seconds", Gauge, "/details/versions", LastValidity, "How long the newest served version may be used without a renewal"),
    ("clients", Gauge, "/details/lease_count", Number, "Admitted clients"),
    ("client_capacity", Gauge, "/details/lease_capacity", Number, "The most clients that the group admits"),
    ("answered_slots", Counter, "/details/counters/answered", Number, "Real and dummy slots that got a share"),
    ("adopted_slots", Counter, "/details/counters/adopted", Number, "Answered slots whose request reached only the other member"),
    ("refused_slots", Counter, "/details/counters/refused", Number, "Real and dummy slots that got a refusal"),
    ("slot_refusals", Counter, "/details/counters/refusals", Label("reason"), "The refused slots by reason"),
    ("over_rate_requests", Counter, "/details/over_rate_request_count", Number, "Requests beyond the rate of their session"),
    ("repeated_keys", Counter, "/details/repeated_key_count", Number, "Keys that went to a second worker of the pool"),
    ("worker_speed_slots_per_second", Gauge, "/details/speed", Number, "The slots per second that the worker estimates it can answer in time"),
    ("worker_backlog_seconds", Gauge, "/details/backlog_ms", Divide(1e3), "The time that the scan needs for the keys that it has"),
    ("worker_keys", Counter, "/details/keys", Label("outcome"), "Real and dummy keys"),
    ("responsive_stores", Gauge, "/details/responsive_store_count", Number, "The operator's stores that were heard recently"),
    ("lane_backlog_bytes", Gauge, "/details/lane_backlog_bytes", Number, "The bytes that the lanes have yet to carry"),
    ("versions_behind", Gauge, "/details/versions_behind", Number, "Saved versions that the node has yet to apply"),
    ("store_voter", Gauge, "/details/is_voter", Number, "1 if the store votes on new versions"),
    ("awaited_store", Gauge, "/details/awaited_stores", Label("store"), "1 while the store can neither vote nor vouch until this silent one starts"),
    ("list_records", Gauge, "/details/record_count", Number, "The records of the newest saved version"),
    ("max_records", Gauge, "/details/max_records", Number, "The capacity of the generation's table"),
    ("feed_fault", Gauge, "/details/sources/feeds", FeedFaults, "1 if the list does not follow the feed's file"),
    ("held_entries", Gauge, "/details/sources/held_entries", Length, "Entries of feeds that are not listed until a person accepts them"),
    ("damaged_files", Counter, "/details/damaged_file_count", Number, "Files that were missing, unreadable or corrupt"),
    ("table_mismatches", Counter, "/details/table_mismatch_count", Number, "Corrupt tables in the node's memory"),
    ("disk_errors", Counter, "/details/disk_error_count", Number, "Failed disk operations"),
    ("skipped_ticks", Counter, "/details/skipped_tick_count", Number, "Ticks that were skipped because the process ran late"),
    ("frame_overflows", Counter, "/details/frame_overflow_count", Number, "Frames that were dropped because their tick had no room"),
    ("link_events", Counter, "/details/links", Label("event"), "Handshakes and dropped datagrams on server links"),
    ("client_link_events", Counter, "/details/client_links", Label("event"), "Handshakes and dropped datagrams on the public socket"),
    ("agent_slots", Counter, "/details/slots", Label("outcome"), "The agent's real and dummy slots"),
    ("agent_protection", Gauge, "/details/protection/state", Text("state"), "The agent's protection state"),
    ("canary_listed_checks", Counter, "/details/canary/listed", Label("result"), "Canary checks of listed URLs"),
    ("canary_unlisted_checks", Counter, "/details/canary/unlisted", Label("result"), "Canary checks of unlisted URLs"),
    ("uptime_seconds", Gauge, "/traffic/uptime_ms", Divide(1e3), "The time since the process started"),
    ("sent_datagrams", Counter, "/traffic/sent_datagrams", Number, "Datagrams that the kernel accepted"),
    ("sent_bytes", Counter, "/traffic/sent_bytes", Number, "UDP payload that the kernel accepted"),
    ("received_datagrams", Counter, "/traffic/received_datagrams", Number, "Received datagrams"),
    ("received_bytes", Counter, "/traffic/received_bytes", Number, "Received UDP payload"),
    ("send_errors", Counter, "/traffic/send_errors", Number, "Datagrams that the kernel refused"),
    ("socket_drops", Counter, "/traffic/socket_drops", Number, "Packets that found a receive buffer full"),
    ("max_send_lateness_seconds", Gauge, "/traffic/max_lateness_microseconds", Divide(1e6), "The latest that a tick has been"),
];

#[derive(Debug)]
struct ReportCollector {
    report: StatusReport,
    unix_seconds: u64,
}

/// Returns the OpenMetrics text of `report` at the time `unix_seconds`.
pub fn encode_metrics(report: StatusReport, unix_seconds: u64) -> Result<String, fmt::Error> {
    let labels = [("node", report.name.to_string()), ("role", report.name.get_role_name())];
    let labels = labels.into_iter().map(|(name, value)| (Cow::from(name), Cow::from(value)));
    let mut registry = Registry::with_prefix_and_labels("blindlist", labels);
    registry.register_collector(Box::new(ReportCollector { report, unix_seconds }));
    let mut output = String::new();
    text::encode(&mut output, &registry).map(|()| output)
}

impl Collector for ReportCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let common_fields = serde_json::to_value(&self.report).map_err(|_| fmt::Error)?;
        for &(name, metric_type, pointer, conversion, help) in DEFINITIONS {
            let field = match pointer.strip_prefix("/details") {
                Some(pointer) => self.report.find_detail(pointer),
                None => common_fields.pointer(pointer),
            };
            if let Some(field) = field.filter(|field| !field.is_null()) {
                self.encode_field(
                    encoder.encode_descriptor(name, help, None, metric_type)?,
                    metric_type,
                    conversion,
                    field,
                )?;
            }
        }
        Ok(())
    }
}

impl ReportCollector {
    /// Fails if `field` does not have the JSON type that `conversion` takes.
    fn encode_field(
        &self,
        mut encoder: MetricEncoder,
        metric_type: MetricType,
        conversion: Conversion,
        field: &Value,
    ) -> fmt::Result {
        let value = match conversion {
            Number => field.as_f64().or(field.as_bool().map(f64::from)),
            Divide(divisor) => field.as_f64().map(|value| value / divisor),
            Age => field.as_f64().map(|time| self.unix_seconds as f64 - time),
            Length => field.as_array().map(|array| array.len() as f64),
            LastValidity => field.as_array().and_then(|versions| {
                versions.last().map_or(Some(0.0), |version| Some(version["validity_ms"].as_f64()? / 1e3))
            }),
            Label(label) => {
                return field.as_object().ok_or(fmt::Error)?.iter().try_for_each(|(name, field)| {
                    self.encode_field(encoder.encode_family(&[(label, name.as_str())])?, metric_type, Number, field)
                });
            }
            FeedFaults => {
                return field.as_object().ok_or(fmt::Error)?.iter().try_for_each(|(name, feed)| {
                    encoder
                        .encode_family(&[("feed", name.as_str())])?
                        .encode_gauge(&i64::from(!feed["fault"].is_null()))
                });
            }
            Text(label) => {
                return encoder.encode_family(&[(label, field.as_str().ok_or(fmt::Error)?)])?.encode_gauge(&1);
            }
            Margins => return encode_margins(encoder, &MarginHistogram::deserialize(field).map_err(|_| fmt::Error)?),
        };
        let value = value.ok_or(fmt::Error)?;
        match metric_type {
            Counter => ConstCounter::new(value as u64).encode(encoder),
            _ => encoder.encode_gauge(&value),
        }
    }
}

/// A frontend's deadline margins, in equal buckets from 0 to 1.
#[derive(Deserialize)]
struct MarginHistogram {
    counts: Vec<u64>,
    sum: f64,
}

fn encode_margins(mut encoder: MetricEncoder, margins: &MarginHistogram) -> fmt::Result {
    let bounds = (1..).map(|index| f64::from(index) / margins.counts.len() as f64);
    let buckets: Vec<_> = bounds.zip(margins.counts.iter().copied()).chain([(f64::INFINITY, 0)]).collect();
    encoder.encode_histogram::<NoLabelSet>(margins.sum, margins.counts.iter().sum(), &buckets, None)
}
