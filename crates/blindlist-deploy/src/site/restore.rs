//! A site's part in a restore: its request, its root's signature, and the certificate of all three parties.

use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_protocol::{HistoryCertificate, Manifest, NodeId, Party, RestoreDeclaration, Role, Signed};
use serde::{Deserialize, Serialize};

use super::remote::HostRequest;
use super::{DeploymentDirectory, RootKey, SitePlan, get_site_name};
use crate::config::{NodeFile, read_toml, replace_toml};
use crate::restore::check_later_versions;
use crate::{StoredHistory, create_restore_declaration, map_in_parallel};

/// The contents of `restore-request.toml`.
#[derive(Serialize, Deserialize)]
pub struct RestoreRequest {
    /// Whether all three roots have signed `declaration`, and the party's nodes are in its history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_started: bool,
    /// The restore.
    #[serde(flatten)]
    pub declaration: RestoreDeclaration,
}

/// Returns whether `node` shows that the restore of `declaration` has started, so that a repetition continues it.
///
/// A publisher shows it by a version of the new history. That needs stores of both operators, so they continue too.
fn has_started(declaration: &RestoreDeclaration, &(node, history): &(NodeId, Option<StoredHistory>)) -> bool {
    history.is_some_and(|history| {
        history.serial == declaration.serial && (node.role == Role::Store || history.exceeds(declaration.base))
    })
}

/// Fails if one of `nodes` has versions of a history that is newer than that of `base`, and not below `min_serial`.
///
/// `--discard-later-versions` may have been passed before that history existed. Only a higher serial refers to it.
fn check_newer_histories(
    base: &Manifest,
    min_serial: u16,
    nodes: &[(NodeId, Option<StoredHistory>)],
) -> Result<(), ApiError> {
    let histories = nodes.iter().filter_map(|&(node, history)| Some((node, history?)));
    let newest = histories
        .filter(|(_, history)| u32::from(history.serial) > base.get_history_serial())
        .filter(|(_, history)| history.serial >= min_serial && history.exceeds(base.compute_id()))
        .max_by_key(|(_, history)| history.serial);
    newest.map_or(Ok(()), |(node, StoredHistory { serial, .. })| {
        Err(ApiError::InvalidRequest(format!(
            "{node} has versions of history {serial}, which is newer than the backup; to keep them, start the nodes or \
             restore a new export; to abandon them, all parties pass --discard-later-versions --serial {}",
            serial.saturating_add(1)
        )))
    })
}

impl SitePlan {
    /// Fails if the restore of `declaration` would now abandon a version of the party's stores or publishers.
    pub fn check_restore(&self, declaration: &RestoreDeclaration) -> Result<(), ApiError> {
        let mut nodes = self.fetch_histories();
        nodes.retain(|(_, history)| history.is_none_or(|history| history.serial < declaration.serial));
        check_later_versions(declaration.base, &nodes)
    }

    /// Returns the history of each store or publisher, or `None` if its host does not answer.
    fn fetch_histories(&self) -> Vec<(NodeId, Option<StoredHistory>)> {
        let query_host = |(host, nodes): (&str, Vec<NodeId>)| {
            let request =
                HostRequest::GetHistories { site_name: get_site_name(&self.spec).into(), nodes: nodes.clone() };
            let histories = self.query_host(host, &request, nodes.len());
            nodes.iter().copied().zip(histories.unwrap_or_else(|| vec![None; nodes.len()])).collect::<Vec<_>>()
        };
        let hosts = self.group_by_host(|node| matches!(node.role, Role::Store | Role::Publisher));
        map_in_parallel(hosts, query_host).concat()
    }
}

impl DeploymentDirectory {
    /// Asks the party's stores or publishers what they hold, and writes the request to restore `base`.
    ///
    /// The serial is at least `min_serial`. It is that of a started restore of `base`, or else the lowest unused one.
    pub fn request_restore(
        &self,
        plan: &SitePlan,
        base: &Manifest,
        min_serial: u16,
        discards_later_versions: bool,
    ) -> Result<RestoreRequest, ApiError> {
        let nodes = plan.fetch_histories();
        // The signatures differ while the parties declare a new restore.
        let certificate = self.read_history_certificate(|signed| signed.base == base.compute_id()).ok().flatten();
        let started = (certificate.map(|certificate| certificate.declaration))
            .filter(|signed| signed.serial >= min_serial && nodes.iter().any(|node| has_started(signed, node)));
        let declaration = match started {
            Some(declaration) => declaration,
            None => self.create_next_declaration(plan.file.party, base, min_serial, &nodes, discards_later_versions)?,
        };
        let request = RestoreRequest { is_started: started.is_some(), declaration };
        replace_toml(&self.get_file("restore-request"), &request).map(|()| request)
    }

