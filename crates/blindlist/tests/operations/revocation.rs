//! A revocation holds during a rotation, whatever the hosts are called, and after files are restored from a backup.

use blindlist_deploy::site::DeploymentDirectory;
use blindlist_protocol::{Delegation, KeyStatement, NodeId, Operator, Party, Role};

use crate::harness::Outcome;
use crate::rehearsal::Rehearsal;

const SIGN: &str = "blindlist init sign --dir a/g1 --root-key a/offline/root.toml";
const REMOVE_SIGNER_STATE: &str = "rm a/offline/signer-state.*";

fn revoke_keys(rehearsal: &Rehearsal, selection: &str) -> Outcome {
    let script = format!("blindlist init revoke --dir a/g1 --root-key a/offline/root.toml {selection}");
    rehearsal.run_script(&script).expect_exit_code(0)
}

fn read_store_delegation(rehearsal: &Rehearsal, index: usize) -> Delegation {
    DeploymentDirectory::new(&rehearsal.get_path("a/g1"))
        .read_delegation(NodeId::new(Operator::A, Role::Store, index))
        .unwrap()
}

fn read_statement(rehearsal: &Rehearsal) -> KeyStatement {
    DeploymentDirectory::new(&rehearsal.get_path("a/g1")).read_key_statement(Party::A).unwrap()
}

fn list_revoked_stores(rehearsal: &Rehearsal) -> [bool; 3] {
    list_revoked_stores_in(rehearsal, "a/g1")
}

/// Returns whether the statement in the directory `site` revokes the newest delegation of each store.
fn list_revoked_stores_in(rehearsal: &Rehearsal, site: &str) -> [bool; 3] {
    let statement = DeploymentDirectory::new(&rehearsal.get_path(site)).read_key_statement(Party::A).unwrap();
    [0, 1, 2].map(|index| statement.is_revoked(&read_store_delegation(rehearsal, index)))
}

#[test]
fn revocation_of_a_host_covers_its_installed_and_signed_keys() {
    let rehearsal = Rehearsal::configure("");
    let installed = read_store_delegation(&rehearsal, 1);
    rehearsal.run_script("blindlist init push --dir a/g1 --rotate --host a-1; sign_offline a").expect_exit_code(0);
    let output = revoke_keys(&rehearsal, "--host a-1").stdout;
    let nodes = Vec::from_iter(output.lines().filter_map(|line| line.strip_prefix("revoked every key of ")));
    assert_eq!(nodes, ["a-store-1", "a-worker-1", "a-worker-4", "a-frontend-1"]);
    assert!(read_statement(&rehearsal).is_revoked(&installed));
    assert_eq!(list_revoked_stores(&rehearsal), [false, true, false]);
    rehearsal.run_sections(&["Replace the stolen key"]);
    assert_eq!(list_revoked_stores(&rehearsal), [false; 3]);
}

#[test]
fn revocation_covers_the_keys_from_under_every_former_name_and_address() {
    let rehearsal = Rehearsal::configure("");
    let first = read_store_delegation(&rehearsal, 1);
    let script = r#"sed -i -e 's/^a-1 = /a-new = /' -e 's/^a-2 = /a-1 = /' a/g1/site.toml
                    mv hosts/a-1 hosts/a-new; mv hosts/a-2 hosts/a-1
                    blindlist init push --dir a/g1 --rotate --host a-new; sign_offline a
                    sed -i -e 's/^a-new = /a-final = /' -e "s/\"$network.1.2\"/\"$network.1.9\"/" a/g1/site.toml"#;
    rehearsal.run_script(script).expect_exit_code(0);
    revoke_keys(&rehearsal, "--host a-final");
    assert!(read_statement(&rehearsal).is_revoked(&first));
    assert_eq!(list_revoked_stores(&rehearsal), [false, true, false]);
}

