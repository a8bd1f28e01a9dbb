//! The list of one version in memory, with its differences from recent versions. Only jobs use it.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use blindlist_protocol::{
    ByteArray, Delegated, Digest, FilterDigests, Manifest, TableLayout, Trust, VersionId, is_successor_number,
};
use blindlist_table::{
    Applied, Delta, DiffScope, METADATA_SHARD_COUNT, Metadata, PopularSites, PrefilterApplied, PrefilterError,
    PrefilterFormat, PrefilterState, Seed, Stripe, Table, TableDiff,
};

use super::files::{FileKind, HistoryError, VersionFile, check_field};
use super::metadata::VersionMetadata;
use super::steps::{StepRetention, StepSummary, Steps};

const DENSITY_SAMPLE_ROW_COUNT: usize = 64;

/// The list, which only the jobs of the compute executor lock.
#[derive(Clone, Default)]
pub(crate) struct SharedList(Arc<Mutex<Option<List>>>);

impl SharedList {
    pub fn lock_list(&self) -> MutexGuard<'_, Option<List>> {
        self.0.lock().expect("no job panics while it holds the list")
    }
}

/// What restores the prefilter of the newest saved version.
#[expect(clippy::large_enum_variant, reason = "a list has at most one")]
enum PrefilterChange {
    Applied(PrefilterApplied),
    /// The staged version has another format, to which no delta leads. Clients download a snapshot.
    Replaced(PrefilterState),
}

/// The change from the newest saved version to the staged one.
struct StagedChange {
    table: Applied,
    prefilter: Option<PrefilterChange>,
    filter_delta: Option<Vec<u8>>,
    /// `None` until the result has been checked against a manifest, or described by one.
    signed: Option<Delegated<Manifest>>,
    /// The delta file, of which this node may have the only copy.
    file: Vec<u8>,
    metadata: VersionMetadata,
}

/// What workers can obtain from a [`List`].
#[derive(Clone, Debug, Default)]
pub(crate) struct ListSummary {
    /// The recent saved versions and then the staged one.
    pub steps: Vec<StepSummary>,
    /// The lowest version number whose table can be reconstructed.
    pub slice_floor: u64,
    /// The memory that the differences of the saved versions take.
    pub step_bytes: usize,
    /// The share of the table's bytes that are not zero, in a sample.
    pub density: f64,
    /// The layout of the newest version, staged or saved.
    pub layout: Option<TableLayout>,
}

impl ListSummary {
    /// Returns the steps up to the version `number`.
    pub fn get_steps_until(&self, number: u64) -> &[StepSummary] {
        &self.steps[..self.steps.partition_point(|step| step.id.number <= number)]
    }

    /// Returns whether `version` is recent and has replaced the table of its parent.
    pub fn replaces_table(&self, version: VersionId) -> bool {
        self.steps.iter().skip(1).rfind(|step| step.id == version).is_some_and(|step| step.row_count.is_none())
    }
}

pub(crate) struct List {
    table: Table,
    prefilter: Option<PrefilterState>,
    /// The version of the last step.
    base: Delegated<Manifest>,
    base_metadata: VersionMetadata,
    steps: Steps,
    staged: Option<StagedChange>,
}

/// Returns the prefilter of `table` if the generation has one.
pub(crate) fn build_prefilter(
    trust: &Trust,
    table: &Table,
    popular_sites: &PopularSites,
    is_typed: bool,
) -> Result<Option<PrefilterState>, HistoryError> {
    let build = |format| PrefilterState::from_table(PrefilterFormat { is_typed, ..format }, table, popular_sites);
    Ok(trust.link_profile().get_prefilter_format().map(build).transpose()?)
}

/// Updates `state` for `applied`, the last change of `table`. On error `state` is unchanged.
fn update_prefilter(
    state: &mut PrefilterState,
    applied: &Applied,
    table: &Table,
    new_popular_sites: Option<&PopularSites>,
    is_typed: bool,
) -> Result<PrefilterChange, PrefilterError> {
    let format = PrefilterFormat { is_typed, ..state.filter().format() };
    if format == state.filter().format() {
        return state.apply_delta(applied, table, new_popular_sites).map(PrefilterChange::Applied);
    }
    let converted = PrefilterState::from_table(format, table, new_popular_sites.unwrap_or(state.popular_sites()))?;
    Ok(PrefilterChange::Replaced(std::mem::replace(state, converted)))
}

/// Returns the digests of `prefilter`. Without `filter_delta`, the size keeps clients from requesting one.
pub(crate) fn describe_prefilter(prefilter: &PrefilterState, filter_delta: Option<&[u8]>) -> FilterDigests {
    FilterDigests {
        filter: ByteArray(prefilter.filter().digest()),
        delta: filter_delta.map(Digest::compute).unwrap_or_default(),
        delta_size: filter_delta.map_or(u64::MAX, |delta| delta.len() as u64),
        popular_sites: Digest::compute(&prefilter.popular_sites().encode()),
    }
}

