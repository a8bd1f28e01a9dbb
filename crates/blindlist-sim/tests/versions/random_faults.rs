//! Seeded mixtures of faults while two publishers write.

use std::collections::BTreeMap;

use blindlist_runtime::simulation::{Crash, DiskImage, HostId, HostState, NetworkConditions};
use blindlist_runtime::{Random, SeededRandom};
use blindlist_server::{Publisher, read_saved_version};

use crate::cluster::*;

const PUBLISHERS: [HostId; 2] = [PUBLISHER, PUBLISHER + 1];
const HOST_COUNT: usize = 8;
const FAULT_COUNT: u64 = 60;

struct Run {
    cluster: Cluster,
    random: SeededRandom,
    old_disks: [DiskImage; HOST_COUNT],
    /// The store of each operator that has lost data and has not restored it yet.
    damaged_stores: [Option<HostId>; 2],
    /// The record that each publisher process's publications add, by host and publication ID.
    submitted: BTreeMap<(HostId, u64), u64>,
    submission_count: u64,
    /// The version and the added record of each outcome.
    outcomes: Vec<(u64, u64)>,
}

impl Run {
    fn draw_index(&mut self, bound: usize) -> usize {
        self.random.next_below(bound as u64) as usize
    }

    fn inject_fault(&mut self) {
        let host = self.draw_index(HOST_COUNT);
        let others: Vec<_> = (0..HOST_COUNT).filter(|_| self.random.next_below(2) == 0).collect();
        let (action, operation_count) = (self.draw_index(14), self.random.next_below(12));
        let world = &mut self.cluster.world;
        match action {
            0 => world.restart_host(host, Crash::Kill),
            1 => world.crash_host(host, Crash::PowerLoss),
            2 => world.crash_host_after(host, Crash::PowerLoss, operation_count),
            3 => world.pause_host(host),
            4 => world.partition_one_way(&[host], &others),
            5 => world.partition_both_ways(
                &others,
                &(0..HOST_COUNT).filter(|host| !others.contains(host)).collect::<Vec<_>>(),
            ),
            6 => world.get_disk(host).set_free_size(Some(operation_count as usize * 300)),
            7 => self.old_disks[host] = world.get_disk(host).get_durable_image(),
            8..=10 => self.damage_disk(host, action),
            _ => {
                self.heal_faults(&[PUBLISHERS[usize::from(operation_count < 3)]]);
                // Most publications need a moment without faults, and the next fault then meets them in progress.
                self.publish_for(2 * operation_count);
            }
        }
    }

    /// Loses data on `host`, within the limit of one store per operator.
    fn damage_disk(&mut self, host: HostId, action: usize) {
        if host < PUBLISHER {
            let is_restored = |host| {
                self.cluster.is_caught_up(host) && self.cluster.get_status(host).unwrap().replica.is_history_complete
            };
            self.damaged_stores = self.damaged_stores.map(|damaged| damaged.filter(|&host| !is_restored(host)));
            if self.damaged_stores[host / 3].is_some() {
                return;
            }
            self.damaged_stores[host / 3] = Some(host);
        }
        self.cluster.crash_hosts(&[host]);
        let disk = self.cluster.world.get_disk(host);
        match action {
            8 => disk.restore_image(&self.old_disks[host]),
            9 => disk.wipe(),
            _ => drop(disk.corrupt_file(&mut self.random)),
        }
        self.cluster.start_hosts(&[host]);
    }

    /// Ends every fault of the stores, and starts `hosts`.
    fn heal_faults(&mut self, hosts: &[HostId]) {
        self.cluster.world.heal_partitions();
        for host in 0..HOST_COUNT {
            self.cluster.world.resume_host(host);
            self.cluster.world.get_disk(host).set_free_size(None);
        }
        self.cluster.start_hosts(&[&STORES, hosts].concat());
    }

    /// Runs for `step_count` times 100 ms, while every running publisher has a publication.
    fn publish_for(&mut self, step_count: u64) {
        for _ in 0..step_count {
            self.exchange_publications();
            self.cluster.run_for(SECOND / 10);
        }
    }

    fn exchange_publications(&mut self) {
        for host in PUBLISHERS {
            let record_index = 200 + self.submission_count;
            // Some details are long enough to cause snapshots.
            let mut changes = create_upserts(0..self.random.next_below(100), &format!("{record_index:0>200}"));
            changes.extend(create_upserts(record_index..record_index + 1, "marker"));
            self.cluster.world.with_node(host, |publisher: &mut Publisher, now| {
                while let Some((id, result)) = publisher.poll_outcome() {
                    self.outcomes.extend(result.ok().map(|outcome| (outcome.version, self.submitted[&(host, id.0)])));
                }
                if publisher.get_status(now).pending_publication_count == 0 {
                    let id =
                        publisher.submit_publication(blindlist_server::Publication { changes, ..Default::default() });
                    self.submitted.insert((host, id.0), record_index);
                    self.submission_count += 1;
                }
            });
        }
    }
}

/// Returns the number of confirmed publications.
fn run_seed(seed: u64) -> usize {
    let mut spec = create_spec();
    (spec.publisher_count, spec.replication_lane_bytes, spec.settings.control_interval_ms) = (2, 12_000, 1000);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.world.set_network_conditions(NetworkConditions {
        delay: POLL_INTERVAL / 10..=POLL_INTERVAL * (1 + seed as u32 % 8),
        loss_probability: 0.03,
        duplication_probability: 0.01,
        ..NetworkConditions::default()
    });
    let mut run = Run {
        cluster,
        random: SeededRandom::new(seed),
        old_disks: Default::default(),
        damaged_stores: [None; 2],
        submitted: BTreeMap::new(),
        submission_count: 0,
        outcomes: Vec::new(),
    };
    for _ in 0..FAULT_COUNT {
        run.inject_fault();
        let step_count = run.random.next_below(8);
        run.publish_for(step_count);
    }
    run.cluster.crash_hosts(&PUBLISHERS);
    (0..HOST_COUNT).for_each(|host| run.cluster.world.get_disk(host).fail_after(None));
    run.heal_faults(&[PUBLISHER]);
    let Run { mut cluster, outcomes, .. } = run;
    cluster.submit_changes(PUBLISHER, Vec::new());
    let newest = cluster.wait_for_outcome(PUBLISHER).unwrap().version;
    cluster.check_history(&STORES);
    assert!(STORES.iter().all(|&host| cluster.world.get_state(host) == HostState::Running));
    for (index, &(version, record_index)) in outcomes.iter().enumerate() {
        let disk = cluster.copy_durable_disk(STORES[index % STORES.len()]);
        let has_record = |number| {
            let (_, table) = read_saved_version(&disk, &cluster.trust, Some(number)).unwrap();
            table.get_record(&compute_hash(record_index)).is_some()
        };
        let parent_number = cluster.get_parent_number(version);
        assert_eq!([parent_number, version, newest].map(has_record), [false, true, true], "version {version}");
    }
    outcomes.len()
}

pub fn read_seed_range() -> std::ops::Range<u64> {
    let range = std::env::var("BLINDLIST_VERSION_SEEDS").unwrap_or("0..8".into());
    let (start, end) = range.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

/// `BLINDLIST_VERSION_SEEDS=START..END` runs other seeds.
#[test]
fn confirmed_versions_survive_random_faults_and_the_cluster_recovers() {
    let seeds = read_seed_range();
    let outcome_count: usize = seeds.clone().inspect(|seed| println!("seed={seed}")).map(run_seed).sum();
    println!("{outcome_count} confirmed publications");
    assert!(outcome_count >= seeds.count(), "the faults leave too few publications to check");
}
