//! Times the library's ways to check URLs. `extension/test/measure.js` runs it.
//!
//! `measure_checks CLIENT_TOML URL_FILE [FILTER_SOURCE]`

use std::error::Error;
use std::fs;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use blindlist_client::{CallerId, CheckResult, CheckUpdate, Client, ClientOptions, read_clock};

const SINGLE_URL_COUNT: usize = 20;

fn print_row(name: &str, start: Instant, results: &[CheckResult]) {
    let refused_count = results.iter().filter(|result| matches!(result, CheckResult::Refused { .. })).count();
    println!("{name}: {} URLs, {:.3} ms, {refused_count} refused", results.len(), start.elapsed().as_secs_f64() * 1e3);
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config_path, url_path, filter_sources @ ..] = arguments.as_slice() else {
        return Err("usage: measure_checks CLIENT_TOML URL_FILE [FILTER_SOURCE]".into());
    };
    let client = Client::start(
        &toml::from_str(&fs::read_to_string(config_path)?)?,
        ClientOptions { filter_sources: filter_sources.into(), ..ClientOptions::default() },
    )?;
    let checker = client.checker();
    std::thread::sleep(Duration::from_secs(3));
    let text = fs::read_to_string(url_path)?;
    let urls: Vec<_> = text.lines().collect();

    // Each row has its own caller, and so an empty cache.
    let start = Instant::now();
    let results: Vec<_> = urls.iter().take(SINGLE_URL_COUNT).map(|url| client.check_url(CallerId(0), url)).collect();
    print_row("Rust, one at a time", start, &results);

    let start = Instant::now();
    print_row("Rust, check_urls", start, &checker.check_urls(CallerId(1), &urls));

    let (start, (sender, events)) = (Instant::now(), mpsc::channel());
    urls.iter().for_each(|url| checker.submit_check(read_clock(), CallerId(2), 0, url.as_bytes(), &sender));
    drop(sender);
    let results = events.iter().filter_map(|event| match event.update {
        CheckUpdate::Final(result) => Some(result),
        CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => None,
    });
    print_row("Rust, submit_check without pacing", start, &results.collect::<Vec<_>>());
    Ok(())
}
