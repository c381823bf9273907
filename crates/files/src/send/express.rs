//! Sends a steady flow of messages under the ids and claims of [`send`](super::send), with no read for each.
//!
//! What `send` reads for every file is read here once, and renewed. None of it need be fresh: the ledger turns away a
//! request whose timeline or `since` is out of date. A message for which those facts are not enough, or whose name is
//! taken, goes through `send`. See `journal/decisions/connector.md`.

use std::{sync::Arc, time::Duration};

use futures_util::future::{join, try_join};
use jiff::Timestamp;
use kestrel_client::{Client, Delay, Error, Freshness, Obstacle};
use kestrel_types::{Header, Height, ReadToken, RulesVersion, TimelineId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use super::{
    Common, Run, SendError, Sent, Status, age, check_paying_accounts,
    claim::{Content, Kind},
    enquire::{self, Lookup},
    floor::{Floor, first_retained},
    history::SEARCHED_MAX,
    rivals::Plan,
    send_with,
    watch::Watch,
};
use crate::{KnownPayments, PaymentFile};

/// The most messages that go through `send` at once. Each makes dozens of reads.
const FULL_RUNS_MAX: usize = 8;
/// A date from a clock that is a little fast waits for the ledger's, for at most this long.
const LEAD_MAX: Duration = Duration::from_secs(30);

/// A member's sender of messages, which any number of tasks may share. It keeps nothing that a restart could lose.
pub struct Express {
    client: Client,
    common: Common,
    facts: Mutex<Option<Facts>>,
    /// Held while the facts are first read, so that many messages share that.
    reading: tokio::sync::Mutex<()>,
    /// Likewise, whether the date is being read.
    dating: watch::Sender<bool>,
    watch: Watch,
    full_runs: Semaphore,
}

/// The turn to read the date, which passes on when it is dropped.
struct Turn<'a>(&'a watch::Sender<bool>);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.send_replace(false);
    }
}

/// What the ledger has said of itself.
#[derive(Clone, Copy)]
struct Facts {
    timeline: TimelineId,
    rules: RulesVersion,
    /// No later block has an earlier date.
    date: Timestamp,
    floor: Floor,
    /// The date of the last retained block from before rules 4. What is older is judged by its date.
    claimed_from: Timestamp,
}

impl Express {
    /// It sends no message unless [`watch`](Self::watch) runs.
    pub fn new(client: Client) -> Self {
        let (facts, reading, dating, watch) = Default::default();
        let full_runs = Semaphore::new(FULL_RUNS_MAX);
        Self { client, common: Common::new(true), facts, reading, dating, watch, full_runs }
    }

    /// The offers that it need not look up to check an answer. An [`Inbox`](crate::write::Inbox) adds them.
    pub fn offers(&self) -> Arc<KnownPayments> {
        self.common.offers.clone()
    }

    /// Sends a message or an instruction as [`send`](super::send) does. But an instant payment whose time is up is
    /// refused in the ledger, so that its sender has a final answer even if an earlier attempt is on its way.
    pub async fn send(&self, file: &PaymentFile) -> Result<Sent, SendError> {
        if file.is_enquiry() {
            return Box::pin(enquire::answer(&self.client, &self.common, file)).await;
        }
        let facts = self.facts().await?;
        if facts.suffice_for(file)
            && let Some(mut sent) = self.send_by(facts, file).await?
        {
            if let Err(error) = self.await_time_of_refusal(facts.timeline, file, &sent).await {
                sent.statuses.fill(Status::Unknown(error));
            }
            return Ok(sent);
        }
        let _turn = self.full_runs.acquire().await;
        Box::pin(send_with(&self.client, &self.common, file, &|_, _| {})).await
    }

    /// A refusal of JSON is told only once the ledger has reached the instruction's time. So if a recovery loses it, a
    /// repeat is [older than that recovery](super::recovery), however fast its sender's clock.
    async fn await_time_of_refusal(
        &self,
        timeline: TimelineId,
        file: &PaymentFile,
        sent: &Sent,
    ) -> Result<(), Error> {
        let is_refused = matches!(sent.statuses[..], [Status::Refused(..) | Status::Rejected(..)]);
        let Some(instructed) = file.instructed().filter(|_| is_refused && could_pay_twice(file))
        else {
            return Ok(());
        };
        let has_passed = Box::pin(self.wait_for_date(instructed)).await?;
        let obstacle = match has_passed {
            _ if self.client.timeline() != timeline => Obstacle::Recovered,
            true => return Ok(()),
            false => Obstacle::DatedAhead,
        };
        let (waited, troubles) = Default::default();
        Err(Error::Unknown(Arc::new(Delay { waited, obstacle, troubles })))
    }

