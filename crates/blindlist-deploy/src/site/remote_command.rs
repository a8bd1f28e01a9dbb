//! One run of `remote_command`, which ends even if the host stalls.

use std::fs::File;
use std::io::{self, Read, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

const CHUNK_SIZE: u64 = 64 * 1024;
/// The slowest rate at which a host synchronizes a received file, which shows no progress.
const MIN_DISK_BYTES_PER_SECOND: u64 = 10_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A background process, such as the master of shared SSH connections, may keep the pipes open after the command's exit.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives `command` the bytes of `request` and then `file`, and returns its standard output.
///
/// Kills it once it has neither read input nor exited for `timeout`, plus the time to synchronize `file`.
pub(super) fn run_remote_command(
    mut command: Command,
    request: Vec<u8>,
    file: Option<File>,
    timeout: Duration,
) -> io::Result<Vec<u8>> {
    let file_size = file.as_ref().map(File::metadata).transpose()?.map_or(0, |metadata| metadata.len());
    let timeout = timeout + Duration::from_secs(file_size / MIN_DISK_BYTES_PER_SECOND);
    // A stalled descendant must not hold this process's own standard error open.
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let pipes = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
    let ((mut input, mut output), mut errors) = pipes.expect("all are piped");
    let ((progress_sender, progress), (output_sender, outputs), (end_sender, error_end)) =
        (mpsc::channel(), mpsc::channel(), mpsc::channel());
    // A write fails only if the command has ended, and its status then tells more.
    thread::spawn(move || -> io::Result<()> {
        input.write_all(&request)?;
        let Some(file) = file else { return Ok(()) };
        while io::copy(&mut (&file).take(CHUNK_SIZE), &mut input)? > 0 && progress_sender.send(Instant::now()).is_ok() {
        }
        Ok(())
    });
    thread::spawn(move || {
        let mut bytes = Vec::new();
        output_sender.send(output.read_to_end(&mut bytes).map(|_| bytes))
    });
    thread::spawn(move || end_sender.send(io::copy(&mut errors, &mut io::stderr())));
    let mut progress_time = Instant::now();
    let status = loop {
        if let Some(status) = child.try_wait()? {
            break status;
        }
        progress_time = progress.try_iter().last().unwrap_or(progress_time);
        if progress_time.elapsed() > timeout {
            child.kill()?;
            thread::spawn(move || child.wait());
            return Err(io::Error::other(format!("it has made no progress for {} s", timeout.as_secs())));
        }
        thread::sleep(POLL_INTERVAL);
    };
    drop(error_end.recv_timeout(OUTPUT_TIMEOUT));
    if !status.success() {
        return Err(io::Error::other(format!("it ended with {status}")));
    }
    outputs.recv_timeout(timeout).map_err(io::Error::other)?
}
