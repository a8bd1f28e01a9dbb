//! The list updates that the simulation submits, and the check that saved versions are made of exactly those.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use blindlist_protocol::{Manifest, Role, SlotFormat, SlotKind};
use blindlist_runtime::simulation::{HostId, draw_bool, draw_duration};
use blindlist_runtime::{Random, Time};
use blindlist_server::{Edit, Publication, PublicationId, Publisher, Request, RequestMode};
use blindlist_table::{Change, Geometry, MAX_DETAIL_SIZE, Metadata, Record, RecordKind, Table, ThreatType};
use blindlist_url::hash_expression;

use crate::collisions::CollisionFinder;
use crate::ledger::{Ledger, List};
use crate::parameters::choose;
use crate::process::Process;
use crate::{Cluster, Parameters, QueuedUpdate};

pub(crate) const SITE_COUNT: u64 = 8;
/// Every update lists this expression. As in each of its records, the detail is the index of the update.
const MARKER: &str = "marker.test/";

/// Returns the expressions that updates list and clients check.
pub(crate) fn list_expressions() -> Vec<String> {
    let expand_site = |site| {
        ["site{}.test/", "site{}.test/page", "www.site{}.test/", "www.site{}.test/page"]
            .map(|form| form.replace("{}", &format!("{site}")))
    };
    (0..SITE_COUNT).flat_map(expand_site).collect()
}

fn find_update_index(list: &List) -> Option<usize> {
    list.get(&hash_expression(MARKER))?.detail().parse().ok()
}

pub(crate) struct Publications {
    random: Box<dyn Random>,
    updates: Vec<Publication>,
    format: SlotFormat,
    has_long_details: bool,
    /// Whether the next update gives the table the stripes of the link profiles.
    is_layout_requested: bool,
    reseed_probability: f64,
    resize_probability: f64,
    /// The `max_records` of a resize.
    record_range: RangeInclusive<u64>,
    /// Whether the table is full, so that no update replaces the list or adds records.
    is_table_full: bool,
    /// The updates that the next leader gets at once.
    queued: VecDeque<QueuedUpdate>,
    /// The index of each update that a publisher process has accepted and not finished.
    pending: BTreeMap<(HostId, PublicationId), usize>,
    start_counts: BTreeMap<HostId, u64>,
    interval: Option<Duration>,
    next_time: Time,
    /// The extra records of an update that is submitted again until a publisher reports it saved.
    requested: Option<usize>,
    acknowledged_count: u64,
}

impl Publications {
    /// The first version is requested from the start.
    pub fn new(parameters: &Parameters, random: Box<dyn Random>) -> Self {
        Self {
            random,
            updates: Vec::new(),
            format: parameters.spec.create_link_profile().get_slot_format(),
            has_long_details: parameters.has_stripes(),
            is_layout_requested: false,
            reseed_probability: parameters.reseed_probability,
            resize_probability: parameters.resize_probability,
            record_range: parameters.spec.generation.max_records
                ..=parameters.spec.create_link_profile().get_max_geometry().max_records(),
            is_table_full: parameters.transfer_time.is_some(),
            queued: VecDeque::new(),
            pending: BTreeMap::new(),
            start_counts: BTreeMap::new(),
            interval: None,
            next_time: Time::MAX,
            requested: Some(0),
            acknowledged_count: 0,
        }
    }

    pub fn set_interval(&mut self, now: Time, interval: Option<Duration>) {
        self.interval = interval;
        self.next_time = interval
            .map_or(Time::MAX, |interval| now + draw_duration(&mut *self.random, &(Duration::ZERO..=2 * interval)));
    }

    pub fn request_update(&mut self, extra_record_count: usize) {
        self.requested = Some(extra_record_count);
    }

    pub fn queue_update(&mut self, update: QueuedUpdate) {
        self.queued.push_back(update);
    }

    /// Returns whether an update has no outcome yet.
    pub fn has_queued_updates(&self) -> bool {
        !self.queued.is_empty() || !self.pending.is_empty()
    }

    /// Lets the next update give the table the stripes of the link profiles.
    pub fn request_layout(&mut self) {
        self.is_layout_requested = true;
        self.requested.get_or_insert(0);
    }

    /// Lets resizes reach `max_records`, or twice their previous limit if that is less.
    pub fn set_max_records(&mut self, max_records: u64) {
        self.record_range = *self.record_range.start()..=max_records.min(2 * self.record_range.end());
    }

