//! Datagrams, authenticated frames and files that reach a whole state machine.

use std::sync::{Arc, LazyLock};

use blindlist_client::{Checker, ClientNode, ClientOptions, DiskFetcher, FilterLoader};
use blindlist_protocol::{Delegated, Digest, FilterFile, FilterPointer, NodeId, Party, Role};
use blindlist_runtime::simulation::DiskImage;
use blindlist_runtime::simulation::SimulatedDisk;
use blindlist_runtime::{Disk, InlineExecutor, Now, SeededRandom};
use blindlist_server::{SEED_FILE_NAME, export_seed_file, read_saved_version};

use crate::harness::{DEPLOYMENT, Harness, RECORDING, Step, Subject, TRUST, iter_steps};

pub const CLIENT: Subject = Subject::Client;
pub const FRONTEND: Subject = Subject::Server(NodeId { party: Party::A, role: Role::Frontend, index: 0 });
pub const WORKER: Subject = Subject::Server(NodeId { party: Party::A, role: Role::Worker, index: 0 });
pub const STORE: Subject = Subject::Server(NodeId { party: Party::A, role: Role::Store, index: 1 });
pub const PUBLISHER: Subject = Subject::Server(NodeId { party: Party::Publisher, role: Role::Publisher, index: 0 });

/// Between them they have both ends of a client link, and both ends of a server link.
const DATAGRAM_SUBJECTS: [Subject; 3] = [CLIENT, FRONTEND, STORE];
/// Leaves out the script in which a worker downloads its whole slice.
const MAX_SEED_SIZE: usize = 1 << 17;
const FILE_PREFIX_SIZE: usize = 4096;
const CHECKSUM_SIZE: usize = 32;
/// The input replaces only the start of the file.
const FLAG_KEEP_TAIL: u8 = 1;
/// The file's last bytes are the checksum of a store's file.
const FLAG_CHECKSUM: u8 = 2;

/// Each file that a node reads at its start, with that node and its whole disk.
static FILES: LazyLock<Vec<(Subject, DiskImage, String)>> = LazyLock::new(|| {
    let store = Harness::new(STORE, &RECORDING.final_disks[&STORE]);
    let seed_file = Arc::new(export_seed_file(&*store.disk, &TRUST, None).unwrap());
    let disks = [STORE, WORKER].map(|subject| (subject, RECORDING.final_disks[&subject].clone()));
    let disks = disks.into_iter().chain([(STORE, DiskImage::from([(SEED_FILE_NAME.to_owned(), seed_file)]))]);
    let list_files = |(subject, disk): (Subject, DiskImage)| {
        disk.keys().map(|name| (subject, disk.clone(), name.clone())).collect::<Vec<_>>()
    };
    disks.flat_map(list_files).collect()
});

static CHECKER: LazyLock<Checker> = LazyLock::new(|| {
    let (config, random) = (DEPLOYMENT.get_client_config(), Box::new(SeededRandom::new(0)));
    let (node, checker) =
        ClientNode::new(&config, ClientOptions::default(), Arc::new(InlineExecutor), random, Now::default()).unwrap();
    // A client that has stopped reads no file.
    std::mem::forget(node);
    checker
});

/// An input is the index of a recorded run, which selects the initial disk, and then a script.
pub fn create_frame_seeds(subject: Subject) -> Vec<Vec<u8>> {
    let seeds = (0..).zip(&RECORDING.scripts[&subject]).map(|(run_index, script)| [&[run_index], &script[..]].concat());
    seeds.filter(|seed| seed.len() <= MAX_SEED_SIZE).collect()
}

pub fn run_frames(subject: Subject, input: &[u8]) -> bool {
    let [run_index, ref script @ ..] = *input else { return false };
    let disks = &RECORDING.initial_disks[&subject];
    let mut harness = Harness::new(subject, &disks[usize::from(run_index) % disks.len()]);
    harness.connect_peers();
    harness.run_script(script);
    if subject == STORE {
        check_saved_version(&harness);
    }
    harness.has_served()
}

/// Asserts that the newest version on a store's disk, if there is one, is a published one.
fn check_saved_version(harness: &Harness) {
    if let Ok((version, table)) = read_saved_version(&*harness.disk, &TRUST, None) {
        assert!(RECORDING.versions.contains(&version) && table.roots() == version.manifest().roots.map(|root| root.0));
    }
}

/// An input is an index into [`DATAGRAM_SUBJECTS`], and then a script whose frame bodies are whole datagrams.
pub fn create_datagram_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(index, subject)| {
        let mut harness = Harness::new(subject, &DiskImage::new());
        [vec![index], harness.connect_peers()].concat()
    };
    (0..).zip(DATAGRAM_SUBJECTS).map(create_seed).collect()
}

