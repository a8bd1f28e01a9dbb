//! The restore of every store and publisher from a seed file.

use blindlist_protocol::Role;
use blindlist_server::export_seed_file;

use super::Simulation;
use crate::Violation;

impl Simulation {
    /// Restores the saved version `number` as the runbook does, and runs until it has a successor.
    ///
    /// The previous disks and prefilter files remain for [`DiskFault::Abandoned`](crate::DiskFault::Abandoned) and
    /// [`Fault::AbandonedMirror`](crate::Fault::AbandonedMirror).
    pub fn restore_version(&mut self, number: u64) -> Result<(), Violation> {
        let (world, trust) = (&self.cluster.world, &self.cluster.environment.trust);
        let export = |host| export_seed_file(&**world.get_disk(host), trust, Some(number)).ok();
        let seed_file = self.cluster.list_role(Role::Store).into_iter().find_map(export);
        self.injector.restore_replicas(&mut self.cluster, &seed_file.expect("a store holds the version"));
        self.ledger.record_restore(number);
        self.statistics.add_count("restores", 1);
        let lost_number = self.get_saved_version();
        self.wait_until("version after the restore", self.get_recovery_timeout(), |simulation| {
            simulation.get_saved_version() > lost_number
        })
    }
}
