//! Binds a file's name to its content in the ledger, before any of its rows is sent.
//!
//! A claim is a transfer of nothing, which the ledger refuses and records. Its payment id is made from a name, and its
//! reference holds a digest. So of two runs that give one name different contents, only one can go on. Names and
//! digests **must never change**, or a later release would refuse the files that this one has begun.

use std::{collections::HashSet, ops::Range};

use kestrel_client::Error;
use kestrel_types::{
    AccountId, Amount, FILE_HASH_BITS, Height, LATE_CLIENT, Operation, PaymentId, Place, Seq,
    Transfer,
};

use super::Run;
use crate::{Action, Item, PaymentFile, ids::IdSource};

/// Three digests and a count must fit in a reference. They guard against mistakes, and only the member can claim.
const DIGEST_CHARS: usize = 16;
const PAYER_CHARS: usize = 12;
const LATE_OFFER: &str = "too late to offer";

/// What one version of a file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Content {
    pub(super) count: usize,
    /// The digest of the rows' parties, references and dates, as they are written.
    written: String,
    /// The digest of their ids and amounts.
    paid: String,
    /// The digest of the first row's payer, as it is written.
    payer: String,
}

/// A list of rows that has been claimed under a name.
pub(super) struct Version {
    pub(super) content: Content,
    pub(super) claimed: Place,
    pub(super) kind: Kind,
}

/// What the run that claimed a version knew of earlier releases' payments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// None stands in the way of these rows, or of further ones.
    Cleared,
    /// An earlier release may have paid further rows under the name, with no claim.
    Open,
    /// Nothing: it may have paid these very rows under other ids. Each run must rule that out before it sends any.
    Unchecked,
}

impl Content {
    pub(super) fn of(items: &[Item]) -> Self {
        Self {
            count: items.len(),
            written: digest(items.iter().map(|item| &item.origin.written)),
            paid: digest(items.iter().map(id_and_amount)),
            payer: items.first().map(payer).unwrap_or_default(),
        }
    }

    /// Whether `items` begin with this version.
    pub(super) fn begins(&self, items: &[Item]) -> bool {
        items.get(..self.count).is_some_and(|first| Self::of(first) == *self)
    }

    /// Whether `claim` names a file whose rows have these parties, references and dates.
    pub(super) fn is_written_as_in(&self, claim: &Operation) -> bool {
        matches!(words(claim), Some(["file", _, written, _, _]) if written == self.written)
    }

    /// Whether any of `items` has this version's first payer, so that they are no other customer's.
    pub(super) fn has_payer_of(&self, items: &[Item]) -> bool {
        items.iter().any(|item| payer(item) == self.payer)
    }

    /// The claim that this is the content of `name` after so many earlier versions.
    pub(super) fn claim(&self, name: &str, version: usize, kind: Kind) -> Operation {
        let Self { count, written, paid, payer } = self;
        let kind = match kind {
            Kind::Cleared => "file",
            Kind::Open => "old",
            Kind::Unchecked => "message",
        };
        claim(file_id(name, version), format!("{kind} {count} {written} {paid} {payer}"))
    }
}

impl Version {
    fn parse(claim: &Operation, claimed: Place) -> Option<Self> {
        let [kind, count, written, paid, payer] = words(claim)?;
        let (written, paid, payer) = (written.into(), paid.into(), payer.into());
        let content = Content { count: count.parse().ok()?, written, paid, payer };
        let kind = match kind {
            "file" => Kind::Cleared,
            "message" => Kind::Unchecked,
            // Release 0.3.0 wrote `list` for CSV with ids, and claimed no later version of that.
            _ => Kind::Open,
        };
        Some(Self { content, claimed, kind })
    }
}

impl Run<'_> {
    /// The versions that have been claimed for a name, from the first on.
    pub(super) async fn versions(&self, name: &str) -> Result<Vec<Version>, Error> {
        let mut claims = Vec::new();
        while let Some(found) = self.find(file_id(name, claims.len())).await? {
            claims.push(
                Version::parse(&found.operation, found.decision.place).ok_or(Error::Conflict)?,
            );
        }
        // A second version without the first shows that the file is older than the retained history.
        if claims.is_empty() && self.since.0 > 0 && self.find(file_id(name, 1)).await?.is_some() {
            return Err(Error::TooOld);
        }
        Ok(claims)
    }
}

/// For each payer of the rows, the claim that its part of the message `old_name` is sent under `new_name`, and so never
/// under a third. That of the first row comes first.
pub(super) fn of_payers(items: &[Item], old_name: &str, new_name: &str) -> Vec<Operation> {
    let (mut seen, reference) = (HashSet::new(), format!("renamed {}", digest([new_name])));
    let firsts = items.iter().filter(|it| seen.insert(it.origin.written.split('\0').next()));
    let id = |item| PaymentId::from_name(&format!("renamed\0{old_name}\0{}", payer(item)));
    firsts.map(|item| claim(id(item), reference.clone())).collect()
}

