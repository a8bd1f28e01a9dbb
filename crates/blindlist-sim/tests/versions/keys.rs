//! Revoked keys in saved versions, and the stored key statements.

use blindlist_protocol::{KeyStatement, NodeId, NodeSecret, Operator, Party, Role, Signed};
use blindlist_runtime::SeededRandom;
use blindlist_sim::{ServerSetup, add_server};

use crate::cluster::*;

/// Gives every node of `party` a new key, and revokes the previous one.
fn replace_keys(cluster: &Cluster, party: Party) {
    let (deployment, mut random) = (&mut *cluster.deployment.borrow_mut(), SeededRandom::new(1000 + party as u64));
    let root = &deployment.root_secrets[party as usize];
    let mut statement = KeyStatement::new(party, root.derive_verifying_key());
    for (&node, secret) in deployment.secrets.iter_mut().filter(|(node, _)| node.party == party) {
        statement.revoke_key(&secret.delegation.get_unverified().verifying_key);
        *secret = NodeSecret::generate(node, root, u64::MAX, secret.ticket_key.clone(), &mut random);
    }
    deployment.key_statements.insert(party, Signed::sign(statement, root));
}

/// Operator B presents a version that the revoked keys of the publisher and of operator A have signed elsewhere.
fn present_forged_version(has_lost_disks: bool) {
    let [mut cluster, mut forger] = [(); 2].map(|()| Cluster::start(&create_spec(), 1));
    forger.publish_versions(1);
    forger.wait_for_stores(&B, 2);
    [Party::A, Party::Publisher].into_iter().for_each(|party| replace_keys(&cluster, party));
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
        assert_eq!(cluster.list_numbers(host), [1], "host {host} has saved the forged version");
    }
}

#[test]
fn revoked_keys_forge_no_version_while_the_stores_of_their_operator_run() {
    present_forged_version(false);
}

#[test]
#[should_panic(expected = "has saved the forged version")]
fn known_issue_411_revoked_keys_forge_no_version_after_their_operator_has_lost_its_disks() {
    present_forged_version(true);
}

#[test]
fn versions_from_before_the_revocation_of_all_their_keys_reach_old_and_empty_disks() {
    let mut cluster = Cluster::start(&create_spec(), 2);
    cluster.crash_hosts(&[B[2]]);
    let number = cluster.publish_versions(2);
    Party::ALL.into_iter().for_each(|party| replace_keys(&cluster, party));
    cluster.wipe_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    cluster.restart_hosts(&B);
    cluster.wait_for_stores(&STORES, number);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}

#[test]
fn node_with_key_statements_changes_no_directory_of_another_deployment() {
    for has_foreign_statement in [true, false] {
        let [mut cluster, other] = [3, 4].map(|seed| Cluster::new(&create_spec(), seed));
        replace_keys(&cluster, Party::A);
        let mut hosts = vec![A[0], PUBLISHER];
        if has_foreign_statement {
            replace_keys(&other, Party::B);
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
