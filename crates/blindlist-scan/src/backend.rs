//! Run-time selection of the scan kernel.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Coding;
use crate::kernel::{self, Kernel};
use crate::layout::Layout;
use crate::packing::WordFormat;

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

    /// Returns the fastest backend that this CPU supports.
    pub fn detect() -> Self {
        Self::list_supported().pop().unwrap_or(Self::Portable)
    }

    /// Returns the backends that this CPU supports, slowest first.
    pub fn list_supported() -> Vec<Self> {
        Self::ALL.iter().copied().filter(|backend| backend.is_supported()).collect()
    }

    /// Returns whether this CPU has the backend's instructions.
    pub fn is_supported(self) -> bool {
        self.get_kernel().is_some()
    }

    /// Returns the name that [`FromStr`] accepts.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            Self::Avx2 => "avx2",
            Self::Avx2Gfni => "avx2-gfni",
            Self::Avx512Gfni => "avx512-gfni",
        }
    }

    /// Returns the most keys that share one pass over a slice of `coding`. A scan is fastest with a multiple of them.
    pub fn get_block_key_count(self, coding: &Coding) -> usize {
        self.get_kernel().unwrap_or(&kernel::Portable).get_max_block_key_count(&Layout::new(coding))
    }

    pub(crate) fn get_kernel(self) -> Option<&'static dyn Kernel> {
        match self {
            Self::Portable => Some(&kernel::Portable),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => match kernel::Avx2Vaes::detect() {
                Some(kernel) => Some(kernel),
                None => Some(kernel::Avx2::detect()?),
            },
            #[cfg(target_arch = "x86_64")]
            Self::Avx2Gfni => Some(kernel::Avx2Gfni::detect()?),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512Gfni => Some(kernel::Avx512Gfni::detect()?),
            #[cfg(not(target_arch = "x86_64"))]
            _ => None,
        }
    }

    pub(crate) fn word_format(self) -> WordFormat {
        match self {
            Self::Portable | Self::Avx2 => WordFormat::Plain,
            Self::Avx2Gfni | Self::Avx512Gfni => WordFormat::BitMatrix,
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
