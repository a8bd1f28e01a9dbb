//! A list that is determined by its record count and the sizes of its details.

use blindlist_runtime::{Random, SeededRandom};
use blindlist_table::{MAX_DETAIL_SIZE, Record, ThreatType};
use blindlist_url::hash_expression;
use serde::{Deserialize, Serialize};

/// The sizes of the details. They determine the size of a snapshot, and the striped slots that a record takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DetailSizes {
    /// A label of at most 37 bytes
    #[default]
    Short,
    /// The label and random characters, of any size up to 200 bytes
    Mixed,
    /// The label and random characters, 200 bytes in all
    Full,
}

impl DetailSizes {
    /// Returns the detail that starts with `label`, which also seeds the rest of it.
    pub fn create_detail(self, mut label: String) -> String {
        if self == Self::Short {
            return label;
        }
        let hash = hash_expression(&label);
        let mut random = SeededRandom::new(hash[..8].iter().fold(0, |seed, &byte| seed << 8 | u64::from(byte)));
        let size =
            if self == Self::Full { MAX_DETAIL_SIZE } else { 1 + random.next_below(MAX_DETAIL_SIZE as u64) as usize };
        let mut padding = [0; MAX_DETAIL_SIZE];
        random.fill_bytes(&mut padding);
        // The 64 printable characters from `;` to `z`, so that no digit extends the label's number.
        label.extend(padding[..size.saturating_sub(label.len())].iter().map(|byte| char::from(b';' + byte % 64)));
        label
    }

    /// Returns record `index`. Threat types cycle through [`ThreatType::ALL`]; the label is `synthetic record {index}`.
    pub fn create_record(self, index: u64) -> Record {
        let threat_type = ThreatType::ALL[index as usize % ThreatType::ALL.len()];
        let detail = self.create_detail(format!("synthetic record {index}"));
        Record::new(hash_expression(&get_synthetic_expression(index)), threat_type, &detail)
            .expect("the detail has at most 200 printable bytes")
    }
}

/// Returns the expression of record `index`: `listed-{index}.example/`.
pub fn get_synthetic_expression(index: u64) -> String {
    format!("listed-{index}.example/")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn details_have_the_selected_sizes_and_differ_in_every_chunk() {
        let list_details =
            |sizes: DetailSizes| Vec::from_iter((0..200).map(|index| sizes.create_record(index).detail().to_owned()));
        assert_eq!(list_details(DetailSizes::Short)[7], "synthetic record 7");
        let chunk_counts = list_details(DetailSizes::Mixed).into_iter().map(|detail| detail.len().div_ceil(50));
        assert_eq!(BTreeSet::from_iter(chunk_counts), [1, 2, 3, 4].into());
        let full_details = list_details(DetailSizes::Full);
        let chunks = full_details.iter().flat_map(|detail| detail.as_bytes().chunks_exact(50));
        assert_eq!(BTreeSet::from_iter(chunks).len(), 800);
    }
}
