//! Answers and effects, to and from the wire.

use kestrel_types::{
    Answer, ClientId, Denial, Effect, Height, MemberId, Outcome, Place, Refusal, Request,
};

use crate::{
    Invalid,
    pb::{self, Verdict},
};

/// The contract numbers refusals from 1, in the order of [`Refusal::ALL`].
pub(crate) fn encode(outcome: Outcome) -> (Verdict, i32) {
    match outcome {
        Outcome::Settled => (Verdict::Settled, 0),
        Outcome::Refused(refusal) => (Verdict::Refused, refusal as i32 + 1),
    }
}

pub(crate) fn decode(verdict: Verdict, refusal: i32) -> Result<Outcome, Invalid> {
    match verdict {
        Verdict::Settled => Ok(Outcome::Settled),
        Verdict::Refused => usize::try_from(refusal)
            .ok()
            .and_then(|number| Refusal::ALL.get(number.checked_sub(1)?))
            .map(|&refusal| Outcome::Refused(refusal))
            .ok_or(Invalid("the refusal is unknown")),
        _ => Err(Invalid("the verdict is unknown")),
    }
}

impl From<Answer> for pb::Answer {
    fn from(answer: Answer) -> Self {
        let bare = |verdict| ((verdict, 0), Place::default());
        let ((verdict, refusal), place) = match answer {
            Answer::Final(outcome, place) => (encode(outcome), place),
            Answer::Conflict => bare(Verdict::Conflict),
            Answer::TooOld => bare(Verdict::TooOld),
            Answer::HistoryMissing => bare(Verdict::HistoryMissing),
            Answer::OverBound => bare(Verdict::OverBound),
            Answer::KeyRevoked => bare(Verdict::KeyRevoked),
            Answer::Suspended => bare(Verdict::Suspended),
            Answer::Denied(denial) => bare(denial.into()),
            Answer::Retired => bare(Verdict::Retired),
            Answer::Mistimed => bare(Verdict::Mistimed),
            // Clients of release 0.3.0 could not read a new verdict.
            Answer::NoOffer => {
                ((Verdict::HistoryMissing, pb::Refusal::UnknownOffer.into()), Place::default())
            }
        };
        let iso20022 = match answer {
            Answer::Final(Outcome::Refused(refusal), _) => refusal.iso20022().unwrap_or("").into(),
            _ => String::new(),
        };
        let Place { height: Height(height), index } = place;
        Self { verdict: verdict.into(), refusal, height, index, iso20022 }
    }
}

impl TryFrom<pb::Answer> for Answer {
    type Error = Invalid;

    fn try_from(answer: pb::Answer) -> Result<Self, Invalid> {
        Ok(match answer.verdict() {
            Verdict::Conflict => Self::Conflict,
            Verdict::TooOld => Self::TooOld,
            Verdict::HistoryMissing if answer.refusal() == pb::Refusal::UnknownOffer => {
                Self::NoOffer
            }
            Verdict::HistoryMissing => Self::HistoryMissing,
            Verdict::OverBound => Self::OverBound,
            Verdict::KeyRevoked => Self::KeyRevoked,
            Verdict::Suspended => Self::Suspended,
            Verdict::Forged => Self::Denied(Denial::Forged),
            Verdict::SignatureExpired => Self::Denied(Denial::Expired),
            Verdict::NotPermitted => Self::Denied(Denial::NotPermitted),
            Verdict::Retired => Self::Retired,
            Verdict::Mistimed => Self::Mistimed,
            verdict => {
                let place = Place { height: Height(answer.height), index: answer.index };
                Self::Final(decode(verdict, answer.refusal)?, place)
            }
        })
    }
}

impl From<(ClientId, &Request, Effect)> for pb::LogEntry {
    fn from((client, request, effect): (ClientId, &Request, Effect)) -> Self {
        let (verdict, refusal) = match effect {
            Effect::Recorded(outcome) => encode(outcome),
            Effect::Duplicate => (Verdict::Duplicate, 0),
            Effect::OverBound | Effect::HeldBack(_) => (Verdict::OverBound, 0),
            Effect::KeyRevoked => (Verdict::KeyRevoked, 0),
            Effect::Suspended => (Verdict::Suspended, 0),
            Effect::Denied(denial) => (denial.into(), 0),
            Effect::Retired => (Verdict::Retired, 0),
            Effect::OtherTimeline => (Verdict::OtherTimeline, 0),
            Effect::Mistimed => (Verdict::Mistimed, 0),
        };
        Self {
            member: client.member.0,
            client: client.number,
            request: Some(request.into()),
            verdict: verdict.into(),
            refusal,
        }
    }
}

impl TryFrom<pb::LogEntry> for (ClientId, Request, Effect) {
    type Error = Invalid;

    fn try_from(entry: pb::LogEntry) -> Result<Self, Invalid> {
        let effect = match entry.verdict() {
            Verdict::Duplicate => Effect::Duplicate,
            Verdict::OverBound => Effect::OverBound,
            Verdict::KeyRevoked => Effect::KeyRevoked,
            Verdict::Suspended => Effect::Suspended,
            Verdict::Forged => Effect::Denied(Denial::Forged),
            Verdict::SignatureExpired => Effect::Denied(Denial::Expired),
            Verdict::NotPermitted => Effect::Denied(Denial::NotPermitted),
            Verdict::Retired => Effect::Retired,
            Verdict::OtherTimeline => Effect::OtherTimeline,
            Verdict::Mistimed => Effect::Mistimed,
            verdict => Effect::Recorded(decode(verdict, entry.refusal)?),
        };
        let request = entry.request.ok_or(Invalid("a log entry needs a request"))?.try_into()?;
        Ok((ClientId { member: MemberId(entry.member), number: entry.client }, request, effect))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_contract_names_every_refusal_as_the_ledger_does() {
        for &refusal in Refusal::ALL {
            let place = Place { height: Height(9), index: 4 };
            let answer = Answer::Final(Outcome::Refused(refusal), place);
            let wire = pb::Answer::from(answer);
            let name = format!("REFUSAL_{}", refusal.code().to_uppercase());
            assert_eq!(wire.refusal().as_str_name(), name);
            assert_eq!(Answer::try_from(wire), Ok(answer));
        }
        assert!(pb::Refusal::try_from(Refusal::ALL.len() as i32 + 1).is_err());
    }

    #[test]
    fn an_unknown_answer_is_never_taken_for_a_final_one() {
        for (verdict, refusal) in [(0, 0), (99, 0), (2, 0), (2, -1), (2, 999), (8, 0)] {
            let wire = pb::Answer { verdict, refusal, ..Default::default() };
            assert!(Answer::try_from(wire).is_err(), "{verdict} {refusal}");
        }
    }
}
