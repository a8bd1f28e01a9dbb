//! Checks URLs with an embedded client, and prints each update as it arrives. No call of the library blocks.
//!
//! `cargo run -p blindlist-client --example check_urls -- CLIENT_TOML STATE_DIRECTORY FILTER_SOURCE URL...`

use std::error::Error;
use std::sync::mpsc;

use blindlist_client::{CallerId, CheckResult, CheckUpdate, Client, ClientOptions, read_clock};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config_path, state_directory, filter_source, urls @ ..] = &arguments[..] else {
        return Err("usage: check_urls CLIENT_TOML STATE_DIRECTORY FILTER_SOURCE URL...".into());
    };
    let options = ClientOptions {
        state_directory: Some(state_directory.into()),
        filter_sources: vec![filter_source.clone()],
        ..ClientOptions::default()
    };
    // A real program starts its client at boot: a link that opens for a check shows when the user browses.
    let client = Client::start(&toml::from_str(&std::fs::read_to_string(config_path)?)?, options)?;
    let (protection_sender, changes) = mpsc::channel();
    client.checker().subscribe_to_protection(protection_sender);
    let indicator =
        std::thread::spawn(move || changes.iter().for_each(|protection| eprintln!("protection: {protection:?}")));

    let (sender, events) = mpsc::channel();
    for (index, url) in urls.iter().enumerate() {
        client.checker().submit_check(read_clock(), CallerId(0), index as u64, url.as_bytes(), &sender);
    }
    // Each check holds a clone of the sender, so the loop ends after the last result.
    drop(sender);
    // A browser runs this loop on a helper thread, and posts each event to its UI thread.
    for event in events {
        let action = match event.update {
            CheckUpdate::Final(CheckResult::Listed { .. }) => "listed; show the warning",
            CheckUpdate::Final(CheckResult::NotListed { .. }) => "not listed; open the page",
            CheckUpdate::Final(CheckResult::Refused { suspected: false, .. }) => "refused; open the page as unchecked",
            CheckUpdate::Final(CheckResult::Refused { suspected: true, .. }) => {
                "suspected and refused; show the warning"
            }
            CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => {
                "suspected; hold the request and show a neutral page"
            }
        };
        println!("{}: {action}", urls[event.check_id as usize]);
    }
    drop(client);
    indicator.join().map_err(|_| "the indicator thread panicked".into())
}
