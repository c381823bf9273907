//! What a block's requests will look up, in flat lists. None of this bears on any result.
//!
//! The thread that has just decoded a block has it in its cache. From these lists the applying thread can then
//! [fetch](super::fetch) ahead without following a pointer, and without a branch on each request's kind.

use kestrel_types::{AccountId, Batch, Body, Identity, MemberId, Operation};

use crate::{
    id_index::IdHash,
    rules::Guess,
    storage::{Address, Directory, Hashed, NO_SLOT, Slot},
};

/// Rows are fetched for this many requests at a time.
pub(super) const WINDOW: usize = 32;

/// A batch, as far as its rows depend on it.
pub(super) struct Sender {
    pub(super) identity: Identity,
    pub(super) member: Slot,
    /// Whether any of its requests has a number.
    pub(super) has_numbers: bool,
}

/// Each list is in the order of the requests.
#[derive(Default)]
pub(crate) struct Forecast {
    /// One for each transfer that they name.
    pub(super) guesses: Vec<Guess>,
    pub(super) senders: Vec<Sender>,
    /// The payment ids that they use up.
    pub(super) ids: Vec<IdHash>,
    /// The offers that they answer, each with its request's index.
    pub(super) answers: Vec<(IdHash, u32)>,
    /// Where the decoded requests lie. Each may take three allocations.
    pub(super) addresses: Vec<Address>,
    /// How long each list was at the start of each window, and at the end.
    pub(super) marks: Vec<Mark>,
    pub(super) requests: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub(super) guesses: usize,
    pub(super) senders: usize,
    pub(super) ids: usize,
    pub(super) answers: usize,
    pub(super) addresses: usize,
}

impl Forecast {
    /// The two indexes may be out of date.
    pub(super) fn new(body: &Body, accounts: &Directory, members: &Hashed<MemberId>) -> Self {
        let count = body.batches.iter().map(|batch| batch.requests.len()).sum();
        let slot_of = |member| members.get(&member).copied().unwrap_or(NO_SLOT);
        let mut forecast = Self {
            senders: Vec::with_capacity(body.batches.len()),
            ids: Vec::with_capacity(count),
            answers: Vec::with_capacity(count),
            addresses: Vec::with_capacity(3 * (count + body.batches.len())),
            ..Self::default()
        };
        let mut parties = Vec::with_capacity(count);
        forecast.mark(0);
        body.batches.iter().for_each(|batch| forecast.add(batch, &mut parties, slot_of));
        forecast.mark(parties.len());
        forecast.guesses = vec![Guess::default(); parties.len()];
        accounts.guess(parties.as_flattened(), forecast.guesses.as_flattened_mut());
        forecast
    }

    #[inline]
    fn add(
        &mut self,
        batch: &Batch,
        parties: &mut Vec<[AccountId; 2]>,
        slot_of: impl Fn(MemberId) -> Slot,
    ) {
        let (nth, member) = (self.senders.len(), slot_of(batch.client.member));
        self.senders.push(Sender { identity: batch.sender(), member, has_numbers: false });
        self.addresses.extend(Address::lines(batch));
        self.addresses.extend(batch.annex.signature.as_ref().map(|it| Address::of(&it.expires)));
        for request in &batch.requests {
            self.addresses.push(Address::of(request));
            if let Some((payer, id, _)) = request.operation.answer() {
                self.answers.push((IdHash::of((slot_of(payer), id)), self.requests as u32));
            } else {
                self.senders[nth].has_numbers |= request.number().is_some();
                self.add_payment(member, &request.operation, parties);
            }
            self.requests += 1;
            if self.requests.is_multiple_of(WINDOW) {
                self.mark(parties.len());
            }
        }
    }

    #[inline]
    fn add_payment(
        &mut self,
        member: Slot,
        operation: &Operation,
        parties: &mut Vec<[AccountId; 2]>,
    ) {
        let transfers = operation.transfers();
        parties.extend(transfers.iter().map(|it| [it.from, it.to]));
        let Some(identified) = operation.identified() else { return };
        self.ids.push(IdHash::of((member, identified.id)));
        self.addresses.extend(Address::ends(identified));
        if let Some(transfer) = transfers.first() {
            // Details and a stated currency each put it in another allocation.
            self.addresses.extend(operation.details().map(Address::of));
            self.addresses.extend(transfer.reference.as_deref().map(Address::of));
        }
    }

    fn mark(&mut self, guesses: usize) {
        let Self { senders, ids, answers, addresses, .. } = self;
        let [senders, ids, answers, addresses] =
            [senders.len(), ids.len(), answers.len(), addresses.len()];
        self.marks.push(Mark { guesses, senders, ids, answers, addresses });
    }
}
