//! Mock frontends that serve an empty table of any geometry.
//!
//! Both shares of every answer are zero, which verifies against the zero roots of an empty table. The client's work
//! does not depend on the contents of an answer, so it is the same as with a full table.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use blindlist_link::{FRAME_LANE_REQUEST, LaneSender, Listener, ListenerLimits, Object, Schedule, SessionId};
use blindlist_protocol::messages::client::*;
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::*;
use blindlist_runtime::{Driver, FileDisk, Node, Now, OsRandom, Random, SocketIndex, Time, Transmit, read_clock};
use blindlist_server::FilterWriter;
use zerocopy::FromBytes;

use crate::Result;

/// The versions that the frontends list, each with its encoded prefilter delta.
type Versions = Arc<RwLock<Vec<(CertifiedManifest, Arc<Vec<u8>>)>>>;

/// Both operators' frontends. They run until the process exits.
pub struct MockService {
    pub deployment: Deployment,
    trust: Trust,
    versions: Versions,
    newest: VersionId,
}

impl MockService {
    pub fn start(spec: &DeploymentSpec, ip: Ipv4Addr) -> Result<Self> {
        let mut drivers = Vec::new();
        let deployment = Deployment::generate(spec, u64::MAX, &mut OsRandom, |node, _| {
            let driver = Driver::bind(&[SocketAddr::from((ip, 0))]).expect("ip is a local address");
            let address = driver.local_addresses()[0];
            drivers.extend((node.role == Role::Frontend).then_some((node, driver)));
            address
        })?;
        let (trust, versions) = (Trust::new(&deployment.trust)?, Versions::default());
        let interval = Duration::from_millis(spec.settings.batch_interval_ms.into());
        for (node, mut driver) in drivers {
            let identity = deployment.secrets[&node].create_identity();
            let limits = ListenerLimits {
                max_sessions: 8192,
                handshakes_per_second: 1000,
                client_interval: Duration::from_secs(30),
            };
            let phase = Duration::from_nanos(OsRandom.next_below(interval.as_nanos() as u64));
            let mut frontend = MockFrontend {
                listener: Listener::new(identity, trust.get_prologue(), Box::new(OsRandom), 0, limits),
                schedule: Schedule::new(read_clock().time + phase, interval),
                layout: ClientLayout::new(trust.link_profile())?,
                max_delta_size: trust.link_profile().get_max_lane_delta_size(),
                versions: Arc::clone(&versions),
                requests: Vec::new(),
            };
            std::thread::spawn(move || driver.run(&mut frontend, &AtomicBool::new(false)));
        }
        Ok(Self { deployment, trust, versions, newest: VersionId::default() })
    }

    /// Signs the next version. `filter` is the prefilter's digest, and `delta` its encoded difference.
    pub fn sign_version(&mut self, filter: Option<[u8; 32]>, delta: &[u8], issue_time: u64) -> CertifiedManifest {
        let zero = Digest::default();
        let manifest = Manifest {
            deployment: self.trust.deployment_id(),
            extension: None,
            number: self.newest.number + 1,
            epoch: u64::MAX,
            parent: self.newest,
            issue_time,
            seed: zero,
            roots: [zero; 2],
            record_count: self.trust.generation().max_records,
            delta: zero,
            filter: filter.map(|digest| FilterDigests {
                filter: ByteArray(digest),
                delta: Digest::compute(delta),
                delta_size: delta.len() as u64,
                popular_sites: zero,
            }),
        };
        self.newest = manifest.compute_id();
        let (secrets, receipt) = (&self.deployment.secrets, Receipt { version: self.newest, incarnation: u64::MAX });
        let stores = Operator::BOTH.map(|operator| [0, 1].map(|index| NodeId::new(operator, Role::Store, index)));
        CertifiedManifest {
            manifest: Delegated::sign(manifest, &secrets[&NodeId::new_publisher(0)]),
            certificate: stores.map(|nodes| nodes.map(|node| Delegated::sign(receipt.clone(), &secrets[&node]))),
        }
    }

