//! Applies the active faults to the cluster, and restarts processes as a service manager does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindlist_protocol::{HistoryCertificate, Role};
use blindlist_runtime::simulation::{Crash, DiskImage, HostId, HostState, NetworkConditions};
use blindlist_runtime::{Disk, Random, Time};
use blindlist_server::{SEED_FILE_NAME, write_next_history};

use super::flood::Flood;
use super::{DiskFault, Fault, HostFault};
use crate::Cluster;
use crate::addresses::get_client_address;
use crate::builder::DISK_EXECUTOR_INDEX;
use crate::checkers::list_durable_copies;
use crate::parameters::choose;

/// How long after its exit a process is started again.
const RESTART_DELAY: Duration = Duration::from_secs(1);
const IMAGE_INTERVAL: Duration = Duration::from_secs(4);
/// The mean number of steps between the reloads of two nodes.
const STEPS_PER_RELOAD: u64 = 8;
const MIN_JOB_DURATION: Duration = Duration::from_micros(100);
const NORMAL_JOB_DURATION: Duration = Duration::from_millis(20);

/// Names an active fault.
pub type FaultId = u64;

pub(crate) struct Injector {
    random: Box<dyn Random>,
    active: BTreeMap<FaultId, Fault>,
    fault_count: u64,
    /// When each host that is down may start.
    restart_times: BTreeMap<HostId, Time>,
    /// Earlier contents of each host's disk.
    images: BTreeMap<HostId, Vec<DiskImage>>,
    next_image_time: Time,
    backups: BTreeMap<HostId, DiskImage>,
    /// The disks and the prefilter files from before the last restore.
    abandoned_disks: BTreeMap<HostId, DiskImage>,
    abandoned_mirror: DiskImage,
    /// For each host, the version files that were durable and intact until a fault destroyed them.
    destroyed_copies: BTreeMap<HostId, BTreeSet<String>>,
    /// The hosts that have lost data, each with the file that was damaged, until they have restored it.
    damage: BTreeMap<HostId, DiskImage>,
    /// For each host that has ever lost data, the newest saved version that its disk held before.
    numbers_before_damage: BTreeMap<HostId, u64>,
    /// The standby publisher that gets the next update.
    pub takeover_host: Option<HostId>,
    /// How far all wall clocks are ahead of the simulated time.
    calendar_offset_seconds: i64,
    pub flood: Flood,
}

impl Injector {
    pub fn new(cluster: &mut Cluster, random: Box<dyn Random>) -> Self {
        let mut injector = Self {
            random,
            active: BTreeMap::new(),
            fault_count: 0,
            restart_times: cluster.list_hosts().into_iter().map(|host| (host, Time(0))).collect(),
            images: cluster.list_hosts().into_iter().map(|host| (host, vec![DiskImage::new()])).collect(),
            next_image_time: Time(0) + IMAGE_INTERVAL,
            backups: BTreeMap::new(),
            abandoned_disks: BTreeMap::new(),
            abandoned_mirror: DiskImage::new(),
            destroyed_copies: BTreeMap::new(),
            damage: BTreeMap::new(),
            numbers_before_damage: BTreeMap::new(),
            takeover_host: None,
            calendar_offset_seconds: 0,
            flood: Flood::default(),
        };
        for host in cluster.list_hosts() {
            cluster.world.set_clock_drift(host, injector.random.next_below(1001) as i32 - 500);
        }
        injector.apply_faults(cluster);
        injector
    }

    pub fn start_fault(&mut self, cluster: &mut Cluster, fault: Fault) -> FaultId {
        match &fault {
            Fault::Hosts(hosts, fault) => hosts.iter().for_each(|&host| self.start_host_fault(cluster, host, *fault)),
            Fault::AbandonedMirror => cluster.environment.filter_disk.restore_image(&self.abandoned_mirror),
            Fault::Takeover => {
                self.takeover_host =
                    cluster.list_role(Role::Publisher).into_iter().find(|&host| !cluster.is_serving(host));
            }
            _ => {}
        }
        self.fault_count += 1;
        self.active.insert(self.fault_count, fault);
        self.apply_faults(cluster);
        self.fault_count
    }

