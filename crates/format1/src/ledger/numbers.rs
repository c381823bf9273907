//! Each client's used sequence numbers, and the clients that are retired.

use kestrel_types::{ClientId, MemberId, Refusal, Request};

use super::{
    OldLedger, Verdict, require,
    rows::{Range, Retirement, Row},
};

impl OldLedger {
    fn range_with(&self, client: ClientId, seq: u64) -> Option<Range> {
        let nearest = self.ranges.range((client, 0)..=(client, seq)).next_back();
        nearest.copied().filter(|range| seq <= range.last)
    }

    pub(super) fn is_used(&self, client: ClientId, seq: u64) -> bool {
        self.range_with(client, seq).is_some()
    }

    /// Uses up the unused number of the first of `requests`, which are the rest of a batch. Returns
    /// `false` if that would take its member over the bound on ranges.
    pub(super) fn use_number(&mut self, client: ClientId, requests: &[Request]) -> bool {
        let seq = requests[0].seq.0;
        let neighbours = [seq.checked_sub(1), seq.checked_add(1)];
        match neighbours.map(|number| self.range_with(client, number?)) {
            [Some(below), None] => self.ranges.edit(below.key()).last = seq,
            [None, Some(above)] => self.ranges.replace(above.key(), Range { first: seq, ..above }),
            [Some(below), Some(above)] => {
                self.ranges.edit(below.key()).last = above.last;
                self.ranges.remove(above.key());
                self.members.edit(client.member).ranges -= 1;
            }
            [None, None] => {
                let member = self.member(client.member).expect("the member has a key");
                if member.ranges >= member.limits.ranges_max && !self.joins(client, requests) {
                    return false;
                }
                self.members.edit(client.member).ranges += 1;
                self.ranges.insert(Range { client, first: seq, last: seq });
            }
        }
        true
    }

    /// Whether the numbers of these requests count up to a used one.
    fn joins(&self, client: ClientId, requests: &[Request]) -> bool {
        let numbered = requests.iter().zip(requests[0].seq.0..u64::MAX);
        let mut consecutive = numbered.take_while(|(request, seq)| request.seq.0 == *seq);
        consecutive.any(|(_, seq)| self.is_used(client, seq + 1))
    }

    /// The span of retired clients that covers this one.
    pub(super) fn retirement(&self, member: MemberId, number: u64) -> Option<Retirement> {
        let nearest = self.retirements.range((member, 0)..=(member, number)).next_back();
        nearest.copied().filter(|span| number <= span.last)
    }

    pub(super) fn retire(&mut self, member: MemberId, first: u64, last: u64) -> Verdict {
        self.member(member)?;
        require(first <= last, Refusal::InvalidClients)?;
        let span_of = |number| self.retirement(member, number);
        let joined = Retirement {
            member,
            first: span_of(first.saturating_sub(1)).map_or(first, |below| below.first),
            last: span_of(last.saturating_add(1)).map_or(last, |above| above.last),
        };
        require((joined.first, joined.last) != (0, u64::MAX), Refusal::InvalidClients)?;
        let is_new = span_of(first).is_none_or(|span| span.last < last);
        let client = |number| ClientId { member, number };
        let theirs = self.ranges.range((client(first), 0)..=(client(last), u64::MAX));
        let freed = Vec::from_iter(theirs.map(Row::key).take(self.params.sweep_rows_max as usize));
        require(is_new || !freed.is_empty(), Refusal::AlreadyRetired)?;

        if is_new {
            let covered = self.retirements.range((member, joined.first)..=(member, joined.last));
            for key in Vec::from_iter(covered.rev().map(Row::key)) {
                self.retirements.remove(key);
            }
            self.retirements.insert(joined);
        }
        self.members.edit(member).ranges -= freed.len() as u32;
        for key in freed {
            self.ranges.remove(key);
        }
        Ok(())
    }
}
