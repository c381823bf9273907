//! Binds a file's name to its content in the ledger, before any of its rows is sent.
//!
//! A claim is a transfer of nothing, which the ledger refuses and records. Its payment id is made from a name, and its
//! reference holds a digest. So of two runs that give one name different contents, only one can go on. Names and
//! digests **must never change**, or a later release would refuse the files that this one has begun.

use jiff::civil::Date;
use kestrel_client::Error;
use kestrel_types::{AccountId, Amount, Height, Operation, PaymentId, Place, Seq, Transfer};

use super::Run;
use crate::{Action, Item, PaymentFile, ids::IdSource, spreadsheet};

/// Three digests and a count must fit in a reference. They guard against mistakes, and only the member can claim.
const DIGEST_CHARS: usize = 16;
const PAYER_CHARS: usize = 12;
/// A new export may move a date by so many days. An equal payment a month later is the next one.
const REDATED_DAYS_MAX: usize = 21;
/// The client number of late runs. It is exact in JSON, and far above those that are made from the date.
pub const LATE_CLIENT: u64 = (1 << 53) - 2;

/// What one version of a file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Content {
    /// Whether every row has an id that no edit changes.
    pub(super) has_stable_ids: bool,
    pub(super) count: usize,
    /// The digest of the rows' parties, references and dates, as they are written.
    written: String,
    /// The digest of their ids and amounts.
    paid: String,
    /// The digest of the first row's payer, as it is written.
    payer: String,
}

impl Content {
    pub(super) fn of(items: &[Item]) -> Self {
        Self {
            has_stable_ids: items.iter().all(|item| item.origin.source.is_stable()),
            count: items.len(),
            written: digest(items.iter().map(|item| &item.origin.written)),
            paid: digest(items.iter().map(id_and_amount)),
            payer: items.first().map(payer).unwrap_or_default(),
        }
    }

    /// Whether `items` are safe to send after this version: they begin with it, or each has its own id anyway.
    pub(super) fn allows(&self, items: &[Item]) -> bool {
        let is_safe = |(at, item): (usize, &Item)| match &item.origin.source {
            source if source.is_stable() => true,
            // No plain id gains an accent when its file is saved, so such a row below the others is new.
            IdSource::Column(id) => {
                at >= self.count && id.contains(|it: char| it.is_alphabetic() && !it.is_ascii())
            }
            _ => false,
        };
        self.has_stable_ids && items.iter().enumerate().all(is_safe) || self.begins(items)
    }

    /// Whether `items` begin with this version.
    pub(super) fn begins(&self, items: &[Item]) -> bool {
        items.get(..self.count).is_some_and(|first| Self::of(first) == *self)
    }

    /// Whether `items` begin with this version's rows, whatever their amounts and ids.
    pub(super) fn has_rows_of(&self, items: &[Item]) -> bool {
        items.get(..self.count).is_some_and(|first| Self::of(first).written == self.written)
    }

    /// Whether any of `items` has this version's first payer, so that they are no other customer's.
    pub(super) fn has_payer_of(&self, items: &[Item]) -> bool {
        items.iter().any(|item| payer(item) == self.payer)
    }

    /// The claim that this payer's message is sent under `new_name`, and so never under a third.
    pub(super) fn renaming(&self, old_name: &str, new_name: &str) -> Operation {
        let id = PaymentId::from_name(&format!("renamed\0{old_name}\0{}", self.payer));
        claim(id, format!("renamed {}", digest([new_name])))
    }

    /// Whether `other` needs no claim beside this one.
    pub(super) fn covers(&self, other: &Self) -> bool {
        self.has_stable_ids && other.has_stable_ids
    }

    /// The claim that this is the content of `name` after so many earlier versions.
    pub(super) fn claim(&self, name: &str, version: usize) -> Operation {
        let Self { has_stable_ids, count, written, paid, payer } = self;
        let kind = if *has_stable_ids { "list" } else { "file" };
        claim(file_id(name, version), format!("{kind} {count} {written} {paid} {payer}"))
    }

    fn parse(claim: &Operation) -> Option<Self> {
        let words = Vec::from_iter(claim.transfers().first()?.reference.as_deref()?.split(' '));
        let [kind, count, written, paid, payer] = words[..] else { return None };
        Some(Self {
            has_stable_ids: kind == "list",
            count: count.parse().ok()?,
            written: written.into(),
            paid: paid.into(),
            payer: payer.into(),
        })
    }
}

impl Run<'_> {
    /// The versions that have been claimed for a name, from the first on.
    pub(super) async fn claims(&self, name: &str) -> Result<Vec<(Content, Place)>, Error> {
        let mut claims = Vec::new();
        while let Some(found) = self.find(file_id(name, claims.len())).await? {
            let content = Content::parse(&found.operation).ok_or(Error::Conflict)?;
            claims.push((content, found.decision.place));
        }
        // A second version without the first shows that the file is older than the retained history.
        if claims.is_empty() && self.since.0 > 0 && self.find(file_id(name, 1)).await?.is_some() {
            return Err(Error::TooOld);
        }
        Ok(claims)
    }

    /// The place of the [end](of_end) of the version that was `claimed` at this one.
    pub(super) async fn end_of(&self, claimed: Place) -> Result<Option<Place>, Error> {
        let end = self.find(end_id(&self.name().unwrap_or_default(), claimed.height)).await?;
        Ok(end.map(|it| it.decision.place))
    }

    /// Whether the ledger has a claim that several messages have the file's `MsgId`.
    pub(super) async fn is_name_shared(&self) -> Result<bool, Error> {
        let Some(name) = &self.file.message_id else { return Ok(false) };
        Ok(self.find(sharing_id(name)).await?.is_some())
    }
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

