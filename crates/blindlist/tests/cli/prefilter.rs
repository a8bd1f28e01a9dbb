//! The agent with a prefilter.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener};

use blindlist_api::ProcessName;
use blindlist_api::local_socket::connect_socket;
use blindlist_url::hash_expression;
use serde_json::Value;

use crate::harness::{Fixture, TIMEOUT, wait_until};

#[test]
fn api_reports_suspected_first_and_the_filter_follows_updates() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let mut stream = connect_socket(&fixture.open_cluster().get_api_socket(ProcessName::Agent)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(b"{\"id\":5,\"url\":\"listed-3.example\",\"caller\":\"tab\"}\nGET / HTTP/1.1\n").unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let events: Vec<Value> =
        BufReader::new(stream).lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert_eq!(
        events.iter().map(|event| &event["event"]).collect::<Vec<_>>(),
        ["hello", "suspected", "result", "error"]
    );
    assert!(events[1]["id"] == 5 && events[2]["id"] == 5 && events[2]["status"] == "listed", "{events:?}");

    fixture.write_file("update.txt", "added.example\n");
    fixture.run_json("publish --update update.txt");
    assert_eq!(fixture.check_urls("added.example listed-3.example example.org"), ["listed", "listed", "not_listed"]);
}

#[test]
fn allow_exempts_a_site_from_present_and_later_prefix_collisions() {
    let mut hosts_by_prefix = HashMap::new();
    let mut collisions = (0..)
        .map(|index| format!("host-{index}.example/"))
        .filter_map(|host| Some((hosts_by_prefix.insert(hash_expression(&host)[..4].to_vec(), host.clone())?, host)));
    let [(site, listed), (other_site, listed_later)] = [(); 2].map(|()| collisions.next().unwrap());
    let fixture = Fixture::new();
    fixture.write_file("list.txt", format!("{listed}\n"));
    fixture.run("cluster up --list list.txt --prefilter --set generation.prefilter_bits=32").expect_exit_code(0);
    let is_suspected = |url: &str| {
        let mut stream = connect_socket(&fixture.open_cluster().get_api_socket(ProcessName::Agent)).unwrap();
        writeln!(stream, r#"{{"id":1,"url":"{url}"}}"#).and_then(|()| stream.shutdown(Shutdown::Write)).unwrap();
        std::io::read_to_string(stream).unwrap().contains(r#""event":"suspected""#)
    };
    assert!(is_suspected(&site));

    let outcome = fixture.run(&format!("allow {site} {other_site}")).expect_exit_code(0);
    assert!(outcome.stderr.contains(&format!("{site} was not listed")), "{outcome:?}");
    fixture.write_file("update.txt", format!("{listed_later}\n"));
    fixture.run_json("publish --update update.txt");
    wait_until("the prefilter has the update", || is_suspected(&listed_later));
    assert_eq!([site, other_site, listed].map(|url| is_suspected(&url)), [false, false, true]);
}

#[test]
fn agent_without_a_fresh_version_refuses_with_the_match_and_the_age_of_its_filter() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let cluster = fixture.open_cluster();
    for name in ["agent", "a-frontend-0", "a-frontend-1"] {
        cluster.kill_process(name.parse::<ProcessName>().unwrap()).unwrap();
    }
    fixture.run("cluster start agent").expect_exit_code(0);
    wait_until("the agent has loaded its prefilter", || {
        let report = cluster.get_process_status(ProcessName::Agent).unwrap().report;
        report.is_some_and(|report| serde_json::json!(report.details)["filter_version"].is_u64())
    });
    let reports = fixture.run("check --json listed-3.example example.org").expect_exit_code(3).parse_lines();
    assert_eq!(reports.iter().map(|report| report["suspected"] == true).collect::<Vec<_>>(), [true, false]);
    for report in reports {
        let reason = report["reason"].as_str().unwrap();
        assert!(reason.starts_with("no_fresh_version: ") && reason.ends_with(" s old"), "{report}");
    }
}

#[test]
fn agent_loads_the_filter_over_http() {
    let fixture = Fixture::new();
    fixture.run("cluster generate --synthetic 100 --prefilter").expect_exit_code(0);
    let cluster = fixture.open_cluster();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config_path = cluster.get_config_path(ProcessName::Agent);
    let source = format!("http://{}/", listener.local_addr().unwrap());
    std::fs::write(&config_path, std::fs::read_to_string(&config_path).unwrap().replace("../../filters", &source))
        .unwrap();
    let filter_directory = cluster.get_filter_directory();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let header: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let body = std::fs::read(filter_directory.join(header[0].split(['/', ' ']).nth(2).unwrap()));
            let status = if body.is_ok() { "200 OK" } else { "404 Not Found" };
            let _ =
                write!(stream, "HTTP/1.0 {status}\r\n\r\n").and_then(|()| stream.write_all(&body.unwrap_or_default()));
        }
    });
    let mut command = fixture.create_command("cluster up");
    crate::harness::run_command(command.env("NO_PROXY", "127.0.0.1"), b"").expect_exit_code(0);
    let address = cluster.get_process_status(ProcessName::Agent).unwrap().management_address;
    let report = blindlist_api::management::fetch_status::<serde_json::Value>(address).unwrap();
    assert_eq!(report.details.process["filter_version"], report.health.version.unwrap());
    assert!(report.details.process.get("queued_lookups").is_none(), "the management endpoint must not show activity");
}
