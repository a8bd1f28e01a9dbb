//! The sockets of a site, for Prometheus and for firewalls.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{Role, SocketPurpose};
use serde_json::{Value, json};

use super::{DeploymentDirectory, SitePlan};
use crate::durable_file::{PUBLIC_MODE, update_file};

impl DeploymentDirectory {
    /// Writes `firewall.csv`, and a Prometheus `file_sd` file for each host.
    pub(super) fn write_inventory(&self, plan: &SitePlan) -> Result<(), ApiError> {
        let mut targets = BTreeMap::<_, Vec<_>>::new();
        let generation = plan.spec.generation.number.to_string();
        for (node, host) in plan.iter_nodes() {
            let [name, role, party] = [node.to_string(), node.role.to_string(), node.party.to_string()];
            targets.entry(self.get_targets_file(host)).or_default().push(json!({
                "targets": [plan.get_management_address(node)],
                "labels": { "node": name, "role": role, "party": party, "host": host, "generation": generation },
            }));
        }
        let mut files: BTreeMap<_, _> =
            targets.into_iter().map(|(path, groups)| (path, format!("{:#}\n", Value::from(groups)))).collect();
        files.insert(self.get_firewall_file(), format_firewall_rules(plan));
        for (path, text) in &files {
            update_file(path, text.as_bytes(), PUBLIC_MODE).map_err(wrap_file_error("write", path))?;
        }
        let entries = fs::read_dir(self.directory.join("prometheus")).into_iter().flatten().flatten();
        let is_obsolete = |path: &PathBuf| path.extension() == Some("json".as_ref()) && !files.contains_key(path);
        let mut obsolete_paths = entries.map(|entry| entry.path()).filter(is_obsolete);
        obsolete_paths.try_for_each(|path| fs::remove_file(&path).map_err(wrap_file_error("remove", &path)))
    }

    pub(super) fn get_targets_file(&self, host: &str) -> PathBuf {
        self.directory.join(format!("prometheus/{host}.json"))
    }

    pub(super) fn get_firewall_file(&self) -> PathBuf {
        self.directory.join("firewall.csv")
    }
}

/// Returns a row for each socket that another host must reach.
fn format_firewall_rules(plan: &SitePlan) -> String {
    let mut text = String::from("host,address,protocol,port,source,node\n");
    for (node, host) in plan.iter_nodes() {
        let [internal, external] =
            [SocketPurpose::Internal, SocketPurpose::Public].map(|purpose| plan.get_address(node, purpose));
        let rules = [
            (node.role != Role::Publisher, internal, "udp", "operator"),
            (matches!(node.role, Role::Publisher | Role::Store), external, "udp", "parties"),
            (node.role == Role::Frontend, external, "udp", "any"),
            (node.role == Role::Frontend, external, "tcp", "any"),
            (plan.file.expose_management, plan.get_management_address(node), "tcp", "monitoring"),
        ];
        for (_, address, protocol, source) in rules.into_iter().filter(|rule| rule.0) {
            text += &format!("{host},{},{protocol},{},{source},{node}\n", address.ip(), address.port());
        }
    }
    text
}
