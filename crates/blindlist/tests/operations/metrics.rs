//! The management endpoints, the canary, and their independence from real load.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use blindlist_deploy::site::DeploymentDirectory;

use crate::harness::{Fixture, run_command, wait_until};
use crate::load::run_under_load;
use crate::rehearsal::Rehearsal;

const MANUAL: &str = include_str!("../../../../docs/metrics.md");
const ALERT_RULES: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const PHASE_DURATION: Duration = Duration::from_secs(2);
const ROUND_COUNT: usize = 3;

/// The value of each series, by its name and labels.
type Samples = BTreeMap<String, f64>;

/// Returns the status code and the body.
fn fetch_path(address: SocketAddr, path: &str) -> (u16, String) {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let mut response = agent.get(format!("http://{address}{path}")).call().unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

fn fetch_metrics(address: SocketAddr) -> String {
    let (status, text) = fetch_path(address, "/metrics");
    assert_eq!(status, 200);
    text
}

fn parse_samples(text: &str) -> Samples {
    let lines = text.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
    lines.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect()
}

/// Returns the only series of `name` whose labels contain `label`.
fn fetch_value(address: SocketAddr, name: &str, label: &str) -> f64 {
    let mut samples = parse_samples(&fetch_metrics(address));
    samples.retain(|series, _| series.starts_with(&format!("blindlist_{name}{{")) && series.contains(label));
    assert_eq!(samples.len(), 1, "{name} {label}: {samples:?}");
    samples.pop_first().unwrap().1
}

fn list_server_addresses(rehearsal: &Rehearsal) -> BTreeMap<String, SocketAddr> {
    let plans = ["publisher/g1", "a/g1", "b/g1"]
        .map(|site| DeploymentDirectory::new(&rehearsal.get_path(site)).read_plan().unwrap());
    let nodes = plans.iter().flat_map(|plan| plan.iter_nodes().map(move |(node, _)| (plan, node)));
    nodes.map(|(plan, node)| (node.to_string(), plan.get_management_address(node))).collect()
}

/// Returns the metric names in `text`, with a histogram's series under the histogram's name.
fn find_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names = words.filter(|word| word.starts_with("blindlist_"));
    names
        .map(|name| ["_bucket", "_count", "_sum"].iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(name))
        .collect()
}

