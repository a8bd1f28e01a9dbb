//! The audit's rules on synthetic traffic: what a pause or a death explains, and what it does not.

use std::net::SocketAddr;

use blindlist_audit::{AuditOptions, Capture, Report, UdpPacket, Verdict, ViolationKind, Volume, render_plot};
use blindlist_runtime::{Random, SeededRandom};

const TICK: f64 = 0.05;
/// The synthetic datagrams of this size are handshake replies.
const HANDSHAKE_SIZE: u64 = 350;

/// Time in ticks, datagram count and datagram size.
type Burst = (f64, u64, u64);

fn get_address(index: u8) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, index], 7000))
}

fn create_ticks(range: std::ops::Range<u32>, phase: f64) -> Vec<Burst> {
    range.map(|tick| (f64::from(tick) + phase, 4, 1000)).collect()
}

fn audit_links(links: &[(u8, u8, Vec<Burst>)], options: &AuditOptions) -> Report {
    let mut capture = Capture::default();
    for (source, destination, bursts) in links {
        for &(time, datagram_count, size) in bursts {
            let volume = Volume { datagram_count, byte_count: datagram_count * size };
            let (source, destination) = (get_address(*source), get_address(*destination));
            let is_handshake = size == HANDSHAKE_SIZE;
            capture.add_packet(1.8e9 + time * TICK, UdpPacket { source, destination, volume, is_handshake });
        }
    }
    Report::new(capture, options)
}

/// The rules of single links are tested without a limit on missing ticks.
fn accept_gaps() -> AuditOptions {
    AuditOptions { max_missing_ticks: u64::MAX, ..AuditOptions::default() }
}

fn audit_link(bursts: Vec<Burst>) -> Report {
    audit_links(&[(1, 2, bursts)], &accept_gaps())
}

fn get_first_violation(report: &Report) -> ViolationKind {
    assert_eq!((report.verdict, report.get_exit_code()), (Verdict::Violated, 1), "{report}");
    report.links.iter().flat_map(|link| &link.violations).next().unwrap().kind
}

#[test]
fn jitter_and_drift_are_constant() {
    for seed in 0..50 {
        let mut random = SeededRandom::new(seed);
        let mut bursts = create_ticks(0..2000, 0.0);
        bursts.iter_mut().for_each(|burst| burst.0 = burst.0 * 1.0002 + random.next_below(250) as f64 / 1000.0);
        let report = audit_link(bursts);
        let link = &report.links[0];
        assert_eq!((report.verdict, link.tick_count, link.per_tick.byte_count), (Verdict::Constant, 2000, 4000));
        assert!((link.tick_ms - 50.0).abs() < 0.1);
    }
}

#[test]
fn descheduled_sender_is_never_a_violation() {
    for seed in 0..200 {
        let mut random = SeededRandom::new(seed);
        let (mut bursts, mut wake_time, mut tick) = (Vec::new(), 0.0_f64, 0.0_f64);
        while tick < 1000.0 {
            let delay = if random.next_below(10) == 0 { random.next_below(3000) as f64 / 1000.0 } else { 0.0 };
            wake_time = wake_time.max(tick) + delay;
            bursts.push((wake_time, 4, 1000));
            tick = wake_time.floor() + 1.0;
        }
        let report = audit_link(bursts);
        assert_eq!(report.verdict, Verdict::ConstantWithGaps, "seed={seed}\n{report}");
    }
}

#[test]
fn pause_is_reported_as_missing_ticks() {
    let bursts = [create_ticks(0..100, 0.0), vec![(120.9, 4, 1000)], create_ticks(121..200, 0.0)].concat();
    let report = audit_link(bursts.clone());
    assert_eq!((report.verdict, report.links[0].missing_tick_count), (Verdict::ConstantWithGaps, 20));
    let report = audit_links(&[(1, 2, bursts)], &AuditOptions { is_strict: true, ..AuditOptions::default() });
    assert_eq!(get_first_violation(&report), ViolationKind::MissingTicks);
}

