//! A change of a running cluster's table and link profile, in the steps of the runbook.
//!
//! The files state how far a change has come, so a later call continues it. Stopped and paused nodes are skipped, and read
//! the files when they start or resume.

use std::collections::BTreeSet;
use std::fs::File;
use std::time::{Duration, Instant};

use blindlist_api::ProcessName;
use blindlist_api::publisher_api::{Command, TableSize, send_command};
use blindlist_deploy::config::{read_toml, replace_toml};
use blindlist_deploy::reports::{AnyReport, RoleReport, StatusReport};
use blindlist_deploy::site::{DeploymentDirectory, RootKey};
use blindlist_protocol::{
    ConfigError, GroupMove, LinkProfile, LinkProfiles, NodeId, Operator, Party, ProfileChange, Role, Topology,
};
use blindlist_service::ProcessState;
use blindlist_table::Geometry;
use serde::de::DeserializeOwned;

use super::LocalCluster;
use crate::ClusterError;
use crate::error::wrap_file_error;

/// Half of the clients of a drained group fill the group that has moved. Full groups correct any other proportion.
const NEWEST_PERCENT: u8 = 50;
/// The publisher hears of a store's reload within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// A checked request for another layout, which has changed nothing yet.
pub struct Resize<'a> {
    cluster: &'a LocalCluster,
    timeout: Duration,
    /// The table afterwards.
    pub size: TableSize,
    /// The link profile afterwards.
    pub link_profile: LinkProfile,
    /// The newest version before.
    pub saved_version: u64,
    /// Two concurrent changes would overwrite each other's files.
    _lock: File,
}

impl LocalCluster {
    /// Checks that the cluster can take `max_records` and `change`. Each later step waits for at most `timeout`.
    pub fn plan_resize(
        &self,
        max_records: Option<u64>,
        mut change: ProfileChange,
        timeout: Duration,
    ) -> Result<Resize<'_>, ClusterError> {
        let path = self.layout.get_cluster_file();
        let lock = File::open(&path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(wrap_file_error("lock", &path))?;
        let size: TableSize = self.send_to_publisher(&Command::GetTableSize, timeout)?;
        let refuse =
            |error: &dyn std::error::Error| ClusterError::InvalidRequest(format!("the resize is refused: {error}"));
        let geometry = Geometry::new(max_records.unwrap_or(size.max_records)).map_err(|error| refuse(&error))?;
        geometry.check_record_count(size.record_count).map_err(|error| refuse(&error))?;
        let present = self.get_site().read_link_profiles()?;
        if geometry.depth() > present.newest.max_depth && change.derive_profile(&present.newest).is_some() {
            change.max_depth.get_or_insert(LinkProfile::choose_max_depth(geometry));
        }
        let finished = present.finish_change();
        let target = match change.derive_profile(&present.newest) {
            Some(newest) => finished.begin_change(newest, NEWEST_PERCENT).map_err(|error| refuse(&error))?,
            None => finished,
        };
        let (link_profile, topologies) = (target.newest.clone(), self.read_topologies()?);
        let check_target = || -> Result<(), ConfigError> {
            link_profile.check_layout(target.create_layout(geometry))?;
            topologies.iter().try_for_each(|topology| {
                topology.validate(&link_profile)?;
                topology.settings.get_layout_limits(target.serial).check_geometry(geometry)
            })
        };
        self.get_site().check_link_profiles(&target).map_err(|error| refuse(&error))?;
        check_target().map_err(|error| refuse(&error))?;
        let is_remote = self.file.processes.iter().any(|entry| entry.host.is_some());
        if is_remote && (link_profile != present.newest || present.previous.is_some()) {
            let message =
                "the link profile of a cluster with a placement cannot change; its hosts have their own files";
            return Err(ClusterError::InvalidRequest(message.into()));
        }
        let size = TableSize { max_records: geometry.max_records(), stripe_count: link_profile.stripe_count, ..size };
        let saved_version = self.get_status().saved_version.unwrap_or(0);
        Ok(Resize { cluster: self, timeout, size, link_profile, saved_version, _lock })
    }

    pub(super) fn get_site(&self) -> DeploymentDirectory {
        DeploymentDirectory::new(self.directory())
    }

