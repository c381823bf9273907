//! From a group's sockets to the replica. Each step of a visit is bounded, however many streams the line has.

use std::{
    sync::atomic::Ordering::Relaxed,
    task::{Context, Poll},
};

use kestrel_admission::Unverified;
use kestrel_net::{arrival, budget::Stopwatch};

use super::{
    Side,
    line::{Exit, HotSubmit, Lent, State, Visit, time_limit},
};
use crate::{
    grpc::decode_submit,
    service::{Outlook, Service, Verdict},
};

/// What a visit reads of a socket. It stops sooner, as soon as there is anything for `h2`, whose frames are far dearer.
const READ_BYTES_MAX: usize = 32 << 10;
/// A line's further streams wait for its next visit once it has had so many signatures checked.
const SIGNATURES_MAX: usize = 16;
/// Likewise its further batches, once it has had so many bytes admitted.
const ADMITTED_BYTES_MAX: usize = 32 << 10;

pub(super) fn serve<'a>(service: &Service, visits: impl Iterator<Item = Visit<'a>>) {
    let (mut group, mut watch) = (Vec::with_capacity(super::GROUP_MAX), Stopwatch::start());
    for mut visit in visits {
        read(&mut visit);
        visit.unpaid += watch.lap();
        visit.pay(watch.started());
        group.push(visit);
    }
    verify(&mut group, &mut watch);
    // The replica may have been closed meanwhile.
    let outlook = service.outlook();
    let verdicts = admit(service, &mut group, &outlook);
    let share = watch.lap() / verdicts.len().max(1) as u32;
    let mut verdicts = verdicts.into_iter().peekable();
    for (nth, mut visit) in group.into_iter().enumerate() {
        while let Some((_, position, verdict)) = verdicts.next_if(|it| it.0 == nth) {
            visit.state.submits[position].stream.stream.forward(verdict);
            visit.unpaid += share;
        }
        go_on(&mut visit, &outlook);
        visit.unpaid += watch.lap();
        visit.end(watch.started());
    }
}

/// Each verdict comes with the position of its line in the group, and that of its stream on the line.
fn admit(
    service: &Service,
    group: &mut [Visit<'_>],
    outlook: &Outlook,
) -> Vec<(usize, usize, Verdict)> {
    let mut verdicts = Vec::with_capacity(group.len());
    if !group.iter_mut().any(|it| streams(&mut it.state).any(|it| it.stream.is_waiting())) {
        return verdicts;
    }
    service.with_admission(|now, control| {
        for (nth, visit) in group.iter_mut().enumerate() {
            let mut room = ADMITTED_BYTES_MAX;
            visit.step(Side::Input, |position, submit| {
                while room > 0
                    && let Some(verdict) = submit.stream.stream.admit(outlook, now, control)
                {
                    room = room.saturating_sub(verdict.weight_bytes());
                    verdicts.push((nth, position, verdict));
                }
                room == 0
            });
            if room == 0 {
                visit.line.waker(Side::Input).wake_by_ref();
            }
        }
    });
    verdicts
}

fn streams(state: &mut State) -> impl Iterator<Item = &mut HotSubmit> {
    state.submits.iter_mut().map(|it| &mut it.stream)
}

fn read(visit: &mut Visit<'_>) {
    let line = visit.line;
    let (waker, quota) = (line.waker(Side::Input), &line.connection.read_quota);
    line.transport.lock().read(waker, || {
        line.connection.end_quantum();
        quota.quantum_left.store(READ_BYTES_MAX, Relaxed);
    });
    let (mut context, arrived_at) = (Context::from_waker(waker), quota.input.since());
    streams(&mut visit.state).for_each(|submit| submit.pump.poll_on_lane(&context, arrived_at));
    let is_late = time_limit(visit.state.submits.len());
    visit.step(Side::Input, |_, submit| {
        read_on_lane(submit, &mut context);
        is_late()
    });
}

/// Says whether it has read anything.
fn read_on_lane(
    Lent { stream, exit, .. }: &mut Lent<HotSubmit>,
    context: &mut Context<'_>,
) -> bool {
    let has_read = exit.is_none() && stream.read(context);
    if !has_read && exit.is_none() && stream.responses.call.is_large_due() {
        *exit = Some(Exit::Slow);
    }
    has_read
}

/// Checks the next signature of each stream, and has each pay an equal part.
fn verify(group: &mut [Visit<'_>], watch: &mut Stopwatch) {
    let (mut owners, mut signatures) = (Vec::new(), Vec::new());
    for (nth, visit) in group.iter_mut().enumerate() {
        let full = signatures.len() + SIGNATURES_MAX;
        visit.step(Side::Input, |position, submit| {
            if let Some(signature) = submit.stream.stream.next_signature() {
                owners.push((nth, position));
                signatures.push(signature);
            }
            signatures.len() == full
        });
    }
    if signatures.is_empty() {
        return;
    }
    let verdicts = Unverified::verify_all(&signatures);
    let share = watch.lap() / signatures.len() as u32;
    for ((nth, position), verdict) in owners.into_iter().zip(verdicts) {
        group[nth].unpaid += share;
        group[nth].state.submits[position].stream.stream.verified(verdict);
    }
}

/// Queues the line again for whatever its streams have left to do. Reading on here mostly finds nothing, and spares a visit.
fn go_on(visit: &mut Visit<'_>, outlook: &Outlook) {
    let (line, is_late) = (visit.line, time_limit(visit.state.submits.len()));
    let waker = line.waker(Side::Input);
    visit.step(Side::Input, |_, submit| {
        if submit.stream.is_held_back && read_on_lane(submit, &mut Context::from_waker(waker)) {
            waker.wake_by_ref();
        }
        is_late()
    });
    for HotSubmit { stream, responses, .. } in streams(&mut visit.state) {
        if stream.needs_verifying() {
            waker.wake_by_ref();
        }
        if stream.has_news(outlook) && responses.has_room() {
            line.output_waker().wake_by_ref();
        }
    }
}

impl HotSubmit {
    /// Gives the stream its next message, if it has room for that, and says whether it did. So a client that stops
    /// reading stops being read, and what it can leave unread is bounded by what it had in flight.
    pub(in crate::port) fn read(&mut self, context: &mut Context<'_>) -> bool {
        self.is_held_back = true;
        if !self.stream.has_room() || !self.responses.has_room() {
            return false;
        }
        // The date moves only with a new frame, and the message may lie in the stream's last.
        arrival::renew(self.arrived_at);
        let polled = self.messages.poll_next(context, decode_submit);
        self.arrived_at = arrival::current();
        let Poll::Ready(message) = polled else {
            self.is_held_back = false;
            return false;
        };
        self.stream.receive(message, self.arrived_at);
        true
    }
}
