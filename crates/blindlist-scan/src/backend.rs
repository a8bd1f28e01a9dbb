//! Run-time selection of the scan kernel.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A scan kernel. All backends give the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[non_exhaustive]
pub enum Backend {
    /// Safe Rust for any CPU.
    Portable,
    /// x86-64 with AVX2 and AES-NI. It uses VAES if the CPU has it.
    Avx2,
    /// x86-64 with AVX2, VAES and GFNI.
    Avx2Gfni,
    /// x86-64 with AVX-512 (F and BW), VAES and GFNI.
    Avx512Gfni,
}

impl Backend {
    /// Every backend, slowest first.
    pub const ALL: &[Self] = &[Self::Portable, Self::Avx2, Self::Avx2Gfni, Self::Avx512Gfni];

    /// Returns the name that [`FromStr`] accepts.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            Self::Avx2 => "avx2",
            Self::Avx2Gfni => "avx2-gfni",
            Self::Avx512Gfni => "avx512-gfni",
        }
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// A string that names no [`Backend`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown backend {0:?}, expected one of: {names}", names = Backend::ALL.iter().map(|backend| backend.as_str()).collect::<Vec<_>>().join(", "))]
pub struct ParseBackendError(String);

impl FromStr for Backend {
    type Err = ParseBackendError;

    fn from_str(name: &str) -> Result<Self, ParseBackendError> {
        Self::ALL.iter().copied().find(|backend| backend.as_str() == name).ok_or_else(|| ParseBackendError(name.into()))
    }
}
