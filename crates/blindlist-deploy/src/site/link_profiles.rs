//! The link profiles that the publisher's root signs, and that every party keeps in `public/link-profiles.toml`.

use std::path::PathBuf;

use blindlist_api::ApiError;
use blindlist_protocol::{DeploymentSpec, LinkProfiles, NodeId, Party, Role, Signed};
use blindlist_server::create_batch_layout;

use super::{DeploymentDirectory, RootKey, SitePlan};
use crate::config::{create_invalid_file_error, get_link_profiles_file, read_link_profiles, read_toml, replace_toml};
use crate::reports::RoleReport;

impl DeploymentDirectory {
    /// Returns the verified link profiles, which without their file are those of the generation.
    pub fn read_link_profiles(&self) -> Result<LinkProfiles, ApiError> {
        let trust_file = self.get_public_file("trust");
        let Some(signed) = read_link_profiles(&trust_file)? else {
            return Ok(LinkProfiles::new(&read_toml::<DeploymentSpec>(&self.get_public_file("spec"))?.generation));
        };
        let verified = self.read_trust()?.1.verify_link_profiles(&signed).cloned();
        verified.map_err(|error| create_invalid_file_error(&get_link_profiles_file(&trust_file), error))
    }

    /// Checks that `link_profiles` are valid for the deployment, and with the settings that its spec recommends.
    pub fn check_link_profiles(&self, link_profiles: &LinkProfiles) -> Result<(), ApiError> {
        let spec: DeploymentSpec = read_toml(&self.get_public_file("spec"))?;
        link_profiles.validate(&spec.generation)?;
        spec.settings.validate(&link_profiles.newest)?;
        Ok(create_batch_layout(&link_profiles.newest, &spec.settings).map(drop)?)
    }

    /// Fails if the site's link profiles lack one that a running frontend serves, unless `group_move` has moved its group.
    ///
    /// The workers would drop that profile at their reload, and the frontend would refuse every lookup.
    pub fn check_served_profiles(&self, plan: &SitePlan) -> Result<(), ApiError> {
        let (profiles, group_move) = (self.read_link_profiles()?, plan.file.group_move);
        let oldest = profiles.previous.as_ref().unwrap_or(&profiles.newest);
        let is_unmoved = |node: NodeId| {
            let group_index = node.index / u32::from(oldest.frontends_per_client);
            node.role == Role::Frontend
                && oldest.serial > 0
                && (group_move.profile_serial, group_move.moved_groups) <= (oldest.serial, group_index)
        };
        for (node, report) in plan.fetch_reports(is_unmoved) {
            if let Some(RoleReport::Frontend(report)) = report.details.process.as_server().map(|server| &server.role)
                && report.link_profile.serial < oldest.serial
            {
                let message = format!(
                    "it lacks link profile {}, which {node} still serves; put back the previous file, which every host \
                     has, until group_move has moved every group",
                    report.link_profile.serial
                );
                return Err(create_invalid_file_error(
                    &get_link_profiles_file(&self.get_public_file("trust")),
                    message,
                ));
            }
        }
        Ok(())
    }

    /// Signs the site's link profiles again with `key`, if they exist. Those of a backup may be from a retired root.
    pub(super) fn renew_link_profiles(&self, key: &RootKey) -> Result<(), ApiError> {
        let trust_file = self.get_public_file("trust");
        let Some(signed) = read_link_profiles(&trust_file)? else { return Ok(()) };
        let verified = self.read_trust()?.1.to_historical().verify_link_profiles(&signed).cloned();
        let path = get_link_profiles_file(&trust_file);
        let link_profiles = verified.map_err(|error| create_invalid_file_error(&path, error))?;
        replace_toml(&path, &Signed::sign(link_profiles, key.get_secret(self, Party::Publisher)?))
    }

    /// Signs `link_profiles` as the publisher, and returns the path of their file.
    pub fn sign_link_profiles(&self, key: &RootKey, link_profiles: LinkProfiles) -> Result<PathBuf, ApiError> {
        self.check_link_profiles(&link_profiles)?;
        let path = get_link_profiles_file(&self.get_public_file("trust"));
        replace_toml(&path, &Signed::sign(link_profiles, key.get_secret(self, Party::Publisher)?)).map(|()| path)
    }
}
