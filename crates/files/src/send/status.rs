//! How a transaction stands.

use kestrel_client::{Decision, Error, Obstacle};
use kestrel_types::{Outcome, Place, Reason, Refusal};

use crate::Action;

/// A `TxId` beside a UETR never reaches the ledger.
pub(super) const UETR_ADVICE: &str = "If it has a UETR, give OrgnlUETR";

/// How a transaction stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// It has taken effect. For an offer, that means that it was accepted.
    Settled(Place),
    /// It is an offer that awaits its payee.
    Offered(Place),
    /// The ledger refused it, or it is an offer that has lapsed.
    Refused(Place, Refusal),
    /// It is an offer that its payee rejected.
    Rejected(Place, Reason),
    /// Its id was used for a different payment.
    Conflict,
    /// This run did not pay it, and an earlier one may have. The place is that of a payment which may be this one.
    Withheld(Doubt, Option<Place>),
    /// It may have settled, or may yet. Send the file again.
    Unknown(Error),
}

/// Why a run neither pays a transaction nor can say that it was paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// The file's message id was used for other rows.
    ChangedFile,
    /// The file has changed, and rows of its first version may still be under way.
    UnfinishedRun,
    /// The file was sent with other ids.
    OtherIdForm,
    /// The message's id was used for another payer's rows.
    SharedName,
    /// A row of the file was recorded under another id than it has now.
    OtherId,
    /// Its id was used for a different payment, and an equal one has another id.
    MovedRow,
    /// Its id has paid its parties and amount with another reference.
    OtherReference,
    /// It was recorded with other accounts, or as an offer in place of a transfer or the reverse.
    OtherTerms,
    /// Its `TxId` or `RtrId` was used with other parties or another date.
    UsedTransactionId,
    /// Its id has also been sent for other customers behind the same accounts.
    OtherCustomer,
    /// Two messages have one `MsgId`, and a row's id has been used by one of them.
    SharedId,
    /// An equal payment was recorded under its id, perhaps before the file was made.
    EarlierFile,
    /// The message was given a new name, although no other payer has used its id, or it has had another.
    WrongName,
}

impl Doubt {
    fn explanation(self) -> &'static str {
        match self {
            Self::ChangedFile => "Its file differs from one that was sent under this message id.",
            Self::UnfinishedRun => "Its file has changed since a run that has not finished.",
            Self::OtherIdForm => "Its file was sent before with other ids.",
            Self::SharedName => "Its message id was used for a file with another payer.",
            Self::OtherId => "A row of its file was sent before under another id.",
            Self::MovedRow => {
                "Its id was used for a different payment, and an equal one has another id."
            }
            Self::OtherReference => "It was sent before with another reference.",
            Self::OtherTerms => "It was sent before with other accounts or options.",
            Self::UsedTransactionId => {
                "Its TxId or RtrId was used with other parties, another date or another text."
            }
            Self::OtherCustomer => "Its id has also been sent with another party at the same bank.",
            Self::SharedId => "A message with this MsgId has used the id of one of its rows.",
            Self::EarlierFile => {
                "Its id was used for an equal payment, perhaps before this file was made."
            }
            Self::WrongName => "Its message needs no new name, or has had another.",
        }
    }

    /// What the sender should do.
    pub fn advice(self) -> &'static str {
        match self {
            Self::ChangedFile => {
                "This run sent no row. Send the file as it was, with the directory that it had and any new rows at its \
                 end."
            }
            Self::UnfinishedRun => {
                "This run sent no row. Send the file as it was first. Or, if every row has kept its id, send this one \
                 under a new --message-id."
            }
            Self::OtherIdForm => {
                "This run sent no row. Saving or converting the file has changed its ids. Send it with the ids that \
                 it had. A new message needs a new MsgId."
            }
            Self::SharedName => {
                "This run sent no row. If two customers have chosen the same MsgId, name this message with \
                 --message-id, now and at every later run. If it is a corrected copy, that would pay it again."
            }
            Self::OtherId => {
                "This run sent no row. A row, the directory or the encoding has changed since the file was sent, or \
                 another file had its message id. --report gives the place of each payment that was found. Check \
                 those in your statement, and put only the rows that it shows to be unpaid in a new file."
            }
            Self::OtherTerms => {
                "The directory or --settle has changed since. --report gives the place of each payment."
            }
            Self::MovedRow
            | Self::OtherReference
            | Self::UsedTransactionId
            | Self::OtherCustomer
            | Self::SharedId
            | Self::EarlierFile => {
                "Check your records. Send only the payments that they show to be new, under ids that were never used."
            }
            Self::WrongName => {
                "This run sent no row. Give the --message-id of its first run, or none."
            }
        }
    }
}

impl Status {
    pub(super) fn of(action: &Action, Decision { outcome, place }: Decision) -> Self {
        match (outcome, action) {
            (Outcome::Refused(why), _) => Self::Refused(place, why),
            (_, Action::Pay { lifetime_ms: Some(_), .. }) => Self::Offered(place),
            (_, Action::Answer { rejection: Some(reason), .. }) => Self::Rejected(place, *reason),
            _ => Self::Settled(place),
        }
    }

    /// A stable name for programs.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Settled(_) => "settled",
            Self::Offered(_) => "offered",
            Self::Refused(..) => "refused",
            Self::Rejected(..) => "rejected",
            Self::Conflict | Self::Withheld(..) => "conflict",
            Self::Unknown(_) => "unknown",
        }
    }

    /// Where the ledger recorded it, or what may be it.
    pub fn place(&self) -> Option<Place> {
        match *self {
            Self::Settled(place)
            | Self::Offered(place)
            | Self::Refused(place, _)
            | Self::Rejected(place, _) => Some(place),
            Self::Withheld(_, place) => place,
            Self::Conflict | Self::Unknown(_) => None,
        }
    }

    /// If something went wrong: its ISO 20022 reason code, and a sentence for people.
    pub fn reason(&self) -> Option<(String, String)> {
        Some(match self {
            Self::Settled(_) | Self::Offered(_) => return None,
            Self::Unknown(error @ Error::Unknown(delay))
                if delay.obstacle == Obstacle::StrayAnswer =>
            {
                ("NARR".into(), format!("{error}. {UETR_ADVICE}."))
            }
            Self::Refused(_, why) => {
                (why.iso20022().unwrap_or("NARR").into(), why.explanation().into())
            }
            Self::Rejected(_, reason) => (reason.to_string(), "The payee rejected it.".into()),
            Self::Conflict => (
                "AM05".into(),
                "Its id was used for a different payment. It may have been paid before.".into(),
            ),
            Self::Withheld(doubt, _) => {
                ("AM05".into(), format!("{} It may have been paid before.", doubt.explanation()))
            }
            Self::Unknown(error) => ("NARR".into(), error.to_string()),
        })
    }
}
