//! The rules of `docs/feeds.md` for the entries of a list with two feeds. It uses no code of the publisher.

use std::collections::{BTreeMap, BTreeSet};

pub const HOST_COUNT: usize = 4;
pub const INDICATOR_COUNT: usize = 3;
/// `removal_delay`, in steps of the clock.
const REMOVAL_DELAY: u32 = 2;

/// A threat type and a detail, in ascending specificity. 0 is a bare URL, and those from 2 on have a type.
pub type Value = usize;
/// The value of each host index.
pub type Contents = BTreeMap<usize, Value>;

/// One version of a STIX indicator.
#[derive(Clone, Debug)]
pub struct Indicator {
    pub modified: u8,
    pub is_revoked: bool,
    pub hosts: BTreeSet<usize>,
    pub value: Value,
    /// In steps of the clock. With 0 it has expired.
    pub lifetime: Option<u32>,
}

impl Indicator {
    pub fn is_valid(&self) -> bool {
        !self.is_revoked && self.lifetime != Some(0)
    }
}

/// One version for each ID.
pub type Bundle = BTreeMap<usize, Indicator>;

#[derive(Clone, Debug)]
pub enum Operation {
    /// With the lifetime of `--expires-in`.
    UpdateWithBundle(Bundle, Option<u32>),
    ReplaceWithBundle(Bundle),
    WriteFeed {
        feed: usize,
        contents: Contents,
        is_truncated: bool,
    },
    AcceptFeed(usize),
    /// A delete has no value. Lifetimes are in steps of the clock.
    Update {
        host: usize,
        value: Option<Value>,
        lifetime: Option<u32>,
    },
    Replace(Contents),
    PublishExport,
    /// The target is counted back from the present version, modulo the number of versions.
    Rollback {
        distance: usize,
        feed: Option<usize>,
    },
    Allow {
        host: usize,
        lifetime: Option<u32>,
    },
    Disallow(usize),
    Reset,
    FailOver,
    AdvanceClock,
}

/// The rows of the table under "False positives", apart from `allow` and the overrides.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Owner {
    #[default]
    Feeds,
    FirstList(Value),
    Publish(Value),
    Update(Option<Value>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ownership {
    owner: Owner,
    /// "A removal by `publish`, or a change by `rollback`".
    overridden: Option<Option<Value>>,
}

impl Ownership {
    fn get_owner_value(&self, feeds: [Option<Value>; 2]) -> Option<Value> {
        let from_feeds = feeds[0].max(feeds[1]);
        match self.owner {
            Owner::Feeds => from_feeds,
            // "A published URL without a type takes that of the feeds."
            Owner::Publish(0) | Owner::Update(Some(0)) if from_feeds >= Some(2) => from_feeds,
            Owner::FirstList(value) | Owner::Publish(value) => Some(value),
            Owner::Update(value) => value,
        }
    }

    fn get_value(&self, feeds: [Option<Value>; 2]) -> Option<Value> {
        self.overridden.unwrap_or(self.get_owner_value(feeds))
    }

    fn has_own_record(&self) -> bool {
        self.get_value([None; 2]).is_some()
    }

    fn has_delete(&self) -> bool {
        self.owner == Owner::Update(None) || self.overridden == Some(None)
    }

    fn get_manual_owner(&self) -> Owner {
        if matches!(self.owner, Owner::FirstList(_)) { Owner::Feeds } else { self.owner }
    }
}

/// The command that has published an indicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Command {
    Init,
    Publish,
    Update,
}

/// What one indicator states about one host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Listing {
    command: Command,
    modified: u8,
    value: Value,
    /// `u32::MAX` without an end.
    end_time: u32,
}

/// By indicator ID.
type Listings = [Option<Listing>; INDICATOR_COUNT];

#[derive(Clone, Copy, Debug, Default)]
pub struct Host {
    pub feeds: [Option<Value>; 2],
    permanent: Ownership,
    listings: Listings,
    /// It exists while `listings` has any, and hides `permanent`.
    indicated: Option<Ownership>,
    /// With the time of its end.
    expiring: Option<(u32, Ownership)>,
    /// `u32::MAX` without an expiry.
    allowed_until: Option<u32>,
    /// "Unless an earlier --remove has kept it", from the help of `allow`.
    is_delete_retained: bool,
}

impl Host {
    fn get_present(&self) -> Ownership {
        self.expiring.map(|(_, ownership)| ownership).or(self.indicated).unwrap_or(self.permanent)
    }

