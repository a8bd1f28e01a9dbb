//! A client without links between the mirrors of two histories.

use std::path::Path;
use std::sync::Arc;

use blindlist_protocol::*;
use blindlist_runtime::{FileDisk, InlineExecutor, Now, SeededRandom, lock};
use blindlist_server::FilterWriter;
use blindlist_table::{PopularSites, PrefilterState, Table};

use crate::{ClientNode, ClientOptions, FilterLoader, SystemFetcher};

/// Writes an empty list as the versions 1 and `number`.
fn write_mirror(deployment: &Deployment, directory: &Path, (number, epoch, issue_time): (u64, u64, u64)) {
    let (trust, secret) =
        (Arc::new(Trust::new(&deployment.trust).unwrap()), &deployment.secrets[&NodeId::new_publisher(0)]);
    let (format, zero) = (trust.generation().get_prefilter_format().unwrap(), Digest::default());
    let state =
        PrefilterState::from_table(format, &Table::new(trust.geometry(), zero.0), &PopularSites::default()).unwrap();
    let first = Manifest {
        generation: trust.generation_digest(),
        number: 1,
        epoch: 0,
        parent: VersionId::default(),
        issue_time: 0,
        seed: zero,
        roots: [zero; 2],
        record_count: 0,
        delta: zero,
        filter: Some(FilterDigests {
            filter: ByteArray(state.filter().digest()),
            delta: zero,
            delta_size: 0,
            popular_sites: zero,
        }),
    };
    let second = Manifest { number, epoch, issue_time, parent: first.compute_id(), ..first.clone() };
    let mut writer = FilterWriter::new(Arc::new(FileDisk::open(directory).unwrap()), trust, secret.clone());
    for manifest in [first, second] {
        let receipt = Receipt { version: manifest.compute_id(), incarnation: 0 };
        let sign_receipt = |node| Delegated::sign(receipt.clone(), &deployment.secrets[&node]);
        let certificate =
            Operator::BOTH.map(|operator| [0, 1].map(|index| sign_receipt(NodeId::new(operator, Role::Store, index))));
        let version = CertifiedManifest { manifest: Delegated::sign(manifest, secret), certificate };
        writer.write_versions(&[(version.into(), None)], state.filter()).unwrap();
    }
}

#[test]
fn stale_mirror_undoes_no_restore_whatever_the_numbers_and_issue_times() {
    let spec = DeploymentSpec::with_load(Profile::Fleet, 1000, 30_000, 1, 1).unwrap();
    let mut ports = 1000..;
    let allocate_address = |_, _| ([127, 0, 0, 1], ports.next().unwrap()).into();
    let deployment = Deployment::generate(&spec, u64::MAX, &mut SeededRandom::new(0), allocate_address).unwrap();
    let create_random = || Box::new(SeededRandom::new(0));
    // In the first case the lost publisher's clock was ahead. In the second the restore has used numbers again.
    for (lost, restored) in [((6, 9, 900), (1 << 40, 2, 200)), ((6, 1, 100), (3, 2, 200))] {
        let root = tempfile::tempdir().unwrap();
        write_mirror(&deployment, &root.path().join("lost"), lost);
        write_mirror(&deployment, &root.path().join("restored"), restored);
        let (config, executor) = (deployment.get_client_config(), Arc::new(InlineExecutor));
        let (_node, checker) =
            ClientNode::new(&config, ClientOptions::default(), executor, create_random(), Now::default()).unwrap();
        for (name, expected) in [("lost", lost.0), ("restored", restored.0), ("lost", restored.0)] {
            let sources = vec![root.path().join(name).display().to_string()];
            let mut loader = FilterLoader::new(sources, Arc::new(SystemFetcher::default()), create_random());
            loader.has_links = false;
            checker.get_shared().set_needs_filter_file(true);
            loader.update_filter(&checker, Now::default);
            assert_eq!(lock(&checker.get_shared().view).get_filter_number(), Some(expected), "mirror={name}");
        }
    }
}
