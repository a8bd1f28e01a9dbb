//! The installation for all users: the packages, the policies that name them, and the native messaging host.

use std::fs;
use std::io::{self, Cursor, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;

use super::package::{Package, generate_key};
use super::policy::{PolicyFile, edit_chromium_policies, edit_firefox_policies};
use super::{host, read_optional_file, write_file};
use crate::output::print_line;

/// The paths are relative to [`Installation::root`].
const DIRECTORY: &str = "var/lib/blindlist-extension";
const CHROMIUM_HOST_DIRECTORY: &str = "etc/chromium/native-messaging-hosts";
const FIREFOX_HOST_DIRECTORY: &str = "usr/lib/mozilla/native-messaging-hosts";
const HOST_NAMES: [&str; 2] = [host::NAME, host::INSTALLED_NAME];
/// Chromium derives the extension's ID from this key, so every later installation uses it too.
const KEY_NAME: &str = "key.der";
const ID_NAME: &str = "chromium-id";

#[derive(clap::Args)]
pub struct Installation {
    /// Treat this directory as the root of the file system, as for a system image
    #[arg(long, value_name = "DIR", default_value = "/")]
    root: PathBuf,
}

/// Returns the ID of the extension that is installed for this machine's Chromium.
pub fn read_chromium_id() -> Result<Option<String>> {
    Installation { root: "/".into() }.read_chromium_id()
}

impl Installation {
    fn read_chromium_id(&self) -> Result<Option<String>> {
        let Some(bytes) = read_optional_file(&self.root.join(DIRECTORY).join(ID_NAME))? else { return Ok(None) };
        ensure!(bytes.len() == 32, "{ID_NAME} in /{DIRECTORY} has {} bytes; expected 32", bytes.len());
        Ok(Some(String::from_utf8(bytes)?))
    }

    pub fn install_extension(&self, host_script: &str, signed_xpi_path: Option<&Path>) -> Result<()> {
        // Every user's browser must be able to read the files.
        rustix::process::umask(Mode::from_raw_mode(0o022));
        self.write_files(host_script, signed_xpi_path).map_err(explain_permission_error)?;
        print_line(format_args!(
            "Restart the browsers. Chromium blocks private windows until the user allows the extension there."
        ))?;
        if signed_xpi_path.is_none() {
            print_line(format_args!(
                "Firefox needs a signature: have /{DIRECTORY}/blindlist.xpi signed by Mozilla and repeat this with \
                 --signed-xpi, or set xpinstall.signatures.required to false in Firefox ESR."
            ))?;
        }
        Ok(())
    }

    fn write_files(&self, host_script: &str, signed_xpi_path: Option<&Path>) -> Result<()> {
        let (directory, package) = (self.root.join(DIRECTORY), Package::pack_sources()?);
        let key = read_optional_file(&directory.join(KEY_NAME))?.map_or_else(generate_key, Ok)?;
        let crx = package.sign_crx(&key).with_context(|| format!("cannot sign with {KEY_NAME} in /{DIRECTORY}"))?;
        let xpi = signed_xpi_path.map_or(Ok(package.archive), read_signed_xpi)?;
        let (id, version, url) = (crx.extension_id, package.version, format!("file:///{DIRECTORY}"));
        // An invalid policy file is an error before anything is written.
        let mut policies = edit_chromium_policies(&self.root, &id, Some(&format!("{url}/update.xml")))?;
        policies.extend(edit_firefox_policies(&self.root, Some(&format!("{url}/blindlist.xpi")))?);
        let update_manifest = format!(
            r#"<gupdate xmlns="http://www.google.com/update2/response" protocol="2.0">
  <app appid="{id}"><updatecheck codebase="{url}/blindlist.crx" version="{version}"/></app>
</gupdate>
"#
        );
        let files = [
            (KEY_NAME, key.as_slice(), 0o600),
            (ID_NAME, id.as_bytes(), 0o644),
            ("blindlist.crx", &crx.bytes, 0o644),
            ("blindlist.xpi", &xpi, 0o644),
            ("update.xml", update_manifest.as_bytes(), 0o644),
            (host::SCRIPT_NAME, host_script.as_bytes(), 0o755),
        ];
        files.iter().try_for_each(|&(name, bytes, mode)| write_file(&directory.join(name), bytes, mode))?;
        print_line(format_args!("packed version {version} in {}; its ID in Chromium is {id}", directory.display()))?;
        let script_path = Path::new("/").join(DIRECTORY).join(host::SCRIPT_NAME);
        let browsers = [host::Browser::Chromium(&[id]), host::Browser::Firefox];
        for name in HOST_NAMES {
            for (path, browser) in self.list_manifest_paths(name).iter().zip(browsers) {
                write_file(path, &host::create_manifest(name, &script_path, browser)?, 0o644)?;
                print_line(format_args!("wrote {}", path.display()))?;
            }
        }
        save_policies(&policies)
    }

    pub fn uninstall_extension(&self) -> Result<()> {
        self.remove_files().map_err(explain_permission_error)?;
        print_line(format_args!(
            "Chromium removes the extension by itself. In Firefox, users can now remove it in about:addons."
        ))?;
        Ok(())
    }

    fn remove_files(&self) -> Result<()> {
        let mut policies = edit_firefox_policies(&self.root, None)?;
        if let Some(id) = self.read_chromium_id()? {
            policies.extend(edit_chromium_policies(&self.root, &id, None)?);
        }
        save_policies(&policies)?;
        let paths =
            HOST_NAMES.into_iter().flat_map(|name| self.list_manifest_paths(name)).chain([self.root.join(DIRECTORY)]);
        for path in paths.filter(|path| path.exists()) {
            let result = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            result.with_context(|| format!("cannot remove {}", path.display()))?;
            print_line(format_args!("removed {}", path.display()))?;
        }
        Ok(())
    }

    /// Returns Chromium's and Firefox's.
    fn list_manifest_paths(&self, name: &str) -> [PathBuf; 2] {
        [CHROMIUM_HOST_DIRECTORY, FIREFOX_HOST_DIRECTORY]
            .map(|path| host::get_manifest_path(&self.root.join(path), name))
    }
}

fn save_policies(policies: &[PolicyFile]) -> Result<()> {
    for policy in policies {
        if policy.save_changes()? {
            print_line(format_args!("changed the policies in {}", policy.path.display()))?;
        }
    }
    Ok(())
}

/// Firefox verifies the signature. This only detects a wrong file.
fn read_signed_xpi(path: &Path) -> Result<Vec<u8>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_signed = zip::ZipArchive::new(Cursor::new(&bytes))
        .is_ok_and(|archive| archive.index_for_name("META-INF/mozilla.rsa").is_some());
    ensure!(
        is_signed,
        "--signed-xpi {} is not a signed package; expected a ZIP file with META-INF/mozilla.rsa",
        path.display()
    );
    Ok(bytes)
}

fn explain_permission_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(ErrorKind::PermissionDenied) => error.context("the browsers' policies belong to root; run this with sudo"),
        _ => error,
    }
}
