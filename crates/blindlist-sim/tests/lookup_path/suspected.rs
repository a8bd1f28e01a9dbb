//! A match in the prefilter is suspected at once, whatever the prefilter's age, the queue or the operators do.

use std::sync::Arc;
use std::time::Duration;

use blindlist_client::{CallerId, Refusal};
use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::Crash;
use blindlist_runtime::{Disk, Time};

use crate::cluster::{Cluster, HOSTS_PER_VERSION, SECOND, SLOT_KINDS, create_fleet_spec, create_spec};
use crate::mirror::{TestMirror, write_version};
use crate::start_fleet;

const LISTED_HOST: u64 = 5;
const UNLISTED_HOST: u64 = 1000;

/// Checks a listed and an unlisted host, and returns the prefilter's age in their refusals.
fn expect_refusals_without_fresh_version(cluster: &mut Cluster) -> Duration {
    cluster.submit_check(0, LISTED_HOST);
    cluster.submit_check(0, UNLISTED_HOST);
    let (immediate, later) = (cluster.collect_results(Duration::ZERO), cluster.collect_results(3 * SECOND));
    assert_eq!((immediate.suspected_count, later.suspected_count), (1, 0));
    assert_eq!(immediate.suspected_refusal_count + later.suspected_refusal_count, 1);
    let refusals = [immediate.refusals, later.refusals].concat();
    let [reason @ Refusal::NoFreshVersion { filter_age: Some(age) }, Refusal::NoFreshVersion { .. }] = refusals[..]
    else {
        panic!("{refusals:?}");
    };
    assert!(reason.to_string().starts_with("no_fresh_version: "), "{reason}");
    assert!(reason.to_string().ends_with(&format!("the prefilter is {} s old", age.as_secs())), "{reason}");
    age
}

fn stop_vouching(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.world.crash_host(cluster.get_host(Operator::B, Role::Store, index), Crash::Kill);
    }
}

#[test]
fn listed_url_stays_suspected_when_one_operator_stops_vouching() {
    let mut cluster = start_fleet(1, 8);
    stop_vouching(&mut cluster);
    while cluster.get_client_status(0).version.is_some() {
        cluster.world.run_for(SECOND / 10);
    }
    let first_age = expect_refusals_without_fresh_version(&mut cluster);
    cluster.world.run_for(1000 * SECOND);
    let second_age = expect_refusals_without_fresh_version(&mut cluster);
    assert!((999..=1004).contains(&(second_age - first_age).as_secs()), "{first_age:?}, {second_age:?}");
}

#[test]
fn queued_check_is_refused_within_three_seconds_of_the_expiry() {
    let mut cluster = start_fleet(1, 30);
    // The frontends keep responding, since silence would end the check earlier.
    stop_vouching(&mut cluster);
    cluster.list_hosts(Operator::B, Role::Worker).into_iter().for_each(|host| cluster.world.suspend_host(host));
    cluster.world.run_for(500 * SECOND);
    cluster.submit_check(0, LISTED_HOST);
    while cluster.get_client_status(0).version.is_some() {
        assert_eq!(cluster.collect_results(Duration::ZERO).refusals, []);
        cluster.world.run_for(SECOND / 10);
    }
    let results = cluster.collect_results(3 * SECOND - SECOND / 10);
    assert!(matches!(results.refusals[..], [Refusal::NoFreshVersion { filter_age: Some(_) }]), "{results:?}");
    assert_eq!(results.suspected_refusal_count, 1);
}

#[test]
fn client_that_never_connects_suspects_from_its_snapshot() {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 30_000, 1, 1), 31);
    stop_vouching(&mut cluster);
    cluster.world.run_for(601 * SECOND);
    cluster.add_clients(1);
    cluster.install_snapshot(0);
    expect_refusals_without_fresh_version(&mut cluster);
}

#[test]
fn retired_prefilter_suspects_but_proves_nothing() {
    for kind in SLOT_KINDS {
        let mut cluster = Cluster::start(&create_fleet_spec(kind, 1000, 1), 32);
        cluster.add_clients(1);
        cluster.install_snapshot(0);
        cluster.wait_until_ready(1, 10 * SECOND);
        cluster.world.suspend_host(cluster.clients[0].0);
        for _ in 0..8 {
            cluster.publish_version();
            cluster.world.run_for(100 * SECOND);
        }
        cluster.world.resume_host(cluster.clients[0].0);
        cluster.wait_until_ready(1, 10 * SECOND);
        let status = cluster.get_client_status(0);
        assert_eq!((status.version, status.filter_version), (Some(9), Some(1)));
        cluster.submit_check(0, LISTED_HOST);
        // Listed since version 2.
        cluster.submit_check(0, 25);
        let immediate = cluster.collect_results(Duration::ZERO);
        assert_eq!((immediate.suspected_count, immediate.answer_count), (1, 0));
        let results = cluster.collect_results(5 * SECOND);
        assert_eq!((results.answer_count, results.newest_version), (2, 9));
    }
}

