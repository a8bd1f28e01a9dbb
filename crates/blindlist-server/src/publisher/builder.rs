//! Builds and signs versions. It runs in jobs, or offline.

use std::sync::Arc;

use blindlist_agreement::SEED_EPOCH;
use blindlist_protocol::messages::replication::Ballot;
use blindlist_protocol::{
    ByteArray, ConfigError, Delegated, Digest, FilterDigests, LayoutLimits, LinkProfiles, Manifest, ManifestExtension,
    NodeId, NodeSecret, TableLayout, Trust, VersionId,
};
use blindlist_runtime::Random;
use blindlist_table::{Delta, DiffScope, Metadata, PopularSites, Seed, Table, TableError, get_max_metadata_size};

use super::publication::{Edit, Outcome, PublishError, Request, RequestMode};
use crate::replica::HistoryError;
use crate::replica::files::VersionFile;
use crate::replica::list::{List, build_prefilter, describe_prefilter, get_layout, list_stripe_roots};
use crate::replica::metadata::{MetadataDigests, VersionMetadata};
use crate::replica::seed::{SeedProof, encode_seed_file};

/// The seeds that are tried for one version. Within `max_records`, one failure is already rare.
const MAX_SEED_COUNT: usize = 16;

/// A signed version and its file.
pub(super) struct ProposedVersion {
    pub signed: Delegated<Manifest>,
    pub bytes: Vec<u8>,
}

pub(super) struct VersionBuilder {
    pub trust: Arc<Trust>,
    pub secret: NodeSecret,
    pub random: Box<dyn Random>,
    pub epoch: u64,
    /// The number of the version.
    pub number: u64,
    pub history_serial: u16,
    pub unix_seconds: u64,
    /// `None` keeps the set of the parent version.
    pub popular_sites: Option<PopularSites>,
    pub list_exempt_hashes: fn(&Metadata) -> Vec<[u8; 32]>,
    /// The last report of each store.
    pub store_limits: Vec<(NodeId, LayoutLimits)>,
}

/// Returns a seed file with a signed first version that has `number` and `contents`, such as a `Vec` of changes.
///
/// Stores and publishers import it from [`SEED_FILE_NAME`](crate::SEED_FILE_NAME) in their data directories. The
/// version is saved once a running publisher has proposed it and the stores have signed their receipts.
pub fn create_seed_file(
    trust: &Trust,
    secret: &NodeSecret,
    number: u64,
    contents: impl Into<Edit>,
    random: &mut dyn Random,
    unix_seconds: u64,
) -> Result<Vec<u8>, PublishError> {
    let (trust, secret, random) = (Arc::new(trust.clone()), secret.clone(), random.fork());
    let mut builder = VersionBuilder {
        number,
        history_serial: 0,
        trust,
        secret,
        random,
        epoch: SEED_EPOCH,
        unix_seconds,
        popular_sites: None,
        list_exempt_hashes: |_| Vec::new(),
        store_limits: Vec::new(),
    };
    let edit = contents.into();
    let request = Request { planner: Box::new(|_, _| Ok(edit)), mode: RequestMode::Write };
    let (_, proposed) = builder.stage_publication(&mut None, request)?;
    let ProposedVersion { signed, bytes } = proposed.expect("only a dry run yields no version");
    let version = Some(signed.get_unverified().compute_id());
    let ballot = Ballot { history_id: builder.trust.deployment_id(), epoch: SEED_EPOCH, version };
    Ok(encode_seed_file(&SeedProof::Proposed(Box::new(Delegated::sign(ballot, &builder.secret))), &bytes))
}

/// Fails with the first store whose limits `check` refuses.
pub(super) fn check_store_limits(
    store_limits: &[(NodeId, LayoutLimits)],
    check: impl Fn(LayoutLimits) -> Result<(), ConfigError>,
) -> Result<(), PublishError> {
    store_limits.iter().try_for_each(|&(store, limits)| {
        check(limits).map_err(|error| PublishError::Layout(format!("at {store}, {error}")))
    })
}

