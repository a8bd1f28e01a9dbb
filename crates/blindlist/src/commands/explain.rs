//! `explain`: the canonical form and the expressions of a URL.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::process::ExitCode;

use anyhow::{Context, Result};
use blindlist_url::CanonicalUrl;
use serde_json::json;

use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The URL; the scheme is optional
    url: OsString,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let url = CanonicalUrl::parse(arguments.url.as_bytes()).context("invalid URL")?;
    if arguments.json {
        print_json(&json!({ "canonical": url.as_str(), "expressions": url.get_expressions() }))?;
    } else {
        print_line(format_args!(
            "canonical: {}\nexpressions:\n  {}",
            url.as_str(),
            url.get_expressions().join("\n  ")
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}