    fn create_next_declaration(
        &self,
        party: Party,
        base: &Manifest,
        min_serial: u16,
        nodes: &[(NodeId, Option<StoredHistory>)],
        discards_later_versions: bool,
    ) -> Result<RestoreDeclaration, ApiError> {
        check_newer_histories(base, min_serial, nodes)?;
        let trust = self.read_trust()?.1;
        let signed_serial = self.read_signed_restore(party)?.map_or(0, |signed| signed.get_unverified().serial);
        let base_serial = u16::try_from(base.get_history_serial()).unwrap_or(u16::MAX);
        let last_serial = signed_serial.max(base_serial).max(min_serial.saturating_sub(1));
        let declaration =
            create_restore_declaration(&trust, base.compute_id(), last_serial, nodes, discards_later_versions)?;
        declaration.validate(&trust).map_err(|error| ApiError::InvalidRequest(error.to_string()))?;
        Ok(declaration)
    }

    /// Signs the request as `party`, and returns it with the file that the other parties need.
    ///
    /// A started restore keeps its signature.
    pub fn sign_restore(&self, key: &RootKey, party: Party) -> Result<(RestoreDeclaration, PathBuf), ApiError> {
        let RestoreRequest { is_started, declaration } = read_toml(&self.get_file("restore-request"))?;
        let path = self.get_restore_file(party);
        key.get_secret(self, party)?;
        if !is_started {
            replace_toml(&path, &key.sign_restore(declaration)?)?;
        }
        Ok((declaration, path))
    }

    /// Returns the certificate of the restore whose base satisfies `is_base`, or `None` if no party has signed one.
    pub fn read_history_certificate(
        &self,
        is_base: impl Fn(&RestoreDeclaration) -> bool,
    ) -> Result<Option<HistoryCertificate>, ApiError> {
        let [a, b, publisher] = Party::ALL.map(|party| self.read_signed_restore(party));
        let signed = [a?, b?, publisher?];
        if !signed.iter().flatten().any(|signed| is_base(signed.get_unverified())) {
            return Ok(None);
        }
        let describe = |(party, signed): (Party, &Option<Signed<RestoreDeclaration>>)| match signed {
            None => format!("{party}-restore.toml is missing"),
            Some(signed) => {
                let RestoreDeclaration { serial, base, .. } = signed.get_unverified();
                format!("{party}-restore.toml has serial {serial} and version {} ({})", base.number, base.digest)
            }
        };
        let descriptions = Vec::from_iter(Party::ALL.into_iter().zip(&signed).map(describe)).join(", ");
        let complete = if let [Some(a), Some(b), Some(publisher)] = signed { Some([a, b, publisher]) } else { None };
        let certificate = complete.and_then(HistoryCertificate::new).ok_or_else(|| {
            ApiError::InvalidRequest(format!("all three parties must sign the same restore: {descriptions}"))
        })?;
        (certificate.verify(&self.read_trust()?.1.to_historical()))
            .map_err(|error| ApiError::InvalidRequest(format!("the files PARTY-restore.toml are invalid: {error}")))?;
        Ok(Some(certificate))
    }

    /// On a host, returns the history in the data directory of each of `nodes`.
    pub(super) fn read_stored_histories(&self, nodes: &[NodeId]) -> Result<Vec<StoredHistory>, ApiError> {
        let trust = self.read_trust()?.1;
        let read_history =
            |&node| StoredHistory::read(&NodeFile::read(&self.get_config_path(node))?.data_directory, &trust);
        nodes.iter().map(read_history).collect()
    }

    fn read_signed_restore(&self, party: Party) -> Result<Option<Signed<RestoreDeclaration>>, ApiError> {
        let path = self.get_restore_file(party);
        path.exists().then(|| read_toml(&path)).transpose()
    }

    fn get_restore_file(&self, party: Party) -> PathBuf {
        self.get_public_file(&format!("{party}-restore"))
    }
}
