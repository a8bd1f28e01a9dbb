//! A directory in memory that distinguishes written from durable state.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Disk, Random, lock};

type Contents = Arc<Vec<u8>>;
/// File names and their inode numbers.
type Directory = BTreeMap<String, u64>;

/// The contents of each file, by name.
pub type DiskImage = BTreeMap<String, Contents>;

#[derive(Clone, Default)]
struct Inode {
    written: Contents,
    durable: Contents,
}

/// An atomic change of the directory: a creation, a removal, or both for a rename.
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, u64)>,
}

impl DirectoryChange {
    fn apply_to(&self, directory: &mut Directory) {
        if let Some(name) = &self.removed {
            directory.remove(name);
        }
        directory.extend(self.added.clone());
    }
}

#[derive(Default)]
struct State {
    inodes: BTreeMap<u64, Inode>,
    next_inode_number: u64,
    directory: Directory,
    durable_directory: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    free_size: Option<usize>,
    remaining_operation_count: Option<u64>,
}

impl State {
    fn find_inode_number(&self, name: &str) -> io::Result<u64> {
        self.directory.get(name).copied().ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("no file {name}")))
    }

    fn find_inode(&mut self, name: &str) -> io::Result<&mut Inode> {
        let number = self.find_inode_number(name)?;
        Ok(self.inodes.entry(number).or_default())
    }

    fn change_directory(&mut self, removed: Option<&str>, added: Option<(&str, u64)>) {
        let added = added.map(|(name, number)| (name.to_owned(), number));
        let change = DirectoryChange { removed: removed.map(str::to_owned), added };
        change.apply_to(&mut self.directory);
        self.unsynced_changes.push(change);
    }

    fn create_file(&mut self, name: &str, inode: Inode) {
        self.next_inode_number += 1;
        self.inodes.insert(self.next_inode_number, inode);
        self.change_directory(None, Some((name, self.next_inode_number)));
    }

    fn sync_directory(&mut self) {
        self.durable_directory = self.directory.clone();
        self.unsynced_changes.clear();
        let mut inodes = std::mem::take(&mut self.inodes);
        self.inodes = self.directory.values().filter_map(|number| inodes.remove_entry(number)).collect();
    }
}

/// A [`Disk`] in memory. Only `sync_file` makes contents durable, and only `sync_directory` makes names durable.
#[derive(Default)]
pub struct SimulatedDisk {
    state: Mutex<State>,
    has_failed: AtomicBool,
}

impl SimulatedDisk {
    /// Returns the files as a running process sees them.
    pub fn get_image(&self) -> DiskImage {
        let state = lock(&self.state);
        state.directory.iter().map(|(name, number)| (name.clone(), state.inodes[number].written.clone())).collect()
    }

    /// Returns the files as they are after a power loss that drops everything unsynced.
    pub fn get_durable_image(&self) -> DiskImage {
        let state = lock(&self.state);
        let entries = state.durable_directory.iter();
        entries.map(|(name, number)| (name.clone(), state.inodes[number].durable.clone())).collect()
    }

    /// Replaces all files, durably, with `image`.
    pub fn restore_image(&self, image: &DiskImage) {
        let mut state = lock(&self.state);
        state.directory.clear();
        for (name, contents) in image {
            state.create_file(name, Inode { written: contents.clone(), durable: contents.clone() });
        }
        state.sync_directory();
    }

    /// Removes all files.
    pub fn wipe(&self) {
        self.restore_image(&DiskImage::new());
    }

    /// Flips one bit of a random file or truncates it. Returns its name, or `None` if there is no non-empty file.
    pub fn corrupt_file(&self, random: &mut dyn Random) -> Option<String> {
        let mut image = self.get_image();
        image.retain(|_, contents| !contents.is_empty());
        let (name, contents) = image.iter().nth(random.next_below(image.len() as u64) as usize)?;
        let mut bytes = contents.to_vec();
        let offset = random.next_below(bytes.len() as u64) as usize;
        match random.next_below(4) {
            0 => bytes.truncate(offset),
            _ => bytes[offset] ^= 1 << random.next_below(8),
        }
        let contents = Arc::new(bytes);
        let mut state = lock(&self.state);
        *state.find_inode(name).ok()? = Inode { written: contents.clone(), durable: contents };
        Some(name.clone())
    }

    /// Makes writes fail, with a partial file, once `free_size` more bytes have been written. `None` ends the limit.
    pub fn set_free_size(&self, free_size: Option<usize>) {
        lock(&self.state).free_size = free_size;
    }

    /// Lets `operation_count` more modifying operations succeed and fails all later operations. `None` ends this.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        lock(&self.state).remaining_operation_count = operation_count;
        self.has_failed.store(false, Relaxed);
    }

    /// Returns whether an operation has failed because of [`fail_after`](Self::fail_after).
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Drops everything unsynced in half of the calls. Otherwise keeps a random subset of the unsynced directory
    /// changes, and for each unsynced file its old contents, its new contents, a prefix of them, or zeros.
    pub fn lose_power(&self, random: &mut dyn Random) {
        let state = &mut *lock(&self.state);
        let drops_everything = random.next_below(2) == 0;
        state.directory = state.durable_directory.clone();
        for change in &state.unsynced_changes {
            if !drops_everything && random.next_below(2) == 0 {
                if let Some((_, number)) = &change.added {
                    // A file has one name, even if an earlier rename of it was dropped.
                    state.directory.retain(|_, other| other != number);
                }
                change.apply_to(&mut state.directory);
            }
        }
        for inode in state.inodes.values_mut().filter(|inode| !Arc::ptr_eq(&inode.written, &inode.durable)) {
            let size = inode.written.len();
            inode.durable = match if drops_everything { 0 } else { random.next_below(4) } {
                0 => inode.durable.clone(),
                1 => inode.written.clone(),
                2 => Arc::new(inode.written[..random.next_below(size as u64) as usize].to_vec()),
                _ => Arc::new(vec![0; size]),
            };
            inode.written = inode.durable.clone();
        }
        state.sync_directory();
    }

    fn begin_read(&self) -> io::Result<MutexGuard<'_, State>> {
        if self.has_failed() { Err(io::Error::other("simulated disk failure")) } else { Ok(lock(&self.state)) }
    }

    fn begin_change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = lock(&self.state);
        match &mut state.remaining_operation_count {
            Some(0) => self.has_failed.store(true, Relaxed),
            Some(count) => *count -= 1,
            None => {}
        }
        drop(state);
        self.begin_read()
    }
}

impl Disk for SimulatedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.begin_read()?.directory.keys().filter(|name| !name.contains('/')).cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.begin_read()?.find_inode(name)?.written.to_vec())
    }

    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        let mut state = self.begin_change()?;
        let mut bytes = parts.concat();
        let mut result = Ok(());
        if let Some(free_size) = &mut state.free_size {
            if bytes.len() > *free_size {
                bytes.truncate(*free_size);
                result = Err(io::Error::new(ErrorKind::StorageFull, "simulated disk is full"));
            }
            *free_size -= bytes.len();
        }
        if !state.directory.contains_key(name) {
            state.create_file(name, Inode::default());
        }
        state.find_inode(name)?.written = Arc::new(bytes);
        result
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_change()?;
        let inode = state.find_inode(name)?;
        inode.durable = inode.written.clone();
        Ok(())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_change()?;
        let number = state.find_inode_number(from)?;
        state.change_directory(Some(from), Some((to, number)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_change()?;
        state.find_inode_number(name)?;
        state.change_directory(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.begin_change()?.sync_directory();
        Ok(())
    }
}
