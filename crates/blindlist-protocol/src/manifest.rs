//! The publisher's description of a version.
//!
//! Format 1 is the fields of [`Manifest`] up to `filter`. In every later format the deployment's ID is followed by 0,
//! which is no version's number, and by the format version (u8). Format 2 continues with the remaining fields of format
//! 1, and ends with those of [`ManifestExtension`].

use std::fmt;

use blindlist_table::{Geometry, Roots, Stripe};
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ByteArray, DeploymentId, Digest, Signable, TableLayout, VersionId};

const FORMAT_VERSION: u8 = 2;

/// The fields that format 2 adds to a [`Manifest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestExtension {
    /// The serial of the restore that started this version's history, or 0.
    pub history_serial: u32,
    /// The dimensions of the table.
    pub layout: TableLayout,
    /// For each stripe, the Merkle root of each sub-table. It is empty if `stripe_count` is 1.
    pub stripe_roots: Vec<[Digest; 2]>,
}

impl ManifestExtension {
    /// Returns the fields of a version in history 0 whose table has `geometry` and no stripes.
    pub fn new(geometry: Geometry) -> Self {
        Self { history_serial: 0, layout: TableLayout { geometry, stripe_count: 1 }, stripe_roots: Vec::new() }
    }
}

/// The digests that bind a version's prefilter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilterDigests {
    /// The digest of the whole prefilter.
    pub filter: Digest,
    /// The digest of the encoded difference from the parent's prefilter.
    pub delta: Digest,
    /// The size of that difference, which decides whether clients fetch it through the lane or as a static file.
    pub delta_size: u64,
    /// The digest of the encoded popular-site set, which stores need to recompute the prefilter.
    pub popular_sites: Digest,
}

/// The publisher's description of one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// The deployment that the version belongs to.
    pub deployment: DeploymentId,
    /// The version number.
    pub number: u64,
    /// Unique to the publisher process that wrote the version.
    pub epoch: u64,
    /// The version that the delta applies to.
    pub parent: VersionId,
    /// Unix seconds on the publisher's clock.
    pub issue_time: u64,
    /// The cuckoo hash seed.
    pub seed: ByteArray<32>,
    /// The Merkle root of each sub-table of whole records.
    pub roots: [Digest; 2],
    /// The records in the list.
    pub record_count: u64,
    /// The digest of the encoded changes since `parent`. It is zero in the first version, which has only a snapshot.
    pub delta: Digest,
    /// Present if the deployment has a prefilter.
    pub filter: Option<FilterDigests>,
    /// The fields of format 2. It is `None` in a manifest that a release before 0.3.0 has signed.
    pub extension: Option<ManifestExtension>,
}

impl Signable for Manifest {
    const CONTEXT: &'static str = "blindlist manifest v1";
}

impl Manifest {
    /// Returns the Merkle root of each sub-table of `stripe`, if the version has that stripe.
    pub fn get_roots(&self, stripe: Stripe) -> Option<Roots> {
        let roots = match stripe {
            Stripe::WHOLE => &self.roots,
            _ => self.extension.as_ref()?.stripe_roots.get(stripe.index())?,
        };
        Some(roots.map(|root| root.0))
    }

    /// Returns the serial of the restore that started this version's history, or 0.
    pub fn get_history_serial(&self) -> u32 {
        self.extension.as_ref().map_or(0, |extension| extension.history_serial)
    }

    /// Returns whether the version's prefilter, if it has one, is of format 2.
    pub fn has_typed_prefilter(&self) -> bool {
        self.extension.is_some()
    }

    /// Returns the name of this manifest.
    pub fn compute_id(&self) -> VersionId {
        VersionId { number: self.number, digest: self.compute_digest() }
    }

    /// Returns whether this saved version is a later list than the saved version `other`. No clock takes part.
    ///
    /// The higher number is the later list. Releases that wrote format 1 could use numbers again, so it precedes format 2.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.extension.is_some(), self.number) > (other.extension.is_some(), other.number)
    }

    /// Returns whether `ancestor` can precede this version in one history, judging without the versions in between.
    pub fn may_descend_from(&self, ancestor: &Self) -> bool {
        self.is_newer_than(ancestor) && self.epoch >= ancestor.epoch
    }

    /// Returns whether this saved version shows that the saved version `other` was lost in a restore from a backup.
    pub fn replaces(&self, other: &Self) -> bool {
        self.is_newer_than(other) && other.number > self.parent.number
    }

    /// Returns whether this saved version and the saved version `other` claim one history, which cannot have both.
    ///
    /// Only a rollback of every disk that nobody has declared leads to that. Epochs never fall along a history, and the
    /// publisher that follows a rollback has a new one.
    pub fn contradicts(&self, other: &Self) -> bool {
        let (earlier, later) = if self.number <= other.number { (self, other) } else { (other, self) };
        let is_inconsistent = || match later.number - earlier.number {
            0 => earlier != later,
            1 => later.parent != earlier.compute_id(),
            _ => later.epoch < earlier.epoch,
        };
        self.extension.is_some()
            && other.extension.is_some()
            && self.get_history_serial() == other.get_history_serial()
            && is_inconsistent()
    }
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { deployment, number, epoch, parent, issue_time, seed, roots, record_count, delta, filter, .. } = self;
        let fields = (epoch, parent, issue_time, seed, roots, record_count, delta, filter);
        match &self.extension {
            None => (deployment, number, fields).serialize(serializer),
            Some(extension) => (deployment, 0u64, FORMAT_VERSION, number, fields, extension).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const MAX_ELEMENT_COUNT: usize = 6;
        deserializer.deserialize_tuple(MAX_ELEMENT_COUNT, ManifestVisitor)
    }
}

struct ManifestVisitor;

impl<'de> Visitor<'de> for ManifestVisitor {
    type Value = Manifest;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a manifest of format 1 to {FORMAT_VERSION}")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Manifest, A::Error> {
        let (deployment, mut number) = (read_element(&mut sequence)?, read_element(&mut sequence)?);
        let has_extension = number == 0;
        if has_extension {
            let format_version: u8 = read_element(&mut sequence)?;
            if format_version != FORMAT_VERSION {
                return Err(A::Error::custom(format!("manifest format is {format_version}; expected 1 or 2")));
            }
            number = read_element(&mut sequence)?;
        }
        let (epoch, parent, issue_time, seed, roots, record_count, delta, filter) = read_element(&mut sequence)?;
        let extension = has_extension.then(|| read_element(&mut sequence)).transpose()?;
        Ok(Manifest {
            deployment,
            number,
            epoch,
            parent,
            issue_time,
            seed,
            roots,
            record_count,
            delta,
            filter,
            extension,
        })
    }
}

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(sequence: &mut A) -> Result<T, A::Error> {
    sequence.next_element()?.ok_or_else(|| A::Error::custom("the manifest is truncated"))
}
