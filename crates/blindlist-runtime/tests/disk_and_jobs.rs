//! The real disk and executor.

use std::io::{ErrorKind, Write};
use std::sync::mpsc::channel;

use blindlist_runtime::{Disk, Executor, FileDisk, Priority, ThreadExecutor};

#[test]
fn directory_is_exclusive_and_keeps_files() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("a/b");
    let disk = FileDisk::open(&directory).unwrap();
    assert_eq!(FileDisk::open(&directory).unwrap_err().kind(), ErrorKind::WouldBlock);
    disk.save_file("y", &[b"1", b"23"]).unwrap();
    disk.save_file("x", &[]).unwrap();
    assert_eq!(disk.read_file("z").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.write_file("../z", &[]).unwrap_err().kind(), ErrorKind::InvalidInput);
    drop(disk);
    let disk = FileDisk::open(&directory).unwrap();
    assert_eq!(disk.list_files().unwrap(), ["x", "y"]);
    assert_eq!(disk.read_file("y").unwrap(), b"123");
}

#[test]
fn background_jobs_run_in_order_at_lower_priority() {
    let get_nice = || rustix::process::getpriority_process(None).unwrap();
    let normal_nice = get_nice();
    let executor = ThreadExecutor::new("test", Priority::Background);
    let (sender, receiver) = channel();
    for index in 0..100 {
        let sender = sender.clone();
        executor.submit_job(Box::new(move || sender.send((index, get_nice())).unwrap()));
    }
    for expected in 0..100 {
        assert_eq!(receiver.recv().unwrap(), (expected, (normal_nice + 5).min(19)));
    }
    assert_eq!(get_nice(), normal_nice);
}

#[cfg(unix)]
#[test]
fn public_disk_lets_other_users_read_its_files_but_no_foreign_ones() {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o750)).unwrap();
    // A file keeps its mode when it is truncated, so `new.tmp` has the effect of the umask 0027.
    for name in ["old", "foreign", "new.tmp"] {
        fs::File::create(directory.path().join(name)).unwrap().set_permissions(Permissions::from_mode(0o640)).unwrap();
    }
    FileDisk::open_public(&directory, |name| name == "old").unwrap().save_file("new", &[b"contents"]).unwrap();
    let get_mode = |name| fs::metadata(directory.path().join(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!([".", "old", "new", "foreign"].map(get_mode), [0o755, 0o644, 0o644, 0o640]);
}

#[test]
fn page_cache_read_fills_the_whole_buffer_or_fails() {
    let (mut file, mut buffer) = (tempfile::tempfile().unwrap(), [0; 4]);
    file.write_all(b"0123456789").unwrap();
    let reader = blindlist_runtime::PageCacheReader::default();
    match reader.read_page_cache(&file, 3, &mut buffer) {
        // Other systems have no such read, and neither has tmpfs. The CI job `tests/disk` uses a disk.
        Err(error) if error.kind() == ErrorKind::Unsupported || !cfg!(target_os = "linux") => {}
        result => assert_eq!((result.ok(), &buffer), (Some(()), b"3456")),
    }
    reader.read_page_cache(&file, 7, &mut buffer).unwrap_err();
}
