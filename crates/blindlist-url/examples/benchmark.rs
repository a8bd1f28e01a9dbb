//! Times canonicalisation on one thread: `benchmark FILE`, where the file has one URL per line.

use std::hint::black_box;
use std::time::Instant;

use blindlist_url::{CanonicalUrl, CheckTarget, hash_expression};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bytes = std::fs::read(std::env::args_os().nth(1).ok_or("usage: benchmark FILE")?)?;
    let lines: Vec<&[u8]> = bytes.split(|&byte| byte == b'\n').collect();
    let time_stage = |name: &str, use_url: fn(CanonicalUrl)| {
        let start_time = Instant::now();
        lines.iter().flat_map(|line| CanonicalUrl::parse(line)).for_each(use_url);
        println!("{name}: {} ns per URL", start_time.elapsed().as_nanos() / lines.len() as u128);
    };
    time_stage("parse", |url| drop(black_box(url)));
    time_stage("parse, expressions and hashes", |url| {
        for expression in url.get_expressions() {
            black_box(hash_expression(&expression));
        }
    });
    let start_time = Instant::now();
    lines.iter().for_each(|line| drop(black_box(CheckTarget::parse(line))));
    println!("parse and validate: {} ns per URL", start_time.elapsed().as_nanos() / lines.len() as u128);
    Ok(())
}
