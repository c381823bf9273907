//! One replica as a process: the threads, sockets and clock that `kestrel-node` leaves out.
//!
//! ```text
//!  members ─── port ──── API ── Gateway ─┐           ┌─ log
//!                                        ▼           ├─ execution       threads
//!  replicas ── peers ◄──────────► Switchboard ◄────► ├─ archive
//!                                        ▲           ├─ snapshots
//!  operator ── admin ────────────────────┘           └─ the replica
//! ```
//!
//! The peer links have a thread of their own, so that no vote waits behind a member's request.

mod admin;
mod admission;
mod api;
mod arrival;
mod backlog;
mod bootstrap;
mod budget;
mod capped;
mod config;
mod diagnosis;
mod failure;
mod gate;
mod gateway;
mod grpc;
mod host;
mod http;
mod identity;
mod inbox;
mod listener;
mod mailbox;
mod metrics;
mod peers;
mod port;
mod process;
mod report;
mod restored;
mod service;
mod switchboard;
mod tcp;
mod threads;
mod tls;
pub mod usage;

pub use admin::token_path;
pub use bootstrap::BOOTSTRAP_HASH_FILE;
pub use budget::ReleaseMemory;
pub use config::{CLUSTER_SIZES, Config, ConfigError, Listen, Log, LogFormat, Override, TlsFiles};
pub use diagnosis::{Diagnosis, Health, name_replicas};
pub use failure::Failure;
pub use gate::{gate_order, mark_closed};
pub use gateway::{Gateway, Submitted};
pub use host::{DirectoryLock, sync_parent, write_secret};
pub use peers::Transcript;
pub use process::{embed, run, salvage, with_history};
pub use report::{Counters, Happening, LinkDown, Report, Versions};
pub use restored::{list_restored_history, restored_history_dir};
pub use tls::{Authority, Credentials, is_certified_by};
