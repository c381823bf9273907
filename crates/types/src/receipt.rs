//! Proof of one request's outcome that needs no trust in the replica that gave it.

use serde::{Deserialize, Serialize};

use crate::{
    Body, ClientId, Digest, Effect, Finality, Operation, Outcome, Place, Seq, Transfer, Unproven,
    Verifier,
    leaf::{Message, blinds_from, leg_blind, leg_hash},
    merkle::{Blind, Node, Path},
    request_leaves,
};

/// Why a [`Receipt`] or a [`BalanceProof`](crate::BalanceProof) proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// A field is not what the header commits to.
    #[error("the contents are not those that the header commits to")]
    NotInHeader,
    /// The header is not shown to be final.
    #[error(transparent)]
    NotFinal(#[from] Unproven),
}

/// One transfer of a linked request, in a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leg {
    /// The reader is a party to it. The blind follows the transfer.
    Shown(Transfer, Blind),
    /// The reader is not, and sees only its hash.
    Hidden(Digest),
}

/// Proof that a request had this outcome in a final block. It shows no other request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Who sent the request.
    pub client: ClientId,
    /// Under which number.
    pub seq: Seq,
    /// What it asked. Of a link, only the transfers that are shown.
    pub operation: Operation,
    /// Every transfer of a link, in order. Empty for any other operation.
    pub legs: Vec<Leg>,
    /// The ledger's decision.
    pub outcome: Outcome,
    /// The blind of its leaf.
    pub blind: Blind,
    /// From its leaf to the header's `requests_root`. The index is the request's in its block.
    pub path: Path,
    /// The block's header, and why it is final.
    pub finality: Finality,
}

impl Receipt {
    /// The receipt of the request at `index` in the block that `finality` is about. Of a link it
    /// shows the transfers that `is_shown` picks.
    ///
    /// `None` if there is no such request, or if it was not recorded there, as with a repeat.
    pub fn build(
        body: &Body,
        effects: &[Effect],
        index: u32,
        finality: Finality,
        is_shown: impl Fn(&Transfer) -> bool,
    ) -> Option<Self> {
        let nth = index as usize;
        let (client, request) = body.requests().nth(nth)?;
        let Effect::Recorded(outcome) = *effects.get(nth)? else { return None };

        let (mut operation, mut legs) = (request.operation.clone(), Vec::new());
        if let Operation::Linked(transfers) = &mut operation {
            legs.extend(transfers.iter().enumerate().map(|(leg, transfer)| {
                let blind = leg_blind(&body.salt, nth, leg);
                if is_shown(transfer) {
                    Leg::Shown(transfer.clone(), blind)
                } else {
                    Leg::Hidden(Digest(leg_hash(&blind, transfer)))
                }
            }));
            *transfers = legs.iter().filter_map(Leg::shown).cloned().collect();
        }

        let mut blind = Blind::default();
        blinds_from(&body.salt, nth).fill(&mut blind);
        let mut leaves = vec![Node::default(); effects.len()];
        request_leaves(body, effects, 0, &mut leaves);
        let path = Path::of(index, leaves);
        Some(Self { client, seq: request.seq, operation, legs, outcome, blind, path, finality })
    }

    /// Where the request stands in the log.
    pub fn place(&self) -> Place {
        Place { height: self.finality.header.height, index: self.path.index }
    }

    /// Checks every field against the cluster's keys.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), Invalid> {
        let root = self.leaf().and_then(|leaf| self.path.root(leaf));
        if root != Some(self.finality.header.requests_root) {
            return Err(Invalid::NotInHeader);
        }
        Ok(self.finality.verify(verifier)?)
    }

    /// The request's leaf, unless the operation and the legs disagree.
    fn leaf(&self) -> Option<Node> {
        let mut message = Message::default();
        message.head(&self.blind, Effect::Recorded(self.outcome), self.client, self.seq);
        if let Operation::Linked(transfers) = &self.operation {
            let agree = self.legs.iter().filter_map(Leg::shown).eq(transfers);
            agree.then(|| message.link(self.legs.iter().map(Leg::hash)).hash())
        } else {
            let no_leg = |_, _: &_| Node::default();
            self.legs.is_empty().then(|| message.operation(&self.operation, no_leg).hash())
        }
    }
}

impl Leg {
    /// The transfer, if the reader may see it.
    pub fn shown(&self) -> Option<&Transfer> {
        match self {
            Self::Shown(transfer, _) => Some(transfer),
            Self::Hidden(_) => None,
        }
    }

    fn hash(&self) -> Node {
        match self {
            Self::Shown(transfer, blind) => leg_hash(blind, transfer),
            Self::Hidden(hash) => hash.0,
        }
    }
}
