//! The state directory and the downloads of the client library, against a real cluster.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use blindlist_api::ProcessName;
use blindlist_client::{CallerId, CheckResult, Client, ClientConfig, ClientOptions, Refusal, read_clock};
use blindlist_deploy::config::read_toml;
use blindlist_protocol::{Delegated, FilterPointer, SNAPSHOT_CHUNK_COUNT};

use crate::harness::{Fixture, wait_until};

const CLUSTER_OPTIONS: &str = "--synthetic 20000 --prefilter --clients 16 --slots-per-tick 512";

/// Changes a state directory.
type Damage<'a> = &'a dyn Fn(&Path);

fn start_client(fixture: &Fixture, state_directory: &Path, filter_sources: &[String]) -> Client {
    let config: ClientConfig = read_toml(&fixture.cluster_directory.join("public/client.toml")).unwrap();
    let missing_source = fixture.root.path().join("missing").display().to_string();
    let (state_directory, filter_sources) =
        (Some(state_directory.into()), [filter_sources, &[missing_source]].concat());
    Client::start(&config, ClientOptions { state_directory, filter_sources, ..ClientOptions::default() }).unwrap()
}

fn get_filter_source(fixture: &Fixture) -> String {
    fixture.open_cluster().get_filter_directory().display().to_string()
}

fn wait_for_filter(client: &Client, number: u64) {
    wait_until("the prefilter is current", || {
        let status = client.checker().get_status(read_clock());
        status.version == Some(number) && status.filter_version == status.version
    });
}

