//! Feeds with a `url`, from a server on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread::JoinHandle;
use std::time::Duration;

use blindlist_sources::EditContext;
use flate2::write::GzEncoder;
use serde_json::{Value, json};

use crate::harness::{Publisher, format_hosts};

struct Fixture {
    publisher: Publisher,
    listener: TcpListener,
}

fn format_response(headers: &str, body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len())
}

impl Fixture {
    fn new(settings: &str) -> Self {
        let fixture = Self { publisher: Publisher::new(), listener: TcpListener::bind("127.0.0.1:0").unwrap() };
        fixture.write_settings(settings);
        fixture
    }

    /// Answers the download that is due after an hour with `response`, and returns the request and the feed's fault.
    fn serve_response(&self, response: impl AsRef<[u8]>) -> (String, String) {
        self.serve_response_after(Duration::from_hours(1), response)
    }

    fn serve_response_after(&self, delay: Duration, response: impl AsRef<[u8]>) -> (String, String) {
        self.publisher.advance_clock(delay);
        let downloads = self.publisher.watcher.start_downloads();
        assert_eq!(downloads.len(), 1, "expected one due download after {delay:?}");
        let request = answer_request(&self.listener, response.as_ref());
        self.finish_downloads(downloads);
        (request, self.publisher.get_fault("feed"))
    }

    fn finish_downloads(&self, downloads: Vec<JoinHandle<()>>) {
        downloads.into_iter().for_each(|download| download.join().unwrap());
        self.publisher.watcher.poll_directory();
    }

    fn write_settings(&self, settings: &str) {
        let address = self.listener.local_addr().unwrap();
        let text = format!("[feed]\nurl = \"http://{address}/?token=secret\"\n{settings}\n");
        self.publisher.write_file("feeds.toml", text);
    }
}

/// Returns the request in lowercase.
fn answer_request(listener: &TcpListener, response: &[u8]) -> String {
    let (mut stream, _) = listener.accept().unwrap();
    let lines = BufReader::new(&stream).lines().map(Result::unwrap);
    let request: String = lines.take_while(|line| !line.is_empty()).collect();
    stream.write_all(response).unwrap();
    request.to_lowercase()
}

#[test]
fn whole_download_applies_at_once_and_the_next_request_is_conditional_and_waits_for_the_interval() {
    let fixture = Fixture::new("");
    let headers = "ETag: \"1\"\r\nLast-Modified: Tue, 14 Nov 2023 22:13:20 GMT\r\n";
    assert_eq!(fixture.serve_response(format_response(headers, &format_hosts("a", 0..50))).1, "ok");
    assert_eq!(fixture.publisher.watcher.get_report().feeds["feed"].modification_time, Some(1_700_000_000));
    let (request, fault) = fixture.serve_response("HTTP/1.1 304 Not Modified\r\n\r\n");
    assert!(request.contains("if-none-match: \"1\"") && request.contains("if-modified-since: tue, 14"), "{request}");
    assert_eq!(fault, "ok");
    fixture.publisher.expect_list(format_hosts("a", 0..50));

    let body = format_hosts("b", 0..50) + "last.example";
    let chunked =
        format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
    assert_eq!(fixture.serve_response(&chunked).1, "ok");
    fixture.publisher.expect_list(body);
    assert!(!fixture.publisher.get_version().metadata.encode().windows(6).any(|window| window == b"secret"));
    fixture.finish_downloads(fixture.publisher.watcher.start_downloads());
    fixture.listener.set_nonblocking(true).unwrap();
    assert!(fixture.listener.accept().is_err());
}

