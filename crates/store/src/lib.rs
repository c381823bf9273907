//! What a replica keeps on disk, over an interface small enough to simulate.

mod disk;
pub mod frame;

pub use disk::{Disk, File, RealDisk, RealFile, SimDisk, SimFile};