/// The claim that a row's id stands for these parties, and a `TxId` for this text and date too.
///
/// The ledger itself refuses the id with another amount or reference, so those are part of the name, and a row that
/// it refuses cannot bar the one that it paid.
pub(super) fn of_transaction(item: &Item) -> Operation {
    let payment = match &item.action {
        Action::Pay { transfer: Transfer { from, to, reference, .. }, .. } => {
            format!("{from}\0{to}\0{}", reference.as_deref().unwrap_or_default())
        }
        _ => String::new(),
    };
    let id = PaymentId::from_name(&format!("claim\0{}\0{payment}", id_and_amount(item)));
    let written = match item.origin.source {
        IdSource::Transaction => digest([&item.origin.written]),
        _ => digest(item.origin.written.split('\0').take(2)),
    };
    claim(id, format!("transaction {written}"))
}

/// The claim that uses up one of a row's aliases. For the `TxId` beside a UETR, that keeps it from being paid alone or
/// beside another.
pub(super) fn of_alias(item: &Item, alias: PaymentId) -> Operation {
    match item.id_without_uetr() == Some(alias) {
        true => claim(alias, format!("uetr {}", item.id)),
        false => item.origin.aliases.subject.claim(item.id).with_id(alias),
    }
}

/// The claim that uses up the id of an instant payment whose time is up, so that no attempt which is still on its way
/// can offer it.
pub(super) fn of_late_offer(id: PaymentId) -> Operation {
    claim(id, LATE_OFFER.into())
}

pub(crate) fn is_of_late_offer(operation: &Operation) -> bool {
    *operation.inner() == nothing(LATE_OFFER.into())
}

/// The claim that the member has made no unclaimed payment in these blocks, and its id.
pub(super) fn of_clear_span(Range { start, end }: Range<Height>) -> (PaymentId, Operation) {
    (
        PaymentId::from_name(&format!("clear\0{start}\0{end}")),
        nothing(format!("clear {start} {end}")),
    )
}

/// The blocks that such a claim is about.
pub(super) fn clear_span(claim: &Operation) -> Option<Range<Height>> {
    let ["clear", start, end] = words(claim)? else { return None };
    let span = Height(start.parse().ok()?)..Height(end.parse().ok()?);
    (claim.payment_id() == Some(of_clear_span(span.clone()).0)).then_some(span)
}

/// The claim that the member names each CSV file from now on. Its first place shows when the member upgraded.
pub(super) fn of_upgrade() -> Operation {
    claim(PaymentId::from_name("upgraded\0names"), "files have names".into())
}

/// A claim whose answer shows that the ledger's date above this height is not in doubt, and its id.
pub(super) fn of_known_date(height: Height) -> (PaymentId, Operation) {
    (PaymentId::from_name(&format!("dated\0{height}")), nothing("date is known".into()))
}

/// The name under which release 0.3.0 claimed the ids of a message's rows that are like this one.
pub(super) fn likeness(file: &PaymentFile, item: &Item) -> Option<String> {
    let Item { action, origin, names, .. } = item;
    let first = |parts| digest(origin.written.split('\0').take(parts));
    let message_id = file.message_id.as_ref().filter(|_| !file.is_csv())?;
    let row = match action {
        Action::Pay { .. } if names.end_to_end.as_ref().is_some_and(|it| it != "NOTPROVIDED") => {
            first(3)
        }
        Action::Pay { .. } => first(2),
        Action::Return { .. } => first(1),
        Action::Answer { .. } | Action::Notice { .. } | Action::Enquiry { .. } => return None,
    };
    Some(format!("ids\0{message_id}\0{}\0{row}", amount(item)))
}

/// The id of a claim in the list of the rows with this likeness.
pub(super) fn slot_id(likeness: &str, slot: usize) -> PaymentId {
    match slot {
        0 => PaymentId::from_name(likeness),
        _ => PaymentId::from_name(&format!("{likeness}\0{slot}")),
    }
}

/// The id that such a claim holds.
pub(super) fn sampled_id(claim: &Operation) -> Option<PaymentId> {
    let ["ids", _, id, _] = words(claim)? else { return None };
    id.parse().ok()
}

fn words<const N: usize>(claim: &Operation) -> Option<[&str; N]> {
    Vec::from_iter(claim.transfers().first()?.reference.as_deref()?.split(' ')).try_into().ok()
}

/// The client and sequence number that a late run of a file uses up. Unlike an id, the ledger keeps those for ever, so
/// the request is too old once the first such run is past retention.
pub(super) fn of_late_run(name: &str) -> (u64, Seq, Operation) {
    let hash = PaymentId::from_name(&format!("late\0{name}")).0;
    let seq = u64::from_be_bytes(hash.as_chunks().0[0]) >> 16;
    (LATE_CLIENT, Seq(seq + 1), nothing("late file".into()))
}

