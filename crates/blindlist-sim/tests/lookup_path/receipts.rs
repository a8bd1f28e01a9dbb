//! The loader takes only the prefilters of versions that both operators have saved.

use std::sync::Arc;

use blindlist_protocol::{Delegated, KeyStatement, NodeId, NodeSecret, Party, Profile, SecretKey, Signed, Trust};
use blindlist_runtime::SeededRandom;
use blindlist_server::FilterWriter;

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::mirror::{TestMirror, run_loader};

/// Returns the prefilter version that a client reaches if an unpinned root has delegated operator a's stores in the
/// files from version `first_number`. The list has 20 versions, and the snapshot is that of version 1.
fn load_filter(first_number: u64, is_successor: bool) -> Option<u64> {
    let (mut cluster, mirror, random) = (
        Cluster::start(&create_spec(Profile::Fleet, 1000, 1, 1), 41),
        Arc::<TestMirror>::default(),
        &mut SeededRandom::new(42),
    );
    (1..20).for_each(|_| cluster.history.borrow_mut().publish(&cluster.deployment, Vec::new()));
    let (deployment, root) = (&cluster.deployment, SecretKey::generate(random));
    let trust = Trust::new(&deployment.trust).unwrap();
    if is_successor {
        let mut statement = KeyStatement::new(Party::A, deployment.trust.roots.a);
        statement.rotate_root(&deployment.root_secrets[0], root.derive_verifying_key());
        statement.retire_previous_root();
        trust.add_key_statement(&Signed::sign(statement, &root)).unwrap();
    }
    let secret = deployment.secrets[&NodeId::new_publisher(0)].clone();
    let mut writer = FilterWriter::new(mirror.disk.clone(), trust.into(), secret);
    for (version, number) in cluster.history.borrow().versions.iter().zip(1..) {
        let mut certified = version.certified.clone();
        for receipt in certified.certificate[0].iter_mut().filter(|_| number >= first_number) {
            let store = NodeSecret::generate(receipt.get_signer(), &root, u64::MAX, None, random);
            *receipt = Delegated::sign(receipt.get_unverified().clone(), &store);
        }
        let entry = (Arc::new(certified), Some(version.filter_delta.clone()));
        writer.write_versions(&[entry], version.filter.filter()).unwrap();
    }
    cluster.world.run_for(60 * SECOND);
    cluster.add_clients(1);
    cluster.world.run_for(10 * SECOND);
    run_loader(&mut cluster, &mut mirror.create_loader(&["a"], 0), 10)
}

#[test]
fn files_with_receipts_of_a_foreign_root_are_rejected() {
    assert_eq!([1, 2].map(|first_number| load_filter(first_number, false)), [None, Some(1)]);
}

#[test]
fn receipts_of_a_successor_root_are_verified_with_the_mirrors_statement() {
    assert_eq!([1, 2].map(|first_number| load_filter(first_number, true)), [Some(20); 2]);
}
