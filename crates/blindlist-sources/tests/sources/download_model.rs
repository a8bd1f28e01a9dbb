//! Three hosts download one feed from an unreliable server, against the promises of `docs/publisher.md#downloads`.
//!
//! The source is a window of numbered hosts, which never return once it has withdrawn them. So no failed or partial
//! download, takeover or `feeds accept` may remove an entry of the window, relist a withdrawn one, or list a cut line.
//! A whole response to the leader makes the list equal to the source.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use blindlist_sources::{EditContext, FeedWatcher};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::harness::{Publisher, advance_file_clock, format_hosts};
use crate::takeover_model::{Term, start_watcher};

const HOST_COUNT: usize = 3;
const WINDOW_SIZE: usize = 40;

#[derive(Clone, Copy, Debug)]
enum Response {
    Whole,
    /// The whole body without a length.
    Unmarked,
    /// The same, up to this byte.
    Interrupted(Index),
    Failed,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    /// The source withdraws and adds this many entries.
    Revise(usize),
    /// The host starts its due download, and polls.
    Download(usize, Response),
    Poll(usize),
    /// `interval` and `removal_delay` pass.
    Wait,
    /// The wall clock is wrong by this many hours during a download.
    DownloadWithWrongClock(i64),
    Elect(usize),
    Restart(usize),
    /// Whether the server answers.
    Accept(usize, bool),
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let host = 0..HOST_COUNT;
    let response = prop_oneof![
        2 => Just(Response::Whole),
        1 => Just(Response::Unmarked),
        2 => any::<Index>().prop_map(Response::Interrupted),
        1 => Just(Response::Failed),
    ];
    prop_oneof![
        4 => (1..9usize).prop_map(Operation::Revise),
        10 => (host.clone(), response).prop_map(|(host, response)| Operation::Download(host, response)),
        2 => host.clone().prop_map(Operation::Poll),
        4 => Just(Operation::Wait),
        1 => (1..48i64).prop_map(Operation::DownloadWithWrongClock),
        3 => host.clone().prop_map(Operation::Elect),
        1 => host.clone().prop_map(Operation::Restart),
        2 => (host, any::<bool>()).prop_map(|(host, is_answered)| Operation::Accept(host, is_answered)),
    ]
}

struct System {
    list: Publisher,
    term: Term,
    /// Only the directory of each `Publisher` is used.
    hosts: Vec<(Publisher, FeedWatcher)>,
    listener: TcpListener,
    /// The first host of the source's window.
    start_index: usize,
    listed_indices: BTreeSet<usize>,
    /// Whether a response has been interrupted since the last whole one. Cuts that last for `removal_delay` apply.
    has_cut: bool,
}

impl System {
    fn start() -> Self {
        let (list, term) = (Publisher::with_capacity(1000), Arc::new(Mutex::new((0, Duration::ZERO))));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let start_host = |index| {
            let files = Publisher::with_capacity(1);
            files.write_file("feeds.toml", format!("[feed]\nurl = \"http://{}/\"\n", listener.local_addr().unwrap()));
            let watcher = start_watcher(&list, &term, index, &files, index as u64);
            (files, watcher)
        };
        let hosts = (0..HOST_COUNT).map(start_host).collect();
        let mut system =
            Self { list, term, hosts, listener, start_index: 0, listed_indices: BTreeSet::new(), has_cut: false };
        system.download_feed(0, Response::Whole);
        system
    }

    fn get_leader(&self) -> usize {
        self.term.lock().unwrap().0
    }

    fn format_source(&self) -> String {
        format_hosts("a", self.start_index..self.start_index + WINDOW_SIZE)
    }

