//! Revoked keys in saved versions, and the stored key statements.

use blindlist_protocol::{KeyStatement, NodeId, NodeSecret, Operator, Party, Role, Signed, VersionId};
use blindlist_runtime::SeededRandom;
use blindlist_sim::{ServerSetup, add_server};

use crate::cluster::*;

/// Gives every node of `party` a new key, and revokes the previous one.
pub fn replace_keys(cluster: &Cluster, party: Party, saved_version: Option<VersionId>) {
    let (deployment, mut random) = (&mut *cluster.deployment.borrow_mut(), SeededRandom::new(1000 + party as u64));
    let root = &deployment.root_secrets[party as usize];
    let mut statement = KeyStatement::new(party, root.derive_verifying_key());
    saved_version.into_iter().for_each(|id| statement.name_saved_version(id));
    for (&node, secret) in deployment.secrets.iter_mut().filter(|(node, _)| node.party == party) {
        statement.revoke_node(node);
        *secret = NodeSecret::generate(node, root, u64::MAX, secret.ticket_key.clone(), &mut random)
            .with_key_serial(statement.get_min_key_serial(node), root);
    }
    deployment.key_statements.insert(party, Signed::sign(statement, root));
}

fn get_version_id(cluster: &Cluster, number: u64) -> Option<VersionId> {
    Some(cluster.get_manifest(B[0], number).compute_id())
}

/// Operator B presents a version 2 that the revoked keys of the publisher and of operator A have signed elsewhere.
/// The genuine history ends at `saved_number`.
fn present_forged_version(saved_number: u64, has_lost_disks: bool, is_named: bool, expected: &[u64]) {
    let [mut cluster, mut forger] = [(); 2].map(|()| Cluster::start(&create_spec(), 1));
    // B's disks will hold other versions with the numbers of the genuine ones.
    cluster.allows_repeated_numbers = saved_number > 1;
    forger.publish(create_upserts(900..901, "forged"));
    forger.publish_versions(saved_number - 1);
    forger.wait_for_stores(&B, saved_number + 1);
    cluster.publish_versions(saved_number - 1);
    cluster.wait_for_stores(&STORES, saved_number);
    let saved_version = get_version_id(&cluster, saved_number).filter(|_| is_named);
    [Party::A, Party::Publisher].into_iter().for_each(|party| replace_keys(&cluster, party, saved_version));
    cluster.crash_hosts(&B);
    cluster.reload_nodes();
    cluster.run_for(2 * SECOND);
    cluster.crash_hosts(&[PUBLISHER]);
    B.iter().for_each(|&host| cluster.world.get_disk(host).restore_image(&forger.world.get_disk(host).get_image()));
    if has_lost_disks {
        cluster.wipe_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    }
    cluster.start_hosts(&[B[0], B[1], B[2], PUBLISHER]);
    cluster.run_for(5 * SECOND);
    for host in [A[0], A[1], A[2], PUBLISHER] {
        assert_eq!(cluster.list_numbers(host), expected, "host {host} has saved the forged version");
    }
}

#[test]
fn revoked_keys_forge_no_version_while_the_stores_of_their_operator_run() {
    present_forged_version(1, false, true, &[1]);
}

#[test]
fn revoked_keys_forge_no_version_after_their_operator_has_lost_its_disks() {
    present_forged_version(1, true, true, &[1]);
}

#[test]
fn revoked_keys_forge_no_version_below_the_named_one() {
    present_forged_version(3, true, true, &[]);
}

#[test]
fn revoked_keys_forge_no_version_after_a_revocation_that_names_none() {
    present_forged_version(1, false, false, &[1]);
    present_forged_version(1, true, false, &[]);
}

#[test]
fn versions_from_before_the_revocation_of_all_their_keys_reach_old_and_empty_disks() {
    // 70 versions need three downloads of certificates.
    for version_count in [2, 70] {
        let mut cluster = Cluster::start(&create_spec(), 2);
        cluster.crash_hosts(&[B[2]]);
        let number = cluster.publish_versions(version_count);
        cluster.wait_for_stores(&B[..2], number);
        Party::ALL.into_iter().for_each(|party| replace_keys(&cluster, party, get_version_id(&cluster, number)));
        cluster.wipe_hosts(&[A[0], A[1], A[2], PUBLISHER]);
        cluster.restart_hosts(&B);
        cluster.wait_for_stores(&STORES, number);
        cluster.publish_versions(1);
        cluster.check_history(&STORES);
    }
}

#[test]
fn ancestors_of_a_version_with_valid_keys_reach_empty_disks_without_a_named_version() {
    let mut cluster = Cluster::start(&create_spec(), 5);
    cluster.publish_versions(40);
    Party::ALL.into_iter().for_each(|party| replace_keys(&cluster, party, None));
    cluster.reload_nodes();
    let number = cluster.publish_versions(1);
    cluster.wait_for_stores(&STORES, number);
    cluster.wipe_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    cluster.wait_for_stores(&STORES, number);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}

#[test]
fn versions_after_the_named_one_reach_empty_disks_once_they_are_named() {
    let mut cluster = Cluster::start(&create_spec(), 6);
    let number = cluster.publish_versions(2);
    cluster.wait_for_stores(&STORES, number);
    [Party::A, Party::Publisher]
        .into_iter()
        .for_each(|party| replace_keys(&cluster, party, get_version_id(&cluster, 1)));
    cluster.wipe_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    cluster.restart_hosts(&B);
    cluster.run_for(5 * SECOND);
    assert!(A.iter().all(|&host| !cluster.list_numbers(host).contains(&number)));
    let id = get_version_id(&cluster, number).unwrap();
    {
        let deployment = &mut *cluster.deployment.borrow_mut();
        let mut statement = deployment.key_statements[&Party::A].get_unverified().clone();
        statement.name_saved_version(id);
        deployment.key_statements.insert(Party::A, Signed::sign(statement, &deployment.root_secrets[0]));
    }
    cluster.reload_nodes();
    cluster.wait_for_stores(&STORES, number);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}

#[test]
fn node_with_key_statements_changes_no_directory_of_another_deployment() {
    for has_foreign_statement in [true, false] {
        let [mut cluster, other] = [3, 4].map(|seed| Cluster::new(&create_spec(), seed));
        replace_keys(&cluster, Party::A, None);
        let mut hosts = vec![A[0], PUBLISHER];
        if has_foreign_statement {
            replace_keys(&other, Party::B, None);
            let frontend = NodeId::new(Operator::A, Role::Frontend, 0);
            hosts.push(add_server(&mut cluster.world, &cluster.deployment, frontend, ServerSetup::start_frontend));
        }
        let image = other.publish_first_version().world.get_disk(A[0]).get_durable_image();
        for host in hosts {
            cluster.world.get_disk(host).restore_image(&image);
            cluster.start_hosts(&[host]);
            cluster.run_for(SECOND);
            assert!(cluster.world.get_disk(host).get_image() == image, "host {host} has changed the directory");
            assert!(cluster.world.get_exit_reason(host).unwrap().contains("other root keys"));
        }
    }
}
