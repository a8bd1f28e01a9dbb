//! What the pinned roots accept and reject.

use blindlist_link::Authorizer;
use blindlist_protocol::*;
use blindlist_runtime::{Now, SeededRandom};

const NOT_AFTER: u64 = 2_000_000_000;

fn generate_deployment(seed: u64) -> (Deployment, Trust) {
    let spec = DeploymentSpec::new(Profile::Small, 10_000).unwrap();
    let mut port = 1000;
    let deployment = Deployment::generate(&spec, NOT_AFTER, &mut SeededRandom::new(seed), |_, _| {
        port += 1;
        ([127, 0, 0, 1], port).into()
    })
    .unwrap();
    let trust = Trust::new(&deployment.trust).unwrap();
    (deployment, trust)
}

fn create_manifest(trust: &Trust, number: u64) -> Manifest {
    Manifest {
        deployment: trust.deployment_id(),
        extension: None,
        number,
        epoch: u64::MAX,
        parent: VersionId { number: number - 1, digest: Digest::compute(b"parent") },
        issue_time: NOT_AFTER,
        seed: Digest::compute(b"seed"),
        roots: [Digest::compute(b"0"), Digest::compute(b"1")],
        record_count: 1 << 24,
        delta: Digest::compute(b"delta"),
        filter: None,
    }
}

fn sign_receipt(deployment: &Deployment, node: NodeId, version: VersionId) -> Delegated<Receipt> {
    Delegated::sign(Receipt { version, incarnation: u64::MAX }, &deployment.secrets[&node])
}

fn certify_manifest(deployment: &Deployment, manifest: Manifest) -> CertifiedManifest {
    let version = manifest.compute_id();
    CertifiedManifest {
        manifest: Delegated::sign(manifest, &deployment.secrets[&NodeId::new_publisher(0)]),
        certificate: Operator::BOTH.map(|operator| {
            [0, 2].map(|index| sign_receipt(deployment, NodeId::new(operator, Role::Store, index), version))
        }),
    }
}

#[test]
fn certified_manifest_verifies_until_its_delegations_expire() {
    let (deployment, trust) = generate_deployment(1);
    let manifest = create_manifest(&trust, u64::MAX);
    let bytes = encode(&certify_manifest(&deployment, manifest.clone()));
    assert!(bytes.len() + 200 <= CertifiedManifest::MAX_SIZE, "{} bytes", bytes.len());
    let certified: CertifiedManifest = decode(&bytes).unwrap();
    assert_eq!(certified.verify(&trust, NOT_AFTER).unwrap().manifest(), &manifest);
    assert!(matches!(certified.verify(&trust, NOT_AFTER + 1), Err(TrustError::Expired { .. })));
    assert!(certified.verify(&generate_deployment(2).1, 0).is_err());
}

#[test]
fn every_changed_byte_invalidates_a_certified_manifest() {
    let (deployment, trust) = generate_deployment(1);
    let bytes = encode(&certify_manifest(&deployment, create_manifest(&trust, 7)));
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 7);
        let is_accepted = decode::<CertifiedManifest>(&changed).is_ok_and(|value| value.verify(&trust, 0).is_ok());
        assert!(!is_accepted, "byte {index}");
    }
    assert!(matches!(decode::<CertifiedManifest>(&[&bytes[..], &[0]].concat()), Err(DecodeError::TrailingBytes(1))));
}

#[test]
fn certificate_needs_two_distinct_stores_of_each_operator_for_this_version() {
    let (deployment, trust) = generate_deployment(1);
    let manifest = create_manifest(&trust, 7);
    let (version, other_version) = (manifest.compute_id(), create_manifest(&trust, 8).compute_id());
    for (node, version) in [
        (NodeId::new(Operator::B, Role::Store, 0), version),
        (NodeId::new(Operator::A, Role::Store, 1), version),
        (NodeId::new(Operator::B, Role::Worker, 1), version),
        (NodeId::new(Operator::B, Role::Store, 1), other_version),
    ] {
        let mut certified = certify_manifest(&deployment, manifest.clone());
        certified.certificate[1][1] = sign_receipt(&deployment, node, version);
        assert!(certified.verify(&trust, 0).is_err(), "receipt of {node} for {version:?}");
    }
}

