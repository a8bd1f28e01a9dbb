//! How long a `fleet` client with an idle queue waits for the decision and for the whole record of a listed URL.

use std::sync::mpsc;
use std::time::Duration;

use blindlist_client::{CallerId, CheckResult, CheckUpdate};
use blindlist_protocol::{DeploymentSpec, Operator, Profile, Role};
use blindlist_runtime::simulation::{Crash, NetworkConditions};
use blindlist_runtime::{Random, SeededRandom, Time};
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;

use crate::cluster::{Cluster, SECOND};

/// The listed expressions of a host, from the most specific.
const PATHS: [&str; 3] = ["/kit/login/", "/kit/", "/"];
const HOST_COUNT: u64 = 100;

#[derive(Clone, Copy, Debug)]
struct Conditions {
    stripe_count: u8,
    tick_seconds: u32,
    frontends_per_client: u8,
    detail_size: usize,
    match_count: usize,
    loss_probability: f64,
    has_dead_frontend: bool,
    /// The clients have no mirror, so their lanes must keep up with this interval.
    version_seconds: u64,
}

const STRIPED: Conditions = Conditions {
    stripe_count: 4,
    tick_seconds: 30,
    frontends_per_client: 2,
    detail_size: 200,
    match_count: 1,
    loss_probability: 0.0,
    has_dead_frontend: false,
    version_seconds: 300,
};

/// The waits are sorted.
#[derive(Default)]
struct Waits {
    decisions: Vec<Duration>,
    records: Vec<Duration>,
    /// The answers that lack a less specific match.
    partial_count: usize,
    refusal_count: usize,
    on_time_fraction: f64,
}

fn create_detail(host: u64, size: usize) -> String {
    let mut random = SeededRandom::new(host);
    (0..size).map(|_| char::from(b'0' + random.next_below(64) as u8)).collect()
}

fn start_cluster(conditions: Conditions, client_count: u32) -> Cluster {
    let tick_ms = conditions.tick_seconds * 1000;
    let mut spec = DeploymentSpec::with_load(Profile::Fleet, 2000, tick_ms, client_count, client_count).unwrap();
    spec.generation.frontends_per_client = conditions.frontends_per_client;
    spec.set_stripe_count(Profile::Fleet, conditions.stripe_count).unwrap();
    let settings = &mut spec.settings;
    (settings.control_interval_ms, settings.worker_lane_bytes, settings.datagram_size) = (500, 100_000, 30_000);
    let mut cluster = Cluster::start(&spec, 1);
    let paths = &PATHS[..conditions.match_count];
    let changes = (0..HOST_COUNT).flat_map(|host| paths.iter().map(move |path| (host, path))).map(|(host, path)| {
        let (hash, detail) =
            (hash_expression(&format!("listed{host}.test{path}")), create_detail(host, conditions.detail_size));
        Change::Upsert(Record::new(hash, ThreatType::Phishing, &detail).unwrap())
    });
    cluster.history.borrow_mut().publish(&cluster.deployment, changes.collect());
    cluster.world.run_for(30 * SECOND);
    cluster.add_clients(client_count as usize);
    (0..client_count as usize).for_each(|index| cluster.install_snapshot(index));
    cluster.world.run_for(3 * conditions.tick_seconds * SECOND);
    let delay = Duration::from_millis(30)..=Duration::from_millis(40);
    let network = NetworkConditions { delay, loss_probability: conditions.loss_probability, ..Default::default() };
    cluster.clients.iter().for_each(|client| cluster.world.set_host_conditions(client.0, network.clone()));
    if conditions.has_dead_frontend {
        cluster.world.crash_host(cluster.get_host(Operator::A, Role::Frontend, 0), Crash::Kill);
    }
    cluster
}

