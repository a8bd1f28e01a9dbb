//! The pinned root keys and what they authorize.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, RwLock};

use blindlist_link::{Authorizer, PeerId};
use blindlist_runtime::{Now, lock};
use blindlist_table::{BOTH_STRIPE_COUNTS, Geometry, MAX_STRIPE_COUNT, Stripe};
use serde::{Deserialize, Serialize};

use crate::{
    ConfigError, Delegation, DeploymentId, Digest, Directory, Generation, KeyStatement, LinkProfile, LinkProfiles,
    Manifest, Operator, Party, PublicKey, Role, Signable, Signed, TableLayout, TrustError, VersionId, decode, encode,
};

/// More than the delegations that a node checks repeatedly.
const MAX_CACHED_DELEGATIONS: usize = 256;

/// The public root key of each party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roots {
    /// The publisher's root key.
    pub publisher: PublicKey,
    /// Operator A's root key.
    pub a: PublicKey,
    /// Operator B's root key.
    pub b: PublicKey,
}

impl Roots {
    /// Returns the root key of `party`.
    pub fn get_key(&self, party: Party) -> &PublicKey {
        [&self.a, &self.b, &self.publisher][party as usize]
    }
}

/// What every client and node pins, as written in configuration files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustAnchors {
    /// The root keys.
    pub roots: Roots,
    /// The initial parameters, signed by the publisher's root.
    pub generation: Signed<Generation>,
}

/// A key statement whose chain includes the pinned root.
#[derive(Debug)]
struct VerifiedStatement {
    signed: Signed<KeyStatement>,
    digest: Digest,
    /// By the signature of a verified delegation, whether the statement invalidates it.
    revocation_cache: Mutex<BTreeMap<[u8; 64], bool>>,
}

/// Verified [`TrustAnchors`], and the newest key statement of each party. Clones share the statements.
#[derive(Clone, Debug)]
pub struct Trust {
    roots: Roots,
    generation: Generation,
    deployment_id: DeploymentId,
    initial_layout: TableLayout,
    link_profile: LinkProfile,
    /// Those of a node's configuration. The lock is held only to copy the pointer.
    link_profiles: Arc<RwLock<Arc<LinkProfiles>>>,
    /// Indexed by party. The lock is held only to compare and to copy pointers.
    statements: Arc<RwLock<[Option<Arc<VerifiedStatement>>; 3]>>,
    /// Statements with roots that `statements` lack, which may have signed saved versions.
    replaced_statements: Arc<Mutex<Vec<Signed<KeyStatement>>>>,
    /// Whether revoked keys and retired or replaced roots are accepted.
    is_historical: bool,
}

impl Trust {
    /// Checks the generation's signature and values.
    pub fn new(anchors: &TrustAnchors) -> Result<Self, ConfigError> {
        let roots = anchors.roots.clone();
        if roots.a == roots.b {
            return Err(ConfigError::Invalid("roots.a equals roots.b; the operators must be independent".into()));
        }
        let generation = anchors.generation.verify(&roots.publisher)?.clone();
        generation.validate()?;
        let (link_profile, initial_layout) = (generation.create_link_profile(), generation.get_initial_layout()?);
        let link_profiles = Arc::new(RwLock::new(LinkProfiles::new(&generation).into()));
        let (deployment_id, statements) = (generation.compute_digest(), Arc::default());
        Ok(Self {
            roots,
            deployment_id,
            initial_layout,
            generation,
            link_profile,
            link_profiles,
            statements,
            replaced_statements: Arc::default(),
            is_historical: false,
        })
    }

    /// Adds all of `statements`.
    pub fn with_key_statements(self, statements: &[Signed<KeyStatement>]) -> Result<Self, ConfigError> {
        statements.iter().try_for_each(|statement| self.add_key_statement(statement).map(drop))?;
        Ok(self)
    }

    /// Returns a copy whose key statements change independently.
    pub fn fork(&self) -> Self {
        Self { statements: Arc::new(RwLock::new(Party::ALL.map(|party| self.find_statement(party)))), ..self.clone() }
    }

    /// Returns a view that also accepts revoked keys and retired roots, for what they signed while they were valid.
    pub fn to_historical(&self) -> Self {
        Self { is_historical: true, ..self.clone() }
    }

