//! Adds the extension to the browsers' policy files and removes it, and leaves every other policy as it is.
//!
//! Neither browser merges a policy that two files set, so an entry goes into the file that is in effect.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use rustix::io::Errno;
use serde_json::{Map, Value, json};

use super::{FIREFOX_EXTENSION_ID, read_optional_file, write_file};

const CHROMIUM_DIRECTORY: &str = "etc/chromium/policies/managed";
const CHROMIUM_FILE_NAME: &str = "blindlist.json";
const INSTALL_POLICY: &str = "ExtensionInstallForcelist";
/// Chromium runs an extension in private windows only with the user's consent. This blocks them until then.
const PRIVATE_WINDOW_POLICY: &str = "MandatoryExtensionsForIncognitoNavigation";
/// This pins the toolbar button, whose badge shows that a page is unchecked.
const SETTINGS_POLICY: &str = "ExtensionSettings";
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// Firefox reads the first of these that exists.
const FIREFOX_PATHS: [&str; 3] = [
    "etc/firefox/policies/policies.json",
    "usr/lib/firefox-esr/distribution/policies.json",
    "usr/lib/firefox/distribution/policies.json",
];

/// A policy file with changes that are not yet saved.
pub struct PolicyFile {
    pub path: PathBuf,
    saved: Map<String, Value>,
    content: Map<String, Value>,
}

impl PolicyFile {
    fn parse(path: PathBuf, bytes: &[u8]) -> Result<Self> {
        let content: Map<_, _> = serde_json::from_slice(bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(bytes))
            .with_context(|| format!("cannot edit {}; expected a JSON object without comments", path.display()))?;
        Ok(Self { path, saved: content.clone(), content })
    }

    /// Writes the file, or deletes it if no policy remains. Returns whether it has changed.
    pub fn save_changes(&self) -> Result<bool> {
        if self.content == self.saved {
            return Ok(false);
        }
        // An administrator's file can be a link into a configuration repository.
        let target = fs::canonicalize(&self.path).unwrap_or_else(|_| self.path.clone());
        let text = format!("{:#}\n", json!(self.content));
        if self.content.is_empty() && !self.path.is_symlink() {
            fs::remove_file(&target).with_context(|| format!("cannot remove {}", target.display()))?;
        } else if target.exists() {
            rewrite_file(&target, text.as_bytes()).with_context(|| format!("cannot write {}", target.display()))?;
        } else {
            write_file(&target, text.as_bytes(), 0o644)?;
        }
        Ok(true)
    }

    /// Applies `edit` to the object at `keys`, which exists afterwards only if it is not empty.
    fn edit_object(
        object: &mut Map<String, Value>,
        keys: &[&str],
        edit: impl FnOnce(&mut Map<String, Value>),
    ) -> Result<()> {
        let [key, inner_keys @ ..] = keys else {
            edit(object);
            return Ok(());
        };
        let inner = object.entry(*key).or_insert_with(|| json!({}));
        let inner = inner.as_object_mut().with_context(|| format!("{key} is not an object"))?;
        Self::edit_object(inner, inner_keys, edit)?;
        if inner.is_empty() {
            object.remove(*key);
        }
        Ok(())
    }
}

/// Atomically replaces the content of the file `path`, and keeps its owner, group, mode and ACL.
fn rewrite_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (metadata, mut acl) = (fs::metadata(path)?, vec![0; 64 << 10]);
    let acl_size = match getxattr(path, ACL_ATTRIBUTE, &mut acl) {
        Err(Errno::NODATA | Errno::NOTSUP) => None,
        result => Some(result?),
    };
    let create_file = |temporary_path: &Path| {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(temporary_path)?;
        file.write_all(bytes)?;
        fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
        file.set_permissions(metadata.permissions())?;
        acl_size.map_or(Ok(()), |size| fsetxattr(&file, ACL_ATTRIBUTE, &acl[..size], XattrFlags::empty()))?;
        Ok(file)
    };
    blindlist_runtime::replace_file_with(path, create_file).map(drop)
}

