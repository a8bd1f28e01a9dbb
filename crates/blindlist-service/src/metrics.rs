//! The Prometheus form of a [`ProcessReport`]. `docs/metrics.md` describes every metric.

use std::borrow::Cow;
use std::fmt;

use blindlist_api::management::ProcessReport;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;
use serde::Serialize;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Debug)]
enum Samples {
    Single(f64),
    Labelled { label: &'static str, values: Vec<(String, u64)> },
    Histogram { counts: Vec<u64>, sum: f64 },
}

/// The samples of one metric.
#[derive(Debug)]
pub struct Metric {
    name: &'static str,
    help: &'static str,
    metric_type: MetricType,
    samples: Option<Samples>,
}

impl Metric {
    /// Sets the only sample. With `None` the metric is not exported.
    pub fn set_value(&mut self, value: impl Into<Option<f64>>) {
        self.samples = value.into().map(Samples::Single);
    }

    /// Like [`set_value`](Self::set_value), for an unsigned integer or a Boolean.
    pub fn set_count(&mut self, count: impl TryInto<u64>) {
        self.set_value(count.try_into().ok().map(|count| count as f64));
    }

    /// Sets one sample for each value of `label`.
    pub fn set_by_label(
        &mut self,
        label: &'static str,
        counts: impl IntoIterator<Item = (impl ToString, impl Into<u64>)>,
    ) {
        let values = counts.into_iter().map(|(name, count)| (name.to_string(), count.into())).collect();
        self.samples = Some(Samples::Labelled { label, values });
    }

    /// Sets the sample 1, whose `label` is the name that `variant` has in `/status`, or `none`.
    pub fn set_variant(&mut self, label: &'static str, variant: Option<impl Serialize>) {
        let name = serde_json::to_value(variant).unwrap_or_default();
        self.set_by_label(label, [(name.as_str().unwrap_or("none"), true)]);
    }

    /// Makes the metric a histogram with equal buckets from 0 to 1.
    pub fn set_histogram(&mut self, counts: &[u64], sum: f64) {
        self.metric_type = MetricType::Histogram;
        self.samples = Some(Samples::Histogram { counts: counts.to_vec(), sum });
    }
}

/// The metrics of one scrape. Each name gets the prefix `blindlist_`.
#[derive(Debug, Default)]
pub struct Metrics(Vec<Metric>);

impl Metrics {
    /// Adds a gauge without samples.
    pub fn add_gauge(&mut self, name: &'static str, help: &'static str) -> &mut Metric {
        self.0.push_mut(Metric { name, help, metric_type: MetricType::Gauge, samples: None })
    }

    /// Adds a counter without samples.
    pub fn add_counter(&mut self, name: &'static str, help: &'static str) -> &mut Metric {
        self.0.push_mut(Metric { name, help, metric_type: MetricType::Counter, samples: None })
    }

    #[rustfmt::skip]
    fn add_process_metrics<R>(&mut self, report: &ProcessReport<R>, unix_seconds: u64) {
        let ProcessReport { health, traffic, details, .. } = report;
        self.add_gauge("ready", "1 if the process has caught up and serves").set_count(health.is_ready);
        self.add_gauge("not_ready_cause", "Why a server is not ready").set_variant("cause", health.cause);
        self.add_gauge("release", "The release of the executable").set_by_label("release", [(&details.release, true)]);
        self.add_gauge("list_version", "The newest saved version that the process holds or serves").set_value(health.version.map(|number| number as f64));
        self.add_gauge("clock_timestamp_seconds", "The wall clock of the process").set_count(unix_seconds);
        self.add_gauge("uptime_seconds", "The time since the process started").set_value(traffic.uptime_ms as f64 / 1e3);
        self.add_gauge("max_send_lateness_seconds", "The latest that a tick has been").set_value(traffic.max_lateness_microseconds as f64 / 1e6);
        self.add_counter("frame_overflows", "Frames that were dropped because their tick had no room, which is a bug").set_count(details.frame_overflow_count);
        self.add_counter("sent_datagrams", "Datagrams that the kernel accepted").set_count(traffic.sent_datagrams);
        self.add_counter("sent_bytes", "UDP payload that the kernel accepted").set_count(traffic.sent_bytes);
        self.add_counter("received_datagrams", "Received datagrams").set_count(traffic.received_datagrams);
        self.add_counter("received_bytes", "Received UDP payload").set_count(traffic.received_bytes);
        self.add_counter("send_errors", "Datagrams that the kernel refused").set_count(traffic.send_errors);
        self.add_counter("socket_drops", "Packets that found a receive buffer full, or were shed").set_count(traffic.socket_drops);
    }

    /// Returns the OpenMetrics text of the role's metrics and of those that every process has.
    pub(crate) fn encode_text<R>(mut self, report: &ProcessReport<R>, unix_seconds: u64) -> Result<String, fmt::Error> {
        self.add_process_metrics(report, unix_seconds);
        let labels = [("node", report.name.to_string()), ("role", report.name.get_role_name())];
        let labels = labels.into_iter().map(|(name, value)| (Cow::from(name), Cow::from(value)));
        let mut registry = Registry::with_prefix_and_labels("blindlist", labels);
        registry.register_collector(Box::new(self));
        let mut output = String::new();
        text::encode(&mut output, &registry).map(|()| output)
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for metric in &self.0 {
            let Some(samples) = &metric.samples else { continue };
            let mut encoder = encoder.encode_descriptor(metric.name, metric.help, None, metric.metric_type)?;
            let is_counter = matches!(metric.metric_type, MetricType::Counter);
            match samples {
                Samples::Single(value) if is_counter => ConstCounter::new(*value as u64).encode(encoder)?,
                Samples::Single(value) => encoder.encode_gauge(value)?,
                Samples::Labelled { label, values } => {
                    for (name, value) in values {
                        let labels = [(*label, name.as_str())];
                        let mut encoder = encoder.encode_family(&labels)?;
                        if is_counter {
                            ConstCounter::new(*value).encode(encoder)?
                        } else {
                            encoder.encode_gauge(&i64::try_from(*value).unwrap_or(i64::MAX))?
                        }
                    }
                }
                Samples::Histogram { counts, sum } => {
                    let bounds = (1..).map(|index| f64::from(index) / counts.len() as f64);
                    let buckets: Vec<_> = bounds.zip(counts.iter().copied()).chain([(f64::INFINITY, 0)]).collect();
                    encoder.encode_histogram::<NoLabelSet>(*sum, counts.iter().sum(), &buckets, None)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_value_is_escaped() {
        let (mut metrics, mut registry, mut output) = (Metrics::default(), Registry::default(), String::new());
        metrics.add_gauge("feed_fault", "").set_by_label("feed", [("a\"} 1\n\\", true)]);
        registry.register_collector(Box::new(metrics));
        text::encode(&mut output, &registry).unwrap();
        assert!(output.contains(r#"feed_fault{feed="a\"} 1\n\\"} 1"#), "{output}");
    }
}
