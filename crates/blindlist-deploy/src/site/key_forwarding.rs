//! Keeps a party's key statement equal in all its generations, each of which accepts the keys of the others.
//!
//! The sites of one party are the subdirectories of one directory, on the administration machine as on the hosts.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use blindlist_api::ApiError;
use blindlist_api::error::wrap_file_error;
use blindlist_protocol::{KeyStatement, NodeId, Party, Role, Signable, Signed};
use blindlist_runtime::{FileDisk, read_clock};
use blindlist_server::read_stored_statements;

use super::remote::{HostRequest, HostUpdate, NodeKeyState};
use super::{KeyMode, Site, SiteFile, SitePlan, get_site_name};
use crate::config::{NodeFile, get_reload_request_file, read_text, read_toml, replace_toml};
use crate::map_in_parallel;

/// How long a running node may take to follow a reload request.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(20);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The site of another generation with its key statement, unless it is unreadable.
type OtherSite = Result<(Site, KeyStatement), ApiError>;

fn is_replica(node: NodeId) -> bool {
    matches!(node.role, Role::Store | Role::Publisher)
}

impl Site {
    /// Adopts the party's statement from the site of another generation, if that is newer.
    pub fn adopt_key_statement(&self, party: Party) -> Result<(), ApiError> {
        // `forward_key_statement` reports an unreadable site, after this site's hosts have their statement.
        for (other, statement) in self.list_other_sites(party)?.into_iter().flatten() {
            let present = self.read_key_statement(party)?;
            if statement.extends(&present) && statement.get_serial() > present.get_serial() {
                let signed: Signed<KeyStatement> = read_toml(&other.get_key_statement_file(party))?;
                self.check_running_nodes(&self.read_plan()?, &statement)?;
                replace_toml(&self.get_key_statement_file(party), &signed)?;
            }
        }
        Ok(())
    }

    /// Gives the party's statement to the stores or publishers of its other generations, and waits until they use it.
    pub fn forward_key_statement(&self, party: Party) -> Result<(), ApiError> {
        let path = self.get_key_statement_file(party);
        if !path.exists() {
            // An unreadable site may have the party's first statement.
            return self.list_other_sites(party)?.into_iter().try_for_each(|site| site.map(drop));
        }
        let (signed, text) = (read_toml(&path)?, read_text(&path)?);
        let results = self.list_other_sites(party)?.into_iter().map(|site| {
            let (other, present) = site?;
            let result = other.receive_key_statement(&present, &signed, &text);
            result
                .and_then(|()| other.adopt_ledger_revocations(self))
                .and_then(|()| self.adopt_ledger_revocations(&other))
                .map_err(|error| {
                    ApiError::InvalidRequest(format!(
                        "the generation in {} may still accept revoked keys: {error}\n\
                     Repeat this command, or first remove that directory if its generation is retired.",
                        other.directory.display()
                    ))
                })
        });
        Vec::from_iter(results).into_iter().collect::<Result<(), _>>()?;
        self.check_missing_sites(party)
    }

    /// Fails if the ledger has a valid key of a store or publisher of a generation whose site is not beside this one.
    fn check_missing_sites(&self, party: Party) -> Result<(), ApiError> {
        let mut generations = vec![self.read_plan()?.spec.generation.number];
        for site in self.list_other_sites(party)? {
            generations.push(site?.0.read_plan()?.spec.generation.number);
        }
        let mut keys = self.read_valid_keys(read_clock().unix_seconds)?;
        // A revocation in another site reaches this site's statement, but not its ledger.
        let statement = self.read_key_statement(party)?;
        keys.retain(|key| !statement.is_revoked(&key.verifying_key));
        keys.retain(|key| is_replica(key.node) && !generations.contains(&key.generation));
        let Some(generation) = keys.first().map(|key| key.generation) else { return Ok(()) };
        keys.retain(|key| key.generation == generation);
        let options = Vec::from_iter(keys.iter().map(|key| format!("--key {}", key.verifying_key))).join(" ");
        Err(ApiError::InvalidRequest(format!(
            "generation {generation} may still accept revoked keys: its site is not beside {}\n\
             Move or link it there, or run `init revoke {options}` if it is retired. Then repeat this command.",
            self.directory.display()
        )))
    }

