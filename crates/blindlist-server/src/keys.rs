//! A node's own delegation, and the key statements that it stores and exchanges with its peers.

mod relayed_profiles;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{FrameWriter, Object};
use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::messages::client::{Admission, KeyAnnouncement, compute_tag};
use blindlist_protocol::messages::keys::KeyFragmentHeader;
use blindlist_protocol::{
    ConfigError, Delegation, Digest, KeyStatement, NodeConfig, NodeSecret, Party, Role, Signed, Trust, decode, encode,
};
use blindlist_runtime::{Disk, Executor, Now, Task, Time};
use zerocopy::{FromBytes, IntoBytes};

use self::relayed_profiles::RelayedProfiles;
use crate::Resources;
use crate::peer_errors::MalformedFrame;

/// The file with the encoded statements, the current before the replaced ones. Their signatures detect any damage.
pub(crate) const FILE_NAME: &str = "key-statements";
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The state of a node's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyStatus {
    /// The last Unix second at which the delegation in use is valid.
    pub delegation_not_after: u64,
    /// Whether that delegation's key is revoked, or its root retired.
    pub is_revoked: bool,
    /// The serial of each party's key statement, or 0. Indexed by party.
    pub statement_serials: [u16; 3],
}

/// The parts of one peer's statements.
#[derive(Default)]
struct Assembly {
    digest: [u8; 8],
    /// It is empty once the statements have been checked.
    parts: Vec<Option<Vec<u8>>>,
    /// The signature of the link profiles that has arrived since the last tick.
    profile_signature: Option<[u8; 64]>,
}

pub(crate) struct NodeKeys {
    trust: Arc<Trust>,
    delegation: Signed<Delegation>,
    disk: Arc<dyn Disk>,
    disk_executor: Arc<dyn Executor>,
    write: Option<Task<io::Result<()>>>,
    /// It is `Time::MAX` while the file is current.
    write_time: Time,
    /// It is false until a store or publisher has verified that the versions in its directory are its own.
    pub may_write: bool,
    /// Whether a publisher keeps its party's statement to itself. That may revoke the key of every served
    /// version, which would then expire before this publisher can sign another.
    is_withholding: bool,
    profiles: RelayedProfiles,
    /// By peer index.
    assemblies: BTreeMap<usize, Assembly>,
    /// The following fields derive from the statements with these serials.
    serials: [u16; 3],
    objects: BTreeMap<ObjectName, Object>,
    /// The frame bodies of the cycle.
    fragments: Vec<Vec<u8>>,
}

impl NodeKeys {
    /// Checks `config` and `secret` against the statements of `config` and of the data directory.
    pub fn open(
        config: &NodeConfig,
        role: Role,
        secret: &NodeSecret,
        resources: &Resources,
        now: Now,
    ) -> Result<Self, ConfigError> {
        let (trust, stored) = (config.create_trust()?, Trust::new(&config.trust)?);
        check_stored_roots(&*resources.disk, config, &trust)?;
        load_key_statements(&*resources.disk, &stored);
        for signed in stored.list_key_statements() {
            let statement = signed.get_unverified();
            // A restart replaces the stored successor that a root's thief has signed, but it undoes no revocation.
            if trust.add_key_statement(&signed).is_err()
                && (trust.get_key_statement(statement.party))
                    .is_some_and(|configured| configured.get_unverified().rotations == statement.rotations)
            {
                tracing::error!("ignored the key statement of party {}: it lacks stored revocations", statement.party);
                trust.copy_key_statement(statement.party, &stored);
            }
        }
        load_key_statements(&*resources.disk, &trust);
        config.validate(&trust, role, secret, now.unix_seconds)?;
        let mut keys = Self {
            trust: Arc::new(trust),
            delegation: secret.delegation.clone(),
            disk: Arc::clone(&resources.disk),
            disk_executor: Arc::clone(&resources.disk_executor),
            write: None,
            write_time: Time::MAX,
            may_write: !matches!(role, Role::Store | Role::Publisher),
            is_withholding: role == Role::Publisher,
            profiles: RelayedProfiles::default(),
            assemblies: BTreeMap::new(),
            serials: [0; 3],
            objects: BTreeMap::new(),
            fragments: Vec::new(),
        };
        keys.profiles.set_configured(config.link_profiles.as_ref(), &keys.trust);
        keys.begin_tick(now.time);
        Ok(keys)
    }