    pub fn end_fault(&mut self, cluster: &mut Cluster, id: FaultId) {
        if let Some(Fault::Hosts(hosts, fault)) = self.active.remove(&id) {
            for host in hosts {
                match fault {
                    HostFault::WrongAnswers => cluster.world.crash_host(host, Crash::Kill),
                    HostFault::CrashInJob(..) => cluster.world.get_disk(host).fail_after(None),
                    HostFault::FullDisk(_) => cluster.world.get_disk(host).set_free_size(None),
                    _ => {}
                }
                self.restart_times.insert(host, Time(0));
            }
        }
        self.apply_faults(cluster);
    }

    pub fn advance_calendar(&mut self, cluster: &mut Cluster, seconds: i64) {
        self.calendar_offset_seconds += seconds;
        self.apply_faults(cluster);
    }

    pub fn iter_active(&self) -> impl Iterator<Item = (FaultId, &Fault)> {
        self.active.iter().map(|(&id, fault)| (id, fault))
    }

    pub fn iter_host_faults(&self, host: HostId) -> impl Iterator<Item = HostFault> {
        self.active.values().filter_map(move |fault| match fault {
            Fault::Hosts(hosts, fault) if hosts.contains(&host) => Some(*fault),
            _ => None,
        })
    }

    pub fn back_up_disks(&mut self, cluster: &Cluster) {
        let copy_disk = |host| (host, cluster.world.get_disk(host).get_durable_image());
        self.backups = cluster.list_hosts().into_iter().map(copy_disk).collect();
    }

    /// Stops every store and publisher, and leaves only `seed_file` and `certificate` on their disks.
    pub fn restore_replicas(&mut self, cluster: &mut Cluster, seed_file: &[u8], certificate: &HistoryCertificate) {
        self.abandoned_mirror = cluster.environment.filter_disk.get_image();
        for host in cluster.find_servers(|node| matches!(node.role, Role::Store | Role::Publisher)) {
            cluster.world.crash_host(host, Crash::Kill);
            let disk = cluster.world.get_disk(host);
            self.abandoned_disks.insert(host, disk.get_image());
            disk.wipe();
            let written =
                disk.save_file(SEED_FILE_NAME, &[seed_file]).and_then(|()| write_next_history(&**disk, certificate));
            written.expect("the disk has no active fault");
        }
        cluster.environment.filter_disk.wipe();
    }

    /// Returns whether the prefilter files are still those of [`Fault::AbandonedMirror`].
    pub fn has_abandoned_mirror(&self, cluster: &Cluster) -> bool {
        let image = cluster.environment.filter_disk.get_image();
        !image.is_empty() && image.keys().eq(self.abandoned_mirror.keys())
    }

    /// Returns whether `host` has a disk from before a restore.
    pub fn has_abandoned_disk(&self, host: HostId) -> bool {
        self.abandoned_disks.contains_key(&host)
    }

    /// Returns whether a fault destroyed the file `name` on `host` while it was durable and intact.
    pub fn has_destroyed_copy(&self, host: HostId, name: &str) -> bool {
        self.destroyed_copies.get(&host).is_some_and(|names| names.contains(name))
    }

    /// Returns whether the store on `host` has lost data and has not restored all of it.
    pub fn is_damaged(&self, host: HostId) -> bool {
        self.damage.contains_key(&host)
    }

    /// Returns whether the store on `host` lacks data that it once had. Three old disks can recover from each other alone.
    pub fn is_missing_data(&self, cluster: &Cluster, host: HostId) -> bool {
        let has_lost_version = |&number: &u64| find_newest_certificate(cluster, host) < number;
        self.is_damaged(host) || self.numbers_before_damage.get(&host).is_some_and(has_lost_version)
    }

