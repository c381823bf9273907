//! Sends a file's transactions, and finds out how each stands.

mod accounts;
mod admit;
mod age;
mod bind;
mod carry;
mod claim;
mod clock;
mod copies;
mod ends;
mod enquire;
mod express;
mod floor;
mod history;
mod misread;
mod old;
mod old_copies;
mod operation;
mod pace;
mod recorded;
mod recovery;
mod rivals;
mod status;
mod submit;
mod trail;
mod unclaimed;
mod watch;

use std::{cell::RefCell, sync::Arc};

use futures_util::{StreamExt, TryStreamExt, future::try_join, stream};
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{Height, MemberId, Operation, ReadToken, RulesVersion, TimelineId};
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) use self::claim::is_of_late_offer;
use self::{
    accounts::{OwnAccounts, check_paying_accounts},
    admit::Admission,
    bind::{Bar, Binding},
    clock::LedgerClock,
    floor::Floors,
    old_copies::OldCopy,
    pace::Pace,
    recorded::place_of_payment,
    recovery::LastRecovery,
};
pub use self::{
    carry::Shortfall,
    express::Express,
    status::{Doubt, Status},
};
use crate::{Action, FileError, KnownPayments, PaymentFile, late, lookup::Barrier};

/// The most reads at once, which is within a member's quota at a gateway.
const READS_MAX: usize = 8;

/// What became of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent {
    /// One for each of its transactions.
    pub statuses: Vec<Status>,
    /// For a request for a status, the payer of each payment that was found. Otherwise it is empty.
    pub payers: Vec<Option<MemberId>>,
    /// How many of them the ledger had recorded before this run began.
    pub repeats: usize,
    /// Why some payees lack their details, if any do.
    pub shortfall: Option<Shortfall>,
}

/// Why none of a file was sent.
#[derive(Debug, thiserror::Error)]
pub enum SendError {
    /// The file does not fit the ledger.
    #[error(transparent)]
    File(#[from] FileError),
    /// The ledger no longer retains what would show whether an earlier run has paid it.
    #[error(transparent)]
    Forgotten(FileError),
    /// The ledger could not be read.
    #[error(transparent)]
    Client(#[from] Error),
}

/// What the runs of one sender share.
struct Common {
    /// One permit for each read that may be under way.
    reads: Semaphore,
    /// One permit for each run that may be looking up what earlier runs did. That takes several reads in turn, so with
    /// no such bound thousands of repeats would advance in step, and all be given up before any was done.
    recaps: Semaphore,
    accounts: OwnAccounts,
    offers: Arc<KnownPayments>,
    barrier: Barrier,
    clock: LedgerClock,
    floors: Floors,
    recovery: LastRecovery,
    pace: Pace,
    /// Whether an instant payment whose time is up is refused for good, where it would else refuse its file.
    ends_late_offers: bool,
}

impl Common {
    fn new(ends_late_offers: bool) -> Self {
        let (accounts, offers, barrier, clock, floors, recovery, pace) = Default::default();
        Self {
            reads: Semaphore::new(READS_MAX),
            recaps: Semaphore::new(2 * READS_MAX),
            accounts,
            offers,
            barrier,
            clock,
            floors,
            recovery,
            pace,
            ends_late_offers,
        }
    }

    /// Makes a read in its turn.
    async fn read<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.reads.acquire().await;
        read.await
    }
}

/// One attempt to send a file.
struct Run<'a> {
    client: &'a Client,
    common: &'a Common,
    file: &'a PaymentFile,
    /// One for each of the file's transactions.
    operations: Vec<Operation>,
    /// The rows whose time is up, in their order. Each has its id used up, unless it is recorded.
    late: Vec<usize>,
    /// They are known only if some row has details or a deadline.
    rules: Option<RulesVersion>,
    /// Rows are sent only in the timeline of their claims, since a recovery may lose those.
    timeline: TimelineId,
    /// No run of the file lies at or below this height.
    since: ReadToken,
    /// What is recorded up to this height is from earlier runs, so its offers may have ended since.
    start: Height,
    /// Its permit of [`Common::recaps`], once it has needed one.
    recap: Option<SemaphorePermit<'a>>,
    /// It is sought only if the file has nothing but its name.
    old_copy: RefCell<Option<Box<OldCopy>>>,
    progress: &'a dyn Fn(&'static str, usize),
}