#[test]
fn death_in_a_tick_and_restart_in_any_phase_are_not_violations() {
    for phase in (0..20).map(|step| f64::from(step) / 20.0) {
        let report =
            audit_link([create_ticks(0..99, 0.0), vec![(99.0, 1, 1000)], create_ticks(130..230, phase)].concat());
        assert_eq!((report.verdict, report.links[0].cut_tick_count), (Verdict::ConstantWithGaps, 1), "phase={phase}");
    }
    let immediate_restart = audit_link([create_ticks(0..100, 0.0), create_ticks(99..200, 0.3)].concat());
    assert_eq!(immediate_restart.verdict, Verdict::Constant);
}

#[test]
fn tick_in_two_bursts_is_complete() {
    let report = audit_link(
        [create_ticks(0..50, 0.0), vec![(50.0, 1, 1000), (50.3, 3, 1000)], create_ticks(51..99, 0.0)].concat(),
    );
    assert_eq!((report.verdict, report.links[0].delayed_tick_count), (Verdict::Constant, 1));
}

#[test]
fn one_changed_tick_is_a_violation() {
    for (datagram_count, size) in [(5, 1000), (3, 1000), (4, 1001), (4, 999), (2, 2000)] {
        let mut bursts = create_ticks(0..1000, 0.0);
        bursts[500] = (500.0, datagram_count, size);
        let expected = ViolationKind::ChangedVolume(Volume { datagram_count, byte_count: datagram_count * size });
        let report = audit_link(bursts);
        assert_eq!(get_first_violation(&report), expected);
        assert_eq!(render_plot(&report, &[]).matches("<circle").count(), 1);
    }
}

#[test]
fn half_volume_is_not_mistaken_for_split_ticks() {
    let mut bursts = create_ticks(0..100, 0.0);
    bursts[40..50].iter_mut().for_each(|burst| burst.1 = 2);
    assert!(matches!(get_first_violation(&audit_link(bursts)), ViolationKind::ChangedVolume(_)));
}

#[test]
fn surplus_ticks_are_violations() {
    for offset in [0.0, 0.3, 0.7] {
        let report = audit_link([create_ticks(0..1000, 0.0), vec![(500.0 + offset, 4, 1000)]].concat());
        assert_eq!(get_first_violation(&report), ViolationKind::SurplusTick, "offset={offset}");
    }
    let burst_after_pause = [create_ticks(0..100, 0.0), vec![(110.0, 40, 1000)], create_ticks(110..200, 0.0)].concat();
    assert_eq!(get_first_violation(&audit_link(burst_after_pause)), ViolationKind::SurplusTick);
}

#[test]
fn changed_rate_under_load_is_a_violation() {
    for speedup in [0.9, 1.05, 1.1, 1.25, 1.5, 2.0] {
        let busy = (0..300).map(|tick| (700.0 + f64::from(tick) / speedup, 4, 1000));
        let report = audit_link(create_ticks(0..700, 0.0).into_iter().chain(busy).collect());
        assert_eq!(report.verdict, Verdict::Violated, "speedup={speedup}");
    }
}

#[test]
fn silence_on_one_link_of_a_running_sender_is_a_violation() {
    let interrupted = [create_ticks(0..100, 0.0), create_ticks(110..200, 0.0)].concat();
    for silent in [interrupted.clone(), create_ticks(0..100, 0.0), create_ticks(100..200, 0.0)] {
        let report = audit_links(&[(1, 2, create_ticks(0..200, 0.0)), (1, 3, silent)], &AuditOptions::default());
        assert!(matches!(get_first_violation(&report), ViolationKind::SilentWhileRunning { .. }));
    }
    let report = audit_links(&[(1, 2, interrupted.clone()), (1, 3, interrupted)], &accept_gaps());
    assert_eq!(report.verdict, Verdict::ConstantWithGaps);
}