    /// Whether an earlier release, which ignored a stated charset, has sent any of a message as it `misread` that.
    pub async fn was_sent_as(
        &self,
        misread: &PaymentFile,
        meant: &PaymentFile,
    ) -> Result<bool, Error> {
        super::misread::is_recorded(&self.client, &self.common, [misread, meant]).await
    }

    /// `None` if the message's name is taken or an earlier release may have paid it, and no row has been sent.
    async fn send_by(&self, facts: Facts, file: &PaymentFile) -> Result<Option<Sent>, SendError> {
        let (client, common, start) = (&self.client, &self.common, self.client.token());
        check_paying_accounts(client, common, &file.items).await?;
        let is_retained = file.recognised_since() > Some(facts.floor.retained_from);
        // This rules nothing out, but an id that is retained still gets its outcome.
        let since = if is_retained { facts.floor.since } else { ReadToken(0) };
        let (operations, late, rules, recap, old_copy) = Default::default();
        let (timeline, progress) = (facts.timeline, &|_, _| {});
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
        let takes_details = run.prepare(Some(facts.rules)).await?;
        let statuses = self.claim_and_pay(&mut run).await.transpose();
        let Some(statuses) = statuses else { return Ok(None) };
        run.conclude(statuses, takes_details).await.map(Some)
    }

    async fn claim_and_pay(&self, run: &mut Run<'_>) -> Result<Option<Vec<Status>>, SendError> {
        let (file, plan, mut named_at) = (run.file, Plan::default(), None);
        let mut claims = run.row_claims(&plan);
        let answers = if file.needs_claims() {
            // A copy that is known already must not take the name or the `TxId` of its original.
            if !self.watch.clears(run, Height(0)).await? {
                return Ok(None);
            }
            if file.format.starts_with("pain.001") {
                // Its rows have ids, so this only has the ledger remember it.
                let _turn = self.full_runs.acquire().await;
                Box::pin(run.is_no_copy(true)).await?;
            }
            let name = Content::of(&file.items).claim(&run.name(), 0, Kind::Unchecked);
            // A few rows' claims share the name's trip. If that is taken, they bar only other contents for their ids.
            if file.items.len() > SEARCHED_MAX && run.try_claim(name.clone()).await?.is_none() {
                return Ok(None);
            }
            claims.insert(0, name);
            let (before, mut answers) = (self.client.token(), run.submit_rest(&claims, drop).await);
            match answers.remove(0) {
                Err(Error::Conflict) => return Ok(None),
                claimed => named_at = Some(claimed?.place.height),
            }
            Box::pin(run.claim_further_payers()).await?;
            // An earlier attempt made that claim, and a copy may have been paid since.
            if named_at <= Some(before) {
                Lookup::new(&self.client, &self.common).catch_up().await?;
                named_at = Some(self.client.token());
            }
            answers
        } else {
            run.submit_rest(&claims, drop).await
        };
        let bindings = match run.bindings(answers, &plan, &[]).await {
            Err(error) if !file.needs_claims() => {
                return Ok(Some(vec![Status::Unknown(error); file.items.len()]));
            }
            bindings => bindings?,
        };
        if !could_pay_twice(file) {
            return Ok(Some(run.pay(&bindings).await?));
        }
        // A date rules out older history only if no attempt is recorded before it.
        let created = file.created.unwrap_or(Timestamp::MIN);
        // All that was acknowledged before the message arrived lies at or below that height.
        let is_clear = async {
            let Some(height) = named_at else { return Ok(true) };
            self.watch.clears(run, height).await
        };
        match try_join(self.wait_for_date(created), is_clear).await? {
            (false, _) => return Err(age::in_future(created)),
            (_, false) => return Ok(None),
            (true, true) => {}
        }
        run.note_start().await?;
        Ok(Some(run.pay(&bindings).await?))
    }

    /// Whether the ledger's date reaches `date` soon.
    async fn wait_for_date(&self, date: Timestamp) -> Result<bool, Error> {
        let lead = || {
            let known = self.facts.lock().map_or(Timestamp::MIN, |it| it.date);
            Duration::try_from(date.duration_since(known)).ok().filter(|it| !it.is_zero())
        };
        while lead().is_some() {
            // All wake together when the one that reads has done. A queue for a lock would wake them one by one.
            let mut turn = self.dating.subscribe();
            if !self.dating.send_if_modified(|is_taken| !std::mem::replace(is_taken, true)) {
                _ = turn.changed().await;
                continue;
            }
            let turn = Turn(&self.dating);
            // The block of a message's claims is nearly always late enough. Asking for the newest goes through the log.
            for height in [Some(self.client.token()), None] {
                if lead().is_some() {
                    let newest = match Box::pin(age::time_of(&self.client, height)).await {
                        // The floor has passed the token of an idle sender.
                        Err(Error::TooOld) if height.is_some() => continue,
                        newest => newest?,
                    };
                    self.facts.lock().iter_mut().for_each(|it| it.date = it.date.max(newest));
                }
            }
            drop(turn);
            match lead() {
                Some(lead) if lead > LEAD_MAX => return Ok(false),
                Some(lead) => tokio::time::sleep(lead).await,
                None => {}
            }
        }
        Ok(true)
    }

