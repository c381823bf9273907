//! What a file asks for, whatever its format.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Display,
    sync::Arc,
};

use jiff::Timestamp;
use kestrel_client::Subject;
use kestrel_sheet::SheetError;
use kestrel_types::{
    AccountId, Amount, Currency, DETAILS_BYTES_MAX, MemberId, NoticeKind, Operation, PaymentId,
    Reason, ReturnOf, TimelineId, Transfer,
};

use crate::{
    details::GATHERED_BYTES_MAX,
    ids::{self, Aliases, IdSource},
};

/// A file that has passed every check that needs no ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentFile {
    /// `csv`, `json`, or the name of a message, such as `pain.001.001.09`.
    pub format: String,
    /// Its sender's name for it. CSV that has none can be checked, but not sent.
    pub message_id: Option<String>,
    /// The name that a message is claimed under, if its own is another file's. It changes no payment id.
    pub new_name: Option<String>,
    /// The latest date that it asks to be paid on. It is not sent before then.
    pub due: Option<Due>,
    /// When it was made, if that is known. It is not sent if any history since then may be past retention.
    pub created: Option<Timestamp>,
    /// Whether its sender vouches that nothing which the ledger cannot show has paid any of it, whatever its date.
    pub is_late: bool,
    /// Whether its sender means to pay once more the rows that a file of another name has just had.
    pub is_again: bool,
    /// The timeline with whose recovery its sender has reconciled it. Without that, a file from before the recovery pays
    /// nothing new.
    pub after_recovery: Option<TimelineId>,
    /// Whether it is CSV that no total has shown to be whole. It is then sent only if it was claimed before.
    pub lacks_total: bool,
    /// In the order of the file.
    pub items: Vec<Item>,
    /// The earliest time that it states, as that of its making or of a payment.
    pub(crate) earliest: Option<Timestamp>,
    /// The IBANs that its directory lists for each account.
    pub(crate) ibans: Arc<HashMap<AccountId, Vec<String>>>,
}

/// One transaction of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// Where it begins, counting from 1.
    pub line: u64,
    /// The id that it is sent under, or that of the offer which it answers, or of the payment that it asks about.
    pub id: PaymentId,
    /// What a report calls it.
    pub names: Names,
    /// What it asks for.
    pub action: Action,
    /// What it tells its payee, which may be too long to send. It is empty if there is nothing.
    pub details: Vec<u8>,
    /// When its offer must end, if it is an instant payment that says when its payer's bank accepted it.
    pub(crate) deadline: Option<Timestamp>,
    pub(crate) origin: Origin,
}

/// What tells a transaction from another that the ledger would take for the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Origin {
    pub(crate) source: IdSource,
    /// Its payer, payee, references and date as the file has them, parted by NUL. Claims hold a digest of this, so it
    /// must never change.
    pub(crate) written: String,
    pub(crate) aliases: Aliases,
    /// The member that the file names as the debtor's bank, if it does so by id.
    pub(crate) sender: Option<MemberId>,
    /// The account that stands for the paying one in an id, if that is another.
    pub(crate) payer_in_id: Option<AccountId>,
    /// Whether its reference is that of the structured remittance information.
    pub(crate) is_reference_structured: bool,
    /// Whether a settlement account stands for its payer.
    pub(crate) is_payer_pooled: bool,
    /// Likewise for its payee.
    pub(crate) is_payee_pooled: bool,
    /// How long it lasts, if it is an instant payment.
    pub(crate) instant_ms: Option<u32>,
    /// Whether it rejects with a proprietary reason, which releases before 0.5.0 sent as none.
    pub(crate) has_own_reason: bool,
    /// Whom a recall's refusal is addressed to. That is its payment's payer, or else the clearing system.
    pub(crate) assignee: Option<MemberId>,
}

impl Origin {
    /// The file's own name for the payee's account.
    pub(crate) fn payee_name(&self) -> &str {
        let written = self.written.split('\0').nth(1).unwrap_or_default();
        written.rsplit_once('@').map_or(written, |(name, _)| name)
    }
}

