//! A list that is determined by its record count.

use blindlist_table::{Record, ThreatType};
use blindlist_url::hash_expression;

/// Returns the expression of record `index`: `listed-{index}.example/`.
pub fn get_synthetic_expression(index: u64) -> String {
    format!("listed-{index}.example/")
}

/// Returns record `index`. Threat types cycle through [`ThreatType::ALL`]; the detail is `synthetic record {index}`.
pub fn create_synthetic_record(index: u64) -> Record {
    let threat_type = ThreatType::ALL[index as usize % ThreatType::ALL.len()];
    Record::new(hash_expression(&get_synthetic_expression(index)), threat_type, &format!("synthetic record {index}"))
        .expect("the detail has at most 37 bytes")
}
