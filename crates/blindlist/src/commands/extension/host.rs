//! The files that register the relay as a native messaging host.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;

pub const NAME: &str = "org.blindlist.agent";
pub const MANIFEST_NAME: &str = "org.blindlist.agent.json";
pub const SCRIPT_NAME: &str = "org.blindlist.agent.sh";

pub enum Browser<'a> {
    /// With the IDs of the extensions that may connect.
    Chromium(&'a [String]),
    Firefox,
}

/// A host manifest cannot pass arguments, so it names a script that does.
pub fn create_script(api_socket: &Path) -> Result<String> {
    let (binary, api_socket) = (quote_path(&std::env::current_exe()?)?, quote_path(api_socket)?);
    Ok(format!("#!/bin/sh\nexec {binary} extension relay {api_socket}\n"))
}

pub fn create_manifest(script_path: &Path, browser: Browser) -> Result<Vec<u8>> {
    let path = serde_json::to_value(script_path)?;
    let mut manifest = json!({ "name": NAME, "description": "Blindlist agent", "path": path, "type": "stdio" });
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
