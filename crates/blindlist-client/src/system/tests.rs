//! Real web servers that misbehave, and state directories that the client has not written.

mod network_changes;

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use blindlist_protocol::*;
use blindlist_runtime::{FileDisk, InlineExecutor, Now, SeededRandom, read_clock};
use blindlist_server::FilterWriter;
use blindlist_table::{FilterMatch, PopularSites, PrefilterState, Record, SnapshotStorage, Table, ThreatType};
use blindlist_url::hash_expression;

use super::file_store::{FileStore, list_entries};
use super::snapshot_file::FileOutput;
use super::state_directory::StateDirectory;
use crate::prefilter::{ClientStore, FilterContents, Snapshot, SnapshotOutput, VersionedFilter};
use crate::*;

const RECORD_COUNT: u64 = 5000;
const TIMEOUT: Duration = Duration::from_secs(60);

/// A deployment whose operators never answer, and its static files.
struct Fixture {
    config: ClientConfig,
    trust: Arc<Trust>,
    root: tempfile::TempDir,
    _sockets: Vec<UdpSocket>,
}

fn compute_hash(index: u64) -> [u8; 32] {
    hash_expression(&format!("{index}.test/"))
}

impl Fixture {
    /// All deployments have the same roots.
    fn new(generation_number: u32) -> Self {
        let (mut spec, mut sockets) =
            (DeploymentSpec::with_load(Profile::Fleet, 7000, 30_000, 1, 1).unwrap(), Vec::new());
        spec.generation.number = generation_number;
        let allocate_address = |_, _| {
            sockets.push(UdpSocket::bind("127.0.0.1:0").unwrap());
            sockets[sockets.len() - 1].local_addr().unwrap()
        };
        let deployment = Deployment::generate(&spec, u64::MAX, &mut SeededRandom::new(0), allocate_address).unwrap();
        let (trust, root) = (Arc::new(Trust::new(&deployment.trust).unwrap()), tempfile::tempdir().unwrap());
        let records = (0..RECORD_COUNT).map(|index| Record::new(compute_hash(index), ThreatType::Malware, "").unwrap());
        let table = Table::build(trust.initial_geometry(), [0; 32], records).unwrap();
        let format = spec.create_link_profile().get_prefilter_format().unwrap();
        let state = PrefilterState::from_table(format, &table, &PopularSites::default()).unwrap();
        let (zero, filter) = (Digest::default(), ByteArray(state.filter().digest()));
        let manifest = Manifest {
            deployment: trust.deployment_id(),
            extension: None,
            number: 1,
            epoch: 0,
            parent: VersionId::default(),
            issue_time: 0,
            seed: zero,
            roots: [zero; 2],
            record_count: RECORD_COUNT,
            delta: zero,
            filter: Some(FilterDigests { filter, delta: zero, delta_size: 0, popular_sites: zero }),
        };
        let (receipt, publisher) = (
            Receipt { version: manifest.compute_id(), incarnation: 0 },
            &deployment.secrets[&NodeId::new_publisher(0)],
        );
        let stores = Operator::BOTH.map(|operator| [0, 1].map(|index| NodeId::new(operator, Role::Store, index)));
        let certificate =
            stores.map(|nodes| nodes.map(|node| Delegated::sign(receipt.clone(), &deployment.secrets[&node])));
        let version = CertifiedManifest { manifest: Delegated::sign(manifest, publisher), certificate };
        let disk = Arc::new(FileDisk::open(root.path().join("files")).unwrap());
        FilterWriter::new(disk, Arc::clone(&trust), publisher.clone())
            .write_versions(&[(version.into(), None)], state.filter())
            .unwrap();
        Self { config: deployment.get_client_config(), trust, root, _sockets: sockets }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn get_source(&self, name: &str) -> String {
        self.get_path(name).display().to_string()
    }

    /// Downloads the prefilter, and saves it in the directory `state`.
    fn download_filter(&self, sources: Vec<String>) -> Result<VersionedFilter, DownloadFault> {
        self.download_to_store(&self.open_store(), sources)
    }

    fn open_store(&self) -> Arc<FileStore> {
        Arc::new(StateDirectory::open(&self.get_path("state")).open_store(&self.trust))
    }

    fn download_to_store(
        &self,
        store: &Arc<FileStore>,
        sources: Vec<String>,
    ) -> Result<VersionedFilter, DownloadFault> {
        let (options, create_random) = (ClientOptions::default(), || Box::new(SeededRandom::new(0)));
        let (_node, checker) = ClientNode::with_store(
            &self.config,
            options,
            store.clone(),
            Arc::new(InlineExecutor),
            create_random(),
            Now::default(),
        )
        .unwrap();
        let mut loader = FilterLoader::new(sources, Arc::new(SystemFetcher::default()), create_random());
        let filter =
            loader.fetch_filter(&checker, Now::default()).map_err(|error| error.fault)?.get_snapshot().unwrap();
        store.save_filter(&filter).unwrap();
        Ok(filter)
    }

    fn start_client(&self, state_directory: PathBuf, source: String) -> Client {
        let options = ClientOptions {
            state_directory: Some(state_directory),
            filter_sources: vec![source],
            ..ClientOptions::default()
        };
        Client::start(&self.config, options).unwrap()
    }

    /// Returns the URL of a server that calls `send_snapshot` with the file and the requested offset.
    fn start_server(
        &self,
        send_snapshot: impl Fn(&mut TcpStream, &[u8], Option<usize>) + Send + Sync + 'static,
    ) -> String {
        let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.get_path("files"));
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let header: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                let Some(name) = header.first().and_then(|line| line.split(['/', ' ']).nth(2)) else { continue };
                let offset =
                    header.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-')?.0.parse().ok());
                match fs::read(directory.join(name)) {
                    Ok(contents) if name.ends_with("snapshot") => send_snapshot(&mut stream, &contents, offset),
                    Ok(contents) => send_response(&mut stream, "200 OK", &contents, contents.len()),
                    Err(_) => send_response(&mut stream, "404 Not Found", &[], 0),
                }
            }
        });
        url
    }

    /// Returns the URL of a server that stalls within a whole snapshot, and its reports of stalls and disconnections.
    fn start_stalling_server(&self) -> (String, mpsc::Receiver<&'static str>) {
        let (sender, events) = mpsc::channel();
        let url = self.start_server(move |stream, contents, offset| match offset {
            Some(offset) => send_response(stream, "206 Partial Content", &contents[offset..], contents.len() - offset),
            None => {
                send_response(stream, "200 OK", &contents[..contents.len() / 2], contents.len());
                let _ = (sender.send("stalled"), stream.read(&mut [0]), sender.send("closed"));
            }
        });
        (url, events)
    }
}

