//! Valid scripts, recorded from a whole deployment in which every process runs in its own harness.
//!
//! A harness is deterministic, so replaying a script takes its node through the same states.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::keys::KeyFragmentHeader;
use blindlist_protocol::messages::replication::ReplicaReport;
use blindlist_protocol::{NodeId, SavedVersion};
use blindlist_runtime::simulation::DiskImage;
use blindlist_server::list_saved_versions;

use super::process::Process;
use super::{Harness, Step, Subject, TRUST};

const MAX_TICK_COUNT: usize = 400;
/// The ticks in which a client's checks are answered.
const CHECK_TICKS: usize = 10;
/// How often the publisher receives a report that has not changed.
const REPORT_REFRESH_TICKS: usize = 4;

/// Two runs: the first starts with empty disks and publishes version 1, the second restarts and publishes two successors.
pub static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let mut recording = Recording::default();
    [1..=1, 2..=3].into_iter().for_each(|sites| recording.record_run(sites));
    recording
});

/// What the runs produced.
#[derive(Default)]
pub struct Recording {
    /// Each process's disk at the start of each run.
    pub initial_disks: BTreeMap<Subject, Vec<DiskImage>>,
    /// Each process's steps in each run, after [`Harness::connect_peers`].
    pub scripts: BTreeMap<Subject, Vec<Vec<u8>>>,
    /// Each process's disk after the last run.
    pub final_disks: BTreeMap<Subject, DiskImage>,
    /// The published versions.
    pub versions: Vec<SavedVersion>,
    /// The static prefilter files that the publisher wrote in the last run.
    pub filter_files: DiskImage,
}

impl Recording {
    fn record_run(&mut self, sites: RangeInclusive<u8>) {
        let publisher = Subject::Server(NodeId::new_publisher(0));
        let mut run = Run::default();
        for subject in Subject::iter_all() {
            let image = self.final_disks.remove(&subject).unwrap_or_default();
            let mut harness = Harness::new(subject, &image);
            harness.connect_peers();
            run.members.insert(subject, (harness, Vec::new()));
            self.initial_disks.entry(subject).or_default().push(image);
        }
        for site in sites.clone() {
            run.run_step(publisher, Step::Request(site));
            let is_published = (0..MAX_TICK_COUNT).any(|_| {
                run.run_tick();
                let number = run.members[&publisher].0.get_newest_version();
                number == Some(site.into())
                    && run.members.values().all(|(harness, _)| harness.get_newest_version() == number)
            });
            assert!(is_published, "site {site} did not reach every process in {MAX_TICK_COUNT} ticks");
        }
        [*sites.end(), sites.end() + 1].into_iter().for_each(|site| run.run_step(Subject::Client, Step::Request(site)));
        (0..CHECK_TICKS).for_each(|_| run.run_tick());
        for (subject, (harness, script)) in run.members {
            self.final_disks.insert(subject, harness.disk.get_image());
            self.scripts.entry(subject).or_default().push(script);
            if let Process::Publisher(_, filter_disk) = &harness.process {
                self.filter_files = filter_disk.get_image();
                self.versions = list_saved_versions(&*harness.disk, &TRUST).unwrap();
            }
        }
    }
}

#[derive(Default)]
struct Run {
    members: BTreeMap<Subject, (Harness, Vec<u8>)>,
    /// By sender and receiver, without the fields that change in every tick.
    last_reports: BTreeMap<(Subject, Subject), ReplicaReport>,
    /// The parts of key statements that each process has received. Their senders repeat them for ever.
    key_fragments: BTreeSet<(Subject, Vec<u8>)>,
    tick_count: usize,
}

impl Run {
    fn run_step(&mut self, subject: Subject, step: Step<'_>) {
        let (harness, script) = self.members.get_mut(&subject).unwrap();
        step.append_to(script);
        harness.run_step(step);
    }

    fn run_tick(&mut self) {
        self.tick_count += 1;
        // A publisher acts only on recent reports.
        let is_refresh_tick = self.tick_count.is_multiple_of(REPORT_REFRESH_TICKS);
        let is_refreshed = |receiver| is_refresh_tick && receiver == Subject::Server(NodeId::new_publisher(0));
        for sender in Subject::iter_all() {
            self.run_step(sender, Step::Tick);
            for (receiver, kind, body) in self.members[&sender].0.sent_frames.clone() {
                let is_new = match kind {
                    ReplicaReport::KIND => self.is_new_report((sender, receiver), &body) || is_refreshed(receiver),
                    KeyFragmentHeader::KIND => self.key_fragments.insert((receiver, body.to_vec())),
                    _ => true,
                };
                if is_new {
                    let peer_index = self.members[&receiver].0.find_peer(sender);
                    self.run_step(receiver, Step::Frame { peer_index, kind, body: &body });
                }
            }
        }
    }

    /// Leaving out the repeated reports keeps the scripts small.
    fn is_new_report(&mut self, link: (Subject, Subject), body: &[u8]) -> bool {
        let report = ReplicaReport::decode_frame(body).unwrap();
        let report = ReplicaReport { sequence: 0, current: None, ..report };
        self.last_reports.insert(link, report.clone()) != Some(report)
    }
}
