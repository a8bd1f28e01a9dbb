//! The summary and the verdict of a load run, from the records of its processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use blindlist_protocol::LinkProfile;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use super::answers::{AnswerCounts, StepRange};
use crate::error::{check_input, wrap_file_error};
use crate::history::write_json_line;
use crate::measurement::RunCounts;
use crate::outputs::check_output_paths;
use crate::synthetic::SyntheticList;
use crate::{Limits, LoadError, Measurement, Milliseconds, Verdict};

/// What all processes of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RunParameters {
    pub link_profile: LinkProfile,
    pub list: SyntheticList,
    pub initial_step: u64,
    pub start_unix_ms: Option<u64>,
    pub duration: Duration,
}

/// A version as the publishing process recorded it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PublishedVersion {
    pub steps: StepRange,
    pub offset: Duration,
}

/// The record of the process that has the publisher's socket.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Publications {
    pub versions: BTreeMap<u64, PublishedVersion>,
    /// The last update that the run was to publish.
    pub final_step: u64,
}

/// Everything that one or several processes of a run observed. A `--record` file holds it as compressed JSON.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LoadRecord {
    pub parameters: RunParameters,
    pub counts: RunCounts,
    pub answers: AnswerCounts,
    pub publications: Option<Publications>,
}

/// The output of a load run.
#[derive(Debug, Serialize)]
pub struct LoadSummary {
    wrong_answers: u64,
    /// The versions that were used for longer than the freshness bound after a newer one was known to be saved.
    stale_versions: u64,
    max_staleness_ms: Milliseconds,
    #[serde(flatten)]
    measurement: Option<Measurement>,
    /// The checks of URLs that no version lists, and those that were `suspected`.
    harmless: u64,
    harmless_suspected: u64,
    harmless_suspected_share: Option<f64>,
    /// For each version that was saved during the run, the time until 99% of the clients used it or a newer one.
    adoption_ms: BTreeMap<u64, Option<Milliseconds>>,
    /// The answers that are exact only if their version has the step that was inferred for it.
    inferred_answers: u64,
    steps_by_version: BTreeMap<u64, u64>,
    last_step: u64,
    unsaved_updates: u64,
    /// Whether the run succeeded.
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// The parameters of `merge-load`.
#[derive(Clone, Debug, clap::Args)]
pub struct MergeOptions {
    /// The --record files of all processes of one run, including the one that published
    #[arg(required = true, value_name = "FILE")]
    pub records: Vec<PathBuf>,
    /// Write the sum of the processes' series to this file, without wait percentiles
    #[arg(long, value_name = "FILE")]
    pub series: Option<PathBuf>,
    /// The limits for the whole run.
    #[command(flatten)]
    pub limits: Limits,
}

/// Returns the summary of a whole run. If no record is of a publishing process, the list must not have changed.
pub fn merge_load_records(options: &MergeOptions) -> Result<LoadSummary, LoadError> {
    check_output_paths(&options.series, options.records.clone())?;
    let mut total: Option<LoadRecord> = None;
    for path in &options.records {
        let record = LoadRecord::read(path)?;
        match &mut total {
            Some(total) => total.merge(record, path)?,
            None => total = Some(record),
        }
    }
    let total = total.ok_or(LoadError::InvalidInput("no record file was given".into()))?;
    if let Some(path) = &options.series {
        total.write_series(path).map_err(wrap_file_error("write", path))?;
    }
    Ok(total.create_summary(options.limits, true))
}

impl LoadRecord {
    fn read(path: &Path) -> Result<Self, LoadError> {
        let file = File::open(path).map_err(wrap_file_error("read", path))?;
        serde_json::from_reader(BufReader::new(GzDecoder::new(file))).map_err(|error| {
            LoadError::InvalidInput(format!(
                "{} is not a `load --record` file of this release: {error}",
                path.display()
            ))
        })
    }

    pub fn write(&self, path: &Path) -> Result<(), LoadError> {
        let write_file = |file| {
            let mut encoder = GzEncoder::new(file, Compression::default());
            encoder.write_all(&serde_json::to_vec(self)?)?;
            encoder.try_finish()
        };
        File::create(path).and_then(write_file).map_err(wrap_file_error("write", path))
    }

    fn write_series(&self, path: &Path) -> io::Result<()> {
        let mut writer = BufWriter::new(File::create(path)?);
        self.counts.iter_series_lines().try_for_each(|line| write_json_line(&mut writer, &line))?;
        writer.flush()
    }

    /// Adds the record `other`, which was read from `path`.
    fn merge(&mut self, other: Self, path: &Path) -> Result<(), LoadError> {
        check_input(
            self.parameters == other.parameters
                && self.counts.sample_interval == other.counts.sample_interval
                && self.parameters.start_unix_ms.is_some(),
            format_args!(
                "{} is from another run: all processes need the same deployment, --start-unix-ms, --duration-ms, \
                 --sample-interval-ms, --records, --changes-per-update and --initial-step",
                path.display()
            ),
        )?;
        check_input(
            self.publications.is_none() || other.publications.is_none(),
            format_args!("{} is the second record with --publisher-socket; expected at most one", path.display()),
        )?;
        self.counts.merge(other.counts);
        self.answers.merge(other.answers);
        self.publications = self.publications.take().or(other.publications);
        Ok(())
    }

