//! Restores from a seed file under load, and the disks, frontends and mirrors that return afterwards.

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::{Random, SeededRandom};
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters};

use crate::{SECOND, TestResult, crash_hosts, create_pool_parameters, start_with_updates};

fn run_restores(seed: u64) -> TestResult {
    let mut random = SeededRandom::new(seed);
    let parameters = if seed.is_multiple_of(2) { Parameters::default() } else { create_pool_parameters() };
    let mut simulation = start_with_updates(seed, Parameters { load: 0.5, ..parameters })?;
    let cluster = simulation.cluster();
    let (stores, publishers) = (cluster.list_role(Role::Store), cluster.list_role(Role::Publisher));
    let replicas = [&stores[..], &publishers].concat();
    let frontends = Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Frontend)[0]).to_vec();
    let backup_number = simulation.get_saved_version();
    for _ in 0..2 {
        simulation.publish_update()?;
        if random.next_below(2) == 0 {
            simulation.start_fault(Fault::Partition(frontends.clone(), stores.clone()));
        }
        // With every clock wrong, only the workers and frontends know how far the lost history went.
        let hosts = if random.next_below(2) == 0 { publishers.clone() } else { replicas.clone() };
        simulation.start_fault(Fault::Hosts(hosts, HostFault::ClockStep(random.next_below(200_000) as i64 - 100_000)));
        simulation.restore_version(backup_number)?;
        simulation.run_for(SECOND * (2 + random.next_below(4) as u32))?;
        simulation.start_fault(Fault::AbandonedMirror);
        let host = replicas[random.next_below(replicas.len() as u64) as usize];
        simulation.run_with_fault(crash_hosts(&[host], DiskFault::Abandoned), SECOND)?;
        simulation.run_for(10 * SECOND)?;
        simulation.end_all_faults();
    }
    simulation.finish()
}

#[test]
fn returning_disks_frontends_and_mirrors_undo_no_restore() {
    let failures = Vec::from_iter(
        (0..12).chain([100, 133, 136]).filter_map(|seed| Some(format!("seed {seed}: {}", run_restores(seed).err()?))),
    );
    assert_eq!(failures, Vec::<String>::new());
}
