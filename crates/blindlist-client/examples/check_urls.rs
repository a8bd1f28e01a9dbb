//! Checks URLs with an embedded client, and prints each update as it arrives.
//!
//! `cargo run -p blindlist-client --example check_urls -- CLUSTER_DIRECTORY/public/client.toml URL...`

use std::error::Error;
use std::sync::mpsc;

use blindlist_client::{CallerId, CheckResult, CheckUpdate, Client, ClientOptions, read_clock};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (config_path, urls) = arguments.split_first().ok_or("usage: check_urls CLIENT_TOML URL...")?;
    let config = toml::from_str(&std::fs::read_to_string(config_path)?)?;
    // A real program starts its client at boot: a link that opens for a check shows when the user browses.
    let client = Client::start(&config, ClientOptions::default())?;

    let (sender, events) = mpsc::channel();
    for (index, url) in urls.iter().enumerate() {
        client.checker().submit_check(read_clock(), CallerId(0), index as u64, url.as_bytes(), &sender);
    }
    // Each check holds a clone of the sender, so the loop ends after the last result.
    drop(sender);
    for event in events {
        let verdict = match event.update {
            CheckUpdate::Suspected => "suspected".to_owned(),
            CheckUpdate::FirstMatch { found, .. } => format!("suspected of {}", found.threat_type),
            CheckUpdate::Final(CheckResult::Listed { matches, .. }) => format!("listed as {}", matches[0].threat_type),
            CheckUpdate::Final(CheckResult::NotListed { version }) => format!("not listed in version {version}"),
            CheckUpdate::Final(CheckResult::Refused { reason, .. }) => format!("refused: {reason}"),
        };
        println!("{}: {verdict}", urls[event.check_id as usize]);
    }
    Ok(())
}
