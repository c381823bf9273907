//! Where this machine keeps its leases and its records of unanswered payments.

use std::{env, path::PathBuf};

use anyhow::{Context, Result};

pub(super) fn state_directory() -> Result<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    Ok(state.context("there is no home directory")?.join("kestrel"))
}
