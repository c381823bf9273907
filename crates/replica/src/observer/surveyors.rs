//! All that a replica keeps for the observers that survey it.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{Incarnation, REPLICA_IDS, Ready, ReplicaId, ReplicaMap};

use super::SERVING_FOR;
use crate::message::Endpoint;

/// The most surveys of one observer that wait for their confirmation.
const SURVEYS_MAX: usize = 128;
/// An observer is in touch for this long after a survey.
const IN_TOUCH_FOR: Duration = Duration::from_millis(500);
/// What is allowed for a survey's journey.
const DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Surveyors {
    all: ReplicaMap<Surveyor>,
    /// A survey that arrives sooner may have been sent without knowing the rules in force.
    believed_from: Duration,
}

struct Surveyor {
    incarnation: Incarnation,
    /// Each survey's `sent`, and when it arrived, in the order of arrival.
    waiting: VecDeque<(Duration, Duration)>,
    /// When its last survey of this epoch arrived, and whether it was ready to vote.
    heard: Option<(Duration, Option<Ready>)>,
}

impl Surveyors {
    /// Notes what a survey has said that was just given to [`confirm`](Self::confirm).
    pub(crate) fn note(&mut self, from: ReplicaId, ready: Option<Ready>, now: Duration) {
        if let Some(surveyor) = self.all.get_mut(from) {
            surveyor.heard = Some((now, ready.filter(|_| now >= self.believed_from)));
        }
    }

    /// An activation has become final. A survey names no rules, but an observer calls itself ready only while it has
    /// executed all that was final [`SERVING_FOR`] ago, and it stops at rules that it lacks.
    pub(crate) fn on_new_rules(&mut self, now: Duration) {
        self.believed_from = now + SERVING_FOR + DELAY_MAX;
        self.all.values_mut().flat_map(|it| &mut it.heard).for_each(|(_, ready)| *ready = None);
    }

    /// The observers that are in touch, and whether each is ready to vote.
    pub(crate) fn in_touch(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = (Endpoint, Option<&Ready>)> {
        self.all.iter().filter_map(move |(replica, Surveyor { incarnation, heard, .. })| {
            let (_, ready) = heard.as_ref().filter(|(at, _)| now < *at + IN_TOUCH_FOR)?;
            Some((Endpoint { replica, incarnation: *incarnation }, ready.as_ref()))
        })
    }

    /// Takes a survey that has arrived `now`. Returns the last that arrived before this replica was
    /// `current_at`, unless that has been confirmed before.
    pub(crate) fn confirm(
        &mut self,
        (from, sent): (Endpoint, Duration),
        current_at: Option<Duration>,
        now: Duration,
    ) -> Option<Duration> {
        let Endpoint { replica, incarnation } = from;
        if replica.index() < REPLICA_IDS
            && self.all.get(replica).is_none_or(|known| known.incarnation != incarnation)
        {
            self.all
                .insert(replica, Surveyor { incarnation, waiting: VecDeque::new(), heard: None });
        }
        let waiting = &mut self.all.get_mut(replica)?.waiting;
        // The oldest stay, or none would ever be confirmed while that takes long.
        waiting.truncate(SURVEYS_MAX - 1);
        waiting.push_back((sent, now));
        let confirmed = waiting.partition_point(|(_, arrived)| Some(*arrived) < current_at);
        waiting.drain(..confirmed).next_back().map(|(sent, _)| sent)
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    /// It cannot tell whether the rules in force were activated just before its start.
    #[test]
    #[should_panic(expected = "that word may be older than the rules")]
    fn a_replica_that_has_just_started_believes_no_observer() {
        let (mut surveyors, now) = (Surveyors::default(), Duration::from_millis(200));
        let from = Endpoint { replica: ReplicaId(7), incarnation: Incarnation(1) };
        let ready = Ready {
            incarnation: from.incarnation,
            tenure: Default::default(),
            next_key: [7; 32].into(),
        };
        surveyors.confirm((from, now), None, now);
        surveyors.note(from.replica, Some(ready), now);
        let is_believed = surveyors.in_touch(now).any(|(_, ready)| ready.is_some());
        assert!(!is_believed, "that word may be older than the rules");
    }

    #[test]
    fn a_survey_is_confirmed_to_its_own_sender_once_the_replica_is_current_past_its_arrival() {
        let (mut surveyors, ms) = (Surveyors::default(), Duration::from_millis);
        let mut confirm = |life, sent, current_at, now| {
            let from = Endpoint { replica: ReplicaId(31), incarnation: Incarnation(life) };
            surveyors.confirm((from, ms(sent)), Some(ms(current_at)), ms(now))
        };
        assert_eq!(confirm(1, 1, 100, 100), None);
        assert_eq!(confirm(1, 2, 100, 110), None);
        assert_eq!(confirm(1, 3, 115, 120), Some(ms(2)));
        assert_eq!(confirm(2, 3, 125, 130), None);
    }
}
