//! Proof of one request's outcome that needs no trust in the replica that gave it.

use serde::{Deserialize, Serialize};

use crate::{
    Admin, Authorisation, Credential, Currency, Detailed, Details, Digest, Effect, EventKind,
    Executed, Fact, Finality, LedgerEvent, MemberId, OfferEnd, Operation, Outcome, Payment,
    PaymentId, Place, Seq, Transfer, Unproven, Verifier, Withdrawal,
    leaf::{Message, blinds_from, leg_blind, leg_hash, seal},
    merkle::{Blind, Node, Path},
};

/// Why a [`Receipt`] or a [`BalanceProof`](crate::BalanceProof) proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// A field is not what the header commits to.
    #[error("the contents are not those that the header commits to")]
    NotInHeader,
    /// The sender's signature is not that of this request.
    #[error("the sender's signature is not the one that the ledger accepted for this request")]
    NotSigned,
    /// The header is not shown to be final.
    #[error(transparent)]
    NotFinal(#[from] Unproven),
}

/// Proof that a request had this outcome in a final block. It shows no other request.
///
/// Its fields are the evidence. What they mean is the [`Fact`] that [`verify`](Self::verify) gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Who sent the request.
    pub member: MemberId,
    /// Under which numbers.
    pub numbers: Numbers,
    /// Its payment id and [creation time](crate::Identified::created_s), if it had an id.
    pub payment_id: Option<(PaymentId, u32)>,
    /// What it asked.
    pub content: Content,
    /// Whether it took effect, which for a hold is not to say that anything was paid.
    pub outcome: Outcome,
    /// From its leaf to the header's `requests_root`. The index is the request's in its block.
    pub path: Path,
    /// The block's header, and why it is final.
    pub finality: Finality,
    /// The sender's signature. `None` if the request had none, or if the receipt leaves it out.
    pub authorisation: Option<Box<Authorisation>>,
}

/// The sender's numbers for a request, in a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Numbers {
    /// The client number, the sequence number, and the blind that they are sealed with.
    Shown(u64, Seq, Blind),
    /// Only their hash.
    Sealed(Digest),
}

/// An operation, in a receipt. Each amount comes with its currency if the request settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Any operation but a link.
    Whole(Operation, Option<Currency>),
    /// Every transfer of a link, in order.
    Link(Vec<Leg>),
    /// An event. Its payee is the receipt's member, and its index is the path's.
    Event(LedgerEvent),
}

/// One transfer of a linked request, in a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leg {
    /// The transfer, its currency and its blind.
    Shown(Transfer, Option<Currency>, Blind),
    /// Only its hash.
    Hidden(Digest),
}

/// The hashes of a block's tree, from which all its receipts take their paths.
pub struct ReceiptTree {
    pub(crate) leaves: usize,
    pub(crate) levels: Vec<Vec<Node>>,
}

impl ReceiptTree {
    /// Hashes the whole block.
    pub fn of(block: &Executed) -> Self {
        let leaves = block.request_tree().leaves();
        Self { leaves: leaves.len(), levels: crate::merkle::levels(leaves) }
    }
}

impl Receipt {
    /// The whole receipt of the request or the event at `index` in `block`, which `finality` is about.
    ///
    /// `None` if there is no such request, or if it was not recorded there, as with a repeat.
    pub fn build(block: &Executed, index: u32, finality: Finality) -> Option<Self> {
        Self::build_signed(block, index, finality, None)
    }

    /// Likewise with the request's signature, given the credential of [its key](crate::Body::signer_of).
    pub fn build_signed(
        block: &Executed,
        index: u32,
        finality: Finality,
        signer: Option<Credential>,
    ) -> Option<Self> {
        Self::build_from(block, &ReceiptTree::of(block), index, finality, signer)
    }

    /// Likewise, given the block's tree.
    pub fn build_from(
        block: &Executed,
        tree: &ReceiptTree,
        index: u32,
        finality: Finality,
        signer: Option<Credential>,
    ) -> Option<Self> {
        let authorisation = signer.and_then(|it| Authorisation::build(block, index, it, tree));
        let mut receipt = Self::unsigned(block, index, finality, &tree.levels)?;
        // With a gateway's help, a member can settle under a signature that strict verifiers reject. Its
        // payee must still get a receipt that holds.
        receipt.authorisation =
            authorisation.filter(|it| it.check(&receipt).is_some()).map(Box::new);
        Some(receipt)
    }