    /// Ends the listings that meet `is_ended`. The others give the record, as duplicates do.
    fn end_listings(&mut self, is_ended: impl Fn(usize, &Listing) -> bool) {
        (0..INDICATOR_COUNT).for_each(|id| _ = self.listings[id].take_if(|listing| is_ended(id, listing)));
        let value = self.listings.iter().flatten().map(|listing| listing.value).max();
        let command = self.listings.iter().flatten().map(|listing| listing.command).max();
        self.indicated = command.zip(value).map(|(command, value)| {
            let owner = match command {
                Command::Init => Owner::FirstList(value),
                Command::Publish => Owner::Publish(value),
                Command::Update => Owner::Update(Some(value)),
            };
            Ownership { owner, ..self.indicated.unwrap_or_default() }
        });
    }

    /// "An entry of the first list stays until a feed lists and drops it."
    fn end_first_list(&mut self) {
        self.end_listings(|_, listing| listing.command == Command::Init);
        self.permanent.owner = self.permanent.get_manual_owner();
    }

    /// Gives this host, which has `index`, the versions of `bundle`. `time` is the present one.
    fn apply_bundle(&mut self, index: usize, bundle: &Bundle, command: Command, time: u32, lifetime: Option<u32>) {
        let compute_end = |lifetime: Option<u32>| lifetime.map_or(u32::MAX, |lifetime| time + lifetime);
        let mut is_listed = false;
        for (&id, indicator) in bundle {
            let (&Indicator { modified, value, .. }, earlier) = (indicator, self.listings[id]);
            let is_named = indicator.hosts.contains(&index);
            self.listings[id].take_if(|earlier| {
                indicator.is_revoked || earlier.modified < modified || (earlier.modified == modified && is_named)
            });
            if is_named && indicator.is_valid() {
                let limit = compute_end(lifetime).max(earlier.map_or(0, |earlier| earlier.end_time));
                let end_time = compute_end(indicator.lifetime).min(limit);
                self.listings[id].get_or_insert(Listing { command, modified, value, end_time });
                is_listed = true;
            }
        }
        if is_listed {
            (self.indicated, self.is_delete_retained) = (None, false);
            self.expiring.take_if(|(_, ownership)| !ownership.has_own_record());
        }
        self.end_listings(|_, _| false);
    }

    fn replace_with_bundle(&mut self, index: usize, bundle: &Bundle, time: u32) {
        let indicators = bundle.values().filter(|indicator| indicator.is_valid() && indicator.hosts.contains(&index));
        let is_pinned = matches!(self.permanent.owner, Owner::Update(Some(_)));
        self.replace_value(indicators.map(|indicator| indicator.value).max());
        let command = match self.permanent.owner {
            Owner::Publish(_) => Command::Publish,
            Owner::Update(Some(_)) if !is_pinned => Command::Update,
            _ => return,
        };
        self.permanent = Ownership::default();
        self.apply_bundle(index, bundle, command, time, None);
    }

    pub fn get_listed_value(&self) -> Option<Value> {
        self.get_present().get_value(self.feeds).filter(|_| self.allowed_until.is_none())
    }

    /// Returns whether it counts towards the fault `overridden`.
    pub fn is_overridden(&self) -> bool {
        self.get_present().overridden.is_some() && self.allowed_until.is_none()
    }

    /// Returns what a dry run must name if it changes.
    pub fn get_decisions(&self) -> (Ownership, Option<(u32, Ownership)>, Listings, Option<Ownership>) {
        (self.permanent, self.expiring, self.listings, self.indicated)
    }

    fn iter_ownerships(&mut self) -> impl Iterator<Item = &mut Ownership> {
        let expiring = self.expiring.as_mut().map(|(_, ownership)| ownership);
        [&mut self.permanent].into_iter().chain(&mut self.indicated).chain(expiring)
    }

    fn set_feed_value(&mut self, feed: usize, value: Option<Value>) {
        if std::mem::replace(&mut self.feeds[feed], value) != value {
            self.end_first_list();
            for ownership in self.iter_ownerships() {
                ownership.overridden.take_if(|overridden| value.is_some() || overridden.is_some());
            }
        }
    }

    fn replace_value(&mut self, value: Option<Value>) {
        self.expiring.take_if(|(_, ownership)| value.is_some() || ownership.owner != Owner::Update(None));
        let is_lasting = |listing: &Listing| listing.command == Command::Update && listing.end_time == u32::MAX;
        let has_lasting_update = self.listings.iter().flatten().any(is_lasting);
        self.end_listings(|_, _| true);
        let owner = match (self.permanent.owner, value) {
            (_, Some(_)) if has_lasting_update => Owner::Update(value),
            (Owner::Update(previous), _) if previous.is_some() == value.is_some() => Owner::Update(value),
            (_, Some(value)) if self.feeds == [None; 2] => Owner::Publish(value),
            _ => Owner::Feeds,
        };
        self.permanent = Ownership { owner, overridden: value.is_none().then_some(None) };
    }

