//! A model of one payment id, checked in every state within small bounds.
//!
//! A payer sends the id again and again, undated or under any creation time. A gateway searches a history
//! that may lag, have a gap or start at a floor, or it lies. Its batch may be ordered at any later time,
//! and any number of times, as after a failover. The date stands still or jumps, the table forgets its
//! oldest block at any time, as a full one does, and a recovery keeps any first part of the log.

use stateright::{Checker, Model, Property};

/// Four blocks have 65 million states, which take two minutes.
const BLOCKS_MAX: usize = 3;
const DATE_MAX: u8 = 5;
const AGE: u8 = 1;
const LEAD: u8 = 1;

const DATED: &str = "an id is paid at most once under one creation time, whatever gateways do";
const RETAINED: &str = "no honest gateway has an id paid again while the history retains it";
const SINCE: &str = "nor ever, if the payer says since when it has been sending the id";
const BARE: &str = "nor if the payer does not";
const PAID: &str = "an id is paid after the table has forgotten a block";
const PAID_BARE: &str = "an id without `since` is paid after the floor has risen";

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    NoCoverage,
    NoForgottenDate,
    NoLeadBound,
    GapIsAbsence,
    NoSince,
    GoneIsAbsence,
    NoTimeline,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    created: Option<u8>,
    /// The height through which the gateway says that the id is absent.
    absent_through: usize,
    timeline: u8,
    /// Only for the properties: whether the payer gave `since`, and the floor of an honest gateway.
    has_since: bool,
    honest_floor: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Block {
    date: u8,
    /// How many blocks the table has forgotten after this one.
    forgotten: usize,
    paid: Option<Attempt>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Block>,
    /// How many blocks are past retention.
    floor: usize,
    timeline: u8,
    /// The batch that is on its way. It stays, since a copy of it may be ordered again.
    in_flight: Option<Attempt>,
}

struct Ids(Option<Flaw>);

impl Ids {
    fn lacks(&self, rule: Flaw) -> bool {
        self.0 == Some(rule)
    }

    /// Each batch that some gateway could send now.
    fn attempts(&self, state: &State) -> Vec<Attempt> {
        let State { log, floor, timeline, .. } = state;
        let lie = Attempt {
            created: None,
            absent_through: BLOCKS_MAX,
            timeline: *timeline,
            has_since: false,
            honest_floor: None,
        };
        let mut searches = vec![lie];
        for absent_through in *floor..=log.len() {
            // A gateway that has a gap sends nothing, and the gap may be where the payment is.
            let is_found = log[*floor..absent_through].iter().any(|block| block.paid.is_some());
            for has_since in [false, true] {
                let is_too_old = has_since && *floor > 0 && !self.lacks(Flaw::NoSince);
                // Without `since`, the table must cover what is past retention.
                let needs_table = !has_since && *floor > 0 && !self.lacks(Flaw::GoneIsAbsence);
                if (!is_found || self.lacks(Flaw::GapIsAbsence)) && !is_too_old {
                    searches.push(Attempt {
                        absent_through: if needs_table { 0 } else { absent_through },
                        has_since,
                        honest_floor: Some(*floor),
                        ..lie
                    });
                }
            }
        }
        let dated = |search| [None, Some(1), Some(4)].map(|created| Attempt { created, ..search });
        searches.into_iter().flat_map(dated).collect()
    }

    fn executes(&self, state: &State, date: u8, attempt: Attempt) -> bool {
        let (gone, table) = state.log.split_at(state.log.last().map_or(0, |block| block.forgotten));
        let is_timely = |created: u8| {
            created + AGE >= date
                && (created <= date + LEAD || self.lacks(Flaw::NoLeadBound))
                && (gone.last().is_none_or(|block| created > block.date + LEAD)
                    || self.lacks(Flaw::NoForgottenDate))
        };
        (attempt.timeline == state.timeline || self.lacks(Flaw::NoTimeline))
            && table.iter().all(|block| block.paid.is_none())
            && attempt.created.is_none_or(is_timely)
            && (attempt.absent_through >= gone.len() || self.lacks(Flaw::NoCoverage))
    }
}

impl State {
    /// Whether `holds` of each two payments, given the position of the first.
    fn each_pair(&self, holds: impl Fn(usize, Attempt, Attempt) -> bool) -> bool {
        let paid = || self.log.iter().enumerate().filter_map(|(at, block)| Some((at, block.paid?)));
        paid().all(|(at, first)| {
            paid().all(|(later, second)| later <= at || holds(at, first, second))
        })
    }
}

impl Model for Ids {
    type State = State;
    /// The next state.
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, next: &mut Vec<State>) {
        if state.log.iter().filter(|block| block.paid.is_some()).count() > 1 {
            return;
        }
        let (attempts, last) =
            (self.attempts(state), state.log.last().copied().unwrap_or_default());
        if state.log.len() < BLOCKS_MAX {
            next.extend(attempts.iter().map(|it| State { in_flight: Some(*it), ..state.clone() }));
            for date in last.date..=DATE_MAX {
                let sent = attempts.iter().copied().chain(state.in_flight);
                let recorded = sent.filter(|attempt| self.executes(state, date, *attempt));
                for paid in recorded.map(Some).chain([None]) {
                    for forgotten in last.forgotten..=state.log.len() {
                        let log = [&state.log[..], &[Block { date, forgotten, paid }]].concat();
                        next.push(State { log, ..*state });
                    }
                }
            }
            next.push(State { floor: state.log.len().min(state.floor + 1), ..state.clone() });
        }
        if state.timeline == 0 {
            let recover = |kept| State { log: state.log[..kept].into(), timeline: 1, ..*state };
            next.extend((state.floor..=state.log.len()).map(recover));
        }
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DATED, |_, state: &State| {
                state.each_pair(|_, first, second| {
                    first.created.is_none() || first.created != second.created
                })
            }),
            Property::always(RETAINED, |_, state: &State| {
                state.each_pair(|at, _, second| second.honest_floor.is_none_or(|floor| at < floor))
            }),
            Property::always(SINCE, |_, state: &State| {
                state.each_pair(|_, _, second| !second.has_since)
            }),
            Property::sometimes(PAID, |_, state: &State| {
                state.log.windows(2).any(|pair| pair[0].forgotten > 0 && pair[1].paid.is_some())
            }),
            Property::always(BARE, |_, state: &State| {
                state.each_pair(|_, _, second| second.honest_floor.is_none())
            }),
            Property::sometimes(PAID_BARE, |_, state: &State| {
                let mut paid = state.log.iter().filter_map(|block| block.paid);
                paid.any(|it| !it.has_since && it.honest_floor > Some(0))
            }),
        ]
    }
}

#[test]
fn the_promises_hold_in_every_state() {
    let checker = Ids(None).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (flaw, broken) in [
        (Flaw::NoCoverage, RETAINED),
        (Flaw::NoForgottenDate, DATED),
        (Flaw::NoLeadBound, DATED),
        (Flaw::GapIsAbsence, RETAINED),
        (Flaw::NoSince, SINCE),
        (Flaw::GoneIsAbsence, BARE),
        (Flaw::NoTimeline, RETAINED),
    ] {
        let is_found = stateright::HasDiscoveries::AnyOf([broken].into());
        let checker = Ids(Some(flaw)).checker().finish_when(is_found).spawn_dfs().join();
        assert!(checker.discovery(broken).is_some(), "{flaw:?} breaks nothing");
    }
}
