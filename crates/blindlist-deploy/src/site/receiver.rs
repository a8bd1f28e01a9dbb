//! A host's side of the requests of [`super::remote`].

use std::fs;
use std::io::{self, BufRead, Read};
use std::net::Ipv4Addr;
use std::path::{Component, Path};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_api::local_socket::read_message;
use blindlist_api::management::fetch_status;
use blindlist_protocol::{Delegation, KeyStatement, NodeId, Signed};
use blindlist_runtime::FileDisk;
use blindlist_server::read_stored_statements;
use serde_json::{Value, json};

use super::remote::{HostRequest, HostUpdate, NodeKeyState};
use super::{DeploymentDirectory, KeyMode, SiteFile};
use crate::config::{NodeFile, create_invalid_file_error, read_toml};
use crate::durable_file::{PUBLIC_MODE, SECRET_MODE, update_file};
use crate::map_in_parallel;

/// Executes the request in `input` on the sites under `root`, and returns the response.
pub fn receive_request(root: &Path, mut input: impl BufRead, unix_seconds: u64) -> Result<Value, ApiError> {
    let request = read_message(&mut input).and_then(|request| request.ok_or(io::ErrorKind::UnexpectedEof.into()));
    let create_error = |error| ApiError::InvalidRequest(format!("the input is not a request of `init push`: {error}"));
    Ok(match request.map_err(create_error)? {
        HostRequest::Update(update) => json!(apply_update(root, &update, input, unix_seconds)?),
        HostRequest::GetHistories { site_name, nodes } => {
            check_relative_path(&site_name)?;
            json!(DeploymentDirectory::new(&root.join(site_name)).read_stored_histories(&nodes)?)
        }
        HostRequest::GetReports(ports) => {
            json!(map_in_parallel(ports, |port| fetch_status::<Value>((Ipv4Addr::LOCALHOST, port).into()).ok()))
        }
    })
}

fn check_relative_path(path: &Path) -> Result<(), ApiError> {
    match path.components().all(|component| matches!(component, Component::Normal(_))) {
        true => Ok(()),
        false => Err(ApiError::InvalidRequest(format!("{} is outside the site directory", path.display()))),
    }
}

fn apply_update(
    root: &Path,
    update: &HostUpdate,
    seed: impl Read,
    unix_seconds: u64,
) -> Result<Vec<NodeKeyState>, ApiError> {
    update.files.keys().chain([&update.site_name]).try_for_each(|path| check_relative_path(path))?;
    // Concurrent pushes would share their temporary files, and pass the checks against the same previous site.
    let lock = fs::create_dir_all(root)
        .and_then(|()| fs::File::open(root))
        .and_then(|directory| directory.lock().map(|()| directory))
        .map_err(wrap_file_error("lock", root))?;
    let site = DeploymentDirectory::new(&root.join(&update.site_name));
    site.check_identity(update)?;
    site.check_pushed_statement(update)?;
    for (path, text) in &update.files {
        let path = site.directory.join(path);
        let mode = if path == site.get_ticket_key_file() { SECRET_MODE } else { PUBLIC_MODE };
        update_file(&path, text.as_bytes(), mode).map_err(wrap_file_error("write", &path))?;
    }
    let states = update.nodes.iter().map(|&node| site.update_keys(node, update.key_mode, unix_seconds));
    let mut states = states.collect::<Result<Vec<_>, _>>()?;
    // The transfer of `seed` may stall, and the lock of each data directory covers it.
    drop(lock);
    if let Some(size_and_version) = update.seed {
        let outcomes = site.store_seed_file(update, seed, size_and_version)?;
        states.iter_mut().zip(outcomes).for_each(|(state, outcome)| state.seed_outcome = outcome);
    }
    Ok(states)
}

impl DeploymentDirectory {
    /// Refuses the files of another party, which a mistaken host name would send, and those of another deployment.
    fn check_identity(&self, update: &HostUpdate) -> Result<(), ApiError> {
        let read_tables = |path: &str| {
            let texts =
                [fs::read_to_string(self.directory.join(path)).ok(), update.files.get(Path::new(path)).cloned()];
            texts.map(|text| text?.parse::<toml::Table>().ok())
        };
        let directory = self.directory.display();
        if let [Some(present), Some(received)] = read_tables("site.toml").map(|table| table?.remove("party"))
            && present != received
        {
            return Err(ApiError::InvalidRequest(format!(
                "{directory} is a site of party {present}; the request is from party {received}"
            )));
        }
        match read_tables("public/trust.toml") {
            [present @ Some(_), received] if present != received => Err(ApiError::InvalidRequest(format!(
                "{directory} belongs to a deployment whose trust.toml the pushed site does not have; a further \
                 deployment on this host needs its own number, from `plan --generation`"
            ))),
            _ => Ok(()),
        }
    }

