//! This machine's scan kernels and memory.

use anyhow::{Result, bail, ensure};
use blindlist_protocol::{DeploymentSpec, STORE_COUNT};
use blindlist_scan::Backend;
use blindlist_table::RECORD_SIZE;

/// Returns the backend called `name`, by default the fastest, if this CPU supports it.
pub fn select_backend(name: Option<&str>) -> Result<Backend> {
    let backend = name.map_or_else(|| Ok(Backend::detect()), str::parse)?;
    ensure!(
        backend.is_supported(),
        "this CPU does not support backend {backend}; the fastest here is {}",
        Backend::detect()
    );
    Ok(backend)
}

/// Refuses a loopback cluster whose copies of the table alone exceed this machine's memory.
#[cfg_attr(not(feature = "tools"), expect(dead_code))]
pub fn check_memory(spec: &DeploymentSpec, max_records: u64) -> Result<()> {
    let read_total = || {
        let text = std::fs::read_to_string("/proc/meminfo").ok()?;
        Some(text.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0)
    };
    let cell_copy_count = spec.settings.get_assignment().get_copy_count();
    let copy_count = (2 * STORE_COUNT + spec.publisher_count) as f64 + 2.0 * spec.cell_count as f64 * cell_copy_count;
    let required = copy_count * max_records as f64 * RECORD_SIZE as f64;
    if let Some(total) = read_total().filter(|&total| required > total) {
        bail!(
            "max_records {max_records} needs over {:.0} GB for all roles; this machine has {:.0} GB. \
             Use `cluster generate --placement` for several machines",
            required / 1e9,
            total / 1e9
        );
    }
    Ok(())
}
