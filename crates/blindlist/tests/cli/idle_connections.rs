//! Idle and slow connections to management ports and local sockets.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use blindlist_api::ProcessName;
use blindlist_api::local_socket::connect_socket;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::harness::Fixture;

/// Above the usual limit of 1,024 descriptors.
const TCP_CONNECTION_COUNT: usize = 1_050;
/// Below the publisher's read timeout, for which a blocked request would wait.
const MAX_DURATION: Duration = Duration::from_secs(50);

#[test]
fn idle_and_slow_connections_exhaust_no_descriptors_and_block_no_command() {
    let fixture = Fixture::start_cluster("--synthetic 10 --max-records 20000");
    let cluster = fixture.open_cluster();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let start_time = Instant::now();
    let stores = Vec::from_iter(
        cluster.get_status().nodes.into_iter().filter(|node| node.name.to_string().starts_with("a-store")).take(2),
    );
    let mut tcp_streams = Vec::new();
    for store in &stores {
        for index in 0..TCP_CONNECTION_COUNT {
            let stream = tcp_streams.push_mut(TcpStream::connect(store.management_address).unwrap());
            // Nothing, half a request, or a request whose response is never read. The store may have closed already.
            let request = ["", "GET /status HTTP/1.1\r\nHo", "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"];
            let _ = stream.write_all(request[index % 3].as_bytes());
        }
    }
    let publisher_socket = cluster.get_api_socket(cluster.find_publisher());
    let sockets = [publisher_socket.clone(), cluster.get_api_socket(ProcessName::Agent)];
    let mut unix_streams = Vec::from_iter((0..600).map(|index| connect_socket(&sockets[index % 2]).unwrap()));
    for _ in 0..4 {
        // The start of a large request.
        unix_streams.push_mut(connect_socket(&publisher_socket).unwrap()).write_all(&[b' '; 1 << 20]).unwrap();
    }

    let lines = String::from_iter((0..10_000).map(|index| format!("http://host-{index}.example/\n")));
    fixture.write_file("large.txt", lines);
    fixture.run("publish large.txt").expect_exit_code(0);
    assert_eq!(fixture.check_urls("http://unlisted.example/"), ["not_listed"]);
    let nodes = cluster.get_status().nodes;
    for store in &stores {
        assert!(nodes.iter().any(|node| node.name == store.name && node.report.is_some()), "{nodes:?}");
        let descriptor_count = std::fs::read_dir(format!("/proc/{}/fd", store.pid.unwrap())).unwrap().count();
        assert!(descriptor_count < 256, "descriptor_count={descriptor_count}");
    }
    assert!(start_time.elapsed() < MAX_DURATION, "elapsed={:?}", start_time.elapsed());
}
