//! A key-value map that is replicated with each version. Only publishers interpret its values.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::encoding::{DecodeError, Reader};
use crate::geometry::Geometry;
use crate::parallel;

/// The number of shards of a [`Metadata`] map. A change copies and hashes only the shards that it affects.
pub const METADATA_SHARD_COUNT: usize = 1 << 12;
/// A value size of at least this is encoded as this byte and a `u32`.
const LONG_SIZE_MARKER: u8 = u8::MAX;

/// Starts the compact form of changes. In the plain form it would remove the highest key, which no entry can follow.
const COMPACT_PREFIX: [u8; 33] = {
    let mut prefix = [u8::MAX; 33];
    prefix[32] = 0;
    prefix
};
/// Follows [`COMPACT_PREFIX`].
const COMPACT_FORMAT_VERSION: u8 = 1;

/// A key of the map. Keys are uniformly distributed hashes, apart from a few constants.
pub type MetadataKey = [u8; 32];

/// Returns the largest encoded size of the metadata of a list with `geometry`, and of one change to it.
pub fn get_max_metadata_size(geometry: Geometry) -> usize {
    (16 << 20) + 512 * geometry.max_records() as usize
}

/// Returns the index of the shard that holds `key`. It does not decrease as `key` increases.
pub fn get_metadata_shard_index(key: &MetadataKey) -> usize {
    usize::from(u16::from_be_bytes([key[0], key[1]])) * METADATA_SHARD_COUNT / (1 << 16)
}

/// Appends one entry to encoded changes, whose keys must increase. An empty `value` removes the key.
pub fn write_metadata_entry(output: &mut Vec<u8>, key: &MetadataKey, value: &[u8]) {
    output.extend_from_slice(key);
    write_value(output, value);
}

fn write_value(output: &mut Vec<u8>, value: &[u8]) {
    match u8::try_from(value.len()) {
        Ok(size) if size < LONG_SIZE_MARKER => output.push(size),
        _ => {
            output.push(LONG_SIZE_MARKER);
            output.extend(u32::try_from(value.len()).expect("a value is under 4 GiB").to_le_bytes());
        }
    }
    output.extend_from_slice(value);
}

fn read_entry<'a>(reader: &mut Reader<'a>) -> Result<(&'a MetadataKey, &'a [u8]), DecodeError> {
    Ok((reader.read_array()?, read_value(reader)?))
}

fn read_value<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let size = match reader.read_u8()? {
        LONG_SIZE_MARKER => reader.read_u32()? as usize,
        size => size.into(),
    };
    reader.read_bytes(size)
}

/// Iterates over the outputs of [`write_metadata_entry`] in `bytes`, up to the first invalid one.
pub fn iter_metadata_entries(bytes: &[u8]) -> impl Iterator<Item = (&MetadataKey, &[u8])> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || read_entry(&mut reader).ok())
}

/// Returns `changes` without each key that is the SHA-256 of the part of its value that `find_preimage` names.
///
/// An entry of the result is the size of that part and its offset, or 0 and the key, and then the value with its size.
pub fn compact_metadata_changes(changes: Vec<u8>, find_preimage: impl Fn(&[u8]) -> Range<usize>) -> Vec<u8> {
    let mut output = [&COMPACT_PREFIX[..], &[COMPACT_FORMAT_VERSION]].concat();
    for (key, value) in iter_metadata_entries(&changes) {
        let range = find_preimage(value);
        match (u8::try_from(range.len()), u8::try_from(range.start), value.get(range)) {
            (Ok(size @ 1..), Ok(offset), Some(preimage)) if Sha256::digest(preimage) == *key => {
                output.extend([size, offset])
            }
            _ => output.extend([0].iter().chain(key)),
        }
        write_value(&mut output, value);
    }
    if output.len() < changes.len() { output } else { changes }
}

/// Undoes [`compact_metadata_changes`].
fn expand_changes(changes: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let mut reader = match changes.strip_prefix(&COMPACT_PREFIX) {
        None | Some([]) => return Ok(changes.into()),
        Some([COMPACT_FORMAT_VERSION, entries @ ..]) => Reader(entries),
        Some(_) => return Err(DecodeError::Invalid("unknown format version of metadata changes")),
    };
    let mut output = Vec::new();
    while !reader.0.is_empty() {
        let (key, value) = match usize::from(reader.read_u8()?) {
            0 => read_entry(&mut reader).map(|(key, value)| (*key, value))?,
            size => {
                let (offset, value) = (usize::from(reader.read_u8()?), read_value(&mut reader)?);
                (Sha256::digest(value.get(offset..offset + size).ok_or(DecodeError::Truncated)?).into(), value)
            }
        };
        write_metadata_entry(&mut output, &key, value);
    }
    Ok(output.into())
}

struct Shard {
    bytes: Box<[u8]>,
    digest: [u8; 32],
}

