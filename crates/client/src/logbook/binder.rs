//! Keeps two copies of a logbook from both sending.
//!
//! The names of a file come in groups. The *binding* of the nth group is a transfer of nothing under
//! number [`BINDINGS`] + n, whose reference holds the link of the group's last line, and so stands for
//! the whole file up to there. Each binding is sent only once the one before it is recorded, and a
//! payment only once its own is. Where two copies differ, the ledger records one's binding and tells
//! the other `conflict`, so that one sends nothing from there on. The one that has won puts a star on
//! the group's last line, for when the binding is past retention.
//!
//! A recovery keeps only a first part of the log, so it may forget bindings. Each binding and each
//! payment therefore names the timeline in which the file was last checked, and the cluster refuses
//! it in a later one. Before it sends either, and before it believes an answer, the logbook asks
//! for the timeline. If that has changed, it checks the file as an opening does, and takes back the
//! stars of what is lost.
//!
//! A star may be of a binding that a recovery lost, and that a copy then made anew. So after any recovery
//! or restore, an opening first uses one more number, that timeline's *mark*. The ledger keeps used
//! numbers for ever. The heading's *stamp* holds the mark of the *home*, in which the file was made,
//! the sum of the marks that the file has seen, and a checksum. If the ledger's marks have another
//! sum, a copy may have gone on after a recovery, and the stars do not count. The stamp is written
//! before the mark is sent, so it also keeps the earlier sum, without that mark, until there is a new star.
//!
//! A recovery may also keep a copy's binding in place of one that has a star here, and some replicas may
//! show it while others call it too old. So an opening that goes by a star first uses the group's *pledge*,
//! a number that is made from its link, and starts again. A file that lacks the group of a pledge is refused.
//! An opening looks for pledges again after its mark, so of two that run at once, one sees the other's pledge or mark.
//!
//! A retired client number is shown no pledges. If there has been a recovery or a restore since the file
//! was made, the logbook therefore looks for them in the feed, from its last binding up to each answer.
//!
//! A recovery may keep the log of a leader that was cut off. So each batch also names the height of
//! all that it relies on, and such a leader does not order it. If a number is used without
//! its binding all the same, only a file with a star over that payment opens, and it keeps the star.
//!
//! A recovery may lose a retirement too, so the logbook of a retired client number names the timeline
//! like any other.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io, mem,
    os::unix::fs::FileExt,
    sync::{Arc, Weak},
};

