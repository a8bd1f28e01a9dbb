//! The C form of a check's updates.

use std::ffi::c_char;

use blindlist_client::{CheckResult, CheckUpdate, Match, Refusal, ThreatType};

/// Text that is not NUL-terminated. In an event it is UTF-8.
#[repr(C)]
pub struct BlindlistText {
    /// The first byte.
    pub data: *const c_char,
    /// The size in bytes.
    pub size: usize,
}

impl BlindlistText {
    fn new(text: &str) -> Self {
        let data = if text.is_empty() { c"".as_ptr() } else { text.as_ptr().cast() };
        Self { data, size: text.len() }
    }
}

/// The category of a list entry.
#[repr(C)]
#[allow(missing_docs, reason = "the names are those of the list format")]
pub enum BlindlistThreatType {
    /// No type is known. A match never has this value.
    None = 0,
    Malware = 1,
    Phishing = 2,
    Unwanted = 3,
    Other = 4,
}

impl BlindlistThreatType {
    fn new(threat_type: Option<ThreatType>) -> Self {
        match threat_type {
            None => Self::None,
            Some(ThreatType::Malware) => Self::Malware,
            Some(ThreatType::Phishing) => Self::Phishing,
            Some(ThreatType::Unwanted) => Self::Unwanted,
            Some(ThreatType::Other) => Self::Other,
        }
    }
}

/// A list entry that covers the checked URL.
#[repr(C)]
pub struct BlindlistMatch {
    /// The expression of the URL that is listed.
    pub expression: BlindlistText,
    /// The category.
    pub threat_type: BlindlistThreatType,
    /// The publisher's free text. Display it as text.
    pub detail: BlindlistText,
}

impl BlindlistMatch {
    fn new(found: &Match) -> Self {
        Self {
            expression: BlindlistText::new(&found.expression),
            threat_type: BlindlistThreatType::new(Some(found.threat_type)),
            detail: BlindlistText::new(&found.detail),
        }
    }
}

/// What an event says. The first three values end a check.
#[repr(C)]
pub enum BlindlistVerdict {
    /// There is no answer. This never means that the URL is safe.
    Refused = 0,
    /// No expression of the URL is listed.
    NotListed = 1,
    /// At least one expression of the URL is listed.
    Listed = 2,
    /// A prefilter of any age matched or, if the event has a match, the URL is verified to be listed. That match has an
    /// empty detail. The final event follows.
    Suspected = 3,
    /// Not about a check: call `blindlist_get_protection`. Only a client with the option `report_protection` sends it.
    ProtectionChanged = 4,
}

/// Why a check is refused. Each value is the code with which `reason` begins. Later releases may add values.
#[repr(C)]
#[allow(missing_docs, reason = "docs/browser.md describes the codes")]
pub enum BlindlistRefusal {
    /// The event is not a refusal.
    None = 0,
    /// A cause that has no value of its own.
    Other = 1,
    QueueFull = 2,
    TooManyLookups = 3,
    UrlTooLong = 4,
    InvalidUrl = 5,
    Timeout = 6,
    NoResponse = 7,
    OperatorRefused = 8,
    VerificationFailed = 9,
    NoFreshVersion = 10,
    ServiceFull = 11,
    Stopped = 12,
    Cancelled = 13,
    LinksDisabled = 14,
}

impl BlindlistRefusal {
    fn new(update: &CheckUpdate) -> Self {
        let CheckUpdate::Final(CheckResult::Refused { reason, .. }) = update else { return Self::None };
        match reason {
            Refusal::QueueFull => Self::QueueFull,
            Refusal::TooManyLookups { .. } => Self::TooManyLookups,
            Refusal::UrlTooLong => Self::UrlTooLong,
            Refusal::InvalidUrl(_) => Self::InvalidUrl,
            Refusal::Timeout => Self::Timeout,
            Refusal::NoResponse => Self::NoResponse,
            Refusal::OperatorRefused => Self::OperatorRefused,
            Refusal::VerificationFailed => Self::VerificationFailed,
            Refusal::NoFreshVersion { .. } | Refusal::LostVersion { .. } => Self::NoFreshVersion,
            Refusal::ServiceFull => Self::ServiceFull,
            Refusal::Stopped => Self::Stopped,
            Refusal::Cancelled => Self::Cancelled,
            Refusal::LinksDisabled { .. } => Self::LinksDisabled,
            _ => Self::Other,
        }
    }
}

