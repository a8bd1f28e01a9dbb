//! The real disk and executor.

use std::io::ErrorKind;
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
