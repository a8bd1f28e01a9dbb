//! Packs the extension's source, which the executable contains, as an XPI for Firefox and a CRX3 for Chromium.

use std::io::{Cursor, Write};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeySize;
use aws_lc_rs::signature::{KeyPair, RSA_PKCS1_SHA256, RsaKeyPair};
use prost::Message;
use serde_json::{Map, Value};
use zip::write::{SimpleFileOptions, ZipWriter};

macro_rules! include_sources {
    ($($path:literal),* $(,)?) => {
        &[$(($path, include_bytes!(concat!("../../../../../extension/", $path)))),*]
    };
}

const MANIFEST: &str = include_str!("../../../../../extension/manifest.json");
#[rustfmt::skip]
const SOURCES: &[(&str, &[u8])] = include_sources![
    "icon.png", "src/agent.js", "src/background.js", "src/callers.js", "src/check-queue.js", "src/documents.js",
    "src/downloads.js", "src/false-matches.js", "src/gate.js", "src/policy.js", "src/popup.html", "src/popup.js",
    "src/protection.js", "src/recent-map.js", "src/style.css", "src/toolbar.js", "src/upgrades.js", "src/verdict.js",
    "src/view.js", "src/warning.html", "src/warning.js", "src/warnings.js",
];

/// The messages of Chromium's `crx3.proto`, without their unused fields.
#[derive(Message)]
struct CrxFileHeader {
    #[prost(message, required, tag = "2")]
    sha256_with_rsa: AsymmetricKeyProof,
    #[prost(bytes, tag = "10000")]
    signed_header_data: Vec<u8>,
}

#[derive(Message)]
struct AsymmetricKeyProof {
    #[prost(bytes, tag = "1")]
    public_key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    signature: Vec<u8>,
}

#[derive(Message)]
struct SignedData {
    #[prost(bytes, tag = "1")]
    crx_id: Vec<u8>,
}

pub struct Package {
    pub version: String,
    /// The ZIP archive, which is also the unsigned XPI.
    pub archive: Vec<u8>,
}

pub struct Crx {
    pub extension_id: String,
    pub bytes: Vec<u8>,
}

/// Returns a new key for [`Package::sign_crx`], as PKCS #8.
pub fn generate_key() -> Result<Vec<u8>> {
    Ok(RsaKeyPair::generate(KeySize::Rsa2048)?.as_der()?.as_ref().to_vec())
}

impl Package {
    pub fn pack_sources() -> Result<Self> {
        let mut manifest: Map<String, Value> = serde_json::from_str(MANIFEST)?;
        // The signing key determines the ID of a packed extension.
        manifest.remove("key");
        let manifest_bytes = serde_json::to_vec_pretty(&manifest)?;
        let mut writer = ZipWriter::new(Cursor::new(Vec::new()));
        for (path, bytes) in [("manifest.json", manifest_bytes.as_slice())].iter().chain(SOURCES) {
            writer.start_file(*path, SimpleFileOptions::default())?;
            writer.write_all(bytes)?;
        }
        let version = manifest["version"].as_str().context("the manifest has no version")?.to_owned();
        Ok(Self { version, archive: writer.finish()?.into_inner() })
    }

    pub fn sign_crx(&self, key: &[u8]) -> Result<Crx> {
        let key = RsaKeyPair::from_pkcs8(key)?;
        let public_key = key.public_key().as_der()?.as_ref().to_vec();
        let crx_id = digest(&SHA256, &public_key).as_ref()[..16].to_vec();
        let extension_id = crx_id.iter().flat_map(|byte| [byte >> 4, byte & 15]).map(|digit| char::from(b'a' + digit));
        let extension_id = extension_id.collect();
        let signed_header_data = SignedData { crx_id }.encode_to_vec();
        let encode_size = |bytes: &[u8]| (bytes.len() as u32).to_le_bytes();
        let prefix = b"CRX3 SignedData\0".as_slice();
        let message = [prefix, &encode_size(&signed_header_data), &signed_header_data, &self.archive].concat();
        let mut signature = vec![0; key.public_modulus_len()];
        key.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), &message, &mut signature)?;
        let sha256_with_rsa = AsymmetricKeyProof { public_key, signature };
        let header = CrxFileHeader { sha256_with_rsa, signed_header_data }.encode_to_vec();
        let bytes = [b"Cr24".as_slice(), &3_u32.to_le_bytes(), &encode_size(&header), &header, &self.archive].concat();
        Ok(Crx { extension_id, bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn package_has_every_source_file() {
        let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../extension/src")).unwrap();
        let paths = entries.map(|entry| format!("src/{}", entry.unwrap().file_name().display()));
        let expected: BTreeSet<_> = paths.filter(|path| !path.ends_with(".d.ts")).chain(["icon.png".into()]).collect();
        assert_eq!(SOURCES.iter().map(|(path, _)| path.to_string()).collect::<BTreeSet<_>>(), expected);
    }
}
