//! The commands of a backup and a restore either have their effect or fail.

use crate::harness::wait_until;
use crate::rehearsal::{Rehearsal, get_commands};

const PUBLISHER: &str = "--config publisher/g1/nodes/publisher-0/config.toml";
const ERASE_DATA: &str = "for party in publisher a b; do erase_data $party; done";
const PUSH_BACKUP: &str = "blindlist init push --dir a/g1 --seed publisher/g1/public/backup.seed >&2";

fn restore_without_erasing(rehearsal: &Rehearsal) {
    let outcome = rehearsal.run_script(get_commands("Restore")).expect_exit_code(0);
    assert_eq!(outcome.stderr.matches("took the seed file").count(), 7, "{outcome:?}");
    let export = rehearsal.run_script(&format!("blindlist export {PUBLISHER}")).expect_exit_code(0);
    assert_eq!(export.stdout.lines().count(), 5000);
}

#[test]
fn empty_nodes_start_no_list_and_take_the_backup_beside_other_files() {
    let rehearsal = Rehearsal::start("");
    rehearsal.run_sections(&["Back up"]);
    let script = format!(
        "directories=$(ls -d hosts/*/data/g1/*/data); {ERASE_DATA}
        for directory in $directories; do mkdir -p $directory/lost+found; done
        for party in publisher a b; do start_nodes $party; done"
    );
    rehearsal.run_script(&script).expect_exit_code(0);
    wait_until("all nodes respond", || rehearsal.get_process_ids().len() == 23);
    let publish = format!("blindlist publish {PUBLISHER} --update <(echo new.example)");
    rehearsal.run_script(&publish).expect_error("no version is saved");
    rehearsal.run_script(PUSH_BACKUP).expect_error("a-store-0 is running");
    restore_without_erasing(&rehearsal);
}

fn publish_version(rehearsal: &Rehearsal) -> u64 {
    let script = format!("blindlist publish {PUBLISHER} --update <(echo new.example)");
    let report: serde_json::Value = rehearsal.run_script(&script).expect_exit_code(0).parse_lines().remove(0);
    report["version"].as_u64().unwrap()
}

#[test]
fn second_first_version_continues_above_the_lost_versions_once_its_restore_is_declared() {
    let rehearsal = Rehearsal::start("");
    assert!(publish_version(&rehearsal) < 128 << 40);
    let script = format!(
        "{ERASE_DATA}
        print_list | on_host publisher blindlist init seed --dir g1 --list - >publisher/g1/public/backup.seed"
    );
    rehearsal.run_script(&script).expect_exit_code(0);
    rehearsal.run_sections(&["Restore"]);
    assert_eq!(publish_version(&rehearsal), (128 << 40) + 1);
}

#[test]
fn restore_needs_all_three_signatures_and_consent_to_the_loss_of_later_versions() {
    let rehearsal = Rehearsal::start("");
    publish_version(&rehearsal);
    rehearsal.run_sections(&["Back up"]);
    let lost_number = publish_version(&rehearsal);
    let request = "blindlist init restore --dir publisher/g1 --seed publisher/g1/public/backup.seed";
    let push = PUSH_BACKUP.replace("a/g1", "publisher/g1 --restore");
    rehearsal.run_script(&push.replace("--restore", "")).expect_error("takes only with --restore");
    rehearsal.run_script(&push).expect_error("no restore of it is declared");
    rehearsal.run_script(request).expect_error(&format!("publisher-0 has version {lost_number}"));

    let sign = "blindlist init restore --dir publisher/g1 --root-key publisher/offline/root.toml";
    rehearsal.run_script(&format!("{request} --discard-later-versions; {sign}")).expect_exit_code(0);
    rehearsal.run_script(sign).expect_error("this root key has signed serial 128");
    rehearsal.run_script(&push).expect_error("a-restore.toml is missing");
    assert_eq!(publish_version(&rehearsal), lost_number + 1);

    // The publisher's root has used serial 128, and the data directories stay.
    let options = "restore_options='--serial 129 --discard-later-versions'";
    rehearsal.run_script(&format!("{options}\n{}", get_commands("Restore"))).expect_exit_code(0);
    assert_eq!(publish_version(&rehearsal), (129 << 40) + 1);
    assert!(rehearsal.get_path("hosts/a-0/data/g1/a-store-0/data/abandoned-before-129").is_dir());
}