fn send_response(stream: &mut TcpStream, status: &str, body: &[u8], size: usize) {
    let header = format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {size}\r\n\r\n");
    let _ = stream.write_all(&[header.as_bytes(), body].concat());
}

fn find_entry(directory: &Path, name_part: &str) -> PathBuf {
    list_entries(directory).find(|path| path.file_name().unwrap().to_string_lossy().contains(name_part)).unwrap()
}

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let deadline = read_clock().time + TIMEOUT;
    while !condition() {
        assert!(read_clock().time < deadline, "the condition is false after {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

fn is_suspected(client: &Client, url: &str) -> bool {
    let (sender, events) = mpsc::channel();
    client.checker().submit_check(read_clock(), CallerId(0), 0, url.as_bytes(), &sender);
    client.checker().cancel_check(read_clock(), CallerId(0), 0);
    events.try_recv().is_ok_and(|event| event.update == CheckUpdate::Suspected)
}

#[test]
fn mirror_that_stalls_within_the_body_is_left_for_the_next_one() {
    let fixture = Fixture::new(1);
    let (url, events) = fixture.start_stalling_server();
    fixture.download_filter(vec![url, fixture.get_source("files")]).unwrap();
    assert_eq!([(); 2].map(|()| events.recv_timeout(TIMEOUT).unwrap()), ["stalled", "closed"]);
}

#[test]
fn change_of_network_or_stop_ends_a_stalled_download_which_then_resumes() {
    for is_stopped in [false, true] {
        let fixture = Fixture::new(1);
        let ((url, events), state) = (fixture.start_stalling_server(), fixture.get_path("state"));
        let mut client = fixture.start_client(state.clone(), url.clone());
        assert_eq!(events.recv_timeout(TIMEOUT), Ok("stalled"));
        wait_until(|| find_entry(&find_entry(&state, "generation"), "partial").metadata().unwrap().len() > 0);
        if is_stopped {
            let shared = Arc::downgrade(client.checker().get_shared());
            drop(client);
            assert_eq!(shared.strong_count(), 0, "a thread has outlived its client");
            client = fixture.start_client(state, url);
        } else {
            client.checker().notify_network_change();
        }
        wait_until(|| {
            assert_eq!(client.checker().get_status(read_clock()).download_fault, None);
            is_suspected(&client, "7.test")
        });
        assert_eq!(Vec::from_iter(events.try_iter()), ["closed"]);
    }
}

#[test]
fn download_continues_at_a_mirror_that_stores_compressed_files() {
    let fixture = Fixture::new(1);
    let failing =
        fixture.start_server(|stream, contents, _| send_response(stream, "200 OK", &contents[..9000], contents.len()));
    let compressing = fixture.start_server(|stream, contents, offset| {
        let (mut body, status) = (Vec::new(), offset.map_or(200, |_| 206));
        flate2::read::GzEncoder::new(contents, flate2::Compression::fast()).read_to_end(&mut body).unwrap();
        let body = &body[offset.unwrap_or(0)..];
        send_response(stream, &format!("{status} OK\r\nContent-Encoding: gzip"), body, body.len());
    });
    assert_eq!(fixture.download_filter(vec![failing]).err(), Some(DownloadFault::Unreachable));
    fixture.download_filter(vec![compressing]).unwrap();
}

#[test]
fn download_resumes_at_a_mirror_whose_partial_responses_are_chunked() {
    let fixture = Fixture::new(1);
    let url = fixture.start_server(|stream, contents, offset| {
        let size = contents.len();
        let Some(offset) = offset else { return send_response(stream, "200 OK", &contents[..9000], size) };
        let fields = format!("Content-Range: bytes {offset}-{}/{size}\r\nTransfer-Encoding: chunked", size - 1);
        let header = format!("HTTP/1.1 206 OK\r\nConnection: close\r\n{fields}\r\n\r\n{:x}\r\n", size - offset);
        let _ = stream.write_all(&[header.as_bytes(), &contents[offset..], b"\r\n0\r\n\r\n"].concat());
    });
    assert_eq!(fixture.download_filter(vec![url.clone()]).err(), Some(DownloadFault::Unreachable));
    assert_eq!(fixture.download_filter(vec![url]).err(), None);
}

#[test]
fn snapshots_that_the_disk_did_not_keep_delay_no_later_start() {
    let fixture = Fixture::new(1);
    for start_index in 0..5 {
        assert_eq!(fixture.download_filter(vec![fixture.get_source("files")]).err(), None, "start_index={start_index}");
        fs::remove_file(find_entry(&find_entry(&fixture.get_path("state"), "generation"), ".snapshot")).unwrap();
    }
}

#[test]
fn snapshot_that_is_changed_or_truncated_after_the_load_proves_no_absence() {
    let fixture = Fixture::new(1);
    let filter = fixture.download_filter(vec![fixture.get_source("files")]).unwrap();
    let path = find_entry(&find_entry(&fixture.get_path("state"), "generation"), "snapshot");
    let (contents, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let count_locations = |location| {
        (0..RECORD_COUNT).filter(|&index| filter.contents.filter.find_match(&compute_hash(index)) == location).count()
    };
    assert!(count_locations(None) == 0 && filter.contents.filter.scrub_snapshot(0).is_ok());
    let offset = contents.len() - 32;
    file.write_all_at(&[&contents[offset + 8..][..8], &contents[offset..][..8]].concat(), offset as u64).unwrap();
    for size in [contents.len(), 4096, 0] {
        file.set_len(size as u64).unwrap();
        assert!(count_locations(Some(FilterMatch::Absent)) == 0 && count_locations(None) > 0, "size={size}");
        assert!(filter.contents.filter.scrub_snapshot(0).is_err(), "size={size}");
    }
}

#[test]
fn download_follows_no_link_in_a_world_writable_state_directory() {
    for case in ["partial", "hard link", "log", "lock", "generation"] {
        let fixture = Fixture::new(1);
        let (state, outside) = (fixture.get_path("state"), tempfile::tempdir().unwrap());
        let (generation, other_file) =
            (StateDirectory::open(&state).open_store(&fixture.trust).path, outside.path().join("notes"));
        fs::write(&other_file, "unchanged").unwrap();
        [&state, &generation]
            .into_iter()
            .for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o777)).unwrap());
        let snapshot = fs::read(find_entry(&fixture.get_path("files"), "snapshot")).unwrap();
        let partial = generation.join(format!("{}.partial", FileId::compute(&snapshot).digest));
        let lock = state.join("blindlist.lock");
        let result = match case {
            "partial" => symlink(&other_file, partial),
            "hard link" => fs::hard_link(&other_file, partial),
            "log" => symlink(&other_file, generation.join("filter.log")),
            "lock" => fs::remove_file(&lock).and_then(|()| symlink(outside.path().join("created"), lock)),
            _ => fs::remove_dir(&generation).and_then(|()| symlink(outside.path(), &generation)),
        };
        result.unwrap();
        fixture.download_filter(vec![fixture.get_source("files")]).unwrap();
        assert_eq!(
            (list_entries(outside.path()).count(), fs::read(other_file).unwrap()),
            (1, b"unchanged".into()),
            "{case}"
        );
        assert_eq!(
            [state, generation].map(|path| path.metadata().unwrap().permissions().mode() & 0o777),
            [0o775, 0o700]
        );
    }
}