impl Shard {
    /// Returns `bytes` with `changes` applied, or `None` if no entry remains.
    fn merge_changes(bytes: &[u8], changes: &[u8]) -> Option<Self> {
        let mut merged = Vec::with_capacity(bytes.len() + changes.len());
        let mut unmerged = bytes;
        for (changed_key, new_value) in iter_metadata_entries(changes) {
            // The entries between two changes are copied at once.
            let (mut reader, mut kept_size, mut skipped_size) = (Reader(unmerged), 0, 0);
            while let Some((key, _)) = read_entry(&mut reader).ok().filter(|(key, _)| *key <= changed_key) {
                skipped_size = unmerged.len() - reader.0.len();
                kept_size = if key == changed_key { kept_size } else { skipped_size };
            }
            merged.extend_from_slice(&unmerged[..kept_size]);
            unmerged = &unmerged[skipped_size..];
            if !new_value.is_empty() {
                write_metadata_entry(&mut merged, changed_key, new_value);
            }
        }
        merged.extend_from_slice(unmerged);
        (!merged.is_empty()).then(|| Self { digest: blake3::hash(&merged).into(), bytes: merged.into() })
    }
}

/// An immutable sorted map from keys to non-empty values. Clones and successors share their unchanged shards.
#[derive(Clone, Default)]
pub struct Metadata {
    /// Empty for the empty map.
    shards: Vec<Option<Arc<Shard>>>,
}

impl Metadata {
    /// Returns whether the map has no entry.
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Returns the value of `key`.
    pub fn get_value(&self, key: &MetadataKey) -> Option<&[u8]> {
        self.iter_shard(get_metadata_shard_index(key)).find(|entry| entry.0 == key).map(|entry| entry.1)
    }

    /// Returns the entries of the shard `index` in key order.
    pub fn iter_shard(&self, index: usize) -> impl Iterator<Item = (&MetadataKey, &[u8])> {
        iter_metadata_entries(self.get_shard_bytes(index))
    }

    /// Returns whether the shard `index` still matches its digest. Only a memory fault changes it.
    pub fn verify_shard(&self, index: usize) -> bool {
        self.shards.get(index).and_then(Option::as_ref).is_none_or(|shard| blake3::hash(&shard.bytes) == shard.digest)
    }

    fn get_shard_bytes(&self, index: usize) -> &[u8] {
        self.shards.get(index).and_then(Option::as_ref).map_or(&[], |shard| &shard.bytes)
    }

    /// Returns the map that results from `changes`, a sequence of [`write_metadata_entry`] outputs or its compact form.
    pub fn apply_changes(&self, changes: &[u8]) -> Result<Self, DecodeError> {
        if changes.is_empty() {
            return Ok(self.clone());
        }
        let changes = &*expand_changes(changes)?;
        let mut shard_sizes = vec![0; METADATA_SHARD_COUNT];
        let (mut reader, mut previous_key, mut entry_count) = (Reader(changes), None, 0);
        while !reader.0.is_empty() {
            let remaining_size = reader.0.len();
            let (key, _) = read_entry(&mut reader)?;
            if previous_key.replace(key) >= Some(key) {
                return Err(DecodeError::Invalid("metadata keys are not strictly increasing"));
            }
            shard_sizes[get_metadata_shard_index(key)] += remaining_size - reader.0.len();
            entry_count += 1;
        }
        let mut reader = Reader(changes);
        let shard_changes = shard_sizes.iter().map(|&size| reader.read_bytes(size)).collect::<Result<Vec<_>, _>>()?;
        let shards = parallel::map_indices(METADATA_SHARD_COUNT, parallel::is_large(entry_count), |index| {
            match shard_changes[index] {
                [] => self.shards.get(index).cloned().flatten(),
                changes => Shard::merge_changes(self.get_shard_bytes(index), changes).map(Arc::new),
            }
        });
        Ok(if shards.iter().all(Option::is_none) { Self::default() } else { Self { shards } })
    }

    /// Returns the changes that turn `previous` into this map. It reads only the shards that the two do not share.
    pub fn compute_changes(&self, previous: &Self) -> Vec<u8> {
        let is_changed = |&index: &usize| !std::ptr::eq(self.get_shard_bytes(index), previous.get_shard_bytes(index));
        let indices: Vec<_> = (0..METADATA_SHARD_COUNT).filter(is_changed).collect();
        let changed_size: usize = indices.iter().map(|&index| self.get_shard_bytes(index).len()).sum();
        let shard_changes = parallel::map_indices(
            indices.len(),
            parallel::is_large(changed_size / size_of::<MetadataKey>()),
            |position| {
                let (index, mut changes) = (indices[position], Vec::new());
                let mut old_entries = previous.iter_shard(index).peekable();
                for (key, value) in self.iter_shard(index) {
                    while let Some((removed_key, _)) = old_entries.next_if(|(old_key, _)| *old_key < key) {
                        write_metadata_entry(&mut changes, removed_key, &[]);
                    }
                    if old_entries.next_if(|(old_key, _)| *old_key == key) != Some((key, value)) {
                        write_metadata_entry(&mut changes, key, value);
                    }
                }
                old_entries.for_each(|(removed_key, _)| write_metadata_entry(&mut changes, removed_key, &[]));
                changes
            },
        );
        shard_changes.concat()
    }

