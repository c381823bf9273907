//! Recorded traffic, sent as it stands: retries, conflicting reuse and invalid payments included.

use std::{collections::BTreeSet, fs::File, io::Read, ops::Range, path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use kestrel_ledger::GenesisAccount;
use kestrel_types::{
    AccountId, Amount, Balance, ClientId, DETAILS_BYTES_MAX, MemberId, OFFER_LIFETIME_MS_MAX,
    OfferEnd, PaymentId, Seq,
};
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    drawn::Rng,
    traffic::{Attempt, Due, Numbers, Reaction, Row, RowId, Terms, Traffic},
};
use crate::model::{Books, Opening, Payment};

const OFFER_COLUMNS: [&str; 5] = ["id", "lifetime_ms", "details", "react", "react_ms"];
const OFFER_REFERENCE_BYTES: u8 = 32;
/// In ISO 20022, "no reason was given by the customer".
const REJECTION: &str = "MS02";

pub(super) struct Trace {
    lines: Vec<Line>,
    has_offers: bool,
    reference_bytes: u8,
    /// The first row of each [`Line::name`].
    firsts: HashMap<(ClientId, u64), RowId>,
    /// By row: the next of the same name, or zero.
    nexts: Vec<RowId>,
    /// Each member's, by their starts.
    pauses_us: HashMap<MemberId, Vec<Range<u64>>>,
}

#[derive(Deserialize)]
struct Line {
    at_us: u64,
    member: MemberId,
    client: u64,
    seq: Seq,
    from: AccountId,
    to: AccountId,
    amount: Amount,
    #[serde(default)]
    id: u64,
    #[serde(default)]
    lifetime_ms: u32,
    #[serde(default)]
    details: u16,
    #[serde(default)]
    react: u8,
    #[serde(default)]
    react_ms: u32,
}

impl Line {
    /// What its retries share with it. A transfer has no id, and an offer no number.
    fn name(&self) -> (ClientId, u64) {
        (ClientId { member: self.member, number: self.client }, self.seq.0 | self.id)
    }

    fn check_offer(&self) -> Result<()> {
        ensure!(self.client == 0 && self.seq == Seq(0), "an offer's `client` and `seq` must be 0");
        ensure!(self.id != 0, "an offer's `id` must not be 0");
        ensure!(self.react <= 2, "`react` must be 0 (never), 1 (accept) or 2 (reject)");
        ensure!(
            usize::from(self.details) <= DETAILS_BYTES_MAX,
            "`details` must be at most {DETAILS_BYTES_MAX}"
        );
        Ok(())
    }
}

#[derive(Deserialize)]
struct Pause {
    member: MemberId,
    from_us: u64,
    until_us: u64,
}

impl Trace {
    /// Transfers get references of `reference_bytes`. For offers it also reads any `pauses.csv` beside the trace.
    pub(super) fn load(path: &Path, reference_bytes: u8) -> Result<Self> {
        let mut trace = read_file(path, |file| Self::parse(file, reference_bytes))?;
        let pauses = path.with_file_name("pauses.csv");
        if trace.has_offers && pauses.exists() {
            let mut pauses: Vec<Pause> = read_file(&pauses, |file| Ok(read_csv(file)?.1))?;
            pauses.sort_by_key(|pause| pause.from_us);
            for Pause { member, from_us, until_us } in pauses {
                let span = Some(from_us..until_us).filter(|it| !it.is_empty());
                trace.pauses_us.entry(member).or_default().extend(span);
            }
        }
        Ok(trace)
    }

    pub(super) fn parse(text: impl Read, reference_bytes: u8) -> Result<Self> {
        let (header, lines) = read_csv::<Line>(text)?;
        ensure!(RowId::try_from(lines.len()).is_ok(), "the trace is too long");
        let has = |column: &&str| header.iter().any(|it| it == *column);
        let has_offers = OFFER_COLUMNS.iter().any(has);
        if has_offers && let Some(column) = OFFER_COLUMNS.iter().find(|it| !has(it)) {
            bail!("a trace of offers needs the column `{column}`");
        }
        for (row, line) in lines.iter().enumerate().filter(|_| has_offers) {
            line.check_offer().with_context(|| format!("line {}", row + 2))?;
        }
        let (mut firsts, mut nexts) = (HashMap::default(), vec![0; lines.len()]);
        for (row, line) in lines.iter().enumerate().rev() {
            nexts[row] = firsts.insert(line.name(), row as RowId).unwrap_or(0);
        }
        let reference_bytes = if has_offers { OFFER_REFERENCE_BYTES } else { reference_bytes };
        Ok(Self {
            lines,
            has_offers,
            reference_bytes,
            firsts,
            nexts,
            pauses_us: HashMap::default(),
        })
    }

