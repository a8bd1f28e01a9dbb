//! A store whose versions the test dictates, so that the lookup path is tested by itself.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use blindlist_link::*;
use blindlist_protocol::messages::control::*;
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::*;
use blindlist_runtime::{Node, Now, Random, SeededRandom, SocketIndex, Time, Transmit};
use blindlist_scan::{SliceSpec, encode_slice, encode_slice_patch};
use blindlist_server::{SliceObject, list_slice_specs};
use blindlist_table::*;

pub struct Version {
    pub id: VersionId,
    pub certified: CertifiedManifest,
    pub table: Table,
    pub filter: PrefilterState,
    pub filter_delta: Vec<u8>,
    diff: Option<TableDiff>,
}

/// The saved versions, which all stores share.
#[derive(Default)]
pub struct History {
    pub versions: Vec<Version>,
    /// The epoch of the next version.
    pub epoch: u64,
    /// If set, the next version has format 2, as with stripes, and this serial. Its number stays consecutive.
    pub history_serial: Option<u32>,
    /// The issue time of the next version.
    pub issue_time: u64,
    /// The hash seed of the next version.
    pub seed: Seed,
    /// The workers, by index, whose slices are served with wrong contents.
    pub corrupted_workers: BTreeSet<usize>,
    /// If set, the prefilter follows this table instead, so that its deltas can be large while the scans stay small.
    pub filter_table: Option<Table>,
    /// The changes of `filter_table` in the next version.
    pub filter_changes: Vec<Change>,
}

impl History {
    pub fn publish(&mut self, deployment: &Deployment, changes: Vec<Change>) {
        let trust = Trust::new(&deployment.trust).unwrap();
        let format = trust.link_profile().get_prefilter_format().unwrap_or(PrefilterFormat {
            prefix_bits: 40,
            is_located: false,
            is_typed: true,
        });
        let parent = self.versions.last();
        let stripe_count = trust.link_profile().stripe_count;
        let create_table = || Table::new(trust.initial_geometry(), [0; 32]).with_stripes(stripe_count);
        let mut table = parent.map_or_else(create_table, |parent| parent.table.clone());
        let (delta, diff, mut filter, mut filter_delta) = apply_changes(format, &mut table, changes, &self.seed);
        if let Some(filter_table) = &mut self.filter_table {
            (_, _, filter, filter_delta) =
                apply_changes(format, filter_table, std::mem::take(&mut self.filter_changes), &self.seed);
        }
        let manifest = Manifest {
            deployment: trust.deployment_id(),
            extension: self.history_serial.or((stripe_count > 1).then_some(0)).map(|history_serial| {
                ManifestExtension {
                    history_serial,
                    layout: TableLayout { geometry: table.geometry(), stripe_count },
                    stripe_roots: table.list_stripe_roots().into_iter().map(|roots| roots.map(ByteArray)).collect(),
                }
            }),
            number: self.versions.len() as u64 + 1,
            epoch: self.epoch,
            parent: parent.map(|parent| parent.id).unwrap_or_default(),
            issue_time: self.issue_time,
            seed: ByteArray(table.seed()),
            roots: table.roots().map(ByteArray),
            record_count: table.record_count(),
            delta: Digest::compute(delta.as_bytes()),
            filter: trust.link_profile().prefilter_bits.map(|_| FilterDigests {
                popular_sites: Digest::default(),
                filter: ByteArray(filter.filter().digest()),
                delta: Digest::compute(&filter_delta),
                delta_size: filter_delta.len() as u64,
            }),
        };
        let id = manifest.compute_id();
        let sign_receipt = |operator, index| {
            let secret = &deployment.secrets[&NodeId::new(operator, Role::Store, index)];
            Delegated::sign(Receipt { version: id, incarnation: 0 }, secret)
        };
        let certified = CertifiedManifest {
            manifest: Delegated::sign(manifest, &deployment.secrets[&NodeId::new_publisher(0)]),
            certificate: Operator::BOTH.map(|operator| [0, 1].map(|index| sign_receipt(operator, index))),
        };
        self.versions.push(Version { id, certified, table, filter, filter_delta, diff });
    }

    fn build_object(&self, name: ObjectName, specs: &[SliceSpec], worker_index: usize) -> Option<Vec<u8>> {
        let get_version = |number: u64| self.versions.get(number as usize - 1);
        let get_manifest = |id: VersionId| Some(get_version(id.number)?.certified.manifest.get_unverified());
        Some(match name {
            ObjectName::CertifiedManifest(number) => encode(&get_version(number)?.certified),
            ObjectName::FilterDelta(number) => get_version(number)?.filter_delta.clone(),
            ObjectName::Slice { version, index } => {
                let mut slice = encode_slice(&get_version(version.number)?.table, &specs[index]);
                if self.corrupted_workers.contains(&worker_index) {
                    slice = encode_slice(&self.versions[0].table, &specs[index]);
                    let middle = slice.len() / 2;
                    SeededRandom::new(0).fill_bytes(&mut slice[middle..]);
                }
                SliceObject::encode_uncompressed(get_manifest(version)?, [slice])
            }
            ObjectName::SlicePatches { base, target } => {
                assert_eq!(get_version(base.number)?.id, base, "the worker holds another version with that number");
                let base = base.number;
                let versions = &self.versions[base.min(target.number) as usize..base.max(target.number) as usize];
                let diffs = versions.iter().map(|version| version.diff.as_ref().unwrap());
                let patches = diffs.flat_map(|diff| specs.iter().map(|spec| encode_slice_patch(diff, spec)));
                SliceObject::encode_uncompressed(get_manifest(target)?, patches)
            }
            _ => return None,
        })
    }
}