#[test]
fn prefilter_answers_while_every_caller_slot_is_taken() {
    let mut cluster = start_fleet(1, 33);
    (0..64).for_each(|caller| cluster.submit_check_as(CallerId(caller), 0, LISTED_HOST));
    assert_eq!(cluster.collect_results(Duration::ZERO).refusals, [Refusal::QueueFull; 55]);
    cluster.submit_check_as(CallerId(64), 0, UNLISTED_HOST);
    cluster.submit_check_as(CallerId(65), 0, LISTED_HOST);
    let results = cluster.collect_results(Duration::ZERO);
    assert_eq!((results.answer_count, results.suspected_count, results.suspected_refusal_count), (1, 1, 1));
    assert_eq!(results.refusals, [Refusal::QueueFull]);
    let accepted = cluster.collect_results(300 * SECOND);
    assert_eq!((accepted.answer_count, accepted.refusals), (9, Vec::new()));
}

#[test]
fn later_callers_take_turns_but_make_no_accepted_check_time_out() {
    let mut cluster = start_fleet(1, 34);
    cluster.world.run_for(35 * SECOND);
    (0..5).for_each(|host_number| cluster.submit_check(0, host_number));
    let mut answer_count = 0;
    for tick_index in 0..20 {
        [1, 2].into_iter().for_each(|caller| cluster.submit_check_as(CallerId(caller), 0, tick_index));
        let results = cluster.collect_results(30 * SECOND);
        assert!(results.refusals.iter().all(|&reason| reason == Refusal::QueueFull), "{results:?}");
        answer_count += results.answer_count;
    }
    assert!(answer_count >= 19, "answer_count={answer_count}");
}

/// Returns the mirror's requests in each second of an outage of operator A's frontends, with a version every five minutes.
///
/// Of the mirrors `hosts`, the one named `stale` keeps serving the pointer of the version `last_stale_number`.
fn follow_mirror_in_outage(seed: u64, check_count: u64, hosts: &[&str], last_stale_number: usize) -> Vec<usize> {
    let (mut cluster, mirror) = (start_fleet(1, seed), Arc::<TestMirror>::default());
    let (mut loader, mut writer) = (mirror.create_loader(hosts, seed), mirror.create_writer(&cluster.deployment));
    let (host, checker) = cluster.clients[0].clone();
    write_version(&mut writer, &cluster.history.borrow().versions[0]);
    let (mut wake_time, mut request_counts) = (Time(0), Vec::new());
    for second in 0..1560 {
        if second == 50 {
            assert_eq!(mirror.count_requests(""), 0);
            let frontends = cluster.list_hosts(Operator::A, Role::Frontend);
            frontends.into_iter().for_each(|host| cluster.world.crash_host(host, Crash::Kill));
        }
        if second % 300 == 59 {
            if cluster.history.borrow().versions.len() == last_stale_number {
                let pointer = mirror.disk.read_file("filter.pointer").unwrap();
                mirror.set_fault(move |request, response| {
                    if request.url == "https://stale.test/filter.pointer" {
                        response.contents.clone_from(&pointer);
                    }
                });
            }
            cluster.history.borrow_mut().issue_time = cluster.world.read_clock(host).unix_seconds;
            cluster.publish_version();
            write_version(&mut writer, cluster.history.borrow().versions.last().unwrap());
        }
        if second % 300 == 59 && second > 600 {
            // The version that was saved one freshness bound ago has added this host.
            cluster.collect_results(Duration::ZERO);
            cluster.submit_check_as(CallerId(1), 0, (second / 300 - 1) * HOSTS_PER_VERSION);
            let results = cluster.collect_results(Duration::ZERO);
            assert_eq!((results.suspected_count, results.answer_count), (1, 0), "seed={seed} second={second}");
        }
        (0..check_count).for_each(|index| cluster.submit_check(0, UNLISTED_HOST + index));
        cluster.world.run_for(SECOND);
        let now = cluster.world.read_clock(host);
        // The links wake the loader's thread for the directories, and a check may wake it too.
        if now.time >= wake_time || check_count > 0 {
            wake_time = loader.update_filter(&checker, || now);
        }
        request_counts.push(mirror.count_requests("filter.pointer"));
    }
    assert!(
        request_counts.last() <= Some(&(11 * hosts.len())) && mirror.count_requests("snapshot") == 0,
        "{request_counts:?}"
    );
    request_counts
}

#[test]
fn entry_that_is_saved_while_one_operators_frontends_are_away_is_suspected_within_the_freshness_bound() {
    (35..38).for_each(|seed| drop(follow_mirror_in_outage(seed, 0, &["a"], 0)));
}

#[test]
fn stale_mirror_delays_no_entry_while_one_operators_frontends_are_away() {
    follow_mirror_in_outage(40, 0, &["stale", "a"], 2);
    follow_mirror_in_outage(41, 0, &["a", "stale"], 1);
}

#[test]
fn checks_move_no_request_to_the_mirror_while_one_operators_frontends_are_away() {
    let [few, many] = [1, 3].map(|check_count| follow_mirror_in_outage(38, check_count, &["stale", "a"], 2));
    assert_eq!(few, many);
}
