//! Runs each kind of misbehaving session in turn against both operators of a cluster on loopback, from 127.0.0.2.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use blindlist_protocol::{ClientConfig, Operator, Trust};
use blindlist_runtime::{Driver, OsRandom, read_clock};
use blindlist_sim::{MisbehavingSessions, Misbehavior};
use clap::Parser;

/// The last part of each kind's duration, in which its sessions release their leases.
const RELEASE_DURATION: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The cluster's client configuration.
    client_config: PathBuf,
    /// The sessions at each frontend of the first group.
    session_count: u32,
    /// The duration of each kind.
    duration_seconds: u64,
}

fn run_sessions(arguments: &Arguments, config: &ClientConfig, operator: Operator) -> Result<()> {
    let trust = Arc::new(Trust::new(&config.trust)?);
    let directory =
        trust.verify_directory(operator, &config.directories[operator.index()], read_clock().unix_seconds)?;
    let addresses = &directory.groups[0].frontends;
    ensure!(
        addresses.iter().all(|address| address.ip().is_loopback()),
        "the frontends {addresses:?} are not on loopback"
    );
    for misbehavior in Misbehavior::ALL {
        let mut driver = Driver::bind(&[SocketAddr::from(([127, 0, 0, 2], 0))])?;
        let mut sessions = MisbehavingSessions::new(
            &trust,
            operator,
            addresses,
            misbehavior,
            arguments.session_count,
            Box::new(OsRandom),
        );
        let end_time = Instant::now() + Duration::from_secs(arguments.duration_seconds);
        println!("{misbehavior:?} at operator {operator:?}");
        while Instant::now() < end_time {
            sessions.is_releasing = Instant::now() + RELEASE_DURATION >= end_time;
            driver.run_once(&mut sessions)?;
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let config = &toml::from_str(&std::fs::read_to_string(&arguments.client_config)?)?;
    std::thread::scope(|scope| {
        let threads = Operator::BOTH.map(|operator| scope.spawn(move || run_sessions(arguments, config, operator)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the sessions do not panic"))
    })
}
