//! The encodings of requests and responses: JSON or protobuf, and gzip.

use std::io::Read;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use flate2::read::MultiGzDecoder;
use tokio::time::timeout;

use super::MAX_BODY_SIZE;
use super::error::ApiError;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const PROTOBUF_TYPE: &str = "application/x-protobuf";

#[derive(Clone, Copy)]
pub(super) enum Encoding {
    Json,
    Protobuf,
}

impl Encoding {
    /// Returns the encoding of a request's body.
    pub fn from_content_type(headers: &HeaderMap) -> Self {
        if get_header(headers, "content-type").starts_with(PROTOBUF_TYPE) { Self::Protobuf } else { Self::Json }
    }

    /// Returns the encoding that the parameter `alt` or the `headers` ask for, or else `self`.
    pub fn negotiate_response(self, parameters: &[(String, Vec<u8>)], headers: &HeaderMap) -> Result<Self, ApiError> {
        let accepted_types = get_header(headers, "accept");
        match parameters.iter().rfind(|(name, _)| name.trim_start_matches('$') == "alt").map(|(_, value)| &value[..]) {
            Some(b"json") => Ok(Self::Json),
            Some(b"proto") => Ok(Self::Protobuf),
            Some(value) => Err(ApiError::from_invalid_argument(format!(
                "alt is \"{}\"; expected json or proto",
                value.escape_ascii()
            ))),
            None if accepted_types.contains("protobuf") => Ok(Self::Protobuf),
            // The clients that Google generates from its discovery documents read only JSON.
            None if accepted_types.contains("json") || get_header(headers, "x-goog-api-client").contains("gdcl/") => {
                Ok(Self::Json)
            }
            None => Ok(self),
        }
    }
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

pub(super) fn create_protobuf_response(message: &impl prost::Message) -> Response {
    ([(header::CONTENT_TYPE, PROTOBUF_TYPE)], message.encode_to_vec()).into_response()
}

/// Returns the decompressed body of `request`, or an error after [`BODY_TIMEOUT`].
pub(super) async fn read_body(request: Request) -> Result<Bytes, ApiError> {
    let content_encoding = get_header(request.headers(), "content-encoding").to_ascii_lowercase();
    let body = timeout(BODY_TIMEOUT, Bytes::from_request(request, &()))
        .await
        .map_err(|_| ApiError::new(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}")))?
        .map_err(|error| ApiError::new(error.status(), error.body_text()))?;
    match content_encoding.as_str() {
        "" | "identity" => Ok(body),
        "gzip" | "x-gzip" => decompress_body(&body),
        name => Err(ApiError::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            format!("Content-Encoding is {name:?}; expected gzip"),
        )),
    }
}

fn decompress_body(body: &[u8]) -> Result<Bytes, ApiError> {
    let mut bytes = Vec::new();
    let result = MultiGzDecoder::new(body).take(MAX_BODY_SIZE as u64 + 1).read_to_end(&mut bytes);
    result.map_err(|error| ApiError::from_invalid_argument(format!("the body is not valid gzip: {error}")))?;
    if bytes.len() > MAX_BODY_SIZE {
        let message = format!("the decompressed body exceeds {MAX_BODY_SIZE} bytes");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    Ok(bytes.into())
}

/// Parses `body` as JSON, if `headers` have that content type.
pub(super) async fn parse_json<T: serde::de::DeserializeOwned>(
    body: Bytes,
    headers: &HeaderMap,
) -> Result<T, ApiError> {
    let mut request = Request::new(Body::from(body));
    request.headers_mut().clone_from(headers);
    Ok(axum::Json::from_request(request, &()).await?.0)
}