/// A date or a time that a file asks to be paid on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Due {
    pub(crate) time: Timestamp,
    /// If it is a date of settlement, that date. It has also come once the ledger has closed the day before.
    pub(crate) day: Option<jiff::civil::Date>,
    pub(crate) line: u64,
    /// The element and its text.
    pub(crate) written: String,
}

impl Due {
    /// By then its day has ended in every zone.
    pub(crate) fn ends(&self) -> Timestamp {
        self.time
            .saturating_add(jiff::SignedDuration::from_hours(14 + 24 + 12))
            .unwrap_or(self.time)
    }

    /// Fails unless it has come by `now`.
    pub fn check(&self, now: Timestamp) -> Result<(), FileError> {
        let Self { time, line, written, .. } = self;
        if *time <= now {
            return Ok(());
        }
        let why = format!("{written}, and it is now {now:.0}: send it then, or give --early");
        Err(FileError::At(*line, why))
    }
}

/// What an answer or a return says of its payment, besides the id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Original {
    /// The amount that was offered or paid.
    pub money: Option<(Amount, Currency)>,
    /// Its `EndToEndId`.
    pub reference: Option<String>,
}

/// The identifiers that a file gives a transaction, by their names in ISO 20022.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "ISO 20022 defines them")]
pub struct Names {
    pub instruction: Option<String>,
    pub end_to_end: Option<String>,
    pub transaction: Option<String>,
}

/// What a transaction asks for. A `payer` that the file does not name is looked up.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum Action {
    /// A payment. With a lifetime it is an offer.
    Pay { transfer: Transfer, currency: Currency, lifetime_ms: Option<u32> },
    /// The acceptance of an offer, or with a reason its rejection.
    Answer { payer: Option<MemberId>, rejection: Option<Reason>, original: Original },
    /// A return.
    Return {
        payer: Option<MemberId>,
        of: ReturnOf,
        amount: Amount,
        currency: Currency,
        original: Original,
    },
    /// A recall or its refusal. The member that it goes `to` is looked up if the file names none.
    Notice {
        kind: NoticeKind,
        payment_id: PaymentId,
        to: Option<MemberId>,
        reason: Option<Reason>,
        original: Original,
    },
    /// The question how a payment stands. Nothing is sent for it.
    Enquiry { payer: Option<MemberId>, original: Original },
}

/// What the sender says of a file.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// The name of a CSV file. For a message, it tells that from another payer's with the same `MsgId`.
    pub message_id: Option<String>,
    /// When a CSV file was made. None of its rows was sent before then.
    pub created: Option<Timestamp>,
    /// The account or IBAN that pays the CSV rows that name none.
    pub from: Option<String>,
    /// The currency of the CSV rows that name none. In a file without a title it is the euro by default.
    pub currency: Option<Currency>,
    /// How many transactions the file must have.
    pub count: Option<usize>,
    /// What its amounts must add up to, as a decimal number. For CSV it must have the currency's decimals.
    pub total: Option<String>,
    /// How long the payees of a pacs.008 have to accept. With `None` they are paid unasked.
    pub offer_lifetime_ms: Option<u32>,
    /// Whether that holds for an instant payment too, which otherwise lasts for seconds.
    pub is_lifetime_chosen: bool,
    /// Whether to send no row's details.
    pub without_details: bool,
    /// The member whose payments a pacs.002 or a pacs.004 is about, where the file names none.
    pub payer: Option<MemberId>,
}

/// Why a file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// Something is wrong at this line.
    #[error("line {0}: {1}")]
    At(u64, String),
    /// Something is wrong with the file as a whole.
    #[error("{0}")]
    Whole(String),
    /// It is not the table that was expected.
    #[error(transparent)]
    Sheet(#[from] SheetError),
}

impl FileError {
    pub(crate) fn at(line: u64, what: impl Display) -> Self {
        Self::At(line, what.to_string())
    }
}

impl PaymentFile {
    pub(crate) fn is_csv(&self) -> bool {
        self.format == "csv"
    }

    /// Whether it is one instruction in JSON, which has no name to claim.
    pub(crate) fn is_json(&self) -> bool {
        self.format == "json"
    }

