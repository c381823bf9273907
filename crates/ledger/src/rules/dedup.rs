//! At most once: the exact set of each client's used sequence numbers, as ranges, for ever.
//!
//! Each range is a row of its own, so a client with a million gaps costs no more to hash than one
//! with none. Only a number that touches no range makes a new row, and only that can pass the bound.
//!
//! A range can be forgotten only if its numbers stay barred. So the operator frees ranges by
//! *retiring* clients, which bars all their numbers, used or not, with one row for a whole span.
//! The client that remembers the names of a member's newest files bars its own old numbers, as new ones come.
//!
//! The operator has no limit, so that none can stand in the way of a correction. From rules 5 on each of its keys has
//! one instead, for what it sends without the operator's whole authority. So a stolen key uses up only its own.

use std::collections::BTreeSet;

use kestrel_types::{
    Admin, Batch, ClientId, Effect, FILE_HASH_BITS, Identity, LATE_CLIENT, MemberId, Operation,
    Refusal, RulesVersion, Seq,
};

use super::{Rules, Verdict, require, require_room};
use crate::{
    rows::{RangeRow, RetirementRow},
    storage::Slot,
};

/// The most ranges that count against one of the operator's keys.
const KEY_RANGES_MAX: u32 = 16_384;

impl Rules<'_> {
    /// The slot of the client's highest range.
    #[inline]
    pub(crate) fn highest_range(&self, client: ClientId) -> Option<Slot> {
        self.state.ranges.slots().highest.get(&client).map(|(_, slot)| *slot)
    }

    /// Uses up the number of the request `at` this position, or says why not. `highest` is, and stays, the client's
    /// [`highest_range`](Self::highest_range).
    #[inline(always)]
    pub(crate) fn use_number(
        &mut self,
        batch: &Batch,
        at: usize,
        highest: &mut Option<Slot>,
    ) -> Result<(), Effect> {
        let (client, Seq(seq)) = (batch.client, batch.requests[at].seq);
        if let Some(slot) = *highest
            && self.state.ranges[slot].last.checked_add(1) == Some(seq)
        {
            self.state.ranges.edit(slot).last = seq;
            return Ok(());
        }
        self.use_number_out_of_order(batch, at)?;
        *highest = self.highest_range(client);
        Ok(())
    }

    pub(crate) fn is_used(&self, client: ClientId, Seq(seq): Seq) -> bool {
        let ranges = &self.state.ranges;
        ranges.slots().at_or_below(client, seq).is_some_and(|slot| seq <= ranges[slot].last)
            || self.is_old_file(client, Seq(seq))
    }

    /// Whether the number may have been forgotten. The history's indexes rely on no number being recorded twice.
    #[inline]
    fn is_old_file(&self, client: ClientId, seq: Seq) -> bool {
        client.has_file_names()
            && self.version >= RulesVersion::V5
            && self
                .highest_range(client)
                .is_some_and(|it| seq.is_old_file(Seq(self.state.ranges[it].last)))
    }

    #[inline]
    pub(crate) fn is_retired(&self, client: ClientId) -> bool {
        let spans = &self.state.retirements;
        spans.slots().at_or_below(client).is_some_and(|slot| spans[slot].covers(client))
    }

    /// Retires the member's clients from `first` to `last`. From rules 5 on, that passes over the client of its late files.
    pub(super) fn retire(&mut self, member: MemberId, first: u64, last: u64) -> Verdict {
        self.state.member(member).ok_or(Refusal::UnknownMember)?;
        require(first <= last, Refusal::InvalidClients)?;
        let spares_late = self.version >= RulesVersion::V5
            && member != MemberId::OPERATOR
            && !self.is_retired(ClientId { member, number: LATE_CLIENT });
        let mut barred = self.joined(member, first, last);
        if spares_late && barred.first <= LATE_CLIENT + 1 && LATE_CLIENT - 1 <= barred.last {
            barred =
                self.joined(member, barred.first.min(LATE_CLIENT), barred.last.max(LATE_CLIENT));
        }
        require((barred.first, barred.last) != (0, u64::MAX), Refusal::InvalidClients)?;
        if !spares_late || !(first..=last).contains(&LATE_CLIENT) {
            return self.retire_span(member, first, last);
        }
        let sides = [(first, LATE_CLIENT - 1), (LATE_CLIENT + 1, last)].into_iter();
        let sides = sides.filter(|(first, last)| first <= last);
        let verdicts = sides.map(|(first, last)| self.retire_span(member, first, last));
        verdicts.reduce(Result::or).unwrap_or(Err(Refusal::InvalidClients))
    }

    /// Whether it retires only clients that are retired, and so just frees their ranges.
    pub(super) fn bars_no_more(&self, admin: &Admin) -> bool {
        matches!(*admin, Admin::RetireClients { member, first, last }
            if self.span_of(member, first).is_some_and(|span| last <= span.last))
    }

    /// The retired span that has this client.
    fn span_of(&self, member: MemberId, number: u64) -> Option<RetirementRow> {
        let (spans, client) = (&self.state.retirements, ClientId { member, number });
        spans.slots().at_or_below(client).map(|slot| spans[slot]).filter(|it| it.covers(client))
    }

    /// These clients with the retired spans that touch them.
    fn joined(&self, member: MemberId, first: u64, last: u64) -> RetirementRow {
        RetirementRow {
            member,
            first: self.span_of(member, first.saturating_sub(1)).map_or(first, |below| below.first),
            last: self.span_of(member, last.saturating_add(1)).map_or(last, |above| above.last),
            checksum: 0,
        }
    }

    /// Retires these clients, and frees the lowest of their ranges.
    fn retire_span(&mut self, member: MemberId, first: u64, last: u64) -> Verdict {
        let (client, joined) =
            (|number| ClientId { member, number }, self.joined(member, first, last));
        let (spans, ranges) = (&self.state.retirements, &self.state.ranges);
        let is_new = self.span_of(member, first).is_none_or(|span| span.last < last);
        let theirs = ranges.slots().by_first.range((client(first), 0)..=(client(last), u64::MAX));
        let freed: Vec<_> = theirs.map(|(key, _)| *key).take(self.sweep_rows_max()).collect();
        require(is_new || !freed.is_empty(), Refusal::AlreadyRetired)?;
        require_room(spans)?;

        if is_new {
            let spans = &mut self.state.retirements;
            while let Some(slot) = spans.slots().at_or_below(client(joined.last))
                && spans[slot].first >= joined.first
            {
                spans.swap_remove(slot);
            }
            spans.push(joined);
        }
        for key in &freed {
            self.state.ranges.swap_remove(self.state.ranges.slots().by_first[key]);
        }
        self.state.edit_member(member).ranges -= freed.len() as u32;
        if member == MemberId::OPERATOR {
            // A range does not say which key started it.
            let keys = (0..).zip(self.state.keys.rows()).filter(|(_, key)| key.ranges > 0);
            for slot in Vec::from_iter(keys.map(|(slot, _)| slot)) {
                self.charge(Some(slot), -(freed.len() as i32));
            }
        }
        Ok(())
    }

    fn charge(&mut self, key: Option<Slot>, ranges: i32) {
        if let Some(key) = key.map(|slot| self.state.keys.edit(slot)) {
            key.ranges = key.ranges.saturating_add_signed(ranges);
        }
    }

    /// Whether the batch's key may start no range for the request `at` this position. It can always give itself up.
    fn is_key_at_limit(&self, batch: &Batch, at: usize) -> bool {
        let sender @ Identity { member, key } = batch.sender();
        let resigns = || {
            matches!(&batch.requests[at].operation, Operation::Admin(it) if **it == Admin::RevokeKey { member, key })
                && self.state.can_meet(self.globals.policy, Some(sender))
        };
        let charged = self.authority.charged_key.map(|slot| self.state.keys[slot].ranges);
        charged >= Some(KEY_RANGES_MAX) && !resigns()
    }

    /// Whether the requests of a batch count on from the one `at` this position up to a used number. Then the
    /// range that it starts is gone again before the batch ends.
    fn joins_a_range(&self, batch: &Batch, at: usize) -> bool {
        let mut later = batch.requests[at + 1..].iter().map(|request| request.seq.0);
        for (last, next) in (at..).zip((batch.requests[at].seq.0..=u64::MAX).skip(1)) {
            if self.is_used(batch.client, Seq(next)) {
                return self.version < RulesVersion::V3 || self.will_use_numbers(batch, at, last);
            } else if later.next() != Some(next) {
                break;
            }
        }
        false
    }

    /// Whether the requests after the position `first`, through `last`, will use their numbers, which are unused.
    ///
    /// A command may bar what follows it, and what precedes a return may have it held back.
    fn will_use_numbers(&self, batch: &Batch, first: usize, last: usize) -> bool {
        let mut ids = BTreeSet::from_iter(batch.requests[first].operation.payment_id());
        (first + 1..=last).all(|at| {
            let (previous, request) = (&batch.requests[at - 1], &batch.requests[at]);
            let is_new = |id| ids.insert(id) && self.check_id(batch, at, None).is_ok();
            !matches!(previous.operation.without_id(), Operation::Admin(_))
                && request.number().is_some()
                && request.operation.earlier_payment().is_none()
                && request.operation.payment_id().is_none_or(is_new)
        })
    }

    #[inline(never)]
    fn use_number_out_of_order(&mut self, batch: &Batch, at: usize) -> Result<(), Effect> {
        let (client, Seq(seq)) = (batch.client, batch.requests[at].seq);
        let is_old = self.is_old_file(client, Seq(seq));
        let ranges = &mut self.state.ranges;
        let starts = &ranges.slots().by_first;
        let before = ranges.slots().at_or_below(client, seq);
        if is_old || before.is_some_and(|slot| seq <= ranges[slot].last) {
            return Err(Effect::Duplicate);
        }
        let below = before.filter(|slot| ranges[*slot].last + 1 == seq);
        let above = seq.checked_add(1).and_then(|next| starts.get(&(client, next)).copied());

        match (below, above) {
            (Some(below), None) => ranges.edit(below).last = seq,
            (None, Some(above)) => ranges.replace(above, RangeRow { first: seq, ..ranges[above] }),
            (Some(below), Some(above)) => {
                let (RangeRow { last, id_sum, .. }, joined) = (ranges[above], ranges.edit(below));
                (joined.last, joined.id_sum) = (last, joined.id_sum.wrapping_add(id_sum));
                ranges.swap_remove(above);
                self.state.edit_member(client.member).ranges -= 1;
                self.charge(self.authority.charged_key, -1);
            }
            (None, None) => {
                let has_room = require_room(ranges).is_ok();
                let member = self.state.member_row(client.member);
                let is_at_limit =
                    member.ranges >= member.limits.ranges_max || self.is_key_at_limit(batch, at);
                if !has_room || is_at_limit && !self.joins_a_range(batch, at) {
                    return Err(Effect::OverBound);
                }
                self.state.edit_member(client.member).ranges += 1;
                self.charge(self.authority.charged_key, 1);
                self.state.ranges.push(RangeRow {
                    client,
                    first: seq,
                    last: seq,
                    id_sum: 0,
                    checksum: 0,
                });
                if client.has_file_names() && self.version >= RulesVersion::V5 {
                    self.forget_old_files(client, Seq(seq));
                }
            }
        }
        Ok(())
    }

    /// Files that are sent at once can have the same count, so each new one frees up to two old ones.
    #[cold]
    fn forget_old_files(&mut self, client: ClientId, newest: Seq) {
        for _ in 0..2 {
            let ranges = &mut self.state.ranges;
            let mut files = ranges.slots().by_first.range((client, 1 << FILE_HASH_BITS)..);
            let is_old = |it: &RangeRow| it.client == client && Seq(it.last).is_old_file(newest);
            let oldest = files.next().map(|(_, slot)| *slot);
            let Some(slot) = oldest.filter(|it| is_old(&ranges[*it])) else { return };
            ranges.swap_remove(slot);
            self.state.edit_member(client.member).ranges -= 1;
        }
    }
}
