//! From a group's answers and events to its sockets.
//!
//! A response leaves at once, and takes along the events that wait on the same connection. Those leave by themselves
//! only when their member's [turn](crate::service) has come.

use std::{
    task::{Context, Poll},
    time::Instant,
};

use kestrel_net::budget::{Stopwatch, Work};

use super::{
    Side,
    line::{Exit, HotFeed, Lent, Line, State, Visit},
};
use crate::service::{Due, LivePage, Outlook, Service};

pub(super) fn serve<'a>(service: &Service, visits: impl Iterator<Item = Visit<'a>>) {
    let (outlook, mut group) = (service.outlook(), Vec::with_capacity(super::GROUP_MAX));
    let mut due = Vec::with_capacity(super::GROUP_MAX);
    for mut visit in visits {
        let (nth, before) = (group.len(), due.len());
        visit.spend(Work::Settling, |line, state| {
            collect(line, state, &outlook, |position| due.push((nth, position)));
        });
        if !visit.state.feeds.is_empty() {
            let is_writing = due.len() > before;
            visit.spend(Work::Reading, |line, state| send_pages(line, state, &outlook, is_writing));
        }
        group.push(visit);
    }
    let (watch, mut responses) = (Stopwatch::start(), Vec::with_capacity(due.len()));
    if !due.is_empty() {
        let token = service.newest_token().unwrap_or_default();
        service.with_admission(|now, control| {
            for (nth, position) in due {
                let stream = &mut group[nth].state.submits[position].stream.stream;
                responses.push((nth, position, stream.respond(&outlook, now, control, token)));
            }
        });
    }
    let (share, now) = (watch.cpu_time() / responses.len().max(1) as u32, Instant::now());
    let mut responses = responses.into_iter().peekable();
    for (nth, mut visit) in group.into_iter().enumerate() {
        let count = visit.spend(Work::Settling, |line, state| {
            let (mut context, mut count) = (Context::from_waker(state.alerts.waker()), 0);
            while let Some((_, position, response)) = responses.next_if(|it| it.0 == nth) {
                state.submits[position].stream.responses.send(&response, &mut context);
                count += 1;
            }
            line.transport.lock().write(line.output_waker());
            go_on(line, state, &outlook);
            count
        });
        visit.charge(now, share * count);
        visit.end(now);
    }
}

/// Takes each `Submit` stream's answers, and names the position of each that `is_due` to respond.
fn collect(line: &Line, state: &mut State, outlook: &Outlook, mut is_due: impl FnMut(usize)) {
    let State { submits, feeds, alerts, .. } = state;
    _ = alerts.poll(&Context::from_waker(line.output_waker()), |context| {
        for Lent { stream, .. } in submits.iter_mut() {
            stream.stream.watch(context);
            stream.responses.watch(context);
        }
        for Lent { stream, .. } in feeds.iter_mut() {
            stream.feed.watch(context);
            stream.responses.watch(context);
        }
        Poll::<()>::Pending
    });
    for (position, Lent { stream, exit, .. }) in submits.iter_mut().enumerate() {
        if stream.responses.has_room() {
            match stream.stream.collect(outlook) {
                Due::Nothing => {}
                Due::Response => is_due(position),
                Due::End(end) => *exit = Some(Exit::Ended(end)),
            }
        }
    }
}

/// If the line `is_writing` anyway, no event waits for its turn.
fn send_pages(line: &Line, state: &mut State, outlook: &Outlook, is_writing: bool) {
    let mut context = Context::from_waker(state.alerts.waker());
    for Lent { stream: HotFeed { feed, responses }, exit, .. } in &mut state.feeds {
        let can_send = responses.has_room() && line.cpu(Work::Reading).is_free();
        match feed.live_page(outlook, can_send, is_writing) {
            Ok(LivePage::NotDue) => {}
            Ok(LivePage::Ready(page)) => responses.send(&page, &mut context),
            Ok(LivePage::Behind) => *exit = Some(Exit::Slow),
            Err(problem) => *exit = Some(Exit::Ended(Err(problem))),
        }
    }
}

/// Queues the line again for whatever its streams have left to do.
fn go_on(line: &Line, state: &mut State, outlook: &Outlook) {
    for Lent { stream: submit, exit, .. } in &mut state.submits {
        if submit.responses.is_reset() {
            *exit = Some(Exit::Reset);
        } else if submit.responses.has_room() && exit.is_none() {
            if submit.is_held_back {
                line.waker(Side::Input).wake_by_ref();
            }
            if submit.stream.has_news(outlook) {
                line.output_waker().wake_by_ref();
            }
        }
    }
    for Lent { exit, .. } in state.feeds.iter_mut().filter(|it| it.stream.responses.is_reset()) {
        *exit = Some(Exit::Reset);
    }
}