    /// Returns the number of updates that a publisher has reported as saved.
    pub fn count_acknowledged(&self) -> u64 {
        self.acknowledged_count
    }

    /// Checks that `list` is `parent` unchanged, or `parent` with one submitted update applied.
    pub fn check_successor(&self, parent: &List, list: &List) -> Result<(), String> {
        if list == parent {
            return Ok(());
        }
        let update =
            find_update_index(list).and_then(|index| self.updates.get(index)).ok_or("is no submitted update")?;
        let mut expected = if update.replace { List::new() } else { parent.clone() };
        for change in &update.changes {
            match change {
                Change::Upsert(record) => expected.insert(record.hash(), record.clone()),
                Change::Delete(hash) => expected.remove(hash),
            };
        }
        if *list == expected { Ok(()) } else { Err("differs from its parent with its update applied".to_owned()) }
    }

    /// Collects outcomes, checks each reported version against `ledger`, and submits the update that is due to
    /// the leaders and, once, to `takeover_host`.
    pub fn exchange_updates(
        &mut self,
        cluster: &mut Cluster,
        ledger: &Ledger,
        takeover_host: &mut Option<HostId>,
    ) -> Result<(), String> {
        if cluster.get_time() >= self.next_time {
            self.set_interval(cluster.get_time(), self.interval);
            self.requested.get_or_insert(if self.random.next_below(20) == 0 && !self.is_table_full { 100 } else { 0 });
        }
        // Each publisher that takes itself for the leader gets its own update, so that two of them compete for one version number.
        for host in cluster.list_role(Role::Publisher) {
            // A process that has been replaced has no outcome for its update, which may or may not be saved.
            if cluster.get_start_count(host)
                != self.start_counts.insert(host, cluster.get_start_count(host)).unwrap_or(0)
            {
                self.pending.retain(|&(other, _), _| other != host);
            }
            let is_writer = cluster.get_publisher_status(host).is_some_and(|status| status.is_leader)
                || takeover_host.take_if(|target| *target == host && self.requested.is_some()).is_some();
            cluster
                .world
                .with_node(host, |process, _| self.serve_publisher(host, process, ledger, is_writer))
                .transpose()?;
        }
        Ok(())
    }

    fn serve_publisher(
        &mut self,
        host: HostId,
        process: &mut Process,
        ledger: &Ledger,
        is_writer: bool,
    ) -> Result<(), String> {
        let Process::Publisher(publisher) = process else { return Ok(()) };
        while let Some((id, result)) = publisher.poll_outcome() {
            let index = self.pending.remove(&(host, id)).ok_or("the publisher reported an unknown publication")?;
            let Ok(outcome) = result else { continue };
            if ledger.get_list(outcome.version).and_then(find_update_index) != Some(index) {
                return Err(format!(
                    "update {index} was reported saved as version {}, which it is not",
                    outcome.version
                ));
            }
            self.acknowledged_count += 1;
            self.requested = None;
        }
        while let Some(queued) = self.queued.pop_front_if(|_| is_writer) {
            let (mut update, mut geometry) = (self.draw_update(0), None);
            match queued {
                QueuedUpdate::Changes(count) => update.changes.extend(self.draw_bulk_changes(count)),
                QueuedUpdate::Resize(max_records) => geometry = Geometry::new(max_records).ok(),
            }
            self.submit_update(host, publisher, update, geometry);
        }
        let is_idle = !self.pending.keys().any(|&(other, _)| other == host);
        if let Some(extra_record_count) = self.requested.filter(|_| is_writer && is_idle) {
            let mut update = self.draw_update(extra_record_count);
            if let Some(version) = ledger.get_version(ledger.get_newest_number()).filter(|_| !self.is_table_full) {
                self.add_collisions(&mut update, version.manifest());
            }
            let geometry = self.draw_geometry();
            self.submit_update(host, publisher, update, geometry);
        }
        Ok(())
    }

