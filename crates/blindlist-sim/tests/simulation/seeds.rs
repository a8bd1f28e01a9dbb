//! Seeded topologies, workloads and fault schedules.

use std::ops::ControlFlow;
use std::sync::Mutex;

use blindlist_sim::{Schedule, draw_seed_plan, run_seed, run_seed_in_first_profile, run_seeds};

const SEED_COUNT: u64 = 240;
/// `Restores` takes half of the seeds of `Replication`, which gets this many later ones instead.
const EXTRA_REPLICATION_SEED_COUNT: usize = 34;

fn list_seeds() -> impl Iterator<Item = u64> {
    let replication_seeds = (SEED_COUNT..).filter(|&seed| draw_seed_plan(seed).schedule == Schedule::Replication);
    (0..SEED_COUNT).chain(replication_seeds.take(EXTRA_REPLICATION_SEED_COUNT))
}

#[test]
fn every_seed_keeps_every_promise() {
    let failures = Mutex::new(Vec::new());
    // This is the number of CPUs, unless `planted/run.sh` has set `RAYON_NUM_THREADS`.
    let thread_count = rayon::current_num_threads();
    let statistics = run_seeds(list_seeds(), thread_count, |failure| {
        failures.lock().unwrap().push(failure.to_string());
        ControlFlow::Break(())
    });
    assert_eq!(
        failures.into_inner().unwrap(),
        Vec::<String>::new(),
        "rerun with `cargo run -p blindlist-sim -- SEED --log info`"
    );
    // The checkers had something to check, and some answers came close to the freshness bound.
    for (name, minimum) in [
        ("answers listed", 2000),
        ("answers not listed", 2000),
        ("refusals no_fresh_version", 100),
        ("refusals queue_full", 100),
        ("refusals verification_failed", 1),
        ("saved versions", 800),
        ("reseeds", 10),
        ("seeds with Located slots and a pool", 30),
        ("seeds with Paired slots and a pool", 10),
        ("seeds SingleWorker", 15),
        ("seeds Replication", 55),
        ("seeds Restores", 20),
        ("restores", 40),
        ("seeds with stripes", 25),
        ("seeds with resizes", 40),
        ("changes of the link profile", 15),
        ("seeds Malicious with a change of the link profile", 3),
        ("seeds with a 30 s tick", 3),
        ("seeds with hundreds of clients", 3),
        ("seeds with misbehaving sessions", 25),
        ("provisional results", 2000),
        ("real slots with tested keys", 1000),
        ("seeds compared with idle clients", 10),
        ("server ticks checked", 6_000_000),
        ("request ticks checked", 100_000),
        ("response ticks checked", 200_000),
        ("long request ticks checked", 50_000),
        ("long response ticks checked", 50_000),
        ("max staleness, in 1/1000 of the bound", 800),
    ] {
        assert!(statistics.get_count(name) >= minimum, "{name} is below {minimum}:\n{statistics}");
    }
    let exempt_count = statistics.get_count("exempt timeouts beside a false match");
    assert!(exempt_count <= 5, "too many timeouts are exempt:\n{statistics}");
    let [moving_count, change_count] =
        ["requests of moving clients", "changes of the link profile"].map(|name| statistics.get_count(name));
    assert!(moving_count <= 1000 * change_count, "clients move for too long:\n{statistics}");
    for (kind, max_percent) in
        [("server", 2), ("request", 2), ("response", 2), ("long request", 10), ("long response", 10)]
    {
        let [checked, exempt] = ["checked", "exempt"].map(|name| statistics.get_count(&format!("{kind} ticks {name}")));
        assert!(
            exempt * 100 <= checked * max_percent,
            "over {max_percent}% of the {kind} ticks are exempt:\n{statistics}"
        );
    }
}

#[test]
fn seed_determines_the_whole_run() {
    for seed in 0..2 {
        assert_eq!(run_seed(seed).unwrap(), run_seed(seed).unwrap());
    }
}

/// A resize is staged when the stores reload link profiles with other stripes.
#[test]
fn new_link_profiles_stop_no_staged_resize() {
    assert_eq!(run_seed(334).unwrap().get_count("changes of the link profile"), 1);
}

/// Expected failure: a frontend wakes from a suspend of 16 s, and then stops responding to a client that it has heard.
#[test]
fn known_issue_frontend_interrupts_its_responses_after_a_long_suspend() {
    let violation = run_seed(60_023_882).unwrap_err();
    assert!(violation.message.contains("b-frontend-1 stopped responding"), "{violation:?}");
}