/// Whether `made` is the claim of this `TxId`, with its present date or with one shortly before.
pub(super) fn is_of_transaction(made: &Operation, mut item: Item) -> bool {
    let mut parts = Vec::from_iter(item.origin.written.split('\0').map(String::from));
    for _ in 0..=REDATED_DAYS_MAX {
        if made.transfers() == of_transaction(&item).transfers() {
            return true;
        }
        let Some(date) = parts.get_mut(3) else { break };
        let Ok(earlier) = date.parse().and_then(Date::yesterday) else { break };
        *date = earlier.to_string();
        item.origin.written = parts.join("\0");
    }
    false
}

/// What a row keeps if a conversion or a spreadsheet gives it another id. It is `None` if neither could.
pub(super) fn likeness(file: &PaymentFile, item: &Item) -> Option<String> {
    let Item { action, origin, names, .. } = item;
    let first = |parts| digest(origin.written.split('\0').take(parts));
    if let IdSource::Column(text) = &origin.source {
        return Some(format!(
            "spelling\0{}\0{}\0{}",
            spreadsheet::outline(text)?,
            first(2),
            amount(item)
        ));
    }
    let message_id = file.message_id.as_ref().filter(|_| file.format != "csv")?;
    // A new export may change the date and the text, which is the reference of a payment with no EndToEndId.
    let row = match action {
        Action::Pay { .. } if names.end_to_end.as_ref().is_some_and(|it| it != "NOTPROVIDED") => {
            first(3)
        }
        Action::Pay { .. } => first(2),
        Action::Return { .. } => first(1),
        Action::Answer { .. } => return None,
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

/// The claim that one of the rows with this likeness has the id of `item`.
pub(super) fn of_id(likeness: &str, slot: usize, item: &Item) -> Operation {
    let ClaimedId { kind, id, text } = ClaimedId::of(item);
    claim(slot_id(likeness, slot), format!("ids {kind} {id} {text}"))
}

/// What such a claim holds.
pub(super) struct ClaimedId {
    /// Where the id comes from.
    pub(super) kind: String,
    pub(super) id: PaymentId,
    /// The digest of the row's remittance text.
    pub(super) text: String,
}

impl ClaimedId {
    pub(super) fn of(Item { id, origin, .. }: &Item) -> Self {
        let kind = match origin.source {
            IdSource::Unique | IdSource::Column(_) => "own",
            IdSource::Transaction => "TxId",
            IdSource::Payment { .. } | IdSource::Return => "made",
        };
        Self { kind: kind.into(), id: *id, text: digest(origin.written.split('\0').skip(4)) }
    }

    pub(super) fn parse(claim: &Operation) -> Option<Self> {
        let words = Vec::from_iter(claim.transfers().first()?.reference.as_deref()?.split(' '));
        let ["ids", kind, id, text] = words[..] else { return None };
        Some(Self { kind: kind.into(), id: id.parse().ok()?, text: text.into() })
    }
}

/// The claim that several messages have this `MsgId`.
pub(super) fn of_sharing(message_id: &str) -> Operation {
    claim(sharing_id(message_id), "shared".into())
}

/// The claim that no row is under way any more of the version of `name` that was `claimed` at this height.
pub(super) fn of_end(name: &str, claimed: Height) -> Operation {
    claim(end_id(name, claimed), "ended".into())
}

fn end_id(name: &str, claimed: Height) -> PaymentId {
    PaymentId::from_name(&format!("ended\0{name}\0{}", claimed.0))
}

fn sharing_id(message_id: &str) -> PaymentId {
    PaymentId::from_name(&format!("shared\0{message_id}"))
}

/// The client and sequence number that a late run of a file uses up. Unlike an id, the ledger keeps those for ever, so
/// the request is too old once the first such run is past retention.
pub(super) fn of_late_run(name: &str) -> (u64, Seq, Operation) {
    let hash = PaymentId::from_name(&format!("late\0{name}")).0;
    let seq = u64::from_be_bytes(hash.as_chunks().0[0]) >> 16;
    (LATE_CLIENT, Seq(seq + 1), nothing("late file".into()))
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
        let wages =
            Content::of(&read(include_bytes!("../../../../docs/files/wages.csv"), Some("wages")));
        let offer = read(include_bytes!("../../../../docs/files/pacs.008.xml"), None);
        assert_eq!(Content::parse(&wages.claim("wages", 0)).as_ref(), Some(&wages));
        let text = |claim: Operation| {
            format!(
                "{} {}\n",
                claim.payment_id().unwrap(),
                claim.transfers()[0].reference.as_ref().unwrap()
            )
        };
        let mut by_name = offer[0].clone();
        by_name.origin.source = IdSource::Transaction;
        let mut accented = offer[0].clone();
        accented.origin.source = IdSource::Column("Müller-1".into());
        let message = include_bytes!("../../../../docs/files/pacs.008.xml");
        let mut message = PaymentFile::read(message, &directory, &Terms::default()).unwrap();
        message.message_id = Some("1".into());
        let claims = [
            wages.claim("wages", 0),
            wages.renaming("1", "2"),
            of_transaction(&by_name),
            of_transaction(&offer[0]),
            of_id(&likeness(&message, &offer[0]).unwrap(), 0, &offer[0]),
            of_sharing("1"),
            of_id(&likeness(&message, &accented).unwrap(), 0, &accented),
            of_end("wages", Height(7)),
        ];
        let (client, seq, _) = of_late_run("wages");
        let all = format!("{}{client} {seq}\n", claims.map(text).concat());
        assert!(all == include_str!("../../tests/claims.txt"), "the claims are now:\n{all}");
    }
}
