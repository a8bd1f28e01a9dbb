//! The binary formats of delegations and key statements, which both start with a party.

use serde::de::Error;
use serde::{Deserialize, Serialize};

use crate::Party;

/// The first byte is the party in format 1, and the format version plus 1 in later ones.
///
/// A value whose `Extension` is the default has format 1, so that the signatures of earlier releases stay valid.
#[derive(Serialize, Deserialize)]
pub(crate) enum PartyFormat<Fields, Extension> {
    A(Fields),
    B(Fields),
    Publisher(Fields),
    Format2(Party, Fields, Extension),
}

impl<Fields, Extension: Default + PartialEq> PartyFormat<Fields, Extension> {
    pub fn new(party: Party, fields: Fields, extension: Extension) -> Self {
        match party {
            _ if extension != Extension::default() => Self::Format2(party, fields, extension),
            Party::A => Self::A(fields),
            Party::B => Self::B(fields),
            Party::Publisher => Self::Publisher(fields),
        }
    }

    /// Returns the arguments of [`new`](Self::new).
    pub fn into_parts<E: Error>(self) -> Result<(Party, Fields, Extension), E> {
        match self {
            Self::A(fields) => Ok((Party::A, fields, Extension::default())),
            Self::B(fields) => Ok((Party::B, fields, Extension::default())),
            Self::Publisher(fields) => Ok((Party::Publisher, fields, Extension::default())),
            Self::Format2(.., extension) if extension == Extension::default() => {
                Err(E::custom("format 2 has an empty extension"))
            }
            Self::Format2(party, fields, extension) => Ok((party, fields, extension)),
        }
    }
}
