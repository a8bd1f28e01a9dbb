//! Feeds with a `url`, from a server on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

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
        let (publisher, listener) = (Publisher::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        publisher.write_file("feeds.toml", format!("[feed]\nurl = \"http://{address}/?token=secret\"\n{settings}\n"));
        Self { publisher, listener }
    }

    /// Answers the download that is due after an hour with `response`, and returns the request and the feed's fault.
    fn serve_response(&self, response: &str) -> (String, String) {
        self.publisher.advance_clock(Duration::from_hours(1));
        thread::scope(|scope| {
            let download = scope.spawn(|| self.publisher.watcher.download_feeds());
            let (mut stream, _) = self.listener.accept().unwrap();
            let request = BufReader::new(&stream)
                .lines()
                .map(Result::unwrap)
                .take_while(|line| !line.is_empty())
                .collect::<String>();
            stream.write_all(response.as_bytes()).unwrap();
            drop(stream);
            download.join().unwrap();
            (request.to_lowercase(), self.publisher.get_fault("feed"))
        })
    }
}

#[test]
fn whole_download_applies_at_once_and_the_next_request_is_conditional_and_waits_for_the_interval() {
    let fixture = Fixture::new("");
    let headers = "ETag: \"1\"\r\nLast-Modified: Tue, 14 Nov 2023 22:13:20 GMT\r\n";
    assert_eq!(fixture.serve_response(&format_response(headers, &format_hosts("a", 0..50))).1, "ok");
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
    fixture.publisher.watcher.download_feeds();
    fixture.listener.set_nonblocking(true).unwrap();
    assert!(fixture.listener.accept().is_err());
}

#[test]
fn failed_partial_or_old_download_changes_nothing() {
    let fixture = Fixture::new("max_download_bytes = 2000");
    let (first, next) = (format_hosts("a", 0..50), format_hosts("b", 0..50));
    fixture.serve_response(&format_response("", &first));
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
    fixture.serve_response(&format_response("", &format_hosts("a", 0..50)));
    let address = fixture.listener.local_addr().unwrap();
    fixture.publisher.write_file("feeds.toml", format!("[feed]\nurl = \"http://{address}/other\"\n"));
    for (day, prefix, expected) in [("Tue, 14", "b", "ok"), ("Mon, 13", "c", "outdated")] {
        let headers = format!("Last-Modified: {day} Nov 2023 22:13:20 GMT\r\n");
        let (_, fault) = fixture.serve_response(&format_response(&headers, &format_hosts(prefix, 0..50)));
        assert!(fault.starts_with(expected), "{fault}");
        fixture.publisher.expect_list(format_hosts("b", 0..50));
    }
}

#[test]
fn successor_ignores_its_download_of_an_earlier_term_until_the_server_confirms_it() {
    let (mut fixture, [first, second]) = (Fixture::new(""), ["a", "b"].map(|prefix| format_hosts(prefix, 0..50)));
    fixture.serve_response(&format_response("Last-Modified: Tue, 14 Nov 2023 22:13:20 GMT\r\n", &first));
    fixture.publisher.elect_standby();
    // The source returns to a backup with its time, which needs `feeds accept`.
    fixture.serve_response(&format_response("Last-Modified: Mon, 13 Nov 2023 22:13:20 GMT\r\n", &second));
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
    fixture.serve_response(&format_response("", &format_hosts("a", 0..50)));
    *fixture.publisher.writer.2.lock().unwrap() = None;
    let number = fixture.publisher.get_version().number;
    fixture.serve_response("HTTP/1.1 304 Not Modified\r\n\r\n");
    assert_eq!(fixture.publisher.get_version().number, number);
    fixture.serve_response(&format_response("", &format_hosts("a", 0..51)));
    assert_eq!(fixture.publisher.get_version().number, number + 1, "expected the write that takes over");
}

#[test]
fn silent_server_is_a_fault_after_the_timeout() {
    let fixture = Fixture::new("timeout = \"100ms\"");
    fixture.publisher.watcher.download_feeds();
    assert!(fixture.publisher.get_fault("feed").contains("timeout"), "{}", fixture.publisher.get_fault("feed"));
}
