//! Messages, manifests, certificates and configuration.
//!
//! `docs/protocol.md` describes the formats.

#![forbid(unsafe_code)]

mod assignment;
mod config;
mod delegation;
mod deployment;
mod directory;
mod encoding;
mod endpoint;
mod error;
mod filter_files;
mod generation;
mod history;
mod ids;
mod key_statement;
mod keys;
mod layout;
mod link_profile;
mod link_profiles;
mod manifest;
pub mod messages;
mod node_id;
mod party_format;
mod profile;
mod published_directories;
mod signed;
mod slot_format;
mod topology;
mod topology_format;
mod trust;
mod version;
mod version_number;

pub use assignment::WorkerAssignment;
pub use config::{ClientConfig, MAX_PUBLISHERS, NodeConfig, Replication};
pub use delegation::{Delegation, NodeSecret};
pub use deployment::{CellMembers, Deployment, SocketPurpose, create_topology};
pub use directory::{Directory, DirectoryEndpoints, DirectoryGroup, DirectoryId};
pub use encoding::{ByteArray, DecodeError, Digest, decode, decode_prefix, encode, encode_into};
pub use endpoint::{Endpoint, EndpointHost, Transport};
pub use error::{ConfigError, TrustError};
pub use filter_files::{
    DeltaEntry, FileDigest, FileId, FilterFile, FilterFileKind, FilterPointer, MAX_DELTA_SPAN, MERGED_DELTA_SPANS,
    RangeEntry, SNAPSHOT_CHUNK_COUNT, ShortVersionId, SnapshotChunks, SnapshotEntry,
};
pub use generation::Generation;
pub use history::{HistoryCertificate, HistoryScope, RestoreDeclaration};
pub use ids::{DeploymentId, VersionId, VersionKey};
pub use key_statement::{KeyId, KeyStatement, MinKeySerial, NamedVersion, RootRotation, get_key_id};
pub use keys::{PublicKey, SecretKey};
pub use layout::{LayoutLimits, TableLayout};
pub use link_profile::{CLIENT_DATAGRAM_SIZE, LinkProfile};
pub use link_profiles::{GroupMove, LinkProfiles, ProfileChange, ProfileListing};
pub use manifest::{FilterDigests, Manifest, ManifestExtension};
pub use node_id::{NodeId, Operator, Party, Role, STORE_COUNT, STORE_QUORUM};
pub use profile::{DEFAULT_PREFILTER_BITS, DefaultLoad, DeploymentSpec, Profile, WorkerLayout, add_spare_leases};
pub use published_directories::PublishedDirectories;
pub use signed::{Signable, Signed, enable_signature_cache};
pub use slot_format::{SlotFormat, SlotKind};
pub use topology::{Cell, CellWorker, FrontendAddresses, FrontendGroup, OperatorSettings, Topology};
pub use trust::{Roots, Trust, TrustAnchors};
pub use version::{
    Certificate, CertifiedManifest, Delegated, IssuedVersion, MAX_LISTED_VERSIONS, MAX_LIVE_VERSIONS,
    MIN_LIVE_VERSIONS, Receipt, SavedVersion,
};
pub use version_number::{MIN_RESTORE_DISTANCE, get_first_number, is_start_number, is_successor_number};
