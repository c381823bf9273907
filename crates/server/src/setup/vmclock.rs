//! The hypervisor's generation counter, which changes whenever the machine is loaded from a snapshot.
//!
//! Linux shows it in a VMClock device, laid out as in its `include/uapi/linux/vmclock-abi.h`. The hypervisor
//! changes the counter before the machine runs again, so a read is never out of date.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use crate::ConfigError;

const DEFAULT_PATH: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: u64 = 0x18;
const FLAG_HAS_GENERATION: u64 = 1 << 8;
const GENERATION_OFFSET: u64 = 0x68;

pub(crate) struct VmClock {
    device: File,
    /// The counter when the device was opened.
    pub(crate) generation: u64,
}

impl VmClock {
    /// Opens the device that the settings name, or else the machine's own if it has a usable one.
    pub(crate) fn find(configured: Option<&Path>) -> Result<Option<Self>, ConfigError> {
        match (Self::open(configured.unwrap_or(DEFAULT_PATH.as_ref())), configured) {
            (Ok(clock), _) => Ok(Some(clock)),
            (Err(error), Some(path)) => Err(ConfigError::new(
                "vmclock",
                format!("cannot use {}: {error}", path.display()),
                "name a VMClock device that this user can read, or remove the key",
            )),
            (Err(error), None) => {
                if error.kind() != io::ErrorKind::NotFound {
                    tracing::warn!(%error, "cannot use {DEFAULT_PATH}: only peers can tell this replica of a restore");
                }
                Ok(None)
            }
        }
    }

    fn open(path: &Path) -> io::Result<Self> {
        let device = File::open(path)?;
        if !read(&device, 0)?.to_le_bytes().starts_with(MAGIC) {
            return Err(io::Error::other("it is not a VMClock device"));
        }
        if read(&device, FLAGS_OFFSET)? & FLAG_HAS_GENERATION == 0 {
            return Err(io::Error::other("the hypervisor keeps no generation counter in it"));
        }
        Ok(Self { generation: read(&device, GENERATION_OFFSET)?, device })
    }

    /// A device that can no longer be read counts as changed.
    pub(crate) fn has_changed(&self) -> bool {
        read(&self.device, GENERATION_OFFSET).ok() != Some(self.generation)
    }
}

fn read(device: &File, offset: u64) -> io::Result<u64> {
    let mut bytes = [0; 8];
    device.read_exact_at(&mut bytes, offset)?;
    Ok(u64::from_le_bytes(bytes))
}
