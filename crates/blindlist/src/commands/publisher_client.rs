//! What the commands that use the publisher's local API share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindlist_api::ApiError;
use blindlist_api::publisher_api::{Command, PublishReport, TableSize, send_audited_command, send_command};
use blindlist_deploy::config::{NodeFile, read_toml};
use blindlist_protocol::{Trust, TrustAnchors};
use blindlist_sources::AuditNote;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::launcher::LocalCluster;
use crate::output::{print_json, print_progress};

#[cfg(feature = "tools")]
const AGENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct PublisherArguments {
    /// The cluster directory
    #[arg(long, required_unless_present = "config")]
    pub dir: Option<PathBuf>,
    /// The configuration file of a publisher on this machine, instead of --dir
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// The longest wait for the publisher
    #[arg(long, value_name = "SECONDS", default_value_t = 1800, value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    timeout: u64,
}

/// The arguments of a command that writes a version.
#[derive(clap::Args)]
pub struct WriteArguments {
    #[command(flatten)]
    pub publisher: PublisherArguments,
    /// Report the effect without writing a version
    #[arg(long)]
    pub dry_run: bool,
    /// Why the change is made, for `feeds log`
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
}

/// What a command that writes a version prints.
#[derive(Serialize)]
pub struct Summary<T> {
    #[serde(flatten)]
    pub result: T,
    pub dry_run: bool,
}

/// A publisher on this machine.
pub struct PublisherClient {
    pub socket: PathBuf,
    pub data_directory: PathBuf,
    pub trust: Trust,
    pub timeout: Duration,
    #[cfg(feature = "tools")]
    cluster_directory: Option<PathBuf>,
}

/// Refuses the name of an existing file, which is often also a valid host name.
pub fn check_url_arguments(urls: &[String]) -> Result<()> {
    for url in urls {
        ensure!(
            !Path::new(url).is_file(),
            "{url:?} is a file; pass its URLs as arguments, or start a URL with http://"
        );
    }
    Ok(())
}

impl PublisherArguments {
    pub fn find_publisher(&self) -> Result<PublisherClient> {
        let path = match &self.dir {
            Some(directory) => {
                LocalCluster::open(directory).map(|cluster| cluster.get_config_path(cluster.find_publisher()))?
            }
            None => self.config.clone().context("expected --dir or --config")?,
        };
        let file = NodeFile::read(&path)?;
        let section = file.publisher.with_context(|| format!("{} lacks the [publisher] section", path.display()))?;
        Ok(PublisherClient {
            socket: section.api_socket,
            data_directory: file.data_directory,
            trust: Trust::new(&read_toml::<TrustAnchors>(&file.trust_file)?)?,
            timeout: Duration::from_secs(self.timeout),
            #[cfg(feature = "tools")]
            cluster_directory: self.dir.clone(),
        })
    }

    /// Returns the result of `command`, which writes no version.
    pub fn run_query<T: DeserializeOwned>(&self, command: &Command) -> Result<T> {
        let client = self.find_publisher()?;
        Ok(send_command(&client.socket, command, client.timeout)?)
    }
}

impl WriteArguments {
    /// Describes the command `action` for the audit trail. Under `sudo`, the user is the one who has called that.
    pub fn create_note(&self, action: &str, subjects: Vec<String>) -> AuditNote {
        let user = ["SUDO_USER", "LOGNAME", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
        let user = user.unwrap_or_else(|| format!("uid {}", rustix::process::getuid().as_raw()));
        AuditNote { user, action: action.to_owned(), subjects, reason: self.reason.clone() }
    }

    /// Runs `command`, which is the `action` on `subjects`, and prints its effect.
    pub fn run_command(&self, action: &str, subjects: Vec<String>, command: &Command) -> Result<()> {
        let (client, dry_run, note) =
            (self.publisher.find_publisher()?, self.dry_run, self.create_note(action, subjects));
        let send = || send_audited_command::<PublishReport>(&client.socket, command, &note, client.timeout);
        print_json(&client.write_version(dry_run, send, |report| *report)?)
    }
}

impl PublisherClient {
    pub fn read_table_size(&self) -> Result<TableSize> {
        Ok(send_command(&self.socket, &Command::GetTableSize, self.timeout)?)
    }

    /// Calls `send` with progress messages, and waits until a cluster's agent uses the new version.
    pub fn write_version<T>(
        &self,
        dry_run: bool,
        send: impl FnOnce() -> Result<T, ApiError>,
        get_report: impl FnOnce(&T) -> PublishReport,
    ) -> Result<Summary<T>> {
        if !dry_run {
            print_progress("waiting for both operators to save the changes; Ctrl-C may not withdraw them");
        }
        let result = send()?;
        let report = get_report(&result);
        if !report.has_changes() {
            print_progress("no record is added, changed or removed");
        }
        #[cfg(feature = "tools")]
        if let Some(directory) = self.cluster_directory.as_deref().filter(|_| !dry_run) {
            self.wait_for_agent(directory, report.version);
        }
        Ok(Summary { result, dry_run })
    }

    /// Lets a check that follows the command see `version`, which is saved either way.
    #[cfg(feature = "tools")]
    fn wait_for_agent(&self, directory: &Path, version: u64) {
        let wait = |cluster: LocalCluster| cluster.wait_for_agent_version(version, AGENT_TIMEOUT);
        let cause = match LocalCluster::open(directory).and_then(wait) {
            Ok(()) => return,
            Err(blindlist_launcher::ClusterError::Timeout { .. }) => {
                format!("clients adopt it within {} s (freshness_ms)", self.trust.link_profile().freshness_ms / 1000)
            }
            Err(error) => error.to_string(),
        };
        print_progress(format_args!("version {version} is saved, but checks do not use it yet: {cause}"));
    }
}
