//! The files that register the relay as a native messaging host.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;

pub const NAME: &str = "org.blindlist.agent";
/// A second name of the installed host, which no user's manifest hides. The extension uses it if [`NAME`] reaches no agent.
pub const INSTALLED_NAME: &str = "org.blindlist.installed";
pub const SCRIPT_NAME: &str = "org.blindlist.agent.sh";

#[derive(Clone, Copy)]
pub enum Browser<'a> {
    /// With the IDs of the extensions that may connect.
    Chromium(&'a [String]),
    Firefox,
}

/// A host manifest cannot pass arguments, so it names a script that does.
pub fn create_script(api_socket: &Path) -> Result<String> {
    Ok(format!("#!/bin/sh\n{}", create_relay_command(api_socket)?))
}

/// Like [`create_script`], but a user without access to `api_socket` gets the own registration.
///
/// Chromium refuses that one's manifest if it precedes the installation, and so lacks the extension's ID.
pub fn create_installed_script(api_socket: &Path) -> Result<String> {
    Ok(format!(
        r#"#!/bin/sh
registered="${{XDG_CONFIG_HOME:-$HOME/.config}}/chromium/NativeMessagingHosts/{SCRIPT_NAME}"
[ ! -w {} ] && [ -x "$registered" ] && exec "$registered"
{}"#,
        quote_path(api_socket)?,
        create_relay_command(api_socket)?
    ))
}

fn create_relay_command(api_socket: &Path) -> Result<String> {
    Ok(format!("exec {} extension relay {}\n", quote_path(&std::env::current_exe()?)?, quote_path(api_socket)?))
}

pub fn get_manifest_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.json"))
}

pub fn create_manifest(name: &str, script_path: &Path, browser: Browser) -> Result<Vec<u8>> {
    let path = serde_json::to_value(script_path)?;
    let mut manifest = json!({ "name": name, "description": "Blindlist agent", "path": path, "type": "stdio" });
    match browser {
        Browser::Chromium(ids) => {
            manifest["allowed_origins"] = ids.iter().map(|id| format!("chrome-extension://{id}/")).collect();
        }
        Browser::Firefox => manifest["allowed_extensions"] = json!([super::FIREFOX_EXTENSION_ID]),
    }
    Ok(format!("{manifest:#}\n").into_bytes())
}

fn quote_path(path: &Path) -> Result<String> {
    let text = path.to_str().with_context(|| format!("the path {} is not UTF-8", path.display()))?;
    Ok(format!("'{}'", text.replace('\'', r"'\''")))
}
