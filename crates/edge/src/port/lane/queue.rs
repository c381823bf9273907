//! The order in which a lane serves the lines that have work.
//!
//! Plain round robin gives the largest member one piece of work in each round of a crowd, so its rate falls as the round
//! grows. Here the lines that have a backlog share about half of the lane's time, and the others the rest, however many
//! there are of either kind. FQ-CoDel (RFC 8290) keeps new and old flows apart likewise.

use std::{collections::VecDeque, time::Duration};

/// Enough signatures to fill the processor's vectors several times, and few enough to hold a lock briefly.
pub(super) const GROUP_MAX: usize = 32;
/// A group has at most so many of the lines that an earlier group has left unfinished.
const BACKLOGGED_MAX: usize = 2;
/// A group begins no further pass this long after its first. That is about what a group of small messages takes.
const PASSES_TIME: Duration = Duration::from_millis(1);

pub(super) struct Queue<T> {
    fresh: VecDeque<T>,
    backlogged: VecDeque<T>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { fresh: VecDeque::new(), backlogged: VecDeque::new() }
    }
}

impl<T> Queue<T> {
    pub(super) fn len(&self) -> usize {
        self.fresh.len() + self.backlogged.len()
    }

    pub(super) fn push(&mut self, line: T) {
        self.fresh.push_back(line);
    }

    /// For a line that its group has left unfinished.
    pub(super) fn push_backlogged(&mut self, line: T) {
        self.backlogged.push_back(line);
    }

    pub(super) fn next_group(&mut self) -> impl Iterator<Item = T> {
        let backlogged = self.backlogged.len().min(BACKLOGGED_MAX);
        let fresh = self.fresh.len().min(GROUP_MAX - backlogged);
        self.fresh.drain(..fresh).chain(self.backlogged.drain(..backlogged))
    }
}

/// Leaves in `group` the lines that are still unfinished when its time is up. A `pass` visits each line, removes those
/// that have no more work, and says how long the group has taken so far.
pub(super) fn serve_in_passes<T>(
    group: &mut Vec<T>,
    mut pass: impl FnMut(&mut Vec<T>) -> Duration,
) {
    let until = pass(group) + PASSES_TIME;
    while !group.is_empty() && pass(group) < until {}
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL_US: u64 = 40;
    const LARGE_US: u64 = 400;

    /// A line has some pieces of work, each of which takes this many microseconds.
    type Line = (u64, u64);

    /// Serves the lines until one that `counts` has finished, and says after how many milliseconds. Every other that
    /// finishes comes back at once with as much work.
    fn ms_until_finished(lines: impl Iterator<Item = Line>, counts: Line) -> u64 {
        let (mut queue, mut now_us, mut finished_us) = (Queue::default(), 0, None);
        lines.for_each(|line| queue.push((line, line.0)));
        while finished_us.is_none() {
            let (mut group, began_us) = (Vec::from_iter(queue.next_group()), now_us);
            serve_in_passes(&mut group, |group| {
                group.retain_mut(|(line, left)| {
                    (now_us, *left) = (now_us + line.1, *left - 1);
                    match *left {
                        0 if *line == counts => finished_us = finished_us.or(Some(now_us)),
                        0 => queue.push((*line, line.0)),
                        _ => {}
                    }
                    *left > 0
                });
                Duration::from_micros(now_us - began_us)
            });
            group.into_iter().for_each(|line| queue.push_backlogged(line));
        }
        finished_us.unwrap() / 1000
    }

    #[test]
    fn a_backlog_beside_a_busy_crowd_takes_about_twice_its_own_time() {
        let (large, crowd) = ((100, LARGE_US), [(1, SMALL_US); 2000]);
        // With one piece in each round it would take eight seconds.
        assert!(ms_until_finished([large].into_iter().chain(crowd), large) <= 2 * 40);
    }

    #[test]
    fn a_crowd_keeps_a_third_of_the_lane_beside_any_number_of_floods() {
        let (last, crowd) = ((1, SMALL_US + 1), [(1, SMALL_US); 2000]);
        let lines = [(u64::MAX, LARGE_US); 30].into_iter().chain(crowd).chain([last]);
        // The floods' first group takes 24 ms.
        assert!(ms_until_finished(lines, last) <= 24 + 3 * 80);
    }
}
