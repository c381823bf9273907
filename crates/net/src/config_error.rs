//! The error for a setting that cannot be used.

use std::fmt::Display;

/// What is wrong with a key, and what to do about it.
#[derive(Debug, thiserror::Error)]
#[error("`{key}`: {problem}. To mend it, {remedy}")]
pub struct ConfigError {
    /// The setting, as `--set` names it.
    pub key: String,
    problem: String,
    remedy: String,
}

impl ConfigError {
    /// `remedy` completes the sentence "To mend it, ...".
    pub fn new(key: &str, problem: impl Display, remedy: impl Display) -> Self {
        Self { key: key.into(), problem: problem.to_string(), remedy: remedy.to_string() }
    }
}
