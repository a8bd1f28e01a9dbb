//! The order of key statements, and what they invalidate.

use blindlist_protocol::*;
use blindlist_runtime::{Random, SeededRandom};

fn generate_deployment() -> (Deployment, Trust, KeyStatement) {
    let spec = DeploymentSpec::new(Profile::Small, 10_000).unwrap();
    let deployment =
        Deployment::generate(&spec, 1, &mut SeededRandom::new(1), |_, _| ([127, 0, 0, 1], 1).into()).unwrap();
    let (trust, statement) =
        (Trust::new(&deployment.trust).unwrap(), KeyStatement::new(Party::A, deployment.trust.roots.a));
    (deployment, trust, statement)
}

#[test]
fn statements_in_any_order_leave_the_newest_and_its_verdicts() {
    let (deployment, pinned, first) = generate_deployment();
    let node = NodeId::new(Operator::A, Role::Store, 0);
    for seed in 2..30 {
        let random = &mut SeededRandom::new(seed);
        let (mut statement, mut roots) = (first.clone(), vec![deployment.root_secrets[0].clone()]);
        // Each delegation with the index of its root, and whether it is valid.
        let (mut history, mut delegations) = (Vec::new(), Vec::new());
        for _ in 0..KeyStatement::MAX_ROTATION_COUNT {
            let root_index = roots.len() - 1;
            delegations.push((
                NodeSecret::generate(node, &roots[root_index], 1, None, random)
                    .with_key_serial(
                        statement.get_min_key_serial(node) + random.next_below(2) as u16,
                        &roots[root_index],
                    )
                    .delegation,
                root_index,
                true,
            ));
            match random.next_below(6) {
                change @ (0 | 1) => {
                    if change == 0 {
                        roots.push(SecretKey::generate(random));
                        statement.rotate_root(&roots[root_index], roots[root_index + 1].derive_verifying_key());
                    } else {
                        statement.retire_previous_root();
                    }
                    delegations.iter_mut().for_each(|(_, index, is_valid)| *is_valid &= *index == root_index);
                }
                2 => {
                    statement.revoke_node(node);
                    delegations.iter_mut().for_each(|(.., is_valid)| *is_valid = false);
                }
                3 => statement.name_saved_version(VersionId { number: random.next_u64(), ..VersionId::default() }),
                _ => {
                    let index = random.next_below(delegations.len() as u64) as usize;
                    statement.revoke_key(&delegations[index].0.get_unverified().verifying_key);
                    delegations[index].2 = false;
                }
            }
            history.push(Signed::sign(statement.clone(), roots.last().unwrap()));
        }
        let trust = pinned.fork();
        for index in (0..20).map(|_| random.next_below(history.len() as u64) as usize).chain([history.len() - 1]) {
            let is_newer = history[index].get_unverified().get_serial() > trust.get_key_serial(Party::A);
            assert_eq!(trust.add_key_statement(&history[index]), Ok(is_newer), "seed={seed}");
        }
        for (signed, _, is_valid) in &delegations {
            assert_eq!(trust.verify_delegation(signed, 1).is_ok(), *is_valid, "seed={seed}");
            assert_eq!(trust.is_revoked(signed), !is_valid, "seed={seed}");
            assert!(trust.to_historical().verify_delegation(signed, 1).is_ok(), "seed={seed}");
        }
    }
}

#[test]
fn only_the_newest_root_changes_a_statement_and_it_undoes_nothing() {
    let (deployment, trust, first) = generate_deployment();
    let [previous, other_party, _] = &deployment.root_secrets;
    let [newest, foreign] = [2, 3].map(|seed| SecretKey::generate(&mut SeededRandom::new(seed)));
    let rotate = |mut statement: KeyStatement, root: &SecretKey, successor: &SecretKey| {
        statement.rotate_root(root, successor.derive_verifying_key());
        statement
    };
    let unpinned = KeyStatement::new(Party::A, foreign.derive_verifying_key());
    for (statement, key) in [
        (first.clone(), other_party),
        (unpinned.clone(), &foreign),
        (rotate(first.clone(), &foreign, &foreign), &foreign),
        (rotate(rotate(unpinned, &foreign, previous), &foreign, &foreign), &foreign),
        (rotate(first.clone(), previous, &newest), previous),
    ] {
        assert!(trust.add_key_statement(&Signed::sign(statement, key)).is_err());
    }
    let overlapping = KeyStatement { revoked: vec![ByteArray([1; 8])], ..rotate(first.clone(), previous, &newest) };
    let current = KeyStatement { previously_revoked: None, ..overlapping.clone() };
    assert_eq!(trust.add_key_statement(&Signed::sign(current.clone(), &newest)), Ok(true));
    assert!(matches!(
        trust.verify_directory(Operator::A, &deployment.directories[0], 1),
        Err(TrustError::RetiredRoot { .. })
    ));
    for (statement, key) in [
        (overlapping, &newest),
        (KeyStatement { revoked: vec![ByteArray([2; 8]); 2], ..current.clone() }, &newest),
        (KeyStatement { revoked: vec![ByteArray([1; 8]); 2], ..current.clone() }, previous),
        (rotate(rotate(first, previous, &foreign), &foreign, &foreign), &foreign),
    ] {
        assert_ne!(trust.add_key_statement(&Signed::sign(statement, key)), Ok(true));
        assert_eq!(*trust.get_key_statement(Party::A).unwrap().get_unverified(), current);
    }
}

