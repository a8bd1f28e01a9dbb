use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use blindlist_protocol::*;
use blindlist_table::{Prefilter, SnapshotStorage};
use blindlist_url::{CheckTarget, hash_expression};

use super::*;
use crate::prefilter::{FilterContents, Snapshot};
use crate::test_deployment::DEPLOYMENT;
use crate::{CallerId, CheckResult, CheckUpdate, Refusal};

const VALID_UNTIL: Time = Time(1000);

#[derive(Debug, PartialEq)]
enum Outcome {
    NotListed(u64),
    LookupCount(usize),
    Wait,
}

/// Returns the prefilter of one listed site. Versions with one `number` differ in their `history`.
fn create_filter(number: u64, history: &[u8]) -> Option<VersionedFilter> {
    let (trust, zero) = (Trust::new(&DEPLOYMENT.trust).unwrap(), Digest::default());
    let filter = Prefilter::build(40, [hash_expression("listed.test/")]).unwrap();
    let manifest = Manifest {
        deployment: trust.deployment_id(),
        extension: None,
        number,
        epoch: 0,
        parent: VersionId::default(),
        issue_time: 0,
        seed: zero,
        roots: [zero; 2],
        record_count: 1,
        delta: Digest::compute(history),
        filter: Some(FilterDigests {
            filter: ByteArray(filter.digest()),
            delta: zero,
            delta_size: 0,
            popular_sites: zero,
        }),
    };
    let signed = Delegated::sign(manifest, &DEPLOYMENT.secrets[&NodeId::new_publisher(0)]);
    let version = IssuedVersion::verify(&signed, &trust, 0).unwrap().confirm(|_, _| true).unwrap();
    let contents = FilterContents::open(&version, Snapshot { id: 0, storage: Arc::new(filter.encode()) }, &[]).unwrap();
    Some(VersionedFilter { version: version.into(), signed_manifest: signed.into(), contents: contents.into() })
}

fn create_id(number: u64, history: &[u8]) -> VersionId {
    create_filter(number, history).unwrap().version.id()
}

fn set_version(view: &mut ListView, id: VersionId, has_new_files: bool) {
    view.set_version(FreshVersion { number: id.number, valid_until: VALID_UNTIL }, Some(id), has_new_files);
}

/// Returns the outcomes of a listed and an unlisted URL of two expressions. Only the first may be suspected, and must be.
fn plan_checks(view: &ListView, time: Time) -> [Outcome; 2] {
    [("listed.test/page", true), ("unlisted.test/page", false)].map(|(url, is_listed)| {
        let (sender, events) = mpsc::channel();
        let mut check = Check::new(0, CallerId(0), CheckTarget::parse(url.as_bytes()).unwrap(), time, sender);
        let plan = view.plan_check(Now { time, ..Now::default() }, &mut check);
        check.report_suspected(time);
        let updates: Vec<_> = events.try_iter().map(|event| event.update).collect();
        assert_eq!(updates, Vec::from_iter(is_listed.then_some(CheckUpdate::Suspected)), "{url}");
        match plan {
            CheckPlan::NotListed { version } => Outcome::NotListed(version.number),
            CheckPlan::Lookups(targets) => Outcome::LookupCount(targets.len()),
            CheckPlan::Wait => Outcome::Wait,
        }
    })
}

#[test]
fn prefilter_answers_until_its_successor_replaces_it() {
    let mut view = ListView::default();
    view.replace_filter(create_filter(1, b""), false);
    set_version(&mut view, create_id(1, b""), false);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(1), Outcome::NotListed(1)]);
    set_version(&mut view, create_id(2, b""), true);
    assert_eq!(view.get_fresh_version(Time(1)), Some(1));
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::Wait, Outcome::NotListed(1)]);
    assert_eq!(plan_checks(&view, VALID_UNTIL), [Outcome::Wait, Outcome::Wait]);
    view.replace_filter(create_filter(2, b""), false);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(1), Outcome::NotListed(2)]);
    assert_eq!(plan_checks(&view, VALID_UNTIL), [Outcome::Wait, Outcome::Wait]);
}

