//! The hashes of expressions.

use sha2::{Digest, Sha256};

use crate::CanonicalUrl;

/// Returns the SHA-256 of `expression`, which is the key of its record.
pub fn hash_expression(expression: &str) -> [u8; 32] {
    Sha256::digest(expression).into()
}

impl CanonicalUrl {
    /// Returns the hash of each of [`get_expressions`](Self::get_expressions), without building them.
    pub fn hash_expressions(&self) -> Vec<[u8; 32]> {
        let (hosts, paths) = (self.get_host_suffixes(), self.get_paths_with_fragments());
        let mut hashes = Vec::with_capacity(hosts.len() * paths.len());
        // In reverse order, most expressions extend the previous one.
        for host in hosts.into_iter().rev() {
            let mut path_hasher = PrefixHasher::new(Sha256::new_with_prefix(host));
            for group in paths.chunk_by(|left, right| left.0 == right.0).rev() {
                let mut fragment_hasher = PrefixHasher::new(path_hasher.hash_text(group[0].0));
                for (_, fragment) in group.iter().rev() {
                    hashes.push(fragment_hasher.hash_text(fragment).finalize().into());
                }
            }
        }
        hashes.reverse();
        hashes
    }
}

/// Hashes texts after a fixed start. A text that extends the previous one costs only its further bytes.
struct PrefixHasher<'a> {
    initial_state: Sha256,
    state: Sha256,
    text: &'a str,
}

impl<'a> PrefixHasher<'a> {
    fn new(state: Sha256) -> Self {
        Self { initial_state: state.clone(), state, text: "" }
    }

    fn hash_text(&mut self, text: &'a str) -> Sha256 {
        if !text.starts_with(self.text) {
            *self = Self::new(self.initial_state.clone());
        }
        self.state.update(&text[self.text.len()..]);
        self.text = text;
        self.state.clone()
    }
}