    /// Returns the possible steps of `version`. The publishing process is the only writer of the list.
    fn get_recorded_steps(&self, version: u64) -> StepRange {
        let initial = StepRange::new_single(self.parameters.initial_step);
        let Some(Publications { versions, final_step }) = &self.publications else { return initial };
        let steps = versions.range(..=version).next_back().map_or(initial, |(_, saved)| saved.steps);
        // An update that was abandoned at the end may be in the versions after the recorded ones.
        let may_have_next = versions.range(version..).next().is_none() && steps.last < *final_step;
        StepRange { last: steps.last + u64::from(may_have_next), ..steps }
    }

    /// Returns for each version the earliest offset at which the publisher, an answer or a client's status showed it.
    fn find_saved_offsets(&self) -> BTreeMap<u64, Duration> {
        let published = self.publications.iter().flat_map(|record| &record.versions);
        let published = published.map(|(&version, saved)| (version, saved.offset));
        let answered = self.answers.versions.iter().map(|(&version, answers)| (version, answers.first_offset));
        let sampled = (self.counts.samples.iter())
            .flat_map(|sample| sample.sessions.clients_by_version.keys().map(|&version| (version, sample.offset)));
        let mut offsets = BTreeMap::new();
        for (version, offset) in published.chain(answered).chain(sampled) {
            offsets.entry(version).and_modify(|first| *first = offset.min(*first)).or_insert(offset);
        }
        offsets
    }

    /// Returns how long each version had been superseded at its last answer.
    fn iter_staleness(&self, saved_offsets: &BTreeMap<u64, Duration>) -> impl Iterator<Item = Duration> {
        self.answers.versions.iter().filter_map(|(version, answers)| {
            let superseded_offset = saved_offsets.range(version.checked_add(1)?..).map(|(_, &offset)| offset).min()?;
            Some(answers.last_offset.saturating_sub(superseded_offset))
        })
    }

    /// `is_whole_run` states that no process outside this record can have published.
    pub fn create_summary(&self, limits: Limits, is_whole_run: bool) -> LoadSummary {
        let RunParameters { ref link_profile, initial_step, start_unix_ms, .. } = self.parameters;
        let mut result = self.answers.verify_answers(|version| Some(self.get_recorded_steps(version)), initial_step);
        // A lone process takes the list to be unchanged, unless its answers show an update.
        if !is_whole_run && self.publications.is_none() && (start_unix_ms.is_some() || result.wrong_count > 0) {
            result = self.answers.verify_answers(|_| None, initial_step);
        }
        let published = self.publications.iter().flat_map(|record| &record.versions);
        let recorded_steps = published.map(|(&version, saved)| (version, saved.steps.last));
        let steps_by_version: BTreeMap<_, _> = recorded_steps.chain(result.steps_by_version).collect();
        let last_step = steps_by_version.values().copied().fold(initial_step, u64::max);
        let saved_offsets = self.find_saved_offsets();
        let start_offset = self.counts.samples.first().map_or(Duration::ZERO, |sample| sample.offset);
        let new_versions =
            saved_offsets.iter().filter(|&(_, &offset)| offset > start_offset && self.counts.clients > 0);
        let get_adoption_time = |(&version, &offset): (&u64, &Duration)| {
            (version, self.counts.find_adoption_offset(version).map(|end| Milliseconds(end.saturating_sub(offset))))
        };
        let AnswerCounts { harmless_count, harmless_suspected_count, .. } = self.answers;
        let mut summary = LoadSummary {
            wrong_answers: result.wrong_count,
            stale_versions: self.iter_staleness(&saved_offsets).filter(|&time| time > link_profile.freshness()).count()
                as u64,
            max_staleness_ms: Milliseconds(self.iter_staleness(&saved_offsets).max().unwrap_or_default()),
            measurement: self.counts.create_measurement(),
            harmless: harmless_count,
            harmless_suspected: harmless_suspected_count,
            harmless_suspected_share: (harmless_count > 0)
                .then(|| harmless_suspected_count as f64 / harmless_count as f64),
            adoption_ms: new_versions.map(get_adoption_time).collect(),
            inferred_answers: result.inferred_count,
            steps_by_version,
            last_step,
            unsaved_updates: self.publications.as_ref().map_or(0, |record| record.final_step.saturating_sub(last_step)),
            verdict: Verdict::default(),
        };
        summary.verdict = summary.create_verdict(limits);
        summary
    }
}

impl LoadSummary {
    fn create_verdict(&self, limits: Limits) -> Verdict {
        let mut verdict = Verdict::default();
        verdict.require_zero("wrong_answers", self.wrong_answers);
        verdict.require_zero("stale_versions", self.stale_versions);
        verdict.require_zero("unsaved_updates", self.unsaved_updates);
        if let Some(measurement) = &self.measurement {
            measurement.check_results(limits.max_refused_share, &mut verdict);
            measurement.check_slots(limits.max_missed_slot_share, &mut verdict);
        }
        verdict.inconclusive = (self.inferred_answers > 0).then(|| {
            format!(
                "{} answers are from versions whose update is not recorded; run `merge-load` on the --record files of \
                 all processes",
                self.inferred_answers
            )
        });
        verdict
    }
}

#[cfg(test)]
mod tests;
