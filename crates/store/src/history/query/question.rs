//! What can be asked of the history about one request or one payment, and how a block answers it.

use hashbrown::HashSet;
use kestrel_types::{
    AccountId, ClientId, Details, EventKind, Header, Height, MemberId, OfferEnd, Operation,
    Original, Outcome, PaymentId, Place, RulesVersion, Seq, Timestamp,
};

use super::{
    cache::{Decoded, Recorded},
    originals::{original_in, subject_in},
};
use crate::history::{Attempt, index::ids::ids_of};

/// A payment's payer and id.
pub(in crate::history) type Name = (MemberId, PaymentId);

/// One lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    /// The [attempt](Found::Attempt) that used up this number. Finding none means that the whole history is here.
    Number(ClientId, Seq),
    /// The [rules](Found::Rules) that executed this block.
    Rules(Height),
    /// Something about a payment.
    Payment {
        /// The member that made it.
        payer: MemberId,
        /// That member's id for it.
        id: PaymentId,
        /// What is asked.
        about: About,
        /// Every block that is held is searched, but one that no replica has is passed over up to this height.
        since: Height,
    },
}

/// What is asked about a payment. Finding nothing means that no retained block had it when the question was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum About {
    /// The [attempt](Found::Attempt) that used up the id.
    FirstUse,
    /// The same, or else any other [mention](Found::Mention), such as the end of its offer. Were the id free once only
    /// the end is left, an answer to a second offer would be told of the first one's end.
    AnyUse,
    /// The [attempt](Found::Attempt) that keeps the operator from issuing money under the id. That is an issue, or any
    /// request of the operator's from before rules 3.
    Issue,
    /// The [end](Found::End) of its offer to this payee.
    End(MemberId),
    /// The [details](Found::Details) of its offer, which was accepted at this height.
    Details(Height),
    /// The [payment](Found::Original) to this payee that a notice may be about.
    Subject(MemberId),
    /// The [payment](Found::Original) that a return would give back.
    Original {
        /// The owner of `to`.
        payee: MemberId,
        /// The account that paid.
        from: AccountId,
        /// The account that was paid.
        to: AccountId,
    },
}

/// The answer to a [`Question`]. It borrows from the block, so that nothing is copied merely to be compared.
#[derive(Clone, Copy, Debug)]
pub enum Found<'a> {
    /// A request that was recorded.
    Attempt(FoundAttempt<'a>),
    /// The id is in use, and this block does not say by which request.
    Mention,
    /// How and where an offer ended.
    End(OfferEnd, Place),
    /// An offer's details, if it had any.
    Details(Option<&'a Details>),
    /// The payment that a return or a notice names.
    Original(Original),
    /// A block's rules.
    Rules(RulesVersion),
}

/// An [`Attempt`], in place.
#[derive(Clone, Copy, Debug)]
pub struct FoundAttempt<'a> {
    /// Where it stands.
    pub place: Place,
    /// The time of its block.
    pub time: Timestamp,
    /// What became of it.
    pub outcome: Outcome,
    /// What it asked for.
    pub operation: &'a Operation,
    /// The header of its block, unless only a piece of the block was read.
    pub header: Option<&'a Header>,
}

/// The places in one block that can answer questions about some payments, sorted.
pub(super) struct Mentions(Vec<(Name, u32)>);

impl Mentions {
    /// A block can hold thousands of returns and notices of one payment. One is enough to show that the id is in use, so
    /// each payment has only a few places here.
    pub(super) fn of(block: &Decoded, names: &HashSet<Name>) -> Self {
        let (executed, mut places, mut named) =
            (&*block.block.executed, Vec::new(), HashSet::new());
        ids_of(executed, |mention| {
            let name = (mention.payer, mention.id);
            let only_names_it = |sent: Recorded<'_>| {
                let operation = &sent.request.operation;
                operation.earlier_payment().is_some()
                    && operation.payment_id().map(|id| (sent.client.member, id)) != Some(name)
            };
            if names.contains(&name)
                && (!block.at(mention.index).is_some_and(only_names_it) || named.insert(name))
            {
                places.push((name, mention.index));
            }
        });
        places.sort_unstable();
        places.dedup();
        Self(places)
    }

    fn indexes(&self, name: Name) -> impl Iterator<Item = u32> + Clone {
        let places = &self.0[self.0.partition_point(|(other, _)| *other < name)..];
        places.iter().take_while(move |(other, _)| *other == name).map(|(_, index)| *index)
    }
}

impl Found<'_> {
    /// A copy of the request, if it is one.
    pub fn to_attempt(self) -> Option<Attempt> {
        let Self::Attempt(FoundAttempt { place, time, outcome, operation, .. }) = self else {
            return None;
        };
        Some(Attempt { place, time, outcome, operation: operation.clone() })
    }
}

impl Question {
    /// A question that passes over no missing block.
    pub fn payment(payer: MemberId, id: PaymentId, about: About) -> Self {
        Self::Payment { payer, id, about, since: Height(0) }
    }

