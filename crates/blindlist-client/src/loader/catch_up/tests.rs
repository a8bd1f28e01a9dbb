//! A client without links at stale or damaged mirrors.

use std::path::Path;
use std::sync::Arc;

use blindlist_protocol::*;
use blindlist_runtime::{FileDisk, InlineExecutor, Now, SeededRandom, Time, lock};
use blindlist_server::FilterWriter;
use blindlist_table::{PopularSites, PrefilterState, Table};

use crate::{Checker, ClientNode, ClientOptions, DownloadFault, FilterLoader, SystemFetcher};

const UPGRADE_EPOCH: u64 = 2;

/// Writes an empty list as the versions 1 and `number`.
fn write_mirror(deployment: &Deployment, directory: &Path, (number, epoch, issue_time): (u64, u64, u64)) {
    write_history(deployment, directory, (number > 1).then_some(number), (epoch, issue_time));
}

/// Writes an empty list as version 1, and then as each of `numbers`. They have format 2 from [`UPGRADE_EPOCH`] on.
fn write_history(
    deployment: &Deployment,
    directory: &Path,
    numbers: impl IntoIterator<Item = u64>,
    (epoch, issue_time): (u64, u64),
) {
    let (trust, secret) =
        (Arc::new(Trust::new(&deployment.trust).unwrap()), &deployment.secrets[&NodeId::new_publisher(0)]);
    let (format, zero) = (trust.link_profile().get_prefilter_format().unwrap(), Digest::default());
    let state =
        PrefilterState::from_table(format, &Table::new(trust.initial_geometry(), zero.0), &PopularSites::default())
            .unwrap();
    let first = Manifest {
        deployment: trust.deployment_id(),
        extension: None,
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
    let mut manifests = vec![first];
    for number in numbers {
        let parent = &manifests[manifests.len() - 1];
        let extension = (epoch >= UPGRADE_EPOCH).then(|| ManifestExtension::new(trust.initial_geometry()));
        manifests.push(Manifest {
            extension,
            number,
            epoch,
            issue_time,
            parent: parent.compute_id(),
            ..parent.clone()
        });
    }
    let mut writer = FilterWriter::new(Arc::new(FileDisk::open(directory).unwrap()), trust, secret.clone());
    for manifest in manifests {
        let receipt = Receipt { version: manifest.compute_id(), incarnation: 0 };
        let sign_receipt = |node| Delegated::sign(receipt.clone(), &deployment.secrets[&node]);
        let certificate =
            Operator::BOTH.map(|operator| [0, 1].map(|index| sign_receipt(NodeId::new(operator, Role::Store, index))));
        let version = CertifiedManifest { manifest: Delegated::sign(manifest, secret), certificate };
        writer.write_versions(&[(version.into(), None)], state.filter()).unwrap();
    }
}

fn create_deployment() -> Deployment {
    let spec = DeploymentSpec::with_load(Profile::Fleet, 1000, 30_000, 1, 1).unwrap();
    let mut ports = 1000..;
    let allocate_address = |_, _| ([127, 0, 0, 1], ports.next().unwrap()).into();
    Deployment::generate(&spec, u64::MAX, &mut SeededRandom::new(0), allocate_address).unwrap()
}

#[test]
fn stale_mirror_undoes_no_restore_whatever_the_numbers_and_issue_times() {
    let deployment = create_deployment();
    let create_random = || Box::new(SeededRandom::new(0));
    // In the first case the lost publisher's clock was ahead. In the second an earlier release has used numbers again.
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

/// Returns a client with version 1 from time 0, and its loader.
///
/// The mirror is in `root`. It has a damaged delta and an intact snapshot of version 256 from `issue_time`.
fn start_at_damaged_mirror(root: &Path, issue_time: u64) -> (ClientNode, Checker, FilterLoader) {
    let deployment = create_deployment();
    let (config, create_random) = (deployment.get_client_config(), || Box::new(SeededRandom::new(0)));
    let (node, checker) =
        ClientNode::new(&config, ClientOptions::default(), Arc::new(InlineExecutor), create_random(), Now::default())
            .unwrap();
    let [mut first_loader, loader] = [1, 256].map(|number| {
        let directory = root.join(number.to_string());
        write_mirror(&deployment, &directory, (number, 0, issue_time));
        let sources = vec![directory.display().to_string()];
        FilterLoader {
            has_links: false,
            ..FilterLoader::new(sources, Arc::new(SystemFetcher::default()), create_random())
        }
    });
    checker.get_shared().set_needs_filter_file(true);
    first_loader.update_filter(&checker, Now::default);
    for path in std::fs::read_dir(root.join("256")).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension() == Some("delta".as_ref()) {
            damage_file(&path);
        }
    }
    (node, checker, loader)
}

fn damage_file(path: &Path) {
    std::fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
}

/// Updates such a client every five minutes for `minute_count`, and returns its version.
fn update_at_damaged_mirror(minute_count: u64) -> Option<u64> {
    let root = tempfile::tempdir().unwrap();
    let (_node, checker, mut loader) = start_at_damaged_mirror(root.path(), 0);
    for minute in 0..minute_count {
        checker.get_shared().set_needs_filter_file(true);
        loader.is_interrupted.store(minute % 5 == 0, std::sync::atomic::Ordering::Relaxed);
        loader.update_filter(&checker, || Now { time: Time(minute * 60_000_000_000), unix_seconds: minute * 60 });
        assert!(minute > 0 || checker.get_filter_number() == Some(1), "the first attempt must use the delta");
    }
    checker.get_filter_number()
}

#[test]
fn frequent_updates_do_not_postpone_the_snapshot_that_replaces_a_damaged_delta() {
    assert_eq!([9, 13].map(update_at_damaged_mirror), [Some(1), Some(256)]);
}

#[test]
fn snapshot_that_the_client_keeps_losing_is_downloaded_twice_and_then_waits() {
    let root = tempfile::tempdir().unwrap();
    let (_node, checker, _) = start_at_damaged_mirror(root.path(), 0);
    let (sources, fetcher) = (vec![root.path().join("1").display().to_string()], Arc::new(SystemFetcher::default()));
    let mut loader = FilterLoader::new(sources, fetcher, Box::new(SeededRandom::new(0)));
    let faults = [0, 0, 0, 1].map(|second| {
        lock(&checker.get_shared().view).replace_filter(None, false);
        loader.catch_up = Default::default();
        let now = Now { time: Time(second * 1_000_000_000), unix_seconds: second };
        loader.fetch_filter(&checker, now).err().map(|error| error.fault)
    });
    assert_eq!(faults, [None, None, Some(DownloadFault::BudgetExhausted), None]);
}

#[test]
fn first_update_of_a_process_replaces_a_damaged_delta_if_the_prefilter_is_a_day_behind() {
    for (issue_time, expected) in [(86_400, 1), (86_401, 256)] {
        let root = tempfile::tempdir().unwrap();
        let (_node, checker, mut loader) = start_at_damaged_mirror(root.path(), issue_time);
        checker.get_shared().set_needs_filter_file(true);
        loader.update_filter(&checker, || Now { time: Time(0), unix_seconds: issue_time });
        assert_eq!(checker.get_filter_number(), Some(expected), "issue_time={issue_time}");
    }
}

/// Applies `apply_fault` to the deltas whose names have `name_prefix`, and updates a prefilter of version 5 for 13 minutes.
/// Returns the version that it reaches, and whether it has fetched a snapshot.
///
/// The snapshot has version 1. The delta to 6 is within the merged one from 4 to 8, and every route has that to 9.
fn update_with_faulty_delta(name_prefix: &str, apply_fault: fn(&Path)) -> (Option<u64>, bool) {
    let (deployment, create_random) = (create_deployment(), || Box::new(SeededRandom::new(0)));
    let root = tempfile::tempdir().unwrap();
    let (config, executor) = (deployment.get_client_config(), Arc::new(InlineExecutor));
    let (_node, checker) =
        ClientNode::new(&config, ClientOptions::default(), executor, create_random(), Now::default()).unwrap();
    let [mut first_loader, mut loader] = [5, 9].map(|last_number| {
        let directory = root.path().join(last_number.to_string());
        write_history(&deployment, &directory, 2..=last_number, (0, 0));
        let (sources, fetcher) = (vec![directory.display().to_string()], Arc::new(SystemFetcher::default()));
        FilterLoader { has_links: false, ..FilterLoader::new(sources, fetcher, create_random()) }
    });
    checker.get_shared().set_needs_filter_file(true);
    first_loader.update_filter(&checker, Now::default);
    for entry in std::fs::read_dir(root.path().join("9")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with(name_prefix) {
            apply_fault(&entry.path());
        }
    }
    let mut has_fetched_snapshot = false;
    for minute in 0..13 {
        checker.get_shared().set_needs_filter_file(true);
        loader.is_interrupted.store(minute % 5 == 0, std::sync::atomic::Ordering::Relaxed);
        loader.update_filter(&checker, || Now { time: Time(minute * 60_000_000_000), unix_seconds: minute * 60 });
        assert!(minute >= 10 || checker.get_filter_number() == Some(5), "minute={minute}");
        has_fetched_snapshot |= loader.snapshot_limit.is_reached(Time(0));
    }
    (checker.get_filter_number(), has_fetched_snapshot)
}

fn remove_file(path: &Path) {
    std::fs::remove_file(path).unwrap();
}

#[test]
fn older_snapshot_replaces_a_damaged_delta_only_if_its_route_avoids_that_delta() {
    assert_eq!(update_with_faulty_delta("6-", damage_file), (Some(9), true));
    assert_eq!(update_with_faulty_delta("9-", damage_file), (Some(5), false));
}

#[test]
fn mirror_that_lacks_all_new_deltas_causes_no_download_of_an_older_snapshot() {
    let remove_new_deltas = |path: &Path| {
        let name = path.file_name().unwrap().to_string_lossy();
        if ["6-", "7-", "8-", "9-"].iter().any(|prefix| name.starts_with(prefix)) && name.ends_with(".delta") {
            remove_file(path);
        }
    };
    assert_eq!(update_with_faulty_delta("", remove_new_deltas), (Some(5), false));
}

#[test]
fn older_snapshot_replaces_a_missing_delta_only_if_the_mirror_has_a_merged_one_that_covers_it() {
    assert_eq!(update_with_faulty_delta("6-", remove_file), (Some(9), true), "the prefilter has not advanced");
    assert_eq!(update_with_faulty_delta("9-", remove_file), (Some(5), false));
}