/// Returns the one file of the one generation in `state_directory` that has `extension`.
#[track_caller]
fn find_file(state_directory: &Path, extension: &str) -> PathBuf {
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let files = list_entries(state_directory).flat_map(|path| list_entries(&path).collect::<Vec<_>>());
    let files: Vec<_> = files.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect();
    assert_eq!(files.len(), 1, "{files:?}");
    files[0].clone()
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn copy_directory(source: &Path, destination: &Path) {
    assert!(std::process::Command::new("cp").arg("-r").args([source, destination]).status().unwrap().success());
}

/// Returns the state directory of a client that has followed one update, and the version of that update.
fn create_state(fixture: &Fixture) -> (PathBuf, u64) {
    let directory = fixture.root.path().join("state");
    let client = start_client(fixture, &directory, &[get_filter_source(fixture)]);
    wait_for_filter(&client, 2);
    let number = publish_site(fixture, "first.example");
    wait_for_filter(&client, number);
    (directory, number)
}

fn publish_site(fixture: &Fixture, site: &str) -> u64 {
    fixture.write_file("update.txt", format!("{site}\n"));
    fixture.run_json("publish --update update.txt")["version"].as_u64().unwrap()
}

#[track_caller]
fn assert_right_answers(client: &Client, listed_sites: &[&str], case: &str) {
    for site in listed_sites {
        let result = client.check_url(CallerId(0), site);
        assert!(matches!(result, CheckResult::Listed { .. }), "{case}: {site}: {result:?}");
    }
    let result = client.check_url(CallerId(0), "unlisted.example");
    assert!(matches!(result, CheckResult::NotListed { .. }), "{case}: {result:?}");
}

#[test]
fn damaged_old_or_foreign_state_is_repaired_without_a_wrong_answer() {
    let foreign = Fixture::start_cluster("--synthetic 100 --prefilter --clients 16 --slots-per-tick 512");
    let (foreign_state, _) = create_state(&foreign);
    foreign.run("cluster down").expect_exit_code(0);
    let fixture = Fixture::start_cluster(CLUSTER_OPTIONS);
    let (old_state, _) = create_state(&fixture);
    let number = publish_site(&fixture, "second.example");
    let replace_with_foreign = |state: &Path| {
        let generation_directory = find_file(state, "log").parent().unwrap().to_owned();
        fs::remove_dir_all(&generation_directory).unwrap();
        copy_directory(find_file(&foreign_state, "log").parent().unwrap(), &generation_directory);
    };
    let cases: [(&str, Damage); 9] = [
        ("old", &|_| ()),
        ("zeroed block", &|state| edit_file(&find_file(state, "snapshot"), |bytes| bytes[2000..30_000].fill(0))),
        ("cut snapshot", &|state| edit_file(&find_file(state, "snapshot"), |bytes| bytes.truncate(5000))),
        ("empty snapshot", &|state| edit_file(&find_file(state, "snapshot"), Vec::clear)),
        ("no snapshot", &|state| fs::remove_file(find_file(state, "snapshot")).unwrap()),
        ("cut log", &|state| edit_file(&find_file(state, "log"), |bytes| bytes.truncate(bytes.len() - 3))),
        ("directory as log", &|state| {
            let path = find_file(state, "log");
            fs::remove_file(&path).and_then(|()| fs::create_dir(path)).unwrap();
        }),
        ("foreign files", &replace_with_foreign),
        ("foreign generation", &|state| {
            fs::remove_dir_all(state).unwrap();
            copy_directory(&foreign_state, state);
        }),
    ];
    for (case, damage) in cases {
        let state = fixture.root.path().join(case);
        copy_directory(&old_state, &state);
        damage(&state);
        fs::write(state.join("notes.txt"), "not the library's").unwrap();
        // The second run has no source, so it shows that the first has repaired the directory.
        for sources in [&[get_filter_source(&fixture)][..], &[]] {
            let client = start_client(&fixture, &state, sources);
            let early = client.check_url(CallerId(1), "second.example");
            assert!(!matches!(early, CheckResult::NotListed { version } if version >= number), "{case}: {early:?}");
            wait_for_filter(&client, number);
            assert_right_answers(&client, &["listed-3.example", "first.example", "second.example"], case);
        }
        assert!(find_file(&state, "snapshot").is_file() && state.join("notes.txt").exists(), "{case}");
    }
}

#[test]
fn snapshot_that_is_damaged_while_in_use_is_replaced_by_the_next_version_and_not_by_a_check() {
    let fixture = Fixture::start_cluster(CLUSTER_OPTIONS);
    let (state, number) = create_state(&fixture);
    let client = start_client(&fixture, &state, &[get_filter_source(&fixture)]);
    wait_for_filter(&client, number);
    let path = find_file(&state, "snapshot");
    let zeros = vec![0; fs::metadata(&path).unwrap().len() as usize];
    fs::OpenOptions::new().write(true).open(&path).unwrap().write_all(&zeros).unwrap();
    assert_right_answers(&client, &["listed-3.example", "first.example"], "damaged");
    assert_eq!(client.checker().get_status(read_clock()).filter_version, Some(number));
    assert_eq!(find_file(&state, "snapshot"), path);
    let number = publish_site(&fixture, "second.example");
    wait_until("the snapshot is replaced", || !path.exists());
    wait_for_filter(&client, number);
    assert_right_answers(&client, &["listed-4.example"], "replaced");
}

#[test]
fn snapshot_that_is_damaged_while_in_use_is_replaced_without_a_check_or_a_version() {
    let fixture = Fixture::start_cluster(CLUSTER_OPTIONS);
    let (state, number) = create_state(&fixture);
    let client = start_client(&fixture, &state, &[get_filter_source(&fixture)]);
    wait_for_filter(&client, number);
    let path = find_file(&state, "snapshot");
    edit_file(&path, |bytes| bytes.fill(0));
    wait_until("the snapshot is replaced", || !path.exists());
    wait_for_filter(&client, number);
    assert_right_answers(&client, &["listed-4.example", "first.example"], "replaced");
}

#[test]
fn restart_without_a_network_suspects_listed_urls_and_proves_nothing() {
    let fixture = Fixture::start_cluster(CLUSTER_OPTIONS);
    let (state, _) = create_state(&fixture);
    let agent_state = fixture.open_cluster().get_data_directory(ProcessName::Agent);
    fixture.run("cluster down").expect_exit_code(0);
    for (directory, site) in [(&state, "first.example"), (&agent_state, "listed-3.example")] {
        let client = start_client(&fixture, directory, &[]);
        for (site, is_listed) in [(site, true), ("unlisted.example", false)] {
            let result = client.check_url(CallerId(0), site);
            let CheckResult::Refused { reason: Refusal::NoFreshVersion { filter_age: Some(_) }, suspected, .. } =
                result
            else {
                panic!("{site}: {result:?}");
            };
            assert_eq!(suspected, is_listed, "{site}");
        }
    }
}

#[test]
fn interrupted_snapshot_download_resumes_after_a_restart() {
    let fixture = Fixture::start_cluster(CLUSTER_OPTIONS);
    let directory = fixture.open_cluster().get_filter_directory();
    let (pointer, _) = Delegated::decode_file(&fs::read(directory.join(FilterPointer::NAME)).unwrap()).unwrap();
    let size = pointer.get_unverified().snapshots.last().unwrap().file.size as usize;
    let chunk_size = size.div_ceil(SNAPSHOT_CHUNK_COUNT as usize);
    let expected_offset = size * 2 / 5 / chunk_size * chunk_size;
    let (listener, (sender, offsets)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let sources = [format!("http://{}", listener.local_addr().unwrap())];
    // Every response ends after two fifths of the file.
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let header: Vec<_> = lines.take_while(|line| !line.is_empty()).map(|line| line.to_lowercase()).collect();
            let offset =
                header.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-')?.0.parse().ok());
            let Some(request_line) = header.first() else { continue };
            let contents = fs::read(directory.join(request_line.split(['/', ' ']).nth(2).unwrap())).unwrap();
            let (status, body) = match offset {
                Some(offset) => (206, &contents[offset..]),
                None => (200, &contents[..]),
            };
            let _ =
                write!(stream, "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len())
                    .and_then(|()| stream.write_all(&body[..body.len().min(size * 2 / 5)]));
            offset.map(|offset| sender.send(offset));
        }
    });
    let state = fixture.root.path().join("state");
    let client = start_client(&fixture, &state, &sources);
    assert_eq!(offsets.recv_timeout(crate::harness::TIMEOUT), Ok(expected_offset));
    drop(client);
    let client = start_client(&fixture, &state, &sources);
    wait_for_filter(&client, 2);
    assert!(offsets.try_iter().all(|offset| offset >= expected_offset));
    assert_right_answers(&client, &["listed-3.example"], "resumed");
}