#[test]
fn client_starts_and_reports_the_cause_if_it_cannot_write_its_state_directory() {
    let fixture = Fixture::new(1);
    fixture.download_filter(vec![fixture.get_source("files")]).unwrap();
    let _owner = StateDirectory::open(&fixture.get_path("state"));
    let list_files = || {
        Vec::from_iter(
            list_entries(&find_entry(&fixture.get_path("state"), "generation"))
                .map(|path| (fs::read(&path).unwrap(), path)),
        )
    };
    let expected_files = list_files();
    for (state, source, expected) in
        [("state", "missing", StorageFault::Locked), ("files/filter.pointer/state", "files", StorageFault::ReadOnly)]
    {
        let client = fixture.start_client(fixture.get_path(state), fixture.get_source(source));
        wait_until(|| is_suspected(&client, "7.test"));
        assert_eq!(client.checker().get_status(read_clock()).storage_fault, Some(expected));
    }
    assert!(list_files() == expected_files, "a client without the lock has changed the directory");
}

#[test]
fn store_keeps_only_the_snapshot_that_its_log_names() {
    let fixture = Fixture::new(1);
    let store = fixture.open_store();
    let [first, second] =
        [(); 2].map(|()| fixture.download_to_store(&store, vec![fixture.get_source("files")]).unwrap());
    assert_eq!(store.save_filter(&first), Ok(()));
    drop((first, second));
    assert_eq!(list_entries(&store.path).filter(|path| path.extension() == Some("snapshot".as_ref())).count(), 1);
    assert!(fixture.open_store().load_filter(&fixture.trust).is_some());
}

