//! Checks a logbook against the ledger, and sends its payments.

use std::sync::Arc;

use kestrel_api::pb::{GetClientResponse, SeqRange};
use kestrel_types::{MemberId, Operation, Outcome, ReadToken, RulesVersion, Seq, TimelineId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::{LogbookError, file::LogbookFile};
use crate::{Client, Decision, Error, Freshness, Recorded, protocol::Origin, sender::remark};

/// A file, and the client number that it is of.
pub(super) struct Book {
    pub(super) client: Client,
    pub(super) number: u64,
    pub(super) file: Mutex<LogbookFile>,
    /// Held to add lines, since new names can be taken back only while they are the last.
    pub(super) appending: tokio::sync::Mutex<()>,
}

/// What takes the number of a refusal that a recovery has lost.
fn filler() -> Operation {
    remark("logbook: refused before a recovery".into())
}

/// A payment that waits for the next check.
struct Payment {
    seq: Seq,
    operation: Operation,
    /// Why its last attempt must be made again, and the timeline of that.
    last: Option<(Error, u64)>,
    done: oneshot::Sender<Result<Decision, Error>>,
    /// Its way back into the queue, which keeps the task alive.
    queue: Queue,
}

fn is_used(seq: Seq, checked: &GetClientResponse) -> bool {
    let at = checked.used.partition_point(|it| it.last < seq.0);
    checked.used.get(at).is_some_and(|it| it.first <= seq.0)
}

/// Whether release 0.1.0 paid it, and a recovery may have lost that. It has no id, so nothing would
/// keep a copy of the file from paying it too.
fn is_lost_old_payment(payment: &Payment, checked: &GetClientResponse) -> bool {
    payment.operation.takes_id()
        && payment.operation.payment_id().is_none()
        && checked.timeline() != TimelineId::FIRST.0
        && !is_used(payment.seq, checked)
}

/// A handle to the task that sends a logbook's payments in order.
#[derive(Clone)]
pub(super) struct Queue(mpsc::UnboundedSender<Payment>);

impl Queue {
    pub(super) fn start(book: Arc<Book>) -> Self {
        let (queue, mut payments) = mpsc::unbounded_channel::<Payment>();
        tokio::spawn(async move {
            // All that wait share one sync and one check.
            let mut waiting = Vec::new();
            while payments.recv_many(&mut waiting, usize::MAX).await > 0 {
                let checked = book.check_before_sending().await.map_err(Error::from);
                book.file.lock().is_in_doubt = !matches!(&checked, Ok(Some(it)) if !it.retired());
                if let Ok(Some(checked)) = &checked {
                    book.report_recovered(&mut waiting, checked);
                }
                for payment in waiting.drain(..) {
                    match &checked {
                        Ok(checked) => book.attempt(payment, checked.as_ref()),
                        Err(error) => _ = payment.done.send(Err(error.clone())),
                    }
                }
            }
        });
        Self(queue)
    }

    pub(super) fn submit(
        &self,
        seq: Seq,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        let (done, result) = oneshot::channel();
        _ = self.0.send(Payment { seq, operation, last: None, done, queue: self.clone() });
        async { result.await.expect("the client's runtime outlives its calls") }
    }
}

impl Book {
    /// Fails if the file is behind the ledger. Says whether the client number is retired.
    pub(super) async fn check_at_opening(&self) -> Result<bool, LogbookError> {
        let is_retired = self.check().await?.ok_or(LogbookError::Behind)?.retired();
        let (names, old) = {
            let mut file = self.file.lock();
            file.names_checked = file.seqs.len() as u64;
            (file.names_checked, file.old.clone())
        };
        if !is_retired {
            return Ok(false);
        }
        if names == 0 {
            return Err(LogbookError::UnknownName);
        }
        // This finds most old copies, but an unused number says nothing of those after it.
        match self.status(Seq(names + 1)).await {
            Ok(None) | Err(Error::Retired | Error::TooOld) => {}
            Ok(Some(_)) => return Err(LogbookError::Behind),
            Err(error) => return Err(error.into()),
        }
        if let Some(old) = old
            && old.compare_bindings(&self.client, self.number, old.groups.len() + 1).await?
                == Some(false)
        {
            return Err(LogbookError::Behind);
        }
        Ok(true)
    }

    /// As [`Self::check`], and writes the new names.
    async fn check_before_sending(&self) -> Result<Option<GetClientResponse>, LogbookError> {
        let names = self.file.lock().seqs.len() as u64;
        let checked = match self.check().await? {
            Some(reply) if reply.retired() => return Ok(Some(reply)),
            Some(reply) => self.write_names(&reply, names).await?.then_some(reply),
            None => None,
        };
        self.file.lock().names_checked = if checked.is_some() { names } else { 0 };
        Ok(checked)
    }

    /// Makes the names up to `last` durable, unless a copy of the file has meanwhile used the number of a command.
    /// No id would tell the copy's command from an equal one, whose caller would be told of an earlier effect.
    async fn write_names(
        &self,
        checked: &GetClientResponse,
        last: u64,
    ) -> Result<bool, LogbookError> {
        let _appending = self.appending.lock().await;
        let commands = self.file.lock().unsent_commands(last);
        let lines = self.file.lock().write_names_in(TimelineId(checked.timeline()), last)?;
        if commands.is_empty() {
            return Ok(true);
        }
        let again = self.client.all_used(self.number).await;
        let are_free =
            again.map(|it| !it.retired() && !commands.iter().any(|seq| is_used(*seq, &it)));
        if are_free != Ok(true) {
            self.file.lock().take_back(lines)?;
        }
        Ok(are_free?)
    }

    /// Ends the payments that a recovery may have lost since an earlier run. Each is sent only at its next call.
    fn report_recovered(&self, waiting: &mut Vec<Payment>, checked: &GetClientResponse) {
        let (mut file, timeline) = (self.file.lock(), TimelineId(checked.timeline()));
        let mut lost = Vec::from_iter(waiting.extract_if(.., |it| {
            file.is_from_before(timeline, it.seq)
                && !checked.retired()
                && !is_used(it.seq, checked)
                && !is_lost_old_payment(it, checked)
        }));
        let recorded = file.record_reports(timeline, lost.iter().map(|it| it.seq));
        drop(file);
        if !lost.is_empty() {
            // Fillers between unsent numbers could use up the member's ranges.
            lost.extend(waiting.extract_if(.., |it| self.needs_filler(it.seq, checked)));
        }
        let error = recorded.map_or_else(|it| LogbookError::Io(it).into(), |()| Error::Recovered);
        lost.into_iter().for_each(|payment| _ = payment.done.send(Err(error.clone())));
    }

    fn origin(&self, checked: &GetClientResponse) -> Origin {
        let origin = Origin::named(self.number, TimelineId(checked.timeline()), checked.height);
        Origin { since: ReadToken(checked.height).into(), ..origin }
    }

    /// Syncs the file. Gives the ledger's height and timeline, unless the file is behind it.
    async fn check(&self) -> Result<Option<GetClientResponse>, LogbookError> {
        self.file.lock().sync()?;
        loop {
            let reply = self.client.all_used(self.number).await?;
            self.file.lock().commands_have_ids = RulesVersion(reply.rules()) >= RulesVersion::V5;
            if !self.still_owns_old_payments(&reply).await? {
                return Ok(None);
            }
            let old = {
                let file = self.file.lock();
                match &file.old {
                    // A retirement hides the marks and the pledges that follow a recovery.
                    _ if file.needs_conversion && reply.retired() => {
                        return Ok((reply.timeline() == TimelineId::FIRST.0).then_some(reply));
                    }
                    old if file.needs_conversion => old.clone(),
                    _ if file.agrees_with(&reply.used) => return Ok(Some(reply)),
                    _ => None,
                }
            };
            let Some(old) = old else {
                self.convert_late_payments(&reply.used).await?;
                return Ok(self.file.lock().agrees_with(&reply.used).then_some(reply));
            };
            if old.names_in(&reply.used).iter().any(|range| range.id_sum() != 0)
                || !old.has_won(&self.client, self.number, &reply.used).await?
            {
                return Ok(None);
            }
            // A lookup names no timeline, so it may be from after a recovery.
            if self.client.used(self.number, true).await?.timeline == reply.timeline {
                let mut file = self.file.lock();
                file.convert(&old.names_in(&reply.used))?;
                file.judged_timeline = reply.timeline();
            }
        }
    }

    /// In another timeline, a copy may have used the numbers that the conversion left without ids.
    async fn still_owns_old_payments(&self, reply: &GetClientResponse) -> Result<bool, Error> {
        let (old, used) = {
            let file = self.file.lock();
            let is_due = !file.needs_conversion && file.judged_timeline != reply.timeline();
            match &file.old {
                Some(old) if is_due && !reply.retired() => {
                    (old.clone(), file.used_without_ids(&reply.used))
                }
                _ => return Ok(true),
            }
        };
        let has_won = old.has_won(&self.client, self.number, &used).await?;
        if has_won {
            self.file.lock().judged_timeline = reply.timeline();
        }
        Ok(has_won)
    }

    /// Notes those that release 0.1.0 sent, and the ledger recorded after the conversion.
    async fn convert_late_payments(&self, used: &[SeqRange]) -> Result<(), LogbookError> {
        let (seqs, mut late) = (self.file.lock().old_names_with_ids(used), Vec::new());
        for seq in seqs {
            match self.status(seq).await {
                Ok(Some(found)) if self.is_old_payment(seq, &found).await? => {
                    late.push(SeqRange { first: seq.0, last: seq.0, id_sum: None });
                }
                Ok(_) | Err(Error::Retired | Error::TooOld) => {}
                Err(error) => return Err(error.into()),
            }
        }
        if !late.is_empty() {
            self.file.lock().convert(&late)?;
        }
        Ok(())
    }

    /// Whether release 0.1.0 sent it for this file's name of that number.
    async fn is_old_payment(&self, seq: Seq, found: &Recorded) -> Result<bool, Error> {
        if found.operation.payment_id().is_some() {
            return Ok(false);
        }
        let Some(old) = self.file.lock().old.clone() else { return Ok(false) };
        old.has_bound(&self.client, self.number, seq).await
    }

    /// A file that is behind sends nothing. Nor is a refused name sent again, since a recovery may have lost
    /// the refusal, and the name would be paid beside its replacement. Its number is then filled, so that it is no gap.
    fn attempt(self: &Arc<Self>, payment: Payment, checked: Option<&GetClientResponse>) {
        let doubt = checked.and_then(|checked| self.doubt_about(&payment, checked));
        let checked = checked.filter(|_| doubt.is_none());
        let (book, seq, is_current) = (Arc::clone(self), payment.seq, checked.is_some());
        let filled = checked.filter(|it| self.needs_filler(seq, it)).map(|checked| {
            let id = self.file.lock().payment_id(seq);
            self.client.submit_from(
                self.origin(checked),
                seq,
                id.into_iter().fold(filler(), Operation::with_id),
            )
        });
        let sent =
            checked.filter(|_| !self.file.lock().refusals.contains_key(&seq)).map(|checked| {
                let origin = self.origin(checked);
                (
                    self.client.submit_from(origin, seq, payment.operation.clone()),
                    checked.timeline(),
                )
            });
        tokio::spawn(async move {
            if let Some(filled) = filled {
                // The lookup shows what became of the number.
                _ = filled.await;
            }
            let answer = match sent {
                None => match (book.look_up(&payment, is_current).await, doubt) {
                    (Err(Error::Logbook(_)), Some(doubt)) => Err(doubt.into()),
                    (answer, _) => answer,
                },
                Some((answer, timeline)) => match answer.await {
                    // A new check gives a new timeline, or a later `since`.
                    Err(error @ (Error::Recovered | Error::TooOld))
                        if payment.last != Some((error.clone(), timeline)) =>
                    {
                        let queue = payment.queue.0.clone();
                        _ = queue.send(Payment { last: Some((error, timeline)), ..payment });
                        return;
                    }
                    // It may be with a copy's payment under that number, and is then no word on this one.
                    Err(Error::Conflict) => book.look_up(&payment, false).await,
                    answer => answer,
                },
            };
            let is_refused = answer.as_ref().is_ok_and(|it| it.outcome != Outcome::Settled);
            let _appending = if is_refused { Some(book.appending.lock().await) } else { None };
            _ = payment.done.send(answer.and_then(|decision| {
                book.file.lock().record_refusal(seq, decision).map_err(LogbookError::Io)?;
                Ok(decision)
            }));
        });
    }

    /// Why nothing shows whether a copy of the file has paid this name, if that is so.
    fn doubt_about(&self, payment: &Payment, checked: &GetClientResponse) -> Option<LogbookError> {
        let file = self.file.lock();
        if checked.retired() && payment.seq.0 > file.names_checked {
            return Some(LogbookError::UnknownName);
        }
        let is_lost =
            is_lost_old_payment(payment, checked) && !file.refusals.contains_key(&payment.seq);
        is_lost.then_some(LogbookError::LostOldName)
    }

    /// The operator has no limit on gaps, and its key may be unable to send a transfer.
    fn needs_filler(&self, seq: Seq, checked: &GetClientResponse) -> bool {
        self.file.lock().refusals.contains_key(&seq)
            && self.client.identity().member != MemberId::OPERATOR
            && !checked.retired()
            && !is_used(seq, checked)
    }

    async fn look_up(&self, payment: &Payment, is_current: bool) -> Result<Decision, Error> {
        let Payment { seq, operation, .. } = payment;
        if self.file.lock().is_unsent_command(*seq) {
            return Err(LogbookError::Behind.into());
        }
        let refusal = self.file.lock().refusals.get(seq).copied().filter(|_| is_current);
        match self.status(*seq).await {
            Ok(Some(found)) if *found.operation.without_id() == filler() => {
                refusal.ok_or_else(|| LogbookError::Behind.into())
            }
            Ok(Some(found))
                if found.operation.payment_id() == operation.payment_id()
                    || self.is_old_payment(*seq, &found).await? =>
            {
                let is_same = self.client.is_repeat_of(operation.without_id(), &found).await?;
                is_same.then_some(found.decision).ok_or(Error::Conflict)
            }
            // A retirement hides the checksums, which would show a copy's payment after a recovery.
            Err(Error::Retired) if refusal.is_some() && self.client.timeline().0 != 0 => {
                Err(LogbookError::UnknownName.into())
            }
            Ok(None) | Err(Error::Retired) => refusal.ok_or_else(|| LogbookError::Behind.into()),
            // Only a recovery or a restore can have let a copy pay a name that was refused.
            Err(Error::TooOld) if is_current && self.client.timeline().0 == 0 => {
                refusal.ok_or(Error::TooOld)
            }
            Err(error) if is_current || error != Error::TooOld => Err(error),
            _ => Err(LogbookError::Behind.into()),
        }
    }

    async fn status(&self, seq: Seq) -> Result<Option<Recorded>, Error> {
        self.client.status(self.number, seq, Freshness::Linearizable).await
    }
}
