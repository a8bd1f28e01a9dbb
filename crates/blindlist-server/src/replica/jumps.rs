//! The certificates of the versions whose numbers jump, which a node keeps beyond the retention.
//!
//! Numbers are consecutive between two jumps, so these certificates show which numbers belong to a history. Without
//! them a node that has missed a jump cannot tell a continuation of its own history from another one.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindlist_protocol::messages::replication::HistoryObject;
use blindlist_protocol::{CertifiedManifest, Manifest, Trust, decode, encode, get_restore_prefix, is_start_number};
use blindlist_runtime::{Disk, Time};

use super::files::{BEFORE_ANY_EXPIRY, HistoryError, check_field, open_file, seal_file};
use super::history::History;
use super::jobs::{DurableWrite, Jobs};

/// The name of the file with a [`JumpChain`], and of its format.
pub(crate) const FILE_NAME: &str = "jumps";

/// Verified certificates of jumps, in ascending order. No two of them skip the same number.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct JumpChain(Vec<Arc<CertifiedManifest>>);

fn get_manifest(certified: &CertifiedManifest) -> &Manifest {
    certified.manifest.get_unverified()
}

impl JumpChain {
    /// Returns the jumps among `candidates` that lead to the version `number`. Of two that overlap, the higher one does.
    fn select_ancestors<'a>(candidates: impl Iterator<Item = &'a Arc<CertifiedManifest>>, mut number: u64) -> Self {
        let jumps: BTreeMap<_, _> = (candidates.map(|certified| (get_manifest(certified).number, certified)))
            .filter(|&(number, _)| is_start_number(number))
            .collect();
        let find_previous = || {
            let (_, &certified) = jumps.range(..=number).next_back()?;
            number = get_manifest(certified).parent.number;
            Some(Arc::clone(certified))
        };
        let mut chain: Vec<_> = std::iter::from_fn(find_previous).take(HistoryObject::MAX_JUMP_COUNT).collect();
        chain.reverse();
        Self(chain)
    }

    /// Decodes the output of [`encode_until`](Self::encode_until), and verifies each certificate.
    pub fn decode(trust: &Trust, bytes: &[u8]) -> Result<Self, HistoryError> {
        let (certificates, trust): (Vec<CertifiedManifest>, _) = (decode(bytes)?, trust.to_historical());
        let mut previous_number = 0;
        for certified in &certificates {
            let &Manifest { number, parent, .. } = certified.verify(&trust, BEFORE_ANY_EXPIRY)?.manifest();
            check_field(number, "parent", (previous_number..number).contains(&parent.number))?;
            previous_number = number;
        }
        Ok(Self(certificates.into_iter().map(Arc::new).collect()))
    }

    /// Encodes the jumps whose numbers are at most `last_number`.
    pub fn encode_until(&self, last_number: u64) -> Vec<u8> {
        let jumps = self.0.iter().filter(|certified| get_manifest(certified).number <= last_number);
        encode(&jumps.map(|certified| &**certified).collect::<Vec<_>>())
    }

    pub fn iter_manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.0.iter().map(|certified| get_manifest(certified))
    }

    /// Returns how many versions lie between the newest one of `history` and the version `number` of this chain's history.
    ///
    /// Returns `None` if `history` contradicts one of the jumps in between.
    pub fn compute_distance(&self, history: &History, number: u64) -> Option<u64> {
        let newest_number = history.get_newest_number();
        let mut jumps = self.iter_manifests();
        let distance = number.abs_diff(newest_number);
        jumps.try_fold(distance, |distance, jump| match (newest_number + 1..=number).contains(&jump.number) {
            true if history.excludes_manifest(jump) => None,
            true => distance.checked_sub(jump.number - jump.parent.number - 1),
            false => Some(distance),
        })
    }
}

/// The jumps that lead to a node's saved version, and their file.
#[derive(Default)]
pub(crate) struct SavedJumps {
    pub chain: JumpChain,
    /// The restore prefix of the saved version for which `chain` was selected. `None` once a peer has sent its chain.
    pub selected_prefix: Option<u64>,
    has_unwritten_change: bool,
    write: Option<DurableWrite>,
}

impl SavedJumps {
    /// Returns the stored jumps. Peers supply those of a missing or damaged file.
    pub fn read(disk: &dyn Disk, trust: &Trust) -> Self {
        let bytes = disk.read_file(FILE_NAME).unwrap_or_default();
        let chain = open_file(FILE_NAME, &bytes).and_then(|body| JumpChain::decode(trust, body));
        Self { chain: chain.unwrap_or_default(), ..Self::default() }
    }

    /// Adds the jumps in `history` and in `peer_chains` that lead to the version `saved`, and writes the file.
    pub fn update_chain<'a>(
        &mut self,
        jobs: &mut Jobs,
        now: Time,
        history: &History,
        saved: u64,
        peer_chains: impl Iterator<Item = &'a JumpChain>,
    ) {
        let prefix = get_restore_prefix(saved);
        if saved > 0 && self.selected_prefix.replace(prefix) != Some(prefix) {
            // The last candidate with a number counts, so a peer replaces no certificate.
            let mut candidates: Vec<_> = peer_chains.flat_map(|chain| &chain.0).collect();
            candidates.extend(history.iter_entries(0..=saved).map(|entry| &entry.certified).chain(&self.chain.0));
            let chain = JumpChain::select_ancestors(candidates.into_iter(), saved);
            self.has_unwritten_change |= chain != self.chain;
            self.chain = chain;
        }
        self.write.take_if(|write| write.poll_completion(jobs, now));
        if self.write.is_none() && std::mem::take(&mut self.has_unwritten_change) {
            let file = (FILE_NAME.to_owned(), seal_file(FILE_NAME, &[&self.chain.encode_until(u64::MAX)]));
            self.write = Some(DurableWrite::start(jobs, now, vec![file]));
        }
    }
}
