//! Key statements in the lanes.
//!
//! An operator could sign a statement for one client, and later recognize the device by the keys that it accepts. So a
//! statement that its own operator supplies lasts only as long as the links, and one that the other operator holds is kept.

use std::sync::Arc;

use blindlist_protocol::messages::client::compute_tag;
use blindlist_protocol::messages::{Fetcher, ObjectName};
use blindlist_protocol::{KeyStatement, Operator, Party, Signed, Trust, decode};
use blindlist_runtime::Time;

use crate::operator_link::OperatorLink;

/// For this many ticks of new links, an operator's statement is fetched only from that operator. Otherwise the other
/// one could mark a device by withholding the statement, and later see which client asks for it.
const OWNER_TICKS: u32 = 3;

pub(crate) struct KeyTracker {
    /// The statements of the current links.
    trust: Arc<Trust>,
    /// What new links start from: the statements that all clients get.
    confirmed: Trust,
    /// Indexed by the operator that is asked, so that neither can delay a download from the other.
    fetchers: [Fetcher; 2],
    /// By operator and party, the serial of the last complete download. It is not repeated if it was useless.
    fetched_serials: [[u16; 3]; 2],
    start_time: Time,
    /// Confirmed statements that the filter worker must store.
    pub unsaved_statements: Vec<Signed<KeyStatement>>,
}

impl KeyTracker {
    /// Takes the present statements of `trust` as confirmed, and adds later ones to it.
    pub fn new(trust: Arc<Trust>, now: Time) -> Self {
        let (confirmed, (fetchers, fetched_serials, unsaved_statements)) = (trust.fork(), Default::default());
        Self { trust, confirmed, fetchers, fetched_serials, start_time: now, unsaved_statements }
    }

    /// Forgets the downloads and the unconfirmed statements.
    pub fn restart(&mut self, now: Time) {
        Operator::BOTH.into_iter().for_each(|operator| self.trust.copy_key_statement(operator.into(), &self.confirmed));
        (self.fetchers, self.fetched_serials) = Default::default();
        self.start_time = now;
    }

    /// Keeps `signed` if it is valid and newer. It must be a statement that all clients get.
    pub fn add_confirmed(&mut self, signed: Signed<KeyStatement>) {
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
        let (source, generation) = (link.operator, self.trust.generation());
        let (own, peer) = (Party::from(source), Party::from(source.other()));
        let may_fetch_peer =
            now - self.start_time > OWNER_TICKS * generation.request_interval() + 2 * generation.deadline();
        let peer_digest = self.trust.get_key_digest(peer);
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
                    serial > self.trust.get_key_serial(party) && (party == own || tag_key.is_some())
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
        if is_peer_confirmed && self.trust.get_key_serial(peer) > self.confirmed.get_key_serial(peer) {
            self.confirmed.copy_key_statement(peer, &self.trust);
            self.unsaved_statements.extend(self.trust.get_key_statement(peer));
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
            self.add_confirmed(signed);
        } else if let Err(error) = self.trust.add_key_statement(&signed) {
            tracing::debug!("ignored a key statement: {error}");
        }
    }
}
