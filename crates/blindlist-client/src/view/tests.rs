use std::sync::{Arc, mpsc};

use blindlist_protocol::Digest;
use blindlist_table::Prefilter;
use blindlist_url::{CheckTarget, hash_expression};

use super::*;
use crate::{CallerId, CheckUpdate};

const VALID_UNTIL: Time = Time(1000);

#[derive(Debug, PartialEq)]
enum Outcome {
    NotListed(u64),
    LookupCount(usize),
    Wait,
}

fn create_id(number: u64, content: &[u8]) -> VersionId {
    VersionId { number, digest: Digest::compute(content) }
}

fn create_filter(id: VersionId) -> Option<VersionedFilter> {
    let contents = Arc::new(Prefilter::build(40, [hash_expression("listed.test/")]).unwrap());
    Some(VersionedFilter { id, issue_time: 0, contents })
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
    view.replace_filter(create_filter(create_id(1, b"")), false);
    set_version(&mut view, create_id(1, b""), false);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(1), Outcome::NotListed(1)]);
    set_version(&mut view, create_id(2, b""), true);
    assert_eq!(view.get_fresh_version(Time(1)), Some(1));
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::Wait, Outcome::NotListed(1)]);
    assert_eq!(plan_checks(&view, VALID_UNTIL), [Outcome::Wait, Outcome::Wait]);
    view.replace_filter(create_filter(create_id(2, b"")), false);
    assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(1), Outcome::NotListed(2)]);
    assert_eq!(plan_checks(&view, VALID_UNTIL), [Outcome::Wait, Outcome::Wait]);
}

#[test]
fn prefilter_of_another_manifest_proves_nothing() {
    for filter_id in [create_id(1, b""), create_id(2, b"rival"), create_id(3, b"")] {
        let mut view = ListView::default();
        view.replace_filter(create_filter(filter_id), false);
        set_version(&mut view, create_id(2, b""), false);
        assert_eq!(plan_checks(&view, Time(1)), [Outcome::LookupCount(2), Outcome::LookupCount(2)], "{filter_id:?}");
    }
}
