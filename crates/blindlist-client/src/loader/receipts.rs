//! The check that both operators have saved the version of a static file, which a stolen publisher key cannot pass.

use blindlist_protocol::{
    CertifiedManifest, DeltaEntry, FilterFile, FilterPointer, KeyStatement, Party, ShortVersionId, Signed, TrustError,
    decode,
};

use super::download::Download;
use crate::prefilter::{DownloadError, DownloadFault};

/// An immutable file outlives the delegations in it, and a revoked store's receipts in saved versions stay valid.
const BEFORE_ANY_EXPIRY: u64 = 0;

impl Download<'_> {
    /// Fails unless `certified` is the saved version `expected`.
    pub fn verify_receipts(
        &mut self,
        pointer: &FilterPointer,
        certified: &CertifiedManifest,
        expected: ShortVersionId,
    ) -> Result<(), DownloadError> {
        // A mirror could mark the device with a statement, so its statements serve for this check alone.
        let trust = self.shared.trust.fork().to_historical();
        let mut result = certified.verify(&trust, BEFORE_ANY_EXPIRY);
        if matches!(result, Err(TrustError::BadSignature { .. })) {
            for statement in self.fetch_key_statements(pointer)?.iter().take(Party::ALL.len()) {
                if let Err(error) = trust.add_key_statement(statement) {
                    tracing::debug!("ignored a key statement of {}: {error}", self.location);
                }
            }
            result = certified.verify(&trust, BEFORE_ANY_EXPIRY);
        }
        match ShortVersionId::from(result.map_err(DownloadError::new_invalid)?.id()) {
            actual if actual == expected => Ok(()),
            actual => Err(DownloadError::new_invalid(format_args!("a file has {actual:?}; expected {expected:?}"))),
        }
    }

    /// Like [`verify_receipts`](Self::verify_receipts), for the version that the fetched delta `entry` leads to.
    pub fn verify_delta_receipts(&mut self, pointer: &FilterPointer, entry: &DeltaEntry) -> Result<(), DownloadError> {
        let file = FilterFile::decode(&self.progress.deltas[&entry.file]).map_err(DownloadError::new_invalid)?;
        let certified = file.version;
        self.verify_receipts(pointer, &certified, entry.version)
            .inspect_err(|error| self.record_failure(entry.file, error, 0))
    }

    fn fetch_key_statements(&self, pointer: &FilterPointer) -> Result<Vec<Signed<KeyStatement>>, DownloadError> {
        let max_size = (1 + Party::ALL.len() * KeyStatement::MAX_SIZE) as u64;
        let reader = self.start_request(&pointer.get_statements_name(), max_size, None);
        decode(&reader.read_bytes(max_size, self.is_cancelled)?)
            .map_err(|error| reader.create_error(DownloadFault::Invalid, format_args!("not key statements: {error}")))
    }
}
