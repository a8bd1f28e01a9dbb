//! A revocation holds in every generation, during a rotation, and after files are restored from a backup.

use blindlist_deploy::site::Site;
use blindlist_protocol::{KeyStatement, NodeId, Operator, Party, PublicKey, Role};

use crate::harness::{Outcome, wait_until};
use crate::rehearsal::{Rehearsal, SMALL_PLAN, get_commands};

/// Leaves the files that a release without ledgers has.
const REMOVE_LEDGERS: &str = "find . -name 'key-ledger*' -delete";

fn revoke_keys(rehearsal: &Rehearsal, site: &str, selection: &str) -> Outcome {
    let script = format!("blindlist init revoke --dir a/{site} --root-key a/offline/root.toml {selection}");
    rehearsal.run_script(&script).expect_exit_code(0)
}

fn read_store_key(rehearsal: &Rehearsal, site: &str, index: usize) -> PublicKey {
    let node = NodeId::new(Operator::A, Role::Store, index);
    Site::new(&rehearsal.get_path(&format!("a/{site}"))).read_delegated_key(node).unwrap()
}

fn read_statement(rehearsal: &Rehearsal, site: &str) -> KeyStatement {
    Site::new(&rehearsal.get_path(&format!("a/{site}"))).read_key_statement(Party::A).unwrap()
}

fn create_second_generation(rehearsal: &Rehearsal) {
    let script = [get_commands("Raise `max_records`"), SMALL_PLAN, get_commands("Create the sites")].concat();
    rehearsal.run_script(&script).expect_exit_code(0);
}

#[test]
fn push_of_one_generation_revokes_in_the_running_nodes_of_the_other() {
    let rehearsal = Rehearsal::start("");
    create_second_generation(&rehearsal);
    revoke_keys(&rehearsal, "g2", "a-store-1");
    rehearsal.run_script("blindlist init push --dir a/g2 a-store-0").expect_exit_code(0);
    assert!(read_statement(&rehearsal, "g1").is_revoked(&read_store_key(&rehearsal, "g2", 1)));
    wait_until("the other operator's nodes of generation 1 have the statement", || {
        let reports = rehearsal.get_reports("b/g1");
        let mut servers = reports.values().map(|report| report.details.process.as_server().unwrap());
        !reports.is_empty() && servers.all(|server| server.key_statement_serials == [1001, 0, 0])
    });
}

#[test]
fn push_fails_while_a_generation_with_valid_keys_has_no_site_beside_it() {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    revoke_keys(&rehearsal, "g2", "a-store-1");
    let push_after = |script| rehearsal.run_script(&format!("{script}; blindlist init push --dir a/g2 >/dev/null"));
    push_after("mv a/g1 moved").expect_error("generation 1 may still accept revoked keys");
    push_after("ln -s ../moved a/g1").expect_exit_code(0);
    assert!(read_statement(&rehearsal, "g1").is_revoked(&read_store_key(&rehearsal, "g2", 1)));
    let options = [0, 1, 2].map(|index| format!("--key {}", read_store_key(&rehearsal, "g1", index))).join(" ");
    push_after("rm a/g1").expect_error(&options);
    revoke_keys(&rehearsal, "g2", &options);
    push_after("true").expect_exit_code(0);
}

#[test]
fn forked_statements_of_two_generations_fail_a_push_until_signing_merges_them() {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    let keys = [1, 2].map(|byte| blindlist_protocol::ByteArray([byte; 32]));
    for (site, key) in ["g1", "g2"].into_iter().zip(keys) {
        rehearsal.run_script(REMOVE_LEDGERS).expect_exit_code(0);
        revoke_keys(&rehearsal, site, &format!("--key {key}"));
    }
    rehearsal.run_script(REMOVE_LEDGERS).expect_exit_code(0);
    rehearsal.run_script("blindlist init push --dir a/g2 >/dev/null").expect_error("may still accept revoked keys");
    rehearsal.run_script("sign_offline a; site=g2; sign_offline a; blindlist init push --dir a/g2").expect_exit_code(0);
    for site in ["g1", "g2"] {
        assert!(keys.iter().all(|key| read_statement(&rehearsal, site).is_revoked(key)), "{site}");
    }
}

#[test]
fn revocation_of_a_host_covers_installed_and_pending_keys_and_other_generations() {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    let installed_key = read_store_key(&rehearsal, "g1", 1);
    rehearsal.run_script("blindlist init push --dir a/g1 --rotate --host a-1; sign_offline a").expect_exit_code(0);
    revoke_keys(&rehearsal, "g1", "--host a-1");
    let statement = read_statement(&rehearsal, "g1");
    let keys = [installed_key, read_store_key(&rehearsal, "g1", 1), read_store_key(&rehearsal, "g2", 1)];
    assert_eq!(keys.map(|key| statement.is_revoked(&key)), [true; 3]);
    rehearsal.run_sections(&["Replace the stolen key"]);
    assert!((0..3).all(|index| !statement.is_revoked(&read_store_key(&rehearsal, "g1", index))));
}

