//! `explain`: the canonical form and the expressions of a URL.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::process::ExitCode;

use anyhow::{Context, Result};
use blindlist_url::{CanonicalUrl, CheckTarget};
use serde_json::json;

use crate::output::{print_json, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The URL; the scheme is optional
    url: OsString,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let CheckTarget { url, defect } = CheckTarget::parse(arguments.url.as_bytes()).context("invalid URL")?;
    if let Some(defect) = defect {
        print_progress(format_args!("`check` refuses this text unless an expression is listed: {defect}"));
    }
    let canonical = url.as_ref().map(CanonicalUrl::as_str);
    let expressions = url.as_ref().map(CanonicalUrl::get_expressions).unwrap_or_default();
    if arguments.json {
        print_json(&json!({ "canonical": canonical, "expressions": expressions }))?;
    } else if let Some(canonical) = canonical {
        print_line(format_args!("canonical: {canonical}\nexpressions:\n  {}", expressions.join("\n  ")))?;
    } else {
        print_line("The URL has no host, so it has no expressions and cannot be listed.")?;
    }
    Ok(ExitCode::SUCCESS)
}