#[test]
fn client_link_starts_at_admission() {
    let requests = [vec![(0.0, 4, 1000), (0.2, 4, 1000), (0.4, 4, 1000)], create_ticks(1..100, 0.0)].concat();
    let replies = [vec![(0.1, 1, 50), (0.3, 1, 400), (0.5, 1, 1100)], create_ticks(2..100, 0.5)].concat();
    let options = AuditOptions { public_addresses: [get_address(2)].into(), ..AuditOptions::default() };
    let mut links = [(1, 2, requests), (2, 1, replies)];
    assert_eq!(audit_links(&links, &options).verdict, Verdict::Constant);
    assert_eq!(audit_links(&links, &AuditOptions::default()).verdict, Verdict::Violated);
    links[1].2[50].1 = 1;
    assert_eq!(audit_links(&links, &options).verdict, Verdict::Violated);
}

/// Returns the requests and the replies of a client with a 4 s tick, whose join has `status_count` statuses.
fn create_short_link(status_count: u32, tick_count: u32) -> [Vec<Burst>; 2] {
    let join_times = || (0..=status_count).map(|index| 5.0 * f64::from(index));
    let tick_times = || (0..tick_count).map(|tick| f64::from(5 * status_count + 33 + 80 * tick));
    let statuses = join_times().map(|time| (time + 1.0, 1, if time == 0.0 { HANDSHAKE_SIZE } else { 1068 }));
    [
        join_times().chain(tick_times()).map(|time| (time, 1, 404)).collect(),
        statuses.chain(tick_times().map(|time| (time + 48.0, 2, 919))).collect(),
    ]
}

fn audit_client(links: &[(u8, u8, Vec<Burst>)]) -> Report {
    audit_links(links, &AuditOptions { public_addresses: [2, 3].map(get_address).into(), ..AuditOptions::default() })
}

#[test]
fn join_of_any_length_is_no_violation_and_hides_none_after_it() {
    for (status_count, tick_count) in
        [1, 2, 7, 8, 59].into_iter().flat_map(|count| (1..40).map(move |ticks| (count, ticks)))
    {
        let [requests, replies] = create_short_link(status_count, tick_count);
        let links = [(1, 2, requests), (2, 1, replies)];
        let expected = if tick_count < 8 { Verdict::Inconclusive } else { Verdict::Constant };
        assert_eq!(audit_client(&links).verdict, expected, "status_count={status_count} tick_count={tick_count}");
        for tick_index in (1..tick_count as usize - 1).filter(|_| tick_count >= 4) {
            for (link_index, size_change) in [(0, 1), (0, -1), (1, 1), (1, -1)] {
                let mut changed = links.clone();
                let size = &mut changed[link_index].2[status_count as usize + 1 + tick_index].2;
                *size = size.strict_add_signed(size_change);
                let report = audit_client(&changed);
                assert!(matches!(get_first_violation(&report), ViolationKind::ChangedVolume(_)), "{report}");
            }
        }
    }
}

#[test]
fn statuses_beyond_the_join_timeout_and_requests_after_the_join_are_violations() {
    let [requests, replies] = create_short_link(70, 9);
    assert_eq!(audit_client(&[(1, 2, requests), (2, 1, replies)]).verdict, Verdict::Violated);
    let [mut requests, replies] = create_short_link(2, 20);
    requests.extend([(200.0, 1, 404), (205.0, 1, 404)]);
    assert_eq!(get_first_violation(&audit_client(&[(1, 2, requests), (2, 1, replies)])), ViolationKind::SurplusTick);
}

#[test]
fn hellos_to_a_silent_frontend_follow_the_admission_by_another_or_a_backoff() {
    let [requests, replies] = create_short_link(7, 20);
    let hellos: Vec<_> = requests.iter().map(|request| (request.0, 1, HANDSHAKE_SIZE)).collect();
    assert_eq!(audit_client(&[(1, 2, requests), (2, 1, replies), (1, 3, hellos)]).verdict, Verdict::Constant);
    let times = std::iter::successors(Some(0.0_f64), |time| Some(time + (5.0 + (time - 100.0) / 8.0).clamp(5.0, 80.0)));
    let mut hellos: Vec<_> = times.take(70).map(|time| (time, 1, HANDSHAKE_SIZE)).collect();
    assert_eq!(audit_client(&[(1, 2, hellos.clone())]).verdict, Verdict::Constant);
    hellos.push((hellos[60].0 + 9.0, 1, HANDSHAKE_SIZE));
    assert_eq!(audit_client(&[(1, 2, hellos)]).verdict, Verdict::Violated);
}