#[test]
fn snapshot_that_was_deleted_or_kept_in_memory_is_stored_with_the_next_version() {
    let fixture = Fixture::new(1);
    let (store, sources) = (fixture.open_store(), vec![fixture.get_source("files")]);
    let deleted = fixture.download_to_store(&store, sources.clone()).unwrap();
    let (_node, checker) = ClientNode::new(
        &fixture.config,
        ClientOptions::default(),
        Arc::new(InlineExecutor),
        Box::new(SeededRandom::new(0)),
        Now::default(),
    )
    .unwrap();
    let mut loader = FilterLoader::new(sources, Arc::new(SystemFetcher::default()), Box::new(SeededRandom::new(0)));
    let in_memory = loader.fetch_filter(&checker, Now::default()).unwrap().get_snapshot().unwrap();
    for filter in [in_memory, deleted] {
        fs::remove_dir_all(&store.path).unwrap();
        assert_eq!(store.save_filter(&filter), Ok(()));
        assert!(fixture.open_store().load_filter(&fixture.trust).is_some());
    }
}

#[test]
fn new_filter_sources_do_not_wait_for_a_blocked_fetcher() {
    struct BlockingFetcher(mpsc::Sender<&'static str>, std::sync::Mutex<mpsc::Receiver<()>>);
    impl Fetcher for BlockingFetcher {
        fn start_fetch(&self, _: FetchRequest, _: FetchResponse) {
            let _ = (self.0.send("started"), self.1.lock().unwrap().recv_timeout(TIMEOUT), self.0.send("returned"));
        }
    }
    let (fixture, (sender, events), (release_sender, releases)) = (Fixture::new(1), mpsc::channel(), mpsc::channel());
    let options = ClientOptions {
        filter_sources: vec!["https://mirror.test".into()],
        fetcher: Some(Arc::new(BlockingFetcher(sender, releases.into()))),
        ..ClientOptions::default()
    };
    let client = Client::start(&fixture.config, options).unwrap();
    assert_eq!(events.recv_timeout(TIMEOUT), Ok("started"));
    client.update_config(&fixture.config, Some(vec![fixture.get_source("files")])).unwrap();
    assert_eq!(events.try_recv().ok(), None);
    drop(release_sender);
    wait_until(|| is_suspected(&client, "7.test"));
    drop(client);
    assert_eq!((events.try_recv(), events.try_recv()), (Ok("returned"), Err(mpsc::TryRecvError::Disconnected)));
}

#[test]
fn new_filter_source_with_a_generation_placeholder_ends_a_stalled_download() {
    let fixture = Fixture::new(2);
    let (url, events) = fixture.start_stalling_server();
    let client = fixture.start_client(fixture.get_path("state"), url);
    assert_eq!(events.recv_timeout(TIMEOUT), Ok("stalled"));
    symlink(fixture.get_path("files"), fixture.get_path("g2")).unwrap();
    client.update_config(&fixture.config, Some(vec![fixture.get_source("g{generation}")])).unwrap();
    wait_until(|| {
        assert_eq!(client.checker().get_status(read_clock()).download_fault, None);
        is_suspected(&client, "7.test")
    });
}

#[test]
fn cancellation_skips_the_check_of_a_batch_with_the_same_id() {
    let fixture = Fixture::new(1);
    let (executor, random) = (Arc::new(InlineExecutor), Box::new(SeededRandom::new(0)));
    let (_node, checker) =
        ClientNode::new(&fixture.config, ClientOptions::default(), executor, random, read_clock()).unwrap();
    let [(batch_sender, batch_events), (sender, events)] = [(); 2].map(|()| mpsc::channel());
    CheckBatch::new(&checker, CallerId(0), &["batch.test"]).submit_check(&batch_sender);
    checker.submit_check(read_clock(), CallerId(0), 0, b"single.test", &sender);
    checker.cancel_check(read_clock(), CallerId(0), 0);
    let expected = CheckUpdate::Final(CheckResult::Refused {
        reason: Refusal::Cancelled,
        suspected: false,
        threat_type: None,
        verified_threat_type: None,
    });
    assert_eq!([batch_events, events].map(|events| Some(events.try_recv().ok()?.update)), [None, Some(expected)]);
}

/// Has nothing in memory, and calls its function before each read.
struct UncachedStorage<F>(Arc<dyn SnapshotStorage>, F);

impl<F: Fn() + Send + Sync> SnapshotStorage for UncachedStorage<F> {
    fn get_size(&self) -> std::io::Result<u64> {
        self.0.get_size()
    }
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        self.1();
        self.0.read_bytes(offset, buffer)
    }
    fn read_cached_bytes(&self, _: u64, _: &mut [u8]) -> std::io::Result<()> {
        Err(std::io::ErrorKind::WouldBlock.into())
    }
}

