//! Google Safe Browsing v4 `threatMatches:find` on loopback.

mod error;
mod messages;

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router, middleware};
use blindlist_client::CheckStatus;
use blindlist_cluster::agent_api::CheckStream;
use blindlist_runtime::lower_thread_priority;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use self::error::ApiError;
use self::messages::{FindRequest, FindResponse, ThreatInfo};
use crate::service::{check_request_source, serve_http, spawn_thread};

/// The path of the one method.
pub const FIND_PATH: &str = "/v4/threatMatches:find";

const MAX_BODY_SIZE: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Each active request is one of the client's 64 callers; the rest are left to the Unix socket.
const MAX_ACTIVE_REQUESTS: usize = 32;
/// The active requests with several URLs. Each may queue an eighth of the queue at once, so more would time out.
const MAX_ACTIVE_BATCHES: usize = 4;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);

struct Endpoint {
    api_socket: PathBuf,
    permits: Arc<Semaphore>,
    batch_permits: Arc<Semaphore>,
}

/// Serves the method at `address`, by way of the agent's own API at `api_socket`.
pub(super) fn serve_safe_browsing(address: SocketAddr, api_socket: &Path) -> Result<()> {
    ensure!(address.ip().is_loopback(), "safe_browsing_address is {address}; expected a loopback address");
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot bind safe_browsing_address {address}"))?;
    listener.set_nonblocking(true)?;
    tracing::info!("Safe Browsing API: http://{}{FIND_PATH}", listener.local_addr()?);
    let endpoint = Endpoint {
        api_socket: api_socket.to_owned(),
        permits: Semaphore::new(MAX_ACTIVE_REQUESTS).into(),
        batch_permits: Semaphore::new(MAX_ACTIVE_BATCHES).into(),
    };
    let reject_method = async || ApiError::new(StatusCode::NOT_FOUND, format!("the only method is POST {FIND_PATH}"));
    let router = Router::new()
        .route(FIND_PATH, post(find_threat_matches).fallback(reject_method))
        .fallback(reject_method)
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(middleware::map_request(reject_web_pages))
        .with_state(Arc::new(endpoint));
    // Not the management runtime, whose response times must not show the user's activity.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    spawn_thread("safe-browsing", move || {
        lower_thread_priority();
        // `serve_http` handles the errors of `accept` itself and never returns.
        let _ = runtime.block_on(serve_http(listener, router));
    })
}

/// Independently of this, the JSON content type needs a CORS preflight, and no response has CORS headers.
async fn reject_web_pages(request: Request) -> Result<Request, ApiError> {
    check_request_source(request.headers()).map_err(|message| ApiError::new(StatusCode::FORBIDDEN, message.into()))?;
    Ok(request)
}

async fn find_threat_matches(
    State(endpoint): State<Arc<Endpoint>>,
    request: Request,
) -> Result<Json<FindResponse>, ApiError> {
    // Before the body is read, so that the permits also bound memory.
    let Ok(Ok(permit)) = timeout(ADMISSION_TIMEOUT, Arc::clone(&endpoint.permits).acquire_owned()).await else {
        let message = format!("{MAX_ACTIVE_REQUESTS} requests are active, and none ended in {ADMISSION_TIMEOUT:?}");
        return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
    };
    let Ok(body) = timeout(BODY_TIMEOUT, Json::<FindRequest>::from_request(request, &())).await else {
        return Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}")));
    };
    let threat_info = body?.0.threat_info;
    threat_info.validate().map_err(|message| ApiError::new(StatusCode::BAD_REQUEST, message))?;
    let is_batch = threat_info.get_urls().count() > 1;
    let batch_permit = if is_batch { Arc::clone(&endpoint.batch_permits).acquire_owned().await.ok() } else { None };
    let (sender, receiver) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let result = check_entries(&endpoint.api_socket, &threat_info, || sender.is_closed());
        drop((sender.send(result), permit, batch_permit));
    });
    receiver.await.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?.map(Json)
}

/// Each request has its own connection, and so its own caller: it can observe no cache of another request.
fn check_entries(
    api_socket: &Path,
    threat_info: &ThreatInfo,
    is_cancelled: impl Fn() -> bool,
) -> Result<FindResponse, ApiError> {
    let mut response = FindResponse::default();
    for (index, report) in CheckStream::from_urls(api_socket, threat_info.get_urls()).enumerate() {
        if report.status == CheckStatus::Refused || is_cancelled() {
            return Err(ApiError::from_refusal(index, &report));
        }
        response.add_matches(threat_info, &report);
    }
    Ok(response)
}