    /// From when on the history must be retained to show an earlier run. A bank that exports a message again may renew the
    /// time of its making, and leaves its day of settlement.
    pub(crate) fn recognised_since(&self) -> Option<Timestamp> {
        let settled = self.due.as_ref().filter(|it| it.day.is_some()).map(Due::ends);
        self.created.map(|created| settled.map_or(created, |it| it.min(created)))
    }

    /// Whether it could pay twice, and so has its name claimed. An offer can end only once.
    pub(crate) fn needs_claims(&self) -> bool {
        !self.is_json() && self.items[0].action.money().is_some()
    }

    pub(crate) fn is_enquiry(&self) -> bool {
        matches!(self.items[0].action, Action::Enquiry { .. })
    }

    /// Whether a customer chose its `MsgId`, or its payments' ids would change with another. A bank gives any other
    /// message a new `MsgId` itself.
    pub(crate) fn can_be_renamed(&self) -> bool {
        self.format.starts_with("pain.001")
            || self.format.starts_with("pacs.008")
                && self.items.iter().all(|it| it.origin.source.is_made())
    }
}

impl Action {
    /// The amount that the file states for it.
    pub fn money(&self) -> Option<(Amount, Currency)> {
        match *self {
            Self::Pay { ref transfer, currency, .. } => Some((transfer.amount, currency)),
            Self::Return { amount, currency, .. } => Some((amount, currency)),
            Self::Answer { .. } | Self::Notice { .. } | Self::Enquiry { .. } => None,
        }
    }
}

impl Item {
    /// One with no details, and no claims.
    pub(crate) fn new(line: u64, id: PaymentId, names: Names, action: Action) -> Self {
        Self {
            line,
            id,
            names,
            action,
            details: Vec::new(),
            deadline: None,
            origin: Origin::default(),
        }
    }

    /// Whether it is a payment whose sender gives the hash of a text as its UUID. It then has no alias to claim.
    pub(crate) fn has_bare_hash(&self) -> bool {
        matches!(self.action, Action::Pay { .. })
            && self.id.is_from_name()
            && !self.origin.source.is_made()
            && self.origin.aliases.claimed.is_empty()
    }

    /// With the aliases that it has under this name.
    pub(crate) fn named(mut self, subject: Subject, name: &str) -> Self {
        self.origin.aliases = Aliases::of(subject, Some(name), self.id);
        self
    }

    /// If it is a payment with both a UETR and a `TxId`, the id that the `TxId` alone would have given it.
    pub(crate) fn id_without_uetr(&self) -> Option<PaymentId> {
        let name =
            self.names.transaction.as_ref().filter(|_| matches!(self.action, Action::Pay { .. }));
        ids::of_transaction(name?).filter(|it| *it != self.id)
    }

    /// Fails if its details are too long for a payment.
    pub fn check_details(&self) -> Result<(), String> {
        match self.details.len() {
            0..=DETAILS_BYTES_MAX => Ok(()),
            length => Err(format!(
                "its parties, texts and other details take {length} bytes{}, and a payment holds {DETAILS_BYTES_MAX}. \
                 Shorten them, or give --without-details to send the payees only the references",
                if length == GATHERED_BYTES_MAX { " or more" } else { "" }
            )),
        }
    }

    /// Its operation without details, if it is a payment. An offer lasts for at most so long, and settles only before
    /// the `deadline`.
    pub(crate) fn payment(
        &self,
        lifetime_ms_max: u32,
        deadline: Option<kestrel_types::Timestamp>,
    ) -> Option<Operation> {
        let Action::Pay { transfer, currency, lifetime_ms } = self.action.clone() else {
            return None;
        };
        let payment = match lifetime_ms.map(|it| it.min(lifetime_ms_max)) {
            Some(lifetime_ms) => Operation::Offer { transfer, lifetime_ms }.until(deadline),
            None => Operation::Transfer(transfer),
        };
        Some(payment.in_currency(currency).with_id(self.id))
    }

    /// What some transactions add up to in each currency, in minor units.
    pub fn totals<'a>(items: impl IntoIterator<Item = &'a Self>) -> BTreeMap<Currency, u128> {
        let mut totals = BTreeMap::new();
        for (amount, currency) in items.into_iter().filter_map(|item| item.action.money()) {
            *totals.entry(currency).or_default() += u128::from(amount.0);
        }
        totals
    }
}