    /// Refuses a site that would undo a revocation of its party.
    fn check_pushed_statement(&self, update: &HostUpdate) -> Result<(), ApiError> {
        let Ok(SiteFile { party, .. }) = read_toml(&self.get_site_file()) else { return Ok(()) };
        // A push repairs a missing or damaged file.
        let Ok(present) = self.read_key_statement(party) else { return Ok(()) };
        let path = Self::new("".as_ref()).get_key_statement_file(party);
        let received = match update.files.get(&path).map(|text| toml::from_str::<Signed<KeyStatement>>(text)) {
            Some(signed) => signed.map_err(|error| create_invalid_file_error(&path, error))?.get_unverified().clone(),
            None => KeyStatement::new(party, present.first_root),
        };
        self.check_key_statement(&received, &update.nodes)
    }

    /// On a host, fails unless `received` extends the party's statement in the site and in the data of `nodes`.
    fn check_key_statement(&self, received: &KeyStatement, nodes: &[NodeId]) -> Result<(), ApiError> {
        let open_disk = |&node: &NodeId| {
            FileDisk::open_unlocked(NodeFile::read(&self.get_config_path(node)).ok()?.data_directory).ok()
        };
        let stored = Vec::from_iter(nodes.iter().filter_map(open_disk).flat_map(|disk| read_stored_statements(&disk)));
        let stored = stored.iter().filter_map(|signed| signed.verify_chain(&received.first_root).ok());
        // A stored statement with other rotations may be that of a root's thief, which only a pushed one can replace.
        let stored = stored.filter(|statement| statement.rotations == received.rotations);
        match stored.chain([&self.read_key_statement(received.party)?]).find(|present| !received.extends(present)) {
            Some(present) => Err(ApiError::InvalidRequest(format!(
                "the pushed key statement lacks changes of the host's, which has serial {}; run `init sign`, which \
                 adds those that the root key has signed; if that is from a backup too, copy the host's statement \
                 into the site and repeat each revocation; see \"Restore a site\" in docs/keys.md",
                present.get_serial()
            ))),
            None => Ok(()),
        }
    }

    fn update_keys(&self, node: NodeId, mode: KeyMode, unix_seconds: u64) -> Result<NodeKeyState, ApiError> {
        let key = self.request_delegation(node, mode)?;
        let path = self.get_delegation_file(node);
        let signed = (self.has_trust_file() && path.exists()).then(|| read_toml::<Signed<Delegation>>(&path));
        let signed = signed.transpose()?;
        if let Some(signed) = &signed
            && self.delegates_earlier_keys(node, signed, unix_seconds)?
        {
            self.install_delegation(node, unix_seconds)?;
        }
        let is_delegated = signed.is_some_and(|signed| signed.get_unverified().verifying_key == key);
        let delegation = is_delegated.then(|| self.install_delegation(node, unix_seconds)).transpose()?;
        let not_after = delegation.map(|delegation| delegation.not_after).filter(|_| mode == KeyMode::Keep);
        if is_delegated {
            // The keys are no longer pending, and a rotation replaces the installed ones.
            self.request_delegation(node, mode)?;
        }
        Ok(NodeKeyState { request: read_toml(&self.get_request_file(node))?, not_after, seed_outcome: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_pushes_to_one_directory_leave_a_whole_file() {
        let root = tempfile::tempdir().unwrap();
        let texts = Vec::from_iter((0..16).map(|index| index.to_string().repeat(100_000)));
        let results = map_in_parallel(texts.clone(), |text| {
            let update = HostUpdate {
                site_name: "g1".into(),
                files: [("file".into(), text)].into(),
                nodes: Vec::new(),
                key_mode: KeyMode::Keep,
                seed: None,
                ignores_restore: true,
                seed_history_serial: 0,
            };
            apply_update(root.path(), &update, io::empty(), 0).map(drop)
        });
        results.into_iter().for_each(Result::unwrap);
        assert!(texts.contains(&fs::read_to_string(root.path().join("g1/file")).unwrap()));
    }
}