#[test]
fn operator_cannot_sign_a_manifest() {
    let (deployment, trust) = generate_deployment(1);
    let node = NodeId { party: Party::A, role: Role::Publisher, index: 0 };
    let forged = NodeSecret::generate(node, &deployment.root_secrets[0], NOT_AFTER, None, &mut SeededRandom::new(3));
    for secret in [&forged, &deployment.secrets[&NodeId::new(Operator::A, Role::Store, 0)]] {
        let signed = Delegated::sign(create_manifest(&trust, 7), secret);
        assert!(matches!(signed.verify_manifest(&trust, 0), Err(TrustError::WrongSigner { .. })));
    }
}

#[test]
fn manifest_of_another_generation_is_rejected() {
    let (deployment, trust) = generate_deployment(1);
    let manifest = Manifest { deployment: Digest::default(), ..create_manifest(&trust, 7) };
    let result = certify_manifest(&deployment, manifest).verify(&trust, 0);
    assert!(matches!(result, Err(TrustError::WrongDeployment { .. })));
}

#[test]
fn credential_authorizes_only_its_own_link_key() {
    let (deployment, trust) = generate_deployment(1);
    let node = NodeId::new(Operator::B, Role::Frontend, 1);
    let delegation = &deployment.secrets[&node].delegation;
    let authorize = |key: [u8; 32]| trust.authorize_peer(Now::default(), &key, &encode(delegation));
    assert_eq!(authorize(delegation.get_unverified().link_key.0), Some(node.into()));
    assert_eq!(authorize([9; 32]), None);
}

#[test]
fn directory_of_one_operator_does_not_stand_for_the_other() {
    let (deployment, trust) = generate_deployment(1);
    assert!(trust.verify_directory(Operator::A, &deployment.directories[0], 0).is_ok());
    assert!(trust.verify_directory(Operator::B, &deployment.directories[0], 0).is_err());
}

#[test]
fn node_configuration_survives_toml_and_needs_its_own_secret() {
    let (deployment, _) = generate_deployment(1);
    let other_secret = &deployment.secrets[&NodeId::new(Operator::B, Role::Store, 2)];
    for (&node, secret) in &deployment.secrets {
        let config: NodeConfig = toml::from_str(&toml::to_string(&deployment.get_node_config(node)).unwrap()).unwrap();
        assert!(config.validate(&config.create_trust().unwrap(), node.role, secret, 0).is_ok(), "{node}");
        assert_eq!(
            config.validate(&config.create_trust().unwrap(), node.role, other_secret, 0).is_ok(),
            node == other_secret.get_node()
        );
    }
}

#[test]
fn directory_without_its_endpoints_has_the_released_encoding_and_a_valid_signature() {
    let (deployment, trust) = generate_deployment(1);
    let directory = deployment.directories[0].get_unverified().clone();
    let (address, endpoint) =
        (directory.groups[0].frontends[0], Endpoint::try_from("wss://a.example:443".to_owned()).unwrap());
    let signed =
        directory.clone().sign_with_endpoints([(address, vec![endpoint.clone()])].into(), &deployment.root_secrets[0]);
    let decoded = decode(&encode(&signed)).unwrap();
    assert_eq!(trust.verify_directory(Operator::A, &decoded, 0).unwrap().get_endpoints(address), [endpoint]);

    let released = encode(&signed.remove_endpoints());
    assert_eq!(
        released[64..],
        encode(&(directory.deployment, directory.serial, directory.not_after, &directory.groups))
    );
    assert_eq!(trust.verify_directory(Operator::A, &decode(&released).unwrap(), 0), Ok(&directory));

    let mut altered = encode(&signed);
    *altered.last_mut().unwrap() ^= 1;
    assert!(trust.verify_directory(Operator::A, &decode(&altered).unwrap(), 0).is_err());
}

