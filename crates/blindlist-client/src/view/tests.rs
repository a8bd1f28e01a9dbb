use std::sync::{Arc, mpsc};

use blindlist_protocol::*;
use blindlist_table::Prefilter;
use blindlist_url::{CheckTarget, hash_expression};

use super::*;
use crate::prefilter::{FilterContents, Snapshot};
use crate::test_deployment::DEPLOYMENT;
use crate::{CallerId, CheckUpdate};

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
        generation: trust.generation_digest(),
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
            CheckPlan::NotListed { version } => Outcome::NotListed(version),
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
    for (number, history) in [(1, ""), (2, "conflicting"), (3, "")] {
        let mut view = ListView::default();
        view.replace_filter(create_filter(number, history.as_bytes()), false);
        set_version(&mut view, create_id(2, b""), false);
        assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(2), Outcome::LookupCount(2)], "number={number}");
    }
}