#[test]
fn machine_that_takes_the_name_and_address_of_a_revoked_one_keeps_its_keys() {
    let rehearsal = Rehearsal::configure("");
    revoke_keys(&rehearsal, "--host a-0");
    let script = r#"sed -i -e 's/^a-0 = /a-new = /' -e "s/\"$network.1.1\"/\"$network.1.9\"/" \
                        -e 's/^a-1 = /a-0 = /' -e "s/\"$network.1.2\"/\"$network.1.1\"/" a/g1/site.toml
                    rm -r hosts/a-0; mv hosts/a-1 hosts/a-0
                    blindlist init push --dir a/g1 --rotate --host a-new; sign_offline a; blindlist init push --dir a/g1"#;
    let expected = read_store_delegation(&rehearsal, 1).verifying_key;
    rehearsal.run_script(script).expect_exit_code(0);
    assert_eq!(list_revoked_stores(&rehearsal), [false; 3]);
    assert_eq!(read_store_delegation(&rehearsal, 1).verifying_key, expected);
}

#[test]
fn root_is_replaced_while_a_revoked_host_awaits_its_keys() {
    for selects_key in [false, true] {
        let rehearsal = Rehearsal::configure("");
        let revoked_key = read_store_delegation(&rehearsal, 1).verifying_key;
        revoke_keys(&rehearsal, &if selects_key { format!("--key {revoked_key}") } else { "--host a-1".into() });
        let script =
            "blindlist init rotate-root --dir a/g1 --root-key a/offline/root.toml --new-root-key a/offline/next.toml
                      mv a/offline/next.toml a/offline/root.toml";
        rehearsal.run_script(script).expect_exit_code(0);
        rehearsal.expect_partial_failure(SIGN, "its key is revoked");
        revoke_keys(&rehearsal, "--previous-root");
        rehearsal.expect_partial_failure(SIGN, "its key is revoked");
        rehearsal
            .run_script(&format!("blindlist init push --dir a/g1 --rotate --host a-1 && {SIGN}"))
            .expect_exit_code(0);
        assert_ne!(read_store_delegation(&rehearsal, 1).verifying_key, revoked_key);
    }
}

#[test]
fn request_that_precedes_a_revocation_gets_no_delegation_although_the_revoking_site_lacked_it() {
    for (party, node) in [("a", "a-store-1"), ("publisher", "publisher-0")] {
        let rehearsal = Rehearsal::configure("");
        let run_script = |script: &str| {
            let variables =
                format!("party={party} node={node}; key=\"--dir $party/g1 --root-key $party/offline/root.toml\"");
            rehearsal.run_script(&format!("{variables}; exec >&2; {script}"))
        };
        // In the second round the node has no valid key.
        for _ in 0..2 {
            let script = "blindlist init push --dir $party/g1 --rotate $node; mv $party/g1/{requests,delegations} .
                          blindlist init revoke $key $node; mv requests delegations $party/g1";
            run_script(script).expect_exit_code(0);
            assert!(run_script("blindlist init sign $key").expect_exit_code(1).stderr.contains("its key is revoked"));
            run_script("blindlist init push --dir $party/g1").expect_exit_code(0);
            run_script("blindlist init delegate $key $node").expect_error("its key is revoked");
        }
        run_script("blindlist init push --dir $party/g1 --rotate $node; blindlist init sign $key").expect_exit_code(0);
    }
}

#[test]
fn revocation_covers_an_expired_key_and_blocks_its_renewal() {
    let rehearsal = Rehearsal::configure("");
    let script =
        "blindlist init delegate --dir a/g1 --root-key a/offline/root.toml --not-after $(($(date +%s) + 6)) a-store-1
                  sleep 7";
    rehearsal.run_script(script).expect_exit_code(0);
    revoke_keys(&rehearsal, "a-store-1");
    rehearsal.expect_partial_failure(&format!("{REMOVE_SIGNER_STATE}; {SIGN}"), "a-store-1: its key is revoked");
}