fn start_uncached_client(fixture: &Fixture, timeout: Duration, on_read: impl Fn() + Send + Sync + 'static) -> Client {
    let filter = fixture.download_filter(vec![fixture.get_source("files")]).unwrap();
    let storage = Arc::new(UncachedStorage(Arc::clone(filter.contents.filter.get_storage()), on_read));
    let contents = FilterContents::open(&filter.version, Snapshot { id: 0, storage }, &[]).unwrap().into();
    let (filter_sources, check_timeout) = (vec![fixture.get_source("missing")], Some(timeout));
    let options = ClientOptions { filter_sources, check_timeout, disable_links: true, ..ClientOptions::default() };
    let client = Client::start(&fixture.config, options).unwrap();
    client.checker().get_shared().set_first_filter(VersionedFilter { contents, ..filter });
    client
}

#[test]
fn uncached_reads_reuse_their_thread_which_ends_with_the_client() {
    let (fixture, (sender, threads)) = (Fixture::new(1), mpsc::channel());
    let client = start_uncached_client(&fixture, TIMEOUT, move || drop(sender.send(thread::current())));
    let reads = Arc::downgrade(&client.checker().get_shared().reads);
    for index in 0..100 {
        let result = client.check_url(CallerId(0), format!("{index}.test"));
        assert!(matches!(result, CheckResult::Refused { suspected: true, .. }), "index={index}: {result:?}");
    }
    let readers = threads.try_iter().filter(|thread| thread.name() == Some("blindlist-read"));
    assert_eq!(readers.map(|thread| thread.id()).collect::<std::collections::HashSet<_>>().len(), 1);
    drop(client);
    wait_until(|| reads.strong_count() == 0);
}

