//! Erases the state of a Noise handshake, for which snow has no destructor.
//!
//! snow keeps the chaining key and its temporary keys on the stack, and its cipher and hash on the heap.

use snow::types::{Cipher, Hash};
use zeroize::{optimization_barrier, zeroize_stack};

use crate::datagram::KEY_SIZE;

/// More than the stack that a handshake uses.
const ERASED_STACK_SIZE: usize = 64 << 10;

/// Returns the result of `compute`, and overwrites the stack that it has used.
pub(crate) fn run_and_erase_stack<T>(compute: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn run_in_own_frame<T>(compute: impl FnOnce() -> T) -> T {
        compute()
    }
    let result = run_in_own_frame(compute);
    zeroize_stack::<ERASED_STACK_SIZE>();
    result
}

/// Overwrites its key when it is dropped.
pub(crate) struct ErasingCipher(pub Box<dyn Cipher>);

impl Cipher for ErasingCipher {
    fn name(&self) -> &'static str {
        self.0.name()
    }

    fn set(&mut self, key: &[u8; KEY_SIZE]) {
        self.0.set(key);
    }

    fn encrypt(&self, nonce: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        self.0.encrypt(nonce, associated_data, plaintext, output)
    }

    fn decrypt(
        &self,
        nonce: u64,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, snow::Error> {
        self.0.decrypt(nonce, associated_data, ciphertext, output)
    }
}

impl Drop for ErasingCipher {
    fn drop(&mut self) {
        self.0.set(&[0; KEY_SIZE]);
        optimization_barrier(&*self.0);
    }
}

/// Overwrites its state and its block buffer when it is dropped.
pub(crate) struct ErasingHash(pub Box<dyn Hash>);

impl Hash for ErasingHash {
    fn name(&self) -> &'static str {
        self.0.name()
    }

    fn block_len(&self) -> usize {
        self.0.block_len()
    }

    fn hash_len(&self) -> usize {
        self.0.hash_len()
    }

    fn reset(&mut self) {
        self.0.reset();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.input(data);
    }

    fn result(&mut self, output: &mut [u8]) {
        self.0.result(output);
    }
}

impl Drop for ErasingHash {
    fn drop(&mut self) {
        self.0.reset();
        // A whole block in one call would bypass the buffer.
        (0..self.0.block_len()).for_each(|_| self.0.input(&[0]));
        optimization_barrier(&*self.0);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
