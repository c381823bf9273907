//! Holds runs of fault seeds against `seeds.txt`, the list of those that are known to fail.

use std::{collections::BTreeSet, ops::Range};

use kestrel_sim::Failure;

/// How much of a violation the list holds.
const VIOLATION_CHARS_MAX: usize = 100;

/// The family, the seed and the whole line of each entry.
pub(crate) fn listed() -> impl Iterator<Item = (&'static str, u64, &'static str)> {
    let lines = include_str!("seeds.txt").lines();
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(|line| {
        let words = Vec::from_iter(line.splitn(3, ' '));
        (words[0], words[1].parse().expect("the second word is a seed"), line)
    })
}

/// Demands that the failures among these seeds are exactly the listed ones.
pub(crate) fn assert_as_listed(family: &str, seeds: Range<u64>, failures: &[Failure]) {
    let found = sorted(failures.iter().map(|Failure { seed, violation }| {
        let line = format!("{family} {seed} {:.VIOLATION_CHARS_MAX$}", violation.to_string());
        line.trim_end().to_owned()
    }));
    let expected = listed().filter(|(name, seed, _)| *name == family && seeds.contains(seed));
    let expected = sorted(expected.map(|(.., line)| line.to_owned()));
    assert!(found == expected, "these fail:\n{found}\nbut failing/seeds.txt lists:\n{expected}");
}

fn sorted(lines: impl Iterator<Item = String>) -> String {
    Vec::from_iter(BTreeSet::from_iter(lines)).join("\n")
}