/// Lets each client check a URL whenever it has been idle for a random time, and compares every answer with the list.
fn measure_waits(conditions: Conditions, client_count: u32, seconds: u64) -> Waits {
    let (mut cluster, mut random) = (start_cluster(conditions, client_count), SeededRandom::new(2));
    let count_slots =
        |cluster: &Cluster| [cluster.sum_slot_counters(|slots| slots.on_time), crate::count_failed_slots(cluster)];
    let (slots_before, (sender, events), mut waits) = (count_slots(&cluster), mpsc::channel(), Waits::default());
    // For each client, the start of its check, the host, and whether it has a decision.
    let mut checks: Vec<Option<(Time, u64, bool)>> = vec![None; client_count as usize];
    for second in (0..).take_while(|&second| second < 2 * seconds) {
        if second >= seconds && checks.iter().all(Option::is_none) {
            break;
        }
        if second % conditions.version_seconds == 0 {
            cluster.publish_version();
        }
        for (index, (check, (client, checker))) in checks.iter_mut().zip(&cluster.clients).enumerate() {
            if check.is_none() && second < seconds && random.next_below(60) == 0 {
                let (now, host) = (cluster.world.read_clock(*client), random.next_below(HOST_COUNT));
                let url = format!("http://listed{host}.test{}", PATHS[0]);
                checker.submit_check(now, CallerId(0), index as u64, url.as_bytes(), &sender);
                *check = Some((now.time, host, false));
            }
        }
        cluster.world.run_for(SECOND);
        for event in events.try_iter() {
            let check = &mut checks[event.check_id as usize];
            let (start_time, host, is_decided) = check.as_mut().unwrap();
            let wait = event.time - *start_time;
            match event.update {
                CheckUpdate::Suspected => {}
                CheckUpdate::FirstMatch { .. } => {
                    *is_decided = true;
                    waits.decisions.push(wait);
                }
                CheckUpdate::Final(CheckResult::Listed { matches, .. }) => {
                    let expected = create_detail(*host, conditions.detail_size);
                    assert!(!matches.is_empty() && matches.iter().all(|found| found.detail == expected), "{matches:?}");
                    waits.decisions.extend((!*is_decided).then_some(wait));
                    waits.records.push(wait);
                    waits.partial_count += usize::from(matches.len() < conditions.match_count);
                    *check = None;
                }
                CheckUpdate::Final(result) => {
                    assert!(matches!(result, CheckResult::Refused { suspected: true, .. }), "{result:?}");
                    waits.refusal_count += 1;
                    *check = None;
                }
            }
        }
    }
    assert!(checks.iter().all(Option::is_none), "a check has no result");
    let [on_time_count, failed_count] = [0, 1].map(|index| (count_slots(&cluster)[index] - slots_before[index]) as f64);
    waits.on_time_fraction = on_time_count / (on_time_count + failed_count);
    waits.decisions.sort_unstable();
    waits.records.sort_unstable();
    waits
}

#[test]
fn one_match_is_decided_in_one_tick_and_whole_in_seven_despite_new_versions() {
    for (frontends_per_client, detail_size, tick_count) in [(2, 50, 1), (2, 100, 3), (2, 200, 7), (1, 200, 7)] {
        let conditions = Conditions { frontends_per_client, detail_size, ..STRIPED };
        let waits = measure_waits(conditions, 20, 700);
        assert!(waits.records.len() > 50 && waits.refusal_count == 0, "{conditions:?}");
        let longest = [&waits.decisions, &waits.records].map(|waits| *waits.last().unwrap());
        assert!(
            longest[0] <= 33 * SECOND && longest[1] <= (30 * tick_count + 3) * SECOND,
            "{conditions:?} {longest:?}"
        );
    }
}

#[test]
#[ignore = "a measurement, for docs/scaling.md"]
fn measure_waits_of_each_layout() {
    let whole = Conditions { stripe_count: 1, ..STRIPED };
    for conditions in [
        whole,
        Conditions { tick_seconds: 60, ..whole },
        Conditions { match_count: 3, ..whole },
        Conditions { loss_probability: 0.01, ..whole },
        Conditions { detail_size: 50, ..STRIPED },
        Conditions { detail_size: 100, ..STRIPED },
        STRIPED,
        Conditions { version_seconds: 180, ..STRIPED },
        Conditions { match_count: 2, ..STRIPED },
        Conditions { match_count: 3, ..STRIPED },
        Conditions { loss_probability: 0.01, ..STRIPED },
        Conditions { loss_probability: 0.03, ..STRIPED },
        Conditions { has_dead_frontend: true, ..STRIPED },
        Conditions { frontends_per_client: 1, loss_probability: 0.01, ..STRIPED },
    ] {
        let waits = measure_waits(conditions, 400, 3900);
        let get_percentiles = |waits: &[Duration]| [50, 99].map(|percent| waits[waits.len() * percent / 100].as_secs());
        println!(
            "{conditions:?}\n  median and p99 seconds: decision {:?}, record {:?}; {} answers, {} partial, {} refusals; \
             {:.3}% of the slots on time",
            get_percentiles(&waits.decisions),
            get_percentiles(&waits.records),
            waits.records.len(),
            waits.partial_count,
            waits.refusal_count,
            100.0 * waits.on_time_fraction,
        );
    }
}