#[test]
fn repeated_rotation_keeps_the_key_that_is_being_signed_when_the_statement_changes() {
    let rehearsal = Rehearsal::configure("");
    let rotate =
        || rehearsal.run_script("blindlist init push --dir a/g1 --rotate a-store-0").expect_exit_code(0).stdout;
    let expected = rotate();
    revoke_keys(&rehearsal, "a-store-1");
    assert_eq!(rotate(), expected);
}

#[test]
fn serial_beyond_the_next_revocation_gets_no_delegation() {
    let rehearsal = Rehearsal::configure("");
    let script = format!("sed -i 's/^key_serial = 0/key_serial = 2/' a/g1/requests/a-store-1.toml; {SIGN}");
    rehearsal.run_script(&script).expect_error("key_serial is 2; expected 0 or the next");
}

#[test]
fn revocation_survives_the_restore_of_the_site_or_of_the_root_key() {
    for directory in ["a/g1", "a/offline"] {
        let rehearsal = Rehearsal::configure("");
        rehearsal.run_script(&format!("cp -a {directory} backup")).expect_exit_code(0);
        revoke_keys(&rehearsal, "a-store-0 a-store-1");
        rehearsal
            .run_script("blindlist init push --dir a/g1 --rotate a-store-{0,1}; sign_offline a")
            .expect_exit_code(0);
        let replacement = read_store_delegation(&rehearsal, 0);
        rehearsal.run_script(&format!("rm -r {directory}; mv backup {directory}")).expect_exit_code(0);
        revoke_keys(&rehearsal, "a-store-0 a-store-2");
        let statement = read_statement(&rehearsal);
        let serials = [0, 1, 2].map(|index| statement.get_min_key_serial(NodeId::new(Operator::A, Role::Store, index)));
        assert!(serials == [4, 2, 2] && statement.is_revoked(&replacement), "{directory}: {serials:?}");
    }
}

#[test]
fn host_refuses_a_site_that_lacks_one_of_its_revocations_until_the_statements_are_merged() {
    let rehearsal = Rehearsal::configure("");
    rehearsal.run_script("mkdir restored; cp -a a/g1 a/offline restored").expect_exit_code(0);
    revoke_keys(&rehearsal, "a-store-1");
    rehearsal.run_script("blindlist init push --dir a/g1 a-store-0").expect_exit_code(0);
    let revoke = "blindlist init revoke --dir restored/g1 --root-key restored/offline/root.toml a-store-2 >/dev/null";
    let push = "blindlist init push --dir restored/g1 a-store-0";
    rehearsal.run_script(&format!("{revoke}; {push}")).expect_error("lacks changes of the host's");
    assert_eq!(list_revoked_stores_in(&rehearsal, "hosts/a-0/g1"), [false, true, false]);
    rehearsal
        .run_script(&format!("cp a/g1/public/a-keys.toml restored/g1/public; {revoke}; {push}"))
        .expect_exit_code(0);
    assert_eq!(list_revoked_stores_in(&rehearsal, "hosts/a-0/g1"), [false, true, true]);
}

#[test]
fn host_refuses_a_revocation_from_backups_that_reaches_only_the_present_minimum() {
    let rehearsal = Rehearsal::configure("");
    rehearsal.run_script("mkdir restored; cp -a a/g1 a/offline restored").expect_exit_code(0);
    revoke_keys(&rehearsal, "a-store-1");
    rehearsal.run_script("blindlist init push --dir a/g1 --rotate a-store-1; sign_offline a").expect_exit_code(0);
    rehearsal.run_script("blindlist init push --dir a/g1").expect_exit_code(0);
    let revoke = "blindlist init revoke --dir restored/g1 --root-key restored/offline/root.toml a-store-1 >/dev/null";
    let push = "blindlist init push --dir restored/g1 a-store-0";
    rehearsal.run_script(&format!("{revoke}; {push}")).expect_error("repeat each revocation");
    assert_eq!(list_revoked_stores_in(&rehearsal, "hosts/a-0/g1"), [false; 3]);
    rehearsal
        .run_script(&format!("cp a/g1/public/a-keys.toml restored/g1/public; {revoke}; {push}"))
        .expect_exit_code(0);
    assert_eq!(list_revoked_stores_in(&rehearsal, "hosts/a-0/g1"), [false, true, false]);
}