/// Expected failures, which journal/bug-3570-four-failing-seeds.md describes.
#[test]
fn known_issue_3570_seeds_interrupt_responses_or_refuse_a_lookup() {
    for (seed, expected) in [
        (700_898, "a-frontend-1 stopped responding"),
        (701_312, "service_full"),
        (701_378, "to an admitted client"),
        (703_130, "to an admitted client"),
        (704_400, "service_full"),
    ] {
        let violation = run_seed(seed).unwrap_err();
        assert!(violation.message.contains(expected), "{violation:?}");
    }
}

/// Expected failure, which journal/bug-3571-refusals-after-restart-in-slow-transfers.md describes.
#[test]
fn known_issue_3571_restart_of_all_stores_before_slow_transfers_causes_refusals() {
    let violation = run_seed(1_000_701_236).unwrap_err();
    assert!(violation.message.contains("no_fresh_version"), "{violation:?}");
}

/// A store's file is corrupted after a restore has moved it out of the store's history.
#[test]
fn corrupt_file_of_an_abandoned_history_needs_no_repair() {
    run_seed(60_005_600).unwrap();
}

/// A session presents a ticket from before its group changed the link profile, for a lease that a client has taken since.
#[test]
fn ticket_of_the_previous_link_profile_displaces_no_client() {
    run_seed(21_002_082).unwrap();
}

/// Frontends restart while a worker still lacks the only valid version.
#[test]
fn restarted_frontend_lists_the_only_valid_version_without_the_rollout_timeout() {
    run_seed(50_001_358).unwrap();
}

/// A further group takes the client's profile between its last request of the join and its first slots.
#[test]
fn client_that_has_finished_its_join_draws_no_other_group() {
    run_seed(50_004_476).unwrap();
}

/// The stores' clocks are slow, and lose more than a step of the simulator within the freshness bound of 200 s.
#[test]
fn slow_clocks_of_the_stores_extend_no_validity() {
    run_seed_in_first_profile(51_349).unwrap();
}

/// A worker without its stores delays the listing of a new table by the rollout timeout, and another table follows.
#[test]
fn second_table_replacement_waits_for_the_listing_of_the_first() {
    assert!(run_seed(50_720).unwrap().get_count("reseeds") >= 2);
}

/// The same, with a first table that the workers hold before its save, so that the frontends' timeout starts after the store's.
#[test]
fn second_table_replacement_waits_for_the_frontends_to_fetch_the_manifest_of_the_first() {
    run_seed(50_002_695).unwrap();
}

/// A client without a session is paused, and its next retry follows after a tick and a part of the send window.
#[test]
fn retries_after_a_pause_keep_the_stagger_of_a_join() {
    run_seed(401_548).unwrap();
}

/// A client learns that its sessions have expired between the two members' copies of a request.
#[test]
fn new_links_start_after_the_last_copy_of_a_request() {
    run_seed(7_300_480).unwrap();
}

/// A delayed request moves its session's responses, just after a misbehaving session's datagram has failed to authenticate.
#[test]
fn request_after_an_unauthenticated_datagram_is_observed() {
    run_seed_in_first_profile(10_002_729).unwrap();
}

/// Jitter brings two requests of one session into one batch, at a tick whose responses cannot wait.
#[test]
fn two_requests_before_one_batch_lose_no_slot() {
    for seed in [10_004_880, 10_006_706, 10_007_743] {
        run_seed(seed).unwrap();
    }
}

/// A pool's worker pauses with two keys, whose repetition after three silent batches would miss a reply timeout of seven.
#[test]
fn paused_pool_worker_costs_no_slot_at_a_short_deadline() {
    run_seed_in_first_profile(13_002_550).unwrap();
}

/// With a freshness bound of 11 ticks, a client adopts a version that has been superseded for two, and a check needs four slots.
#[test]
fn short_freshness_bound_leaves_room_for_four_slots_on_a_superseded_version() {
    run_seed(9_004_427).unwrap();
}

/// A client's prefilter arrives at a version that its statuses have skipped, ahead of the version that its slots name.
#[test]
fn prefilter_ahead_of_the_slots_is_not_overruled_by_their_cache() {
    run_seed(401_675).unwrap();
}

/// Six versions within 14 ticks restart a check, whose last slot leaves after its first timeout.
#[test]
fn check_that_new_versions_restart_does_not_time_out() {
    run_seed(40_400_341).unwrap();
}

/// An operator falls silent while a check has its most specific record, and lacks only the details of the others.
#[test]
fn outage_ends_a_check_with_its_whole_records() {
    run_seed(60_001_064).unwrap();
}

/// A client leaves a frontend and returns, and a request of its first session arrives after those of the second.
#[test]
fn delayed_request_of_an_abandoned_session_ends_no_later_one() {
    run_seed(60_000_653).unwrap();
}