    /// Returns the statement if the pinned root of its party leads to its signer.
    pub fn verify_key_statement<'a>(&self, signed: &'a Signed<KeyStatement>) -> Result<&'a KeyStatement, TrustError> {
        signed.verify_chain(self.roots.get_key(signed.get_unverified().party))
    }

    /// Adopts `signed` if it is valid and extends the present statement. Returns false if it is not newer than that.
    pub fn add_key_statement(&self, signed: &Signed<KeyStatement>) -> Result<bool, TrustError> {
        let statement = signed.get_unverified();
        let is_newer = |present: &Option<Arc<VerifiedStatement>>| match present {
            Some(present) if present.signed.value.extends(statement) => Ok(false),
            Some(present) if !statement.extends(&present.signed.value) => {
                Err(TrustError::ConflictingKeyStatement { party: statement.party })
            }
            _ => Ok(true),
        };
        if !is_newer(&self.find_statement(statement.party))? {
            return Ok(false);
        }
        let digest = self.verify_key_statement(signed)?.compute_digest();
        let verified = VerifiedStatement { signed: signed.clone(), digest, revocation_cache: Mutex::default() };
        let present = &mut self.statements.write().unwrap_or_else(PoisonError::into_inner)[statement.party as usize];
        // Another thread may have added a statement meanwhile.
        Ok(is_newer(present)?.then(|| *present = Some(Arc::new(verified))).is_some())
    }

    /// Makes [historical](Self::to_historical) views accept the roots of `signed`, which conflicts with the present statement.
    pub fn add_replaced_statement(&self, signed: &Signed<KeyStatement>) -> Result<(), TrustError> {
        let statement = self.verify_key_statement(signed)?;
        let (present, mut replaced) = (self.get_key_statement(statement.party), lock(&self.replaced_statements));
        let has_roots = |other: &Signed<KeyStatement>| {
            other.value.party == statement.party && other.value.rotations.starts_with(&statement.rotations)
        };
        if !present.iter().chain(&*replaced).any(has_roots) {
            replaced.push(signed.clone());
        }
        Ok(())
    }

    /// Returns the statements of [`add_replaced_statement`](Self::add_replaced_statement).
    pub fn list_replaced_statements(&self) -> Vec<Signed<KeyStatement>> {
        lock(&self.replaced_statements).clone()
    }

    /// Replaces the statement of `party` by that of `source`, which must have the same roots, even if it is older.
    pub fn copy_key_statement(&self, party: Party, source: &Self) {
        let statement = source.find_statement(party);
        self.statements.write().unwrap_or_else(PoisonError::into_inner)[party as usize] = statement;
    }

    /// Returns the statement of `party`, if there is one.
    pub fn get_key_statement(&self, party: Party) -> Option<Signed<KeyStatement>> {
        self.find_statement(party).map(|statement| statement.signed.clone())
    }

    /// Returns the statements of all parties that have one.
    pub fn list_key_statements(&self) -> Vec<Signed<KeyStatement>> {
        Party::ALL.into_iter().filter_map(|party| self.get_key_statement(party)).collect()
    }

    /// Returns the serial of the statement of `party`, or 0.
    pub fn get_key_serial(&self, party: Party) -> u16 {
        self.find_statement(party).map_or(0, |statement| statement.signed.value.get_serial())
    }

    /// Returns the saved version that the statement of `party` names.
    pub fn get_named_version(&self, party: Party) -> Option<VersionId> {
        Some(self.find_statement(party)?.signed.value.saved_version?.id)
    }

    /// Returns the digest of the statement of `party`, or zeros.
    pub fn get_key_digest(&self, party: Party) -> Digest {
        self.find_statement(party).map(|statement| statement.digest).unwrap_or_default()
    }

    /// Returns whether the key of `signed`, which a [historical](Self::to_historical) view accepts, is revoked or its
    /// root retired. Repeated calls check no signature.
    pub fn is_revoked(&self, signed: &Signed<Delegation>) -> bool {
        self.find_statement(signed.value.node.party).is_some_and(|verified| {
            let mut cache = lock(&verified.revocation_cache);
            if cache.len() >= MAX_CACHED_DELEGATIONS {
                cache.clear();
            }
            let statement = &verified.signed.value;
            *cache.entry(signed.signature.0).or_insert_with(|| {
                statement.is_revoked(&signed.value)
                    || statement.iter_valid_roots().all(|root| signed.verify(&root).is_err())
            })
        })
    }

    fn find_statement(&self, party: Party) -> Option<Arc<VerifiedStatement>> {
        self.statements.read().unwrap_or_else(PoisonError::into_inner)[party as usize].clone()
    }

    /// Returns the value if a root of `party` signed it that is not retired.
    pub(crate) fn verify_root_signature<'a, T: Signable>(
        &self,
        party: Party,
        signed: &'a Signed<T>,
    ) -> Result<&'a T, TrustError> {
        let Some(verified) = self.find_statement(party) else {
            return signed.verify(self.roots.get_key(party));
        };
        let statement = &verified.signed.value;
        let find_signer = |statement: &KeyStatement| statement.iter_roots().find(|root| signed.verify(root).is_ok());
        let root = find_signer(statement).or_else(|| {
            let replaced = self.list_replaced_statements().into_iter().map(|replaced| replaced.value);
            replaced.filter(|replaced| replaced.party == party).find_map(|replaced| find_signer(&replaced))
        });
        let root = root.ok_or(TrustError::BadSignature { context: T::CONTEXT })?;
        if !self.is_historical && statement.iter_valid_roots().all(|valid| valid != root) {
            return Err(TrustError::RetiredRoot { party, root });
        }
        Ok(&signed.value)
    }

    /// Returns the parameters with which the deployment was created.
    pub fn generation(&self) -> &Generation {
        &self.generation
    }

    /// Returns the digest that manifests and handshakes are bound to.
    pub fn deployment_id(&self) -> DeploymentId {
        self.deployment_id
    }

    /// Returns the profile of the holder's own client links, or without any the deployment's first.
    ///
    /// Publishers, stores and workers read from it only the values that never change.
    pub fn link_profile(&self) -> &LinkProfile {
        &self.link_profile
    }

    /// Returns a view for client links with `link_profile`, which must be verified.
    pub fn with_link_profile(&self, link_profile: &LinkProfile) -> Self {
        Self { link_profile: link_profile.clone(), ..self.clone() }
    }

    /// Returns the link profiles of the node's configuration.
    pub fn get_link_profiles(&self) -> Arc<LinkProfiles> {
        Arc::clone(&self.link_profiles.read().unwrap_or_else(PoisonError::into_inner))
    }

    /// Gives this value and its clones the `link_profiles` of the node's configuration, which must be verified.
    pub fn set_link_profiles(&self, link_profiles: LinkProfiles) {
        *self.link_profiles.write().unwrap_or_else(PoisonError::into_inner) = link_profiles.into();
    }

    /// Returns the profiles if they are valid and a root of the publisher that is not retired has signed them.
    pub fn verify_link_profiles<'a>(&self, signed: &'a Signed<LinkProfiles>) -> Result<&'a LinkProfiles, ConfigError> {
        let link_profiles = self.verify_root_signature(Party::Publisher, signed)?;
        link_profiles.validate(&self.generation).map(|()| link_profiles)
    }

    /// Returns the geometry of the first table.
    pub fn initial_geometry(&self) -> Geometry {
        self.initial_layout.geometry
    }

    /// Returns the dimensions of the table of `manifest`.
    pub fn get_layout(&self, manifest: &Manifest) -> TableLayout {
        manifest.extension.as_ref().map_or(self.initial_layout, |extension| extension.layout)
    }

    /// Checks that `manifest` belongs to this deployment, and has the roots of its stripes.
    pub(crate) fn check_manifest(&self, manifest: &Manifest) -> Result<(), TrustError> {
        self.check_deployment(manifest.deployment)?;
        let stripe_count = self.get_layout(manifest).stripe_count;
        let has_roots = Stripe::iter_all(stripe_count).all(|stripe| manifest.get_roots(stripe).is_some());
        if has_roots && [1, MAX_STRIPE_COUNT, BOTH_STRIPE_COUNTS].contains(&stripe_count) {
            return Ok(());
        }
        let reason = format!("its roots are not those of stripe_count {stripe_count}");
        Err(TrustError::UnsupportedLayout { number: manifest.number, reason })
    }

    /// Checks that the table of a peer's `manifest` is within the size limit of the node's own configuration.
    pub fn check_table_size(&self, manifest: &Manifest) -> Result<(), TrustError> {
        let (depth, max_depth) =
            (self.get_layout(manifest).geometry.depth(), self.get_link_profiles().newest.max_depth);
        let reason = || format!("its table has depth {depth}; the node's link profiles have max_depth {max_depth}");
        (depth <= max_depth)
            .then_some(())
            .ok_or_else(|| TrustError::UnsupportedLayout { number: manifest.number, reason: reason() })
    }

    /// Returns the Noise prologue, which confines a link to this deployment and to this layout of frames.
    ///
    /// Raise its version with any change of a frame, so that two releases fail at the handshake instead of misparsing.
    pub fn get_prologue(&self) -> Vec<u8> {
        [b"blindlist link v3".as_slice(), &self.deployment_id.0].concat()
    }

    /// Returns the delegation if its party's root signed it, it is not revoked and it is valid at `unix_seconds`.
    pub fn verify_delegation<'a>(
        &self,
        signed: &'a Signed<Delegation>,
        unix_seconds: u64,
    ) -> Result<&'a Delegation, TrustError> {
        let Delegation { node, verifying_key, .. } = signed.value;
        let delegation = self.verify_root_signature(node.party, signed)?;
        let statement = self.find_statement(node.party).filter(|_| !self.is_historical);
        if statement.is_some_and(|statement| statement.signed.value.is_revoked(delegation)) {
            return Err(TrustError::RevokedKey { node, verifying_key });
        }
        if (node.party == Party::Publisher) != (node.role == Role::Publisher) {
            return Err(TrustError::WrongSigner { expected: node.role, actual: node });
        }
        if unix_seconds > delegation.not_after {
            let subject = format!("the delegation of {node}");
            return Err(TrustError::Expired { subject, not_after: delegation.not_after, unix_seconds });
        }
        Ok(delegation)
    }

    /// Returns the directory if the root of `operator` signed it for this deployment and it has not expired.
    pub fn verify_directory<'a>(
        &self,
        operator: Operator,
        signed: &'a Signed<Directory>,
        unix_seconds: u64,
    ) -> Result<&'a Directory, TrustError> {
        let directory = self.verify_root_signature(operator.into(), signed)?;
        self.check_deployment(directory.deployment)?;
        if unix_seconds > directory.not_after {
            let subject = format!("the directory of operator {operator}");
            return Err(TrustError::Expired { subject, not_after: directory.not_after, unix_seconds });
        }
        let expected = self.link_profile.frontends_per_client;
        if directory.groups.is_empty() || directory.groups.iter().any(|group| group.frontends.len() != expected.into())
        {
            return Err(TrustError::BadDirectory { operator, expected });
        }
        Ok(directory)
    }

    pub(crate) fn check_deployment(&self, actual: Digest) -> Result<(), TrustError> {
        let expected = self.deployment_id;
        if actual == expected { Ok(()) } else { Err(TrustError::WrongDeployment { expected, actual }) }
    }
}

impl Authorizer for Trust {
    fn authorize_peer(&self, now: Now, public_key: &[u8; 32], credential: &[u8]) -> Option<PeerId> {
        let signed = decode(credential).ok()?;
        let delegation = self.verify_delegation(&signed, now.unix_seconds).ok()?;
        (delegation.link_key.0 == *public_key).then(|| delegation.node.into())
    }

    fn get_expiry(&self, credential: &[u8]) -> u64 {
        decode::<Signed<Delegation>>(credential).map_or(0, |signed| signed.value.not_after)
    }

    fn get_notice(&self, peer: PeerId) -> Vec<u8> {
        let signed = Party::from_peer_id(peer).and_then(|party| self.get_key_statement(party));
        signed.map(|signed| encode(&signed)).unwrap_or_default()
    }

    fn handle_notice(&self, notice: &[u8]) {
        if let Ok(signed) = decode(notice) {
            // Anyone can send a notice, so an invalid one is not worth a report.
            let _ = self.add_key_statement(&signed);
        }
    }

    fn get_revision(&self, peer: PeerId) -> u64 {
        Party::from_peer_id(peer).map_or(0, |party| self.get_key_serial(party).into())
    }
}