#[test]
fn revoked_key_gets_no_delegation_after_its_root_is_retired() {
    let rehearsal = Rehearsal::configure("");
    rehearsal.run_script("cp -a hosts/a-1/g1/nodes backup").expect_exit_code(0);
    revoke_keys(&rehearsal, "--host a-1");
    rehearsal.run_sections(&["Replace the stolen key", "Replace a root", "Retire the previous root"]);
    rehearsal.run_script(REMOVE_SIGNER_STATE).expect_exit_code(0);
    rehearsal
        .run_script("rm -r hosts/a-1/g1/nodes; mv backup hosts/a-1/g1/nodes; blindlist init push --dir a/g1")
        .expect_exit_code(0);
    rehearsal.expect_partial_failure("sign_offline a", "its key is revoked");
}

#[test]
fn restored_site_signs_no_replaced_key_and_no_used_directory_serial() {
    let rehearsal = Rehearsal::configure("");
    for (party, node) in [("a", "a-store-0"), ("publisher", "publisher-0")] {
        let sign = format!("blindlist init delegate --dir restored/{party} --root-key {party}/offline/root.toml");
        let script = format!(
            "copy_site {party}/g1 restored/{party}; blindlist init push --dir {party}/g1 --rotate {node}; sign_offline {party}"
        );
        rehearsal.run_script(&script).expect_exit_code(0);
        rehearsal.run_script(&sign).expect_error("its key is revoked or replaced");
        let script = format!("blindlist init push --dir restored/{party}; {}", sign.replace("delegate", "sign"));
        rehearsal.run_script(&script).expect_exit_code(0);
    }
    rehearsal.run_script("grep -x 'serial = 3' restored/a/public/a-directory.toml").expect_exit_code(0);
}

#[test]
fn signature_for_a_replaced_publisher_host_revokes_the_lost_key() {
    let rehearsal = Rehearsal::configure("");
    let site = DeploymentDirectory::new(&rehearsal.get_path("publisher/g1"));
    let read_delegation = || site.read_delegation(NodeId::new_publisher(0)).unwrap();
    for _ in 0..2 {
        let lost = read_delegation();
        let script = "rm -r hosts/publisher; blindlist init push --dir publisher/g1; sign_offline publisher
                      blindlist init push --dir publisher/g1";
        rehearsal.run_script(script).expect_exit_code(0);
        let statement = site.read_key_statement(Party::Publisher).unwrap();
        assert!(statement.is_revoked(&lost) && !statement.is_revoked(&read_delegation()));
    }
}

#[test]
fn site_from_a_backup_signs_no_second_publisher_key_with_the_same_serial() {
    for has_statement in [true, false] {
        let rehearsal = Rehearsal::configure("");
        let site = DeploymentDirectory::new(&rehearsal.get_path("publisher/g1"));
        let read_delegation = || site.read_delegation(NodeId::new_publisher(0)).unwrap();
        let rotate = "blindlist init push --dir publisher/g1 --rotate; sign_offline publisher";
        rehearsal.run_script(&format!("cp -a publisher/g1 backup; {rotate}")).expect_exit_code(0);
        let lost = read_delegation();
        rehearsal.run_script("rm -r hosts/publisher publisher/{g1,medium}; mv backup publisher/g1").expect_exit_code(0);
        // Either signature fails, and gives the site the root's statement.
        let push = if has_statement { "" } else { "blindlist init push --dir publisher/g1; " };
        rehearsal.expect_partial_failure(&format!("{push}sign_offline publisher"), "its key is revoked or replaced");
        rehearsal.run_script(rotate).expect_exit_code(0);
        let statement = site.read_key_statement(Party::Publisher).unwrap();
        assert!(statement.is_revoked(&lost) && !statement.is_revoked(&read_delegation()));
    }
}