#[test]
fn every_role_exports_the_documented_metrics_and_they_follow_faults() {
    let rehearsal = Rehearsal::start("");
    // The second listed URL is not listed, so the canary must find wrong results for it.
    rehearsal.start_agent(2, "[canary]\nlisted = [\"listed-1.example\", \"missing.example\"]\nunlisted = [\"unlisted.example\"]\ninterval_ms = 100");
    let (servers, canary) = (list_server_addresses(&rehearsal), rehearsal.get_agent_address(2));
    let count_checks = |kind: &str, result| fetch_value(canary, &format!("canary_{kind}_checks_total"), result);
    wait_until("the canary has results", || {
        [("listed", "correct"), ("listed", "wrong"), ("unlisted", "correct")]
            .iter()
            .all(|(kind, result)| count_checks(kind, result) > 2.0)
    });
    assert_eq!(count_checks("unlisted", "wrong"), 0.0);

    let texts: Vec<_> = servers.values().copied().chain([canary]).map(fetch_metrics).collect();
    let series: String = texts.iter().flat_map(|text| parse_samples(text).into_keys()).collect();
    assert_eq!(find_metric_names(&series), find_metric_names(MANUAL));
    assert!(find_metric_names(ALERT_RULES).is_subset(&find_metric_names(&series)));
    if let Some(promtool) = std::env::var_os("PROMTOOL") {
        texts.iter().for_each(|text| lint_metrics(&promtool, text));
    }

    let frontend = servers["a-frontend-0"];
    assert!(fetch_value(frontend, "freshness_lease_remaining_seconds", "") > 420.0);
    assert!((0.0..300.0).contains(&fetch_value(frontend, "list_age_seconds", "")));
    assert!(fetch_value(frontend, "deadline_margin_ratio_sum", "") > 0.0);
    assert!(fetch_value(frontend, "deadline_margin_ratio_bucket", "+Inf") > 0.0);
    wait_until("the frontend has a spare shard", || fetch_value(frontend, "spare_shards", "") == 1.0);
    wait_until("the frontend is healthy", || fetch_path(frontend, "/health").0 == 200);

    let count_late_slots = || fetch_value(frontend, "deadline_margin_ratio_bucket", "le=\"0.2\"");
    let (late_count, refusal_count) = (count_late_slots(), count_checks("listed", "refused"));
    rehearsal.run_script("stop_nodes a a-worker-0 a-worker-1").expect_exit_code(0);
    wait_until("the frontend lacks a shard", || fetch_value(frontend, "spare_shards", "") == -1.0);
    assert_eq!(fetch_path(frontend, "/health"), (503, "not ready: too few workers are usable\n".to_owned()));
    wait_until("refusals have a reason", || fetch_value(frontend, "slot_refusals_total", "too_few_workers") > 100.0);
    wait_until("slots have no margin", || count_late_slots() > late_count + 100.0);
    // Its cache holds the listed URL, so this shows that the canary bypasses it.
    wait_until("the canary is refused", || count_checks("listed", "refused") > refusal_count + 4.0);

    rehearsal.run_script("rm -r hosts/a-0/data/g1/a-worker-0; start_nodes a a-worker-0").expect_exit_code(0);
    wait_until("the frontend is healthy again", || fetch_path(frontend, "/health").0 == 200);
    assert_eq!(fetch_value(servers["a-worker-0"], "lane_backlog_bytes", ""), 0.0);
}