/// Returns a manifest of format 2 that follows `parent`.
fn create_successor(trust: &Trust, parent: &Manifest, number: u64, epoch: u64, history_serial: u32) -> Manifest {
    let extension = Some(ManifestExtension { history_serial, ..ManifestExtension::new(trust.initial_geometry()) });
    Manifest { epoch, parent: parent.compute_id(), extension, ..create_manifest(trust, number) }
}

#[test]
fn restored_version_replaces_the_lost_ones_whatever_their_epoch() {
    let (_, trust) = generate_deployment(1);
    let backup = create_manifest(&trust, 5);
    let lost = create_successor(&trust, &backup, 6, u64::MAX, 0);
    let restored = create_successor(&trust, &backup, get_first_number(128), 1, 128);
    assert!(restored.is_newer_than(&lost) && restored.replaces(&lost) && !restored.contradicts(&lost));
    assert!(!lost.is_newer_than(&restored) && !lost.replaces(&restored));
    assert!(restored.is_newer_than(&backup) && !restored.replaces(&backup));
}

#[test]
fn format_2_replaces_a_lost_history_of_an_earlier_release_with_higher_numbers() {
    let (_, trust) = generate_deployment(1);
    let (lost, upgraded) = (create_manifest(&trust, 9), create_successor(&trust, &create_manifest(&trust, 5), 6, 1, 0));
    assert!(upgraded.replaces(&lost) && !lost.is_newer_than(&upgraded) && !upgraded.contradicts(&lost));
}

#[test]
fn versions_after_an_undeclared_rollback_contradict_the_lost_ones() {
    let (_, trust) = generate_deployment(1);
    let create_chain = |epoch| {
        let first = create_successor(&trust, &create_manifest(&trust, 1), 2, epoch, 0);
        let next = |parent: &Manifest| Some(create_successor(&trust, parent, parent.number + 1, epoch, 0));
        Vec::from_iter(std::iter::successors(Some(first), next).take(4))
    };
    let (lost, repeated) = (create_chain(1), create_chain(2));
    assert!(lost.iter().all(|first| lost.iter().all(|second| !first.contradicts(second))));
    assert!(repeated.iter().all(|other| other.contradicts(&lost[2]) && lost[2].contradicts(other)));
}

#[test]
fn history_certificate_needs_all_three_roots_and_a_serial_above_every_earlier_number() {
    let (deployment, trust) = generate_deployment(1);
    let base = create_manifest(&trust, 5);
    let verify = |serial, signers: [usize; 3]| {
        let declaration = RestoreDeclaration::new(&trust, serial, base.compute_id());
        let signed = signers.map(|index| Signed::sign(declaration, &deployment.root_secrets[index]));
        HistoryCertificate::new(signed).unwrap().verify(&trust)
    };
    for signers in [[1, 1, 2], [0, 0, 2], [0, 1, 1]] {
        assert!(matches!(verify(128, signers), Err(TrustError::BadSignature { .. })), "{signers:?}");
    }
    assert!(matches!(verify(127, [0, 1, 2]), Err(TrustError::InvalidRestore { .. })));
    let (scope, first_number) = (verify(128, [0, 1, 2]).unwrap(), 1 << 47);
    assert_eq!(scope.get_next_number(base.number), first_number);
    let lost = create_successor(&trust, &base, 6, 1, 0);
    assert!(scope.contains(&base) && scope.contains(&create_successor(&trust, &base, first_number, 1, 128)));
    assert!(!scope.contains(&lost) && !scope.contains(&create_successor(&trust, &lost, first_number, 1, 128)));
    assert!(!HistoryScope::new_initial(&trust).contains(&create_successor(&trust, &base, first_number, 1, 0)));
}

