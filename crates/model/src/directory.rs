//! BICs and presence, and commands that change them.

use kestrel_types::{
    AccountId, Admin, Batch, Bic, Height, MemberId, Presence, PresenceChange,
    Refusal::{BicTaken, UnknownAccount},
    Transfer, codec,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::{
    Model, day_traffic,
    rules::{Verdict, refuse_if},
    traffic::MEMBERS,
};

impl Model {
    pub(crate) fn set_bic(
        &mut self,
        member: MemberId,
        bic: Option<Bic>,
        account: Option<AccountId>,
    ) -> Verdict {
        self.member(member)?;
        refuse_if([(self.bics.iter().any(|it| *it.0 != member && Some(*it.1) == bic), BicTaken)])?;
        let is_foreign = |id| self.account(id).is_none_or(|it| it.owner != member);
        refuse_if([(account.is_some_and(is_foreign), UnknownAccount)])?;
        self.listed_accounts.remove(&member);
        self.listed_accounts.extend(account.map(|account| (member, account)));
        self.bics.remove(&member);
        self.bics.extend(bic.map(|bic| (member, bic)));
        Ok(())
    }

    pub(crate) fn set_presence(&mut self, member: MemberId, change: PresenceChange) -> Verdict {
        self.member(member)?;
        let presence = self.presences.entry(member).or_default();
        change.signed_off.inspect(|it| presence.signed_off = *it);
        change.offers_only.inspect(|it| presence.offers_only = *it);
        Ok(())
    }

    /// That of the payee, if it is another member than the payer.
    pub(crate) fn presence_towards(&self, transfer: &Transfer) -> Presence {
        let [payer, payee] = [transfer.from, transfer.to].map(|id| Some(self.account(id)?.owner));
        let other = payee.filter(|_| payee != payer);
        other.and_then(|it| self.presences.get(&it).copied()).unwrap_or_default()
    }

    pub(crate) fn takes_transfer(&self, transfer: &Transfer) -> bool {
        self.is_payable(transfer) && !self.presence_towards(transfer).offers_only
    }

    /// What these add to a member's row in the digest.
    pub(crate) fn listing(&self, member: MemberId) -> Vec<u8> {
        let presence = self.presences.get(&member).copied().unwrap_or_default();
        match (self.bics.get(&member), self.listed_accounts.get(&member)) {
            (None, None) if !presence.signed_off && !presence.offers_only => Vec::new(),
            (bic, account) => codec::encode(&(bic, account, presence)),
        }
    }
}

/// Sometimes a batch of the operator's or of a member's. Members refuse payments for about a fifth of the time.
pub(crate) fn batch(height: Height, seed: u64) -> Option<Batch> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(29) ^ height.0);
    let (is_sent, sender) = (random.random_bool(0.3), MemberId(random.random_range(0..2)));
    let command = |_| {
        let member = MemberId(random.random_range(0..=MEMBERS));
        if random.random_bool(0.3) {
            let bic = ["ALPHDEFF", "ALPHDEFFXXX", "BETAFRPP123", ""][random.random_range(0..4)]
                .parse()
                .ok();
            let account = [None, Some(member.0), Some(member.0 + MEMBERS), Some(1)]
                [random.random_range(0..4)];
            return Admin::SetBic { member, bic, account: account.map(AccountId) };
        }
        let [signed_off, offers_only] =
            [(); 2].map(|()| random.random_bool(0.7).then(|| random.random_bool(0.2)));
        Admin::SetPresence { member, change: PresenceChange { signed_off, offers_only } }
    };
    let mut batch = day_traffic::numbered(height, 1 << 22, (0..2).map(command));
    batch.client.member = sender;
    (0..).zip(&mut batch.requests).for_each(|(nth, it)| it.seq.0 = 2 * (height.0 % 64) + nth);
    is_sent.then_some(batch)
}
