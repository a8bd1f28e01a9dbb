//! The simulator's own model of time, network, jobs and disks.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::simulation::{Crash, HostId, HostState, NetworkConditions, SimulatedDisk, World};
use blindlist_runtime::{Disk, Executor, Node, Now, SeededRandom, SocketIndex, Task, Time, Transmit};

const TICK: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);

/// Sends a sequence number to `peer` in each tick.
struct Beacon {
    peer: SocketAddr,
    deadline: Time,
    sent_count: u32,
    received: Vec<(Time, u32)>,
    disk: Arc<dyn Disk>,
    executor: Arc<dyn Executor>,
}

impl Node for Beacon {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, _: SocketAddr, datagram: &mut [u8]) {
        self.received.push((now.time, u32::from_le_bytes((*datagram).try_into().unwrap())));
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        assert!(now.time >= self.deadline);
        output.allocate_datagrams(0, self.peer, 4, 1).copy_from_slice(&self.sent_count.to_le_bytes());
        self.sent_count += 1;
        self.deadline = now.time + TICK;
    }

    fn get_next_deadline(&self) -> Time {
        self.deadline
    }
}

fn create_world(seed: u64) -> World {
    let mut world = World::new(seed);
    let addresses = [SocketAddr::from(([10, 0, 0, 1], 1)), SocketAddr::from(([10, 0, 0, 2], 1))];
    for index in 0..2 {
        let host = world.add_host(&[addresses[index]], move |context| {
            let (peer, deadline, executor) =
                (addresses[1 - index], context.now.time + TICK / 2, context.create_executor());
            Ok(Beacon { peer, deadline, sent_count: 0, received: Vec::new(), disk: context.disk, executor })
        });
        world.start_host(host);
    }
    world
}

fn get_beacon(world: &World, host: HostId) -> &Beacon {
    world.get_node(host).unwrap()
}

fn spawn_save(world: &mut World, contents: &'static [u8]) -> Task<bool> {
    let spawn = |beacon: &mut Beacon, _| {
        let disk = Arc::clone(&beacon.disk);
        Task::spawn(&*beacon.executor, move || disk.save_file("file", &[contents]).is_ok())
    };
    world.with_node(0, spawn).unwrap()
}

#[test]
fn seed_determines_loss_duplication_and_reordering() {
    let record_arrivals = |seed| {
        let mut world = create_world(seed);
        world.set_network_conditions(NetworkConditions {
            loss_probability: 0.2,
            duplication_probability: 0.2,
            reordering_probability: 0.2,
            ..NetworkConditions::default()
        });
        world.run_for(10 * SECOND);
        get_beacon(&world, 0).received.clone()
    };
    let arrivals = record_arrivals(1);
    assert_eq!(arrivals, record_arrivals(1));
    assert_ne!(arrivals, record_arrivals(2));
    let distinct_count = arrivals.iter().map(|arrival| arrival.1).collect::<BTreeSet<_>>().len();
    assert!((740..860).contains(&distinct_count) && arrivals.len() > distinct_count + 100);
    assert!(!arrivals.is_sorted_by_key(|arrival| arrival.1));
}

#[test]
fn pause_queues_datagrams_and_suspend_loses_them() {
    for (stop_host, expected) in [(World::pause_host as fn(&mut World, HostId), 100), (World::suspend_host, 0)] {
        let mut world = create_world(0);
        let task = spawn_save(&mut world, b"1");
        stop_host(&mut world, 0);
        world.run_for(SECOND);
        assert_eq!((get_beacon(&world, 0).sent_count, task.take_result()), (0, None));
        world.resume_host(0);
        assert_eq!(get_beacon(&world, 0).received.len(), expected);
        world.run_for(TICK + TICK / 2);
        assert_eq!((get_beacon(&world, 0).sent_count, task.take_result()), (2, Some(true)));
    }
}

#[test]
fn one_way_partition_and_drift_apply_to_one_host() {
    let mut world = create_world(0);
    world.partition_one_way(&[0], &[1]);
    world.set_clock_drift(1, 100_000);
    world.run_for(SECOND);
    assert_eq!((get_beacon(&world, 0).received.len(), get_beacon(&world, 1).received.len()), (110, 0));
    world.heal_partitions();
    world.run_for(SECOND);
    assert_eq!(get_beacon(&world, 1).received.len(), 100);
}

#[test]
fn crash_drops_queued_jobs() {
    let mut world = create_world(0);
    let task = spawn_save(&mut world, b"1");
    world.restart_host(0, Crash::Kill);
    world.run_for(SECOND);
    assert_eq!((task.take_result(), world.get_disk(0).get_image().len()), (None, 0));
}

#[test]
fn save_file_is_atomic_at_every_crash_point() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let mut world = create_world(seed);
        world.get_disk(0).save_file("file", &[b"old"]).unwrap();
        world.crash_host_after(0, Crash::PowerLoss, seed % 4);
        spawn_save(&mut world, b"new");
        assert!(world.run_until(SECOND, |world| world.get_state(0) == HostState::Down));
        outcomes.insert(world.get_disk(0).read_file("file").unwrap());
    }
    assert_eq!(outcomes, BTreeSet::from([b"old".to_vec(), b"new".to_vec()]));
}

#[test]
fn power_loss_needs_both_syncs() {
    for (syncs_file, syncs_directory) in [(false, false), (false, true), (true, false), (true, true)] {
        let is_always_kept = (0..50).all(|seed| {
            let disk = SimulatedDisk::default();
            disk.write_file("file", &[b"data"]).unwrap();
            syncs_file.then(|| disk.sync_file("file").unwrap());
            syncs_directory.then(|| disk.sync_directory().unwrap());
            assert_eq!(disk.get_durable_image() == disk.get_image(), syncs_file && syncs_directory);
            disk.lose_power(&mut SeededRandom::new(seed));
            disk.read_file("file").is_ok_and(|contents| contents == b"data")
        });
        assert_eq!(is_always_kept, syncs_file && syncs_directory);
    }
}

#[test]
fn disk_can_be_filled_corrupted_and_restored() {
    let disk = SimulatedDisk::default();
    disk.save_file("file", &[b"data"]).unwrap();
    let expected = disk.get_image();
    disk.set_free_size(Some(2));
    assert_eq!(disk.save_file("file", &[b"more"]).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(disk.get_image(), expected);
    assert_eq!(disk.corrupt_file(&mut SeededRandom::new(0)).as_deref(), Some("file"));
    assert_ne!(disk.get_durable_image(), expected);
    disk.wipe();
    assert!(disk.list_files().unwrap().is_empty());
    disk.restore_image(&expected);
    assert_eq!(disk.get_durable_image(), expected);
}