    /// Answers each request until `is_finished`, and returns whether there was one.
    fn serve_requests(&self, response: Response, is_finished: impl Fn() -> bool) -> bool {
        let (body, tag, mut has_request) = (self.format_source(), format!("\"{}\"", self.start_index), false);
        while !is_finished() {
            let Ok((mut stream, _)) = self.listener.accept() else {
                thread::sleep(Duration::from_micros(200));
                continue;
            };
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let request: String = lines.take_while(|line| !line.is_empty()).collect();
            let head = format!("HTTP/1.1 200 OK\r\nETag: {tag}\r\n");
            let text = match response {
                Response::Failed => "HTTP/1.1 503 Busy\r\n\r\n".to_owned(),
                _ if request.contains(&tag) => "HTTP/1.1 304 Not Modified\r\n\r\n".to_owned(),
                Response::Whole => format!("{head}Content-Length: {}\r\n\r\n{body}", body.len()),
                Response::Unmarked => format!("{head}\r\n{body}"),
                Response::Interrupted(size) => format!("{head}\r\n{}", &body[..size.index(body.len())]),
            };
            stream.write_all(text.as_bytes()).unwrap();
            has_request = true;
        }
        has_request
    }

    /// Returns whether a download was due.
    fn download_feed(&mut self, host_index: usize, response: Response) -> bool {
        let is_cut = matches!(response, Response::Interrupted(_));
        let response = if is_cut && self.has_cut { Response::Failed } else { response };
        let (is_leader, downloads) = (self.get_leader() == host_index, self.hosts[host_index].1.start_downloads());
        let has_request = self.serve_requests(response, || downloads.iter().all(|download| download.is_finished()));
        self.has_cut |= has_request && is_cut;
        self.poll_host(host_index);
        if has_request && is_leader && matches!(response, Response::Whole) {
            self.list.expect_list(self.format_source());
            assert_eq!(self.hosts[host_index].1.get_report().feeds["feed"].fault, None);
            self.has_cut = false;
        }
        has_request
    }

    fn poll_host(&mut self, host_index: usize) {
        let leader_index = self.get_leader();
        self.hosts[host_index].1.poll_directory();
        self.check_list();
        if self.get_leader() != leader_index {
            self.poll_host(host_index);
        }
    }

    fn check_list(&mut self) {
        let indices = 0..self.start_index + WINDOW_SIZE;
        let listed: BTreeSet<_> = indices.filter(|index| self.list.is_listed(&format!("a-{index}.example/"))).collect();
        assert_eq!(listed.len(), self.list.list_records().len(), "a cut line is listed");
        let previous = std::mem::replace(&mut self.listed_indices, listed.clone());
        assert!(previous.range(self.start_index..).all(|index| listed.contains(index)), "an entry is lost");
        assert!(listed.first() >= previous.first(), "a withdrawn entry is listed again");
    }

    fn apply_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Revise(count) => self.start_index += count,
            Operation::Download(index, response) => drop(self.download_feed(index, response)),
            Operation::Poll(index) => self.poll_host(index),
            Operation::Wait => self.list.shift_clocks(Duration::from_hours(1)),
            Operation::DownloadWithWrongClock(hours) => {
                self.list.shift_wall_clock(hours * 3600);
                self.download_feed(self.get_leader(), Response::Whole);
                self.list.shift_wall_clock(-hours * 3600);
            }
            Operation::Elect(index) => {
                *self.term.lock().unwrap() = (index, advance_file_clock());
                self.poll_host(index);
            }
            Operation::Restart(index) => {
                self.hosts[index].1 = start_watcher(&self.list, &self.term, index, &self.hosts[index].0, index as u64);
                if index == self.get_leader() {
                    self.apply_operation(Operation::Elect(index));
                }
            }
            // A person may accept a cut.
            Operation::Accept(..) if self.has_cut => {}
            Operation::Accept(index, is_answered) => {
                thread::scope(|scope| {
                    let watcher = &self.hosts[index].1;
                    let command = scope.spawn(|| watcher.accept_feed("feed", EditContext::default()));
                    let response = if is_answered { Response::Whole } else { Response::Failed };
                    self.serve_requests(response, || command.is_finished());
                    let result = command.join().unwrap();
                    assert!(result.is_ok() || !is_answered, "{result:?}");
                });
                self.check_list();
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(100) })]

    #[test]
    fn list_follows_the_source_through_partial_downloads_takeovers_and_commands(operations in vec(generate_operation(), 1..50)) {
        let mut system = System::start();
        operations.into_iter().for_each(|operation| system.apply_operation(operation));
        system.apply_operation(Operation::Wait);
        prop_assert!(system.download_feed(system.get_leader(), Response::Whole), "no request follows the interval");
    }
}