#[test]
fn largest_statement_fits_its_bound_and_a_larger_one_is_rejected() {
    let (deployment, trust, mut statement) = generate_deployment();
    let root = &deployment.root_secrets[0];
    (0..KeyStatement::MAX_ROTATION_COUNT).for_each(|_| statement.rotate_root(root, root.derive_verifying_key()));
    (0..(KeyStatement::MAX_REVOCATION_SIZE / 8) as u8).for_each(|byte| statement.revoke_key(&ByteArray([byte; 32])));
    let signed = Signed::sign(statement.clone(), root);
    assert_eq!((encode(&signed).len(), trust.add_key_statement(&signed)), (KeyStatement::MAX_SIZE, Ok(true)));
    let mut larger = [statement.clone(), statement];
    larger[0].revoke_key(&ByteArray([255; 32]));
    larger[1].rotate_root(root, root.derive_verifying_key());
    for statement in larger {
        let result = trust.add_key_statement(&Signed::sign(statement, root));
        assert!(matches!(result, Err(TrustError::OversizedKeyStatement { .. })), "{result:?}");
    }
}

#[test]
fn merged_statement_replaces_both_forks_and_keeps_their_revocations() {
    let (deployment, pinned, first) = generate_deployment();
    let root = &deployment.root_secrets[0];
    let keys = [1, 2].map(|byte| ByteArray([byte; 32]));
    let mut forks = [first.clone(), first];
    forks.iter_mut().zip(&keys).for_each(|(fork, key)| fork.revoke_key(key));
    for is_rotated in [false, true] {
        if is_rotated {
            forks[1].rotate_root(root, root.derive_verifying_key());
        }
        let merged = forks[0].merge_statement(&forks[1]).unwrap();
        assert!(keys.iter().all(|key| merged.has_key_id(key)), "is_rotated={is_rotated}");
        for fork in &forks {
            let trust = pinned.fork().with_key_statements(&[Signed::sign(fork.clone(), root)]).unwrap();
            assert_eq!(trust.add_key_statement(&Signed::sign(merged.clone(), root)), Ok(true));
            assert!(merged.get_serial() > fork.get_serial());
        }
    }
}

#[test]
fn replaced_root_verifies_only_history() {
    let (deployment, trust, first) = generate_deployment();
    let (random, node) = (&mut SeededRandom::new(2), NodeId::new(Operator::A, Role::Store, 0));
    let [current, replaced, foreign] = [0, 0, 1].map(|party_index| {
        let (mut statement, successor) = (first.clone(), SecretKey::generate(random));
        statement.rotate_root(&deployment.root_secrets[party_index], successor.derive_verifying_key());
        (Signed::sign(statement, &successor), NodeSecret::generate(node, &successor, 1, None, random).delegation)
    });
    trust.add_key_statement(&current.0).unwrap();
    assert!(trust.to_historical().verify_delegation(&replaced.1, 1).is_err());
    for (signed, _) in [&current, &replaced, &replaced] {
        trust.add_replaced_statement(signed).unwrap();
    }
    assert!(trust.add_replaced_statement(&foreign.0).is_err());
    assert_eq!(trust.list_replaced_statements(), [replaced.0]);
    assert!(trust.to_historical().verify_delegation(&replaced.1, 1).is_ok());
    assert!(trust.verify_delegation(&replaced.1, 1).is_err() && trust.is_revoked(&replaced.1));
    assert!(trust.to_historical().verify_delegation(&foreign.1, 1).is_err());
}

