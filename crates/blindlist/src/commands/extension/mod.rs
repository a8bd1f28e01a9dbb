//! `extension`: installs the browser extension, and is its native messaging host.

mod host;
mod installation;
mod package;
mod policy;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use blindlist_agent::relay_messages;
use clap::Subcommand;

use self::installation::Installation;
use super::selection::AgentSelection;
use crate::output::print_line;

/// Chromium derives the ID of the unpacked extension from `key` in `extension/manifest.json`.
const UNPACKED_EXTENSION_ID: &str = "khdgnhmghfolbhpikfincjgbgnnagigp";
/// As in `extension/manifest.json`.
const FIREFOX_EXTENSION_ID: &str = "extension@blindlist.org";

#[derive(Subcommand)]
pub enum Command {
    /// Install the extension by policy in Chromium and Firefox, for all users; needs root
    Install {
        #[command(flatten)]
        agent: AgentSelection,
        /// Give Firefox this copy of the package, which Mozilla has signed
        #[arg(long, value_name = "FILE")]
        signed_xpi: Option<PathBuf>,
        #[command(flatten)]
        installation: Installation,
    },
    /// Remove what `install` has written; needs root
    Uninstall {
        #[command(flatten)]
        installation: Installation,
    },
    /// Register an agent as the native messaging host of this user's browsers
    Register {
        #[command(flatten)]
        agent: AgentSelection,
        /// Register only in this user data directory, such as ~/.config/google-chrome [default: ~/.config/chromium, and Firefox]
        #[arg(long, value_name = "DIR")]
        user_data_dir: Option<PathBuf>,
        /// The ID of the one Chromium extension that may connect [default: the installed and the unpacked one]
        #[arg(long, value_name = "ID")]
        extension_id: Option<String>,
    },
    /// Relay native messages to the agent; the browser runs this
    #[command(hide = true)]
    Relay { api_socket: PathBuf },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Install { agent, signed_xpi, installation } => {
            installation
                .install_extension(&host::create_installed_script(&read_socket_path(agent)?)?, signed_xpi.as_deref())?;
        }
        Command::Uninstall { installation } => installation.uninstall_extension()?,
        Command::Register { agent, user_data_dir, extension_id } => {
            register_host(&host::create_script(&read_socket_path(agent)?)?, user_data_dir, extension_id)?;
        }
        Command::Relay { api_socket } => relay_messages(&api_socket)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn read_socket_path(agent: AgentSelection) -> Result<PathBuf> {
    Ok(std::path::absolute(agent.read_agent_file()?.api_socket)?)
}

/// A user's manifest takes precedence over the one that `install` has written.
fn register_host(script: &str, user_data_directory: Option<PathBuf>, extension_id: Option<String>) -> Result<()> {
    let chromium_ids = match extension_id {
        Some(id) => vec![id],
        None => [UNPACKED_EXTENSION_ID.to_owned()].into_iter().chain(installation::read_chromium_id()?).collect(),
    };
    let home_directory = std::env::home_dir().filter(|_| user_data_directory.is_none());
    let config_directory = std::env::var_os("XDG_CONFIG_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    let config_directory = config_directory.or_else(|| Some(home_directory.as_ref()?.join(".config")));
    let chromium_directory = user_data_directory.or_else(|| Some(config_directory?.join("chromium")));
    let chromium_directory = chromium_directory.context("HOME is not set; expected --user-data-dir")?;
    let chromium = (chromium_directory.join("NativeMessagingHosts"), host::Browser::Chromium(&chromium_ids));
    let firefox = home_directory.map(|home| (home.join(".mozilla/native-messaging-hosts"), host::Browser::Firefox));
    for (directory, browser) in [chromium].into_iter().chain(firefox) {
        let directory = std::path::absolute(directory)?;
        let script_path = directory.join(host::SCRIPT_NAME);
        write_file(&script_path, script.as_bytes(), 0o700)?;
        let manifest = host::create_manifest(host::NAME, &script_path, browser)?;
        write_file(&host::get_manifest_path(&directory, host::NAME), &manifest, 0o644)?;
        print_line(format_args!("registered {} in {}", host::NAME, directory.display()))?;
    }
    Ok(())
}

fn write_file(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    blindlist_deploy::durable_file::replace_file(path, bytes, mode)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns `None` if `path` does not exist.
fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}