#[test]
fn failed_partial_or_old_download_changes_nothing() {
    let fixture = Fixture::new("max_download_bytes = 2000");
    let (first, next) = (format_hosts("a", 0..50), format_hosts("b", 0..50));
    fixture.serve_response(format_response("", &first));
    for (response, expected) in [
        (format_response("", &next).replace("b-49.example\n", ""), "unreachable"),
        (format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{next}\r\n", next.len()), "unreachable"),
        (format_response("", &next).replace("200 OK", "503 Busy"), "unreachable"),
        (format_response("", &next).replace("200 OK", "206 Partial"), "unreachable"),
        (format_response("", &format_hosts("b", 0..200)), "exceeds max_download_bytes"),
        (String::new(), "unreachable"),
        (format_response("", "<html></html>"), "refused"),
        (format_response("Last-Modified: Tue, 14 Nov 2023 22:13:20 GMT\r\n", &next), "outdated"),
        (format!("HTTP/1.0 200 OK\r\n\r\n{}", format_hosts("a", 0..42)), "incomplete"),
    ] {
        let (_, fault) = fixture.serve_response(&response);
        assert!(fault.contains(expected), "{response:.60}: {fault}");
        fixture.publisher.expect_list(&first);
    }
}

#[test]
fn response_of_http_1_0_is_not_whole_although_it_names_chunks() {
    let fixture = Fixture::new("");
    let response = "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\na.example\nhttps://docs.example";
    assert_ne!(fixture.serve_response(response).1, "ok");
    assert!(!fixture.publisher.is_listed("docs.example/"));
}

#[test]
fn first_download_from_another_url_applies_although_it_is_older() {
    let fixture = Fixture::new("");
    fixture.serve_response(format_response("", &format_hosts("a", 0..50)));
    let address = fixture.listener.local_addr().unwrap();
    fixture.publisher.write_file("feeds.toml", format!("[feed]\nurl = \"http://{address}/other\"\n"));
    for (day, prefix, expected) in [("Tue, 14", "b", "ok"), ("Mon, 13", "c", "outdated")] {
        let headers = format!("Last-Modified: {day} Nov 2023 22:13:20 GMT\r\n");
        let (_, fault) = fixture.serve_response(format_response(&headers, &format_hosts(prefix, 0..50)));
        assert!(fault.starts_with(expected), "{fault}");
        fixture.publisher.expect_list(format_hosts("b", 0..50));
    }
}

#[test]
fn successor_ignores_its_download_of_an_earlier_term_until_the_server_confirms_it() {
    let (mut fixture, [first, second]) = (Fixture::new(""), ["a", "b"].map(|prefix| format_hosts(prefix, 0..50)));
    fixture.serve_response(format_response("Last-Modified: Tue, 14 Nov 2023 22:13:20 GMT\r\n", &first));
    fixture.publisher.elect_standby();
    // The source returns to a backup with its time, which needs `feeds accept`.
    fixture.serve_response(format_response("Last-Modified: Mon, 13 Nov 2023 22:13:20 GMT\r\n", &second));
    fixture.publisher.accept_feed("feed");
    fixture.publisher.elect_standby();
    assert!(fixture.publisher.get_fault("feed").starts_with("outdated"), "{}", fixture.publisher.get_fault("feed"));
    fixture.publisher.expect_list(&second);
    assert_eq!(fixture.serve_response("HTTP/1.1 304 Not Modified\r\n\r\n").1.split(':').next(), Some("incomplete"));
    assert!(fixture.publisher.is_listed("a-0.example/"));
}

#[test]
fn last_importer_downloads_as_a_standby_and_takes_over_for_a_new_file() {
    let fixture = Fixture::new("");
    fixture.serve_response(format_response("", &format_hosts("a", 0..50)));
    *fixture.publisher.writer.2.lock().unwrap() = None;
    let number = fixture.publisher.get_version().number;
    fixture.serve_response("HTTP/1.1 304 Not Modified\r\n\r\n");
    assert_eq!(fixture.publisher.get_version().number, number);
    fixture.serve_response(format_response("", &format_hosts("a", 0..51)));
    assert_eq!(fixture.publisher.get_version().number, number + 1, "expected the write that takes over");
}

#[test]
fn silent_server_is_a_fault_after_the_timeout() {
    let fixture = Fixture::new("timeout = \"100ms\"");
    fixture.finish_downloads(fixture.publisher.watcher.start_downloads());
    assert!(fixture.publisher.get_fault("feed").contains("timeout"), "{}", fixture.publisher.get_fault("feed"));
}

#[test]
fn response_without_a_marked_end_keeps_no_validator_and_only_another_one_ends_its_delay() {
    let fixture = Fixture::new("interval = \"24h\"");
    let format_unmarked = |body: &str| format!("HTTP/1.1 200 OK\r\nETag: \"1\"\r\n\r\n{body}");
    let whole = format_hosts("a", 0..97) + "shared.example/kit\n" + &format_hosts("b", 0..2);
    fixture.serve_response(format_response("", &whole));
    for cut in [&whole[..whole.find("kit").unwrap()], &whole[..whole.find("b-1").unwrap()]] {
        assert_ne!(fixture.serve_response_after(Duration::from_hours(24), format_unmarked(cut)).1, "ok");
        // The server fails for longer than `removal_delay`.
        for _ in 0..2 {
            let (request, _) = fixture.serve_response("");
            assert!(!request.contains("if-none-match"), "{request}");
            fixture.publisher.expect_list(&whole);
        }
        // Two equal responses start the interval.
        for _ in 0..2 {
            assert_eq!(fixture.serve_response_after(Duration::ZERO, format_unmarked(&whole)).1, "ok");
        }
        assert!(fixture.publisher.watcher.start_downloads().is_empty());
    }
    // The removals of a feed whose every response differs apply too.
    for (step, delay) in [24, 1].into_iter().enumerate() {
        let body = format!("# step {step}\n{}", format_hosts("a", 0..90));
        fixture.serve_response_after(Duration::from_hours(delay), format_unmarked(&body));
    }
    fixture.publisher.expect_list(format_hosts("a", 0..90));
}

#[test]
fn whole_response_that_states_that_it_is_partial_removes_nothing() {
    let format_page = |indices: std::ops::Range<usize>, has_more_pages: bool| {
        let format_indicator =
            |index| json!({"type": "indicator", "pattern": format!("[domain-name:value = 'a-{index}.example']")});
        let page = json!({"more": has_more_pages, "objects": Value::from_iter(indices.map(format_indicator))});
        format_response("", &page.to_string())
    };
    let fixture = Fixture::new("");
    let (request, _) = fixture.serve_response(format_page(0..100, false));
    assert!(request.contains("application/taxii+json;version=2.1"), "{request}");
    for _ in 0..3 {
        let (_, fault) = fixture.serve_response(format_page(30..130, true));
        assert!(fault.starts_with("truncated"), "{fault}");
        fixture.publisher.expect_list(format_hosts("a", 0..130));
    }
    assert_eq!(fixture.serve_response(format_page(10..130, false)).1, "ok");
    fixture.publisher.expect_list(format_hosts("a", 10..130));

    let format_export = |count| String::from_iter((1..=count).map(|index| format!("192.0.2.{index}\n")));
    let fixture = Fixture::new("");
    fixture.serve_response(format_response("", &format!("# DstIP\n{}# END 100 entries\n", format_export(100))));
    let (_, fault) = fixture.serve_response(format_response("", &format!("# DstIP\n{}", format_export(90))));
    assert!(fault.starts_with("truncated"), "{fault}");
    fixture.publisher.expect_list(format_export(100));
}

#[test]
fn encoded_response_with_a_length_is_whole() {
    let (fixture, text) = (Fixture::new(""), format_hosts("a", 0..90) + "last.example");
    fixture.serve_response(format_response("", &format_hosts("a", 0..100)));
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    let body = encoder.finish().unwrap();
    let head = format!("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: {}\r\n\r\n", body.len());
    assert_eq!(fixture.serve_response([head.as_bytes(), &body].concat()).1, "ok");
    fixture.publisher.expect_list(text);
}

#[test]
fn lower_interval_applies_at_the_next_poll() {
    let fixture = Fixture::new("interval = \"24h\"");
    fixture.serve_response(format_response("", "a.example\n"));
    fixture.write_settings("interval = \"10m\"");
    fixture.serve_response_after(Duration::from_mins(10), format_response("", "b.example\n"));
    fixture.publisher.expect_list("b.example\n");
}

#[test]
fn silent_server_delays_no_other_download_and_gets_one_request_at_a_time() {
    let (fixture, silent_listener) = (Fixture::new(""), TcpListener::bind("127.0.0.1:0").unwrap());
    fixture.write_settings(&format!("[silent]\nurl = \"http://{}/\"", silent_listener.local_addr().unwrap()));
    let mut downloads = fixture.publisher.watcher.start_downloads();
    answer_request(&fixture.listener, format_response("", "a.example\n").as_bytes());
    while !downloads.iter().any(JoinHandle::is_finished) {
        std::thread::sleep(Duration::from_millis(1));
    }
    fixture.serve_response(format_response("", "b.example\n"));
    fixture.publisher.expect_list("b.example\n");
    answer_request(&silent_listener, format_response("", "c.example\n").as_bytes());
    fixture.finish_downloads(std::mem::take(&mut downloads));
    fixture.publisher.expect_list("b.example\nc.example\n");
}

#[test]
fn no_mistake_in_the_settings_replicates_a_token() {
    for (settings, expected) in [
        ("[feed.recent]\nurl = 'https://feed.example/?token=secret'", "unknown field `recent`"),
        ("headers = { Auth-Key = 'secret' }", "unknown field `headers`"),
        ("[file]\nURL = 'https://feed.example/?token=secret'", "unknown field `URL`"),
        ("[file]\nurl = ['https://feed.example/?token=secret']", "url: invalid type"),
        ("['https://feed.example/?token=secret']", "named by a URL"),
    ] {
        let fixture = Fixture::new(settings);
        fixture.publisher.write_file("file", "a.example\n");
        fixture.publisher.watcher.poll_directory();
        let faults = Vec::from_iter(fixture.publisher.watcher.get_report().describe_faults());
        assert!(faults.iter().any(|fault| fault.contains(expected)), "{settings}: {faults:?}");
        let state = fixture.publisher.get_version().metadata.encode();
        assert!(!state.windows(6).any(|window| window == b"secret"), "{settings}");
    }
}

#[test]
fn accept_applies_no_download_of_an_earlier_term_unless_the_server_confirms_it() {
    let (mut fixture, [first, second, third]) =
        (Fixture::new(""), [0..100, 10..130, 90..130].map(|indices| format_hosts("a", indices)));
    fixture.serve_response(format_response("", &first));
    fixture.publisher.elect_standby();
    fixture.serve_response(format_response("", &second));
    fixture.publisher.elect_standby();
    let accept_feed = |response: String| {
        std::thread::scope(|scope| {
            let listener = fixture.listener.try_clone().unwrap();
            let result = scope.spawn(|| fixture.publisher.watcher.accept_feed("feed", EditContext::default()));
            std::thread::spawn(move || answer_request(&listener, response.as_bytes()));
            result.join().unwrap()
        })
    };
    let failure = accept_feed("HTTP/1.1 503 Busy\r\n\r\n".into()).unwrap_err().to_string();
    assert!(failure.contains("may be older") && failure.contains("503"), "{failure}");
    fixture.publisher.expect_list(&second);
    accept_feed(format_response("", &third)).unwrap();
    fixture.publisher.expect_list(&third);
}

#[test]
fn step_of_the_wall_clock_moves_no_download() {
    let fixture = Fixture::new("");
    fixture.publisher.shift_wall_clock(86_400);
    fixture.serve_response(format_response("", "a.example\n"));
    fixture.publisher.shift_wall_clock(-86_400);
    fixture.serve_response(format_response("", "b.example\n"));
    fixture.publisher.expect_list("b.example\n");
    fixture.publisher.shift_wall_clock(86_400);
    assert!(fixture.publisher.watcher.start_downloads().is_empty());
}