#[test]
fn merged_statement_has_the_maximum_of_each_serial_and_extends_both_forks() {
    let (_, _, first) = generate_deployment();
    let nodes = [Role::Store, Role::Worker, Role::Frontend].map(|role| NodeId::new(Operator::A, role, 1));
    for seed in 0..200 {
        let random = &mut SeededRandom::new(seed);
        let forks = [(); 2].map(|()| {
            let mut fork = first.clone();
            for _ in 0..random.next_below(5) {
                match nodes.get(random.next_below(4) as usize) {
                    Some(&node) => fork.revoke_node(node),
                    None => fork.name_saved_version(VersionId { number: random.next_below(3), ..VersionId::default() }),
                }
            }
            fork
        });
        let merged = forks[0].merge_statement(&forks[1]).unwrap();
        assert_eq!(forks[1].merge_statement(&forks[0]).unwrap(), merged, "seed={seed}");
        for node in nodes {
            let expected = forks[0].get_min_key_serial(node).max(forks[1].get_min_key_serial(node));
            assert_eq!(merged.get_min_key_serial(node), expected, "seed={seed}");
        }
        for fork in &forks {
            let is_newer = merged.get_serial() > fork.get_serial() && !fork.extends(&merged);
            assert!(merged.extends(fork) && (is_newer || merged == *fork), "seed={seed}");
        }
    }
}

#[test]
fn serials_of_300_nodes_fit_the_bound_and_excessive_or_unsorted_ones_are_rejected() {
    let (deployment, trust, mut statement) = generate_deployment();
    let root = &deployment.root_secrets[0];
    (0..KeyStatement::MAX_ROTATION_COUNT).for_each(|_| statement.rotate_root(root, root.derive_verifying_key()));
    statement.name_saved_version(VersionId { number: u64::MAX, ..VersionId::default() });
    let revoke_nodes = |statement: &mut KeyStatement, role| {
        (0..100).for_each(|index| statement.revoke_node(NodeId::new(Operator::A, role, index)))
    };
    [Role::Store, Role::Worker, Role::Frontend].into_iter().for_each(|role| revoke_nodes(&mut statement, role));
    let signed = Signed::sign(statement.clone(), root);
    assert!(encode(&signed).len() <= KeyStatement::MAX_SIZE && trust.verify_key_statement(&signed).is_ok());
    let mut invalid = [(); 4].map(|()| statement.clone());
    revoke_nodes(&mut invalid[0], Role::Publisher);
    invalid[1].min_key_serials[0].serial = u16::MAX;
    invalid[2].min_key_serials[0].serial = 0;
    invalid[3].min_key_serials[0] = statement.min_key_serials[1];
    for (index, statement) in invalid.into_iter().enumerate() {
        assert!(trust.add_key_statement(&Signed::sign(statement, root)).is_err(), "index={index}");
    }
}

#[test]
fn values_without_serials_keep_the_encoding_of_format_1() {
    let (deployment, _, mut statement) = generate_deployment();
    let (root, node) = (&deployment.root_secrets[0], NodeId::new(Operator::B, Role::Worker, 1));
    statement.rotate_root(root, root.derive_verifying_key());
    statement.revoke_key(&ByteArray([1; 32]));
    let KeyStatement { party, first_root, rotations, previously_revoked, revoked, .. } = statement.clone();
    let bytes = encode(&(party, first_root, rotations, previously_revoked, revoked));
    assert_eq!((encode(&statement), decode::<KeyStatement>(&bytes).unwrap()), (bytes, statement.clone()));
    statement.revoke_node(NodeId { party, ..node });
    assert_eq!(decode::<KeyStatement>(&encode(&statement)).unwrap(), statement);

    let mut delegation = deployment.secrets[&node].delegation.get_unverified().clone();
    let bytes = encode(&(node, delegation.verifying_key, delegation.link_key, delegation.not_after));
    assert_eq!((encode(&delegation), decode::<Delegation>(&bytes).unwrap()), (bytes.clone(), delegation.clone()));
    delegation.key_serial = 1;
    assert_eq!(encode(&delegation), [&[3], &bytes[..], &[1]].concat());
    assert_eq!(decode::<Delegation>(&encode(&delegation)).unwrap(), delegation);
    assert!([3, 4].iter().all(|&format| decode::<Delegation>(&[&[format], &bytes[..], &[0]].concat()).is_err()));
}