    fn unsigned(
        block: &Executed,
        index: u32,
        finality: Finality,
        levels: &[Vec<Node>],
    ) -> Option<Self> {
        let (tree, salt, nth) = (block.request_tree(), &block.body.salt, index as usize);
        let mut blind = Blind::default();
        blinds_from(salt, nth).fill(&mut blind);
        let Some((client, request)) = block.body.requests().nth(nth) else {
            let event = *block.event(index)?;
            return Some(Self {
                member: event.payee,
                numbers: Numbers::Sealed(Digest(seal(&blind, 0, Seq(0)))),
                content: Content::Event(event),
                outcome: Outcome::Settled,
                path: Path::of(index, levels),
                finality,
                payment_id: None,
                authorisation: None,
            });
        };
        let Effect::Recorded(outcome) = *block.effects.get(nth)? else { return None };

        let currency = |leg| tree.currency(nth, &request.operation, leg);
        let shown = |(leg, transfer): (_, &Transfer)| {
            Leg::Shown(transfer.clone(), currency(leg), leg_blind(salt, nth, leg))
        };
        let ending = block.event(index).filter(|event| event.kind.is_ending());
        let content = match (request.operation.without_id(), ending) {
            (_, Some(event)) => Content::Event(*event),
            (Operation::Linked(link), _) => {
                Content::Link(link.iter().enumerate().map(shown).collect())
            }
            (operation, _) => Content::Whole(operation.clone(), currency(0)),
        };
        let numbers = match ending {
            Some(_) => Numbers::Sealed(Digest(seal(&blind, client.number, request.seq))),
            None => Numbers::Shown(client.number, request.seq, blind),
        };
        let path = Path::of(index, levels);
        let payment_id = request.operation.identified().map(|it| (it.id, it.created_s));
        Some(Self {
            member: client.member,
            numbers,
            payment_id,
            content,
            outcome,
            path,
            finality,
            authorisation: None,
        })
    }

    /// The receipt for somebody other than the sender. It hides the sender's numbers, and of a link
    /// all transfers but those that `is_shown` picks.
    #[must_use]
    pub fn redacted(mut self, is_shown: impl Fn(&Transfer) -> bool) -> Self {
        self.numbers = Numbers::Sealed(Digest(self.numbers.seal()));
        if let Content::Link(legs) = &mut self.content {
            for (nth, leg) in
                legs.iter_mut().enumerate().filter(|it| !it.1.shown().is_some_and(&is_shown))
            {
                self.authorisation.iter_mut().for_each(|it| it.hide(nth, leg));
                *leg = Leg::Hidden(Digest(leg.hash()));
            }
        }
        self
    }

    /// The payment's details, if the receipt shows them. [`verify`](Self::verify) checks them too.
    pub fn details(&self) -> Option<&Details> {
        if let Content::Whole(operation, _) = &self.content { operation.details() } else { None }
    }

    /// The receipt for somebody who must not learn the payment's details. It keeps only their salted hashes, and
    /// so hides the sender's numbers too. A receipt that shows no details stays as it is.
    #[must_use]
    pub fn without_details(mut self) -> Self {
        if let Content::Whole(Operation::Detailed(it), currency) = self.content {
            self.numbers = Numbers::Sealed(Digest(it.salted_by_seal(&self.numbers.seal())));
            if let Some(signed) = &mut self.authorisation {
                signed.stamp = Digest(it.salted_by_stamp(&signed.stamp.0));
            }
            self.content = Content::Whole(it.operation, currency);
        }
        self
    }

    pub(crate) fn detailed(&self) -> Option<&Detailed> {
        if let Content::Whole(operation, _) = &self.content { operation.detailed() } else { None }
    }

    /// Where the request stands in the log.
    pub fn place(&self) -> Place {
        Place { height: self.finality.header.height, index: self.path.index }
    }