    pub fn trust(&self) -> &Arc<Trust> {
        &self.trust
    }

    /// Checks `config` and `secret`. It adopts the statements even if it fails, since they may revoke `secret`.
    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<(), ConfigError> {
        let keeps_key =
            secret.delegation.get_unverified().verifying_key == self.delegation.get_unverified().verifying_key;
        for statement in &config.key_statements {
            let party = statement.get_unverified().party;
            match self.trust.add_key_statement(statement) {
                // A revocation for the sake of this node's new key can wait, unlike that of a stolen one.
                Ok(true) if party == Party::Publisher && keeps_key => self.release_statements(),
                Ok(_) => {}
                // Another party's conflicting statements must not block this party's renewals.
                Err(error) => tracing::error!("ignored the key statement of party {party}: {error}"),
            }
        }
        config.validate(&self.trust, self.delegation.get_unverified().node.role, secret, now.unix_seconds)?;
        self.trust.set_link_profiles(config.verify_link_profiles(&self.trust)?);
        self.delegation = secret.delegation.clone();
        self.profiles.set_configured(config.link_profiles.as_ref(), &self.trust);
        self.encode_statements();
        Ok(())
    }

    /// Lets a publisher send its party's statement, once some publisher leads or a reload has brought a new revocation.
    pub fn release_statements(&mut self) {
        if std::mem::take(&mut self.is_withholding) {
            self.encode_statements();
        }
    }

    pub fn get_status(&self) -> KeyStatus {
        KeyStatus {
            delegation_not_after: self.delegation.get_unverified().not_after,
            is_revoked: self.trust.is_revoked(&self.delegation),
            statement_serials: self.serials,
        }
    }

    /// Stores a part of the statements of the peer `peer_index`.
    pub fn handle_fragment(&mut self, peer_index: usize, body: &[u8]) -> Result<(), MalformedFrame> {
        let (header, part) = KeyFragmentHeader::ref_from_prefix(body).or(Err(MalformedFrame))?;
        if part.len() > KeyFragmentHeader::PART_SIZE || usize::from(header.count) > KeyFragmentHeader::MAX_COUNT {
            return Err(MalformedFrame);
        }
        let assembly = self.assemblies.entry(peer_index).or_default();
        if assembly.digest != header.digest {
            (assembly.digest, assembly.parts) = (header.digest, vec![None; header.count.into()]);
        }
        if header.index == KeyFragmentHeader::PROFILE_SIGNATURE_INDEX {
            assembly.profile_signature = Some(part.try_into().or(Err(MalformedFrame))?);
        }
        if let Some(entry) = assembly.parts.get_mut(usize::from(header.index)) {
            entry.get_or_insert_with(|| part.to_vec());
        }
        Ok(())
    }

    /// Adopts the statements that have arrived, and saves them. Call it once in each tick.
    ///
    /// Only this function checks signatures, so that a peer cannot cause more than one check of its statements per tick.
    pub fn begin_tick(&mut self, now: Time) {
        for Assembly { parts, .. } in self.assemblies.values_mut() {
            if !parts.is_empty() && parts.iter().all(Option::is_some) {
                add_statements(&self.trust, &Vec::from_iter(parts.drain(..).flatten().flatten()));
            }
        }
        let serials = Party::ALL.map(|party| self.trust.get_key_serial(party));
        if std::mem::replace(&mut self.serials, serials) != serials {
            tracing::info!("the serials of the key statements of a, b and the publisher are {serials:?}");
            self.profiles.check_signer(&self.trust);
            self.encode_statements();
            self.write_time = now;
        }
        let mut signatures = self.assemblies.values_mut().filter_map(|assembly| assembly.profile_signature.take());
        if signatures.any(|signature| self.profiles.add_signature(signature, &self.trust)) {
            self.encode_statements();
        }
        self.save_statements(now);
    }

    /// Appends the part for a link's own `tick`, unless a handshake message has taken its room.
    pub fn write_fragment(&self, writer: &mut FrameWriter<'_>, tick: u64) {
        if let Some(index) = (tick as usize).checked_rem(self.fragments.len()) {
            writer.push_bytes(KeyFragmentHeader::KIND, &self.fragments[index]);
        }
    }

    /// Returns what a frontend tells a client with `admission`, unless no party has a statement.
    pub fn create_announcement(&self, admission: &Admission) -> Option<KeyAnnouncement> {
        let operator = self.delegation.get_unverified().node.party.operator().filter(|_| self.serials != [0; 3])?;
        let peer_digest = self.trust.get_key_digest(operator.other().into());
        Some(KeyAnnouncement { serials: self.serials, peer_tag: compute_tag(&admission.get_tag_key(), peer_digest) })
    }

