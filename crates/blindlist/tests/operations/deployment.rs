//! From the output of `plan` to a running deployment.

use std::collections::BTreeSet;

use blindlist_api::management::fetch_status;
use blindlist_deploy::config::NodeFile;
use blindlist_deploy::reports::StatusReport;
use blindlist_runtime::read_clock;
use serde_json::{Value, json};

use crate::harness::wait_until;
use crate::rehearsal::{Rehearsal, get_commands};

#[test]
fn planned_fleet_answers_at_the_listed_targets_and_ports() {
    let rehearsal = Rehearsal::start_from_plan(&get_commands("Plan").replace("--output", "--scan-rate 1 --output"), "");
    let check = || rehearsal.run_script("blindlist check --config user/agent.toml listed-7.example");
    wait_until("the URL is listed", || check().exit_code == Some(1));

    let mut expected_sockets = BTreeSet::new();
    let target_files = rehearsal.read_files("/prometheus/*.json");
    for (path, text) in target_files.into_iter().filter(|(path, _)| !path.starts_with("hosts/")) {
        let (party, host) = path.trim_end_matches(".json").split_once("/g1/prometheus/").unwrap();
        for group in serde_json::from_str::<Vec<Value>>(&text).unwrap() {
            let address = group["targets"][0].as_str().unwrap();
            let report: StatusReport = fetch_status(address.parse().unwrap()).unwrap();
            let name = report.name;
            assert_eq!(
                group["labels"],
                json!({ "node": name, "role": name.get_role_name(), "party": party, "host": host, "generation": "1" })
            );
            let node =
                NodeFile::load(&rehearsal.get_path(&format!("hosts/{host}/g1/nodes/{name}/config.toml"))).unwrap();
            let sockets = node.get_bind_addresses().unwrap().into_iter();
            expected_sockets.extend(sockets.map(|socket| format!("{host},{},udp,{}", socket.ip(), socket.port())));
        }
    }
    assert_eq!(expected_sockets.len(), 3 + 2 * (3 * 2 + 4 * 2 + 3), "the publishers, stores, frontends and workers");
    let rules: String = rehearsal.read_files("/firewall.csv").into_values().collect();
    let sockets = rules.lines().filter(|rule| rule.contains(",udp,")).map(|rule| rule.rsplitn(3, ',').last().unwrap());
    assert_eq!(BTreeSet::from_iter(sockets.map(String::from)), expected_sockets);
}

/// The commands of release 0.2.0, which need no `remote_command`.
#[test]
fn single_steps_configure_a_site_that_was_written_by_hand() {
    let rehearsal = Rehearsal::new("");
    let script = r#"
        run_step() { for party in $1; do blindlist init $2 --dir $party/g1 ${3:+--root-key $party/root.toml} "${@:4}"; done; }
        run_step publisher root offline --party publisher; run_step a root offline --party a; run_step b root offline --party b
        for party in publisher a b; do
            send_files $party $party-root.toml
            cells=0 processes="'$party-store-*', '$party-worker-*', '$party-frontend-*'"
            [[ $party != publisher ]] || cells= processes="'publisher-0'"
            echo "party = '$party'
                  base_port = $((port += 20))
                  data_root = '../data'
                  cells = [$cells]
                  hosts.h1 = { address = '127.0.0.1', processes = [$processes] }" >$party/g1/site.toml
        done
        run_step publisher generation offline --max-records 1000 --profile fleet
        send_files publisher trust.toml spec.toml
        run_step "publisher a b" addresses; run_step "a b" ticket-key; run_step "a b" directory offline
        for party in a b; do send_files $party $party-{addresses,directory}.toml; done
        send_files publisher publisher-addresses.toml
        for step in configure keys "delegate offline" install; do run_step "publisher a b" $step; done
        run_step publisher client"#;
    rehearsal.run_script(script).expect_exit_code(0);
    let (paths, anchors) = (rehearsal.read_files("/config.toml"), rehearsal.read_client_config().trust);
    assert_eq!(paths.len(), 17);
    for path in paths.keys() {
        let node = NodeFile::load(&rehearsal.get_path(path)).unwrap();
        node.config
            .validate(
                &node.config.create_trust().unwrap(),
                node.config.node.role,
                &node.secret,
                read_clock().unix_seconds,
            )
            .unwrap();
        assert_eq!(node.config.trust.roots, anchors.roots);
    }
}
