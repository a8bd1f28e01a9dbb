//! Google Safe Browsing v4 `threatMatches:find` and v5 `urls:search` on loopback.

mod caller;
mod checks;
mod common;
mod encoding;
mod error;
mod json;
mod listener;
mod v4;
mod v5;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{ConnectInfo, DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Router, middleware};
use blindlist_client::Checker;
use blindlist_runtime::lower_thread_priority;
use blindlist_service::{HttpConnection, LongQuery, check_request_source, serve_http, spawn_thread};
use percent_encoding::percent_decode;

use self::caller::identify_caller;
use self::checks::RequestChecker;
use self::encoding::{Encoding, parse_json, read_body};
use self::error::ApiError;
use self::listener::Authentication;
pub(super) use self::listener::{InheritedSocket, Listener};
use self::v4::{FindRequest, FindResponse};

/// The path of the v4 method.
pub const FIND_PATH: &str = "/v4/threatMatches:find";
const SEARCH_PATH: &str = "/v5/urls:search";

/// Also that of a request line, which holds the URLs of v5.
const MAX_BODY_SIZE: usize = 2 << 20;
/// A client that opens many connections at once needs this long to send the first request on each.
const MIN_IDLE_TIME: Duration = Duration::from_millis(500);
/// Above the 33 s of one lookup in `fleet`, and below the 60 s timeout of Google's Python client.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(50);
/// In Google's APIs, the seconds within which the server must respond.
const TIMEOUT_HEADER: &str = "x-server-timeout";
/// Google's clients replace a long GET with a POST that has this header, and the query as its body.
const METHOD_OVERRIDE_HEADER: &str = "x-http-method-override";
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

struct Endpoint {
    checker: RequestChecker,
    default_timeout: Duration,
}

/// Serves both methods on `listener`. `default_timeout` applies to a request that names none.
pub(super) fn serve_safe_browsing(
    Listener { socket: listener, authentication, .. }: Listener,
    default_timeout: Option<Duration>,
    checker: Checker,
) -> Result<()> {
    listener.set_nonblocking(true)?;
    let endpoint =
        Endpoint { checker: RequestChecker::new(checker), default_timeout: default_timeout.unwrap_or(DEFAULT_TIMEOUT) };
    let reject_method = async || create_method_error();
    let router = Router::new()
        .route(FIND_PATH, post(find_threat_matches).fallback(reject_method))
        .route(SEARCH_PATH, get(search_urls).post(search_urls).fallback(reject_method))
        .fallback(reject_method)
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(middleware::map_request(reject_web_pages))
        .with_state(Arc::new(endpoint));
    let (tls, router, address) = match (authentication, listener.local_addr()?) {
        (Authentication::ReservedPort, address) => (None, router, Some(format!("http://{address}"))),
        (Authentication::Certificate(tls), address) => (Some(tls), router, Some(format!("https://{address}"))),
        (Authentication::Missing(message), _) => {
            tracing::error!("the Safe Browsing API is off: {message}");
            (None, Router::new().fallback(async || ApiError::new(StatusCode::FORBIDDEN, message)), None)
        }
    };
    address.inspect(|address| tracing::info!("Safe Browsing API: {address}{FIND_PATH}"));
    // Not the management runtime, whose response times must not show the user's activity.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    spawn_thread("safe-browsing", move || {
        lower_thread_priority();
        // `serve_http` handles the errors of `accept` itself and never returns.
        let _ = runtime.block_on(serve_http(listener, tls, router, MIN_IDLE_TIME, MAX_BODY_SIZE));
    })
}

fn create_method_error() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, format!("the methods are POST {FIND_PATH} and GET {SEARCH_PATH}"))
}

/// Independently of this, both content types need a CORS preflight, and no response has CORS headers.
async fn reject_web_pages(request: Request) -> Result<Request, ApiError> {
    check_request_source(request.headers()).map_err(|message| ApiError::new(StatusCode::FORBIDDEN, message.into()))?;
    Ok(request)
}

