//! The files of `--record` and `--timeline`.

use std::{
    fmt::{self, Display},
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use kestrel_types::{
    AccountId, Balance, ClientId, Effect, EventKind, MemberId, OfferEnd, Operation, Outcome,
    PaymentId, Place, Refusal, ReplicaId, Request, Transfer,
};

use super::{
    told::{Step, Told, Verdict},
    trace::trace_id,
    traffic::{Row, RowId, Traffic},
    waits::Moment,
};

fn create(path: &Path, header: &str) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("writing {}", path.display()))?;
    let mut file = BufWriter::with_capacity(1 << 20, file);
    writeln!(file, "{header}")?;
    Ok(file)
}

/// `log.csv`: the payments and the ends of offers in the order of their effects, without repeats.
pub(super) struct LogFile(BufWriter<File>);

impl LogFile {
    /// Also clears away the files of an earlier run that this one may not replace.
    pub(super) fn create(dir: &Path, has_offers: bool) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
        let balances = (0..kestrel_types::REPLICA_IDS).map(|id| format!("balances-{id}.csv"));
        for name in balances.chain(["events.csv".into(), "reactions.csv".into()]) {
            let _ = fs::remove_file(dir.join(name));
        }
        let more = if has_offers { ",kind,id,lifetime_ms,details" } else { "" };
        let header = format!("height,index,member,client,seq,from,to,amount,outcome{more}");
        Ok(Self(create(&dir.join("log.csv"), &header)?))
    }

    pub(super) fn add(&mut self, place: Place, entry: &(ClientId, Request, Effect)) -> Result<()> {
        let (ClientId { member, number }, Request { seq, operation }, Effect::Recorded(outcome)) =
            entry
        else {
            return Ok(());
        };
        if let Some((payer, id, asked)) = operation.answer() {
            let kind =
                if *outcome == Outcome::Settled { end_name(asked) } else { event_name(*outcome) };
            return self.add_end(place, payer, id, kind);
        }
        let (Operation::Transfer(transfer) | Operation::Offer { transfer, .. }) = operation.inner()
        else {
            return Ok(());
        };
        let (Place { height, index }, Transfer { from, to, amount, .. }) = (place, transfer);
        write!(self.0, "{height},{index},{member},{number},{seq},{from},{to},{amount},{outcome}")?;
        if let (Some(id), Operation::Offer { lifetime_ms, .. }) =
            (operation.payment_id(), operation.inner())
        {
            write!(
                self.0,
                ",offered,{},{lifetime_ms},{}",
                trace_id(id),
                operation.details_bytes()
            )?;
        }
        Ok(writeln!(self.0)?)
    }

    pub(super) fn add_expiry(
        &mut self,
        place: Place,
        payer: MemberId,
        id: PaymentId,
    ) -> Result<()> {
        self.add_end(place, payer, id, end_name(OfferEnd::Expired))
    }

    fn add_end(&mut self, place: Place, payer: MemberId, id: PaymentId, kind: &str) -> Result<()> {
        let (Place { height, index }, id) = (place, trace_id(id));
        Ok(writeln!(self.0, "{height},{index},{payer},0,0,0,0,0,0,{kind},{id},0,0")?)
    }

    pub(super) fn close(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

fn end_name(end: OfferEnd) -> &'static str {
    EventKind::OfferEnded(PaymentId::default(), end).code()
}

/// The end of an offer whose acceptance has this outcome.
fn event_name(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Settled => "accepted",
        Outcome::Refused(Refusal::OfferRejected) => "rejected",
        Outcome::Refused(Refusal::OfferExpired) => "expired",
        Outcome::Refused(Refusal::OfferCancelled) => "cancelled",
        // No offer ends so, and the replay counts that as wrong.
        Outcome::Refused(other) => other.code(),
    }
}

