//! Dimensions and record fields.

use blindlist_table::*;

use crate::support::*;

#[test]
fn geometry_has_specified_sizes() {
    for (max_records, row_count, depth, answer_size) in [
        (1, 1024, 10, 2688),
        (7_815, 1024, 10, 2688),
        (7_816, 2048, 11, 2752),
        (20_000, 3072, 12, 2816),
        (1_000_000, 1 << 17, 17, 3136),
        (16_000_000, 1 << 21, 21, 3392),
    ] {
        let geometry = Geometry::new(max_records).unwrap();
        assert_eq!((geometry.row_count(), geometry.depth(), geometry.answer_size()), (row_count, depth, answer_size));
        assert_eq!(geometry.get_node_count(depth), 1);
    }
}

#[test]
fn geometry_rejects_unsupported_max_records() {
    for max_records in [0, MAX_RECORDS + 1, u64::MAX] {
        assert_eq!(Geometry::new(max_records), Err(GeometryError { max_records }));
        assert!(serde_json::from_str::<Geometry>(&max_records.to_string()).is_err());
    }
}

#[test]
fn threat_type_names_agree() {
    for (threat_type, name) in ThreatType::ALL.into_iter().zip(["malware", "phishing", "unwanted", "other"]) {
        assert_eq!(threat_type.to_string(), name);
        assert_eq!(name.parse(), Ok(threat_type));
        assert_eq!(serde_json::to_value(threat_type).unwrap(), name);
    }
    assert!("spam".parse::<ThreatType>().is_err());
}

#[test]
fn detail_is_limited_to_200_bytes() {
    let detail = "é".repeat(100);
    assert_eq!(Record::new([1; 32], ThreatType::Other, &detail).unwrap().detail(), detail);
    assert_eq!(Record::new([1; 32], ThreatType::Other, &(detail + "x")), Err(RecordError::DetailTooLong { size: 201 }));
}

#[test]
fn zero_hash_is_distinct_from_empty_cell() {
    let mut table = build_table(100, 0);
    assert_eq!(look_up_record(&table, &[0; 32]), None);
    let record = Record::new([0; 32], ThreatType::Malware, "").unwrap();
    apply_changes(&mut table, vec![Change::Upsert(record.clone())]);
    assert_eq!(look_up_record(&table, &[0; 32]), Some(record));
}

#[test]
fn largest_geometry_of_each_depth_has_no_room_for_another_record() {
    for depth in LEAF_LEVELS..=MAX_DEPTH {
        let geometry = Geometry::with_depth(depth);
        assert_eq!(geometry.depth(), depth);
        assert!(Geometry::new(geometry.max_records() + 1).map_or(true, |larger| larger.depth() > depth));
    }
}