    /// Asks for the payment that a return or a notice of `sender` names, if it can name one.
    pub fn earlier_payment(sender: MemberId, operation: &Operation) -> Option<Self> {
        let (payer, id) = operation.earlier_payment()?;
        let about = match operation.inner() {
            Operation::Return(sent) => {
                About::Original { payee: sender, from: sent.transfer.to, to: sent.transfer.from }
            }
            Operation::Notify(sent) => About::Subject(sent.payee(sender)?),
            _ => return None,
        };
        Some(Self::payment(payer, id, about))
    }

    pub(super) fn name(&self) -> Option<Name> {
        if let Self::Payment { payer, id, .. } = *self { Some((payer, id)) } else { None }
    }

    pub(super) fn since(&self) -> Height {
        if let Self::Payment { since, .. } = *self { since } else { Height(0) }
    }

    /// Whether the answer is often in the second block that mentions the payment, and not in that of its offer.
    pub(super) fn follows_an_offer(&self) -> bool {
        matches!(self, Self::Payment { about: About::End(_) | About::Original { .. }, .. })
    }

    /// Whether finding nothing is an answer only while every block that can have an id is retained.
    pub(super) fn needs_every_id(&self) -> bool {
        matches!(
            self,
            Self::Payment { about: About::End(_) | About::Subject(_) | About::Original { .. }, .. }
        )
    }

    /// Whether no later block can have the answer, if this one has none. An offer comes before its end, its returns and
    /// its notices, of which there may be any number.
    pub(super) fn is_passed_by(&self, block: &Decoded, mentions: &Mentions) -> bool {
        let Self::Payment { payer, id, about: About::Details(accepted_at), .. } = *self else {
            return false;
        };
        let executed = &block.block.executed;
        let follows_it =
            |sent: Recorded<'_>| sent.request.operation.earlier_payment() == Some((payer, id));
        executed.header.height >= accepted_at
            || mentions.indexes((payer, id)).filter_map(|index| block.at(index)).any(follows_it)
    }

    /// What a block says.
    pub(super) fn answer_in<'a>(
        &self,
        block: &'a Decoded,
        mentions: &Mentions,
    ) -> Option<Found<'a>> {
        let (executed, header) = (&*block.block.executed, &block.block.executed.header);
        let Self::Payment { payer, id, about, .. } = *self else {
            return Some(Found::Rules(header.rules));
        };
        let mut indexes = mentions.indexes((payer, id));
        let requests = indexes.clone().filter_map(|index| block.at(index));
        let mut uses = requests.clone().filter(|sent| {
            sent.client.member == payer && sent.request.operation.payment_id() == Some(id)
        });
        let events = indexes.clone().filter_map(|index| executed.event(index));
        let mut events =
            events.filter(|event| (event.payer, event.kind.payment_id()) == (payer, Some(id)));
        let attempt = |Recorded { place, outcome, request, .. }: Recorded<'a>| {
            let (time, operation) = (header.time, &request.operation);
            Found::Attempt(FoundAttempt { place, time, outcome, operation, header: Some(header) })
        };
        match about {
            About::FirstUse => uses.next().map(attempt),
            About::AnyUse => uses.next().map(attempt).or(indexes.next().map(|_| Found::Mention)),
            About::Issue => uses
                .find(|sent| sent.request.operation.is_issue() || header.rules < RulesVersion::V3)
                .map(attempt),
            About::End(payee) => events.find_map(|event| match event.kind {
                EventKind::OfferEnded(_, end) if event.payee == payee => {
                    Some(Found::End(end, block.place(event.index)))
                }
                _ => None,
            }),
            About::Details(accepted_at) => {
                let offer = events.find(|event| matches!(event.kind, EventKind::Offered { .. }));
                let offer = offer.filter(|_| header.height <= accepted_at);
                offer.map(|event| Found::Details(block.details_of(event)))
            }
            About::Subject(payee) => {
                subject_in(block, payee, events, uses.next()).map(Found::Original)
            }
            About::Original { payee, from, to } => {
                original_in(block, (payer, payee, id), (from, to), requests).map(Found::Original)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kestrel_types::{Batch, Effect, FinalBlock, Notice, NoticeKind, Request};

    use super::*;

    #[test]
    fn many_notices_of_one_payment_are_one_place() {
        let (payer, payment_id) = (MemberId(1), PaymentId([1; 16]));
        let notice =
            Notice { to: MemberId(2), payer, payment_id, kind: NoticeKind::Inquiry, reason: None };
        let request = |nth| Request {
            seq: Seq(0),
            operation: Operation::Notify(notice.into()).with_id(PaymentId([nth; 16])),
        };
        let (client, (key, timeline, annex)) =
            (ClientId { member: payer, number: 0 }, Default::default());
        let mut block = FinalBlock::founding(Header::default());
        let executed = Arc::make_mut(&mut block.executed);
        executed.body.batches =
            vec![Batch { client, key, timeline, requests: (2..202).map(request).collect(), annex }];
        executed.effects = vec![Effect::Recorded(Outcome::Settled); 200];
        let name = (payer, payment_id);
        let mentions = Mentions::of(&Decoded::new(block), &HashSet::from([name]));
        assert!(mentions.indexes(name).eq([0]));
    }
}
