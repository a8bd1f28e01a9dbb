//! What people have decided about one entry, and every transition of that state. `docs/feeds.md` has the rules.
//!
//! A decision with an expiry time hides the permanent one, and changes nothing in it.

use serde::{Deserialize, Serialize};

use crate::entry::{Override, RecordValue};

/// The source of a [`BaseStatement`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// The first list. The statement ends when a feed lists the entry.
    Unattributed,
    /// A replacement of the whole list, at a time when no feed had the entry.
    Replacement,
    /// A decision on this entry.
    Update,
}

/// A record, or a delete, that comes from no feed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BaseStatement {
    pub origin: Origin,
    pub value: Option<RecordValue>,
}

/// What takes precedence over the feeds.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub base: Option<BaseStatement>,
    /// The record, or its absence, under an [`Override::Temporary`].
    pub temporary: Option<Option<RecordValue>>,
}

impl Decision {
    /// Returns a decision with only a base statement, which is a delete if `value` is `None`.
    pub fn new(origin: Origin, value: Option<RecordValue>) -> Self {
        Self { base: Some(BaseStatement { origin, value }), temporary: None }
    }

    /// Returns the origin of the base statement, unless that is a delete.
    pub fn get_record_origin(&self) -> Option<Origin> {
        self.base.as_ref().filter(|base| base.value.is_some()).map(|base| base.origin)
    }

    /// Returns the base statement, unless it is that of the first list.
    pub fn get_manual_base(&self) -> Option<&BaseStatement> {
        self.base.as_ref().filter(|base| base.origin != Origin::Unattributed)
    }

    fn has_base_delete(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.value.is_none())
    }

    pub fn has_record(&self) -> bool {
        self.temporary.as_ref().or(self.base.as_ref().map(|base| &base.value)).is_some_and(Option::is_some)
    }

    /// Ends the statement of the first list.
    pub fn end_unattributed(&mut self) {
        self.base.take_if(|base| base.origin == Origin::Unattributed);
    }
}

/// The end of a decision of `publish --update --expires-in`, or of a published indicator.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Expiry {
    /// In Unix seconds.
    pub time: u64,
    /// What applies afterwards. Feeds and replacements change it as if it applied already.
    pub permanent: Decision,
}

/// What the sources other than feeds and the allowlist state about an entry.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statements {
    /// The one that applies now.
    pub decision: Decision,
    /// Whether the entry, while it is not listed, is exempt from the hold of popular sites.
    pub is_approved: bool,
    /// Whether `allow --remove` has kept the entry's delete, so that a repetition of that command must keep it too.
    /// It and `expiry` are separate parts of the entry, so that the encoding of the other fields stays the same.
    #[serde(skip)]
    pub is_delete_retained: bool,
    #[serde(skip)]
    pub expiry: Option<Expiry>,
}

impl Statements {
    /// Makes `decision` apply until `expiry_time`, or for good. It replaces any decision that expires, and without
    /// `expiry_time` also the permanent one.
    pub fn replace_decision(&mut self, decision: Decision, expiry_time: Option<u64>) {
        self.end_expiring_decision();
        let permanent = std::mem::replace(&mut self.decision, decision);
        self.expiry = expiry_time.map(|time| Expiry { time, permanent });
    }

    pub fn end_expiring_decision(&mut self) {
        if let Some(expiry) = self.expiry.take() {
            self.decision = expiry.permanent;
        }
    }

    /// Returns when the present decision ends, if it lists the entry.
    pub fn get_record_expiry_time(&self) -> Option<u64> {
        self.expiry.as_ref().filter(|_| self.decision.has_record()).map(|expiry| expiry.time)
    }

    pub fn get_permanent(&self) -> &Decision {
        self.expiry.as_ref().map_or(&self.decision, |expiry| &expiry.permanent)
    }

    pub fn get_permanent_mut(&mut self) -> &mut Decision {
        self.expiry.as_mut().map_or(&mut self.decision, |expiry| &mut expiry.permanent)
    }