    /// All who send, in order. With offers, so do the `owners` of accounts.
    pub(super) fn members(&self, owners: HashSet<MemberId>) -> Vec<MemberId> {
        let mut members = if self.has_offers { owners } else { HashSet::default() };
        members.extend(self.lines.iter().map(|line| line.member));
        BTreeSet::from_iter(members).into_iter().collect()
    }
}

/// The number by which a trace names an offer.
pub(super) fn trace_id(id: PaymentId) -> u64 {
    u64::from_be_bytes(id.0.as_chunks().0[0])
}

fn terms(id: u64, lifetime_ms: u32, details_bytes: u16) -> Terms {
    let mut rng = Rng::new(id, 0);
    let id = PaymentId((u128::from(id) << 64 | u128::from(rng.roll())).to_be_bytes());
    Terms { id, lifetime_ms, details_bytes, text: rng }
}

/// The accounts of a genesis file, and their owners.
pub(super) fn read_genesis(path: &Path) -> Result<(Books, HashSet<MemberId>)> {
    read_file(path, |file| {
        let accounts = GenesisAccount::from_csv(file)?;
        let is_small = accounts.iter().all(|it| i64::try_from(it.balance.0).is_ok());
        ensure!(is_small, "a balance is too large");
        let books = accounts.iter().map(|it| Opening {
            account: it.id,
            member: it.owner,
            balance: Balance(it.balance.0.cast_signed()),
        });
        let mut owners = HashSet::default();
        // Collecting would make room for an owner of each account.
        accounts.iter().for_each(|it| _ = owners.insert(it.owner));
        Ok((books.collect(), owners))
    })
}

fn read_file<T>(path: &Path, read: impl FnOnce(File) -> Result<T>) -> Result<T> {
    let file = File::open(path).map_err(anyhow::Error::from);
    file.and_then(read).with_context(|| format!("reading {}", path.display()))
}

fn read_csv<T: DeserializeOwned>(text: impl Read) -> Result<(csv::StringRecord, Vec<T>)> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text);
    Ok((reader.headers()?.clone(), reader.into_deserialize().collect::<Result<_, _>>()?))
}

impl Traffic for Trace {
    fn has_offers(&self) -> bool {
        self.has_offers
    }

    fn rows(&self) -> RowId {
        self.lines.len() as RowId
    }

    fn end_us(&self) -> u64 {
        self.lines.iter().map(|line| line.at_us + 1).max().unwrap_or(0)
    }

    fn waits_until_us(&self) -> u64 {
        let resumed_us = self.pauses_us.values().flatten().map(|it| it.end).max().unwrap_or(0);
        let until_us = |line: &Line| {
            let lifetime_ms = Some(line.lifetime_ms).filter(|it| *it <= OFFER_LIFETIME_MS_MAX);
            let expired_us = line.at_us + u64::from(lifetime_ms.unwrap_or(0)) * 1000;
            expired_us.max(line.at_us.max(resumed_us) + u64::from(line.react_ms) * 1000)
        };
        self.lines.iter().map(until_us).max().unwrap_or(0)
    }

    fn row(&self, id: RowId) -> Row {
        let line @ &Line { at_us, from, to, amount, .. } = &self.lines[id as usize];
        Row {
            due_us: at_us,
            client: line.name().0,
            payment: Payment { from, to, amount },
            reference_bytes: self.reference_bytes,
            offer: self.has_offers.then(|| terms(line.id, line.lifetime_ms, line.details)),
        }
    }

    fn heading(&self, id: RowId) -> (u64, MemberId) {
        let Line { at_us, member, .. } = self.lines[id as usize];
        (at_us, member)
    }