#[test]
fn repeated_restore_keeps_the_new_history_unless_its_serial_is_higher() {
    let rehearsal = Rehearsal::start("");
    let restore =
        |options: &str| rehearsal.run_script(&format!("restore_options='{options}'\n{}", get_commands("Restore")));
    rehearsal.run_sections(&["Back up", "Restore"]);
    let number = publish_version(&rehearsal);
    for options in ["", "--discard-later-versions --serial 128"] {
        restore(options).expect_exit_code(0);
        let export = rehearsal.run_script(&format!("blindlist export {PUBLISHER} --version {number} --urls"));
        assert!(export.expect_exit_code(0).stdout.contains("new.example"));
    }

    rehearsal.run_script("rm publisher/g1/public/a-restore.toml").expect_exit_code(0);
    restore("--discard-later-versions").expect_error("has versions of history 128");
    restore("--discard-later-versions --serial 129").expect_exit_code(0);
    assert_eq!(publish_version(&rehearsal), (129 << 40) + 1);
}

#[test]
fn push_refuses_a_damaged_backup_and_nodes_that_have_other_versions() {
    let rehearsal = Rehearsal::start("");
    let script = format!("stop_nodes a a-store-0; blindlist publish {PUBLISHER} --update <(echo new.example)");
    rehearsal.run_script(&script).expect_exit_code(0);
    rehearsal.run_sections(&["Back up"]);
    rehearsal.run_script(PUSH_BACKUP).expect_error("a-store-0 has versions 1 to");
    let script =
        "head -c -100 publisher/g1/public/backup.seed >cut.seed; blindlist init push --dir b/g1 --seed cut.seed";
    rehearsal.run_script(script).expect_error("does not match its checksum");
    let outcome = rehearsal.run_script(&PUSH_BACKUP.replace("a/g1", "b/g1")).expect_exit_code(0);
    assert!(outcome.stderr.contains("b-store-0 already has"), "{outcome:?}");
}

#[test]
fn export_of_the_newest_version_needs_the_confirmation_of_a_running_node() {
    let rehearsal = Rehearsal::start("");
    let script = format!("stop_nodes a a-store-0; blindlist publish {PUBLISHER} --update <(echo new.example)");
    rehearsal.run_script(&script).expect_exit_code(0);
    let export = "blindlist export --config hosts/a-0/g1/nodes/a-store-0/config.toml";
    rehearsal.run_script(export).expect_error("may be outdated");
    let outcome = rehearsal.run_script(&format!("{export} --version 1")).expect_exit_code(0);
    assert!(outcome.stderr.contains("exported version 1 with 5000 records"), "{}", outcome.stderr);

    // A running node whose directory lacks its newest version, as after a full disk.
    let script =
        "cd hosts/a-1/g1/nodes/a-store-1; sed s,data/g1/a-store-1,../a-0/data/g1/a-store-0, config.toml >behind.toml
                  blindlist export --config behind.toml";
    rehearsal.run_script(script).expect_error("the stores have saved version");
}

#[test]
fn cancelled_restore_starts_neither_with_a_seed_file_nor_without_new_consent() {
    let rehearsal = Rehearsal::start("");
    rehearsal.run_sections(&["Back up"]);
    let restore = get_commands("Restore").replace("allow_partial blindlist init push", "true");
    rehearsal.run_script(&restore).expect_exit_code(0);
    let later_number = publish_version(&rehearsal);
    let script = format!("stop_nodes a --host a-0; rm -r hosts/a-0/data; {PUSH_BACKUP} --host a-0");
    rehearsal.run_script(&format!("{script} --restore")).expect_error(&format!("has version {later_number}"));
    rehearsal
        .run_script(&format!("{PUSH_BACKUP} --host a-0; start_nodes a; blindlist status --dir a/g1 --wait 60"))
        .expect_exit_code(0);
    assert_eq!(publish_version(&rehearsal), later_number + 1);
}

#[test]
fn backup_keeps_the_earlier_ones_and_replaces_no_file_of_a_later_version() {
    let rehearsal = Rehearsal::start("");
    rehearsal.run_sections(&["Back up"]);
    let read_file = |name: &str| std::fs::read(rehearsal.get_path(&format!("publisher/g1/public/{name}"))).unwrap();
    let first = read_file("backup.seed");
    publish_version(&rehearsal);
    rehearsal.run_sections(&["Back up", "Back up"]);
    let newest = read_file("backup.seed");
    assert!(read_file("backup.seed.~1~") == first && newest != first);
    let export = format!("blindlist export {PUBLISHER} --seed-file publisher/g1/public/backup.seed");
    rehearsal.run_script(&format!("{export} --version 1")).expect_error("may be its only copy");
    assert!(read_file("backup.seed") == newest);
    rehearsal.run_script(&format!("{export}.~1~")).expect_exit_code(0);
}
