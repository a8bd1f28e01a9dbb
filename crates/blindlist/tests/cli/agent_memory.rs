//! Long URLs and unread results cost the agent a bounded amount of memory.

use std::io::{BufReader, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use blindlist_api::ProcessName;
use blindlist_api::agent_api::{CheckStream, Event, MAX_PENDING_BYTES};
use blindlist_api::local_socket::{connect_socket, read_message};
use blindlist_client::CheckStatus;
use blindlist_deploy::config::AgentFile;
use serde_json::json;

use crate::harness::{Fixture, wait_until};

const URL_SIZE: usize = 2_000_000;

/// Sends up to `max_count` requests and reads nothing. Returns the number that the agent took before it stopped reading.
fn send_requests(mut stream: &UnixStream, url: &str, max_count: usize) -> usize {
    stream.set_write_timeout(Some(Duration::from_secs(2))).unwrap();
    // The URL precedes the ID, which the agent must find in a request that it discards.
    let line = format!("{{\"url\":{},\"id\":7}}\n", json!(url));
    (0..max_count).take_while(|_| stream.write_all(line.as_bytes()).is_ok()).count()
}

fn read_peak_memory(fixture: &Fixture) -> usize {
    let status = fixture.run_json("cluster status --json");
    let agent = status["nodes"].as_array().unwrap().iter().find(|node| node["role"] == "agent").unwrap();
    let text = std::fs::read_to_string(format!("/proc/{}/status", agent["pid"])).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    value.trim().parse::<usize>().unwrap() << 10
}

#[test]
fn unread_results_are_bounded_per_connection_and_overall() {
    let fixture = Fixture::start_cluster("--synthetic 1 --prefilter");
    let socket = AgentFile::read(&fixture.open_cluster().get_config_path(ProcessName::Agent)).unwrap().api_socket;
    let url = format!("http://a.test/#{}", "x".repeat(URL_SIZE));
    let check_urls = |urls: &[&str]| CheckStream::from_urls(&socket, urls.iter().copied()).collect::<Vec<_>>();

    let first_stream = connect_socket(&socket).unwrap();
    assert!(send_requests(&first_stream, &url, 1024) <= MAX_PENDING_BYTES.div_ceil(URL_SIZE));
    let mut streams = vec![first_stream];
    for _ in 0..127 {
        streams.push(connect_socket(&socket).unwrap());
        assert_eq!(send_requests(streams.last().unwrap(), &url, 8), 8);
    }
    let peak_size = read_peak_memory(&fixture);
    println!("peak resident set: {} MiB", peak_size >> 20);
    assert!(peak_size < 192 << 20, "peak_size={peak_size}");

    let mut reader = BufReader::new(streams.last().unwrap());
    let [_hello, result] = [(); 2].map(|()| read_message(&mut reader).unwrap().unwrap());
    assert!(
        matches!(result, Event::Result { id: 7, report, .. } if report.code == Some(blindlist_client::RefusalCode::QueueFull))
    );
    assert_eq!(check_urls(&["listed-0.example"])[0].status, CheckStatus::Listed);

    drop(streams);
    wait_until("closed connections release their memory", || {
        check_urls(&[url.as_str(); 40])
            .iter()
            .all(|report| report.status == CheckStatus::NotListed && report.url == url)
    });
}
