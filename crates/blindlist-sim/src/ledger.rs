//! The ground truth: each saved version, its contents, and when it was saved.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use blindlist_protocol::{MIN_RESTORE_DISTANCE, Operator, Role, STORE_QUORUM, SavedVersion, VersionId};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;
use blindlist_server::{list_saved_versions, read_saved_version};
use blindlist_table::{Record, Table};

use crate::Cluster;

/// Records by hash.
pub(crate) type List = BTreeMap<[u8; 32], Record>;

/// Checks a version's list, the second argument, against that of its parent.
type SuccessorCheck<'a> = dyn Fn(&List, &List) -> Result<(), String> + 'a;

pub(crate) fn copy_list(table: &Table) -> List {
    table.iter_records().map(|record| (record.hash(), record)).collect()
}

#[derive(Default)]
pub(crate) struct Ledger {
    versions: BTreeMap<u64, (SavedVersion, List)>,
    /// When both operators had confirmed each version, which may be before any node knows it.
    save_times: BTreeMap<u64, Time>,
    /// The parent of the next version, which is not the newest one just after a restore.
    parent_number: u64,
    /// The version of the last restore, before which the stores hold none.
    backup_number: u64,
}

impl Ledger {
    /// Returns the number of the newest version that some node holds with its certificate.
    pub fn get_newest_number(&self) -> u64 {
        self.versions.keys().next_back().copied().unwrap_or(0)
    }

    /// Returns those of `numbers` that versions have.
    pub fn iter_numbers(&self, numbers: impl RangeBounds<u64>) -> impl Iterator<Item = u64> {
        self.versions.keys().copied().filter(move |number| numbers.contains(number))
    }

    /// Records that every version but `number` is gone from the stores.
    pub fn record_restore(&mut self, number: u64) {
        (self.parent_number, self.backup_number) = (number, number);
    }

    /// Returns the version `number` and the ancestors that the stores must hold, in ascending order.
    pub fn list_retained_numbers(&self, number: u64) -> Vec<u64> {
        let get_parent = |version: &&SavedVersion| self.get_version(version.manifest().parent.number);
        let ancestors = std::iter::successors(self.get_version(number), get_parent).map(|version| version.id().number);
        let mut numbers = Vec::from_iter(ancestors.take_while(|&number| number >= self.backup_number));
        numbers.reverse();
        numbers
    }

    pub fn get_version(&self, number: u64) -> Option<&SavedVersion> {
        Some(&self.versions.get(&number)?.0)
    }

    pub fn get_list(&self, number: u64) -> Option<&List> {
        Some(&self.versions.get(&number)?.1)
    }

    pub fn count_reseeds(&self) -> u64 {
        let seeds = || self.versions.values().map(|(version, _)| version.manifest().seed);
        seeds().zip(seeds().skip(1)).filter(|(parent, child)| parent != child).count() as u64
    }

    /// Returns when the first version with at least `number` was saved.
    pub fn get_save_time(&self, number: u64) -> Option<Time> {
        self.save_times.range(number..).next().map(|(_, &time)| time)
    }

    /// Records the versions that were saved since the last call, and checks that each is what was published.
    pub fn record_saved_versions(&mut self, cluster: &Cluster, check_successor: &SuccessorCheck) -> Result<(), String> {
        let mut saved_numbers = Vec::new();
        let confirmed_numbers = Operator::BOTH.map(|operator| {
            let mut receipts = [0; 3];
            for (receipt, host) in receipts.iter_mut().zip(cluster.list_nodes(operator, Role::Store)) {
                let Some(status) = cluster.get_store_status(host) else { continue };
                *receipt = status.receipt_version.unwrap_or(0);
                saved_numbers.push((host, status.saved_version));
            }
            receipts.sort_unstable();
            receipts[receipts.len() - STORE_QUORUM]
        });
        for host in cluster.list_role(Role::Publisher) {
            saved_numbers.extend(cluster.get_publisher_status(host).map(|status| (host, status.saved_version)));
        }
        let mut confirmed_number = confirmed_numbers[0].min(confirmed_numbers[1]);
        for (host, saved_number) in saved_numbers {
            confirmed_number = confirmed_number.max(saved_number.unwrap_or(0));
            while let Some(saved_number) = saved_number.filter(|&number| number > self.get_newest_number())
                && self.read_next_version(cluster, host, saved_number, check_successor)?
            {}
        }
        if confirmed_number > 0 && self.get_save_time(confirmed_number).is_none() {
            self.save_times.insert(confirmed_number, cluster.get_time());
        }
        Ok(())
    }

    /// Returns whether the disk of `host` holds the next version.
    fn read_next_version(
        &mut self,
        cluster: &Cluster,
        host: HostId,
        saved_number: u64,
        check_successor: &SuccessorCheck,
    ) -> Result<bool, String> {
        let (disk, mut number) = (cluster.world.get_disk(host), self.get_newest_number() + 1);
        if saved_number - number >= MIN_RESTORE_DISTANCE {
            let versions = list_saved_versions(&**disk, &cluster.environment.trust).unwrap_or_default();
            number = versions.iter().map(|version| version.id().number).find(|&next| next >= number).unwrap_or(number);
        }
        let Ok((version, table)) = read_saved_version(&**disk, &cluster.environment.trust, Some(number)) else {
            return Ok(false);
        };
        let parent = self.get_version(self.parent_number).map_or(VersionId::default(), SavedVersion::id);
        if version.manifest().parent != parent {
            return Err(format!("version {number} at {} does not descend from the saved one", cluster.get_name(host)));
        }
        let list = copy_list(&table);
        check_successor(self.get_list(parent.number).unwrap_or(&List::new()), &list)
            .map_err(|error| format!("version {number} {error}"))?;
        self.versions.insert(number, (version, list));
        self.parent_number = number;
        Ok(true)
    }
}