impl VersionBuilder {
    /// Stages the successor of `list`, or the first version if there is no list. A dry run or an error changes nothing.
    pub fn stage_publication(
        &mut self,
        list: &mut Option<List>,
        request: Request,
    ) -> Result<(Outcome, Option<ProposedVersion>), PublishError> {
        let empty_table = Table::new(self.trust.initial_geometry(), Seed::default());
        let table = list.as_ref().map_or(&empty_table, List::table);
        let parent_metadata = list.as_ref().map(List::get_base_metadata).cloned().unwrap_or_default();
        let edit = (request.planner)(table, &parent_metadata).map_err(PublishError::Rejected)?;
        let verify_rows = || {
            if edit.replace || edit.reads_whole_table {
                table.verify_all_parts()
            } else {
                table.verify_candidate_rows(&edit.changes)
            }
        };
        if list.is_some() && !verify_rows() {
            return Err(PublishError::CorruptMemory);
        }
        let (delta, counts) = table.compute_delta(edit.changes, edit.replace)?;
        let record_count = table.record_count() + counts.added - counts.removed;
        let link_profiles = self.trust.get_link_profiles();
        let layout = match edit.geometry {
            None if list.as_ref().is_some_and(|list| !self.is_restored(list)) => get_layout(table),
            geometry => link_profiles.create_layout(geometry.unwrap_or(table.geometry())),
        };
        if edit.geometry.is_some() && layout != get_layout(table) {
            self.check_resize(&link_profiles, layout, record_count)?;
        }
        let metadata = parent_metadata.apply_changes(&edit.metadata_changes).map_err(HistoryError::from)?;
        let size = metadata.get_encoded_size().max(edit.metadata_changes.len());
        let max_size = get_max_metadata_size(layout.geometry);
        if size > max_size {
            return Err(PublishError::MetadataTooLarge { size, max_size });
        }
        let is_write = request.mode == RequestMode::Write;
        let outcome = Outcome {
            version: if is_write { self.number } else { list.as_ref().map_or(0, |list| list.get_base_id().number) },
            added: counts.added,
            changed: counts.changed,
            removed: counts.removed,
            record_count,
        };
        let proposed = match list {
            _ if !is_write => None,
            Some(list) => Some(self.stage_successor(list, &delta, layout, metadata, &edit.metadata_changes)?),
            None => {
                let table = Table::new(layout.geometry, Seed::default()).with_stripes(layout.stripe_count);
                Some(self.stage_first_version(list, table, delta, metadata)?)
            }
        };
        Ok((outcome, proposed))
    }

    /// Returns whether `list` is the base of a restore, whose backup may have the stripes of an earlier link profile.
    fn is_restored(&self, list: &List) -> bool {
        let base = list.get_manifest(list.get_base_id());
        base.is_some_and(|base| base.get_history_serial() != u32::from(self.history_serial))
    }

    fn check_resize(
        &self,
        link_profiles: &LinkProfiles,
        layout: TableLayout,
        record_count: u64,
    ) -> Result<(), PublishError> {
        layout.geometry.check_record_count(record_count)?;
        link_profiles.check_layout(layout).map_err(|error| PublishError::Layout(error.to_string()))?;
        check_store_limits(&self.store_limits, |limits| limits.check_resize(layout.geometry, link_profiles.serial))
    }

    fn stage_first_version(
        &mut self,
        list: &mut Option<List>,
        mut table: Table,
        delta: Delta,
        metadata: Metadata,
    ) -> Result<ProposedVersion, HistoryError> {
        self.try_seeds(None, |seed| Ok(table.apply_delta(&delta, seed).map(drop)?))?;
        drop(delta);
        let prefilter = build_prefilter(&self.trust, &table, &self.popular_sites.clone().unwrap_or_default(), true)?;
        let filter = prefilter.as_ref().map(|state| describe_prefilter(state, None));
        let digests = (!metadata.is_empty())
            .then(|| MetadataDigests { changes: Digest::default(), contents: ByteArray(metadata.compute_digest()) });
        let digest = digests.map(|digests| digests.compute_manifest_field()).unwrap_or_default();
        let signed = self.sign_manifest(VersionId::default(), &table, digest, filter);
        let metadata = VersionMetadata { contents: metadata, digests };
        let bytes = list.insert(List::new(table, prefilter, metadata, signed.clone())).encode_newest_file();
        Ok(ProposedVersion { signed, bytes })
    }