    fn read_topologies(&self) -> Result<[Topology; 2], ClusterError> {
        let [a, b] = Operator::BOTH.map(|operator| read_toml(&self.get_topology_file(operator)));
        Ok([a?, b?])
    }

    pub(super) fn get_topology_file(&self, operator: Operator) -> std::path::PathBuf {
        self.layout.get_public_file(&format!("{operator}-topology"))
    }

    fn send_to_publisher<T: DeserializeOwned>(&self, command: &Command, timeout: Duration) -> Result<T, ClusterError> {
        Ok(send_command(&self.get_api_socket(self.find_publisher()), command, timeout)?)
    }
}

impl Resize<'_> {
    /// Makes the change, and returns the version with the new table once the agent answers from it.
    pub fn run(&self, report_step: &dyn Fn(&str)) -> Result<u64, ClusterError> {
        // An interrupted change ends first, whatever this one asks for.
        let present = self.finish_change(self.cluster.get_site().read_link_profiles()?, report_step)?;
        if present.newest != self.link_profile {
            let profiles = present.begin_change(self.link_profile.clone(), NEWEST_PERCENT)?;
            self.sign_profiles(&profiles)?;
            self.finish_change(profiles, report_step)?;
        }
        report_step("waiting for both operators to save the new table; Ctrl-C may not withdraw it");
        let version = self.write_table(Some(self.size.max_records))?;
        report_step(&format!("version {version} is saved; waiting until checks use it"));
        self.wait_for_running(&[ProcessName::Agent], &format!("use version {version}"), |_, report| {
            let AnyReport::Agent(agent) = &report.details.process else { return Ok(false) };
            Ok(report.health.version >= Some(version)
                && agent.link_profile_serial == self.link_profile.serial
                && agent.is_connected)
        })?;
        Ok(version)
    }

    /// Moves every group to the newest of `profiles`, and returns the successor that has only that one.
    fn finish_change(&self, profiles: LinkProfiles, report_step: &dyn Fn(&str)) -> Result<LinkProfiles, ClusterError> {
        let Some(previous) = &profiles.previous else { return self.reload_nodes(&profiles).map(|()| profiles) };
        report_step(&format!("changing the link profile to {}", profiles.newest.describe()));
        self.reload_nodes(&profiles)?;
        if previous.stripe_count != profiles.newest.stripe_count {
            report_step("waiting until the workers hold the stripes of both profiles");
            self.add_stripes()?;
        }
        let topologies = self.cluster.read_topologies()?;
        let groups = topologies.iter().flat_map(|topology| &topology.cells).flat_map(|cell| &cell.groups);
        for group_index in BTreeSet::from_iter(groups.map(|group| group.index as u32)) {
            let is_moved =
                |topology: &Topology| profiles.get_group_profile(topology.group_move, group_index) != previous;
            if !topologies.iter().any(is_moved) {
                report_step(&format!("draining frontend group {group_index}"));
                self.move_groups(&profiles, group_index, 1)?;
                // Each client hears of it in its next response, and sends no slot after that.
                let end = Instant::now() + previous.request_interval() + previous.deadline();
                self.cluster.wait_until(Duration::MAX, || Ok((Instant::now() < end).then(String::new)))?;
            }
            if !topologies.iter().all(is_moved) {
                self.move_groups(&profiles, group_index + 1, 0)?;
            }
        }
        let finished = profiles.finish_change();
        self.sign_profiles(&finished)?;
        self.reload_nodes(&finished).map(|()| finished)
    }

    /// Gives the table the stripes of both profiles, and waits until the frontends serve it.
    fn add_stripes(&self) -> Result<(), ClusterError> {
        let version = self.write_table(None)?;
        self.wait_for_running(&self.list_frontends(), &format!("serve version {version}"), |_, report| {
            Ok(report.health.version >= Some(version))
        })
    }

    fn write_table(&self, max_records: Option<u64>) -> Result<u64, ClusterError> {
        let send = |dry_run| self.cluster.send_to_publisher(&Command::Resize { max_records, dry_run }, self.timeout);
        // The request that follows reports a refusal that lasts.
        let _ = self.cluster.wait_until(REPORT_TIMEOUT, || Ok(send(true).err().map(|error| error.to_string())));
        send(false)
    }

    fn sign_profiles(&self, profiles: &LinkProfiles) -> Result<(), ClusterError> {
        let key = RootKey::read(&self.cluster.layout.get_root_key_file(Party::Publisher))?;
        Ok(self.cluster.get_site().sign_link_profiles(&key, profiles.clone()).map(drop)?)
    }

    fn move_groups(
        &self,
        profiles: &LinkProfiles,
        moved_groups: u32,
        draining_groups: u32,
    ) -> Result<(), ClusterError> {
        let group_move = GroupMove { profile_serial: profiles.newest.serial, moved_groups, draining_groups };
        for (operator, topology) in Operator::BOTH.into_iter().zip(self.cluster.read_topologies()?) {
            replace_toml(&self.cluster.get_topology_file(operator), &Topology { group_move, ..topology })?;
        }
        self.reload_nodes(profiles)
    }

    /// Waits until every running node has adopted the files. The frontends of a group that has moved restart for that.
    fn reload_nodes(&self, profiles: &LinkProfiles) -> Result<(), ClusterError> {
        let (cluster, topologies) = (self.cluster, self.cluster.read_topologies()?);
        let get_move = |node: NodeId| {
            node.party.operator().map(|operator| topologies[operator.index()].group_move).unwrap_or_default()
        };
        let is_moved = |name: &ProcessName| {
            let get_profile = |node: NodeId| {
                profiles.get_group_profile(get_move(node), node.index / u32::from(profiles.newest.frontends_per_client))
            };
            profiles.previous.is_some() && name.get_node().map(get_profile) == Some(&profiles.newest)
        };
        let moved = Vec::from_iter(self.list_frontends().into_iter().filter(is_moved));
        let has_other_profile = |&name: &ProcessName| {
            let report = cluster.get_process_status(name).ok().and_then(|status| status.report);
            let role = report.as_ref().and_then(|report| Some(&report.details.process.as_server()?.role));
            !matches!(role, Some(RoleReport::Frontend(frontend)) if frontend.link_profile == profiles.newest)
        };
        let restarted = Vec::from_iter(moved.into_iter().filter(has_other_profile));
        cluster.stop_processes(&restarted)?;
        cluster.start_processes(&restarted)?;
        let nodes = Vec::from_iter(cluster.get_process_names().into_iter().filter(|name| name.get_node().is_some()));
        let mut signalled = BTreeSet::new();
        self.wait_for_running(&nodes, "adopt the link profiles", |name, report| {
            let expected = name.get_node().map(|node| profiles.create_listing(get_move(node)));
            let is_current = report.details.process.as_server().map(|server| server.link_profiles) == expected;
            // A process that responds has its signal handler.
            if !is_current && signalled.insert((name, report.pid)) {
                cluster.reload_process(name)?;
            }
            Ok(is_current)
        })?;
        for &name in nodes.iter().filter(|&&name| cluster.get_state(name) == ProcessState::Paused) {
            // The signal stays pending until the process resumes.
            cluster.reload_process(name)?;
        }
        self.wait_for_running(&restarted, "be ready", |_, report| Ok(report.health.is_ready))
    }

    fn list_frontends(&self) -> Vec<ProcessName> {
        self.cluster.get_process_names().into_iter().filter(|name| name.has_role(Role::Frontend)).collect()
    }

    /// Waits until each of `names` meets a condition, or is stopped or paused.
    fn wait_for_running(
        &self,
        names: &[ProcessName],
        condition: &str,
        mut is_met: impl FnMut(ProcessName, &StatusReport) -> Result<bool, ClusterError>,
    ) -> Result<(), ClusterError> {
        let (cluster, mut pending) = (self.cluster, names.to_vec());
        cluster.wait_until(self.timeout, || {
            for name in std::mem::take(&mut pending) {
                if cluster.get_state(name) == ProcessState::Running
                    && !cluster.get_process_status(name)?.report.map_or(Ok(false), |report| is_met(name, &report))?
                {
                    pending.push(name);
                }
            }
            Ok(pending
                .first()
                .map(|&name| format!("{name} to {condition} (log: {})", cluster.get_log_path(name).display())))
        })
    }
}