#[test]
fn stalled_read_blocks_no_caller_and_its_checks_can_be_cancelled_time_out_or_finish() {
    let (fixture, stall) = (Fixture::new(1), Arc::<std::sync::RwLock<()>>::default());
    let (read_lock, (sender, events)) = (Arc::clone(&stall), mpsc::channel());
    let client = start_uncached_client(&fixture, Duration::from_secs(3), move || drop(read_lock.read()));
    let submit_check = |id| client.checker().submit_check(read_clock(), CallerId(0), id, b"7.test", &sender);
    let receive_update = || events.recv_timeout(TIMEOUT).map(|event| (event.check_id, event.update)).unwrap();
    let create_refusal = |reason| {
        CheckUpdate::Final(CheckResult::Refused {
            reason,
            suspected: false,
            threat_type: None,
            verified_threat_type: None,
        })
    };

    let guard = stall.write().unwrap();
    (0..2).for_each(submit_check);
    client.checker().cancel_check(read_clock(), CallerId(0), 1);
    assert_eq!(receive_update(), (1, create_refusal(Refusal::Cancelled)));
    assert_eq!(receive_update(), (0, create_refusal(Refusal::Timeout)));
    submit_check(2);
    drop(guard);
    assert_eq!(receive_update(), (2, CheckUpdate::Suspected));
    assert!(matches!(receive_update(), (2, CheckUpdate::Final(CheckResult::Refused { suspected: true, .. }))));

    let _guard = stall.write().unwrap();
    submit_check(3);
    drop(client);
    assert_eq!(receive_update(), (3, create_refusal(Refusal::Stopped)));
}