#[test]
fn new_session_needs_a_handshake_and_a_missing_tick() {
    let options = AuditOptions { public_addresses: [get_address(2)].into(), ..accept_gaps() };
    for (first_size, resume_tick, expected) in [
        (HANDSHAKE_SIZE, 51, Verdict::ConstantWithGaps),
        (HANDSHAKE_SIZE + 1, 51, Verdict::Violated),
        (HANDSHAKE_SIZE, 50, Verdict::Violated),
    ] {
        let admission = vec![(49.5, 1, first_size), (49.7, 1, 1050)];
        let replies = [create_ticks(0..50, 0.0), admission, create_ticks(resume_tick..100, 0.0)].concat();
        let report = audit_links(&[(2, 1, replies)], &options);
        assert_eq!(report.verdict, expected, "first_size={first_size} resume_tick={resume_tick}");
    }
}

#[test]
fn short_or_shapeless_captures_do_not_pass() {
    assert_eq!(audit_links(&[], &AuditOptions::default()).get_exit_code(), 3);
    assert_eq!(audit_link(create_ticks(0..5, 0.0)).get_exit_code(), 3);
    assert_eq!(audit_link((0..100).map(|tick| (tick as f64, 1, 500 + tick)).collect()).get_exit_code(), 1);
}

#[test]
fn stall_between_the_ticks_of_a_slower_link_is_not_a_violation() {
    let slow_link: Vec<_> = (0..50).map(|tick| (f64::from(4 * tick) + 3.9, 1, 500)).collect();
    for (resume_tick, expected) in [(103, Verdict::ConstantWithGaps), (114, Verdict::Violated)] {
        let interrupted = [create_ticks(0..100, 0.95), create_ticks(resume_tick..200, 0.95)].concat();
        let report = audit_links(&[(1, 2, slow_link.clone()), (1, 3, interrupted)], &accept_gaps());
        assert_eq!(report.verdict, expected, "resume_tick={resume_tick}");
    }
}

#[test]
fn missing_ticks_and_short_client_links_pass_only_within_their_limits() {
    let interrupted = [create_ticks(0..100, 0.0), create_ticks(120..200, 0.0)].concat();
    let links = [(1, 2, interrupted), (3, 4, create_ticks(0..5, 0.0))];
    for (max_missing_ticks, max_inconclusive_links, expected) in [(0, 0, 3), (19, 1, 3), (20, 0, 3), (20, 1, 0)] {
        let public_addresses = [get_address(4)].into();
        let options =
            AuditOptions { public_addresses, max_missing_ticks, max_inconclusive_links, ..AuditOptions::default() };
        let report = audit_links(&links, &options);
        assert_eq!(report.get_exit_code(), expected, "{report}");
    }
}

#[test]
fn paced_links_are_constant_unless_an_offset_changes_while_their_sender_runs() {
    let audit_pair = |first, second| audit_links(&[(1, 2, first), (1, 3, second)], &accept_gaps());
    let mut random = SeededRandom::new(1);
    let mut jittered = create_ticks(0..400, 0.95);
    jittered.iter_mut().for_each(|burst| burst.0 += random.next_below(150) as f64 / 1000.0);
    assert_eq!(audit_pair(create_ticks(0..400, 0.0), jittered).verdict, Verdict::Constant);
    let restart_link = |before, after| [create_ticks(0..200, before), create_ticks(210..400, after)].concat();
    assert_eq!(audit_pair(restart_link(0.0, 0.1), restart_link(0.0, 0.6)).verdict, Verdict::ConstantWithGaps);
    let shifted = [create_ticks(0..200, 0.25), create_ticks(200..400, 0.55)].concat();
    assert_eq!(get_first_violation(&audit_pair(create_ticks(0..400, 0.0), shifted)), ViolationKind::ShiftedOffset);
}
