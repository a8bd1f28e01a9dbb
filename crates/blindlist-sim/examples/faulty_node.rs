//! Replaces a node of a local test cluster: a worker by one with wrong answers, a frontend by a malicious one.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::config::{LoadedNode, NodeFile};
use blindlist_protocol::{Role, Trust};
use blindlist_runtime::{Driver, FileDisk, OsRandom, Priority, ThreadExecutor, read_clock};
use blindlist_server::{Frontend, Resources};
use blindlist_sim::{Attack, FaultyWorker, intercept_frontend};
use clap::Parser;

/// The process ends by itself after this time.
const MAX_DURATION: Duration = Duration::from_secs(3600);

#[derive(Parser)]
struct Arguments {
    /// The node's configuration file
    config: PathBuf,
    /// A frontend is correct until this file holds the name of an attack, such as AlterShares
    #[arg(long, default_value = "attack")]
    attack_file: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let loaded = NodeFile::load(&arguments.config)?;
    let addresses = loaded.get_bind_addresses()?;
    ensure!(addresses.iter().all(|address| address.ip().is_loopback()), "{addresses:?} are not loopback addresses");
    let (LoadedNode { file, config, secret }, now) = (loaded, read_clock());
    let mut driver = Driver::bind(&addresses)?;
    let is_running = || read_clock().time < now.time + MAX_DURATION;
    if config.node.role == Role::Worker {
        let mut worker = FaultyWorker::new(&config, &secret, Box::new(OsRandom), now)?;
        while is_running() {
            driver.run_once(&mut worker)?;
        }
        return Ok(());
    }
    let executor = Arc::new(ThreadExecutor::new("jobs", Priority::Background));
    let resources = Resources {
        disk: Arc::new(FileDisk::open(&file.data_directory)?),
        disk_executor: executor.clone(),
        compute_executor: executor,
        random: Box::new(OsRandom),
    };
    let frontend = Frontend::new(&config, secret.clone(), resources, now)?;
    let (mut node, start_attack) =
        intercept_frontend(frontend, &secret, Trust::new(&config.trust)?, Box::new(OsRandom), now);
    while is_running() {
        driver.run_once(&mut node)?;
        if let Some(name) = std::fs::read_to_string(&arguments.attack_file).ok().filter(|name| !name.is_empty()) {
            let attack = Attack::ALL
                .into_iter()
                .chain([Attack::HideKeyStatements, Attack::AnnounceFalseKeyStatements, Attack::ListFalseProfiles])
                .find(|attack| format!("{attack:?}") == name.trim());
            start_attack(attack.with_context(|| format!("{name:?} is not the name of an attack"))?);
        }
    }
    Ok(())
}