    /// On a host, fails unless `received` extends the party's statement in the site and in the data of `nodes`.
    pub(super) fn check_key_statement(&self, received: &KeyStatement, nodes: &[NodeId]) -> Result<(), ApiError> {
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
                 adds those that the root key's ledger has",
                present.get_serial()
            ))),
            None => Ok(()),
        }
    }

    /// Returns the other sites of `party` with the same first root, and their statements or read errors.
    pub(super) fn list_other_sites(&self, party: Party) -> Result<Vec<OtherSite>, ApiError> {
        if !self.get_root_file(party).exists() {
            return Ok(Vec::new());
        }
        let (own_plan, first_root) = (self.read_plan()?, self.read_key_statement(party)?.first_root);
        let (parent, mut sites) = (self.directory.join(".."), Vec::new());
        for entry in fs::read_dir(&parent).map_err(wrap_file_error("list", &parent))? {
            let other = Self::new(&entry.map_err(wrap_file_error("list", &parent))?.path());
            if !other.get_site_file().exists() || !other.get_root_file(party).exists() {
                continue;
            }
            let read_site = || {
                if read_toml::<SiteFile>(&other.get_site_file())?.party != party {
                    return Ok(None);
                }
                // A copy of this site, such as a backup, stays as it is.
                let is_other_generation = get_site_name(&other.read_plan()?.spec) != get_site_name(&own_plan.spec);
                let statement = other.read_key_statement(party)?;
                Ok((is_other_generation && statement.first_root == first_root).then_some((other, statement)))
            };
            sites.extend(read_site().transpose());
        }
        Ok(sites)
    }

    /// Replaces the statement `present` of this master site and of its replicas by `signed`, whose file has `text`.
    fn receive_key_statement(
        &self,
        present: &KeyStatement,
        signed: &Signed<KeyStatement>,
        text: &str,
    ) -> Result<(), ApiError> {
        let (statement, forwarded_path) = (signed.get_unverified(), self.get_file("forwarded-keys"));
        if !statement.extends(present) {
            let message = "its key statement conflicts with this site's; run `init sign` for it and then for this site";
            return Err(ApiError::InvalidRequest(message.into()));
        }
        if present == statement && read_toml(&forwarded_path).ok().as_ref() == Some(signed) {
            return Ok(());
        }
        let plan = self.read_plan()?;
        self.check_running_nodes(&plan, statement)?;
        replace_toml(&self.get_key_statement_file(statement.party), signed)?;
        if self.has_trust_file() {
            plan.push_key_statement(statement, text, &read_text(&self.get_public_file("trust"))?)?;
        }
        replace_toml(&forwarded_path, signed)
    }

    /// Fails if nodes of this site run with delegations of a root that `statement` retires.
    fn check_running_nodes(&self, plan: &SitePlan, statement: &KeyStatement) -> Result<(), ApiError> {
        let result = self.check_signers(plan, statement);
        if result.is_err() && plan.fetch_reports().is_empty() { Ok(()) } else { result }
    }
}

impl SitePlan {
    /// Succeeds once a replica uses `statement` and so spreads it, or once all have its file and none is running.
    fn push_key_statement(&self, statement: &KeyStatement, text: &str, trust_text: &str) -> Result<(), ApiError> {
        let (paths, party) = (Site::new("".as_ref()), statement.party);
        let results = map_in_parallel(self.group_by_host(is_replica), |(host, nodes)| {
            let create_reload_request = |&node: &NodeId| {
                (get_reload_request_file(&paths.get_config_path(node)), statement.compute_digest().to_string())
            };
            // The statement must be on the disk before a node sees its reload request.
            let statement_files = BTreeMap::from([(paths.get_key_statement_file(party), text.to_owned())]);
            [statement_files, nodes.iter().map(create_reload_request).collect()].into_iter().try_for_each(
                |mut files| {
                    files.insert(paths.get_public_file("trust"), trust_text.to_owned());
                    let request = HostRequest::Update(HostUpdate {
                        site_name: get_site_name(&self.spec).into(),
                        files,
                        nodes: Vec::new(),
                        key_mode: KeyMode::Keep,
                        seed_size: None,
                        seed_version: None,
                    });
                    self.send_request::<NodeKeyState>(host, &request, None, 0).map(drop)
                },
            )
        });
        let deadline = Instant::now() + RELOAD_TIMEOUT;
        loop {
            let reports = Vec::from_iter(self.fetch_reports().into_iter().filter(|&(node, _)| is_replica(node)));
            if reports.is_empty() {
                return results.into_iter().collect();
            }
            let mut servers = reports.iter().filter_map(|(_, report)| report.details.process.as_server());
            if servers.any(|server| server.key_statement_serials[party as usize] >= statement.get_serial()) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let message = format!("none of its nodes has adopted serial {}; reload them", statement.get_serial());
                return Err(ApiError::InvalidRequest(message));
            }
            std::thread::sleep(REPORT_POLL_INTERVAL);
        }
    }
}