    /// Checks every field against the cluster's keys, and says what that proves.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<Fact, Invalid> {
        let root = self.leaf().and_then(|leaf| self.path.root(leaf));
        if root != Some(self.finality.header.requests_root) {
            return Err(Invalid::NotInHeader);
        }
        self.finality.verify_kept(verifier)?;
        if self.authorisation.as_ref().is_some_and(|it| it.check(self).is_none()) {
            return Err(Invalid::NotSigned);
        }
        Fact::of(&self.content, self.outcome).ok_or(Invalid::NotInHeader)
    }

    pub(crate) fn legs(&self) -> &[Leg] {
        if let Content::Link(legs) = &self.content { legs } else { &[] }
    }

    /// The operation as its sender signed it, given the signed hashes of a link's legs.
    pub(crate) fn signed_operation(
        &self,
        legs: impl ExactSizeIterator<Item = Node>,
    ) -> Option<Message> {
        let mut message = Message::for_one_leaf();
        message.payment_id(self.payment_id);
        match &self.content {
            Content::Whole(Operation::Linked(_) | Operation::Identified(_), _) => return None,
            Content::Whole(operation, _) => message.operation(operation),
            Content::Link(_) => message.link(legs),
            Content::Event(event) => match event.kind {
                EventKind::OfferEnded(id, end) => message.offer_end(event.payer, id, end),
                _ => return None,
            },
        };
        Some(message)
    }

    fn leaf(&self) -> Option<Node> {
        let (mut message, seal) = (Message::default(), self.numbers.seal());
        let seal = self.detailed().map_or(seal, |it| it.salted_by_seal(&seal));
        message.head(&seal, Effect::Recorded(self.outcome), self.member);
        message.payment_id(self.payment_id);
        match &self.content {
            Content::Whole(Operation::Linked(_) | Operation::Identified(_), _) => return None,
            Content::Whole(operation, currency) => message.operation(operation).currency(*currency),
            Content::Link(legs) => message.link(legs.iter().map(Leg::hash)),
            Content::Event(it) if (it.payee, it.index) != (self.member, self.path.index) => {
                return None;
            }
            Content::Event(event) if !event.kind.is_ending() => return None,
            Content::Event(event) => message.event(event),
        };
        Some(message.hash())
    }
}

impl Numbers {
    fn seal(self) -> Node {
        match self {
            Self::Shown(client, seq, blind) => seal(&blind, client, seq),
            Self::Sealed(seal) => seal.0,
        }
    }
}

impl Leg {
    /// The transfer, if the reader may see it.
    pub fn shown(&self) -> Option<&Transfer> {
        match self {
            Self::Shown(transfer, ..) => Some(transfer),
            Self::Hidden(_) => None,
        }
    }

    fn hash(&self) -> Node {
        match self {
            Self::Shown(transfer, currency, blind) => leg_hash(blind, transfer, *currency),
            Self::Hidden(hash) => hash.0,
        }
    }
}

impl Fact {
    /// `None` if a settled transfer lacks its currency.
    fn of(content: &Content, outcome: Outcome) -> Option<Self> {
        let payment = |transfer: &Transfer, currency: &Option<Currency>| {
            currency.map(|currency| Payment { transfer: transfer.clone(), currency })
        };
        Some(match (outcome, content) {
            (_, Content::Event(event)) => match event.kind {
                EventKind::OfferEnded(_, OfferEnd::Accepted) => {
                    Self::Settled(vec![event.payment()])
                }
                _ => Self::Unpaid(*event),
            },
            (Outcome::Refused(refusal), _) => Self::Refused(refusal),
            (Outcome::Settled, Content::Link(legs)) => {
                let shown = legs.iter().filter_map(|leg| match leg {
                    Leg::Shown(transfer, currency, _) => Some(payment(transfer, currency)),
                    Leg::Hidden(_) => None,
                });
                let shown = shown.collect::<Option<Vec<_>>>()?;
                match legs.len() - shown.len() {
                    0 => Self::Settled(shown),
                    hidden => Self::PartlyHidden { shown, hidden },
                }
            }
            (Outcome::Settled, Content::Whole(operation, currency)) => match operation.inner() {
                Operation::Return(it) => Self::Settled(vec![payment(&it.transfer, currency)?]),
                Operation::Transfer(transfer) => Self::Settled(vec![payment(transfer, currency)?]),
                Operation::Confirm(it) => Self::Settled(vec![payment(&it.transfer, currency)?]),
                Operation::Hold(hold) => Self::Held {
                    id: hold.id,
                    at_most: payment(&hold.transfer, currency)?,
                    lifetime_ms: hold.lifetime_ms,
                },
                Operation::Notify(it) => Self::Notified(**it),
                Operation::Release(id) => Self::Released(*id),
                Operation::Admin(admin) => Self::Administered(Admin::clone(admin), *currency),
                Operation::Withdraw(it) => Self::Withdrawn(Withdrawal::clone(it), (*currency)?),
                Operation::Offer { transfer, lifetime_ms } => Self::Offered {
                    payment: payment(transfer, currency)?,
                    lifetime_ms: *lifetime_ms,
                },
                Operation::Accept { .. }
                | Operation::Reject { .. }
                | Operation::Linked(_)
                | Operation::InCurrency(_)
                | Operation::Detailed(_)
                | Operation::Until(_)
                | Operation::Identified(_) => return None,
            },
        })
    }
}