    /// Restarts each store with a corrupt file. A running store finds one only in its daily scrub, or when it needs it.
    pub fn restart_corrupt_stores(&mut self, cluster: &mut Cluster) {
        for (&host, _) in self.damage.iter().filter(|(_, damaged_files)| !damaged_files.is_empty()) {
            cluster.world.crash_host(host, Crash::Kill);
        }
    }

    /// Does one step's work: restarts, the flood, and the bookkeeping of disks.
    pub fn run_step(&mut self, cluster: &mut Cluster) {
        self.damage.retain(|&host, damaged_files| {
            let is_restored = cluster
                .get_store_status(host)
                .is_some_and(|status| status.is_caught_up && status.replica.is_history_complete);
            !is_restored || {
                let image = cluster.world.get_disk(host).get_durable_image();
                damaged_files.iter().any(|(name, contents)| image.get(name) == Some(contents))
            }
        });
        if cluster.get_time() >= self.next_image_time {
            self.next_image_time = cluster.get_time() + IMAGE_INTERVAL;
            for host in cluster.list_hosts().into_iter().filter(|host| !self.damage.contains_key(host)) {
                self.images.entry(host).or_default().push(cluster.world.get_disk(host).get_durable_image());
            }
        }
        if self.active.values().any(|fault| matches!(fault, Fault::Flood)) {
            self.flood.send_datagrams(cluster, &mut *self.random);
        }
        // Afterwards, so that no copy overtakes its original, which would be an attack on the path and not a flood.
        self.flood.record_datagrams(cluster, &mut *self.random);
        let outdated_hosts = cluster.list_outdated_hosts();
        if !outdated_hosts.is_empty() && self.random.next_below(STEPS_PER_RELOAD) == 0 {
            cluster.reload_topology(choose(&mut *self.random, &outdated_hosts));
        }
        cluster.list_hosts().into_iter().for_each(|host| self.supervise_host(cluster, host));
    }

    fn start_host_fault(&mut self, cluster: &mut Cluster, host: HostId, fault: HostFault) {
        let world = &mut cluster.world;
        match fault {
            HostFault::Crash(crash, disk_fault) => {
                world.crash_host(host, crash);
                self.damage_disk(cluster, host, disk_fault);
            }
            HostFault::CrashInJob(crash, operation_count) => world.crash_host_after(host, crash, operation_count),
            HostFault::FullDisk(free_size) => world.get_disk(host).set_free_size(Some(free_size)),
            HostFault::CorruptFile => self.damage_disk(cluster, host, DiskFault::Corrupt),
            HostFault::WrongAnswers => {
                world.crash_host(host, Crash::Kill);
                self.restart_times.insert(host, Time(0));
            }
            HostFault::Rebind => world.rebind_socket(host, 0, get_client_address(host, 2000 + self.fault_count as u16)),
            _ => {}
        }
    }

    fn damage_disk(&mut self, cluster: &Cluster, host: HostId, fault: DiskFault) {
        let disk = cluster.world.get_disk(host);
        let (mut damaged_files, held_number) = (DiskImage::new(), find_newest_certificate(cluster, host));
        let previous_copies = list_durable_copies(disk);
        match fault {
            DiskFault::Current => return,
            DiskFault::Backup => disk.restore_image(&self.backups[&host]),
            DiskFault::Abandoned => disk.restore_image(&self.abandoned_disks[&host]),
            DiskFault::Empty => disk.wipe(),
            DiskFault::Old => disk.restore_image(&choose(&mut *self.random, &self.images[&host])),
            DiskFault::Corrupt => {
                let name = disk.corrupt_file(&mut *self.random);
                tracing::info!("corrupted {name:?} on {}", cluster.get_name(host));
                // A store never reads the files of an abandoned history, and no peer has to have them.
                let name = name.filter(|name| !name.starts_with("abandoned-before-"));
                damaged_files.extend(name.and_then(|name| disk.get_image().remove_entry(&name)));
            }
        }
        if cluster.get_node_id(host).is_some_and(|node| node.role == Role::Store) {
            self.damage.entry(host).or_default().extend(damaged_files);
            self.destroyed_copies.entry(host).or_default().extend(&previous_copies - &list_durable_copies(disk));
            let number = self.numbers_before_damage.entry(host).or_default();
            *number = held_number.max(*number);
        }
    }