#[test]
fn prefilter_of_another_manifest_proves_nothing() {
    for (number, history, listed_outcome) in
        [(1, "", Outcome::LookupCount(2)), (2, "conflicting", Outcome::LookupCount(2)), (3, "", Outcome::Wait)]
    {
        let mut view = ListView::default();
        view.replace_filter(create_filter(number, history.as_bytes()), false);
        set_version(&mut view, create_id(2, b""), false);
        assert_eq!(plan_checks(&view, Time(1)), [listed_outcome, Outcome::LookupCount(2)], "number={number}");
    }
}

/// Returns a view whose links name `links_number`, with a valid prefilter of `filter_number`.
fn create_split_view(filter_number: u64, links_number: u64) -> ListView {
    let mut view = ListView::default();
    view.replace_filter(create_filter(filter_number, b""), false);
    view.set_filter_validity(Some((create_id(filter_number, b""), VALID_UNTIL)));
    set_version(&mut view, create_id(links_number, b""), false);
    view
}

#[test]
fn match_of_a_newer_prefilter_waits_for_the_links() {
    let mut view = create_split_view(3, 2);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::Wait, Outcome::NotListed(3)]);
    set_version(&mut view, create_id(5, b""), false);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(2), Outcome::NotListed(3)]);
}

#[test]
fn older_prefilter_answers_nothing_after_an_answer_from_the_links() {
    let view = create_split_view(2, 10);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(2), Outcome::NotListed(2)]);
    assert!(view.answered_version.record_answer(10));
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(2), Outcome::LookupCount(2)]);
    assert_eq!([2, 10].map(|number| view.get_expiry(number)), [None, Some(VALID_UNTIL)]);
}

#[test]
fn version_of_format_2_answers_although_a_lost_one_of_format_1_with_a_higher_number_has() {
    let mut view = create_split_view(7, 7);
    assert!(view.answered_version.record_answer(7));
    let extension = Some(ManifestExtension::new(Trust::new(&DEPLOYMENT.trust).unwrap().initial_geometry()));
    let restored = Manifest { extension, ..create_filter(4, b"").unwrap().version.manifest().clone() };
    view.set_filter_validity(None);
    view.compare_filter_history(Some(&restored));
    set_version(&mut view, create_id(4, b""), false);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(2), Outcome::LookupCount(2)]);
}

#[test]
fn refusal_of_a_url_in_an_unreadable_block_is_suspected() {
    struct FailingStorage(Vec<u8>, AtomicBool);

    impl SnapshotStorage for FailingStorage {
        fn get_size(&self) -> io::Result<u64> {
            self.0.get_size()
        }

        fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            if self.1.load(Ordering::Relaxed) {
                Err(io::ErrorKind::Other.into())
            } else {
                self.0.read_bytes(offset, buffer)
            }
        }
    }

    let bytes = Prefilter::build(40, [hash_expression("listed.test/")]).unwrap().encode();
    let (storage, mut filter) = (Arc::new(FailingStorage(bytes, false.into())), create_filter(1, b"").unwrap());
    filter.contents =
        FilterContents::open(&filter.version, Snapshot { id: 0, storage: storage.clone() }, &[]).unwrap().into();
    storage.1.store(true, Ordering::Relaxed);
    let mut view = ListView::default();
    view.replace_filter(Some(filter), false);
    set_version(&mut view, create_id(1, b""), false);
    let (sender, events) = mpsc::channel();
    let mut check = Check::new(0, CallerId(0), CheckTarget::parse(b"listed.test/page").unwrap(), Time(1), sender);
    view.plan_check(Now { time: Time(1), ..Now::default() }, &mut check);
    check.report_suspected(Time(1));
    check.send_refusal(Time(1), Refusal::Timeout);
    let expected = CheckUpdate::Final(CheckResult::Refused {
        reason: Refusal::Timeout,
        suspected: true,
        threat_type: None,
        verified_threat_type: None,
    });
    assert_eq!(events.try_iter().last().unwrap().update, expected);
}
