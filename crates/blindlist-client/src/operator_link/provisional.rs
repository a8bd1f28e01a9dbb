//! Sessions with a frontend whose root the client does not know.
//!
//! A client that has missed a root rotation can authenticate no frontend until it has the operator's key statement. It
//! fetches that in a provisional session, which carries no slot and no ticket, and whose other frames it ignores.

use std::sync::Arc;

use blindlist_link::{Authorizer, PeerId};
use blindlist_protocol::{Delegation, Signed, Trust, TrustError, decode};
use blindlist_runtime::Now;

use super::OperatorLink;
use super::member::{Member, ProvisionalSession};

/// The requests that suffice for a handshake and the largest statement in the smallest lane.
const MIN_REQUEST_COUNT: u32 = 24;

/// Also accepts a delegation that no known root has signed. It rejects revoked and expired ones.
struct ProvisionalAuthorizer(Arc<Trust>);

impl Authorizer for ProvisionalAuthorizer {
    fn authorize_peer(&self, now: Now, _public_key: &[u8; 32], credential: &[u8]) -> Option<PeerId> {
        let signed: Signed<Delegation> = decode(credential).ok()?;
        let result = self.0.verify_delegation(&signed, now.unix_seconds);
        matches!(result, Ok(_) | Err(TrustError::BadSignature { .. })).then(|| signed.get_unverified().node.into())
    }
}

impl OperatorLink {
    /// Returns whether `trust` accepts the frontend of the session with the member `member_index`.
    pub fn is_authorized_by(&self, now: Now, member_index: usize, trust: &Trust) -> bool {
        self.members[member_index].link.is_authorized_by(now, trust)
    }
}

impl Member {
    /// Keeps the session, provisional or not, only if `trust` accepts its frontend.
    pub fn authenticate_session(&mut self, now: Now, trust: &Arc<Trust>) {
        self.link.set_authorizer(now, trust.clone());
        (self.provisional, self.is_unauthorized) = (None, false);
        if !self.link.is_connected() {
            (self.status, self.key_announcement) = (None, None);
        }
    }

    /// Starts a provisional session after a rejected handshake, or ends one that has failed. Call it before each request.
    pub fn update_authentication(&mut self, now: Now, trust: &Arc<Trust>) {
        if let Some(session) = &mut self.provisional {
            session.request_count += 1;
            let duration = now.time - session.start_time;
            if session.request_count > MIN_REQUEST_COUNT && duration > 8 * trust.link_profile().deadline() {
                self.provisional_retry_time = now.time + duration;
                self.authenticate_session(now, trust);
            } else if self.link.is_authorized_by(now, &**trust) {
                self.authenticate_session(now, trust);
            }
        } else if self.is_unauthorized && !self.link.is_connected() && now.time >= self.provisional_retry_time {
            self.link.set_authorizer(now, Arc::new(ProvisionalAuthorizer(Arc::clone(trust))));
            self.provisional = Some(ProvisionalSession { start_time: now.time, request_count: 0 });
            (self.status, self.key_announcement) = (None, None);
        }
    }
}
