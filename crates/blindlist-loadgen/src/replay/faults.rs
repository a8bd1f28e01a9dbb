//! Injection of a workload's faults into a local cluster.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use blindlist_launcher::{ClusterError, LocalCluster};
use blindlist_protocol::NodeId;

use crate::clock::RunClock;
use crate::workload::{Fault, FaultAction};

/// The faults that are in effect on one process. Faults may overlap, so each kind is counted.
#[derive(Clone, Copy, Default)]
struct ActiveFaults {
    kill_count: i32,
    pause_count: i32,
    partition_count: i32,
}

/// What an injector did and saw.
#[derive(Default)]
pub(super) struct FaultLog {
    pub applied_count: usize,
    /// The processes that stopped without a fault, with the cause from their logs.
    pub unexpected_exits: Vec<String>,
}

pub(super) struct FaultInjector<'a> {
    cluster: &'a LocalCluster,
    active: BTreeMap<NodeId, ActiveFaults>,
    log: FaultLog,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a LocalCluster) -> Self {
        let nodes = cluster.get_process_names().into_iter().filter_map(|name| name.get_node());
        Self { cluster, active: nodes.map(|node| (node, ActiveFaults::default())).collect(), log: FaultLog::default() }
    }

    /// Starts and ends each fault at its time. Once `is_run_finished` is set, ends the active ones and skips the rest.
    pub fn run(
        mut self,
        faults: &[Fault],
        clock: RunClock,
        is_run_finished: &AtomicBool,
    ) -> Result<FaultLog, ClusterError> {
        let list_transitions = |(index, fault): (usize, &Fault)| {
            [(fault.offset, index, false), (fault.offset + fault.duration, index, true)]
        };
        let mut transitions: Vec<_> = faults.iter().enumerate().flat_map(list_transitions).collect();
        transitions.sort_unstable();
        let mut has_started = vec![false; faults.len()];
        for (offset, index, is_end) in transitions {
            let is_running = clock.sleep_until(offset, is_run_finished);
            if has_started[index] || is_running && !is_end {
                has_started[index] = true;
                self.apply_transition(&faults[index], is_end)?;
            }
        }
        clock.sleep_until(Duration::MAX, is_run_finished);
        for node in self.active.keys().copied().collect::<Vec<_>>() {
            self.check_process(node)?;
        }
        Ok(self.log)
    }

    fn apply_transition(&mut self, fault: &Fault, is_end: bool) -> Result<(), ClusterError> {
        let Fault { action, node, .. } = *fault;
        let peer_count =
            self.active.keys().filter(|other| (other.party, other.role) == (node.party, node.role)).count();
        let node = NodeId { index: node.index % peer_count as u32, ..node };
        tracing::info!("{} {action:?} of {node}", if is_end { "ending" } else { "starting" });
        self.check_process(node)?;
        self.log.applied_count += usize::from(!is_end);
        let active = self.active.entry(node).or_default();
        *match action {
            FaultAction::Kill | FaultAction::Wipe => &mut active.kill_count,
            FaultAction::Pause => &mut active.pause_count,
            FaultAction::Partition => &mut active.partition_count,
        } += if is_end { -1 } else { 1 };
        match (action, is_end) {
            (FaultAction::Partition, _) => return self.cluster.set_partitioned(node, active.partition_count > 0),
            (FaultAction::Kill, false) => return self.cluster.kill_process(node),
            (FaultAction::Wipe, false) => return self.cluster.wipe_process(node),
            (FaultAction::Kill | FaultAction::Wipe, true) if active.kill_count == 0 => {
                self.cluster.start_process(node)?
            }
            _ => {}
        }
        if active.pause_count > 0 { self.cluster.pause_process(node) } else { self.cluster.resume_process(node) }
    }

    /// Records and restarts a process that has stopped although no fault killed it.
    fn check_process(&mut self, node: NodeId) -> Result<(), ClusterError> {
        match self.cluster.check_running(node) {
            Err(error) if self.active[&node].kill_count == 0 => {
                self.log.unexpected_exits.push(error.to_string());
                self.cluster.start_process(node)
            }
            _ => Ok(()),
        }
    }
}
