//! "Replace the deployment" of the runbook, for a lost root key.

use crate::harness::wait_until;
use crate::rehearsal::{Rehearsal, SMALL_PLAN, get_commands};

const CONFIG: &str = "--config publisher/$site/nodes/publisher-0/config.toml";

#[test]
fn new_deployment_needs_its_own_number_and_ports_and_a_whole_export() {
    let rehearsal = Rehearsal::start("");
    let run_script =
        |parts: &[&str]| rehearsal.run_script(&[&[get_commands("Replace the deployment")], parts].concat().concat());
    let read_old_sites = || rehearsal.read_files("/g1/*.toml");
    let expected = read_old_sites();
    run_script(&["generation=1; exec >&2\n", SMALL_PLAN, get_commands("Create the sites")])
        .expect_error("needs its own number");
    assert!(read_old_sites() == expected);

    run_script(&["rm -r publisher/g2"]).expect_exit_code(0);
    run_script(&["port=$PORT\n", SMALL_PLAN, get_commands("Create the sites")]).expect_exit_code(0);
    rehearsal.run_script("blindlist status --dir a/g2").expect_exit_code(1);

    let import = get_commands("Import the list");
    let import_edited = import.replace("site=g1 stop_nodes publisher", "true");
    for edit in ["head -n 100", "sed '1s/\"detail\":\"/&edited/'"] {
        run_script(&[&import_edited.replace("<export.jsonl", &format!("< <({edit} export.jsonl)"))])
            .expect_error("are not the 5000");
    }
    let outcome = run_script(&[&import_edited]).expect_exit_code(0);
    assert!(outcome.stderr.matches("with 5000 records").count() == 2, "{outcome:?}");
    run_script(&[import]).expect_error("already has a seed file");
    assert!(rehearsal.get_path("publisher/g2/public/first.seed").metadata().unwrap().len() > 0);
}

#[test]
fn new_deployment_serves_the_list_and_keeps_the_allowlist_and_the_old_one_confirms_no_change() {
    let rehearsal = Rehearsal::start("");
    let publish = |host: &str| format!("blindlist publish {CONFIG} --timeout 5 --update <(echo {host})\n");
    let script = publish("before.example") + &format!("blindlist allow {CONFIG} listed-8.example");
    rehearsal.run_script(&script).expect_exit_code(0);
    let expected = rehearsal.run_script(&format!("blindlist export {CONFIG}")).expect_exit_code(0).stdout;
    let run_script = |script: &str| rehearsal.run_script(&[get_commands("Replace the deployment"), script].concat());
    rehearsal.run_script(&format!("blindlist export {CONFIG} --feed-state state")).expect_error("run `feeds freeze`");
    let import = get_commands("Import the list").replace("site=g1 stop_nodes publisher", "true");
    run_script(&[SMALL_PLAN, get_commands("Create the sites"), &import].concat()).expect_exit_code(0);
    rehearsal.run_script(&publish("after.example")).expect_error("frozen");
    run_script("site=g1 stop_nodes publisher").expect_exit_code(0);
    rehearsal.run_script(&publish("after.example")).expect_exit_code(2);

    let restart_agent = "stop_node user/run/agent; for party in a b; do site=g1 stop_nodes $party; done; port=$PORT\n";
    run_script(&[get_commands("Start the servers"), restart_agent, get_commands("Start an agent")].concat())
        .expect_exit_code(0);
    let check = || rehearsal.run_script("blindlist check --config user/agent.toml before.example");
    wait_until("the agent answers from the new deployment", || check().exit_code == Some(1));
    assert!(run_script(&format!("blindlist export {CONFIG}")).expect_exit_code(0).stdout == expected);
    let report = run_script(&publish("listed-8.example")).expect_exit_code(0).parse_lines().remove(0);
    assert_eq!(report["allowlisted"][0], "listed-8.example/");
}

#[test]
fn export_of_a_list_that_is_not_frozen_needs_the_newest_version_and_no_publisher() {
    let rehearsal = Rehearsal::start("");
    let publish = format!("blindlist publish {CONFIG} --update <(echo new.example)");
    let number = rehearsal.run_script(&publish).expect_exit_code(0).parse_lines()[0]["version"].as_u64().unwrap();
    let run_on_store = |arguments: &str| {
        rehearsal
            .run_script(&format!("on_host a-0 blindlist export --config g1/nodes/a-store-0/config.toml {arguments}"))
    };
    wait_until("the store has the version", || run_on_store(&format!("--version {number}")).exit_code == Some(0));
    let export = |options: &str| run_on_store(&format!("--feed-state $(mktemp -u -p .) --version {options}"));
    export(&number.to_string()).expect_error("publisher-0 runs");
    rehearsal.run_script("stop_nodes publisher").expect_exit_code(0);
    wait_until("the store misses the publisher", || !export("1").stderr.contains("publisher-0 runs"));
    export("1").expect_error(&format!("the newest version is {number}"));
    assert_eq!(export(&number.to_string()).expect_exit_code(0).stdout.lines().count(), 5001);
    rehearsal.run_script("stop_nodes a").expect_exit_code(0);
    export(&number.to_string()).expect_error("may lack changes");
    export(&format!("{number} --discard-later-versions")).expect_exit_code(0);
}
