//! The part of a stored block that one reader needs.
//!
//! A busy block has thousands of requests, and a feed, a statement or a search wants a few. So the block is
//! [skimmed](Block::skim), and only those are decoded. An excerpt may hold more than was asked for: what a reader
//! is shown is decided as it is for a whole block.

use hashbrown::HashSet;
use kestrel_types::{
    AccountId, Batch, Block, Body, ClientId, Effect, Executed, Gist, Header, LedgerEvent, MemberId,
    Opening, PaymentId, Request, Skimmed, codec::take_number,
};
use memchr::memmem::Finder;

use super::{
    events,
    results::{self, USUAL},
};
use crate::history::Movement;

/// What a reader needs of a block.
pub(in crate::history) enum Interest<'a> {
    /// The events in a member's feed.
    Events(MemberId),
    /// Those, and its entries.
    Feed(MemberId),
    /// Whatever moved an account.
    Account(AccountId),
    /// The requests that hold these bytes, with their events.
    Bytes(&'a Finder<'a>),
    /// Whatever is about the payments of these payers and ids.
    Payments(&'a HashSet<(MemberId, PaymentId)>),
}

/// A smaller block, with the whole one's header and no bytes.
pub(in crate::history) struct Excerpt {
    pub(in crate::history) executed: Executed,
    /// For each of its indexes, that in the whole block.
    pub(in crate::history) indexes: Vec<u32>,
    /// How many requests the whole block has.
    pub(in crate::history) skimmed: usize,
    /// Their size.
    pub(in crate::history) stored_bytes: usize,
}

impl Interest<'_> {
    /// Whether an offer or an acceptance is needed for the sake of its event.
    #[inline]
    fn wants_event(&self, parties: [MemberId; 2], moved: &[AccountId]) -> bool {
        match self {
            Self::Events(member) | Self::Feed(member) => parties.contains(member),
            Self::Account(account) => moved.contains(account),
            Self::Bytes(_) | Self::Payments(_) => false,
        }
    }

    /// `own` has the member's accounts that the block moved.
    #[inline]
    fn wants_request(&self, request: &Skimmed<'_>, own: &HashSet<AccountId>) -> bool {
        match (self, &request.gist) {
            (_, Gist::Other(_)) => true,
            (Self::Feed(member), _) if request.client.member == *member => true,
            (Self::Feed(_), Gist::Transfer { to, .. }) => own.contains(to),
            (Self::Account(account), Gist::Transfer { from, to }) => [from, to].contains(&account),
            (Self::Bytes(finder), _) => finder.find(request.bytes).is_some(),
            (Self::Payments(names), _) => request.payment().is_some_and(|it| names.contains(&it)),
            _ => false,
        }
    }

    /// What follows the event of a request that is not wanted itself, unless that event is.
    #[inline]
    fn skip_event<'a>(
        &self,
        request: &Skimmed<'_>,
        effect: Effect,
        mut bytes: &'a [u8],
    ) -> Option<&'a [u8]> {
        let sender = request.client.member;
        let is_wanted = match request.gist {
            Gist::Offer { .. } if effect == USUAL => {
                self.wants_event([sender, MemberId(take_number(&mut bytes)?)], &[])
            }
            Gist::Accept { payer } if matches!(effect, Effect::Recorded(_)) => {
                self.wants_event([payer, sender], &events::skim_answer(&mut bytes)?)
            }
            _ => false,
        };
        (!is_wanted).then_some(bytes)
    }
}

impl Excerpt {
    /// `None` means that the block is unusual or malformed, and must be decoded whole.
    pub(super) fn new(
        header: Header,
        block: &Block,
        mut bytes: &[u8],
        interest: &Interest<'_>,
    ) -> Option<Self> {
        let requests = block.skim(header.rules)?;
        let (effects, currencies, openings) =
            results::decode_front(requests.len(), names(&requests), &mut bytes).ok()?;
        let own = match interest {
            Interest::Feed(member) => {
                openings.iter().filter(|it| it.owner == *member).map(|it| it.account).collect()
            }
            _ => HashSet::new(),
        };
        let mut excerpt = Self::empty(header, requests.len(), block.bytes.len());
        for ((index, skimmed), effect) in (0..).zip(requests).zip(effects) {
            if !interest.wants_request(&skimmed, &own)
                && let Some(rest) = interest.skip_event(&skimmed, effect, bytes)
            {
                bytes = rest;
                continue;
            }
            let (client, request) = (skimmed.client, skimmed.decode()?);
            if results::closes_day(&request.operation, effect) {
                return None;
            }
            let (place, own_index) = ((index, client.member), excerpt.indexes.len() as u32);
            let event = events::caused(place, &request.operation, effect, &currencies, &mut bytes);
            excerpt
                .executed
                .events
                .extend(event.ok()?.map(|it| LedgerEvent { index: own_index, ..it }));
            excerpt.add_request(index, client, request, effect);
        }
        let uncaused = events::uncaused(excerpt.indexes.len() as u32, &mut bytes).ok()?;
        excerpt.indexes.extend((excerpt.skimmed as u32..).take(uncaused.len()));
        excerpt.executed.events.extend(uncaused);
        if !matches!(interest, Interest::Events(_)) {
            excerpt.keep_moved(openings);
        }
        Some(excerpt)
    }

    pub(super) fn empty(header: Header, skimmed: usize, stored_bytes: usize) -> Self {
        let executed = Executed {
            block: Block { id: header.id(), bytes: Default::default() },
            body: Body::default(),
            header,
            effects: Vec::new(),
            currencies: Default::default(),
            openings: Vec::new(),
            events: Vec::new(),
            close: None,
        };
        Self { executed, indexes: Vec::new(), skimmed, stored_bytes }
    }

    pub(super) fn add_request(
        &mut self,
        index: u32,
        client: ClientId,
        request: Request,
        effect: Effect,
    ) {
        self.indexes.push(index);
        self.executed.effects.push(effect);
        match self.executed.body.batches.last_mut() {
            Some(batch) if batch.client == client => batch.requests.push(request),
            _ => {
                let (key, timeline, annex) = Default::default();
                let batch = Batch { client, key, timeline, requests: vec![request], annex };
                self.executed.body.batches.push(batch);
            }
        }
    }

    /// Keeps the openings of the accounts that its requests may have moved.
    fn keep_moved(&mut self, openings: Vec<Opening>) {
        let Executed { body, events, .. } = &self.executed;
        let movements = body.requests().flat_map(|(_, it)| Movement::of(&it.operation));
        let named = movements.flat_map(|it| it.from.into_iter().chain([it.to]));
        let moved: HashSet<_> =
            named.chain(events.iter().flat_map(|it| [it.from, it.to])).collect();
        self.executed.openings.extend(openings.iter().filter(|it| moved.contains(&it.account)));
    }
}

/// As [`results`] lists them for a decoded block.
fn names(requests: &[Skimmed<'_>]) -> Vec<(AccountId, MemberId)> {
    let mut names = Vec::with_capacity(2 * requests.len());
    for Skimmed { client, gist, .. } in requests {
        let mut name = |from, to| names.extend([(from, client.member), (to, client.member)]);
        match gist {
            Gist::Transfer { from, to } => name(*from, *to),
            Gist::Other(it) => it.operation.payments().iter().for_each(|it| name(it.from, it.to)),
            Gist::Offer { .. } | Gist::Accept { .. } => {}
        }
    }
    names
}
