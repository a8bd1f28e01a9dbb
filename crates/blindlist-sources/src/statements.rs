//! What people have decided about one entry, and every transition of that state. `docs/feeds.md` has the rules.
//!
//! A decision with an expiry time hides the permanent one, and changes nothing in it.

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::entry::{Override, RecordValue};
use crate::indicators::{Indicators, PublishedIndicators};

/// The source of a [`BaseStatement`]. A higher one yields to less.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    pub fn get_base_value(&self) -> Option<&RecordValue> {
        self.base.as_ref()?.value.as_ref()
    }

    fn has_base_delete(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.value.is_none())
    }

    pub fn has_record(&self) -> bool {
        self.temporary.as_ref().or(self.base.as_ref().map(|base| &base.value)).is_some_and(Option::is_some)
    }
}

/// The end of a decision of `publish --update --expires-in`.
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
    /// It and the following are separate parts of the entry, so that the encoding of the other fields stays the same.
    #[serde(skip)]
    pub is_delete_retained: bool,
    #[serde(skip)]
    pub expiry: Option<Expiry>,
    #[serde(skip)]
    pub indicators: Option<Indicators>,
}

impl Statements {
    /// Makes `decision` apply until `expiry_time`, or for good. It replaces any decision that expires, and without
    /// `expiry_time` also the permanent one and the indicators.
    pub fn replace_decision(&mut self, decision: Decision, expiry_time: Option<u64>) {
        self.end_expiring_decision();
        self.indicators.take_if(|_| expiry_time.is_none());
        let permanent = std::mem::replace(&mut self.decision, decision);
        self.expiry = expiry_time.map(|time| Expiry { time, permanent });
    }

    pub fn end_expiring_decision(&mut self) {
        if let Some(expiry) = self.expiry.take() {
            self.decision = expiry.permanent;
        }
    }

    /// Ends the statements of the first list.
    pub fn end_unattributed(&mut self) {
        self.end_indicators(|listing| listing.origin == Origin::Unattributed);
        for decision in self.iter_decisions_mut() {
            decision.base.take_if(|base| base.origin == Origin::Unattributed);
        }
    }

    pub fn get_permanent(&self) -> &Decision {
        self.expiry.as_ref().map_or(&self.decision, |expiry| &expiry.permanent)
    }

    pub fn get_permanent_mut(&mut self) -> &mut Decision {
        self.expiry.as_mut().map_or(&mut self.decision, |expiry| &mut expiry.permanent)
    }

    /// Returns the decision that applies after every expiry and indicator.
    pub fn get_final_mut(&mut self) -> &mut Decision {
        self.iter_decisions_mut().last().expect("the present decision exists")
    }

    /// Yields the decision that applies now, and any that apply after an expiry or the indicators.
    pub fn iter_decisions_mut(&mut self) -> impl Iterator<Item = &mut Decision> {
        let hidden = self.indicators.as_mut().map(|indicators| &mut indicators.hidden);
        [&mut self.decision].into_iter().chain(self.expiry.as_mut().map(|expiry| &mut expiry.permanent)).chain(hidden)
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
        self.end_unattributed();
        for decision in self.iter_decisions_mut() {
            decision.temporary.take_if(|value| value.is_some() || !is_withdrawal);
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

    /// Applies a replacement of the whole list, which has `value` for the entry `hash`. A delete that agrees with it
    /// stays, and its `indicators` end no record of a feed or of an update.
    pub fn apply_replacement(
        &mut self,
        hash: &Hash,
        value: Option<RecordValue>,
        indicators: &PublishedIndicators,
        has_listings: bool,
    ) {
        let mut listings = self.get_indicator_listings().iter();
        let has_lasting_update =
            listings.any(|listing| listing.origin == Origin::Update && listing.expiry_time == u64::MAX);
        self.end_indicators(|_| true);
        if value.is_some() {
            if self.get_permanent().get_record_origin() == Some(Origin::Update) {
                return self.replace_decision(Decision::new(Origin::Update, value), None);
            }
            self.replace_decision(Decision::default(), None);
            match has_lasting_update.then_some(Origin::Update).or((!has_listings).then_some(Origin::Replacement)) {
                origin if indicators.has_record(hash) => self.apply_indicators(hash, indicators, origin, None),
                Some(origin) => self.replace_decision(Decision::new(origin, value), None),
                None => {}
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
        let listings = self.indicators.iter_mut().flat_map(|indicators| &mut indicators.listings);
        listings.for_each(|listing| listing.origin = listing.origin.max(Origin::Replacement));
        let bases = self.iter_decisions_mut().filter_map(|decision| decision.base.as_mut());
        bases.filter(|base| base.origin == Origin::Unattributed).for_each(|base| base.origin = Origin::Replacement);
    }

    /// Applies `feeds reset`. The first list stays unless a feed replaces it.
    pub fn apply_reset(&mut self, has_feeds: bool) {
        self.iter_decisions_mut().for_each(|decision| decision.temporary = None);
        if has_feeds {
            self.end_unattributed();
        }
    }
}
