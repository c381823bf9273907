//! Reads the page of the index that rules out each new payment id which memory could not.
//!
//! On an old ledger that is up to every other id, so the reads must overlap, and no batch may wait for another's. This
//! worker therefore never waits for the disk: it starts reads, and polls for their pages. Members take turns at starting
//! them. A batch with an id that is not ruled out, or with a return, goes on to the [`Resolver`](super::Resolver).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kestrel_store::{
    Disk, HistoryReader,
    history::{PageRead, Probe},
};
use kestrel_types::{MemberId, PaymentId};

use super::IdSearch;
use crate::{Fatal, Work, Worker};

/// The most reads under way, each with an open file. That is 128,000 a second from a disk that takes a millisecond,
/// and within the length of a device's usual queue, so starting one does not block.
const READS_MAX: usize = 128;
/// The most of those for one member, so that its pages cannot keep the others' out.
const MEMBER_READS_MAX: usize = READS_MAX / 2;
/// Reads begin and end in rounds this far apart. A local disk has by then brought each page, so one poll finds it.
const ROUND_INTERVAL: Duration = Duration::from_micros(400);
/// A page that has not come by now may have failed, which only a read that waits can tell.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Rules out the new ids of batches that have not been ordered yet.
pub struct Prober<D: Disk> {
    history: HistoryReader<D>,
    /// By the order in which they came.
    searches: BTreeMap<u64, Probing>,
    next_number: u64,
    /// Only members that have ids waiting or being read.
    members: BTreeMap<MemberId, MemberIds>,
    /// The members that have ids waiting, the next first.
    turns: VecDeque<MemberId>,
    reads: Vec<Reading<D::File>>,
    round_at: Duration,
}

struct Probing {
    search: Box<IdSearch>,
    /// How many of its ids are waiting or being read.
    ids_left: usize,
}

#[derive(Default)]
struct MemberIds {
    waiting: VecDeque<Question>,
    reads: usize,
}

/// One id of one search.
#[derive(Clone, Copy)]
struct Question {
    member: MemberId,
    number: u64,
    at: u16,
    id: PaymentId,
}

struct Reading<F> {
    question: Question,
    page: PageRead<F>,
    deadline: Duration,
}

impl<D: Disk> Prober<D> {
    /// A worker that reads this history's index.
    pub fn new(history: HistoryReader<D>) -> Self {
        let (searches, members, turns, reads) = Default::default();
        Self { history, searches, next_number: 0, members, turns, reads, round_at: Duration::ZERO }
    }

    fn push(&mut self, mut search: Box<IdSearch>, out: &mut dyn FnMut(Work)) {
        let (number, member, ids) = (self.next_number, search.member(), search.take_doubtful());
        if ids.is_empty() {
            return out(search.pass_on(&self.history));
        }
        self.next_number += 1;
        self.searches.insert(number, Probing { search, ids_left: ids.len() });
        let waiting = &mut self.members.entry(member).or_default().waiting;
        self.turns.extend(waiting.is_empty().then_some(member));
        waiting.extend(ids.into_iter().map(|(at, id)| Question { member, number, at, id }));
    }

    /// Takes one id of each member in turn, while there is room for its read.
    fn take_turns(&mut self) -> Vec<Question> {
        let (mut questions, mut at_limit) = (Vec::new(), Vec::new());
        while self.reads.len() + questions.len() < READS_MAX
            && let Some(member) = self.turns.pop_front()
        {
            let own = self.members.get_mut(&member).expect("a member with a turn is listed");
            if own.reads >= MEMBER_READS_MAX {
                at_limit.push(member);
                continue;
            }
            questions.push(own.waiting.pop_front().expect("a member with a turn has an id"));
            self.turns.extend((!own.waiting.is_empty()).then_some(member));
            own.reads += 1;
        }
        self.turns.extend(at_limit);
        questions
    }

    fn start_reads(&mut self, now: Duration, out: &mut dyn FnMut(Work)) {
        let (mut asked, mut ids) = (Vec::new(), Vec::new());
        for question in self.take_turns() {
            match self.searches[&question.number].search.since_if_wanted() {
                Some(since) => {
                    asked.push(question);
                    ids.push((question.member, question.id, since));
                }
                None => self.answer(question, false, out),
            }
        }
        for (question, probe) in asked.into_iter().zip(self.history.probe_ids(&ids)) {
            match probe {
                Probe::Absent => self.answer(question, true, out),
                Probe::Doubtful => self.answer(question, false, out),
                Probe::Reading(page) => {
                    self.reads.push(Reading { question, page, deadline: now + READ_TIMEOUT });
                }
            }
        }
    }

    /// Takes the pages that have arrived.
    fn poll(&mut self, now: Duration, out: &mut dyn FnMut(Work)) {
        for read in std::mem::take(&mut self.reads) {
            match read.page.is_absent().or((now >= read.deadline).then_some(false)) {
                Some(is_absent) => self.answer(read.question, is_absent, out),
                None => self.reads.push(read),
            }
        }
    }

    fn answer(
        &mut self,
        Question { member, number, at, id }: Question,
        is_absent: bool,
        out: &mut dyn FnMut(Work),
    ) {
        let own = self.members.get_mut(&member).expect("a member with a read is listed");
        own.reads -= 1;
        if own.reads == 0 && own.waiting.is_empty() {
            self.members.remove(&member);
        }
        let probing = self.searches.get_mut(&number).expect("a search outlives its reads");
        probing.ids_left -= 1;
        if !is_absent {
            probing.search.doubt(at, id);
        }
        if probing.ids_left == 0
            && let Some(Probing { search, .. }) = self.searches.remove(&number)
        {
            out(search.pass_on(&self.history));
        }
    }
}

impl<D: Disk> Worker for Prober<D> {
    type Job = Box<IdSearch>;

    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<Box<IdSearch>>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        jobs.into_iter().for_each(|search| self.push(search, out));
        if now >= self.round_at {
            self.poll(now, out);
            self.start_reads(now, out);
            self.round_at = now + ROUND_INTERVAL;
        }
        Ok((!self.searches.is_empty()).then_some(self.round_at))
    }
}