#[test]
fn stored_clock_offset_counts_only_within_its_boot() {
    const START: u64 = 1_800_000_000;
    let (fixture, mut skew) = (Fixture::new(1), crate::prefilter::ClockSkew::default());
    let store = fixture.open_store();
    skew.estimate_age("mirror", START, Now { unix_seconds: START, ..Now::default() });
    store.save_clock_skew(&skew);
    let later = Now { unix_seconds: START + 7200, ..Now::default() };
    assert_eq!(store.load_clock_skew().unwrap().estimate_age("mirror", START + 1, later), 0);
    fs::write(store.path.join("clock.skew"), encode(&(Some(b"other boot".to_vec()), skew))).unwrap();
    assert_eq!(store.load_clock_skew().unwrap().estimate_age("mirror", START + 1, later), 7199);
}

#[test]
fn loader_starts_again_after_a_panic() {
    struct PanickingFetcher(AtomicBool, DiskFetcher);
    impl Fetcher for PanickingFetcher {
        fn start_fetch(&self, request: FetchRequest, response: FetchResponse) {
            assert!(self.0.swap(true, Ordering::Relaxed), "planted");
            self.1.start_fetch(request, response);
        }
    }
    let fixture = Fixture::new(1);
    let disk = Arc::new(FileDisk::open_unlocked(fixture.get_path("files")).unwrap());
    let options = ClientOptions {
        filter_sources: vec!["https://mirror.test".into()],
        fetcher: Some(Arc::new(PanickingFetcher(false.into(), DiskFetcher(disk)))),
        ..ClientOptions::default()
    };
    let client = Client::start(&fixture.config, options).unwrap();
    wait_until(|| is_suspected(&client, "7.test"));
}

#[test]
fn snapshot_continues_in_memory_when_a_write_fails() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "stored part").unwrap();
    let mut output =
        Box::new(FileOutput::File { file: File::open(&file).unwrap(), partial_path: None, final_path: None });
    output.read_exact(&mut [0; 7]).and_then(|()| output.write_all(b"and written")).unwrap();
    let mut contents = [0; 18];
    output.finish_snapshot(18).storage.read_bytes(0, &mut contents).unwrap();
    assert_eq!(&contents, b"stored and written");
}

#[test]
fn other_deployment_needs_a_new_client_which_replaces_the_stored_prefilter() {
    let (old, new) = (Fixture::new(1), Fixture::new(2));
    let client = old.start_client(old.get_path("state"), old.get_source("files"));
    let result = client.update_config(&new.config, Some(vec![new.get_source("missing")]));
    assert!(matches!(result, Err(StartError::NeedsNewClient)), "{result:?}");
    wait_until(|| is_suspected(&client, "7.test"));
    let old_directory = find_entry(&old.get_path("state"), "generation");
    drop(client);
    let client = new.start_client(old.get_path("state"), new.get_source("files"));
    wait_until(|| is_suspected(&client, "7.test"));
    assert!(!old_directory.exists());
}

#[test]
fn state_directory_of_release_0_2_0_opens() {
    let (fixture, root) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/state-0.2.0"), tempfile::tempdir().unwrap());
    let state = root.path().join("state");
    assert!(std::process::Command::new("cp").arg("-r").args([&fixture, &state]).status().unwrap().success());
    let config: ClientConfig = toml::from_slice(&fs::read(state.join("client.toml")).unwrap()).unwrap();
    let trust = Trust::new(&config.trust).unwrap();
    for _ in 0..2 {
        let store = StateDirectory::open(&state).open_store(&trust);
        let filter = store.load_filter(&trust).unwrap();
        // The second site is in the log, and not in the snapshot.
        let is_matched =
            |site| filter.contents.filter.find_match(&hash_expression(site)).unwrap() != FilterMatch::Absent;
        assert_eq!(["listed-3.example/", "added.example/", "unlisted.example/"].map(is_matched), [true, true, false]);
        assert_eq!((filter.version.manifest().deployment, store.save_filter(&filter)), (trust.deployment_id(), Ok(())));
    }
}
