//! Errors in the JSON form of Google's APIs.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use blindlist_client::{CheckReport, RefusalCode};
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

    /// Returns the error of a request whose URL at `index` of the field `field_name` was refused.
    pub fn from_refusal(field_name: &str, index: usize, report: &CheckReport) -> Self {
        let reason = report.reason.as_deref().unwrap_or_default();
        let code = match report.code {
            Some(RefusalCode::QueueFull) => StatusCode::TOO_MANY_REQUESTS,
            Some(RefusalCode::UrlTooLong | RefusalCode::InvalidUrl) => StatusCode::BAD_REQUEST,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        let state = if report.suspected { "is suspected, but was refused" } else { "was refused" };
        Self::new(code, format!("{field_name}[{index}] {state}: {reason}"))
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
        (self.code, Json(body)).into_response()
    }
}
