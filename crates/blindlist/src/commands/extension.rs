//! `extension`: the native messaging host of the Chromium extension.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Subcommand;
use serde_json::json;

use super::selection::AgentSelection;
use crate::output::print_line;
use blindlist_agent::relay_messages;

const HOST_NAME: &str = "org.blindlist.agent";
/// Chromium derives it from `key` in `extension/manifest.json`.
const EXTENSION_ID: &str = "khdgnhmghfolbhpikfincjgbgnnagigp";

#[derive(Subcommand)]
pub enum Command {
    /// Register the agent as the extension's native messaging host
    Register {
        #[command(flatten)]
        agent: AgentSelection,
        /// The browser's user data directory, such as ~/.config/google-chrome [default: ~/.config/chromium]
        #[arg(long, value_name = "DIR")]
        user_data_dir: Option<PathBuf>,
        /// The ID of the one extension that may connect
        #[arg(long, value_name = "ID", default_value = EXTENSION_ID)]
        extension_id: String,
    },
    /// Relay native messages to the agent; the browser runs this
    #[command(hide = true)]
    Relay { api_socket: PathBuf },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Register { agent, user_data_dir, extension_id } => {
            let user_data_directory = user_data_dir.or_else(find_user_data_directory);
            let directory = user_data_directory.context("HOME is not set; expected --user-data-dir")?;
            let directory = std::path::absolute(directory)?.join("NativeMessagingHosts");
            let api_socket = std::path::absolute(agent.read_agent_file()?.api_socket)?;
            write_host_files(&directory, &api_socket, &extension_id)
                .with_context(|| format!("cannot write the host files in {}", directory.display()))?;
            print_line(format_args!("registered {HOST_NAME} in {}", directory.display()))?;
        }
        Command::Relay { api_socket } => relay_messages(&api_socket)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn find_user_data_directory() -> Option<PathBuf> {
    let config_directory = std::env::var_os("XDG_CONFIG_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    Some(config_directory.or_else(|| Some(std::env::home_dir()?.join(".config")))?.join("chromium"))
}

/// A host manifest cannot pass arguments, so it names a script that does.
fn write_host_files(directory: &Path, api_socket: &Path, extension_id: &str) -> Result<()> {
    fs::create_dir_all(directory)?;
    let script_path = directory.join(format!("{HOST_NAME}.sh"));
    let (binary, api_socket) = (quote_path(&std::env::current_exe()?)?, quote_path(api_socket)?);
    fs::write(&script_path, format!("#!/bin/sh\nexec {binary} extension relay {api_socket}\n"))?;
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o700))?;
    let manifest = json!({
        "name": HOST_NAME,
        "description": "Blindlist agent",
        "path": serde_json::to_value(&script_path)?,
        "type": "stdio",
        "allowed_origins": [format!("chrome-extension://{extension_id}/")],
    });
    Ok(fs::write(directory.join(format!("{HOST_NAME}.json")), format!("{manifest:#}\n"))?)
}

fn quote_path(path: &Path) -> Result<String> {
    let text = path.to_str().with_context(|| format!("the path {} is not UTF-8", path.display()))?;
    Ok(format!("'{}'", text.replace('\'', r"'\''")))
}