async fn find_threat_matches(
    State(endpoint): State<Arc<Endpoint>>,
    ConnectInfo(connection): ConnectInfo<HttpConnection>,
    headers: HeaderMap,
    request: Request,
) -> Result<Response, ApiError> {
    let parameters = parse_query(&request);
    let body = read_body(request).await?;
    let request_encoding = Encoding::from_content_type(&headers);
    let FindRequest { client, threat_info } = match request_encoding {
        Encoding::Json => parse_json(body, &headers).await?,
        Encoding::Protobuf => FindRequest::from_protobuf(&body).map_err(ApiError::from_invalid_argument)?,
    };
    let encoding = request_encoding.negotiate_response(&parameters, &headers)?;
    threat_info.validate().map_err(ApiError::from_invalid_argument)?;
    let client_id = client.and_then(|client| client.client_id);
    let caller = identify_caller(&connection, (find_api_key(&parameters, &headers), client_id));
    let timeout = endpoint.parse_timeout(&headers)?;
    let answers = endpoint.checker.check_urls(caller, "threatEntries", threat_info.get_urls(), timeout).await?;
    Ok(FindResponse::new(&threat_info, &answers).encode_response(encoding))
}

async fn search_urls(
    State(endpoint): State<Arc<Endpoint>>,
    ConnectInfo(connection): ConnectInfo<HttpConnection>,
    headers: HeaderMap,
    request: Request,
) -> Result<Response, ApiError> {
    let mut parameters = parse_query(&request);
    if request.method() == Method::POST {
        if headers.get(METHOD_OVERRIDE_HEADER).is_none_or(|method| method != "GET") {
            return Err(create_method_error());
        }
        parameters.extend(parse_parameters(&read_body(request).await?));
    }
    let caller = identify_caller(&connection, find_api_key(&parameters, &headers));
    // Google sends protobuf, so most clients expect it without asking.
    let encoding = Encoding::Protobuf.negotiate_response(&parameters, &headers)?;
    let urls = v5::select_urls(parameters).map_err(ApiError::from_invalid_argument)?;
    let answers = endpoint.checker.check_urls(caller, "urls", urls, endpoint.parse_timeout(&headers)?).await?;
    Ok(v5::create_response(answers, encoding))
}

fn parse_query(request: &Request) -> Vec<(String, Vec<u8>)> {
    let long_query = request.extensions().get().map(|LongQuery(query)| &query[..]);
    parse_parameters(long_query.unwrap_or(request.uri().query().unwrap_or_default().as_bytes()))
}

/// Returns each parameter's name and bytes. `form_urlencoded` would replace those that are not UTF-8.
fn parse_parameters(query: &[u8]) -> Vec<(String, Vec<u8>)> {
    let query: Vec<_> = query.iter().map(|&byte| if byte == b'+' { b' ' } else { byte }).collect();
    let parse_parameter = |parameter: &[u8]| {
        let mut parts = parameter.splitn(2, |&byte| byte == b'=').map(percent_decode);
        Some((parts.next()?.decode_utf8_lossy().into_owned(), parts.flatten().collect()))
    };
    query.split(|&byte| byte == b'&').filter(|parameter| !parameter.is_empty()).filter_map(parse_parameter).collect()
}

fn find_api_key<'a>(parameters: &'a [(String, Vec<u8>)], headers: &'a HeaderMap) -> Option<&'a [u8]> {
    let parameter = parameters.iter().find(|(name, _)| name == "key").map(|(_, key)| key.as_slice());
    parameter.or_else(|| headers.get("x-goog-api-key").map(|key| key.as_bytes()))
}

impl Endpoint {
    fn parse_timeout(&self, headers: &HeaderMap) -> Result<Duration, ApiError> {
        let Some(value) = headers.get(TIMEOUT_HEADER) else { return Ok(self.default_timeout) };
        let timeout = value.to_str().ok().and_then(|text| Duration::try_from_secs_f64(text.parse().ok()?).ok());
        timeout.map(|timeout| timeout.min(MAX_TIMEOUT)).ok_or_else(|| {
            ApiError::from_invalid_argument(format!("{TIMEOUT_HEADER} is {value:?}; expected a number of seconds"))
        })
    }
}
