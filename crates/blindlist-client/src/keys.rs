//! Key statements in the lanes.
//!
//! An operator could sign a statement for one client, and later recognize the device by the keys that it accepts. So a
//! statement that its own operator supplies lasts only as long as the links, and one that the other operator holds is kept.
//!
//! Even a kept statement shows when the device was last online. So new links start from the configured statements of all
//! parties, and fetch the newer ones again. The kept ones decide only what no operator can see: whether slots carry
//! real lookups, and which listings make an answer fresh.

use std::sync::Arc;

use blindlist_protocol::messages::client::{ResponseStatus, compute_tag};
use blindlist_protocol::messages::{Fetcher, ObjectName};
use blindlist_protocol::{KeyStatement, Operator, Party, Signed, Trust, VersionId, decode};
use blindlist_runtime::{Now, Time};

use crate::operator_link::OperatorLink;
use crate::versions::Listings;

/// For this many ticks of new links, an operator's statement is fetched only from that operator. Otherwise the other
/// one could mark a device by withholding the statement, and later see which client asks for it.
const OWNER_TICKS: u32 = 3;

/// What the frontends with valid keys have listed since a revoked one sent a status.
#[derive(Default)]
struct AuthenticListings {
    listings: Listings,
    /// When the last listing of a revoked frontend expires.
    end_time: Time,
}

pub(crate) struct KeyTracker {
    /// The confirmed statements, and those of the current links.
    trust: Arc<Trust>,
    /// The statements that all clients get.
    confirmed: Trust,
    /// What new links start from.
    configured: Trust,
    /// What sessions are checked against: the configured statements, and those that the current links have fetched.
    pub link_trust: Arc<Trust>,
    /// By operator, while a listing of one of its revoked frontends may be valid.
    authentic_listings: [Option<Box<AuthenticListings>>; 2],
    /// Indexed by the operator that is asked, so that neither can delay a download from the other.
    fetchers: [Fetcher; 2],
    /// By operator and party, the serial of the last complete download. It is not repeated if it was useless.
    fetched_serials: [[u16; 3]; 2],
    start_time: Time,
    /// Confirmed statements that the filter worker must store.
    pub unsaved_statements: Vec<Signed<KeyStatement>>,
}

impl KeyTracker {
    /// Takes the present statements of `trust`, which extend those of `configured`, as confirmed, and adds later ones.
    pub fn new(trust: Arc<Trust>, configured: &Trust, now: Time) -> Self {
        Self {
            confirmed: trust.fork(),
            trust,
            configured: configured.fork(),
            link_trust: configured.fork().into(),
            authentic_listings: Default::default(),
            fetchers: Default::default(),
            fetched_serials: Default::default(),
            start_time: now,
            unsaved_statements: Vec::new(),
        }
    }

    /// Forgets the downloads and the unconfirmed statements, and returns the links to the configured ones.
    pub fn restart(&mut self, now: Time) {
        for party in Operator::BOTH.map(Party::from) {
            self.trust.copy_key_statement(party, &self.confirmed);
        }
        Party::ALL.into_iter().for_each(|party| self.link_trust.copy_key_statement(party, &self.configured));
        (self.fetchers, self.fetched_serials) = Default::default();
        self.start_time = now;
    }

    /// Returns whether a statement is being fetched.
    pub fn is_fetching(&self) -> bool {
        self.fetchers.iter().any(|fetcher| fetcher.get_name().is_some())
    }

    /// Returns whether a statement of the publisher is being fetched.
    pub fn is_fetching_publisher_statement(&self) -> bool {
        let mut names = self.fetchers.iter().filter_map(Fetcher::get_name);
        names.any(|name| matches!(name, ObjectName::KeyStatement(Party::Publisher, _)))
    }

    /// Returns whether the sessions accept no key that the client knows to be revoked, so that they may carry lookups.
    pub fn has_current_links(&self) -> bool {
        Operator::BOTH.into_iter().all(|operator| self.has_current_link(operator))
    }

    /// `trust` takes each statement of the links that extends the kept one. The serial of another proves nothing.
    fn has_current_link(&self, operator: Operator) -> bool {
        self.link_trust.get_key_digest(operator.into()) == self.trust.get_key_digest(operator.into())
    }

    /// Records the `status` of the member `member_index` of `link`, for the request sent at `request_time`.
    pub fn handle_listing(
        &mut self,
        now: Now,
        (link, member_index): (&OperatorLink, usize),
        request_time: Time,
        status: &ResponseStatus,
    ) {
        let is_revoked =
            !self.has_current_link(link.operator) && !link.is_authorized_by(now, member_index, &self.trust);
        let (authentic, link_profile) =
            (&mut self.authentic_listings[link.operator.index()], self.trust.link_profile());
        authentic.take_if(|authentic| now.time >= authentic.end_time);
        if is_revoked {
            authentic.get_or_insert_default().end_time = now.time + link_profile.freshness();
        } else if let Some(authentic) = authentic {
            authentic.listings.record_validities(link_profile, request_time, status);
        }
    }

    /// Returns the part of the `expiry` of `version` that rests on no listing of a revoked frontend.
    pub fn limit_expiry(&self, version: Option<VersionId>, expiry: Time) -> Time {
        let authentic = self.authentic_listings.iter().flatten();
        authentic
            .map(|authentic| version.map_or(Time(0), |id| authentic.listings.get_expiry(id)))
            .fold(expiry, Time::min)
    }