/// Edits the site files with `script`, revokes `host` in generation 1, and returns which stores of generation 2 lost their key.
fn revoke_edited_host(script: &str, host: &str) -> [bool; 3] {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    rehearsal.run_script(script).expect_exit_code(0);
    revoke_keys(&rehearsal, "g1", &format!("--host {host}"));
    let statement = read_statement(&rehearsal, "g1");
    [0, 1, 2].map(|index| statement.is_revoked(&read_store_key(&rehearsal, "g2", index)))
}

#[test]
fn revocation_of_a_host_follows_all_its_former_names_without_the_other_site() {
    let script = "sed -i 's/^a-1 = /a-new = /' a/g[12]/site.toml
                  blindlist init push --dir a/g1 --rotate --host a-new; sign_offline a
                  sed -i 's/^a-new = /a-final = /' a/g1/site.toml; rm a/g2/site.toml";
    assert_eq!(revoke_edited_host(script, "a-final"), [false, true, false]);
}

#[test]
fn revocation_of_a_host_covers_its_keys_under_a_name_that_another_host_has_taken() {
    let script = "sed -i -e 's/^a-1 = /a-new = /' -e 's/^a-2 = /a-1 = /' a/g[12]/site.toml";
    assert_eq!(revoke_edited_host(script, "a-new"), [false, true, false]);
}

#[test]
fn revocation_of_a_host_covers_its_address_under_another_name() {
    let script = "sed -i 's/^a-1 = /a-new = /' a/g2/site.toml
                  blindlist init push --dir a/g2 --rotate --host a-new; find . -name 'key-ledger*' -delete
                  rm a/g2/delegations/a-store-1.toml; site=g2 sign_offline a";
    assert_eq!(revoke_edited_host(script, "a-1"), [false, true, false]);
}

#[test]
fn revocation_of_a_former_machine_spares_the_one_that_the_other_generation_has_moved_to() {
    let script = r#"rm -r a/g2/nodes/a-store-1
                    sed -i -e 's/^a-1 = /a-new = /' -e "s/\"$network.1.2\"/\"$network.1.9\"/" a/g2/site.toml
                    blindlist init push --dir a/g2; site=g2 sign_offline a"#;
    assert_eq!(revoke_edited_host(script, "a-1"), [false; 3]);
}

#[test]
fn revocation_of_a_host_is_saved_but_fails_beside_an_unreadable_site() {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    let script = "truncate -s 100 a/g2/key-ledger.toml
                  blindlist init revoke --dir a/g1 --root-key a/offline/root.toml --host a-1";
    rehearsal.run_script(script).expect_error("g2/key-ledger.toml");
    let statement = read_statement(&rehearsal, "g1");
    assert!(["g1", "g2"].iter().all(|site| statement.is_revoked(&read_store_key(&rehearsal, site, 1))));
}

#[test]
fn root_is_replaced_while_a_revoked_host_awaits_its_keys() {
    let rehearsal = Rehearsal::configure("");
    revoke_keys(&rehearsal, "g1", "--host a-1");
    let revoked_key = read_store_key(&rehearsal, "g1", 1);
    let script =
        "blindlist init rotate-root --dir a/g1 --root-key a/offline/root.toml --new-root-key a/offline/next.toml
                  mv a/offline/next.toml a/offline/root.toml";
    rehearsal.run_script(script).expect_exit_code(0);
    let sign = "blindlist init sign --dir a/g1 --root-key a/offline/root.toml";
    rehearsal.run_script(sign).expect_error("its key is revoked");
    revoke_keys(&rehearsal, "g1", "--previous-root");
    rehearsal.run_script(sign).expect_error("its key is revoked");
    rehearsal.run_script(&format!("blindlist init push --dir a/g1 --rotate --host a-1 && {sign}")).expect_exit_code(0);
    assert_ne!(read_store_key(&rehearsal, "g1", 1), revoked_key);
}

#[test]
fn second_revocation_of_a_host_keeps_the_new_keys_of_the_other_generation() {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    rehearsal.run_sections(&["A stolen key", "Replace the stolen key"]);
    let script = "blindlist init revoke --dir a/g2 --root-key a/offline/root.toml --host a-1";
    rehearsal.run_script(script).expect_error("are revoked already");
    rehearsal.run_script("sign_offline a").expect_exit_code(0);
    assert!(!read_statement(&rehearsal, "g1").is_revoked(&read_store_key(&rehearsal, "g1", 1)));
}