#[test]
fn certificate_of_revoked_keys_is_forgeable_unless_the_operator_names_its_version() {
    let (deployment, trust) = generate_deployment(1);
    let [named, forged] = [6, 7].map(|number| certify_manifest(&deployment, create_manifest(&trust, number)));
    let list_verdicts =
        |certified: &CertifiedManifest| Operator::BOTH.map(|operator| certified.is_forgeable_without(operator, &trust));
    for (party, expected) in [(Party::A, [true, false]), (Party::B, [true, true]), (Party::Publisher, [true, true])] {
        let mut statement = KeyStatement::new(party, *deployment.trust.roots.get_key(party));
        deployment.secrets.keys().filter(|node| node.party == party).for_each(|&node| statement.revoke_node(node));
        if party != Party::B {
            statement.name_saved_version(named.manifest.get_unverified().compute_id());
        }
        trust.add_key_statement(&Signed::sign(statement, &deployment.root_secrets[party as usize])).unwrap();
        assert_eq!([list_verdicts(&forged), list_verdicts(&named)], [expected, [false, expected[1]]], "{party}");
    }
}

#[test]
fn manifest_formats_round_trip_and_an_unknown_one_is_refused() {
    let (_, trust) = generate_deployment(1);
    let first = create_manifest(&trust, 7);
    let second = Manifest { extension: Some(ManifestExtension::new(trust.initial_geometry())), ..first.clone() };
    for manifest in [&first, &second] {
        assert_eq!(decode::<(Manifest, u8)>(&encode(&(manifest, 9u8))).unwrap(), (manifest.clone(), 9));
        assert_eq!(trust.get_layout(manifest).geometry, trust.initial_geometry());
    }
    assert_ne!(first.compute_id(), second.compute_id());
    let mut bytes = encode(&second);
    assert_eq!(std::mem::replace(&mut bytes[33], 3), 2);
    assert!(decode::<Manifest>(&bytes).is_err());
}

#[test]
fn manifest_whose_table_exceeds_the_link_profile_is_refused() {
    let (_, trust) = generate_deployment(1);
    let verify = |max_records| {
        let extension = Some(ManifestExtension::new(blindlist_table::Geometry::new(max_records).unwrap()));
        trust.check_table_size(&Manifest { extension, ..create_manifest(&trust, 7) })
    };
    let limit = trust.link_profile().get_max_geometry().max_records();
    assert!(limit >= 2 * trust.generation().max_records);
    assert_eq!(verify(limit), Ok(()));
    assert!(matches!(verify(limit + 1), Err(TrustError::UnsupportedLayout { number: 7, .. })));
}

#[test]
fn link_profiles_need_the_publishers_root_and_the_deployments_fixed_values() {
    let (deployment, trust) = generate_deployment(1);
    let sign = |profiles, party: Party| Signed::sign(profiles, &deployment.root_secrets[party as usize]);
    let is_valid = |profiles, party| trust.verify_link_profiles(&sign(profiles, party)).is_ok();
    let begin_change = |newest| trust.get_link_profiles().begin_change(newest, 50).unwrap();
    let deeper = LinkProfile { serial: 1, max_depth: 20, ..trust.link_profile().clone() };
    let profiles = begin_change(deeper.clone());
    assert!(is_valid(profiles.clone(), Party::Publisher));
    assert!(encode(&sign(profiles.clone(), Party::Publisher)).len() <= LinkProfiles::MAX_SIZE);
    assert!(!is_valid(profiles.clone(), Party::A));
    assert!(profiles.begin_change(LinkProfile { serial: 2, ..deeper.clone() }, 50).is_err());
    let shallower = LinkProfile { serial: 2, max_depth: 19, ..deeper.clone() };
    for other in [
        begin_change(LinkProfile { deployment: Digest::default(), ..deeper.clone() }),
        begin_change(LinkProfile { freshness_ms: 2 * deeper.freshness_ms, ..deeper.clone() }),
        begin_change(LinkProfile { request_interval_ms: 2 * deeper.deadline_ms, ..deeper.clone() }),
        begin_change(LinkProfile { serial: 2, ..deeper }),
        profiles.finish_change().begin_change(shallower, 50).unwrap(),
        LinkProfiles { newest_percent: 101, ..profiles.clone() },
        LinkProfiles { format_version: 2, ..profiles },
    ] {
        assert!(!is_valid(other.clone(), Party::Publisher), "{other:?}");
    }
}