    fn stage_successor(
        &mut self,
        list: &mut List,
        delta: &Delta,
        layout: TableLayout,
        metadata: Metadata,
        metadata_changes: &[u8],
    ) -> Result<ProposedVersion, HistoryError> {
        let new_sites = self.stage_delta(list, delta, layout, &(self.list_exempt_hashes)(&metadata))?;
        let (popular_sites, payload) = (&new_sites.map(|sites| sites.encode()).unwrap_or_default(), delta.as_bytes());
        let section = (!metadata.is_empty() || !metadata_changes.is_empty()).then_some(metadata_changes);
        let changes = VersionFile::compute_delta_digest(popular_sites, payload, section);
        let digests = section.map(|_| MetadataDigests { changes, contents: ByteArray(metadata.compute_digest()) });
        let digest = digests.map_or(changes, |digests| digests.compute_manifest_field());
        let signed = self.sign_manifest(list.get_base_id(), list.table(), digest, list.describe_prefilter());
        let file = VersionFile {
            signed: signed.clone(),
            popular_sites,
            payload,
            metadata_digests: digests,
            metadata: metadata_changes,
        };
        list.set_staged_file(&file, VersionMetadata { contents: metadata, digests });
        Ok(ProposedVersion { signed, bytes: list.encode_newest_file() })
    }

    /// Stages `delta` so that none of `exempt_hashes` is a false match, and returns the popular sites if they change.
    fn stage_delta(
        &mut self,
        list: &mut List,
        delta: &Delta,
        layout: TableLayout,
        exempt_hashes: &[[u8; 32]],
    ) -> Result<Option<PopularSites>, HistoryError> {
        let current_sites = list.get_base_prefilter().map(|state| state.popular_sites().clone());
        let mut sites = self.popular_sites.clone().or(current_sites.clone()).unwrap_or_default();
        let contains = |sites: &PopularSites, hash: &[u8; 32]| sites.as_slice().binary_search(hash).is_ok();
        // A changed set is replicated whole, up to 32 MiB, so a hash enters it only when it collides.
        let was_exempt = |hash: &&[u8; 32]| current_sites.as_ref().is_some_and(|current| contains(current, hash));
        let mut additions: Vec<_> = exempt_hashes.iter().filter(was_exempt).collect();
        loop {
            let mut is_full = false;
            if !additions.is_empty() {
                let extended = PopularSites::new(sites.as_slice().iter().chain(additions).copied());
                is_full = extended.is_err();
                sites = extended.unwrap_or(sites);
            }
            let new_sites = current_sites.as_ref().is_some_and(|current| *current != sites).then(|| sites.clone());
            self.try_seeds(Some(list.table().seed()), |seed| {
                list.stage_delta(delta, layout, seed, new_sites.as_ref(), true, DiffScope::Rows)
            })?;
            let is_false_match = |hash: &&[u8; 32]| list.has_prefix_collision(hash) && !contains(&sites, hash);
            additions = exempt_hashes.iter().filter(is_false_match).collect();
            if additions.is_empty() || is_full {
                return Ok(new_sites);
            }
            list.discard_staged();
        }
    }

    /// Calls `apply` with the `current` seed, and then with random ones for as long as an insertion fails.
    fn try_seeds(
        &mut self,
        current: Option<Seed>,
        mut apply: impl FnMut(&Seed) -> Result<(), HistoryError>,
    ) -> Result<(), HistoryError> {
        let random_seeds = std::iter::repeat_with(|| {
            let mut seed = Seed::default();
            self.random.fill_bytes(&mut seed);
            seed
        });
        let mut results = current.into_iter().chain(random_seeds).take(MAX_SEED_COUNT).map(|seed| apply(&seed));
        let result = results.find(|result| !matches!(result, Err(HistoryError::Table(TableError::InsertionFailed))));
        result.unwrap_or(Err(TableError::InsertionFailed.into()))
    }

    fn sign_manifest(
        &self,
        parent: VersionId,
        table: &Table,
        delta: Digest,
        filter: Option<FilterDigests>,
    ) -> Delegated<Manifest> {
        let manifest = Manifest {
            deployment: self.trust.deployment_id(),
            number: self.number,
            epoch: self.epoch,
            parent,
            issue_time: self.unix_seconds,
            seed: ByteArray(table.seed()),
            roots: table.roots().map(ByteArray),
            record_count: table.record_count(),
            delta,
            filter,
            extension: Some(ManifestExtension {
                history_serial: self.history_serial.into(),
                layout: get_layout(table),
                stripe_roots: list_stripe_roots(table),
            }),
        };
        Delegated::sign(manifest, &self.secret)
    }
}
