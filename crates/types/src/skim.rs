//! Going through a block's requests without decoding them, for a reader that wants only a few.
//!
//! Decoding allocates up to three times for a request. This reads the commonest operations [in place](crate::direct), and gives
//! any other to the decoder. It must take no bytes that [`Block::open`] would refuse, or the two would number the
//! requests differently.

use crate::{
    AccountId, Batch, Block, ClientId, MemberId, PaymentId, Request, RulesVersion, Seq,
    block::Parts, codec, direct::Common, payment_id::IDENTIFIED_VARIANT,
};

/// One request of a block.
#[derive(Debug)]
pub struct Skimmed<'a> {
    /// Its sender.
    pub client: ClientId,
    /// The encoded [`Request`].
    pub bytes: &'a [u8],
    /// What it does.
    pub gist: Gist,
}

/// Whom a request concerns, whatever its payment id, its details and its currency.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are those of the operations")]
pub enum Gist {
    /// A transfer.
    Transfer { from: AccountId, to: AccountId },
    /// An offer.
    Offer { from: AccountId, to: AccountId },
    /// An acceptance.
    Accept { payer: MemberId },
    /// Anything else, decoded.
    Other(Box<Request>),
}

impl Block {
    /// The requests that [`Self::open`] would give. `None` means that it would leave some bytes unread.
    pub fn skim(&self, rules: RulesVersion) -> Option<Vec<Skimmed<'_>>> {
        let ((.., parcels), _) = codec::decode_prefix::<Parts<'_>>(&self.bytes).ok()?;
        let mut requests = Vec::with_capacity(self.bytes.len() / 32);
        for (_, mut rest) in parcels {
            while !rest.is_empty() {
                Batch::skim(&mut rest, rules, &mut requests)?;
            }
        }
        Some(requests)
    }
}

impl Batch {
    /// Takes a batch from the front of `bytes` if these rules read it, and appends its requests.
    #[inline]
    pub fn skim<'a>(
        bytes: &mut &'a [u8],
        rules: RulesVersion,
        requests: &mut Vec<Skimmed<'a>>,
    ) -> Option<()> {
        let batch = Self::decode_around(bytes, |&mut Self { client, .. }, count, rest| {
            for _ in 0..count {
                let start = *rest;
                let gist = take_gist(rest, rules)?;
                let bytes = &start[..start.len() - rest.len()];
                requests.push(Skimmed { client, bytes, gist });
            }
            Some(())
        })?;
        (batch.rules_min() <= rules).then_some(())
    }
}

impl Skimmed<'_> {
    /// The payer and the id of the payment that it makes or accepts.
    #[inline]
    pub fn payment(&self) -> Option<(MemberId, PaymentId)> {
        let own = match &self.gist {
            Gist::Accept { payer } => return Some((*payer, PaymentId(*self.bytes.last_chunk()?))),
            Gist::Other(request) => request.operation.payment_id(),
            Gist::Transfer { .. } | Gist::Offer { .. } => self.seq_and_id()?.1,
        };
        Some((self.client.member, own?))
    }

    /// As [`Request::number`].
    #[inline]
    pub fn number(&self) -> Option<Seq> {
        match &self.gist {
            Gist::Accept { .. } => None,
            Gist::Other(request) => request.number(),
            Gist::Transfer { .. } | Gist::Offer { .. } => {
                let (seq, id) = self.seq_and_id()?;
                (id.is_none() || seq.0 != 0).then_some(seq)
            }
        }
    }

    /// The whole request.
    #[inline]
    pub fn decode(self) -> Option<Request> {
        match self.gist {
            Gist::Other(request) => Some(*request),
            _ => codec::decode(self.bytes).ok(),
        }
    }

    /// Of a transfer or an offer.
    #[inline]
    fn seq_and_id(&self) -> Option<(Seq, Option<PaymentId>)> {
        let mut rest = self.bytes;
        let seq = Seq(codec::take_number(&mut rest)?);
        let (variant, rest) = rest.split_first()?;
        let id = rest.first_chunk().filter(|_| u32::from(*variant) == IDENTIFIED_VARIANT);
        Some((seq, id.copied().map(PaymentId)))
    }
}