pub fn run_datagrams(input: &[u8]) -> bool {
    let [index, ref script @ ..] = *input else { return false };
    let mut harness = Harness::new(DATAGRAM_SUBJECTS[usize::from(index) % DATAGRAM_SUBJECTS.len()], &DiskImage::new());
    let mut is_sealed = false;
    for step in iter_steps(script) {
        match step {
            Step::Frame { peer_index, body, .. } => harness.deliver_datagram(peer_index, &mut body.to_vec()),
            // Bit 0 of a datagram shows that its sender has a session.
            Step::Tick => is_sealed |= harness.advance_clock().iter().any(|(_, datagram)| datagram[0] & 1 == 1),
            step => harness.run_step(step),
        }
    }
    is_sealed || index == 1 && harness.count_client_handshakes() > 0
}

/// An input is an index into [`FILES`], flags, and the contents of that file.
pub fn create_file_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(index, (subject, disk, name)): (u8, &(Subject, DiskImage, String))| match &disk[name] {
        file if *subject == WORKER => [&[index, FLAG_KEEP_TAIL], &file[..file.len().min(FILE_PREFIX_SIZE)]].concat(),
        file => [&[index, FLAG_CHECKSUM], &file[..file.len() - CHECKSUM_SIZE]].concat(),
    };
    (0..).zip(FILES.iter()).map(create_seed).collect()
}

pub fn run_file(input: &[u8]) -> bool {
    let [index, flags, ref contents @ ..] = *input else { return false };
    let (subject, mut disk, name) = FILES[usize::from(index) % FILES.len()].clone();
    let mut contents = contents.to_vec();
    if flags & FLAG_KEEP_TAIL != 0 {
        contents.extend(disk[&name].get(contents.len()..).unwrap_or_default());
    }
    if flags & FLAG_CHECKSUM != 0 {
        contents.extend(Digest::compute(&contents).0);
    }
    let is_table_file = name != "key-statements" && name != "owner";
    // With a valid checksum the file may name another deployment, whose table the worker must not load.
    let may_be_foreign = name == "owner" && flags & FLAG_CHECKSUM != 0;
    let is_original = disk.insert(name, Arc::new(contents.clone())).is_some_and(|original| *original == contents);
    let load_disk = |disk| {
        let mut harness = Harness::new(subject, disk);
        (0..3).for_each(|_| drop(harness.advance_clock()));
        check_saved_version(&harness);
        harness.get_newest_version()
    };
    let version = load_disk(&disk);
    if subject == WORKER && !(may_be_foreign && version.is_none()) {
        // Without an intact patch file the worker holds the version before it.
        let is_complete = version == load_disk(&RECORDING.final_disks[&WORKER]);
        assert_eq!(
            is_complete,
            is_original || !is_table_file,
            "exactly the original table files give the newest version"
        );
    }
    version.is_some()
}

pub fn create_filter_file_seeds() -> Vec<Vec<u8>> {
    (0..).zip(RECORDING.filter_files.values()).map(|(index, contents)| [&[index], &contents[..]].concat()).collect()
}

/// Downloads the prefilter from a source that has the rest of `input` in place of the file that its first byte selects.
pub fn run_filter_file(input: &[u8]) -> bool {
    let (files, disk) = (&RECORDING.filter_files, Arc::new(SimulatedDisk::default()));
    let Some((&index, contents)) = input.split_first() else { return false };
    disk.restore_image(files);
    let (name, genuine) = files.iter().nth(usize::from(index) % files.len()).unwrap();
    let fetch_filter = |contents: &[u8]| {
        disk.save_file(name, &[contents]).unwrap();
        FilterLoader::new(vec!["filters".into()], Arc::new(DiskFetcher(disk.clone())), Box::new(SeededRandom::new(0)))
            .fetch_filter(&CHECKER, Now::default())
    };
    let Ok(file) = fetch_filter(contents) else { return false };
    let get_payload = |bytes| FilterFile::decode(bytes).ok().map(|file| file.payload);
    let has_altered_payload = match name.rsplit('.').next() {
        Some("snapshot") => !contents.starts_with(genuine),
        Some("delta") => get_payload(contents) != get_payload(genuine),
        _ => false,
    };
    // A download that also succeeds with an empty file does not depend on that file.
    assert!(!has_altered_payload || fetch_filter(&[]).is_ok(), "an altered payload of {name} is accepted");
    let (pointer, _) = Delegated::decode_file(&files[FilterPointer::NAME]).unwrap();
    assert_eq!(file.get_version_number(), pointer.get_unverified().version.number);
    true
}