    /// Returns the size of [`Metadata::encode`].
    pub fn get_encoded_size(&self) -> usize {
        self.shards.iter().flatten().map(|shard| shard.bytes.len()).sum()
    }

    /// Returns the changes that turn the empty map into this one.
    pub fn encode(&self) -> Vec<u8> {
        self.shards.iter().flatten().map(|shard| &shard.bytes[..]).collect::<Vec<_>>().concat()
    }

    /// Returns the BLAKE3 hash of the BLAKE3 hashes of the non-empty shards. It depends only on the entries.
    pub fn compute_digest(&self) -> [u8; 32] {
        let digests: Vec<_> = self.shards.iter().flatten().map(|shard| shard.digest).collect();
        blake3::hash(digests.as_flattened()).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    fn encode_map(map: &BTreeMap<MetadataKey, Vec<u8>>) -> Vec<u8> {
        let mut bytes = Vec::new();
        map.iter().for_each(|(key, value)| write_metadata_entry(&mut bytes, key, value));
        bytes
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(64) })]

        #[test]
        fn changes_match_a_model_and_the_digest_depends_only_on_the_entries(
            steps in vec(btree_map(0..24u8, prop::sample::select(vec![0, 0, 1, 254, 255, 256]), 0..12), 1..8),
        ) {
            let (mut metadata, mut model) = (Metadata::default(), BTreeMap::new());
            for step in steps {
                let create_key = |id: u8| std::array::from_fn(|index| if index < 2 { id / 8 * 127 } else { id });
                let changes: BTreeMap<_, _> = step.iter().map(|(&id, &size)| (create_key(id), vec![id; size])).collect();
                let (previous_model, previous_digest) = (model.clone(), metadata.compute_digest());
                let previous = metadata.clone();
                metadata = metadata.apply_changes(&encode_map(&changes)).unwrap();
                let mut effective_changes = changes.clone();
                effective_changes.retain(|key, value| previous.get_value(key).unwrap_or_default() != value);
                prop_assert_eq!(metadata.compute_changes(&previous), encode_map(&effective_changes));
                model.extend(changes.clone());
                model.retain(|_, value| !value.is_empty());
                for key in changes.keys() {
                    prop_assert_eq!(metadata.get_value(key), model.get(key).map(Vec::as_slice));
                }
                prop_assert_eq!(metadata.encode(), encode_map(&model));
                prop_assert_eq!(metadata.is_empty(), model.is_empty());
                prop_assert_eq!(metadata.compute_digest() == previous_digest, model == previous_model);
                let decoded = Metadata::default().apply_changes(&metadata.encode()).unwrap();
                prop_assert_eq!(decoded.compute_digest(), metadata.compute_digest());
            }
        }
    }

    #[test]
    fn compact_changes_omit_only_the_keys_that_their_values_determine() {
        let create_value = |index: u8, size| [vec![7], vec![index; size], vec![9]].concat();
        let values = (0..20).map(|index| create_value(index, [1, 40, 255, 256][usize::from(index % 4)]));
        let mut map: BTreeMap<MetadataKey, _> =
            values.map(|value| (Sha256::digest(&value[1..value.len() - 1]).into(), value)).collect();
        map.extend([([1; 32], create_value(1, 40)), ([2; 32], Vec::new())]);
        let plain = encode_map(&map);
        let compact = compact_metadata_changes(plain.clone(), |value| 1..value.len().saturating_sub(1));
        assert_eq!(plain.len() - compact.len(), 15 * 30 - 7 - COMPACT_PREFIX.len() - 1);
        assert_eq!(expand_changes(&compact).unwrap(), plain);
        assert!(Metadata::default().apply_changes(&compact[..compact.len() - 1]).is_err());
        for entries in [&[2][..], &[COMPACT_FORMAT_VERSION, 2, 0, 1, 7]] {
            assert!(Metadata::default().apply_changes(&[&COMPACT_PREFIX, entries].concat()).is_err());
        }
    }

    #[test]
    fn truncated_and_unsorted_changes_are_errors() {
        let bytes = encode_map(&BTreeMap::from([([1; 32], vec![7; 300])]));
        assert!((1..bytes.len()).all(|size| Metadata::default().apply_changes(&bytes[..size]).is_err()));
        assert!(Metadata::default().apply_changes(&bytes.repeat(2)).is_err());
    }
}