    /// Sets everything that is a function of the set of active faults.
    fn apply_faults(&mut self, cluster: &mut Cluster) {
        let hosts = cluster.list_hosts();
        let mut attacks = [None; 2];
        cluster.world.heal_partitions();
        cluster.world.set_network_conditions(NetworkConditions::default());
        for fault in self.active.values() {
            match fault {
                Fault::OneWayPartition(senders, receivers) => cluster.world.partition_one_way(senders, receivers),
                Fault::Partition(first, second) => cluster.world.partition_both_ways(first, second),
                Fault::Network(conditions) => cluster.world.set_network_conditions(conditions.clone()),
                Fault::Attack(operator, attack) => attacks[operator.index()] = Some(*attack),
                _ => {}
            }
        }
        cluster.environment.interception.borrow_mut().attacks = attacks;
        cluster.environment.faulty_workers.borrow_mut().clear();
        let is_removed = |&host: &HostId| self.iter_host_faults(host).any(|fault| fault == HostFault::RemovedFromPool);
        cluster.set_removed_workers(hosts.iter().copied().filter(is_removed).collect());
        for &host in &hosts {
            let (mut job_duration, mut clock_offset) = (NORMAL_JOB_DURATION, 0);
            for fault in self.iter_host_faults(host) {
                match fault {
                    HostFault::DropIncoming => cluster.world.partition_one_way(&hosts, &[host]),
                    HostFault::DropOutgoing => cluster.world.partition_one_way(&[host], &hosts),
                    HostFault::Isolate => cluster.world.partition_both_ways(&[host], &hosts),
                    HostFault::SlowJobs(duration) => job_duration = duration,
                    HostFault::ClockStep(seconds) => clock_offset = seconds,
                    HostFault::WrongAnswers => {
                        cluster.environment.faulty_workers.borrow_mut().extend(cluster.get_node_id(host))
                    }
                    _ => {}
                }
            }
            let is_stalled = self.iter_host_faults(host).any(|fault| fault == HostFault::StalledDisk);
            cluster.world.set_stalled_executor(host, is_stalled.then_some(DISK_EXECUTOR_INDEX));
            cluster.world.set_job_duration(host, MIN_JOB_DURATION..=job_duration);
            cluster.world.set_wall_clock_offset(host, self.calendar_offset_seconds + clock_offset);
            self.supervise_host(cluster, host);
        }
    }

    fn supervise_host(&mut self, cluster: &mut Cluster, host: HostId) {
        let has_fault = |condition: fn(HostFault) -> bool| self.iter_host_faults(host).any(condition);
        if cluster.world.get_state(host) != HostState::Down {
            if has_fault(|fault| fault == HostFault::Suspend) {
                cluster.world.suspend_host(host);
            } else if has_fault(|fault| fault == HostFault::Pause) {
                cluster.world.pause_host(host);
            } else {
                cluster.run_host(host);
            }
            self.restart_times.remove(&host);
            return;
        }
        let is_held_down = has_fault(|fault| {
            matches!(fault, HostFault::Crash(..) | HostFault::CrashInJob(..) | HostFault::RemovedFromPool)
        });
        let now = cluster.get_time();
        if !is_held_down && now >= *self.restart_times.entry(host).or_insert(now + RESTART_DELAY) {
            self.restart_times.remove(&host);
            cluster.run_host(host);
        }
    }
}

/// Returns the highest version number with a certificate file on the disk of `host`, or 0.
fn find_newest_certificate(cluster: &Cluster, host: HostId) -> u64 {
    let image = cluster.world.get_disk(host).get_image();
    let numbers = image.keys().filter_map(|name| name.strip_suffix(".certificate")?.split('-').next()?.parse().ok());
    numbers.max().unwrap_or(0)
}
