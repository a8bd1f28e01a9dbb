//! Changes of a local cluster, whose directory has the files of a site and the root keys of all parties.

use blindlist_api::ApiError;
use blindlist_protocol::{Directory, NodeId, NodeSecret, Operator, Signed, Topology};
use blindlist_runtime::{OsRandom, read_clock};

use super::{DeploymentDirectory, RootKey};
use crate::config::{read_secret_toml, read_toml, replace_secret_toml, replace_toml};

impl DeploymentDirectory {
    /// Writes new keys for `node`, with the expiry and the ticket key of `sibling`.
    pub fn create_node_secret(&self, key: &RootKey, node: NodeId, sibling: NodeId) -> Result<(), ApiError> {
        let (root, sibling) =
            (key.get_secret(self, node.party)?, read_secret_toml::<NodeSecret>(&self.get_secret_path(sibling))?);
        let not_after = sibling.delegation.get_unverified().not_after;
        let secret = NodeSecret::generate(node, root, not_after, sibling.ticket_key.clone(), &mut OsRandom);
        let key_serial = self.read_key_statement(node.party)?.get_min_key_serial(node);
        replace_secret_toml(&self.get_secret_path(node), &secret.with_key_serial(key_serial, root))
    }

    /// Signs the successor of the directory of `operator` with the groups of `topology`, and updates the clients' file.
    pub fn replace_directory(&self, key: &RootKey, operator: Operator, topology: &Topology) -> Result<(), ApiError> {
        let path = self.get_directory_file(operator.into());
        let signed: Signed<Directory> = read_toml(&path)?;
        let Directory { deployment, serial, not_after, .. } = *signed.get_unverified();
        let directory = topology.create_directory(deployment, serial + 1, not_after);
        replace_toml(&path, &Signed::sign(directory, key.get_secret(self, operator.into())?))?;
        self.write_client_file(read_clock().unix_seconds).map(drop)
    }
}