/// Takes a request, if these rules read it.
#[inline(always)]
fn take_gist(bytes: &mut &[u8], rules: RulesVersion) -> Option<Gist> {
    let is_later = rules >= RulesVersion::V2;
    match Common::take(bytes) {
        Some((_, Common::Accept { payer, .. })) => is_later.then_some(Gist::Accept { payer }),
        Some((_, Common::Payment(it))) => {
            let (from, to) = (it.from, it.to);
            let is_read = (is_later || it.is_bare_transfer())
                && (it.details.is_empty() || rules.has_details());
            is_read.then(|| {
                it.lifetime_ms.map_or(Gist::Transfer { from, to }, |_| Gist::Offer { from, to })
            })
        }
        None => {
            let request: Box<Request> = codec::take(bytes).ok()?;
            (request.operation.since() <= rules).then_some(Gist::Other(request))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Amount, Annex, BlockId, Currency, Height, HoldId, Incarnation, KeyId, Operation, Parcel,
        ReplicaId, Ticket, TimelineId, Timestamp, Transfer,
    };

    fn block(operations: &[Operation], annex: Annex) -> Vec<u8> {
        let request = |it: &Operation| Request { seq: Seq(300), operation: it.clone() };
        let batch = Batch {
            client: ClientId { member: MemberId(3), number: 4 },
            key: KeyId(5),
            timeline: TimelineId::FIRST,
            requests: operations.iter().map(request).collect(),
            annex,
        };
        let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(1), number: 2 };
        let parcel = Parcel { ticket, bytes: codec::encode(&batch).into() };
        Block::pack(Timestamp(1), &[0; 32], &[parcel.clone(), parcel]).into()
    }

    /// How many requests were read in place, if the block could be skimmed.
    fn compare(bytes: Vec<u8>, rules: RulesVersion) -> Option<usize> {
        let block = Block { id: BlockId::default(), bytes: bytes.into() };
        let (skimmed, body) = (block.skim(rules)?, block.open(rules));
        assert_eq!(skimmed.len(), body.requests().count());
        for (own @ Skimmed { client, bytes, gist }, request) in skimmed.iter().zip(body.requests())
        {
            let payment = match (gist, &request.1.operation) {
                (Gist::Accept { .. }, Operation::Accept { payer, id }) => Some((*payer, *id)),
                (_, operation) => operation.payment_id().map(|id| (client.member, id)),
            };
            assert_eq!((own.payment(), own.number()), (payment, request.1.number()));
            assert_eq!((*client, &codec::decode(bytes).unwrap()), request);
            match (gist, request.1.operation.inner()) {
                (Gist::Transfer { from, to }, Operation::Transfer(it))
                | (Gist::Offer { from, to }, Operation::Offer { transfer: it, .. }) => {
                    assert_eq!((*from, *to), (it.from, it.to));
                }
                (Gist::Accept { payer }, Operation::Accept { payer: it, .. }) => {
                    assert_eq!(payer, it);
                }
                (Gist::Other(whole), _) => assert_eq!(**whole, *request.1),
                other => panic!("{other:?}"),
            }
        }
        Some(skimmed.iter().filter(|it| !matches!(it.gist, Gist::Other(_))).count())
    }

    #[test]
    fn a_skim_agrees_with_the_decoder_whichever_byte_is_changed() {
        let (from, to, id) = (AccountId(1 << 40), AccountId(u64::MAX), PaymentId([7; 16]));
        let transfer = Transfer { from, to, amount: Amount(500), reference: Some("rent".into()) };
        let operations = [
            Operation::Transfer(transfer.clone()),
            Operation::Release(HoldId(1)),
            Operation::Offer { transfer, lifetime_ms: u32::MAX }
                .in_currency(Currency::EUR)
                .with_id(id),
            Operation::Accept { payer: MemberId(900), id },
        ];
        let annex = Annex { absent_through: Height(9), ..Annex::default() };
        let details = crate::Details::new(&b"abc"[..]).unwrap();
        let detailed = [0, 2].map(|nth| operations[nth].clone().with_details(details.clone()));
        for (bytes, rules, in_place) in [
            (block(&detailed, Annex::default()), RulesVersion::V4, Some(4)),
            (block(&detailed, Annex::default()), RulesVersion::V3, None),
            (block(&operations, annex), RulesVersion::V2, Some(6)),
            (block(&operations[..2], Annex::default()), RulesVersion::V1, Some(2)),
            (block(&operations, Annex::default()), RulesVersion::V1, None),
        ] {
            assert_eq!(compare(bytes.clone(), rules), in_place);
            for (at, byte) in (0..bytes.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                let mut changed = bytes.clone();
                changed[at] = byte;
                compare(changed, rules);
            }
        }
    }
}
