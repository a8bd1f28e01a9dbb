//! The static file by which clients find the operators when the frontends in their own file are gone.

use serde::{Deserialize, Serialize};

use crate::{ConfigError, Delegated, Directory, KeyStatement, Operator, Role, Signable, Signed, Trust, decode, encode};

/// Both operators' directories. The publisher's signature shows that all clients get them, so they identify no device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedDirectories {
    format_version: u8,
    /// By operator. Each is encoded separately, since a directory ends with its input.
    directories: [Vec<u8>; 2],
    /// They lead from a client's pinned roots to the signers.
    key_statements: Vec<Signed<KeyStatement>>,
}

impl Signable for PublishedDirectories {
    const CONTEXT: &'static str = "blindlist published directories v1";
}

impl PublishedDirectories {
    /// The name of the file with the encoded `Delegated<PublishedDirectories>`.
    pub const NAME: &'static str = "filter.directories";
    /// An upper bound of the size of the file.
    pub const MAX_SIZE: u64 = (2 * Directory::MAX_SIZE + 3 * KeyStatement::MAX_SIZE + 1024) as u64;
    const FORMAT_VERSION: u8 = 1;

    /// Returns `directories` with the key statements of `trust`.
    pub fn new(directories: &[Signed<Directory>; 2], trust: &Trust) -> Self {
        let (directories, key_statements) = (directories.each_ref().map(encode), trust.list_key_statements());
        Self { format_version: Self::FORMAT_VERSION, directories, key_statements }
    }
}

impl Delegated<PublishedDirectories> {
    /// Returns the directories if a publisher and their operators have signed them, and they have not expired.
    ///
    /// `trust` does not adopt the file's key statements, with which a mirror could mark the device.
    pub fn verify_directories(&self, trust: &Trust, unix_seconds: u64) -> Result<[Directory; 2], ConfigError> {
        let (contents, trust) = (self.get_unverified(), trust.fork());
        if contents.format_version != PublishedDirectories::FORMAT_VERSION {
            return Err(ConfigError::Invalid(format!("format_version is {}; expected 1", contents.format_version)));
        }
        // One that conflicts with a known statement leaves that in force.
        contents.key_statements.iter().take(3).for_each(|statement| drop(trust.add_key_statement(statement)));
        self.verify(&trust, Role::Publisher, unix_seconds)?;
        let [a, b] = Operator::BOTH.map(|operator| {
            let signed = decode(&contents.directories[operator.index()]);
            let signed =
                signed.map_err(|error| ConfigError::Invalid(format!("the directory of {operator}: {error}")))?;
            Ok::<_, ConfigError>(trust.verify_directory(operator, &signed, unix_seconds)?.clone())
        });
        Ok([a?, b?])
    }
}
