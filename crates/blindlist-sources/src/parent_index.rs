//! Finds the entries below a host or directory that no feed's file shows.

use std::fmt;
use std::sync::Arc;

use blindlist_feed::ParentTags;
use blindlist_table::{Change, METADATA_SHARD_COUNT, Metadata, write_metadata_entry};
use rayon::prelude::*;

use crate::catalog::{Catalog, is_reserved_key};
use crate::entry::{Entry, Origin, join_value, split_value};
use crate::{Hash, SourceError, Sources};

/// The [`ParentTags`] of the entries of a publication, in ascending hash order.
#[derive(Clone, Default)]
pub struct ParentIndex(Arc<Vec<(Hash, ParentTags)>>);

impl fmt::Debug for ParentIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ParentIndex").finish_non_exhaustive()
    }
}

fn iter_values(metadata: &Metadata) -> impl ParallelIterator<Item = (&Hash, &[u8])> {
    let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| metadata.iter_shard(index));
    values.filter(|(key, _)| !is_reserved_key(key))
}

impl ParentIndex {
    /// `entries` may have any order, and duplicates.
    pub fn new(mut entries: Vec<(Hash, ParentTags)>) -> Self {
        entries.retain(|(_, tags)| !tags.is_empty());
        entries.par_sort_by_key(|(hash, _)| *hash);
        entries.dedup_by_key(|(hash, _)| *hash);
        Self(entries.into())
    }

    /// Extracts the tags of the version with `metadata`.
    pub fn from_metadata(metadata: &Metadata) -> Result<Self, SourceError> {
        let entries = iter_values(metadata).map(|(hash, value)| Ok((*hash, split_value(value)?.0)));
        let entries = entries.filter(|entry| !matches!(entry, Ok((_, tags)) if tags.is_empty()));
        entries.collect::<Result<_, SourceError>>().map(Self::new)
    }

    /// Returns the input of [`decode`](Self::decode), which is empty for an empty index.
    pub fn encode(&self) -> Vec<u8> {
        if self.0.is_empty() { Vec::new() } else { postcard::to_stdvec(&*self.0).expect("a Vec has no size limit") }
    }

    /// Parses the output of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, SourceError> {
        Ok(if bytes.is_empty() { Self::default() } else { Self::new(postcard::from_bytes(bytes)?) })
    }

    /// Returns the encoded metadata of a first list that has the sorted `changes`.
    pub fn encode_first_metadata(&self, changes: &[Change]) -> Vec<u8> {
        let mut output = Vec::new();
        for hash in changes.iter().map(Change::hash).filter(|hash| !is_reserved_key(hash)) {
            if let Some(tags) = self.find_tags(&hash) {
                write_metadata_entry(&mut output, &hash, &join_value(tags, Vec::new()));
            }
        }
        if !output.is_empty() {
            let catalog = Catalog::decode(&Metadata::default()).expect("empty metadata is valid");
            catalog.write_changes(&mut output, &catalog);
        }
        output
    }

    pub(crate) fn find_tags(&self, hash: &Hash) -> Option<&ParentTags> {
        self.0.binary_search_by_key(hash, |(hash, _)| *hash).ok().map(|index| &self.0[index].1)
    }
}

impl Sources<'_> {
    /// Returns why a listed entry other than `excluded_hashes` is, or may be, below one of the expressions `parents`
    /// although no feed has it. It reads the state of every entry.
    pub(crate) fn describe_unnamed_entries(
        &self,
        parents: &[String],
        excluded_hashes: &[Hash],
    ) -> Result<Option<String>, SourceError> {
        let parent_tags: Vec<_> = parents.chunks(1).map(ParentTags::from_expressions).collect();
        let has_had_feeds = self.catalog.has_had_feeds();
        let find_parent_index = |hash: &Hash, value| -> Result<_, SourceError> {
            let entry_tags = split_value(value)?.0;
            let index = parent_tags.iter().position(|tags| entry_tags.contains_tags(tags));
            // A feed's entry has no tags, and only the feed's file has had its text.
            let is_restored = has_had_feeds
                && entry_tags.is_empty()
                && Entry::decode_listings(value)?.is_empty()
                && matches!(self.decode_entry(hash, value)?.statements.temporary, Some(Some(_)));
            let is_match = (index.is_some() || is_restored) && !excluded_hashes.contains(hash) && self.is_listed(hash);
            Ok(is_match.then_some(index))
        };
        let matches =
            iter_values(&self.metadata).filter_map(|(hash, value)| find_parent_index(hash, value).transpose());
        let indices = matches.collect::<Result<Vec<_>, _>>()?;
        let Some(&index) = indices.iter().max() else { return Ok(None) };
        let count = indices.iter().filter(|other| **other == index).count();
        let removes_first_list =
            !self.catalog.feeds.is_empty() && self.catalog.get_default_origin() == Origin::Unattributed;
        Ok(Some(match index {
            Some(index) => format!(
                "`publish` or the first list has listed entries below {} (count: {count}), of which the list has only \
                 hashes; pass the blocked URLs",
                parents[index]
            ),
            None => format!(
                "a rollback has restored entries that no feed has (count: {count}), and they cannot be searched; pass \
                 the blocked URLs, or end the rollback with `feeds reset`, which unlists them{}",
                if removes_first_list { ", and any entry that only the first list has" } else { "" }
            ),
        }))
    }
}
