//! Admitted sessions of one address that do not follow the client's schedule.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientLink, get_route};
use blindlist_protocol::messages::client::{
    Admission, ClientLayout, Intent, RequestHeader, ResponseStatus, SlotHeader, Ticket,
};
use blindlist_protocol::messages::{Message, push_frame};
use blindlist_protocol::{NodeId, Operator, Role, Trust};
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

/// A round starts after this time if no status has started it.
const ROUND_TIMEOUT: Duration = Duration::from_millis(300);
/// All sessions reconnect after this many such rounds in a row.
const MAX_SILENT_ROUNDS: u32 = 20;
/// The sessions of [`Misbehavior::CrowdedBatches`] in each round. A batch of profile `fleet` holds 129.
const CROWDED_SESSION_COUNT: u32 = 140;

/// What each session does. All slots claim the highest priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misbehavior {
    /// Sends a request without a slot in every batch tick, which asks for a new batch each time.
    MovingPhase,
    /// Sends a slot in every batch tick.
    SlotFlood,
    /// Keeps the schedule of a correct client.
    ChosenPriority,
    /// Sends one slot in each client tick, at nearly the same time as all others.
    CrowdedBatches,
    /// Sends one slot, releases its lease and starts a new session, which has a new rate limit.
    NewSessions,
    /// Collects tickets for leases that it then releases, and presents them later.
    OldTickets,
    /// Sends random intents, sequence numbers, tickets and keys, and different ones to the two members.
    RandomRequests,
}

impl Misbehavior {
    /// Every kind.
    pub const ALL: [Self; 7] = [
        Self::MovingPhase,
        Self::SlotFlood,
        Self::ChosenPriority,
        Self::CrowdedBatches,
        Self::NewSessions,
        Self::OldTickets,
        Self::RandomRequests,
    ];
}

struct MisbehavingSession {
    /// One for each member.
    links: Vec<ClientLink>,
    /// The last ticket from the first member.
    ticket: Option<Ticket>,
    old_ticket: Option<Ticket>,
    sequence: u32,
    /// The number of the tick, at a phase of its own, in the last round.
    client_tick: Option<u64>,
}

/// Sessions with the first group of one operator, on socket 0.
///
/// One further session only joins. Its status leaves in a batch tick, and starts the next round of requests.
pub struct MisbehavingSessions {
    misbehavior: Misbehavior,
    /// Whether every request releases its lease instead.
    pub is_releasing: bool,
    sessions: Vec<MisbehavingSession>,
    keys: Vec<u8>,
    slot_count: u16,
    version_number: u64,
    round_index: u32,
    round_time: Time,
    silent_round_count: u32,
    client_interval: Duration,
    /// The number of the current client tick, and its first round.
    client_tick: (u64, u32),
    random: Box<dyn Random>,
}

impl MisbehavingSessions {
    /// Returns `session_count` sessions with each of the first frontends of `operator`, which are at `addresses`.
    pub fn new(
        trust: &Arc<Trust>,
        operator: Operator,
        addresses: &[SocketAddr],
        misbehavior: Misbehavior,
        session_count: u32,
        random: Box<dyn Random>,
    ) -> Self {
        let link_profile = trust.link_profile();
        let ClientLayout { request_shape, slot, .. } =
            ClientLayout::new(link_profile).expect("the link_profile is valid");
        let create_session = |route| {
            let create_link = |(index, &address)| {
                let frontend = NodeId::new(operator, Role::Frontend, index).into();
                ClientLink::new(address, frontend, request_shape, route, trust.get_prologue(), trust.clone())
            };
            let links = addresses.iter().enumerate().map(create_link).collect();
            MisbehavingSession { links, ticket: None, old_ticket: None, sequence: 0, client_tick: None }
        };
        Self {
            misbehavior,
            is_releasing: false,
            sessions: (0..=session_count).map(create_session).collect(),
            keys: vec![0; slot.get_keys_size()],
            slot_count: link_profile.slots_per_request,
            version_number: 0,
            round_index: 0,
            round_time: Time(0),
            silent_round_count: 0,
            client_interval: link_profile.request_interval(),
            client_tick: (0, 0),
            random,
        }
    }

