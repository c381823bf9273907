//! All that a replica keeps for the observers that survey it.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{
    Incarnation, REPLICA_IDS, Ready, ReplicaId, ReplicaMap, RulesSet, RulesVersion,
};

use crate::message::Endpoint;

/// The most surveys of one observer that wait for their confirmation.
const SURVEYS_MAX: usize = 128;
/// An observer is in touch for this long after a survey.
const IN_TOUCH_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Surveyors {
    all: ReplicaMap<Surveyor>,
}

struct Surveyor {
    incarnation: Incarnation,
    /// Each survey's `sent`, and when it arrived, in the order of arrival.
    waiting: VecDeque<(Duration, Duration)>,
    /// When its last survey of this epoch arrived, and under which rules it was ready to vote.
    heard: Option<(Duration, Option<(Ready, RulesSet)>)>,
}

impl Surveyors {
    /// Notes what a survey has said that was just given to [`confirm`](Self::confirm).
    pub(crate) fn note(
        &mut self,
        from: ReplicaId,
        ready: Option<(Ready, RulesSet)>,
        now: Duration,
    ) {
        if let Some(surveyor) = self.all.get_mut(from) {
            surveyor.heard = Some((now, ready));
        }
    }

    /// The observers that are in touch, and whether each is ready to vote under these rules.
    pub(crate) fn in_touch(
        &self,
        rules: RulesVersion,
        now: Duration,
    ) -> impl Iterator<Item = (Endpoint, Option<&Ready>)> {
        self.all.iter().filter_map(move |(replica, Surveyor { incarnation, heard, .. })| {
            let (_, ready) = heard.as_ref().filter(|(at, _)| now < *at + IN_TOUCH_FOR)?;
            let ready = ready.as_ref().filter(|(_, supported)| supported.contains(rules));
            Some((Endpoint { replica, incarnation: *incarnation }, ready.map(|(ready, _)| ready)))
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
    fn a_replica_that_has_just_started_believes_only_an_observer_that_can_run_the_rules() {
        let (mut surveyors, now) = (Surveyors::default(), Duration::from_millis(200));
        let from = Endpoint { replica: ReplicaId(7), incarnation: Incarnation(1) };
        let ready = Ready {
            incarnation: from.incarnation,
            tenure: Default::default(),
            next_key: [7; 32].into(),
        };
        surveyors.confirm((from, now), None, now);
        let supported = RulesSet { newest: RulesVersion::V4, has_trial: false };
        surveyors.note(from.replica, Some((ready, supported)), now);
        let is_believed = |rules| surveyors.in_touch(rules, now).any(|(_, ready)| ready.is_some());
        assert!(is_believed(RulesVersion::V4) && !is_believed(RulesVersion::V5));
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