fn lint_metrics(promtool: &std::ffi::OsStr, text: &str) {
    // promtool reads the classic text format, in which the metadata of a counter has the suffix too.
    let counters: Vec<_> =
        text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter")).collect();
    let text = counters
        .iter()
        .fold(text.to_owned(), |text, name| text.replace(&format!(" {name} "), &format!(" {name}_total ")));
    let mut command = Command::new(promtool);
    command.args(["check", "metrics"]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    run_command(&mut command, text.as_bytes()).expect_exit_code(0);
}

/// Returns the change per second of each series of each server, and of the size of its log.
fn measure_rates(rehearsal: &Rehearsal) -> Samples {
    let addresses = list_server_addresses(rehearsal);
    let log_paths: Vec<_> = rehearsal.read_files("run/g1/*.log").into_keys().collect();
    assert_eq!(log_paths.len(), addresses.len());
    // Each server's samples have their own time, since reading all of them takes a while.
    let take_samples = || -> BTreeMap<String, (f64, Instant)> {
        let metrics = addresses.values().map(|&address| parse_samples(&fetch_metrics(address)));
        let get_size = |path: &String| (path.clone(), rehearsal.get_path(path).metadata().unwrap().len() as f64);
        let samples = metrics.chain([log_paths.iter().map(get_size).collect()]).flatten();
        samples.map(|(series, value)| (series, (value, Instant::now()))).collect()
    };
    let first = take_samples();
    std::thread::sleep(PHASE_DURATION);
    let compute_rate = |(series, (value, time)): (String, (f64, Instant))| {
        let (first_value, first_time) = first[&series];
        (series, (value - first_value) / (time - first_time).as_secs_f64())
    };
    take_samples().into_iter().map(compute_rate).collect()
}

/// The simulator compares the servers' reports exactly. This test covers the real processes around them.
#[test]
fn server_metrics_and_logs_are_the_same_for_an_idle_and_a_busy_client() {
    let rehearsal = Rehearsal::start("");
    let (mut idle, mut busy, mut check_rate) = (Vec::new(), Vec::new(), 0.0_f64);
    for _ in 0..ROUND_COUNT {
        idle.push(measure_rates(&rehearsal));
        let start = Instant::now();
        let check_count = run_under_load(&rehearsal, "user", false, || busy.push(measure_rates(&rehearsal)));
        check_rate = check_rate.max(check_count as f64 / start.elapsed().as_secs_f64());
    }
    assert!(idle.iter().chain(&busy).all(|rates| rates.keys().eq(idle[0].keys())));

    // Real load would move a series in every round. A scheduling delay moves it in some, and in either phase.
    let compute_tolerance = |rate: f64| 0.1 * rate.abs() + 0.2 * check_rate;
    // The margin's buckets time the CPUs, which these servers share with the client and with this test.
    for series in idle[0].keys().filter(|series| !series.contains("_bucket{")) {
        let [idle, busy] = [&idle, &busy].map(|rounds| rounds.iter().map(|rates| rates[series]).collect::<Vec<_>>());
        let is_always_above = |upper: &[f64], lower: &[f64]| {
            let get_limit = |rate: f64| if series.ends_with(".log") { rate } else { rate + compute_tolerance(rate) };
            upper.iter().all(|&high| lower.iter().all(|&low| high > get_limit(low)))
        };
        assert!(
            !is_always_above(&idle, &busy) && !is_always_above(&busy, &idle),
            "{series}: {idle:?} idle, {busy:?} busy"
        );
    }
    let slot_rate = idle[0][r#"blindlist_answered_slots_total{node="a-frontend-0",role="frontend"}"#];
    assert!(compute_tolerance(slot_rate) < check_rate, "the tolerance would hide a count of real lookups");
}

#[test]
fn status_of_a_local_cluster_follows_a_dead_worker() {
    let fixture = Fixture::start_cluster("--synthetic 100");
    fixture.run("status --wait 60").expect_exit_code(0);
    fixture.run("status --wait 60 a-worker-0 a-worker-3 a-store-0 b-store-0").expect_exit_code(0);
    fixture.run("cluster down a-worker-1").expect_exit_code(0);
    fixture.run("status").expect_exit_code(1);
    fixture.run("status a-worker-0").expect_exit_code(1);
    fixture.run("status --wait 60 a-worker-3 b-worker-0").expect_exit_code(0);
    assert!(fixture.open_cluster().get_status().nodes.iter().all(|node| node.management_address.ip().is_loopback()));
}

#[test]
fn node_with_an_expired_delegation_is_not_ready_and_may_stop_only_after_a_renewal() {
    let rehearsal = Rehearsal::start("");
    let address = list_server_addresses(&rehearsal)["a-worker-0"];
    let install_delegation = |validity: &str, next_command: &str| {
        let script = format!(
            "blindlist init delegate --dir a/g1 --root-key a/offline/root.toml {validity} a-worker-0
             blindlist init push --dir a/g1 a-worker-0; {next_command}"
        );
        rehearsal.run_script(&script).expect_exit_code(0);
    };
    rehearsal.run_script("stop_nodes a a-worker-0").expect_exit_code(0);
    install_delegation("--not-after $(($(date +%s) + 10))", "start_nodes a a-worker-0");
    let expected = "not ready: the delegation has expired\n";
    let count_log_lines = || rehearsal.read_files("a-worker-0.log").pop_first().unwrap().1.matches(expected).count();
    wait_until("the worker logs the expiry", || count_log_lines() > 0);
    assert_eq!(fetch_path(address, "/health"), (503, expected.to_owned()));
    let output = rehearsal.run_script("blindlist status --dir a/g1 --wait 2 a-worker-0").expect_exit_code(1).stdout;
    assert!(output.contains("the delegation has expired") && output.contains("cannot start again"), "{output}");
    assert_eq!(count_log_lines(), 1);

    install_delegation("", "blindlist status --dir a/g1 a-worker-0");
    assert_eq!(fetch_path(address, "/health"), (503, "not ready: the renewed delegation needs a reload\n".to_owned()));
    let script = "reload_nodes a a-worker-0; blindlist status --dir a/g1 --wait 60";
    rehearsal.run_script(script).expect_exit_code(0);
}