    /// Adds a statement of a new configuration.
    pub fn add_configured(&mut self, signed: Signed<KeyStatement>) {
        if self.configured.add_key_statement(&signed) == Ok(true) {
            self.add_to_links(&signed);
            self.add_confirmed(signed);
        }
    }

    /// Gives the links `signed`, which all clients get, in place of a conflicting one that an operator has supplied.
    fn add_to_links(&self, signed: &Signed<KeyStatement>) {
        if self.link_trust.add_key_statement(signed).is_err()
            && let Ok(replacement) = self.configured.fork().with_key_statements(std::slice::from_ref(signed))
        {
            self.link_trust.copy_key_statement(signed.get_unverified().party, &replacement);
        }
    }

    /// Keeps `signed` if it is valid and newer. It must be a statement that all clients get.
    fn add_confirmed(&mut self, signed: Signed<KeyStatement>) {
        if self.confirmed.add_key_statement(&signed) == Ok(true) {
            let party = signed.get_unverified().party;
            match self.trust.add_key_statement(&signed) {
                Err(_) => self.trust.copy_key_statement(party, &self.confirmed),
                // The prefilter loader has stored this statement or a newer one.
                Ok(false) if party == Party::Publisher => return,
                Ok(_) => {}
            }
            self.unsaved_statements.push(signed);
        }
    }

    /// Confirms the statement that the operator of `link` names, and selects the download from that operator.
    pub fn select_object(&mut self, now: Time, link: &OperatorLink) {
        let (source, link_profile) = (link.operator, link.link_profile());
        let (own, peer) = (Party::from(source), Party::from(source.other()));
        let may_fetch_peer =
            now - self.start_time > OWNER_TICKS * link_profile.request_interval() + 2 * link_profile.deadline();
        let peer_digest = self.link_trust.get_key_digest(peer);
        let (mut serials, mut is_peer_confirmed) = ([0; 3], false);
        // An unauthenticated frontend has no `tag_key`. It must not occupy the lane of an authenticated one.
        let has_status = link.iter_statuses().next().is_some();
        for (announcement, tag_key) in link.iter_key_announcements().filter(|(_, key)| key.is_some() == has_status) {
            let has_peer_tag = tag_key.map(|key| announcement.peer_tag == compute_tag(&key, peer_digest));
            is_peer_confirmed |= has_peer_tag == Some(true);
            for (party, serial) in Party::ALL.into_iter().zip(announcement.serials) {
                let is_needed = if party == peer {
                    may_fetch_peer && has_peer_tag == Some(false)
                } else {
                    serial > self.link_trust.get_key_serial(party) && (party == own || tag_key.is_some())
                };
                if is_needed && serial != self.fetched_serials[source.index()][party as usize] {
                    serials[party as usize] = serial.max(serials[party as usize]);
                }
            }
        }
        // The publisher's is first, since the versions of a revoked key stay valid for a time after it has arrived.
        let party = [Party::Publisher, own, peer].into_iter().find(|&party| serials[party as usize] > 0);
        let name = party.map(|party| ObjectName::KeyStatement(party, serials[party as usize]));
        self.fetchers[source.index()].set_target(name.zip(Some(KeyStatement::MAX_SIZE)));
        if is_peer_confirmed
            && self.link_trust.get_key_serial(peer) > self.confirmed.get_key_serial(peer)
            && let Some(signed) = self.link_trust.get_key_statement(peer)
        {
            self.add_confirmed(signed);
        }
    }

    /// Returns the download that a frontend of `source` is asked for, if there is one.
    ///
    /// An unauthenticated one is asked only for the statement that may authenticate it.
    pub fn find_fetcher(&mut self, source: Operator, is_authenticated: bool) -> Option<&mut Fetcher> {
        let fetcher = &mut self.fetchers[source.index()];
        let is_own = matches!(fetcher.get_name()?, ObjectName::KeyStatement(party, _) if party == source.into());
        (is_authenticated || is_own).then_some(fetcher)
    }

    /// Stores the chunk `body` from the frontend `source_index` of `source`.
    pub fn handle_chunk(&mut self, source: Operator, source_index: usize, is_authenticated: bool, body: &[u8]) {
        let trust = Arc::clone(&self.trust);
        let Some(fetcher) = self.find_fetcher(source, is_authenticated) else { return };
        fetcher.handle_chunk(source_index, body);
        let accepted = fetcher.accept_complete(|name, bytes| {
            let signed: Signed<KeyStatement> = decode(bytes).ok()?;
            let statement = trust.verify_key_statement(&signed).ok()?;
            (name == ObjectName::KeyStatement(statement.party, statement.get_serial())).then_some(signed)
        });
        let Some(signed) = accepted else { return };
        let statement = signed.get_unverified();
        self.fetched_serials[source.index()][statement.party as usize] = statement.get_serial();
        if statement.party != source.into() {
            self.add_to_links(&signed);
            self.add_confirmed(signed);
        } else if let Err(error) = self.link_trust.add_key_statement(&signed).and(self.trust.add_key_statement(&signed))
        {
            tracing::debug!("ignored a key statement: {error}");
        }
    }
}
