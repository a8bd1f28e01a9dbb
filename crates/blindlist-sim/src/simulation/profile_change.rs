//! A change of the link profile in the steps of the runbook, beside whatever faults are active.

use std::sync::Arc;

use blindlist_protocol::{GroupMove, LinkProfiles, Party, ProfileChange, Role, Signed};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::Crash;

use super::Simulation;
use crate::{DiskFault, Fault, HostFault, Violation};

/// What a change waits for.
#[derive(Clone, Copy)]
pub(super) enum ChangeStep {
    /// Every running frontend serves a table with the stripes of both profiles.
    AddingStripes,
    /// The clients of this group have heard that it drains.
    Draining { group_index: u32, end: Time },
    /// The table has only the stripes of the new profile.
    RemovingStripes,
}

impl Simulation {
    /// Lets the publisher's root sign the profile with `change`, which `newest_percent` of the clients choose.
    pub fn sign_profile_change(&mut self, change: ProfileChange, newest_percent: u8) {
        let present = self.get_link_profiles();
        let newest = change.derive_profile(&present.newest).expect("a value changes");
        if newest.request_interval_ms > self.cluster.slowest_profile.request_interval_ms {
            self.cluster.slowest_profile = newest.clone();
        }
        self.sign_profiles(present.begin_change(newest, newest_percent).expect("no change is unfinished"));
    }

    /// Signs `change`. Each later step of the simulation takes the next step of the runbook once that is due.
    pub fn begin_profile_change(&mut self, change: ProfileChange) {
        self.sign_profile_change(change, 50);
        self.profile_change = Some(ChangeStep::AddingStripes);
    }

    /// Lets the publisher's root sign the newest profile alone.
    pub fn finish_profile_change(&mut self) {
        self.sign_profiles(self.get_link_profiles().finish_change());
    }

    /// Runs until the change has ended.
    pub fn wait_for_profile_change(&mut self) -> Result<(), Violation> {
        let timeout = 3 * self.get_recovery_timeout();
        self.wait_until("end of the change of the link profile", timeout, |simulation| {
            simulation.profile_change.is_none()
        })
    }

    /// Gives `party` topologies with so many moved and draining groups, and restarts the frontends that have moved.
    pub fn move_groups(&mut self, parties: &[Party], moved_groups: u32, draining_groups: u32) {
        tracing::info!("{}: {moved_groups} groups have moved, and {draining_groups} drain", self.format_time());
        let profile_serial = self.get_link_profiles().newest.serial;
        let frontends = self.cluster.list_role(Role::Frontend);
        let list_serials = |simulation: &Self| {
            Vec::from_iter(frontends.iter().map(|&host| simulation.cluster.get_group_profile(host).serial))
        };
        let previous_serials = list_serials(self);
        for &party in parties {
            self.deployment().topologies[party as usize].group_move =
                GroupMove { profile_serial, moved_groups, draining_groups };
        }
        let serials = previous_serials.into_iter().zip(list_serials(self));
        let moved = frontends.iter().zip(serials).filter(|(_, (previous, serial))| previous != serial);
        let restart =
            Fault::Hosts(moved.map(|(&host, _)| host).collect(), HostFault::Crash(Crash::Kill, DiskFault::Current));
        let id = self.injector.start_fault(&mut self.cluster, restart);
        self.reload_all_servers();
        self.injector.end_fault(&mut self.cluster, id);
    }

    pub(super) fn advance_profile_change(&mut self) {
        let Some(step) = self.profile_change else { return };
        let (profiles, now) = (self.get_link_profiles(), self.cluster.get_time());
        let next_group = match step {
            ChangeStep::AddingStripes if self.request_stripes(&profiles) => 0,
            ChangeStep::Draining { group_index, end } if now >= end => {
                self.move_groups(&[Party::A, Party::B], group_index + 1, 0);
                group_index + 1
            }
            ChangeStep::RemovingStripes if self.request_stripes(&profiles) => {
                self.publications.set_max_records(profiles.newest.get_max_geometry().max_records());
                self.statistics.add_count("changes of the link profile", 1);
                self.profile_change = None;
                return;
            }
            _ => return,
        };
        let spec = &self.cluster.parameters().spec;
        if next_group as usize == spec.cell_count * spec.settings.groups_per_cell {
            self.profile_change = Some(ChangeStep::RemovingStripes);
            return self.finish_profile_change();
        }
        let previous = profiles.previous.as_ref().expect("the change is unfinished");
        let end = now + previous.request_interval() + previous.deadline();
        self.profile_change = Some(ChangeStep::Draining { group_index: next_group, end });
        self.move_groups(&[Party::A, Party::B], next_group, 1);
    }

    /// Returns whether the running frontends serve a table with the stripes of `profiles`, and otherwise asks for one.
    fn request_stripes(&mut self, profiles: &LinkProfiles) -> bool {
        let find_layout = |number| Some(self.cluster.trust().get_layout(self.ledger.get_version(number)?.manifest()));
        let has_stripes =
            |number| find_layout(number).is_some_and(|layout| layout == profiles.create_layout(layout.geometry));
        if !has_stripes(self.get_saved_version()) {
            self.publications.request_layout();
            return false;
        }
        let frontends = self.cluster.list_role(Role::Frontend).into_iter();
        let mut statuses = frontends.filter_map(|host| self.cluster.get_frontend_status(host));
        statuses.all(|status| status.versions.iter().any(|version| has_stripes(version.number)))
    }

    fn get_link_profiles(&self) -> Arc<LinkProfiles> {
        self.cluster.trust().get_link_profiles()
    }

    fn sign_profiles(&mut self, profiles: LinkProfiles) {
        tracing::info!("{}: signing {profiles:?}", self.format_time());
        let signed = Signed::sign(profiles.clone(), &self.deployment().root_secrets[Party::Publisher as usize]);
        self.deployment().link_profiles = Some(signed);
        self.cluster.trust().set_link_profiles(profiles);
        self.reload_all_servers();
    }

    fn reload_all_servers(&mut self) {
        for host in self.cluster.find_servers(|_| true) {
            match self.cluster.get_running_since(host) {
                Some(_) => self.cluster.reload_topology(host),
                None => _ = self.cluster.pending_reloads.insert(host),
            }
        }
    }
}