/// Returns Chromium's files with the entries of `extension_id` set or, without `update_url`, removed.
pub fn edit_chromium_policies(root: &Path, extension_id: &str, update_url: Option<&str>) -> Result<Vec<PolicyFile>> {
    let mut files = read_chromium_files(&root.join(CHROMIUM_DIRECTORY))?;
    let entries = [
        (INSTALL_POLICY, update_url.map(|url| format!("{extension_id};{url}"))),
        (PRIVATE_WINDOW_POLICY, update_url.map(|_| extension_id.to_owned())),
    ];
    for (name, entry) in entries {
        for PolicyFile { path, content, .. } in &mut files {
            let Some(list) = content.get_mut(name) else { continue };
            let list = list.as_array_mut().with_context(|| format!("{name} in {} is not a list", path.display()))?;
            let entry_count = list.len();
            list.retain(|entry| !entry.as_str().is_some_and(|entry| entry.starts_with(extension_id)));
            if list.is_empty() && entry_count > 0 {
                content.remove(name);
            }
        }
        let Some(entry) = entry else { continue };
        let index = find_effective_file(&files, name);
        let list = files[index].content.entry(name).or_insert(json!([]));
        list.as_array_mut().expect("the type was checked above").push(entry.into());
    }
    let edit_settings = |file: &mut PolicyFile, edit: fn(&mut Map<String, Value>)| {
        PolicyFile::edit_object(&mut file.content, &[SETTINGS_POLICY, extension_id], edit)
            .with_context(|| format!("cannot edit {}", file.path.display()))
    };
    for file in files
        .iter_mut()
        .filter(|file| file.saved.get(SETTINGS_POLICY).is_some_and(|settings| settings.get(extension_id).is_some()))
    {
        edit_settings(file, |settings| settings.retain(|key, value| key != "toolbar_pin" || value != "force_pinned"))?;
    }
    if update_url.is_some() {
        let index = find_effective_file(&files, SETTINGS_POLICY);
        edit_settings(&mut files[index], |settings| {
            _ = settings.entry("toolbar_pin").or_insert("force_pinned".into())
        })?;
    }
    Ok(files)
}

/// Returns the index of the file whose policy `name` is in effect, or else that of the own file.
fn find_effective_file(files: &[PolicyFile], name: &str) -> usize {
    let index = files.iter().rposition(|file| file.content.contains_key(name));
    let index = index.or_else(|| files.iter().position(|file| file.path.ends_with(CHROMIUM_FILE_NAME)));
    index.expect("the own file is always read")
}

/// Returns the own file and those that name one of the three policies, by rising precedence.
fn read_chromium_files(directory: &Path) -> Result<Vec<PolicyFile>> {
    let own_path = directory.join(CHROMIUM_FILE_NAME);
    let mut files = vec![PolicyFile::parse(own_path.clone(), &read_optional_file(&own_path)?.unwrap_or("{}".into()))?];
    if directory.exists() {
        for entry in fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
            let path = entry?.path();
            let bytes = if path.is_file() && path != own_path { read_optional_file(&path)? } else { None };
            let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or_default());
            if [INSTALL_POLICY, PRIVATE_WINDOW_POLICY, SETTINGS_POLICY].iter().any(|name| text.contains(name)) {
                files.push(PolicyFile::parse(path, &bytes.unwrap_or_default())?);
            }
        }
    }
    files.sort_by(|first, second| first.path.cmp(&second.path));
    Ok(files)
}

/// Returns Firefox's file with the extension's entry set or, without `install_url`, all its files with that removed.
pub fn edit_firefox_policies(root: &Path, install_url: Option<&str>) -> Result<Vec<PolicyFile>> {
    let mut paths = Vec::from_iter(FIREFOX_PATHS.iter().map(|path| root.join(path)).filter(|path| path.exists()));
    if install_url.is_some() {
        paths = vec![paths.into_iter().next().unwrap_or(root.join(FIREFOX_PATHS[0]))];
    }
    let mut files = Vec::new();
    for path in paths {
        let bytes = read_optional_file(&path)?.unwrap_or("{}".into());
        if install_url.is_none() && !String::from_utf8_lossy(&bytes).contains(FIREFOX_EXTENSION_ID) {
            continue;
        }
        let mut file = PolicyFile::parse(path, &bytes)?;
        let settings = json!({
            "installation_mode": "force_installed", "install_url": install_url, "private_browsing": true,
            "default_area": "navbar",
        });
        PolicyFile::edit_object(&mut file.content, &["policies", SETTINGS_POLICY], |extensions| {
            match install_url {
                Some(_) => extensions.insert(FIREFOX_EXTENSION_ID.into(), settings),
                None => extensions.remove(FIREFOX_EXTENSION_ID),
            };
        })
        .with_context(|| format!("cannot edit {}", file.path.display()))?;
        files.push(file);
    }
    Ok(files)
}
