//! The management HTTP endpoint. It is read-only.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use blindlist_api::ProcessName;
use blindlist_api::management::{Details, Health, ProcessReport, Traffic};
use blindlist_runtime::{Driver, DriverCounters, PartitionSwitch, Time, read_clock};
use serde::Serialize;
use tokio::runtime::Handle;

use super::check_request_source;
use super::metrics::{CONTENT_TYPE, Metrics};

/// What a process adds to its management endpoint. Both functions run on the management thread.
pub struct StatusSource<R> {
    /// Returns the health and the role's own status.
    pub create_report: Box<dyn Fn() -> (Health, R) + Send + Sync>,
    /// Derives the role's metrics from that status.
    pub add_metrics: fn(&mut Metrics, &R),
}

struct Reporter<R> {
    name: ProcessName,
    start_time: Time,
    counters: Arc<DriverCounters>,
    partition: PartitionSwitch,
    source: StatusSource<R>,
}

impl<R> Reporter<R> {
    fn create_report(&self) -> ProcessReport<R> {
        let (health, process) = (self.source.create_report)();
        let frame_overflow_count = blindlist_link::get_frame_overflow_count();
        let details = Details { release: env!("CARGO_PKG_VERSION").into(), frame_overflow_count, process };
        let counters = &self.counters;
        let traffic = Traffic {
            uptime_ms: (read_clock().time - self.start_time).as_millis() as u64,
            sent_datagrams: counters.sent_datagrams.load(Relaxed),
            sent_bytes: counters.sent_bytes.load(Relaxed),
            received_datagrams: counters.received_datagrams.load(Relaxed),
            received_bytes: counters.received_bytes.load(Relaxed),
            send_errors: counters.send_errors.load(Relaxed),
            socket_drops: counters.socket_drops.load(Relaxed),
            max_lateness_microseconds: counters.max_lateness_nanoseconds.load(Relaxed) / 1000,
        };
        let is_partitioned = self.partition.is_partitioned();
        ProcessReport { name: self.name, pid: std::process::id(), health, is_partitioned, traffic, details }
    }
}

pub(super) fn create_router<R: Serialize + 'static>(
    name: ProcessName,
    driver: &Driver,
    source: StatusSource<R>,
) -> Router {
    let (counters, partition) = (driver.get_counters(), driver.get_partition_switch());
    let reporter = Reporter { name, start_time: read_clock().time, counters, partition, source };
    Router::new()
        .route("/status", get(get_status))
        .route("/health", get(get_health))
        .route("/metrics", get(get_metrics))
        .with_state(Arc::new(reporter))
}

pub(super) async fn reject_web_pages(request: Request) -> Result<Request, (StatusCode, &'static str)> {
    check_request_source(request.headers()).map_err(|message| (StatusCode::FORBIDDEN, message))?;
    Ok(request)
}

async fn get_status<R>(State(reporter): State<Arc<Reporter<R>>>) -> Json<ProcessReport<R>> {
    Json(reporter.create_report())
}

async fn get_health<R>(State(reporter): State<Arc<Reporter<R>>>) -> (StatusCode, String) {
    let (health, _) = (reporter.source.create_report)();
    (if health.is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, format!("{health}\n"))
}

async fn get_metrics<R>(State(reporter): State<Arc<Reporter<R>>>) -> Result<impl IntoResponse, StatusCode> {
    let (report, mut metrics) = (reporter.create_report(), Metrics::default());
    (reporter.source.add_metrics)(&mut metrics, &report.details.process);
    let text = metrics.encode_text(&report, read_clock().unix_seconds);
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?))
}

/// Serves `router` on `runtime` and returns the bound address.
pub(super) fn serve_router(runtime: &Handle, address: SocketAddr, router: Router) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let _context = runtime.enter();
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let address = listener.local_addr()?;
    runtime.spawn(super::serve_http(listener, None, router, std::time::Duration::ZERO, 0));
    Ok(address)
}