    fn submit_update(
        &mut self,
        host: HostId,
        publisher: &mut Publisher,
        update: Publication,
        geometry: Option<Geometry>,
    ) {
        tracing::info!("submitting update {} to host {host}", self.updates.len());
        let Publication { changes, replace, .. } = update.clone();
        let is_layout_requested = std::mem::take(&mut self.is_layout_requested);
        let planner = move |table: &Table, _: &Metadata| {
            let geometry = geometry.or(is_layout_requested.then(|| table.geometry()));
            Ok(Edit { changes, replace, geometry, ..Edit::default() })
        };
        let request = Request { planner: Box::new(planner), mode: RequestMode::Write };
        self.pending.insert((host, publisher.submit_request(request)), self.updates.len());
        self.updates.push(update);
    }

    /// Gives the first `count` records of a full table details that do not compress.
    fn draw_bulk_changes(&mut self, count: usize) -> Vec<Change> {
        let draw_record = |index| {
            let detail =
                String::from_iter((0..MAX_DETAIL_SIZE).map(|_| char::from(b'0' + self.random.next_below(75) as u8)));
            Record::new(hash_expression(&format!("bulk{index}.test/")), ThreatType::Malware, &detail)
        };
        (0..count).map(draw_record).map(|record| Change::Upsert(record.expect("the detail is valid"))).collect()
    }

    /// Returns the geometry to which an update resizes the table, if it does.
    fn draw_geometry(&mut self) -> Option<Geometry> {
        let (start, end) = self.record_range.clone().into_inner();
        let is_resized = self.resize_probability > 0.0 && draw_bool(&mut *self.random, self.resize_probability);
        is_resized.then(|| Geometry::new(start + self.random.next_below(end - start + 1)).expect("the range is valid"))
    }

    /// Adds the records that a nearly empty table with the seed of `manifest` needs to use both sub-tables, or to be reseeded.
    fn add_collisions(&mut self, update: &mut Publication, manifest: &Manifest) {
        let (random, mut hashes) = (&mut *self.random, Vec::new());
        let extension = manifest.extension.as_ref().expect("the publisher writes format 2");
        let finder = CollisionFinder { geometry: extension.layout.geometry, seed: manifest.seed.0 };
        if self.format.kind == SlotKind::Located {
            for expression in (0..3).map(|_| choose(random, &list_expressions())).collect::<Vec<_>>() {
                let has_same_prefix = draw_bool(random, 0.5);
                hashes.extend(finder.find_row_collisions(random, hash_expression(&expression), has_same_prefix));
            }
        }
        if draw_bool(random, self.reseed_probability) {
            hashes.extend(finder.find_overflowing_hashes(random));
        }
        let create_record = |hash| Record::new(hash, ThreatType::Other, "").expect("the detail is empty");
        update.changes.extend(hashes.into_iter().map(create_record).map(Change::Upsert));
    }

    /// Changes about half of the expressions, so that a mix of two versions is a wrong answer.
    fn draw_update(&mut self, extra_record_count: usize) -> Publication {
        let (random, index) = (&mut *self.random, self.updates.len());
        let mut changes = Vec::new();
        let extra = (0..extra_record_count).map(|extra_index| format!("extra{extra_index}.test/"));
        let expressions = list_expressions().into_iter().map(|expression| (expression, 4));
        for (expression, option_count) in
            expressions.chain(extra.chain([MARKER.to_owned()]).map(|expression| (expression, 1)))
        {
            let hash = hash_expression(&expression);
            // A third of the records of the checked expressions are exceptions.
            let exception_count = if option_count > 1 { 2 } else { 0 };
            let kinds =
                [&ThreatType::ALL.map(RecordKind::Threat)[..], &[RecordKind::Exception; 2][..exception_count]].concat();
            let (kind, mut detail) = (choose(random, &kinds), index.to_string());
            if self.has_long_details && option_count > 1 {
                // Every chunk names its update and its offset, so a mix of versions or of chunks is a wrong answer.
                detail = (0..MAX_DETAIL_SIZE).map(|word_index| format!("{index}:{word_index} ")).collect();
                detail.truncate(choose(random, &[10, 50, 51, 100, 130, MAX_DETAIL_SIZE]));
            }
            let record = Record::new(hash, kind, &detail).expect("the detail has at most 200 bytes");
            // A full table is slow to patch, so its updates change few expressions.
            match random.next_below(if self.is_table_full && option_count > 1 { 40 } else { option_count }) {
                0 => changes.push(Change::Upsert(record)),
                1 => changes.push(Change::Delete(hash)),
                _ => {}
            }
        }
        Publication { changes, replace: random.next_below(5) == 0 && !self.is_table_full, dry_run: false }
    }
}