    /// Returns the intent and the ticket of this round's request from the session `route`, if it sends one.
    fn plan_request(&mut self, now: Time, route: u32) -> Option<(Intent, Option<Ticket>)> {
        let session_count = self.sessions.len() as u32;
        let (session, step) = (&mut self.sessions[route as usize], self.round_index + route);
        match self.misbehavior {
            _ if self.is_releasing => Some((Intent::Release, session.ticket)),
            _ if route == 0 || session.ticket.is_none() => Some((Intent::Join, session.ticket)),
            Misbehavior::MovingPhase | Misbehavior::SlotFlood => Some((Intent::Query, session.ticket)),
            Misbehavior::ChosenPriority => {
                let offset = self.client_interval * route / session_count;
                let tick = (now + offset).0 / self.client_interval.as_nanos() as u64;
                (session.client_tick.replace(tick)? != tick).then_some((Intent::Query, session.ticket))
            }
            Misbehavior::CrowdedBatches => (self.round_index - self.client_tick.1 == route / CROWDED_SESSION_COUNT)
                .then_some((Intent::Query, session.ticket)),
            Misbehavior::NewSessions => {
                if session.sequence >= 3 {
                    session.links.iter_mut().for_each(ClientLink::reconnect);
                }
                if !session.links.iter().all(ClientLink::is_connected) {
                    session.sequence = 0;
                }
                Some((if session.sequence == 1 { Intent::Query } else { Intent::Release }, None))
            }
            Misbehavior::OldTickets => Some(match step % 4 {
                0 => (Intent::Join, None),
                2 => (Intent::Join, std::mem::replace(&mut session.old_ticket, session.ticket)),
                _ => (Intent::Release, None),
            }),
            Misbehavior::RandomRequests => {
                session.sequence += self.random.next_below(3) as u32;
                let intents = [Intent::Query, Intent::Query, Intent::Query, Intent::Join, Intent::Release];
                let intent = *intents.get(self.random.next_below(8) as usize)?;
                let other_route = 1 + self.random.next_below(session_count.into()) as usize;
                Some((intent, self.sessions.get(other_route).and_then(|other| other.ticket)))
            }
        }
    }

    fn send_request(&mut self, now: Now, route: u32, output: &mut dyn Transmit) {
        let Some((intent, ticket)) = self.plan_request(now.time, route) else { return };
        let has_slots = intent == Intent::Query && self.misbehavior != Misbehavior::MovingPhase;
        let session = &mut self.sessions[route as usize];
        session.sequence += 1;
        let (sequence, version) = (session.sequence, self.version_number.into());
        for link in &mut session.links {
            if self.misbehavior == Misbehavior::RandomRequests {
                self.random.fill_bytes(&mut self.keys);
            }
            link.send_tick(now, &mut *self.random, 0, output, |writer| {
                RequestHeader { sequence, intent, ticket }.write_frame(writer);
                for slot_index in (0..self.slot_count).filter(|_| has_slots) {
                    let header = SlotHeader {
                        sequence: sequence.into(),
                        slot_index: slot_index.into(),
                        version,
                        priority: u8::MAX,
                    };
                    push_frame(writer, SlotHeader::KIND, &header, &self.keys);
                }
            });
        }
    }
}

impl Node for MisbehavingSessions {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some(route) = get_route(datagram) else { return };
        let Some(session) = self.sessions.get_mut(route as usize) else { return };
        let Some(member_index) = session.links.iter().position(|link| link.get_address() == source) else { return };
        for (kind, body) in session.links[member_index].handle_datagram(now, source, datagram).into_iter().flatten() {
            if (kind, member_index) == (ResponseStatus::KIND, 0)
                && let Ok(status) = ResponseStatus::decode_frame(body)
            {
                if let Admission::Admitted(ticket) = status.admission {
                    session.ticket = Some(ticket);
                }
                if route == 0 {
                    (self.round_time, self.silent_round_count) = (now.time, 0);
                    self.version_number = status.versions.last().map_or(0, |listed| listed.number);
                }
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if now.time < self.round_time {
            return;
        }
        (self.round_time, self.round_index) = (now.time + ROUND_TIMEOUT, self.round_index + 1);
        self.silent_round_count += 1;
        if self.silent_round_count.is_multiple_of(MAX_SILENT_ROUNDS) {
            self.sessions.iter_mut().flat_map(|session| &mut session.links).for_each(ClientLink::reconnect);
        }
        let tick = now.time.0 / self.client_interval.as_nanos() as u64;
        if tick != self.client_tick.0 {
            self.client_tick = (tick, self.round_index);
        }
        (0..self.sessions.len() as u32).for_each(|route| self.send_request(now, route, output));
    }

    fn get_next_deadline(&self) -> Time {
        self.round_time
    }
}