    async fn facts(&self) -> Result<Facts, Error> {
        let known = || self.facts.lock().filter(|it| it.timeline == self.client.timeline());
        if let Some(facts) = known() {
            // A run may have learned of a higher floor since.
            let floor = self.common.floors.known(facts.timeline).unwrap_or(facts.floor);
            return Ok(Facts { floor, ..facts });
        }
        let _reading = self.reading.lock().await;
        match known() {
            Some(facts) => Ok(facts),
            None => Box::pin(self.read_facts()).await,
        }
    }

    /// Follows what earlier releases have paid for the member, and never ends. Each failure goes to `report`.
    pub async fn watch(&self, report: impl Fn(&Error)) {
        // A failure only leaves each account to be read when it first pays.
        let listing = async {
            self.facts().await?;
            self.common.accounts.list(&self.client).await
        };
        _ = join(self.watch.keep(&self.client, report), listing).await;
    }

    /// Reads the ledger's rules, date and floor again. Call it every few seconds.
    pub async fn refresh(&self) -> Result<(), Error> {
        self.facts().await?;
        self.read_facts().await.map(drop)
    }

    async fn read_facts(&self) -> Result<Facts, Error> {
        let client = &self.client;
        let before = self.facts.lock().filter(|it| it.timeline == client.timeline());
        // The first read shows all that earlier runs were told. Later ones write nothing to the log.
        let freshness = before.map_or(Freshness::Linearizable, |_| Freshness::Session);
        let height = client.member(client.identity().member, freshness).await?.height;
        let (timeline, (newest, _)) = (client.timeline(), client.header(Some(height)).await?);
        self.common.clock.note(&newest);
        let before = before.filter(|it| it.timeline == timeline);
        let kept = match before {
            Some(before) => {
                client.header(Some(before.floor.since.height().next().min(height))).await
            }
            None => {
                // A recovery may have lost accounts.
                self.common.accounts.forget();
                client.learn_date().await.and(Err(Error::TooOld))
            }
        };
        let first = match kept {
            Err(Error::TooOld) => first_retained(client).await?,
            kept => kept?.0,
        };
        let floor = self.common.floors.note(timeline, &first);
        let claimed_from = match before.filter(|it| it.rules >= RulesVersion::V4) {
            Some(before) => before.claimed_from,
            None => end_of_old_rules(client, &first, &newest).await?,
        };
        let date = age::time(newest.time).max(before.map_or(Timestamp::MIN, |it| it.date));
        let rules = newest.next_rules;
        let facts = Facts { timeline, rules, date, floor, claimed_from };
        Ok(*self.facts.lock().insert(facts))
    }
}

impl Facts {
    /// Whether `send` would read nothing that these do not say, were the message's name new.
    fn suffice_for(&self, file: &PaymentFile) -> bool {
        let is_new = |created| {
            // One from the future is refused before it has claimed its name.
            created > self.claimed_from
                && file.recognised_since() > Some(self.floor.retained_from)
                && created < Timestamp::now() + LEAD_MAX / 2
        };
        let is_plain = !file.is_late && file.new_name.is_none();
        file.is_json()
            || is_plain && !could_pay_twice(file)
            || is_plain
                && file.created.is_some_and(is_new)
                && file.due.as_ref().is_none_or(|it| it.time <= self.date)
                && file.items.iter().all(|it| !it.origin.source.is_made())
    }
}

fn could_pay_twice(file: &PaymentFile) -> bool {
    file.items[0].action.money().is_some()
}

/// The date of the last block from `first` to `newest` that is from before rules 4.
async fn end_of_old_rules(
    client: &Client,
    first: &Header,
    newest: &Header,
) -> Result<Timestamp, Error> {
    if newest.next_rules < RulesVersion::V4 {
        return Ok(Timestamp::MAX);
    } else if first.rules >= RulesVersion::V4 {
        return Ok(Timestamp::MIN);
    }
    let (mut old, mut new) = ((first.height, first.time), newest.height.next());
    while old.0.next() < new {
        let (header, _) = client.header(Some(Height(old.0.0.midpoint(new.0)))).await?;
        match header.rules >= RulesVersion::V4 {
            true => new = header.height,
            false => old = (header.height, header.time),
        }
    }
    Ok(age::time(old.1))
}
