//! A revocation holds during a rotation, and after files are restored from a backup.

use blindlist_deploy::site::Site;
use blindlist_protocol::{KeyStatement, NodeId, Operator, Party, PublicKey, Role};

use crate::harness::Outcome;
use crate::rehearsal::Rehearsal;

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

#[test]
fn revocation_of_a_host_covers_installed_and_pending_keys() {
    let rehearsal = Rehearsal::configure("");
    let installed_key = read_store_key(&rehearsal, "g1", 1);
    rehearsal.run_script("blindlist init push --dir a/g1 --rotate --host a-1; sign_offline a").expect_exit_code(0);
    revoke_keys(&rehearsal, "g1", "--host a-1");
    let statement = read_statement(&rehearsal, "g1");
    let keys = [installed_key, read_store_key(&rehearsal, "g1", 1)];
    assert_eq!(keys.map(|key| statement.is_revoked(&key)), [true; 2]);
    rehearsal.run_sections(&["Replace the stolen key"]);
    assert!((0..3).all(|index| !statement.is_revoked(&read_store_key(&rehearsal, "g1", index))));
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
