//! Selects the kernel of a [`Backend`] by the instructions of this CPU.

use crate::kernel::{self, Kernel};
use crate::layout::Layout;
use crate::{Backend, Coding};

impl Backend {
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
}
