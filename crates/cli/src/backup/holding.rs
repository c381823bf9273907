//! The proof that each block that the replicas are about to delete is held elsewhere, or was given up by name.

use std::{path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use kestrel_archive::Backup;
use kestrel_types::{ClusterKeys, Header, Height};

use crate::archive::TimelineChoice;

/// A run of blocks, written `FIRST-LAST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Blocks {
    pub(crate) first: Height,
    pub(crate) last: Height,
}

impl FromStr for Blocks {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (first, last) = text.split_once('-').context("write two heights, as in 1-4711")?;
        let (first, last) = (first.parse()?, last.parse()?);
        ensure!(first <= last, "{first} is above {last}");
        Ok(Self { first, last })
    }
}

impl Blocks {
    /// The runs that are left of these blocks without the others, lowest first.
    pub(crate) fn without(self, others: &[Self]) -> Vec<Self> {
        let mut left = vec![self];
        for other in others {
            let split = |run: Self| {
                let above = other.last.0.checked_add(1).map(Height);
                let below = Self { last: run.last.min(other.first.previous()), ..run };
                [Some(below), above.map(|it| Self { first: run.first.max(it), ..run })]
            };
            left = left.into_iter().flat_map(split).flatten().collect();
            left.retain(|it| it.first <= it.last);
        }
        left
    }
}

/// The options that give up these blocks.
pub(crate) fn give_up_options(runs: &[Blocks]) -> String {
    Vec::from_iter(runs.iter().map(|it| format!("--give-up {}-{}", it.first, it.last))).join(" ")
}

/// Verifies the backups or the archive, and fails unless they hold the `needed` blocks. Returns their header of the
/// highest, which vouches for the others. The caller must compare that with the cluster's.
pub(crate) fn require_held(
    paths: &[PathBuf],
    keys: ClusterKeys,
    needed: &[Blocks],
) -> Result<Header> {
    let (first, last) = (needed[0].first, needed[needed.len() - 1].last);
    let backup = match TimelineChoice::default().read_if_archive(paths, &keys)? {
        Some(archive) => {
            // The archiver must fetch again the kept part of a pack that the recovery has cut.
            ensure!(
                !archive.is_given_up(),
                "the archive ends in blocks that a recovery has given up. Let the archiver run with the new profile first"
            );
            archive.for_restore(Some(first))?
        }
        None => Backup::open(paths, keys)?,
    };
    let (mut held, mut highest) = (Vec::<Blocks>::new(), None);
    backup.verify(backup.newest_snapshot(), |blocks| {
        for header in blocks.iter().map(|it| it.executed.header) {
            match held.last_mut().filter(|it| it.last.next() == header.height) {
                Some(run) => run.last = header.height,
                None => held.push(Blocks { first: header.height, last: header.height }),
            }
            highest = highest.or((header.height == last).then_some(header));
        }
        Ok(())
    })?;
    let lacking = Vec::from_iter(needed.iter().flat_map(|it| it.without(&held)));
    highest.filter(|_| lacking.is_empty()).with_context(|| {
        format!(
            "what --kept-in names lacks {}. Name a backup that holds more, or add {} to lose them for good",
            super::name_missing(&Vec::from_iter(lacking.iter().map(|it| (it.first, it.last)))),
            give_up_options(&lacking)
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_blocks_are_taken_away() {
        let parse = |text: &str| Vec::from_iter(text.split_whitespace().flat_map(str::parse));
        for (others, left) in [
            ("", "5-20"),
            ("0-4 21-30", "5-20"),
            ("5-20", ""),
            ("0-18446744073709551615", ""),
            ("1-5 20-25", "6-19"),
            ("15-16 8-8 9-10", "5-7 11-14 17-20"),
            ("7-15 10-12", "5-6 16-20"),
        ] {
            let all: Blocks = "5-20".parse().unwrap();
            assert_eq!(all.without(&parse(others)), parse(left), "{others}");
        }
        for text in ["7", "7-", "-7", "8-7", "1-2-3", "a-b"] {
            assert!(text.parse::<Blocks>().is_err(), "{text}");
        }
    }
}
