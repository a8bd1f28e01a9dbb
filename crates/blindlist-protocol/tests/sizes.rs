//! The sizes that link shapes reserve, and the profiles that they follow from.

use blindlist_protocol::messages::client::*;
use blindlist_protocol::messages::control::*;
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::*;
use proptest::prelude::*;

fn assert_fills_reserved_size<M: Message>(largest: M) {
    assert_eq!(encode(&largest).len(), M::MAX_SIZE, "frame kind {}", M::KIND);
}

#[test]
fn largest_messages_fill_their_reserved_size() {
    let ticket =
        Ticket { id: [0; 8], lease_index: u32::MAX, not_after: u32::MAX, is_provisional: true, mac: ByteArray([0; 8]) };
    let version = VersionId { number: u64::MAX, digest: Digest::default() };
    let request = FreshnessRequest { incarnation: u64::MAX, send_time: u64::MAX };
    assert_fills_reserved_size(RequestHeader { sequence: u32::MAX, intent: Intent::Query, ticket: Some(ticket) });
    assert_fills_reserved_size(ResponseStatus {
        acknowledged_sequence: u32::MAX,
        admission: Admission::Admitted(ticket),
        directory_serial: u32::MAX,
        versions: vec![ListedVersion::new(version, u32::MAX, &Admission::Admitted(ticket)); MAX_LISTED_VERSIONS],
    });
    assert_fills_reserved_size(SliceAssignment {
        live: vec![version; MAX_LIVE_VERSIONS],
        staged: Some(version),
        patch_bases: vec![[0; 8]; SliceAssignment::MAX_PATCH_BASE_COUNT],
        slice_floor: u64::MAX,
    });
    assert_fills_reserved_size(WorkerStatus { held: vec![[0; 8]; MAX_LIVE_VERSIONS + 1], speed: u32::MAX });
    assert_fills_reserved_size(request);
    assert_fills_reserved_size(VersionUse { oldest_number: Some(u64::MAX) });
    assert_fills_reserved_size(FreshnessGrant {
        request,
        validities: vec![VersionValidity { version, validity_ms: u32::MAX }; MAX_LIVE_VERSIONS],
        groups: GroupCounts { total_count: u32::MAX, responsive_count: u32::MAX },
    });
}

#[test]
fn version_tag_depends_on_the_key_and_on_every_byte_of_the_digest() {
    let version = VersionId { number: 1, digest: Digest::default() };
    let mut tags = std::collections::BTreeSet::from([[0; 8], [1; 8]].map(|key| compute_version_tag(&key, version)));
    for index in 0..32 {
        let digest = ByteArray(std::array::from_fn(|other| u8::from(other == index)));
        tags.insert(compute_version_tag(&[0; 8], VersionId { digest, ..version }));
    }
    assert_eq!(tags.len(), 34);
}

#[test]
fn lane_requests_keep_the_sizes_that_link_shapes_depend_on() {
    let sizes = [ObjectName::get_short_request_size(), ObjectName::get_long_request_size()];
    assert_eq!(sizes, [11, 85].map(blindlist_link::get_lane_request_size));
}

#[test]
fn fleet_client_stays_within_its_daily_bytes_in_each_layout() {
    const IPV4_UDP_HEADER_SIZE: usize = 28;
    let spec = DeploymentSpec::new(Profile::Fleet, 16_000_000).unwrap();
    for (stripe_count, frontends_per_client, response_size, max_daily_bytes) in
        [(1, 2, 1066, 31_500_000), (4, 2, 698, 23_000_000), (4, 1, 698, 12_000_000)]
    {
        let layout =
            ClientLayout::new(&LinkProfile { stripe_count, frontends_per_client, ..spec.create_link_profile() })
                .unwrap();
        let shapes = [layout.request_shape, layout.response_shape];
        assert_eq!(shapes.map(|shape| (shape.datagram_count, shape.datagram_size)), [(1, 512), (2, response_size)]);
        let link_bytes: usize =
            shapes.iter().map(|shape| shape.datagram_count * (shape.datagram_size + IPV4_UDP_HEADER_SIZE)).sum();
        let tick_count = 86_400_000 / spec.generation.request_interval_ms as usize;
        let daily_bytes = 2 * usize::from(frontends_per_client) * link_bytes * tick_count;
        assert!(daily_bytes <= max_daily_bytes, "{daily_bytes} bytes per day: {layout:?}");
    }
}

#[test]
fn settings_without_an_age_limit_get_one_day() {
    fn remove_age_limit<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
        let mut table = toml::Table::try_from(value).unwrap();
        table.remove("max_version_age_seconds").unwrap();
        table.try_into().unwrap()
    }
    let spec = DeploymentSpec { max_version_age_seconds: 1, ..DeploymentSpec::new(Profile::Small, 2000).unwrap() };
    let address = std::net::SocketAddr::from(([127, 0, 0, 1], 1));
    let replication = spec.create_replication(vec![address], [[address; STORE_COUNT]; 2]);
    assert_eq!(remove_age_limit(&spec).max_version_age_seconds, 86_400);
    assert_eq!(remove_age_limit(&replication).max_version_age_seconds, 86_400);
}

#[test]
fn reference_profile_has_32_shards_and_4096_slots_per_200_ms() {
    let DeploymentSpec { generation, settings, .. } = DeploymentSpec::new(Profile::Reference, 1_000_000).unwrap();
    assert_eq!(settings.get_worker_count(), 32);
    let client_count = settings.groups_per_cell as u32 * settings.leases_per_group;
    assert_eq!(client_count * u32::from(generation.slots_per_request) * 200 / generation.request_interval_ms, 4096);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_load_gets_a_valid_spec_with_its_slots(
        profile in prop::sample::select(vec![Profile::Small, Profile::Reference, Profile::Fleet]),
        tick_ms in 10u32..60_000,
        client_count in 1u32..5000,
        slots_per_client in 1u32..4096,
    ) {
        let spec = DeploymentSpec::with_load(profile, 100_000, tick_ms, client_count, client_count * slots_per_client).unwrap();
        let generation = &spec.generation;
        prop_assert_eq!(u32::from(generation.slots_per_request) * tick_ms / generation.request_interval_ms, slots_per_client);
        prop_assert!(spec.settings.groups_per_cell as u32 * spec.settings.leases_per_group >= client_count);
    }
}
