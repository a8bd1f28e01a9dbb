//! A host's side of the requests of [`super::remote`].

use std::fs::{self, File};
use std::io::{self, BufRead, Read};
use std::net::Ipv4Addr;
use std::path::{Component, Path};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_api::local_socket::read_message;
use blindlist_api::management::fetch_status;
use blindlist_protocol::{Delegation, NodeId, Signed};
use blindlist_server::SEED_FILE_NAME;
use serde_json::{Value, json};

use super::remote::{HostRequest, HostUpdate, NodeKeyState};
use super::{KeyMode, Site};
use crate::config::{NodeFile, read_toml};
use crate::durable_file::{PUBLIC_MODE, SECRET_MODE, link_file, replace_file_with, update_file};
use crate::map_in_parallel;

/// Executes the request in `input` on the sites under `root`, and returns the response.
pub fn receive_request(root: &Path, mut input: impl BufRead, unix_seconds: u64) -> Result<Value, ApiError> {
    let request = read_message(&mut input).and_then(|request| request.ok_or(io::ErrorKind::UnexpectedEof.into()));
    let create_error = |error| ApiError::InvalidRequest(format!("the input is not a request of `init push`: {error}"));
    Ok(match request.map_err(create_error)? {
        HostRequest::Update(update) => json!(apply_update(root, &update, input, unix_seconds)?),
        HostRequest::GetReports(ports) => {
            json!(map_in_parallel(ports, |port| fetch_status::<Value>((Ipv4Addr::LOCALHOST, port).into()).ok()))
        }
    })
}

fn apply_update(
    root: &Path,
    update: &HostUpdate,
    seed: impl Read,
    unix_seconds: u64,
) -> Result<Vec<NodeKeyState>, ApiError> {
    let mut paths = update.files.keys().chain([&update.site_name]);
    if let Some(path) = paths.find(|path| !path.components().all(|component| matches!(component, Component::Normal(_))))
    {
        return Err(ApiError::InvalidRequest(format!("{} is outside the site directory", path.display())));
    }
    let site = Site::new(&root.join(&update.site_name));
    site.check_identity(update)?;
    for (path, text) in &update.files {
        let path = site.directory.join(path);
        let mode = if path == site.get_ticket_key_file() { SECRET_MODE } else { PUBLIC_MODE };
        update_file(&path, text.as_bytes(), mode).map_err(wrap_file_error("write", &path))?;
    }
    let states = update.nodes.iter().map(|&node| site.update_keys(node, update.key_mode, unix_seconds));
    let states = states.collect::<Result<_, _>>()?;
    if let Some(size) = update.seed_size {
        site.store_seed_file(&update.nodes, seed, size)?;
    }
    Ok(states)
}

impl Site {
    /// Refuses the files of another party, which a mistaken host name would send.
    fn check_identity(&self, update: &HostUpdate) -> Result<(), ApiError> {
        let parse_party = |text: &str| text.parse::<toml::Table>().ok()?.remove("party");
        let present = fs::read_to_string(self.get_site_file()).ok().and_then(|text| parse_party(&text));
        match present.zip(update.files.get(Path::new("site.toml")).and_then(|text| parse_party(text))) {
            Some((present, received)) if present != received => Err(ApiError::InvalidRequest(format!(
                "{} is a site of party {present}; the request is from party {received}",
                self.directory.display()
            ))),
            _ => Ok(()),
        }
    }

    fn update_keys(&self, node: NodeId, mode: KeyMode, unix_seconds: u64) -> Result<NodeKeyState, ApiError> {
        let key = self.request_delegation(node, mode)?;
        let path = self.get_delegation_file(node);
        let is_delegated = self.has_trust_file()
            && path.exists()
            && read_toml::<Signed<Delegation>>(&path)?.get_unverified().verifying_key == key;
        let delegation = is_delegated.then(|| self.install_delegation(node, unix_seconds)).transpose()?;
        let not_after = delegation.map(|delegation| delegation.not_after);
        Ok(NodeKeyState { request: read_toml(&self.get_request_file(node))?, not_after })
    }

    /// Gives the seed file to each of `nodes` that imports one and has no data.
    fn store_seed_file(&self, nodes: &[NodeId], mut seed: impl Read, size: u64) -> Result<(), ApiError> {
        let mut previous_path = None;
        for &node in nodes {
            let loaded = NodeFile::load(&self.get_config_path(node))?;
            let path = loaded.file.data_directory.join(SEED_FILE_NAME);
            let mut entries = fs::read_dir(&loaded.file.data_directory).into_iter().flatten().flatten();
            if !loaded.imports_seed_file() || entries.any(|entry| entry.path().with_extension("") != path) {
                continue;
            }
            let result = match previous_path.replace(path.clone()) {
                Some(source) => link_file(&source, &path),
                None => replace_file_with(&path, |path| match io::copy(&mut seed, &mut File::create(path)?)? {
                    actual if actual == size => Ok(()),
                    actual => Err(io::Error::other(format!("received {actual} of {size} bytes"))),
                }),
            };
            result.map_err(wrap_file_error("write", &path))?;
        }
        Ok(())
    }
}