/// Checks a file against the ledger, and then sends all of it. `progress` is told how many transactions have
/// been "checked" or "looked up", and then how many "answered".
///
/// Each transaction stands alone, so some may be refused. It is safe to call this again, from any machine. A file
/// whose first run could be past retention is refused.
pub async fn send(
    client: &Client,
    file: &PaymentFile,
    progress: impl Fn(&'static str, usize),
) -> Result<Sent, SendError> {
    send_with(client, &Common::new(false), file, &progress).await
}

async fn send_with(
    client: &Client,
    common: &Common,
    file: &PaymentFile,
    progress: &dyn Fn(&'static str, usize),
) -> Result<Sent, SendError> {
    if file.is_enquiry() {
        return enquire::answer(client, common, file).await;
    } else if file.message_id.is_none() {
        let why = "the file has no name, so a changed copy could not be told from a new file: give --message-id, \
                   such as wages-2027-01, now and at every later run";
        return Err(FileError::Whole(why.into()).into());
    }
    let start: Height =
        client.member(client.identity().member, Freshness::Linearizable).await?.height;
    let timeline = client.timeline();
    let ((), since) =
        try_join(check_paying_accounts(client, common, &file.items), age::check(client, file))
            .await?;
    client.learn_date().await?;
    let (operations, late, rules, recap, old_copy) = Default::default();
    let mut run = Run {
        client,
        common,
        file,
        operations,
        late,
        rules,
        timeline,
        since,
        start,
        recap,
        old_copy,
        progress,
    };
    let takes_details = run.prepare(None).await?;
    let statuses = run.admit_and_pay().await;
    run.conclude(statuses, takes_details).await
}

impl Run<'_> {
    /// Makes each row's operation. Returns whether the ledger takes such details as they have.
    async fn prepare(&mut self, rules: Option<RulesVersion>) -> Result<bool, SendError> {
        let items = self.file.items.iter().enumerate();
        let items = items.inspect(|(done, _)| (self.progress)("checked", *done));
        let offers = operation::Lookups::new(self.client, self.common);
        let operations = stream::iter(items).map(|(_, item)| operation::of(self, &offers, item));
        self.operations = operations.buffered(READS_MAX).try_collect().await?;
        self.carry(rules).await
    }

    /// Adds what has become of the rows that earlier runs have recorded.
    async fn conclude(
        &mut self,
        statuses: Result<Vec<Status>, SendError>,
        takes_details: bool,
    ) -> Result<Sent, SendError> {
        let mut statuses = match statuses {
            Err(SendError::Client(Error::TooOld)) => {
                let why = "its name or a TxId may have been used before the retained history, so it could be paid \
                           twice: check your records or the archive, and give a new file a name and ids of its own";
                return Err(SendError::Forgotten(FileError::Whole(why.into())));
            }
            statuses => statuses?,
        };
        // A withheld row may have the place of another payment, and a refused answer that of its offer's end.
        let own = self.file.items.iter().zip(&statuses).filter(|(item, status)| {
            !matches!(
                (&item.action, status),
                (_, Status::Withheld(..)) | (Action::Answer { .. }, Status::Refused(..))
            )
        });
        let places = own.filter_map(|(_, status)| status.place());
        let repeats = places.filter(|place| place.height <= self.start).count();
        self.await_recap(repeats > 0).await;
        if repeats > 0
            && let Err(error) = Box::pin(self.follow_offers(&mut statuses)).await
        {
            let open = statuses.iter_mut().filter(|status| matches!(status, Status::Offered(_)));
            open.for_each(|status| *status = Status::Unknown(error.clone()));
        }
        let shortfall = match takes_details {
            false => Some(Shortfall::OldRules),
            // The answer to JSON has no warning.
            true if self.file.is_json() => None,
            true if repeats > 0 && Box::pin(self.lacks_details(&statuses)).await == Ok(true) => {
                Some(Shortfall::EarlierRun)
            }
            true => None,
        };
        Ok(Sent { statuses, payers: Vec::new(), repeats, shortfall })
    }

    async fn admit_and_pay(&mut self) -> Result<Vec<Status>, SendError> {
        match self.admit().await? {
            Admission::Granted(versions) => {
                let bindings = self.claim_rows(&versions).await?;
                Ok(self.pay(&bindings).await?)
            }
            Admission::Refused(doubt) => {
                let found = self.find_rows().await?;
                let status =
                    |at| Status::Withheld(doubt, found.get(&at).and_then(place_of_payment));
                Ok((0..self.file.items.len()).map(status).collect())
            }
        }
    }

    /// Sends the rows that have their claims. Once it has sent any, it returns no error.
    async fn pay(&mut self, bindings: &[Binding]) -> Result<Vec<Status>, Error> {
        let (items, progress) = (&self.file.items, self.progress);
        let mut statuses = Box::pin(self.withhold(bindings)).await?;
        self.retime().await?;
        let rows = Vec::from_iter((0..items.len()).filter(|at| bindings[*at].is_ok()));
        let operations = Vec::from_iter(rows.iter().map(|at| match self.is_late(*at) {
            true => {
                let terms =
                    late::details_of(&items[*at]).filter(|_| self.rules >= Some(RulesVersion::V4));
                claim::of_late_offer(items[*at].id).with_details(terms)
            }
            false => self.operations[*at].clone(),
        }));
        let answers = self.submit_rest(&operations, |done| progress("answered", done)).await;

        let mut conflicts = Vec::new();
        for (&at, answer) in rows.iter().zip(answers) {
            match answer {
                Ok(decision) if self.is_late(at) => statuses[at] = Status::late(decision.place),
                Ok(decision) => {
                    statuses[at] =
                        match (Status::of(&items[at].action, decision), &self.operations[at]) {
                            // A repeat of an earlier release's rejection has the reason that was sent then.
                            (Status::Rejected(place, _), Operation::Reject { reason, .. }) => {
                                Status::Rejected(place, *reason)
                            }
                            (status, _) => status,
                        }
                }
                Err(Error::Conflict) => conflicts.push(at),
                Err(error) => statuses[at] = Status::Unknown(error),
            }
        }
        self.await_recap(!conflicts.is_empty()).await;
        match self.find_all(self.ids_of(conflicts.iter().copied())).await {
            Ok(found) => found.iter().for_each(|(at, it)| {
                statuses[*at] = self.status_by(*at, it);
                self.start = self.start.max(it.decision.place.height);
            }),
            Err(error) => {
                conflicts.iter().for_each(|at| statuses[*at] = Status::Unknown(error.clone()))
            }
        }
        for (status, binding) in statuses.iter_mut().zip(bindings) {
            if let (Some(place), Ok(Some(claimed))) = (status.place(), binding)
                && place < *claimed
                && !matches!(status, Status::Withheld(..))
            {
                *status = Status::Withheld(Doubt::EarlierFile, Some(place));
            }
        }
        Ok(statuses)
    }

    async fn await_recap(&mut self, is_needed: bool) {
        if is_needed && self.recap.is_none() {
            self.recap = self.common.recaps.acquire().await.ok();
        }
    }

    fn is_late(&self, row: usize) -> bool {
        self.late.binary_search(&row).is_ok()
    }

    /// Each row as a conflict. One that has lost a claim has the place of what its id or an alias has paid.
    async fn withhold(&self, bindings: &[Binding]) -> Result<Vec<Status>, Error> {
        let lost = Vec::from_iter((0..bindings.len()).filter(|at| bindings[*at].is_err()));
        let places = self.places_of(&lost).await?;
        let status = |(at, binding): (usize, &Binding)| match binding {
            Ok(_) => Status::Withheld(Doubt::UsedId, None),
            Err(Bar::Doubt(doubt)) => Status::Withheld(*doubt, places.get(&at).copied()),
            Err(Bar::TooOld) => Status::Unknown(Error::TooOld),
        };
        Ok(bindings.iter().enumerate().map(status).collect())
    }
}