/// Returns the table's delta and diff, the new prefilter and its encoded delta.
fn apply_changes(
    format: PrefilterFormat,
    table: &mut Table,
    changes: Vec<Change>,
    seed: &Seed,
) -> (Delta, Option<TableDiff>, PrefilterState, Vec<u8>) {
    let mut filter = PrefilterState::from_table(format, table, &PopularSites::default()).unwrap();
    let (delta, _) = table.compute_delta(changes, false).unwrap();
    let applied = table.apply_delta(&delta, seed).unwrap();
    let filter_delta = filter.apply_delta(&applied, table, None).unwrap().delta().encode();
    (delta, applied.into_diff(), filter, filter_delta)
}

#[derive(Default)]
struct Peer {
    lane: LaneSender,
    freshness_request: Option<FreshnessRequest>,
    object: Option<(Vec<u8>, Object)>,
}

pub struct ScriptedStore {
    history: Rc<RefCell<History>>,
    links: PeerLinks,
    schedule: Schedule,
    layout: TableLayout,
    settings: OperatorSettings,
    assignment: WorkerAssignment,
    link_profile: LinkProfile,
    worker_count: usize,
    peers: Vec<Peer>,
}

impl ScriptedStore {
    pub fn new(
        deployment: &Deployment,
        node: NodeId,
        history: Rc<RefCell<History>>,
        random: Box<dyn Random>,
        now: Now,
    ) -> Self {
        let trust = Trust::new(&deployment.trust).unwrap();
        let operator = node.party.operator().unwrap();
        let topology = &deployment.topologies[operator.index()];
        let (shapes, interval) =
            (ControlShapes::new(&topology.settings).unwrap(), topology.settings.control_interval());
        let create_peer = |role, index, address, shape| PeerConfig {
            id: NodeId::new(operator, role, index).into(),
            address,
            shape,
            interval,
        };
        let workers = topology.cells.iter().flat_map(Cell::iter_workers);
        let mut peers: Vec<_> =
            workers.map(|(index, address)| create_peer(Role::Worker, index, address, shapes.store_to_worker)).collect();
        let worker_count = peers.len();
        let frontends = topology.cells.iter().flat_map(Cell::iter_frontends);
        peers.extend(
            frontends.map(|(index, peer)| create_peer(Role::Frontend, index, peer.internal, shapes.store_to_frontend)),
        );
        let identity = deployment.secrets[&node].create_identity();
        Self {
            history,
            schedule: Schedule::new(now.time, interval),
            layout: trust.generation().get_initial_layout().unwrap(),
            settings: topology.settings.clone(),
            assignment: topology.settings.get_assignment(),
            link_profile: trust.link_profile().clone(),
            worker_count,
            peers: peers.iter().map(|_| Peer::default()).collect(),
            links: PeerLinks::new(node.into(), identity, trust.get_prologue(), Arc::new(trust), random, 0, peers),
        }
    }
}

impl Node for ScriptedStore {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((index, frames)) = self.links.handle_datagram(now, source, datagram) else { return };
        for (kind, body) in frames {
            match kind {
                FRAME_LANE_REQUEST => self.peers[index].lane.handle_request(body),
                FreshnessRequest::KIND => {
                    self.peers[index].freshness_request = FreshnessRequest::decode_frame(body).ok()
                }
                _ => {}
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if self.schedule.poll_tick(now.time).is_none() {
            return;
        }
        let history = self.history.borrow();
        let live = &history.versions[history.versions.len().saturating_sub(MAX_LIVE_VERSIONS)..];
        let patch_floor =
            history.versions.iter().rfind(|version| version.diff.is_none()).map_or(0, |version| version.id.number);
        let bases = history.versions.iter().rev().take_while(|version| version.id.number >= patch_floor);
        let patch_bases: Vec<_> =
            bases.take(SliceAssignment::MAX_PATCH_BASE_COUNT).map(|version| version.id.get_key()).collect();
        let is_responsive = |index| self.links.get_silence(index, now) < 10 * self.settings.control_interval();
        let frontends = (self.worker_count..self.peers.len()).map(is_responsive).enumerate();
        let groups = GroupCounts::count_groups(&self.link_profile, frontends);
        for (index, peer) in self.peers.iter_mut().enumerate() {
            self.links.send_tick(now, index, output, |writer| {
                if index < self.worker_count {
                    let live = live.iter().map(|version| version.id).collect();
                    SliceAssignment { live, staged: None, patch_bases: patch_bases.clone(), slice_floor: 0 }
                        .write_frame(writer);
                } else if let Some(request) = peer.freshness_request {
                    let validities = live.iter().map(|version| VersionValidity {
                        version: version.id,
                        validity_ms: self.link_profile.freshness_ms,
                    });
                    FreshnessGrant { request, validities: validities.collect(), groups }.write_frame(writer);
                }
                peer.lane.write_chunks(writer, |name| {
                    if peer.object.as_ref().is_none_or(|(cached_name, _)| cached_name != name) {
                        let specs =
                            list_slice_specs(self.layout, &self.settings, index % self.assignment.get_worker_count())
                                .unwrap();
                        let bytes = history.build_object(decode(name).ok()?, &specs, index)?;
                        peer.object = Some((name.to_vec(), Object::new(Arc::new(bytes))));
                    }
                    peer.object.as_ref().map(|(_, object)| object.clone())
                });
            });
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}