    fn restore_version(&mut self, target: Self) {
        let (feeds, had_removal) = (self.feeds, self.get_present().overridden == Some(None));
        let is_hidden = target.get_listed_value() != target.get_present().get_value(target.feeds);
        // An entry that `allow` unlists in both versions needs no override, and keeps a removal.
        let needs_override =
            !is_hidden || self.allowed_until.is_none() || (had_removal && !target.get_present().has_own_record());
        (self.permanent, self.expiring, self.listings, self.indicated) = target.get_decisions();
        for ownership in self.iter_ownerships() {
            if needs_override {
                ownership.overridden = Some(ownership.get_value(target.feeds).filter(|_| !is_hidden));
            }
        }
        if feeds != [None; 2] {
            let overridden = self.indicated.and_then(|ownership| ownership.overridden);
            self.end_first_list();
            if self.indicated.is_none() {
                self.permanent.overridden = overridden.or(self.permanent.overridden);
            }
        }
    }

    fn restore_feed(&mut self, feed: usize, mut target: Self, has_first_list: bool) {
        if self.feeds[feed] != target.feeds[feed] {
            self.set_feed_value(feed, target.feeds[feed]);
            target.set_feed_value(1 - feed, self.feeds[1 - feed]);
            let is_decided = self.permanent.overridden.is_some()
                || self.permanent.get_manual_owner() != target.permanent.get_manual_owner()
                || (matches!(target.permanent.owner, Owner::FirstList(_)) && !has_first_list);
            if !is_decided {
                self.permanent = target.permanent;
                target.end_listings(|_, listing| listing.command != Command::Init || !has_first_list);
                if self.indicated.is_none() {
                    (self.listings, self.indicated) = (target.listings, target.indicated);
                }
            }
        }
    }

    fn remove_from_allowlist(&mut self) {
        if self.allowed_until.take().is_some() {
            self.is_delete_retained = true;
        } else if !self.is_delete_retained && self.get_present().has_delete() {
            self.expiring.take_if(|(_, ownership)| ownership.owner == Owner::Update(None));
            if self.expiring.is_none() && self.indicated.is_none() && self.permanent.owner == Owner::Update(None) {
                self.permanent.owner = Owner::Feeds;
            }
            self.iter_ownerships().for_each(|ownership| _ = ownership.overridden.take_if(|value| value.is_none()));
        }
    }

    fn end_agreed_overrides(&mut self) {
        let feeds = self.feeds;
        for ownership in self.iter_ownerships() {
            let owner_value = ownership.get_owner_value(feeds);
            ownership.overridden.take_if(|value| *value == owner_value);
        }
        self.is_delete_retained &= self.get_present().has_delete();
    }
}

#[derive(Clone, Debug, Default)]
pub struct Feed {
    /// The file in the directory.
    pub file: Option<Contents>,
    imported_file: Option<Contents>,
    /// Since when its truncated files have lacked each host.
    missing_times: BTreeMap<usize, u32>,
    is_file_rejected: bool,
    is_rolled_back: bool,
}

impl Feed {
    /// Returns the name of its fault, apart from `overridden`.
    pub fn get_fault(&self) -> Option<&'static str> {
        let fault = if self.is_file_rejected { "incomplete" } else { "truncated" };
        self.is_rolled_back.then_some("rolled back").or((!self.missing_times.is_empty()).then_some(fault))
    }
}

#[derive(Clone, Debug, Default)]
pub struct List {
    pub hosts: [Host; HOST_COUNT],
    pub feeds: [Feed; 2],
    has_first_list: bool,
    pub time: u32,
}

/// Returns the version that is `distance` before the last of `history`.
pub fn select_target<T>(history: &[T], distance: usize) -> &T {
    &history[history.len() - 1 - distance % history.len()]
}

impl List {
    /// The first list has both `first_list` and `first_bundle`.
    pub fn new(first_list: &Contents, first_bundle: &Bundle) -> Self {
        let mut list = Self { has_first_list: true, ..Self::default() };
        for (index, host) in list.hosts.iter_mut().enumerate() {
            host.apply_bundle(index, first_bundle, Command::Init, 0, None);
            if let Some(&value) = first_list.get(&index) {
                host.permanent.owner = Owner::FirstList(value.max(host.get_listed_value().unwrap_or(0)));
                host.end_listings(|_, _| true);
            }
        }
        list
    }

    fn import_file(&mut self, index: usize, is_truncated: bool) {
        let feed = &mut self.feeds[index];
        let Some(contents) = feed.file.clone().filter(|_| !feed.is_rolled_back) else { return };
        feed.is_file_rejected &= is_truncated && feed.imported_file == feed.file;
        feed.imported_file.clone_from(&feed.file);
        for (host_index, host) in self.hosts.iter_mut().enumerate() {
            let value = contents.get(&host_index).copied();
            if is_truncated && value.is_none() && host.feeds[index].is_some() {
                feed.missing_times.entry(host_index).or_insert(self.time);
            } else {
                feed.missing_times.remove(&host_index);
                host.set_feed_value(index, value);
            }
        }
    }

