//! The collection of details from striped slots. It uses only the slots that no decision needs.

use blindlist_table::{PartialRecord, Stripe};

use super::caller::Waiter;
use super::{CallerId, Lookup, LookupTarget};

/// One record of one version, and the checks that wait for the rest of it.
pub(super) struct DetailLookup {
    /// Its `detail_stripe` is `None`.
    pub lookup: Lookup,
    /// `None` while a check that has restarted after its decision awaits the first chunk of the new version.
    pub record: Option<Box<PartialRecord>>,
    /// The stripes of the slots in flight.
    pub sent_stripes: Vec<Stripe>,
    pub waiters: Vec<Waiter>,
}

impl DetailLookup {
    /// Returns a bit for each chunk that is neither present nor in flight.
    pub fn get_unsent_chunks(&self) -> u8 {
        match &self.record {
            Some(record) => (self.sent_stripes.iter())
                .fold(record.missing_chunks(), |chunks, &stripe| chunks & !record.get_chunk_mask(stripe)),
            None => self.sent_stripes.is_empty().into(),
        }
    }

    /// After a restart, every stripe is read at once, since waiting for the size of the detail would cost a round trip.
    fn needs_stripe(&self, stripe: Stripe) -> bool {
        match &self.record {
            Some(record) => self.get_unsent_chunks() & record.get_chunk_mask(stripe) != 0,
            None => !self.sent_stripes.contains(&stripe),
        }
    }
}

/// In the order of their first decision, which within a check is from the most specific expression.
#[derive(Default)]
pub(super) struct DetailLookups(Vec<DetailLookup>);

impl DetailLookups {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn find_index(&self, caller: CallerId, version: u64, target: LookupTarget) -> Option<usize> {
        let get_key = |lookup: &Lookup| (lookup.caller, lookup.version, lookup.target);
        self.0.iter().position(|detail| get_key(&detail.lookup) == (caller, version, target))
    }

    pub fn find(&self, lookup: &Lookup) -> Option<&DetailLookup> {
        self.find_index(lookup.caller, lookup.version, lookup.target).map(|index| &self.0[index])
    }

    pub fn find_mut(&mut self, lookup: &Lookup) -> Option<&mut DetailLookup> {
        self.find_index(lookup.caller, lookup.version, lookup.target).map(|index| &mut self.0[index])
    }

    /// Returns the entry for `lookup`, which starts with `record` if it is new.
    pub fn get_or_insert(&mut self, lookup: Lookup, record: Option<Box<PartialRecord>>) -> &mut DetailLookup {
        let index = self.find_index(lookup.caller, lookup.version, lookup.target).unwrap_or_else(|| {
            let lookup = Lookup { detail_stripe: None, ..lookup };
            self.0.push(DetailLookup { lookup, record, sent_stripes: Vec::new(), waiters: Vec::new() });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    /// Removes the entry for `lookup`, and returns its waiters.
    pub fn remove(&mut self, lookup: &Lookup) -> Vec<Waiter> {
        let index = self.find_index(lookup.caller, lookup.version, lookup.target);
        index.map(|index| self.0.remove(index).waiters).unwrap_or_default()
    }

    /// Returns the first lookup of `version` to which a slot of `stripe` adds a chunk.
    pub fn take_lookup(&mut self, version: u64, stripe: Stripe) -> Option<Lookup> {
        let detail =
            self.0.iter_mut().find(|detail| detail.lookup.version == version && detail.needs_stripe(stripe))?;
        detail.sent_stripes.push(stripe);
        Some(Lookup { detail_stripe: Some(stripe), ..detail.lookup })
    }

    /// Removes the entries that need another slot, or all unless `keeps_sent`, and returns them.
    pub fn take_unfinished(&mut self, keeps_sent: bool) -> Vec<DetailLookup> {
        self.0.extract_if(.., |detail| !keeps_sent || detail.get_unsent_chunks() != 0).collect()
    }

    /// Applies `prune` to the caller and the waiters of each entry, and forgets the entries that nobody else waits for.
    pub fn prune(&mut self, prune: impl Fn(CallerId, &mut Vec<Waiter>)) {
        self.0.retain_mut(|detail| {
            prune(detail.lookup.caller, &mut detail.waiters);
            !detail.waiters.is_empty()
        });
    }
}