/// The digest of some of a file's rows, in any order.
pub(super) fn rows_digest<'a>(file: &PaymentFile, rows: impl Iterator<Item = &'a Item>) -> String {
    // A message's details hold its name, and its other texts are among those that are written.
    let details = |it: &Item| {
        String::from_utf8_lossy(if file.is_csv() { &it.details } else { &[] }).into_owned()
    };
    let mut rows =
        Vec::from_iter(rows.map(|it| digest([&it.origin.written, &amount(it), &details(it)])));
    rows.sort_unstable();
    digest(rows)
}

/// The id of the claim that the rows with this digest were first sent under the name that it holds. That was on this
/// day of the ledger's, or with none for the day that they state.
pub(super) fn content_id(rows: &str, day: Option<u64>) -> PaymentId {
    let day = day.map(|it| it.to_string()).unwrap_or_default();
    PaymentId::from_name(&format!("content\0{rows}\0{day}"))
}

pub(super) fn of_content(id: PaymentId, name: &str) -> Operation {
    claim(id, format!("content {}", digest([name])))
}

/// What stands for a file in a number of [`NAMES_CLIENT`](kestrel_types::NAMES_CLIENT), and the request that uses that
/// number up. The first row's parties and amount tell it from another customer's file of the same name.
pub(super) fn of_remembered_file(name: &str, first: &Item) -> (u64, Operation) {
    let parties = digest(first.origin.written.split('\0').take(2));
    let hash = PaymentId::from_name(&format!("name\0{name}\0{parties}\0{}", amount(first))).0;
    let hash = u64::from_be_bytes(hash.as_chunks().0[0]) >> (u64::BITS - FILE_HASH_BITS);
    (hash, nothing("remembered file".into()))
}

fn file_id(name: &str, version: usize) -> PaymentId {
    PaymentId::from_name(&format!("file\0{name}\0{version}"))
}

fn claim(id: PaymentId, reference: String) -> Operation {
    nothing(reference).with_id(id)
}

fn nothing(reference: String) -> Operation {
    let nothing = Transfer::new(AccountId(0), AccountId(0), Amount(0));
    Operation::Transfer(Transfer { reference: Some(reference.into()), ..nothing })
}

fn payer(item: &Item) -> String {
    digest(item.origin.written.split('\0').next())[..PAYER_CHARS].into()
}

fn id_and_amount(item: &Item) -> String {
    format!("{} {}", item.id, amount(item))
}

fn amount(item: &Item) -> String {
    item.action
        .money()
        .map(|(amount, currency)| format!("{} {currency}", amount.0))
        .unwrap_or_default()
}

fn digest(rows: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("kestrel file claim v1");
    for row in rows {
        let row = row.as_ref().as_bytes();
        hasher.update(&(row.len() as u64).to_le_bytes()).update(row);
    }
    hasher.finalize().to_hex()[..DIGEST_CHARS].into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Directory, PaymentFile, Terms};

    #[test]
    fn claims_never_change() {
        let directory =
            Directory::read(include_bytes!("../../../../docs/files/directory.csv")).unwrap();
        let read = |bytes: &[u8], message_id: Option<&str>| {
            let terms = Terms { message_id: message_id.map(String::from), ..Terms::default() };
            PaymentFile::read(bytes, &directory, &terms).unwrap().items
        };
        let rows = read(include_bytes!("../../../../docs/files/wages.csv"), Some("wages"));
        let wages = Content::of(&rows);
        let offer = read(include_bytes!("../../../../docs/files/pacs.008.xml"), None);
        let place = Place { height: kestrel_types::Height(1), index: 0 };
        for (kind, word) in
            [(Kind::Cleared, "file"), (Kind::Open, "old"), (Kind::Unchecked, "message")]
        {
            let claim = wages.claim("wages", 0, kind);
            let version = Version::parse(&claim, place).unwrap();
            assert!(version.content == wages && version.kind == kind);
            assert_eq!(words::<5>(&claim).unwrap()[0], word);
        }
        let text = |claim: Operation| {
            format!(
                "{} {}\n",
                claim.payment_id().unwrap(),
                claim.transfers()[0].reference.as_ref().unwrap()
            )
        };
        let mut by_name = offer[0].clone();
        by_name.origin.source = IdSource::Transaction;
        let mut with_both = offer[0].clone();
        with_both.names.transaction = Some("000001".into());
        let message = include_bytes!("../../../../docs/files/pacs.008.xml");
        let mut message = PaymentFile::read(message, &directory, &Terms::default()).unwrap();
        message.message_id = Some("1".into());
        let claims = [
            wages.claim("wages", 0, Kind::Cleared),
            of_payers(&rows, "1", "2").remove(0),
            of_transaction(&by_name),
            of_transaction(&offer[0]),
            of_alias(&with_both, with_both.id_without_uetr().unwrap()),
        ];
        let (client, seq, _) = of_late_run("wages");
        let sampled = slot_id(&likeness(&message, &offer[0]).unwrap(), 0);
        let all = format!("{}{sampled}\n{client} {seq}\n", claims.map(text).concat());
        assert!(all == include_str!("../../tests/claims.txt"), "the claims are now:\n{all}");
    }
}
