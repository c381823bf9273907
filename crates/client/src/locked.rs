//! A file that one process at a time reads and appends to.

use std::{
    fs::{File, TryLockError},
    io::{self, Read},
    path::Path,
};

/// It is locked for as long as this lives.
pub(crate) struct LockedFile(pub(crate) File);

impl LockedFile {
    /// Opens or creates the file, and reads it. `None` if somebody else has it.
    pub(crate) fn open(path: &Path) -> io::Result<Option<(Self, Vec<u8>)>> {
        let file = File::options().read(true).append(true).create(true).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        let (mut file, mut bytes) = (Self(file), Vec::new());
        file.0.read_to_end(&mut bytes)?;
        Ok(Some((file, bytes)))
    }
}

impl Drop for LockedFile {
    /// Closing is not enough: a child that another thread is just starting shares the lock.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}