/// Returns the table of a snapshot file, with the stripes that its manifest states.
pub(crate) fn decode_table(trust: &Trust, file: &VersionFile<'_>) -> Result<Table, HistoryError> {
    let layout = trust.get_layout(file.manifest());
    Ok(Table::decode_snapshot(layout.geometry, file.payload)?.with_stripes(layout.stripe_count))
}

/// Returns the roots of the stripes of `table`, as a manifest states them.
pub(crate) fn list_stripe_roots(table: &Table) -> Vec<[Digest; 2]> {
    table.list_stripe_roots().into_iter().map(|roots| roots.map(ByteArray)).collect()
}

pub(crate) fn get_layout(table: &Table) -> TableLayout {
    TableLayout { geometry: table.geometry(), stripe_count: table.stripe_count() }
}

fn decode_popular_sites(file: &VersionFile<'_>) -> Result<Option<PopularSites>, HistoryError> {
    Ok((!file.popular_sites.is_empty()).then(|| PopularSites::decode(file.popular_sites)).transpose()?)
}

impl List {
    /// Returns the list whose contents `signed` describes.
    pub fn new(
        table: Table,
        prefilter: Option<PrefilterState>,
        metadata: VersionMetadata,
        signed: Delegated<Manifest>,
    ) -> Self {
        let steps = Steps::new(signed.get_unverified().clone());
        Self { table, prefilter, base: signed, base_metadata: metadata, steps, staged: None }
    }

    /// Rebuilds the table and the prefilter of a snapshot file, and checks them against its manifest.
    pub fn from_snapshot(trust: &Trust, file: &VersionFile<'_>) -> Result<Self, HistoryError> {
        let table = decode_table(trust, file)?;
        let popular_sites = decode_popular_sites(file)?.unwrap_or_default();
        let prefilter = build_prefilter(trust, &table, &popular_sites, file.manifest().has_typed_prefilter())?;
        let list = Self::new(table, prefilter, file.apply_metadata(&Metadata::default())?, file.signed.clone());
        list.check_contents(file.manifest())?;
        Ok(list)
    }

    /// Returns the snapshot file of the last step, unless a version is staged.
    pub fn encode_snapshot_file(&self) -> Option<Vec<u8>> {
        self.staged.is_none().then(|| {
            let popular_sites = self.prefilter.as_ref().map(|state| state.popular_sites().encode()).unwrap_or_default();
            let (metadata_digests, metadata) = (self.base_metadata.digests, &self.base_metadata.contents.encode());
            VersionFile {
                signed: self.base.clone(),
                popular_sites: &popular_sites,
                payload: &[],
                metadata_digests,
                metadata,
            }
            .encode_with_payload(FileKind::Snapshot, self.table.encode_snapshot())
        })
    }

    /// Stages the version of a delta file in place of any other. On error no version is staged.
    pub fn stage_file(&mut self, trust: &Trust, file: &VersionFile<'_>) -> Result<(), HistoryError> {
        self.discard_staged();
        let manifest = file.manifest();
        let parent = self.get_base_id();
        let is_successor = manifest.parent == parent && is_successor_number(parent.number, manifest.number);
        check_field(manifest.number, "parent", is_successor)?;
        // `Manifest::contradicts` relies on this.
        let has_lower_epoch = manifest.extension.is_some() && manifest.epoch < self.base.get_unverified().epoch;
        check_field(manifest.number, "epoch", !has_lower_epoch)?;
        let metadata = file.apply_metadata(self.get_base_metadata())?;
        self.stage_delta(
            &Delta::decode(file.payload)?,
            trust.get_layout(manifest),
            &manifest.seed.0,
            decode_popular_sites(file)?.as_ref(),
            manifest.has_typed_prefilter(),
            DiffScope::Patches,
        )?;
        self.check_contents(manifest).inspect_err(|_| self.discard_staged())?;
        self.set_staged_file(file, metadata);
        Ok(())
    }

    /// Applies `delta` while no version is staged. [`set_staged_file`](Self::set_staged_file) completes the staging.
    pub fn stage_delta(
        &mut self,
        delta: &Delta,
        layout: TableLayout,
        seed: &Seed,
        new_popular_sites: Option<&PopularSites>,
        has_typed_prefilter: bool,
        scope: DiffScope,
    ) -> Result<(), HistoryError> {
        let table = self.table.apply_delta_with_layout(delta, (layout.geometry, layout.stripe_count), seed, scope)?;
        let applied = self
            .prefilter
            .as_mut()
            .map(|state| update_prefilter(state, &table, &self.table, new_popular_sites, has_typed_prefilter));
        let prefilter = match applied.transpose() {
            Ok(prefilter) => prefilter,
            Err(error) => {
                self.table.undo(table);
                return Err(error.into());
            }
        };
        let filter_delta = match &prefilter {
            Some(PrefilterChange::Applied(applied)) => Some(applied.delta().encode()),
            _ => None,
        };
        let metadata = VersionMetadata::default();
        self.staged = Some(StagedChange { table, prefilter, filter_delta, signed: None, file: Vec::new(), metadata });
        Ok(())
    }

