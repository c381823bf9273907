//! What a replica keeps on disk, over an interface small enough to simulate.

pub mod backup;
mod disk;
pub mod frame;
pub mod history;
mod log;
pub mod snapshot;
mod version;

pub use disk::{Disk, File, RealDisk, RealFile, SimDisk, SimFile, Volume};
pub use history::{History, HistoryOptions, HistoryOwner, HistoryReader, Lineage, Salt};
pub use log::{Life, Log, LogContents, LogOptions, Logged, Nonce, Owner, ScannedLog};
pub use version::{FOREIGN_DATA, left_out};
