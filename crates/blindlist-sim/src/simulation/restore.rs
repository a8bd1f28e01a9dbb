//! The restore of every store and publisher from a seed file.

use blindlist_protocol::Role;
use blindlist_server::export_seed_file;

use super::Simulation;
use crate::Violation;

impl Simulation {
    /// Returns the saved versions that a restore can start from, because some store holds them.
    pub(crate) fn list_restorable_numbers(&self) -> Vec<u64> {
        let (world, trust) = (&self.cluster.world, &self.cluster.environment.trust);
        let mut numbers = self.ledger.list_retained_numbers(self.get_saved_version());
        let stores = self.cluster.list_role(Role::Store);
        numbers.retain(|&number| {
            stores.iter().any(|&host| export_seed_file(&**world.get_disk(host), trust, Some(number)).is_ok())
        });
        numbers
    }

    /// Restores the saved version `number` as the runbook does, and runs until it has a successor.
    ///
    /// The previous disks and prefilter files remain for [`DiskFault::Abandoned`](crate::DiskFault::Abandoned) and
    /// [`Fault::AbandonedMirror`](crate::Fault::AbandonedMirror).
    pub fn restore_version(&mut self, number: u64) -> Result<(), Violation> {
        let (world, trust) = (&self.cluster.world, &self.cluster.environment.trust);
        let export = |host| export_seed_file(&**world.get_disk(host), trust, Some(number)).ok();
        let seed_file = self.cluster.list_role(Role::Store).into_iter().find_map(export);
        let base = self.ledger.get_version(number).expect("the version is saved").id();
        let newest = self.ledger.get_version(self.get_saved_version()).expect("the version is saved");
        let serial = trust.generation().get_min_history_serial().max(newest.manifest().get_history_serial() as u16 + 1);
        let certificate = self.cluster.environment.deployment.borrow().sign_restore(trust, serial, base);
        self.injector.restore_replicas(&mut self.cluster, &seed_file.expect("a store holds the version"), &certificate);
        self.ledger.record_restore(number);
        self.statistics.add_count("restores", 1);
        let lost_number = self.get_saved_version();
        self.wait_until("version after the restore", self.get_recovery_timeout(), |simulation| {
            simulation.get_saved_version() > lost_number
        })
    }
}
