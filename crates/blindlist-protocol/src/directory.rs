//! An operator's signed list of frontends.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use serde::de::{Error as _, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{ByteArray, Digest, Endpoint, SecretKey, Signable, Signed, encode};

/// The frontends that serve one range of slot leases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryGroup {
    /// Member `j` is the frontend with node index `index * frontends_per_client + j`.
    pub index: u32,
    /// The members' public addresses.
    pub frontends: Vec<SocketAddr>,
}

/// An operator's frontend addresses, signed by its root. Clients fetch a newer one through their lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// The deployment that the frontends serve.
    #[serde(rename = "generation")]
    pub deployment: Digest,
    /// A directory replaces every directory with a lower serial.
    pub serial: u32,
    /// The last Unix second at which the directory is valid.
    pub not_after: u64,
    /// The groups that admit clients. Clients leave a group that is no longer listed.
    pub groups: Vec<DirectoryGroup>,
    /// Further addresses, host names and transports of the frontends.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_endpoints")]
    pub endpoints: Option<DirectoryEndpoints>,
}

impl Directory {
    /// An upper bound of the encoded size with its signature.
    pub const MAX_SIZE: usize = 1 << 18;

    /// Signs the directory, with the endpoints of `frontends` if there are any.
    pub fn sign_with_endpoints(self, frontends: BTreeMap<SocketAddr, Vec<Endpoint>>, key: &SecretKey) -> Signed<Self> {
        let base = Signed::sign(Self { endpoints: None, ..self }, key);
        let endpoints =
            (!frontends.is_empty()).then_some(DirectoryEndpoints { base_signature: base.signature, frontends });
        Signed::sign(Self { endpoints, ..base.value }, key)
    }

    /// Returns the further endpoints of the frontend with `address`.
    pub fn get_endpoints(&self, address: SocketAddr) -> &[Endpoint] {
        let endpoints = self.endpoints.as_ref().and_then(|endpoints| endpoints.frontends.get(&address));
        endpoints.map_or(&[], |endpoints| &endpoints[..endpoints.len().min(Endpoint::MAX_COUNT)])
    }
}

impl Signable for Directory {
    const CONTEXT: &'static str = "blindlist directory v1";
}

impl Signed<Directory> {
    /// Returns the signed directory without its endpoints.
    pub fn remove_endpoints(&self) -> Self {
        let signature = self.value.endpoints.as_ref().map_or(self.signature, |endpoints| endpoints.base_signature);
        Self { signature, value: Directory { endpoints: None, ..self.value.clone() } }
    }

    /// Returns the name by which the other operator confirms the directory.
    pub fn compute_id(&self) -> DirectoryId {
        DirectoryId { serial: self.value.serial, size: encode(self).len() as u32, digest: self.value.compute_digest() }
    }
}

/// The optional end of a [`Directory`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryEndpoints {
    /// The root's signature of the directory without this part.
    base_signature: ByteArray<64>,
    /// By a frontend's address in its group.
    frontends: BTreeMap<SocketAddr, Vec<Endpoint>>,
}

/// The binary encoding has no field names, so a directory without endpoints simply ends here.
fn deserialize_endpoints<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<DirectoryEndpoints>, D::Error> {
    if deserializer.is_human_readable() {
        Option::deserialize(deserializer)
    } else {
        deserializer.deserialize_tuple(2, EndpointsVisitor)
    }
}

struct EndpointsVisitor;

impl<'de> Visitor<'de> for EndpointsVisitor {
    type Value = Option<DirectoryEndpoints>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the end of the input, or the byte 1 and endpoints")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
        match sequence.next_element::<u8>().ok().flatten() {
            None => Ok(None),
            Some(1) => sequence.next_element(),
            Some(tag) => Err(A::Error::invalid_value(Unexpected::Unsigned(tag.into()), &self)),
        }
    }
}

/// Names one directory. The serial 0 names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryId {
    /// Its serial.
    pub serial: u32,
    /// The bytes of its signed encoding.
    pub size: u32,
    /// What its signature covers.
    pub digest: Digest,
}

impl DirectoryId {
    /// An upper bound of the encoded size.
    pub const MAX_SIZE: usize = 42;
}