use kestrel_api::pb;
use kestrel_types::{ClusterId, Height, Operation, Outcome, Seq, TimelineId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::{CHECK_DIGITS, LogbookError, Names, link};
use crate::{
    Client, Cursor, Decision, Error, Freshness, Recorded, protocol::Origin, sender::remark,
};

const CLAIM: Seq = Seq(0);

/// Far above the number of any name, and exact in any JSON reader.
const BINDINGS: u64 = 1 << 52;

/// A binding that names no timeline may outlive a recovery, and stand above another copy's. Each
/// recovery can leave one such, so an opening checks this many.
const BINDINGS_CHECKED: u64 = 8;

/// Marks and pledges lie from here up to the bindings.
const MARKS: u64 = 1 << 51;

const RETIRED_UNBOUND: &str = "the operator has retired the logbook's client number, and a recovery \
    has lost this name's binding. The payment may have been made: look for it in the feed before you \
    pay it under another number";

const OVERTAKEN: &str =
    "a recovery came while the logbook checked this answer: send the payment again";

pub(super) const STAR: char = '*';

/// Even, so that no two marks share a range. A restore makes a new cluster.
fn mark_of(cluster: ClusterId, timeline: u64) -> u64 {
    let hash = blake3::hash(format!("{} {timeline}", cluster.0).as_bytes());
    MARKS + 2 * hash.as_bytes()[..6].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// Odd, which tells it from a mark.
fn pledge_of(link: &str) -> u64 {
    MARKS + 2 * u64::from_str_radix(&link[..12], 16).expect("a link is a hash in hex") + 1
}

fn is_pledge(number: &u64) -> bool {
    (MARKS..BINDINGS).contains(number) && number % 2 == 1
}

/// The end of the heading.
#[derive(Default)]
pub(super) struct Stamp {
    pub(super) id: String,
    offset: u64,
    /// A file that has just been made has none, until the ledger has named one.
    pub(super) home: Option<u64>,
    /// The sum before the last mark, which the ledger may never have recorded.
    earlier: u64,
    marks: u64,
}

impl Stamp {
    pub(super) fn text(id: &str, home: u64, [earlier, marks]: [u64; 2]) -> String {
        let fields = format!(" {home:016x} {earlier:016x} {marks:016x} ");
        format!("{fields}{}", &link(id, &fields)[..CHECK_DIGITS])
    }

    /// Reads the heading from its id on, which stands at `offset`, if that is sound.
    pub(super) fn read(line: &[u8], offset: usize) -> Option<Self> {
        let line = str::from_utf8(line).ok()?;
        let mut words = line.split(' ');
        let id = words.next()?;
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        let (home, earlier, marks) = (number()?, number()?, number()?);
        let offset = (offset + id.len()) as u64;
        let is_sound = line[id.len()..] == Self::text(id, home, [earlier, marks]);
        is_sound.then(|| Self { id: id.into(), offset, home: Some(home), earlier, marks })
    }

    /// Whether the stars count. A retired client number has no `sums`.
    fn vouches(&self, sums: Option<[u64; 2]>) -> bool {
        sums.is_some_and(|it| it.contains(&self.earlier) || it.contains(&self.marks))
    }

    /// What it is to hold, given the ledger's sums. One that it has dropped must not come back.
    fn next_sums(&self, sums: [u64; 2]) -> [u64; 2] {
        if self.vouches(Some([sums[0]; 2])) { sums } else { [sums[1]; 2] }
    }
}

/// A line of the file.
pub(super) struct Line {
    pub(super) seq: Seq,
    pub(super) link: String,
    pub(super) star_offset: u64,
    pub(super) has_star: bool,
}

/// The groups of one file, in order.
#[derive(Default)]
pub(super) struct Groups {
    /// The last line of each.
    ends: Vec<Line>,
    /// For writing stars, while the logbook is open.
    pub(super) file: Option<File>,
    pub(super) stamp: Stamp,
    /// Whether the last group takes more names, which it does until its binding is first sent.
    is_open: bool,
    /// Whether a write or a sync has failed. A later sync may succeed without the lost bytes, so
    /// nothing more is written or sent.
    has_failed: bool,
}

impl Groups {
    fn len(&self) -> u64 {
        self.ends.len() as u64
    }

    pub(super) fn is_open(&self) -> bool {
        self.is_open
    }

    pub(super) fn close(&mut self) {
        self.is_open = false;
    }

    pub(super) fn last_link(&self) -> Option<&str> {
        self.ends.last().map(|line| &line.link[..])
    }

    pub(super) fn add(&mut self, line: Line, is_new_group: bool) {
        if !is_new_group {
            self.ends.pop();
        }
        self.ends.push(line);
        self.is_open = true;
    }

    /// The number of the last name in the first `groups`.
    fn last_seq(&self, groups: u64) -> Seq {
        self.ends[..groups as usize].last().map_or(CLAIM, |line| line.seq)
    }

    /// Closes the `nth` group, counted from 1, and gives its binding.
    fn binding(&mut self, nth: u64) -> Operation {
        self.is_open &= nth < self.len();
        remark(format!("logbook names {:.32}", self.ends[nth as usize - 1].link))
    }

    pub(super) fn require_sound(&self) -> io::Result<()> {
        if self.has_failed { Err(io::Error::other("a write has failed")) } else { Ok(()) }
    }

    /// Changes the file in place, unless the logbook has been closed.
    fn write(&mut self, change: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        self.require_sound()?;
        self.file.as_ref().map_or(Ok(()), change).inspect_err(|_| self.has_failed = true)
    }

    /// Unsynced, since a star that is lost is written again at the next opening.
    /// The ledger must have the stamp's last mark.
    fn star(&mut self, groups: u64) -> io::Result<()> {
        if self.ends[..groups as usize].last().is_some_and(|line| !line.has_star)
            && let Some(home) = self.stamp.home
            && (self.file.is_some() || self.stamp.earlier == self.stamp.marks)
        {
            // A ledger without that mark may have a copy's binding of this group.
            self.restamp(home, [self.stamp.marks; 2], self.len())?;
            let offset = self.ends[groups as usize - 1].star_offset;
            self.write(|file| file.write_all_at(&[STAR as u8], offset))?;
            self.ends[groups as usize - 1].has_star = true;
        }
        Ok(())
    }

    /// Synced, since past retention nothing else shows that these groups are not bound.
    fn unstar_above(&mut self, groups: u64) -> io::Result<()> {
        let unstar = |line: &mut Line| mem::take(&mut line.has_star).then_some(line.star_offset);
        let offsets = Vec::from_iter(self.ends[groups as usize..].iter_mut().filter_map(unstar));
        if offsets.is_empty() {
            return Ok(());
        }
        self.write(|file| {
            offsets.iter().try_for_each(|offset| file.write_all_at(b" ", *offset))?;
            file.sync_data()
        })
    }

    /// The new stamp vouches for all stars, so those above `groups` must be gone before it.
    fn restamp(&mut self, home: u64, sums: [u64; 2], groups: u64) -> io::Result<()> {
        if (Some(home), sums) != (self.stamp.home, [self.stamp.earlier, self.stamp.marks]) {
            // A mark that the stamp lacks would shut the file out.
            self.file.as_ref().ok_or_else(|| io::Error::other("it has been closed"))?;
            let stars =
                Vec::from_iter(self.ends[groups as usize..].iter().map(|it| it.star_offset));
            let (text, offset) = (Stamp::text(&self.stamp.id, home, sums), self.stamp.offset);
            self.write(|file| {
                stars.iter().try_for_each(|star| file.write_all_at(b" ", *star))?;
                file.sync_data()?;
                file.write_all_at(text.as_bytes(), offset)?;
                file.sync_data()
            })?;
        }
        (self.stamp.home, [self.stamp.earlier, self.stamp.marks]) = (Some(home), sums);
        Ok(())
    }
}

/// A payment that waits for the ledger to say that its name is bound.
struct Payment {
    seq: Seq,
    operation: Operation,
    /// Once it has one, its answer, and [`Task::openings`] from when it was sent.
    answer: Option<(Result<Decision, Error>, u64)>,
    done: oneshot::Sender<Result<Decision, Error>>,
    /// Its way back into the queue, which keeps the task alive.
    binder: Binder,
}

/// A handle to the task that binds a logbook's names, and sends their payments in order.
#[derive(Clone)]
pub(super) struct Binder(mpsc::UnboundedSender<Payment>);

impl Binder {
    /// Checks the file against the ledger. Also says whether the client number is retired.
    pub(super) async fn start(
        client: &Client,
        number: u64,
        names: &Arc<Mutex<Names>>,
    ) -> Result<(Self, bool), LogbookError> {
        let claim = remark(format!("logbook {}", names.lock().id));
        let groups = names.lock().groups.clone();
        let mut task = Task {
            client: client.clone(),
            number,
            claim,
            groups,
            refusals: names.lock().refusals.clone(),
            names: Arc::downgrade(names),
            known: Known::default(),
            openings: 0,
        };
        let is_retired = task.open().await?;
        let (queue, payments) = mpsc::unbounded_channel();
        tokio::spawn(task.run(payments));
        Ok((Self(queue), is_retired))
    }

    /// As [`Client::submit`], but only while the name of `seq` is bound.
    pub(super) fn submit(
        &self,
        seq: Seq,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        let (done, result) = oneshot::channel();
        _ = self.0.send(Payment { seq, operation, answer: None, done, binder: self.clone() });
        async { result.await.expect("the client's runtime outlives its calls") }
    }
}

/// What the ledger has of the file, until its timeline ends.
#[derive(Clone, Default)]
struct Known {
    /// How many groups are bound.
    bound: u64,
    /// Of the claim and those bindings, the one that stands last in the log.
    anchor: Option<(Seq, Recorded)>,
    /// The timeline in which the ledger had them.
    timeline: u64,
    /// Whether the client number was retired then.
    is_retired: bool,
    /// The height at which the file was checked.
    height: u64,
    /// If the retirement may hide a copy's pledge, the height below which the feed has been checked.
    feed_checked: Option<u64>,
}

impl Known {
    /// For a request that relies on all of this.
    fn fence(&self, client: u64) -> Origin {
        let anchor = self.anchor.as_ref().map_or(0, |(_, it)| it.decision.place.height.0);
        Origin::named(client, TimelineId(self.timeline), self.height.max(anchor))
    }

    fn add(&mut self, seq: Seq, recorded: Recorded) {
        if self.anchor.as_ref().is_none_or(|(_, it)| it.decision.place < recorded.decision.place) {
            self.anchor = Some((seq, recorded));
        }
    }
}

struct Task {
    client: Client,
    number: u64,
    claim: Operation,
    groups: Arc<Mutex<Groups>>,
    /// Those in the file, for payments that outlive it.
    refusals: HashMap<Seq, Decision>,
    /// Gone once the logbook is closed.
    names: Weak<Mutex<Names>>,
    known: Known,
    /// How often the file has been checked against the ledger.
    openings: u64,
}

impl Task {
    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Payment>) {
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, usize::MAX).await > 0 {
            // All that wait share one look at the timeline. And they share a failure, or each would wait
            // for a deadline in turn, but a name that is bound does not depend on later bindings.
            let (mut is_confirmed, mut looking, mut binding) = (false, Ok(()), Ok(()));
            let mut reading = Ok(());
            for payment in waiting.drain(..) {
                let result = if self.covers(payment.seq) { &mut looking } else { &mut binding };
                while result.is_ok() && !(is_confirmed && self.covers(payment.seq)) {
                    *result = self.advance(payment.seq).await.map(|kept| is_confirmed = kept);
                }
                match (result.clone(), payment.answer.clone()) {
                    (Err(Error::Retired), _) => {
                        match self.check_feed(self.known.height, &mut reading).await {
                            Ok(()) => self.look_up_unbound(payment),
                            Err(error) => _ = payment.done.send(Err(error)),
                        }
                    }
                    (Err(error), _) => _ = payment.done.send(Err(error)),
                    (_, Some((answer, openings))) if openings == self.openings => {
                        let below = match &answer {
                            Ok(decision) => decision.place.height.0,
                            Err(Error::Conflict | Error::Retired) => self.known.height,
                            Err(_) => 0,
                        };
                        let checked = self.check_feed(below, &mut reading).await;
                        let answer = checked.and(answer).and_then(|it| self.keep(payment.seq, it));
                        _ = payment.done.send(answer);
                    }
                    // It has no answer, or one that a recovery may have lost.
                    _ => self.send(payment),
                }
            }
        }
    }

    fn covers(&self, seq: Seq) -> bool {
        seq <= self.groups.lock().last_seq(self.known.bound)
    }

    /// A refusal may be reported only once the file has it.
    fn keep(&mut self, seq: Seq, decision: Decision) -> Result<Decision, Error> {
        if decision.outcome != Outcome::Settled && !self.refusals.contains_key(&seq) {
            let names = self.names.upgrade().ok_or_else(|| io::Error::other("it has been closed"));
            let kept = names.and_then(|names| names.lock().record_refusal(seq, decision));
            kept.map_err(LogbookError::Io)?;
            self.refusals.insert(seq, decision);
        }
        Ok(decision)
    }

    /// A name that was refused is only looked up, since a recovery may have lost the refusal.
    fn send(&self, payment: Payment) {
        let (seq, operation) = (payment.seq, payment.operation.clone());
        let Some(&refusal) = self.refusals.get(&seq) else {
            let origin = self.known.fence(self.number);
            return self.await_answer(payment, self.client.submit_from(origin, seq, operation));
        };
        let (client, number) = (self.client.clone(), self.number);
        self.await_answer(payment, async move {
            match client.status(number, seq, Freshness::Linearizable).await {
                Ok(Some(found)) if found.operation == operation => Ok(found.decision),
                Ok(Some(_)) => Err(Error::Conflict),
                Ok(None) | Err(Error::Retired) => Ok(refusal),
                Err(error) => Err(error),
            }
        });
    }

    fn await_answer(
        &self,
        payment: Payment,
        answer: impl Future<Output = Result<Decision, Error>> + Send + 'static,
    ) {
        let (queue, openings) = (payment.binder.0.clone(), self.openings);
        let may_hide_pledges = self.known.feed_checked.is_some();
        tokio::spawn(async move {
            let answer = answer.await;
            let needs_check = match answer {
                Ok(_) | Err(Error::Recovered) => true,
                Err(Error::Conflict | Error::Retired) => may_hide_pledges,
                Err(_) => false,
            };
            if needs_check {
                _ = queue.send(Payment { answer: Some((answer, openings)), ..payment });
            } else {
                _ = payment.done.send(answer);
            }
        });
    }

    /// Its binding was told `Retired`. That is passed on only if it is true of the payment's own number.
    fn look_up_unbound(&self, payment: Payment) {
        let (client, number) = (self.client.clone(), self.number);
        tokio::spawn(async move {
            let found = client.status(number, payment.seq, Freshness::Linearizable).await;
            _ = payment.done.send(found.and(Err(Error::Logbook(RETIRED_UNBOUND.into()))));
        });
    }

    /// Binds one more group if `seq` needs that, and says whether the ledger still has all that are bound.
    async fn advance(&mut self, seq: Seq) -> Result<bool, Error> {
        self.groups.lock().require_sound().map_err(LogbookError::Io)?;
        // Look first. The binding of a copy that has lost would take a number of the winner's.
        if self.is_kept(&self.known).await? {
            if self.covers(seq) {
                return Ok(true);
            }
            let mut known = Known { bound: self.known.bound + 1, ..self.known.clone() };
            let (seq, binding) =
                (Seq(BINDINGS + known.bound), self.groups.lock().binding(known.bound));
            let recorded = self.record(&mut known, seq, binding).await;
            if recorded != Err(Error::Recovered) || self.is_kept(&self.known).await? {
                recorded.map_err(|error| match error {
                    // That speaks of the binding's number, and says nothing of the payment.
                    Error::Conflict => LogbookError::Behind.into(),
                    error => error,
                })?;
                self.learn(known)?;
                return Ok(true);
            }
        }
        match self.open().await {
            Ok(_) => Ok(false),
            Err(error @ (LogbookError::Ledger(_) | LogbookError::Io(_))) => Err(error.into()),
            Err(error) => {
                // The file may yet grow until it seems to have all the numbers that are used.
                self.groups.lock().unstar_above(0).map_err(LogbookError::Io)?;
                Err(error.into())
            }
        }
    }

    /// False if a recovery may have lost any binding.
    async fn is_kept(&self, known: &Known) -> Result<bool, Error> {
        let used = self.used().await?;
        Ok((used.timeline(), used.retired()) == (known.timeline, known.is_retired))
    }

    async fn used(&self) -> Result<pb::GetClientResponse, Error> {
        self.client.used(self.number, true).await
    }

    fn learn(&mut self, known: Known) -> Result<(), LogbookError> {
        // A retired client number is shown no marks, so no stamp can vouch for a new star.
        if !known.is_retired {
            self.groups.lock().star(known.bound)?;
        }
        self.known = known;
        Ok(())
    }

    /// Checks that the client number is this file's, and that the file has all that the ledger has.
    /// Says whether the client number is retired.
    async fn open(&mut self) -> Result<bool, LogbookError> {
        loop {
            let used = self.used().await?;
            let (timeline, is_retired, height) = (used.timeline(), used.retired(), used.height);
            let pledges = self.check_pledges(&used)?;
            let names = used.used.iter().filter(|it| it.first < MARKS);
            let last_used = Seq(names.map(|it| it.last).max().unwrap_or(0));
            let (last, marks) = self.last_bound(used).await?;
            let here = mark_of(self.client.cluster(), timeline);
            let home = self.groups.lock().stamp.home.unwrap_or(here);
            let is_unmarked = marks.as_ref().is_some_and(|it| !it.contains(&here));
            let is_exempt = timeline == 0 && here == home;
            let due = if is_unmarked && !is_exempt { here } else { 0 };
            // The stamp is written before the mark is sent, so it may be ahead of the ledger.
            let sums = marks.map(|it| it.iter().sum()).map(|sum: u64| [sum, sum + due]);
            let paid = self.check_payments(last, last_used, sums)?;
            let feed_checked = (is_retired && home != here).then_some(0);
            let bound = self.check_bindings(last, sums).await?;
            let mut known = Known { timeline, is_retired, height, feed_checked, ..bound };
            // A lookup names no timeline, so the binding may be from after a recovery.
            if known.anchor.is_some() && !self.is_kept(&known).await? {
                continue;
            }
            // With no anchor, only a star shows that these groups are bound.
            if due != 0 && known.bound > 0 && known.anchor.is_none() {
                let pledge = pledge_of(&self.groups.lock().ends[known.bound as usize - 1].link);
                if !pledges.contains(&pledge) {
                    self.use_number(&mut known, pledge).await?;
                    continue;
                }
            }
            // A binding stands for the file's id too.
            if known.bound == 0 {
                self.claim(&mut known).await?;
            }
            // While the client number is retired, nothing shows which stars are of lost bindings.
            if let Some(sums) = sums {
                self.groups.lock().unstar_above(known.bound.max(paid))?;
                let sums = self.groups.lock().stamp.next_sums(sums);
                self.groups.lock().restamp(home, sums, known.bound.max(paid))?;
            }
            if due != 0 {
                if !self.use_number(&mut known, due).await? {
                    continue;
                }
                self.check_pledges(&self.used().await?)?;
            }
            self.learn(known)?;
            self.openings += 1;
            return Ok(is_retired);
        }
    }

    /// Sends a mark or a pledge. False after a recovery or a retirement.
    async fn use_number(&self, known: &mut Known, number: u64) -> Result<bool, LogbookError> {
        match self.record(known, Seq(number), self.claim.clone()).await {
            Ok(()) => Ok(true),
            Err(Error::Retired) => Ok(false),
            Err(Error::Recovered) if !self.is_kept(known).await? => Ok(false),
            Err(Error::Conflict) => Err(LogbookError::Behind),
            Err(error) => Err(error.into()),
        }
    }

    /// The ledger's pledges. Fails if one is of a group that the file lacks.
    fn check_pledges(&self, used: &pb::GetClientResponse) -> Result<BTreeSet<u64>, LogbookError> {
        let pledges = BTreeSet::from_iter(used.used.iter().map(|it| it.first).filter(is_pledge));
        self.require_own(pledges.clone())?;
        Ok(pledges)
    }

    fn require_own(&self, mut pledges: BTreeSet<u64>) -> Result<(), LogbookError> {
        if !pledges.is_empty() {
            self.groups.lock().ends.iter().for_each(|it| _ = pledges.remove(&pledge_of(&it.link)));
        }
        if pledges.is_empty() { Ok(()) } else { Err(LogbookError::Behind) }
    }

    /// Fails if a copy may have paid below this height, behind a pledge that is now hidden. Such a pledge
    /// follows the anchor, since this file's groups are bound no further after it.
    ///
    /// Those that wait together share one failure of `reading`.
    async fn check_feed(
        &mut self,
        below: u64,
        reading: &mut Result<(), Error>,
    ) -> Result<(), Error> {
        let Some(checked) = self.known.feed_checked else { return Ok(()) };
        let (_, anchor) = self.known.anchor.as_ref().ok_or(Error::TooOld)?;
        let start = checked.max(anchor.decision.place.height.0);
        if start >= below {
            return Ok(());
        }
        if reading.is_ok() {
            *reading = self.read_feed(start, below).await;
        }
        reading.clone()
    }

    async fn read_feed(&mut self, start: u64, below: u64) -> Result<(), Error> {
        // The cursor of now is at the start of a block, so its index only names the timeline.
        let now = self.client.feed_from_now().await?.cursor();
        let mut feed = self.client.feed(Cursor { height: Height(start), ..now });
        while feed.cursor().height.0 < below {
            let sent = feed.next().await?.into_iter().filter_map(|it| it.sent);
            let numbers = sent.filter(|it| it.client == self.number).map(|it| it.request.seq.0);
            self.require_own(numbers.filter(is_pledge).collect())?;
            if !self.is_kept(&self.known).await? {
                return Err(Error::Logbook(OVERTAKEN.into()));
            }
            self.known.feed_checked = Some(feed.cursor().height.0);
        }
        Ok(())
    }

    async fn claim(&self, known: &mut Known) -> Result<(), LogbookError> {
        let is_empty = self.groups.lock().len() == 0;
        // The second starts the range of the bindings, so that no limit stops an open logbook.
        for seq in [CLAIM].into_iter().chain(is_empty.then_some(Seq(BINDINGS))) {
            match self.record(known, seq, self.claim.clone()).await {
                Ok(()) => {}
                // The ledger no longer knows whose the claim was, but names follow only a won claim.
                Err(Error::TooOld) if !is_empty => {}
                Err(Error::Conflict | Error::TooOld) => return Err(LogbookError::Behind),
                Err(Error::Retired) => return Err(LogbookError::UnknownName),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// If a number is used that is not bound, finds the group whose star shows that it is this file's.
    fn check_payments(
        &self,
        last_bound: u64,
        last_used: Seq,
        sums: Option<[u64; 2]>,
    ) -> Result<u64, LogbookError> {
        let groups = self.groups.lock();
        if last_used <= groups.last_seq(last_bound) {
            return Ok(0);
        }
        let starred = groups.ends.iter().position(|it| it.seq >= last_used && it.has_star);
        let starred = starred.filter(|_| groups.stamp.vouches(sums));
        starred.map(|index| index as u64 + 1).ok_or(LogbookError::Behind)
    }

    /// Only reads. After a recovery, a binding that was sent again would be recorded anew.
    ///
    /// The stars count if the stamp has one of these `sums`. A retired client number has none.
    async fn check_bindings(
        &self,
        last: u64,
        sums: Option<[u64; 2]>,
    ) -> Result<Known, LogbookError> {
        let mut known = Known::default();
        for nth in (1..=last).rev() {
            if known.bound >= nth + BINDINGS_CHECKED {
                break;
            }
            let seq = Seq(BINDINGS + nth);
            let found = self.client.status(self.number, seq, Freshness::Linearizable).await;
            let mut groups = self.groups.lock();
            let has_star = groups.ends[nth as usize - 1].has_star;
            let has_won = has_star && groups.stamp.vouches(sums);
            match found {
                Ok(Some(found)) if found.operation == groups.binding(nth) => {
                    known.bound = known.bound.max(nth);
                    known.add(seq, found);
                }
                Ok(Some(_)) => {
                    groups.unstar_above(0)?;
                    return Err(LogbookError::Behind);
                }
                // The client number was retired first, or a recovery has just lost it.
                Ok(None) | Err(Error::Retired) => known = Known::default(),
                // The ledger can no longer compare, so the file must know that it won.
                Err(Error::TooOld) if known.bound > 0 || has_won => {
                    known.bound = known.bound.max(nth);
                    break;
                }
                // A retired client's unused numbers are too old too, but this one was used.
                Err(Error::TooOld) if sums.is_none() && has_star => break,
                Err(Error::TooOld) if sums.is_none() => {}
                Err(Error::TooOld) => return Err(LogbookError::Behind),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(known)
    }

    /// The last group that may be bound with no gap, and the marks unless the client number is
    /// retired. Fails if the file lacks a number that is used.
    async fn last_bound(
        &self,
        used: pb::GetClientResponse,
    ) -> Result<(u64, Option<Vec<u64>>), LogbookError> {
        let groups = self.groups.lock().len();
        let (last_name, last_binding) = (self.groups.lock().last_seq(groups).0, BINDINGS + groups);
        match used.retired() {
            true if groups == 0 => Err(LogbookError::UnknownName),
            // This finds most old copies, but an unused number says nothing of those after it.
            true => {
                for seq in [last_name + 1, last_binding + 1].map(Seq) {
                    match self.client.status(self.number, seq, Freshness::Linearizable).await {
                        Ok(None) | Err(Error::Retired | Error::TooOld) => {}
                        Ok(Some(_)) => return Err(LogbookError::Behind),
                        Err(error) => return Err(error.into()),
                    }
                }
                Ok((groups, None))
            }
            false => {
                let is_mark = |it: &pb::SeqRange| {
                    it.first == it.last && (MARKS..BINDINGS).contains(&it.first)
                };
                let (marks, used): (Vec<_>, Vec<_>) = used.used.into_iter().partition(is_mark);
                let marks = marks.iter().map(|it| it.first).filter(|it| it % 2 == 0).collect();
                let own_last = |first| if first < BINDINGS { last_name } else { last_binding };
                if used.iter().any(|range| range.last > own_last(range.first)) {
                    return Err(LogbookError::Behind);
                }
                let bindings =
                    used.iter().find(|it| (it.first..=it.last).contains(&(BINDINGS + 1)));
                Ok((bindings.map_or(0, |range| range.last - BINDINGS), Some(marks)))
            }
        }
    }

    async fn record(&self, known: &mut Known, seq: Seq, operation: Operation) -> Result<(), Error> {
        // A claim relies on nothing before it.
        let is_claim = seq == CLAIM || seq.0 == BINDINGS;
        let origin = if is_claim { self.number.into() } else { known.fence(self.number) };
        let decision = self.client.submit_from(origin, seq, operation.clone()).await?;
        known.add(seq, Recorded { operation, decision });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Height, Place};

    use super::*;

    #[test]
    fn a_fence_names_the_height_of_the_check_and_of_all_that_was_recorded_since() {
        let mut known = Known { timeline: 3, height: 10, ..Known::default() };
        for (height, named) in [(4, 10), (12, 12), (11, 12)] {
            let place = Place { height: Height(height), index: 0 };
            let decision = Decision { outcome: Outcome::Settled, place };
            known.add(Seq(height), Recorded { operation: remark("it".into()), decision });
            assert!(known.fence(7) == Origin::named(7, TimelineId(3), named));
        }
    }

    #[test]
    fn a_closed_file_fails_before_a_mark_is_sent_that_its_stamp_would_lack() {
        let mut groups = Groups::default();
        groups.stamp.home = Some(2);
        assert!(groups.restamp(2, [0, 0], 0).is_ok());
        assert!(groups.restamp(2, [0, MARKS], 0).is_err() && groups.stamp.marks == 0);
    }

    /// `/dev/null` takes a write, and fails a sync.
    #[test]
    fn a_star_whose_removal_is_not_synced_stops_the_logbook() {
        let file = File::options().write(true).open("/dev/null").ok();
        let mut groups = Groups { file, ..Groups::default() };
        groups.add(Line { seq: Seq(1), link: String::new(), star_offset: 0, has_star: true }, true);
        assert!(groups.unstar_above(1).is_ok() && groups.require_sound().is_ok());
        assert!(groups.unstar_above(0).is_err() && groups.require_sound().is_err());
    }

    #[test]
    fn a_stamp_does_not_take_back_a_sum_that_it_has_dropped() {
        let stamp = |earlier, marks| Stamp { earlier, marks, ..Stamp::default() };
        assert_eq!(stamp(0, 10).next_sums([0, 20]), [0, 20]);
        assert_eq!(stamp(10, 10).next_sums([10, 30]), [10, 30]);
        assert_eq!(stamp(10, 10).next_sums([0, 20]), [20, 20]);
    }

    #[test]
    fn a_repeated_opening_does_not_take_back_a_dropped_sum() {
        let stamp = |[earlier, marks]: [u64; 2]| Stamp { earlier, marks, ..Stamp::default() };
        let first = stamp([10, 10]).next_sums([0, 20]);
        assert_eq!(stamp(first).next_sums([0, 20]), first, "C12: the earlier sum comes back");
    }

    /// `test_pledges.py` has the same value.
    #[test]
    fn a_pledge_is_that_of_the_python_client() {
        assert_eq!(pledge_of("fedcba9876543210"), 0x0009_fdb9_7530_eca9);
    }

    /// `test_logbook.py` has the same values, since either client may open the other's file.
    #[test]
    fn marks_and_stamps_are_those_of_the_python_client() {
        let mark = mark_of(ClusterId::default(), 1 << 28);
        assert_eq!(
            Stamp::text("5f0c", mark, [2, 3]),
            " 0008e78921e9ef7e 0000000000000002 0000000000000003 c9baa665"
        );
    }
}