    fn schedule<'a>(
        &'a self,
        is_ours: &'a dyn Fn(MemberId) -> bool,
    ) -> Box<dyn Iterator<Item = Due> + 'a> {
        let mut ids = Vec::from_iter((0..self.rows()).filter(|id| is_ours(self.heading(*id).1)));
        ids.sort_by_key(|id| self.heading(*id).0);
        let due = |id| Due { id, seq: self.lines[id as usize].seq, row: self.row(id) };
        Box::new(ids.into_iter().map(due))
    }

    fn numbers(self: Arc<Self>) -> Box<dyn Numbers> {
        Box::new(self)
    }

    fn first_offer(&self, payer: MemberId, id: PaymentId) -> Option<RowId> {
        let name = (ClientId { member: payer, number: 0 }, trace_id(id));
        self.firsts.get(&name).copied().filter(|_| self.has_offers && terms(name.1, 0, 0).id == id)
    }

    fn next_attempt(&self, id: RowId) -> Option<RowId> {
        Some(self.nexts[id as usize]).filter(|next| *next > 0)
    }

    fn reaction(&self, offer: RowId) -> Option<Reaction> {
        let Line { react, react_ms, .. } = self.lines[offer as usize];
        let end = match react {
            0 => return None,
            1 => OfferEnd::Accepted,
            _ => OfferEnd::Rejected(REJECTION.parse().expect("it is a reason code")),
        };
        Some(Reaction { end, after_us: u64::from(react_ms) * 1000 })
    }

    fn next_pause_us(&self, member: MemberId, now_us: u64) -> Option<Range<u64>> {
        self.pauses_us.get(&member)?.iter().find(|pause| pause.end > now_us).cloned()
    }
}

impl Numbers for Arc<Trace> {
    fn first_attempt(&mut self, client: ClientId, seq: Seq) -> Option<Attempt> {
        self.firsts.get(&(client, seq.0)).copied().map(Attempt::Row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react";

    #[test]
    fn an_offer_that_cannot_be_sent_as_it_stands_is_refused_with_its_line() {
        for (rest, expected) in [
            (",react_ms\n0,1,0,0,1,2,3,4,5,2049,1,0", "line 2: `details` must be at most 2048"),
            (",react_ms\n0,1,0,0,1,2,3,0,5,0,1,0", "line 2: an offer's `id`"),
            (",react_ms\n0,1,0,7,1,2,3,4,5,0,1,0", "line 2: an offer's `client` and `seq`"),
            (",react_ms\n0,1,0,0,1,2,3,4,5,0,3,0", "line 2: `react` must be"),
            ("\n0,1,0,0,1,2,3,4,5,0,1", "a trace of offers needs the column `react_ms`"),
        ] {
            let error = Trace::parse(format!("{HEADER}{rest}").as_bytes(), 0).err().unwrap();
            assert!(format!("{error:#}").starts_with(expected), "{error:#}");
        }
    }

    #[test]
    fn the_id_alone_decides_the_uuid_and_the_reference() {
        let lines = "0,1,0,0,1,2,3,258,5,0,1,0\n9,2,0,0,4,5,6,258,7,0,0,0\n0,1,0,0,1,2,3,9,5,0,1,0";
        let trace = Trace::parse(format!("{HEADER},react_ms\n{lines}").as_bytes(), 0).unwrap();
        let [first, same, other] = [0, 1, 2].map(|id| {
            let row = trace.row(id);
            (row.offer.unwrap().id.to_string(), row.reference(Seq(0)))
        });
        assert!(first.0.starts_with("00000000-0000-0102-"), "{first:?}");
        assert_eq!((first.1.as_bytes().len(), &first), (32, &same));
        assert!(first.0[19..] != other.0[19..] && first.1 != other.1);
    }

    #[test]
    fn details_follow_from_the_id_and_rows_that_differ_only_in_them_conflict() {
        let line = |(id, details)| format!("\n0,1,0,0,1,2,3,{id},5,{details},1,0");
        let lines = [(4, 1001), (4, 1001), (4, 9), (4, 0), (5, 1001)].map(line).concat();
        let trace = Trace::parse(format!("{HEADER},react_ms{lines}").as_bytes(), 0).unwrap();
        let rows = [0, 1, 2, 3, 4].map(|id| trace.row(id));
        let [first, same, short, none, other] = rows.map(|it| it.request(Seq(0)).operation);
        assert_eq!([&first, &short, &none].map(|it| it.details_bytes()), [1001, 9, 0]);
        assert!(first == same && first.details() != other.details());
        assert!(HashSet::from_iter(first.details().unwrap().iter()).len() > 240);
        assert_eq!([1, 2, 3].map(|nth| rows[0].is_like(&rows[nth])), [true, false, false]);
    }
}
