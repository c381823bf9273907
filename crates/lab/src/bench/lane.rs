//! The open loop. A lane is one thread that hands each row of some members to their clients when it is due,
//! whatever is still unanswered. It also runs the clients that are lean.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    io,
    iter::Peekable,
    sync::{Arc, atomic::Ordering::SeqCst, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use foldhash::{HashMap, HashSet};
use kestrel_client::Parts;
use kestrel_types::{MemberId, MemberKey, REPLICA_IDS, ReplicaId};
use mio::{Events, Interest, Poll, Token, Waker};
use tokio::{runtime::Handle, sync::oneshot, task::JoinSet};

use super::{
    desk::{Desk, Outgoing},
    lean::{Dialled, Host, Lean},
    real::Real,
    tally::Tally,
    traffic::{Due, Traffic},
};
use crate::cluster::TIMEOUT;

const MAIL: Token = Token(usize::MAX);
/// A lane that falls behind still reads its sockets after this many rows.
const TURN_ROWS_MAX: usize = 1024;
/// The poller counts in milliseconds, so it is waited on only if nothing is due for longer.
const POLLER_PRECISION: Duration = Duration::from_millis(1);
const SLEEP_MAX: Duration = Duration::from_millis(100);

/// What a lane is to do.
pub(super) struct Plan {
    pub(super) tally: Arc<Tally>,
    pub(super) traffic: Arc<dyn Traffic>,
    /// All its members, whichever client they use.
    pub(super) members: HashSet<MemberId>,
    pub(super) lean: VecDeque<(Desk, Arc<Parts>, MemberKey)>,
    /// How many may be connecting at once, and how many of those may be shaking hands.
    pub(super) connecting_max: usize,
    pub(super) dialling_max: usize,
    /// While it is busy, it takes a turn this often. So rows and answers are late by up to this, and never early.
    pub(super) tick: Duration,
    /// Where handshakes run.
    pub(super) runtime: Handle,
}

enum Mail {
    Dialled(usize, Box<Dialled>),
    /// The tally has its start, and these are the lane's other members.
    Start(Vec<Real>),
    Stop,
}

#[derive(Clone)]
struct Mailbox(mpsc::Sender<Mail>, Arc<Waker>);

impl Mailbox {
    fn send(&self, mail: Mail) {
        // A lane that has ended needs no mail, and its owner learns of that otherwise.
        _ = self.0.send(mail).map(|()| self.1.wake());
    }
}

/// A lane's thread, which ends when this is dropped.
pub(super) struct Lane {
    mailbox: Mailbox,
    /// Closes once every row has been offered.
    offering: oneshot::Receiver<()>,
}

impl Lane {
    /// Returns once its lean members are connected.
    pub(super) async fn connect(plan: Plan) -> Result<Self> {
        let (poll, (sender, mail)) = (Poll::new()?, mpsc::channel());
        let mailbox = Mailbox(sender, Arc::new(Waker::new(poll.registry(), MAIL)?));
        let ((connected, connecting), (offering, offered)) =
            (oneshot::channel(), oneshot::channel());
        let site = Surroundings {
            poll,
            mailbox: mailbox.clone(),
            runtime: plan.runtime.clone(),
            seat: 0,
            reactions: BTreeMap::new(),
            prompt_reactions: Vec::new(),
            scratch: vec![0; 64 << 10],
        };
        let run = move || {
            let (tally, mut worker) = (plan.tally.clone(), Worker::new(site, mail));
            if let Err(error) = worker.run(plan, connected, offering) {
                tally.note_error(&format_args!("a lane failed: {error}"));
            }
        };
        let lane = Self { mailbox, offering: offered };
        thread::Builder::new().name("lane".into()).spawn(run)?;
        connecting.await.context("a lane has ended")??;
        Ok(lane)
    }

    pub(super) fn start(&self, real: Vec<Real>) {
        self.mailbox.send(Mail::Start(real));
    }

    pub(super) fn is_offering(&mut self) -> bool {
        self.offering.try_recv() == Err(oneshot::error::TryRecvError::Empty)
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.mailbox.send(Mail::Stop);
    }
}

/// The lane, as the lean client in one `seat` sees it.
struct Surroundings {
    poll: Poll,
    mailbox: Mailbox,
    runtime: Handle,
    seat: usize,
    /// By their time, their seat and their tag.
    reactions: BTreeMap<(u64, usize, u64), Outgoing>,
    /// Those that were due when they were made, which most are, with their seats.
    prompt_reactions: Vec<(usize, Outgoing)>,
    scratch: Vec<u8>,
}

impl Surroundings {
    fn of(&mut self, seat: usize) -> &mut Self {
        self.seat = seat;
        self
    }
}

impl Host for Surroundings {
    fn dial(&self, dial: impl Future<Output = Dialled> + Send + 'static) -> JoinSet<()> {
        let (mailbox, seat, mut task) = (self.mailbox.clone(), self.seat, JoinSet::new());
        task.spawn_on(
            async move { mailbox.send(Mail::Dialled(seat, dial.await.into())) },
            &self.runtime,
        );
        task
    }

    fn watch(&self, id: ReplicaId, socket: &mut mio::net::TcpStream) -> io::Result<()> {
        let token = Token(self.seat * REPLICA_IDS + id.index());
        self.poll.registry().register(socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    fn submit_at(&mut self, due_us: Option<u64>, outgoing: Outgoing) {
        match due_us {
            Some(due_us) => _ = self.reactions.insert((due_us, self.seat, outgoing.tag), outgoing),
            None => self.prompt_reactions.push((self.seat, outgoing)),
        }
    }

    fn scratch(&mut self) -> &mut [u8] {
        &mut self.scratch
    }
}

struct Seat {
    client: Lean,
    desk: Desk,
    /// Its earliest entry among the timers.
    wake_at: Option<Instant>,
    is_stirred: bool,
}

struct Worker {
    surroundings: Surroundings,
    mail: mpsc::Receiver<Mail>,
    seats: Vec<Seat>,
    seat_of: HashMap<MemberId, usize>,
    /// The seats that are to be polled in this turn.
    stirred: Vec<usize>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    /// `None` before the start.
    real: Option<HashMap<MemberId, Real>>,
    /// The seats that are not ready yet, and when each began.
    connecting: Vec<(usize, Instant)>,
}

impl Worker {
    fn new(surroundings: Surroundings, mail: mpsc::Receiver<Mail>) -> Self {
        let (seats, seat_of, stirred, timers, real, connecting) = Default::default();
        Self { surroundings, mail, seats, seat_of, stirred, timers, real, connecting }
    }

    fn run(
        &mut self,
        mut plan: Plan,
        connected: oneshot::Sender<Result<()>>,
        offering: oneshot::Sender<()>,
    ) -> io::Result<()> {
        let (mut connected, mut offering) = (Some(connected), Some(offering));
        let (members, traffic, tally) =
            (plan.members.clone(), plan.traffic.clone(), plan.tally.clone());
        let is_ours = |member| members.contains(&member);
        let (mut rows, mut events) =
            (traffic.schedule(&is_ours).peekable(), Events::with_capacity(4096));
        rows.peek();
        while self.take_mail() {
            let began = Instant::now();
            for event in &events {
                self.on_event(event);
            }
            if connected.is_some()
                && let Some(result) = self.connect_more(&mut plan)
            {
                _ = connected.take().map(|it| it.send(result));
            }
            let next_row_us = self.real.is_some().then(|| self.offer(&mut rows, &tally)).flatten();
            offering.take_if(|_| self.real.is_some() && next_row_us.is_none());
            let next_reaction_us = self.react(&tally);
            let next_timer = self.poll_clients();

            let due_us = next_row_us.into_iter().chain(next_reaction_us).min();
            let due = due_us.and_then(|it| tally.instant(it)).into_iter().chain(next_timer).min();
            let now = Instant::now();
            let idle = due.map_or(SLEEP_MAX, |due| due.duration_since(now).min(SLEEP_MAX));
            let timeout =
                Duration::from_millis(idle.as_millis() as u64).saturating_sub(POLLER_PRECISION);
            let is_behind = next_row_us.is_some_and(|it| it < tally.us_at(began));
            if timeout.is_zero() && !is_behind {
                thread::sleep((began + plan.tick).duration_since(now));
            }
            match self.surroundings.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// False once the lane is to stop.
    fn take_mail(&mut self) -> bool {
        while let Ok(mail) = self.mail.try_recv() {
            match mail {
                Mail::Dialled(seat, dialled) => {
                    self.seats[seat].client.on_dialled(*dialled, self.surroundings.of(seat));
                    self.stir(seat);
                }
                Mail::Start(real) => {
                    self.real = Some(real.into_iter().map(|it| (it.desk.member, it)).collect());
                    // Their pauses have times only now.
                    (0..self.seats.len()).for_each(|seat| self.stir(seat));
                }
                Mail::Stop => return false,
            }
        }
        true
    }

    fn on_event(&mut self, event: &mio::event::Event) {
        if event.token() == MAIL {
            return;
        }
        let (seat, id) =
            (event.token().0 / REPLICA_IDS, ReplicaId((event.token().0 % REPLICA_IDS) as u8));
        let is_closing = event.is_read_closed() || event.is_error();
        if event.is_readable() || is_closing {
            self.seats[seat].client.on_ready(id, is_closing, self.surroundings.of(seat));
        }
        self.stir(seat);
    }

    fn stir(&mut self, seat: usize) {
        if !std::mem::replace(&mut self.seats[seat].is_stirred, true) {
            self.stirred.push(seat);
        }
    }

    /// Has more members connect, as far as there is room. Says how it went, once all have or one cannot.
    fn connect_more(&mut self, plan: &mut Plan) -> Option<Result<()>> {
        let now = Instant::now();
        self.connecting.retain(|(seat, _)| !self.seats[*seat].client.is_ready());
        let dialling = self.connecting.iter().filter(|it| self.seats[it.0].client.is_dialling());
        let room = plan.dialling_max.saturating_sub(dialling.count());
        let connecting_max = plan.connecting_max.min(self.connecting.len() + room);
        while self.connecting.len() < connecting_max
            && let Some((desk, parts, key)) = plan.lean.pop_front()
        {
            let (seat, client) = (self.seats.len(), Lean::new(desk.clone(), parts, &key, now));
            self.seat_of.insert(desk.member, seat);
            self.seats.push(Seat { client, desk, wake_at: None, is_stirred: false });
            self.connecting.push((seat, now));
            self.stir(seat);
        }
        let Some(&(oldest, began)) = self.connecting.first() else { return Some(Ok(())) };
        let Seat { client, desk, .. } = &self.seats[oldest];
        let failure =
            || anyhow!("member {} could not connect: {}", desk.member, client.view().troubles);
        (now - began > TIMEOUT).then(|| Err(failure()))
    }

    /// Hands over the rows that are due. Returns when the next is, if there is one.
    fn offer(
        &mut self,
        rows: &mut Peekable<impl Iterator<Item = Due>>,
        tally: &Tally,
    ) -> Option<u64> {
        let (now, end_us, mut awaited) = (Instant::now(), tally.end_us(), 0);
        let (now_us, first_us) = (tally.us_at(now), rows.peek()?.row.due_us);
        let has_begun = tally.start.get().is_some_and(|start| *start <= now);
        let is_due = |it: &Due| has_begun && it.row.due_us <= now_us && it.row.due_us < end_us;
        for due in std::iter::from_fn(|| rows.next_if(is_due)).take(TURN_ROWS_MAX) {
            let member = due.row.client.member;
            if let Some(&seat) = self.seat_of.get(&member) {
                let (outgoing, count) = self.seats[seat].desk.send(&due);
                awaited += count;
                self.submit(now, seat, outgoing);
            } else {
                let real = &self.real.as_ref().expect("the run has started")[&member];
                let (outgoing, count) = real.desk.send(&due);
                awaited += count;
                real.submit(outgoing);
            }
        }
        if awaited > 0 {
            tally.awaited.fetch_add(awaited, SeqCst);
            tally.late_us_max.fetch_max(now_us - first_us, SeqCst);
        }
        rows.peek().map(|it| it.row.due_us).filter(|due_us| *due_us < end_us)
    }

    /// Likewise for reactions.
    fn react(&mut self, tally: &Tally) -> Option<u64> {
        let now = Instant::now();
        for (seat, outgoing) in std::mem::take(&mut self.surroundings.prompt_reactions) {
            self.submit(now, seat, outgoing);
        }
        loop {
            let first = self.surroundings.reactions.first_entry()?;
            let &(due_us, seat, _) = first.key();
            if due_us > tally.us_at(now) {
                return Some(due_us);
            }
            let outgoing = first.remove();
            self.submit(now, seat, outgoing);
        }
    }

    fn submit(&mut self, now: Instant, seat: usize, outgoing: Outgoing) {
        if self.seats[seat].client.submit(now, outgoing) {
            self.stir(seat);
        }
    }

    /// Polls those that were stirred or whose time has come. Returns when the next one's does.
    fn poll_clients(&mut self) -> Option<Instant> {
        let now = Instant::now();
        while let Some(&Reverse((at, seat))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if self.seats[seat].wake_at.take_if(|wake_at| *wake_at == at).is_some() {
                self.stir(seat);
            }
        }
        for nth in self.stirred.drain(..) {
            let seat = &mut self.seats[nth];
            seat.is_stirred = false;
            // A timer is only ever moved earlier. One that goes off too soon costs a poll.
            if let Some(at) = seat.client.poll(Instant::now(), self.surroundings.of(nth))
                && seat.wake_at.is_none_or(|wake_at| at < wake_at)
            {
                seat.wake_at = Some(at);
                self.timers.push(Reverse((at, nth)));
            }
        }
        self.timers.peek().map(|Reverse((at, _))| *at)
    }
}
