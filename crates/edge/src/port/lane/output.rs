//! From a group's answers and events to its sockets.
//!
//! A response leaves at once, and takes along the events that wait on the same connection. Those leave by themselves
//! only when their member's turn has come: see `service::live_feeds`.

use std::task::{Context, Poll};

use kestrel_net::budget::{Stopwatch, Work};

use super::{
    GROUP_MAX, Side,
    line::{Exit, HotFeed, Lent, Line, State, Visit, time_limit, until_spent},
};
use crate::service::{Due, LivePage, Outlook, Service};

/// A line's further streams respond in its next visit once the replies of this one take so much memory.
const REPLY_BYTES_MAX: usize = 128 << 10;

pub(super) fn serve<'a>(service: &Service, visits: impl Iterator<Item = Visit<'a>>) {
    let (outlook, mut watch) = (service.outlook(), Stopwatch::start());
    let (mut group, mut due) = (Vec::with_capacity(GROUP_MAX), Vec::with_capacity(GROUP_MAX));
    for mut visit in visits {
        let (nth, before) = (group.len(), due.len());
        collect(&mut visit, &outlook, |position| due.push((nth, position)));
        visit.unpaid += watch.lap();
        if send_pages(visit.line, &mut visit.state, &outlook, due.len() > before) {
            let spent = watch.lap();
            visit.line.cpu(Work::Reading).charge(watch.started(), spent);
        }
        group.push(visit);
    }
    let mut responses = Vec::with_capacity(due.len());
    if !due.is_empty() {
        let token = service.newest_token().unwrap_or_default();
        service.with_admission(|now, control| {
            for (nth, position) in due {
                let stream = &mut group[nth].state.submits[position].stream.stream;
                responses.push((nth, position, stream.respond(&outlook, now, control, token)));
            }
        });
    }
    let share = watch.lap() / responses.len().max(1) as u32;
    let mut responses = responses.into_iter().peekable();
    for (nth, mut visit) in group.into_iter().enumerate() {
        let (line, state) = (visit.line, &mut *visit.state);
        let mut context = Context::from_waker(state.alerts.waker());
        while let Some((_, position, response)) = responses.next_if(|it| it.0 == nth) {
            state.submits[position].stream.responses.send(&response, &mut context);
            visit.unpaid += share;
        }
        line.transport.lock().write(line.output_waker());
        go_on(line, state, &outlook);
        visit.unpaid += watch.lap();
        visit.end(watch.started());
    }
}

/// Takes each `Submit` stream's answers, and names the position of each that `is_due` to respond.
fn collect(visit: &mut Visit<'_>, outlook: &Outlook, mut is_due: impl FnMut(usize)) {
    let (line, State { submits, feeds, alerts, .. }) = (visit.line, &mut *visit.state);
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
    let mut reply_bytes = 0;
    visit.step(Side::Output, |position, Lent { stream, exit, .. }| {
        if stream.responses.has_room() {
            match stream.stream.collect(outlook) {
                Due::Nothing => {}
                Due::Response => is_due(position),
                Due::End(end) => *exit = Some(Exit::Ended(end)),
            }
            reply_bytes += stream.stream.reply_bytes();
        }
        reply_bytes >= REPLY_BYTES_MAX
    });
}

/// Says whether any feed had something to do. If the line `is_writing` anyway, no event waits for its turn.
fn send_pages(line: &Line, state: &mut State, outlook: &Outlook, is_writing: bool) -> bool {
    let (mut context, mut has_worked) = (Context::from_waker(state.alerts.waker()), false);
    let is_late = time_limit(state.feeds.len());
    let served = until_spent(&mut state.feeds, |Lent { stream, exit, .. }| {
        let HotFeed { feed, responses } = stream;
        let can_send = || responses.has_room() && line.cpu(Work::Reading).is_free();
        match feed.live_page(outlook, can_send, is_writing) {
            Ok(LivePage::NotDue) => return false,
            Ok(LivePage::Ready(page)) => responses.send(&page, &mut context),
            Ok(LivePage::Behind) => *exit = Some(Exit::Slow),
            Err(problem) => *exit = Some(Exit::Ended(Err(problem))),
        }
        has_worked = true;
        is_late()
    });
    if let Some(served) = served {
        state.feeds.rotate_left(served);
        line.output_waker().wake_by_ref();
    }
    has_worked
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