    /// Yields the decision that applies now, and any that applies after its expiry.
    pub fn iter_decisions_mut(&mut self) -> impl Iterator<Item = &mut Decision> {
        [&mut self.decision].into_iter().chain(self.expiry.as_mut().map(|expiry| &mut expiry.permanent))
    }

    pub fn get_override(&self) -> Option<Override> {
        let manual = self.decision.get_manual_base().map(|_| Override::Manual);
        self.decision.temporary.as_ref().map(|_| Override::Temporary).or(manual)
    }

    pub fn has_manual_record(&self) -> bool {
        self.decision.get_manual_base().is_some_and(|base| base.value.is_some())
    }

    pub fn has_delete(&self) -> bool {
        self.decision.has_base_delete() || self.decision.temporary == Some(None)
    }

    /// Ends a manual or temporary delete, and any that it hides.
    pub fn remove_deletes(&mut self) {
        if self.decision.has_base_delete() {
            self.end_expiring_decision();
        }
        self.decision.base.take_if(|base| base.value.is_none());
        self.iter_decisions_mut().for_each(|decision| drop(decision.temporary.take_if(|value| value.is_none())));
    }

    /// Applies a feed's new or changed record, or its withdrawal.
    ///
    /// A rollback or replacement rejects only the reports that existed at its time. So a restored record yields to
    /// every later statement of a feed, and a removal to every later record.
    pub fn apply_feed_change(&mut self, is_withdrawal: bool) {
        for decision in self.iter_decisions_mut() {
            decision.temporary.take_if(|value| value.is_some() || !is_withdrawal);
            decision.end_unattributed();
        }
    }

    /// Applies a change of `publish --update`, which is a delete if `value` is `None`.
    pub fn apply_update(&mut self, value: Option<RecordValue>, expiry_time: Option<u64>, has_feeds: bool) {
        // Without feeds, a list that a program maintains by updates would keep state for every past entry.
        let is_cancellation = !has_feeds
            && value.is_none()
            && expiry_time.is_none()
            && self.decision.get_record_origin() == Some(Origin::Update);
        let decision = if is_cancellation { Decision::default() } else { Decision::new(Origin::Update, value) };
        self.replace_decision(decision, expiry_time);
        self.is_delete_retained = false;
    }

    /// Applies a replacement of the whole list, which has `value` for this entry until `expiry_time`. A delete that
    /// agrees with it stays, and a record of a feed or of an update has no expiry time.
    pub fn apply_replacement(&mut self, value: Option<RecordValue>, expiry_time: Option<u64>, has_listings: bool) {
        if value.is_some() {
            if self.get_permanent().get_record_origin() == Some(Origin::Update) {
                return self.replace_decision(Decision::new(Origin::Update, value), None);
            }
            self.replace_decision(Decision::default(), None);
            if !has_listings {
                self.replace_decision(Decision::new(Origin::Replacement, value), expiry_time);
            }
            return;
        }
        if !self.decision.has_base_delete() {
            self.end_expiring_decision();
        }
        let permanent = self.get_permanent_mut();
        permanent.base.take_if(|base| base.value.is_some());
        permanent.temporary = Some(None);
    }

    /// Applies an export of the list that has the entry's present record, or lacks an entry that is not listed. That
    /// states nothing new, except that a replacement leaves no entry to the first list.
    pub fn apply_unchanged_export(&mut self) {
        let bases = self.iter_decisions_mut().filter_map(|decision| decision.base.as_mut());
        bases.filter(|base| base.origin == Origin::Unattributed).for_each(|base| base.origin = Origin::Replacement);
    }

    /// Applies `feeds reset`. The first list stays unless a feed replaces it.
    pub fn apply_reset(&mut self, has_feeds: bool) {
        for decision in self.iter_decisions_mut() {
            decision.temporary = None;
            if has_feeds {
                decision.end_unattributed();
            }
        }
    }
}