    /// Returns the publisher's writer of static files.
    pub fn create_writer(&self, directory: &Path) -> Result<FilterWriter> {
        let secret = self.deployment.secrets[&NodeId::new_publisher(0)].clone();
        Ok(FilterWriter::new(Arc::new(FileDisk::open(directory)?), Trust::new(&self.deployment.trust)?.into(), secret))
    }

    pub fn list_no_version(&self) {
        self.versions.write().expect("no frontend panics").clear();
    }

    /// Lists `version`, and retires all but the newest `predecessor_count` of the others.
    pub fn list_version(&self, version: CertifiedManifest, delta: Vec<u8>, predecessor_count: usize) {
        let mut versions = self.versions.write().expect("no frontend panics");
        let retired_count = versions.len().saturating_sub(predecessor_count);
        versions.drain(..retired_count);
        versions.push((version, Arc::new(delta)));
    }
}

struct Request {
    session: SessionId,
    header: RequestHeader,
    slot_indices: Vec<u16>,
    lane: LaneSender,
}

/// Answers each request at its next batch tick.
struct MockFrontend {
    listener: Listener,
    schedule: Schedule,
    layout: ClientLayout,
    max_delta_size: u64,
    versions: Versions,
    requests: Vec<Request>,
}

impl MockFrontend {
    fn send_response(&mut self, now: Now, mut request: Request, output: &mut dyn Transmit) {
        let (layout, versions) = (self.layout, self.versions.read().expect("the publisher does not panic"));
        let get_number = |version: &CertifiedManifest| version.manifest.get_unverified().number;
        let find_version = |number| versions.iter().find(|version| get_number(&version.0) == number);
        let ticket =
            Ticket { id: [0; 8], lease_index: 0, not_after: u32::MAX, is_provisional: false, mac: ByteArray([0; 8]) };
        let listed = versions.iter().map(|version| {
            ListedVersion::new(version.0.manifest.get_unverified().compute_id(), 600_000, &Admission::Admitted(ticket))
        });
        let status = ResponseStatus {
            acknowledged_sequence: request.header.sequence,
            admission: Admission::Admitted(ticket),
            directory_serial: 0,
            versions: listed.collect(),
        };
        let shape = if request.header.intent == Intent::Query { layout.response_shape } else { layout.status_shape };
        let (share, sequence) = (vec![0; layout.slot.get_share_size()], request.header.sequence.into());
        self.listener.send_tick(now, request.session, shape, output, |writer| {
            status.write_frame(writer);
            for &slot_index in &request.slot_indices {
                let header = FragmentHeader { sequence, slot_index: slot_index.into(), fragment_index: 0 };
                layout.fragments.write_share(writer, header, 0, Some(&share));
            }
            request.lane.write_chunks(writer, |name| match decode(name).ok()? {
                ObjectName::Manifest(number) => Some(Object::new(Arc::new(encode(&find_version(number)?.0.manifest)))),
                ObjectName::FilterUpdate(number) => {
                    let (certified, delta) = find_version(number)?;
                    let delta = if delta.len() as u64 <= self.max_delta_size { &delta[..] } else { &[] };
                    Some(Object::new(Arc::new([&encode(&certified.manifest), delta].concat())))
                }
                _ => None,
            });
        });
    }
}

impl Node for MockFrontend {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((session, frames)) = self.listener.handle_datagram(now, source, datagram) else { return };
        for (kind, body) in frames {
            match (kind, self.requests.iter_mut().rfind(|request| request.session == session)) {
                (RequestHeader::KIND, _) => {
                    let header = RequestHeader::decode_frame(body).expect("the client is well-formed");
                    self.requests.push(Request { session, header, slot_indices: Vec::new(), lane: LaneSender::new() });
                }
                (SlotHeader::KIND, Some(request)) => {
                    request.slot_indices.extend(SlotHeader::ref_from_prefix(body).map(|slot| slot.0.slot_index.get()))
                }
                (FRAME_LANE_REQUEST, Some(request)) => request.lane.handle_request(body),
                _ => {}
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if self.schedule.poll_tick(now.time).is_some() {
            std::mem::take(&mut self.requests).into_iter().for_each(|request| self.send_response(now, request, output));
            self.listener.send_handshake_replies(now, output);
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}