/// An update of a check. It and everything that it points to are valid until `blindlist_free_event`.
#[repr(C)]
pub struct BlindlistEvent {
    /// The value given to `blindlist_submit_check`, or the URL's index in a blocking call.
    pub check_id: u64,
    /// The kind of update.
    pub verdict: BlindlistVerdict,
    /// Whether the URL is suspected and no final answer has confirmed or cleared that. A refusal can have it set.
    pub is_suspected: bool,
    /// The list version of an answer or of a provisional match, otherwise 0.
    pub version: u64,
    /// The listed expressions, most specific first.
    pub matches: *const BlindlistMatch,
    /// The length of `matches`; 0 unless a record was verified.
    pub match_count: usize,
    /// Empty unless the check is refused: a stable code, a colon and an explanation.
    pub reason: BlindlistText,
    /// The code of `reason`.
    pub refusal: BlindlistRefusal,
    /// The threat to name to the user: the suspected or verified one, or that of the first match.
    pub threat_type: BlindlistThreatType,
    /// The threat of a verified record. A refusal has it if a provisional match preceded it.
    pub verified_threat_type: BlindlistThreatType,
}

/// An event with the heap memory that it points to. `event` is first, so the two have one address.
#[repr(C)]
struct OwnedEvent {
    event: BlindlistEvent,
    memory: (Vec<Match>, Vec<BlindlistMatch>, String),
}

/// Returns an event that the caller must pass to [`blindlist_free_event`].
pub(crate) fn create_event(check_id: u64, threat_type: Option<ThreatType>, update: CheckUpdate) -> *mut BlindlistEvent {
    Box::into_raw(convert_update(check_id, threat_type, update)).cast()
}

/// Like [`create_event`], for the result of a blocking call.
pub(crate) fn create_result_event(check_id: u64, result: CheckResult) -> *mut BlindlistEvent {
    create_event(check_id, result.get_suspicion().threat_type, CheckUpdate::Final(result))
}

fn convert_update(check_id: u64, threat_type: Option<ThreatType>, update: CheckUpdate) -> Box<OwnedEvent> {
    use BlindlistVerdict::{Listed, NotListed, Refused, Suspected};
    let refusal = BlindlistRefusal::new(&update);
    let verified_threat_type = match &update {
        CheckUpdate::Suspected => None,
        CheckUpdate::FirstMatch { found, .. } => Some(found.threat_type),
        CheckUpdate::Final(result) => result.get_suspicion().verified_threat_type,
    };
    let (verdict, is_suspected, version, matches, reason) = match update {
        CheckUpdate::Suspected => (Suspected, true, 0, Vec::new(), String::new()),
        CheckUpdate::FirstMatch { version, found } => (Suspected, true, version, vec![found.into()], String::new()),
        CheckUpdate::Final(CheckResult::Listed { version, matches }) => {
            (Listed, false, version, matches, String::new())
        }
        CheckUpdate::Final(CheckResult::NotListed { version }) => {
            (NotListed, false, version, Vec::new(), String::new())
        }
        CheckUpdate::Final(CheckResult::Refused { reason, suspected, .. }) => {
            (Refused, suspected, 0, Vec::new(), reason.to_string())
        }
    };
    let views: Vec<_> = matches.iter().map(BlindlistMatch::new).collect();
    let event = BlindlistEvent {
        check_id,
        verdict,
        is_suspected,
        version,
        matches: views.as_ptr(),
        match_count: views.len(),
        reason: BlindlistText::new(&reason),
        refusal,
        threat_type: BlindlistThreatType::new(threat_type),
        verified_threat_type: BlindlistThreatType::new(verified_threat_type),
    };
    Box::new(OwnedEvent { event, memory: (matches, views, reason) })
}

/// Like [`create_event`], for a change of the protection.
pub(crate) fn create_protection_event() -> *mut BlindlistEvent {
    let mut owned = convert_update(0, None, CheckUpdate::Suspected);
    (owned.event.verdict, owned.event.is_suspected) = (BlindlistVerdict::ProtectionChanged, false);
    Box::into_raw(owned).cast()
}

/// Frees `event`. Events may outlive their client.
///
/// # Safety
///
/// `event` is NULL, or came from this library and has not been freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_free_event(event: *mut BlindlistEvent) {
    if !event.is_null() {
        // SAFETY: every event comes from `create_event`, which boxes an `OwnedEvent`.
        drop(unsafe { Box::from_raw(event.cast::<OwnedEvent>()) });
    }
}
