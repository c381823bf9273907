//! Judges a logbook of release 0.1.0, whose payments have no ids, before it is converted.
//!
//! Such a file wrote its names in groups. Before it paid those of the nth, it recorded that group's last
//! link in the ledger, as a *binding* under the number [`BINDINGS`] + n, and put a star on that line. After a
//! recovery it used an even number above [`MARKS`], a *mark*, and kept the sum of its marks in its heading. A
//! star counts only while the ledger's marks have that sum. An odd number there *pledges* one group.
//!
//! The conversion adds a line with the numbers that are used by then. Those names go on without ids.
//! A payment that was still on its way gets another such line once the ledger has recorded it.
//!
//! Releases 0.2.0 and 0.3.0 used up the next binding's number with a *fence*. That has an id, so the checksum shows it.

use kestrel_api::pb::SeqRange;
use kestrel_types::{Seq, TimelineId};

use crate::{Client, Error, Freshness, sender::remark};

pub(super) const MARKS: u64 = 1 << 51;
const BINDINGS: u64 = 1 << 52;
/// Each recovery may have left one binding above another copy's, so several are compared.
const BINDINGS_CHECKED: usize = 8;
const FENCE: &str = "logbook converted";

/// The last number of a range of bindings, without the fence.
fn last_binding(range: &SeqRange) -> u64 {
    range.last - u64::from(range.id_sum() != 0)
}

fn count_bindings(used: &[SeqRange]) -> usize {
    let bindings = used.iter().find(|it| (it.first..=it.last).contains(&(BINDINGS + 1)));
    bindings.map_or(0, |range| (last_binding(range) - BINDINGS) as usize)
}

/// The last line of a group.
#[derive(Clone)]
pub(super) struct Group {
    pub(super) seq: Seq,
    pub(super) link: String,
    pub(super) has_star: bool,
}

#[derive(Clone)]
pub(super) struct Version4 {
    pub(super) id: String,
    /// The sums of the marks without the last one, and with it.
    mark_sums: [u64; 2],
    pub(super) groups: Vec<Group>,
}

impl Version4 {
    /// Reads a heading from its id on, if that is sound.
    pub(super) fn read(heading: &[u8]) -> Option<Self> {
        let heading = str::from_utf8(heading).ok()?;
        let [id, _home, earlier, marks, check] = Vec::from_iter(heading.split(' '))[..] else {
            return None;
        };
        let hash = blake3::hash(heading.strip_suffix(check)?.as_bytes()).to_hex();
        let mark_sums =
            [u64::from_str_radix(earlier, 16).ok()?, u64::from_str_radix(marks, 16).ok()?];
        (hash[..8] == *check).then(|| Self { id: id.into(), mark_sums, groups: Vec::new() })
    }

    /// The used ranges without the claim, which is number 0, the marks, this file's bindings and the fence.
    pub(super) fn names_in(&self, used: &[SeqRange]) -> Vec<SeqRange> {
        let others = used.iter().filter(|it| {
            it.first < MARKS || last_binding(it) > BINDINGS + self.groups.len() as u64
        });
        others
            .filter(|it| it.last > 0)
            .map(|it| SeqRange { first: it.first.max(1), ..*it })
            .collect()
    }

    /// Whether this file, and no copy with other names, has made the payments under `used`.
    pub(super) async fn has_won(
        &self,
        client: &Client,
        number: u64,
        used: &[SeqRange],
    ) -> Result<bool, Error> {
        let bound = count_bindings(used);
        let Some(last_paid) = self.names_in(used).iter().map(|it| it.last).max() else {
            return Ok(self.compare_bindings(client, number, bound).await? != Some(false));
        };
        let paid = 1 + self.groups.partition_point(|group| group.seq.0 < last_paid);
        if paid.max(bound) > self.groups.len() {
            return Ok(false);
        }
        let extras = used.iter().map(|it| it.first).filter(|it| (MARKS..BINDINGS).contains(it));
        let (marks, pledges): (Vec<u64>, Vec<u64>) = extras.partition(|it| it % 2 == 0);
        let is_own = |pledge: &u64| {
            let digits = format!("{:012x}", (pledge - MARKS) / 2);
            self.groups.iter().any(|group| group.link.starts_with(&digits))
        };
        if !pledges.iter().all(is_own) {
            return Ok(false);
        }
        if let Some(agrees) = self.compare_bindings(client, number, bound).await?
            && (!agrees || paid <= bound)
        {
            return Ok(agrees);
        }
        Ok(self.groups[paid.max(bound) - 1..].iter().any(|group| group.has_star)
            && self.mark_sums.contains(&marks.iter().sum()))
    }

    /// Whether a payment with no id under `seq` must be this file's. After a recovery, a binding no
    /// longer shows that.
    pub(super) async fn has_bound(
        &self,
        client: &Client,
        number: u64,
        seq: Seq,
    ) -> Result<bool, Error> {
        let nth = 1 + self.groups.partition_point(|group| group.seq < seq);
        Ok(self.compare_binding(client, number, nth).await? == Some(true)
            && client.used(number, true).await?.timeline() == TimelineId::FIRST.0)
    }

    /// Whether the ledger's bindings up to the `last` are this file's. `None` if it shows none.
    pub(super) async fn compare_bindings(
        &self,
        client: &Client,
        number: u64,
        last: usize,
    ) -> Result<Option<bool>, Error> {
        let mut agrees = None;
        for nth in (1..=last).rev().take(BINDINGS_CHECKED) {
            agrees = self.compare_binding(client, number, nth).await?.or(agrees);
            if agrees == Some(false) {
                break;
            }
        }
        Ok(agrees)
    }

    async fn compare_binding(
        &self,
        client: &Client,
        number: u64,
        nth: usize,
    ) -> Result<Option<bool>, Error> {
        let own =
            self.groups.get(nth - 1).map(|it| remark(format!("logbook names {:.32}", it.link)));
        match client.status(number, Seq(BINDINGS + nth as u64), Freshness::Linearizable).await {
            Err(Error::Retired | Error::TooOld) => Ok(None),
            Ok(Some(found)) if *found.operation.inner() == remark(FENCE.into()) => Ok(None),
            found => Ok(found?.map(|found| Some(found.operation) == own)),
        }
    }
}
