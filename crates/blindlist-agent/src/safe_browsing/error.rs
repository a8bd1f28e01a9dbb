//! Errors in the JSON form of Google's APIs.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use blindlist_client::Refusal;
use serde_json::json;

pub(super) struct ApiError {
    code: StatusCode,
    message: String,
}

impl ApiError {
    pub fn new(code: StatusCode, message: String) -> Self {
        Self { code, message }
    }

    pub fn from_invalid_argument(message: String) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// Returns the error of a request whose URL in the field `field_name` was refused.
    ///
    /// `has_prefilter` is whether the generation has one, so that an ordinary URL needs no lookup once it is loaded.
    pub fn from_refusal(field_name: &str, reason: Refusal, suspected: bool, has_prefilter: bool) -> Self {
        let (code, note) = match reason {
            Refusal::QueueFull => (StatusCode::TOO_MANY_REQUESTS, ""),
            Refusal::Timeout => (StatusCode::SERVICE_UNAVAILABLE, "; repeat the request"),
            Refusal::TooManyLookups { .. } if has_prefilter => {
                (StatusCode::SERVICE_UNAVAILABLE, "; the prefilter of the current version is not loaded")
            }
            Refusal::UrlTooLong | Refusal::InvalidUrl(_) | Refusal::TooManyLookups { .. } => {
                (StatusCode::BAD_REQUEST, "")
            }
            _ => (StatusCode::SERVICE_UNAVAILABLE, ""),
        };
        let state = if suspected { "is suspected, but was refused" } else { "was refused" };
        Self::new(code, format!("{field_name} {state}: {reason}{note}"))
    }

    /// Appends the `field_names` of the request's other URLs that the caller must treat as dangerous.
    pub fn add_dangerous_fields(mut self, field_names: &[String]) -> Self {
        if !field_names.is_empty() {
            self.message += &format!("; listed or suspected: {}", field_names.join(", "));
        }
        self
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        let is_data_error = matches!(rejection, JsonRejection::JsonDataError(_));
        Self::new(if is_data_error { StatusCode::BAD_REQUEST } else { rejection.status() }, rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.code {
            StatusCode::FORBIDDEN => "PERMISSION_DENIED",
            StatusCode::NOT_FOUND => "NOT_FOUND",
            StatusCode::REQUEST_TIMEOUT => "DEADLINE_EXCEEDED",
            StatusCode::TOO_MANY_REQUESTS => "RESOURCE_EXHAUSTED",
            StatusCode::SERVICE_UNAVAILABLE => "UNAVAILABLE",
            code if code.is_client_error() => "INVALID_ARGUMENT",
            _ => "INTERNAL",
        };
        let body = json!({"error": {"code": self.code.as_u16(), "message": self.message, "status": status}});
        // A repeated request waits for the lookups of the first, so an early one costs nothing.
        let is_transient = matches!(self.code, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        (self.code, is_transient.then_some([(header::RETRY_AFTER, "1")]), Json(body)).into_response()
    }
}