    pub fn set_staged_file(&mut self, file: &VersionFile<'_>, metadata: VersionMetadata) {
        if let Some(staged) = &mut self.staged {
            (staged.signed, staged.file) = (Some(file.signed.clone()), file.encode(FileKind::Delta));
            staged.metadata = metadata;
        }
    }

    /// Returns the delta file of the staged version, or else the snapshot file of the last step.
    pub fn encode_newest_file(&self) -> Vec<u8> {
        self.staged
            .as_ref()
            .map(|staged| staged.file.clone())
            .or_else(|| self.encode_snapshot_file())
            .unwrap_or_default()
    }

    pub fn discard_staged(&mut self) {
        let Some(staged) = self.staged.take() else { return };
        self.table.undo(staged.table);
        match (&mut self.prefilter, staged.prefilter) {
            (Some(state), Some(PrefilterChange::Applied(applied))) => state.undo(applied),
            (Some(state), Some(PrefilterChange::Replaced(previous))) => *state = previous,
            _ => {}
        }
    }

    /// Makes the staged version, if any, the last step.
    pub fn commit_staged(&mut self) {
        let Some(StagedChange { table, filter_delta, signed: Some(signed), metadata, .. }) = self.staged.take() else {
            return;
        };
        self.steps.push_version(signed.get_unverified().clone(), table, filter_delta);
        (self.base, self.base_metadata) = (signed, metadata);
    }

    /// Frees the differences of the saved versions that `retention` does not need.
    pub fn trim_steps(&mut self, retention: StepRetention) {
        let replaced = self.staged.as_ref().and_then(|staged| staged.table.previous_table());
        self.steps.trim_differences(retention, replaced.unwrap_or(&self.table).geometry());
    }

    /// Returns the manifest of the staged version, once it is signed.
    pub fn get_staged_manifest(&self) -> Option<&Delegated<Manifest>> {
        self.staged.as_ref()?.signed.as_ref()
    }

    /// Returns the encoded prefilter delta of the staged version.
    pub fn get_staged_filter_delta(&self) -> Option<&[u8]> {
        self.staged.as_ref()?.filter_delta.as_deref()
    }

    /// Returns the digests of the current prefilter and of the staged change to it.
    pub fn describe_prefilter(&self) -> Option<FilterDigests> {
        self.prefilter.as_ref().map(|state| describe_prefilter(state, self.get_staged_filter_delta()))
    }

    fn check_contents(&self, manifest: &Manifest) -> Result<(), HistoryError> {
        let number = manifest.number;
        check_field(number, "seed", self.table.seed() == manifest.seed.0)?;
        check_field(number, "Merkle roots", self.table.roots().map(ByteArray) == manifest.roots)?;
        let stripe_roots = manifest.extension.as_ref().map_or(&[][..], |extension| &extension.stripe_roots);
        check_field(number, "roots of the stripes", list_stripe_roots(&self.table) == stripe_roots)?;
        check_field(number, "record count", self.table.record_count() == manifest.record_count)?;
        let mut actual = self.describe_prefilter();
        if let (Some(actual), Some(expected), None) = (&mut actual, manifest.filter, &self.staged) {
            // A snapshot does not contain the change from its parent.
            (actual.delta, actual.delta_size) = (expected.delta, expected.delta_size);
        }
        check_field(number, "prefilter", actual == manifest.filter)
    }

    /// Checks the `parts` of the table, and the same share of the metadata, for memory faults.
    ///
    /// The first part includes the prefilter.
    pub fn verify_memory(&self, parts: Range<usize>) -> Result<(), HistoryError> {
        let manifest =
            self.staged.as_ref().and_then(|staged| staged.signed.as_ref()).unwrap_or(&self.base).get_unverified();
        let (number, part_count) = (manifest.number, self.table.get_part_count());
        let mut shards = parts.start * METADATA_SHARD_COUNT / part_count..parts.end * METADATA_SHARD_COUNT / part_count;
        check_field(number, "metadata", shards.all(|index| self.base_metadata.contents.verify_shard(index)))?;
        if parts.start == 0 {
            check_field(number, "prefilter", self.prefilter.iter().all(PrefilterState::verify_filter))?;
            self.check_contents(manifest)?;
        }
        let is_intact = match parts.len() == part_count {
            true => self.table.verify_all_parts(),
            false => parts.into_iter().all(|index| self.table.verify_part(index)),
        };
        check_field(number, "table", is_intact)
    }

