//! Google Safe Browsing v4 `threatMatches:find` and v5 `urls:search` on loopback.

mod common;
mod error;
mod v4;
mod v5;

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::extract::{DefaultBodyLimit, FromRequest, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use blindlist_api::agent_api::CheckStream;
use blindlist_client::{CheckStatus, Checker};
use blindlist_runtime::{lower_thread_priority, read_clock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use self::common::{Answers, CacheDuration};
use self::error::ApiError;
use self::v4::{FindRequest, FindResponse};
use self::v5::SearchRequest;
use blindlist_service::{check_request_source, serve_http, spawn_thread};

/// The path of the v4 method.
pub const FIND_PATH: &str = "/v4/threatMatches:find";
const SEARCH_PATH: &str = "/v5/urls:search";

const MAX_BODY_SIZE: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Each active request is one of the client's 64 callers; the rest are left to the Unix socket.
const MAX_ACTIVE_REQUESTS: usize = 32;
/// The active requests with several URLs. Each may queue an eighth of the queue at once, so more would time out.
const MAX_ACTIVE_BATCHES: usize = 4;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);

struct Endpoint {
    api_socket: PathBuf,
    checker: Checker,
    permits: Arc<Semaphore>,
    batch_permits: Arc<Semaphore>,
}

/// Serves both methods at `address`, by way of the agent's own API at `api_socket`.
pub(super) fn serve_safe_browsing(address: SocketAddr, api_socket: &Path, checker: Checker) -> Result<()> {
    ensure!(address.ip().is_loopback(), "safe_browsing_address is {address}; expected a loopback address");
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot bind safe_browsing_address {address}"))?;
    listener.set_nonblocking(true)?;
    tracing::info!("Safe Browsing API: http://{}{FIND_PATH}", listener.local_addr()?);
    let endpoint = Endpoint {
        api_socket: api_socket.to_owned(),
        checker,
        permits: Semaphore::new(MAX_ACTIVE_REQUESTS).into(),
        batch_permits: Semaphore::new(MAX_ACTIVE_BATCHES).into(),
    };
    let reject_method = async || {
        ApiError::new(StatusCode::NOT_FOUND, format!("the methods are POST {FIND_PATH} and GET {SEARCH_PATH}"))
    };
    let router = Router::new()
        .route(FIND_PATH, post(find_threat_matches).fallback(reject_method))
        .route(SEARCH_PATH, get(search_urls).fallback(reject_method))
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
    let permit = endpoint.admit_request().await?;
    let Ok(body) = timeout(BODY_TIMEOUT, Json::<FindRequest>::from_request(request, &())).await else {
        return Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}")));
    };
    let threat_info = body?.0.threat_info;
    threat_info.validate().map_err(ApiError::from_invalid_argument)?;
    let answers = endpoint.check_urls("threatEntries", threat_info.get_urls(), permit).await?;
    Ok(Json(FindResponse::new(&threat_info, &answers)))
}

async fn search_urls(
    State(endpoint): State<Arc<Endpoint>>,
    Query(parameters): Query<Vec<(String, String)>>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let SearchRequest { urls, encoding } =
        SearchRequest::new(parameters, &headers).map_err(ApiError::from_invalid_argument)?;
    let permit = endpoint.admit_request().await?;
    Ok(v5::create_response(endpoint.check_urls("urls", urls, permit).await?, encoding))
}

impl Endpoint {
    async fn admit_request(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let Ok(Ok(permit)) = timeout(ADMISSION_TIMEOUT, Arc::clone(&self.permits).acquire_owned()).await else {
            let message = format!("{MAX_ACTIVE_REQUESTS} requests are active, and none ended in {ADMISSION_TIMEOUT:?}");
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
        };
        Ok(permit)
    }

    /// Checks `urls`, which errors call `field_name`, on a thread that holds `permit` until it ends.
    async fn check_urls(
        self: Arc<Self>,
        field_name: &'static str,
        urls: Vec<String>,
        permit: OwnedSemaphorePermit,
    ) -> Result<Answers, ApiError> {
        let batch_permit =
            if urls.len() > 1 { Arc::clone(&self.batch_permits).acquire_owned().await.ok() } else { None };
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let result = self.collect_answers(field_name, urls, || sender.is_closed());
            drop((sender.send(result), permit, batch_permit));
        });
        receiver.await.map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
    }

    /// Each request has its own connection, and so its own caller: it can observe no cache of another request.
    fn collect_answers(
        &self,
        field_name: &str,
        urls: Vec<String>,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Answers, ApiError> {
        let first_generation = self.checker.get_generation();
        let mut reports = Vec::new();
        for (index, report) in CheckStream::from_urls(&self.api_socket, urls).enumerate() {
            if report.status == CheckStatus::Refused || is_cancelled() {
                return Err(ApiError::from_refusal(field_name, index, &report));
            }
            reports.push(report);
        }
        let versions: BTreeSet<_> = reports.iter().filter_map(|report| report.version).collect();
        let validity =
            versions.into_iter().map(|version| self.checker.get_remaining_validity(read_clock(), version)).min();
        // Version numbers are comparable only within one generation.
        let is_same_generation = self.checker.get_generation() == first_generation;
        let cache_duration = CacheDuration::new(validity.filter(|_| is_same_generation).unwrap_or_default());
        Ok(Answers { reports, cache_duration })
    }
}