    fn restore_version(&mut self, target: &Self) {
        self.hosts.iter_mut().zip(target.hosts).for_each(|(host, target)| host.restore_version(target));
        self.has_first_list = target.has_first_list;
        for (feed, target) in self.feeds.iter_mut().zip(&target.feeds) {
            feed.is_file_rejected |= !feed.missing_times.is_empty() && feed.imported_file != target.imported_file;
        }
    }

    /// `history` ends with the present version.
    pub fn apply_operation(&mut self, operation: &Operation, history: &[Self]) {
        match *operation {
            Operation::WriteFeed { feed, ref contents, is_truncated } => {
                if self.feeds[feed].imported_file.as_ref() != Some(contents) && self.feeds[feed].is_file_rejected {
                    self.feeds[feed].missing_times.clear();
                }
                self.feeds[feed].file = Some(contents.clone());
                self.import_file(feed, is_truncated);
            }
            Operation::AcceptFeed(feed) => {
                self.feeds[feed].is_rolled_back = false;
                self.import_file(feed, false);
            }
            Operation::Update { host, value, lifetime } => {
                let (host, ownership) =
                    (&mut self.hosts[host], Ownership { owner: Owner::Update(value), overridden: None });
                host.expiring = lifetime.map(|lifetime| (self.time + lifetime, ownership));
                host.permanent = if lifetime.is_some() { host.permanent } else { ownership };
                host.end_listings(|_, _| lifetime.is_none());
                host.is_delete_retained = false;
            }
            Operation::UpdateWithBundle(ref bundle, lifetime) => {
                for (index, host) in self.hosts.iter_mut().enumerate() {
                    host.apply_bundle(index, bundle, Command::Update, self.time, lifetime);
                }
            }
            Operation::ReplaceWithBundle(ref bundle) => {
                (0..HOST_COUNT).for_each(|index| self.hosts[index].replace_with_bundle(index, bundle, self.time));
                self.has_first_list = false;
            }
            Operation::Replace(ref contents) => {
                (0..HOST_COUNT).for_each(|index| self.hosts[index].replace_value(contents.get(&index).copied()));
                self.has_first_list = false;
            }
            Operation::PublishExport => {
                for host in &mut self.hosts {
                    if let Owner::FirstList(value) = host.permanent.owner {
                        host.permanent.owner = Owner::Publish(value);
                    }
                    for listing in host.listings.iter_mut().flatten() {
                        listing.command = listing.command.max(Command::Publish);
                    }
                    host.end_listings(|_, _| false);
                }
                self.has_first_list = false;
            }
            Operation::Rollback { distance, feed: None } => self.restore_version(select_target(history, distance)),
            Operation::Rollback { distance, feed: Some(feed) } if self.feeds[feed].file.is_some() => {
                for (host, target) in self.hosts.iter_mut().zip(select_target(history, distance).hosts) {
                    host.restore_feed(feed, target, self.has_first_list);
                }
                self.feeds[feed].is_rolled_back = true;
                self.feeds[feed].missing_times.clear();
            }
            Operation::Allow { host, lifetime } => {
                let time = lifetime.map_or(u32::MAX, |lifetime| self.time + lifetime);
                self.hosts[host].allowed_until = self.hosts[host].allowed_until.max(Some(time));
            }
            Operation::Disallow(host) => self.hosts[host].remove_from_allowlist(),
            Operation::Reset => {
                let has_feeds = self.feeds.iter().any(|feed| feed.file.is_some());
                self.hosts.iter_mut().flat_map(Host::iter_ownerships).for_each(|ownership| ownership.overridden = None);
                self.hosts.iter_mut().filter(|_| has_feeds).for_each(Host::end_first_list);
            }
            Operation::AdvanceClock => self.time += 1,
            Operation::Rollback { .. } | Operation::FailOver => {}
        }
        self.hosts.iter_mut().for_each(Host::end_agreed_overrides);
    }

    /// Applies the removals and the expiries that are due, as a poll does.
    pub fn run_timers(&mut self) {
        for (index, feed) in self.feeds.iter_mut().enumerate().filter(|(_, feed)| !feed.is_file_rejected) {
            for (host, _) in feed.missing_times.extract_if(.., |_, time| *time + REMOVAL_DELAY <= self.time) {
                self.hosts[host].set_feed_value(index, None);
            }
        }
        for host in &mut self.hosts {
            host.end_agreed_overrides();
            host.expiring.take_if(|(time, _)| *time <= self.time);
            host.end_listings(|_, listing| listing.end_time <= self.time);
            host.allowed_until.take_if(|time| *time <= self.time);
            host.end_agreed_overrides();
        }
    }
}