    pub fn flip_record_bit(&mut self, hash: &[u8; 32], bit_index: usize) {
        self.table.flip_record_bit(hash, bit_index);
    }

    /// Returns the table of the staged version, or else of the last step.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// Returns the change from the table of the last step to [`table`](Self::table).
    pub fn get_staged_change(&self) -> Option<&Applied> {
        self.staged.as_ref().map(|staged| &staged.table)
    }

    /// Returns whether `hash` is absent from [`table`](Self::table), and shares its prefilter prefix with a record.
    pub fn has_prefix_collision(&self, hash: &[u8; 32]) -> bool {
        self.prefilter.as_ref().is_some_and(|state| state.has_prefix_collision(&self.table, hash))
    }

    pub fn into_table(self) -> Table {
        self.table
    }

    /// Returns the prefilter of the last step, unless a version is staged.
    pub fn get_base_prefilter(&self) -> Option<&PrefilterState> {
        self.prefilter.as_ref().filter(|_| self.staged.is_none())
    }

    /// Returns the metadata of the last step.
    pub fn get_base_metadata(&self) -> &Metadata {
        &self.base_metadata.contents
    }

    pub fn get_base_id(&self) -> VersionId {
        self.steps.get_last_id()
    }

    fn get_staged_id(&self) -> Option<VersionId> {
        Some(self.staged.as_ref()?.signed.as_ref()?.get_unverified().compute_id())
    }

    /// Returns the manifest of a recent saved version or of the staged one.
    pub fn get_manifest(&self, version: VersionId) -> Option<&Manifest> {
        let staged = self.staged.as_ref().and_then(|staged| staged.signed.as_ref()).map(Delegated::get_unverified);
        let saved = self.steps.find_step(version.number).map(|step| &step.manifest);
        saved.or(staged).filter(|manifest| manifest.compute_id() == version)
    }

    /// Returns the encoded prefilter delta that leads to the saved version `number`.
    pub fn get_filter_delta(&self, number: u64) -> Option<&[u8]> {
        self.steps.find_step(number)?.filter_delta.as_deref()
    }

    /// Returns the diff, or else the replaced table, of each saved or staged version after `number`.
    fn iter_differences(&self, number: u64) -> impl Iterator<Item = (u64, Option<&TableDiff>, Option<&Table>)> {
        let staged = self.staged.iter().zip(self.get_staged_id());
        let staged = staged.map(|(staged, id)| (id.number, staged.table.diff(), staged.table.previous_table()));
        self.steps.iter_differences(number).chain(staged)
    }

    /// Returns the diffs whose XOR is the difference between the saved version `base` and `target`.
    pub fn get_diffs(&self, base: VersionId, target: VersionId) -> Option<Vec<&TableDiff>> {
        if !self.steps.contains(base) || !(self.steps.contains(target) || self.get_staged_id() == Some(target)) {
            return None;
        }
        let (first, last) = (base.number.min(target.number), base.number.max(target.number));
        self.iter_differences(first).take_while(|&(number, ..)| number <= last).map(|(_, diff, _)| diff).collect()
    }

    /// Returns a table, and the diffs whose XOR turns it into the table of `target`.
    pub fn reconstruct_table(&self, target: VersionId) -> Option<(&Table, Vec<&TableDiff>)> {
        if self.get_staged_id() == Some(target) {
            return Some((&self.table, Vec::new()));
        }
        let mut diffs = Vec::new();
        for (_, diff, replaced) in self.steps.contains(target).then(|| self.iter_differences(target.number))? {
            match diff {
                Some(diff) => diffs.push(diff),
                None => return Some((replaced?, diffs)),
            }
        }
        Some((&self.table, diffs))
    }

    pub fn summarize(&self) -> ListSummary {
        let staged = self.staged.iter().zip(self.get_staged_id());
        let staged = staged.map(|(staged, id)| StepSummary::new(id, staged.table.diff()));
        // Records are placed by a hash, so the first rows are a uniform sample.
        let rows = &self.table.get_rows(0).as_chunks().0[..DENSITY_SAMPLE_ROW_COUNT];
        let stripe = Stripe::new(self.table.stripe_count(), 0);
        let mut sample = vec![0; rows.len() * stripe.row_size()];
        rows.iter().zip(sample.chunks_mut(stripe.row_size())).for_each(|(row, output)| stripe.write_row(row, output));
        let density = sample.iter().filter(|&&byte| byte != 0).count() as f64 / sample.len() as f64;
        ListSummary {
            steps: self.steps.iter_summaries().chain(staged).collect(),
            slice_floor: self.steps.get_slice_floor(),
            step_bytes: self.steps.get_memory_size(),
            density,
            layout: Some(get_layout(&self.table)),
        }
    }
}