    pub fn find_object(&self, name: ObjectName) -> Option<&Object> {
        self.objects.get(&name)
    }

    fn encode_statements(&mut self) {
        let mut statements = self.trust.list_key_statements();
        self.objects = BTreeMap::from_iter(statements.iter().map(|signed| {
            let statement = signed.get_unverified();
            (ObjectName::KeyStatement(statement.party, statement.get_serial()), Object::new(Arc::new(encode(signed))))
        }));
        let profiles = self.profiles.get_renewed();
        self.objects.extend(profiles.map(|signed| {
            (ObjectName::LinkProfiles(signed.get_unverified().serial), Object::new(Arc::new(encode(signed))))
        }));
        statements.retain(|signed| !self.is_withholding || signed.get_unverified().party != Party::Publisher);
        let bytes = if statements.is_empty() { Vec::new() } else { encode(&statements) };
        let (hash, parts) = (Digest::compute(&bytes), bytes.chunks(KeyFragmentHeader::PART_SIZE));
        let (digest, count) = (std::array::from_fn(|index| hash.0[index]), parts.len() as u8);
        let create_body = |(index, part)| [KeyFragmentHeader { digest, index, count }.as_bytes(), part].concat();
        let signature = profiles.map(Signed::get_signature);
        let signature_part = signature.as_ref().map(|bytes| (KeyFragmentHeader::PROFILE_SIGNATURE_INDEX, &bytes[..]));
        self.fragments = (0..).zip(parts).chain(signature_part).map(create_body).collect();
    }

    fn save_statements(&mut self, now: Time) {
        if let Some(Err(error)) = Task::take_finished(&mut self.write) {
            tracing::warn!("cannot write the file {FILE_NAME}: {error}");
            self.write_time = now + WRITE_RETRY_INTERVAL;
        }
        if self.may_write && self.write.is_none() && now >= self.write_time {
            let statements = [self.trust.list_key_statements(), self.trust.list_replaced_statements()].concat();
            let (disk, bytes) = (Arc::clone(&self.disk), encode(&statements));
            self.write = Some(Task::spawn(&*self.disk_executor, move || disk.save_file(FILE_NAME, &[&bytes])));
            self.write_time = Time::MAX;
        }
    }
}

/// Fails if `disk` has an undamaged statement that shares no root with its party in `config` and `trust`.
fn check_stored_roots(disk: &dyn Disk, config: &NodeConfig, trust: &Trust) -> Result<(), ConfigError> {
    for signed in read_stored_statements(disk) {
        let KeyStatement { party, first_root, .. } = *signed.get_unverified();
        let is_related = signed.get_unverified().iter_roots().any(|root| root == *config.trust.roots.get_key(party))
            || trust.get_key_statement(party).is_some_and(|own| own.get_unverified().first_root == first_root);
        if !is_related && signed.verify_chain(&first_root).is_ok() {
            let message = format!("the file {FILE_NAME} in data_directory belongs to other root keys of party {party}");
            return Err(ConfigError::Invalid(message));
        }
    }
    Ok(())
}

/// Adds the statements in a node's data directory to `trust`, which then knows the roots of the versions beside them.
pub fn load_key_statements(disk: &dyn Disk, trust: &Trust) {
    for statement in read_stored_statements(disk) {
        let result = trust.add_key_statement(&statement).map(drop);
        if let Err(error) = result.or_else(|_| trust.add_replaced_statement(&statement)) {
            tracing::debug!("ignored a stored key statement: {error}");
        }
    }
}

/// Returns the statements in a node's data directory, without verifying them.
pub fn read_stored_statements(disk: &dyn Disk) -> Vec<Signed<KeyStatement>> {
    decode(&disk.read_file(FILE_NAME).unwrap_or_default()).unwrap_or_default()
}

/// Adds those of the encoded statements that are valid and extend the present ones.
fn add_statements(trust: &Trust, bytes: &[u8]) {
    for statement in decode::<Vec<Signed<KeyStatement>>>(bytes).unwrap_or_default().iter().take(Party::ALL.len()) {
        if let Err(error) = trust.add_key_statement(statement) {
            tracing::debug!("ignored a key statement: {error}");
        }
    }
}
