//! How a transaction stands.

use kestrel_client::{Decision, Error, Obstacle};
use kestrel_types::{OfferEnd, Outcome, Place, Reason, Refusal, TimelineId};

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
    /// It is a recall or a refusal, and the other bank has it in its feed.
    Notified(Place),
    /// The ledger refused it, or it is an offer that has lapsed.
    Refused(Place, Refusal),
    /// It is an offer that its payee rejected.
    Rejected(Place, Reason),
    /// This run did not pay it, and an earlier one may have. The place is that of what its id has paid.
    Withheld(Doubt, Option<Place>),
    /// It may have settled, or may yet. Send the file again.
    Unknown(Error),
}

/// Why a run neither pays a transaction nor can say that it was paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// The file's name was used for other rows.
    ChangedFile,
    /// The message's id was used for another payer's rows.
    SharedName,
    /// The message was given a new name, although no other payer has used its id, or it has had another.
    WrongName,
    /// Some of its rows have no ids, and a file of another name has evidently had them.
    EqualFile,
    /// A release that claimed no name may have sent the file, and the ledger does not show every row as its own.
    OldFile,
    /// Its id was used for a payment that differs.
    UsedId,
    /// Its `TxId` or `RtrId` was used for a transaction that differs.
    UsedTransactionId,
    /// Another way in, which derives another id from its name, has sent it or has begun to.
    OtherWay,
    /// Its id has also been sent for other customers behind the same accounts.
    OtherCustomer,
    /// An equal payment was recorded under its id before this row claimed it.
    EarlierFile,
    /// It is not recorded, and may have been refused or paid before the recovery that began this timeline.
    Recovered(TimelineId),
}

impl Doubt {
    fn explanation(self) -> &'static str {
        match self {
            Self::ChangedFile => "Its file differs from one that was sent under this name.",
            Self::SharedName => "Its message id was used for a file with another payer.",
            Self::WrongName => "Its message needs no new name, or has had another.",
            Self::EqualFile => "A file with the same rows was sent under another name.",
            Self::OldFile => "An earlier release may have sent its file.",
            Self::UsedId => "Its id was used with another amount, reference, account or option.",
            Self::UsedTransactionId => {
                "Its TxId or RtrId was used with other parties, date, text or UETR."
            }
            Self::OtherWay => {
                "Its id was used in another form: JSON, ISO 20022, CSV, a command or a library."
            }
            Self::OtherCustomer => "Its id has also been sent with another party at the same bank.",
            Self::EarlierFile => "Its id was used for an equal payment, perhaps of another file.",
            Self::Recovered(_) => {
                "It is unpaid, but a recovery of the ledger may have lost its first outcome."
            }
        }
    }

    /// What the sender should do.
    pub fn advice(self) -> &'static str {
        match self {
            Self::ChangedFile => {
                "This run sent no row, and cannot tell which are unpaid. Send the file as it was, with the directory \
                 that it had and any new rows at its end. Once that run has finished, put only the rows that it did \
                 not pay in a file with a new name."
            }
            Self::SharedName => {
                "This run sent no row. If two customers have chosen the same MsgId, name this message with \
                 --message-id, now and at every later run. If it is a corrected copy, that would pay it again."
            }
            Self::WrongName => {
                "This run sent no row. Give the --message-id of its first run, or none."
            }
            Self::EqualFile => {
                "This run sent no row. Send the file under the name that it first had, which shows what was paid. \
                 If these rows are to be paid once more, or were all refused, give --again."
            }
            Self::OldFile => {
                "This run sent no row. If the file was never sent, or neither it nor the directory has changed since, \
                 give --late, which pays the rest under the same ids. If it has been edited or saved again, that could \
                 pay a row twice: check your statement, and put only the unpaid rows in a new file."
            }
            Self::Recovered(_) => {
                "If you have replaced any of these rows, put only the others in a file with a new name and new ids. \
                 CSV that was first made after the recovery needs only --created."
            }
            Self::OtherWay => {
                "--report gives the place of what each id has paid. For a row with none, repeat it in the form that \
                 it first had. If that is a conflict with no place too, neither form can pay it: give it a new id."
            }
            Self::UsedId | Self::UsedTransactionId | Self::OtherCustomer | Self::EarlierFile => {
                "--report gives the place of what each id has paid. Check your records, and put only the payments \
                 that they show to be new in a file with a new name and new ids."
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
            (_, Action::Notice { .. }) => Self::Notified(place),
            _ => Self::Settled(place),
        }
    }

    /// Of an offer that has ended at this place.
    pub(crate) fn of_end(end: OfferEnd, place: Place) -> Self {
        match end {
            OfferEnd::Accepted => Self::Settled(place),
            OfferEnd::Rejected(reason) => Self::Rejected(place, reason),
            OfferEnd::Expired => Self::Refused(place, Refusal::OfferExpired),
            OfferEnd::Cancelled => Self::Refused(place, Refusal::OfferCancelled),
        }
    }

    /// Of an offer whose time was up before it was made.
    pub(crate) fn late(place: Place) -> Self {
        Self::of_end(OfferEnd::Expired, place)
    }

    /// A stable name for programs.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Settled(_) => "settled",
            Self::Offered(_) => "offered",
            Self::Notified(_) => "notified",
            Self::Refused(..) => "refused",
            Self::Rejected(..) => "rejected",
            Self::Withheld(..) => "conflict",
            Self::Unknown(_) => "unknown",
        }
    }

    /// Where the ledger recorded it, or what may be it.
    pub fn place(&self) -> Option<Place> {
        match *self {
            Self::Settled(place)
            | Self::Offered(place)
            | Self::Notified(place)
            | Self::Refused(place, _)
            | Self::Rejected(place, _) => Some(place),
            Self::Withheld(_, place) => place,
            Self::Unknown(_) => None,
        }
    }

    /// If something went wrong: its ISO 20022 reason code, and a sentence for people.
    pub fn reason(&self) -> Option<(String, String)> {
        Some(match self {
            Self::Settled(_) | Self::Offered(_) | Self::Notified(_) => return None,
            Self::Unknown(error @ Error::Unknown(delay))
                if delay.obstacle == Obstacle::StrayAnswer =>
            {
                ("NARR".into(), format!("{error}. {UETR_ADVICE}."))
            }
            Self::Refused(_, why) => {
                (why.iso20022().unwrap_or("NARR").into(), why.explanation().into())
            }
            Self::Rejected(_, reason) => (reason.to_string(), "The payee rejected it.".into()),
            Self::Withheld(doubt @ Doubt::Recovered(timeline), _) => {
                let advice =
                    "Unless you have replaced it, send it again with the option after-recovery";
                ("NARR".into(), format!("{} {advice}={timeline}.", doubt.explanation()))
            }
            Self::Withheld(doubt, _) => {
                ("AM05".into(), format!("{} It may have been paid before.", doubt.explanation()))
            }
            Self::Unknown(error) => ("NARR".into(), error.to_string()),
        })
    }
}