pub(super) fn balances(dir: &Path, id: ReplicaId, balances: &[(AccountId, Balance)]) -> Result<()> {
    let mut file = create(&dir.join(format!("balances-{id}.csv")), "account,balance")?;
    balances.iter().try_for_each(|(account, balance)| writeln!(file, "{account},{balance}"))?;
    Ok(file.flush()?)
}

/// `answers.csv`, and for offers `events.csv` and `reactions.csv`.
pub(super) struct Answers {
    answers: BufWriter<File>,
    offers: Option<[BufWriter<File>; 2]>,
}

impl Answers {
    pub(super) fn create(dir: &Path, has_offers: bool) -> Result<Self> {
        let offers = || {
            anyhow::Ok([
                create(
                    &dir.join("events.csv"),
                    "member,payer,id,kind,height,index,seen_us,intact",
                )?,
                create(&dir.join("reactions.csv"), "payer,id,outcome,height,index,answered_us")?,
            ])
        };
        let answers = create(&dir.join("answers.csv"), "row,outcome,height,index,answered_us")?;
        Ok(Self { answers, offers: has_offers.then(offers).transpose()? })
    }

    pub(super) fn add_answer(&mut self, row: RowId, told: Option<(Verdict, u64)>) -> Result<()> {
        write_answer(&mut self.answers, row, told)
    }

    pub(super) fn add_reaction(&mut self, offer: &Row, told: Option<(Verdict, u64)>) -> Result<()> {
        let Some([_, reactions]) = &mut self.offers else { return Ok(()) };
        write_answer(reactions, name(offer), told)
    }

    /// Writes it if it is an event.
    pub(super) fn add_told(&mut self, traffic: &dyn Traffic, told: &Told) -> Result<()> {
        let Told { member, row, step, verdict, at_us, is_intact } = *told;
        if let Some([events, _]) = self.offers.as_mut().filter(|_| step.is_event())
            && let Some(Verdict::Decided(outcome, Place { height, index })) = verdict.unpack()
        {
            let (kind, intact) = if step == Step::Notice {
                ("offered", is_intact.into())
            } else {
                (event_name(outcome), 1)
            };
            let name = name(&traffic.row(row));
            writeln!(events, "{member},{name},{kind},{height},{index},{at_us},{intact}")?;
        }
        Ok(())
    }

    pub(super) fn close(self) -> Result<()> {
        Ok(self
            .offers
            .into_iter()
            .flatten()
            .chain([self.answers])
            .try_for_each(|mut it| it.flush())?)
    }
}

/// An offer's payer and id, as two cells.
fn name(offer: &Row) -> impl Display + use<> {
    let (payer, id) = (offer.client.member, offer.offer.map_or(0, |it| trace_id(it.id)));
    fmt::from_fn(move |f| write!(f, "{payer},{id}"))
}

/// A row that has no place, or no answer, leaves those cells empty.
fn write_answer(
    file: &mut impl Write,
    name: impl Display,
    told: Option<(Verdict, u64)>,
) -> Result<()> {
    Ok(match told {
        Some((Verdict::Decided(outcome, Place { height, index }), at_us)) => {
            writeln!(file, "{name},{outcome},{height},{index},{at_us}")
        }
        Some((Verdict::Conflict, at_us)) => writeln!(file, "{name},conflict,,,{at_us}"),
        None => writeln!(file, "{name},unanswered,,,"),
    }?)
}

pub(super) fn timeline(path: &Path, timeline: &[Moment], rss_mb_by_second: &[f64]) -> Result<()> {
    let mut file = create(path, "at_ms,offered,answered,p50_ms,p99_ms,max_ms,replica_rss_mb")?;
    for Moment { at_ms, offered, answered, p50_ms, p99_ms, max_ms } in timeline {
        let rss_mb = rss_mb_by_second.get(*at_ms as usize / 1000).or(rss_mb_by_second.last());
        let rss_mb = rss_mb.map(f64::to_string).unwrap_or_default();
        writeln!(file, "{at_ms},{offered},{answered},{p50_ms},{p99_ms},{max_ms},{rss_mb}")?;
    }
    Ok(file.flush()?)
}