#[test]
fn request_that_precedes_a_revocation_of_its_host_gets_no_delegation() {
    let rehearsal = Rehearsal::configure("");
    create_second_generation(&rehearsal);
    let install =
        "site=g2 send_files publisher publisher-{root,addresses,generation}.toml; blindlist init push --dir a/g2";
    rehearsal.run_script(install).expect_exit_code(0);
    let sign = "blindlist init sign --dir a/g2 --root-key a/offline/root.toml";
    // The second revocation finds no further key.
    for _ in 0..2 {
        rehearsal.run_script("blindlist init push --dir a/g2 --rotate --host a-1 --host a-2").expect_exit_code(0);
        revoke_keys(&rehearsal, "g1", "--host a-1");
        rehearsal.run_script(sign).expect_error("older than a revocation");
        rehearsal.run_script("blindlist init push --dir a/g2").expect_exit_code(0);
        rehearsal.run_script(sign).expect_error("older than a revocation");
    }
    rehearsal.run_script(&format!("blindlist init push --dir a/g2 --rotate --host a-1 && {sign}")).expect_exit_code(0);
}

#[test]
fn request_that_a_restored_site_lacks_gets_no_delegation_after_a_revocation_of_its_node() {
    let rehearsal = Rehearsal::configure("");
    let script = "cp -a a/g1/requests backup; blindlist init push --dir a/g1 --rotate a-store-1
                  mv a/g1/requests current; mv backup a/g1/requests";
    rehearsal.run_script(script).expect_exit_code(0);
    revoke_keys(&rehearsal, "g1", "a-store-1");
    rehearsal
        .run_script("blindlist init push --dir a/g1 >/dev/null; sign_offline a")
        .expect_error("older than a revocation");
}

#[test]
fn revocation_of_a_host_without_delegations_covers_its_requests() {
    let rehearsal = Rehearsal::configure("");
    let key = read_store_key(&rehearsal, "g1", 1);
    rehearsal.run_script(&format!("rm -r a/g1/delegations; {REMOVE_LEDGERS}")).expect_exit_code(0);
    revoke_keys(&rehearsal, "g1", "--host a-1");
    assert!(read_statement(&rehearsal, "g1").is_revoked(&key));
}

#[test]
fn revocation_survives_the_restore_of_the_site_or_of_the_root_key() {
    for directory in ["a/g1", "a/offline"] {
        let rehearsal = Rehearsal::configure("");
        rehearsal.run_script(&format!("cp -a {directory} backup")).expect_exit_code(0);
        revoke_keys(&rehearsal, "g1", "a-store-1");
        rehearsal.run_script(&format!("rm -r {directory}; mv backup {directory}")).expect_exit_code(0);
        revoke_keys(&rehearsal, "g1", "a-store-2");
        let statement = read_statement(&rehearsal, "g1");
        assert!((1..3).all(|index| statement.is_revoked(&read_store_key(&rehearsal, "g1", index))), "{directory}");
    }
}

#[test]
fn host_refuses_a_site_that_lacks_one_of_its_revocations() {
    let rehearsal = Rehearsal::configure("");
    rehearsal.run_script("mkdir restored; cp -a a/g1 a/offline restored").expect_exit_code(0);
    revoke_keys(&rehearsal, "g1", "a-store-1");
    let script = "blindlist init revoke --dir restored/g1 --root-key restored/offline/root.toml a-store-2 >/dev/null
                  blindlist init push --dir restored/g1 a-store-0";
    rehearsal.run_script(script).expect_error("lacks changes of the host's");
    assert!(read_statement(&rehearsal, "g1").is_revoked(&read_store_key(&rehearsal, "g1", 1)));
}

#[test]
fn revoked_key_gets_no_delegation_after_its_root_is_retired() {
    let rehearsal = Rehearsal::configure("");
    rehearsal.run_script("cp -a a/g1/nodes backup").expect_exit_code(0);
    rehearsal.run_sections(&["A stolen key", "Replace the stolen key"]);
    rehearsal.run_script(REMOVE_LEDGERS).expect_exit_code(0);
    rehearsal.run_sections(&["Replace a root", "Retire the previous root"]);
    rehearsal.run_script("rm -r a/g1/nodes; mv backup a/g1/nodes; blindlist init push --dir a/g1").expect_exit_code(0);
    rehearsal.run_script("sign_offline a").expect_error("its key is revoked");
}

#[test]
fn restored_site_signs_no_replaced_key_and_no_used_directory_serial() {
    let rehearsal = Rehearsal::configure("");
    let sign = "blindlist init sign --dir restored/g1 --root-key a/offline/root.toml";
    let script = "copy_site a/g1 restored/g1; blindlist init push --dir a/g1 --rotate a-store-0; sign_offline a";
    rehearsal.run_script(script).expect_exit_code(0);
    rehearsal.run_script(sign).expect_error("its key has been replaced");
    rehearsal.run_script(&format!("blindlist init push --dir restored/g1; {sign}")).expect_exit_code(0);
    rehearsal.run_script("grep -x 'serial = 3' restored/g1/public/a-directory.toml").expect_exit_code(0);
}
