//! The end of the best log, for which no remaining disk knows a certificate.
//!
//! The lost disks may have certified these blocks, and members may have been told so. Or a leader that
//! was cut off ordered them, while the others revoked a key that they use. The remaining disks look the
//! same in both cases. So the operator names the revoked keys, and chooses to keep or cut their requests.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use kestrel_types::{
    Batch, Block, BlockId, Credential, Digest, Height, Identity, Incarnation, KeyId, MemberId,
    RecoveryOrder, Request, Term, quorum,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    Args, CALL_TIMEOUT, POLL_INTERVAL, Replicas, kept_for_sure, plan::Disk,
    stored_keys::KeyStanding,
};
use crate::{
    archive::marks::Marks,
    layout::Layout,
    member::{describe_request, session::read_key},
    revocations::{ExactKey, added_by, parse_ids},
};

/// The text lists this many requests in a row. The JSON has them all.
const REQUESTS_SHOWN_MAX: usize = 50;

/// A key that `--revoked` names.
#[derive(Clone)]
pub(super) struct NamedKey {
    /// As it was given.
    pub(super) text: String,
    id: Identity,
    /// Known if it was given as a file. Another key may have got its id since.
    exact: Option<ExactKey>,
}

/// Reads `MEMBER:KEY`, or else the key in the file of that name.
pub(super) fn parse_key(text: &str) -> Result<NamedKey> {
    if let Some(id) = parse_ids(text) {
        return Ok(NamedKey { text: text.into(), id, exact: None });
    }
    let key = read_key(Path::new(text));
    let key = key.context("give the ids of a member and its key, such as 7:2, or a key's file")?;
    Ok(NamedKey { text: text.into(), id: key.identity, exact: Some((&key).into()) })
}

/// The keys that are named only by their ids, and the others.
fn split(keys: &[NamedKey]) -> (Vec<Identity>, Vec<ExactKey>) {
    let by_id = keys.iter().filter(|it| it.exact.is_none()).map(|it| it.id);
    (by_id.collect(), keys.iter().filter_map(|it| it.exact).collect())
}

#[derive(Default)]
pub(super) struct Uncertified {
    /// In the order of the log.
    batches: Vec<Ordered>,
    /// The keys that a cut leaves out, each in the blocks above its height.
    pub(super) revoked: Vec<(Identity, Height)>,
    /// The keys that `--revoked` names, as far as the best disk identifies them, and the listed ones that are in force.
    pub(super) to_list: Vec<ExactKey>,
    /// The archivers' marks in the best log's blocks that are not final, certified or not.
    pub(super) marks: Marks,
}

struct Ordered {
    /// The block before the one that holds the batch.
    parent: BlockId,
    batch: Batch,
    is_revoked: bool,
}

impl Ordered {
    fn falls_under(&self, (key, above): (Identity, Height)) -> bool {
        self.parent.height >= above && self.batch.relies_on(&[key])
    }
}

impl Replicas {
    /// Reads them from the best log. There are none to decide on unless a majority of the disks are lost,
    /// since the ledger then still has every revocation.
    ///
    /// A key that `--revoked` names counts in all of them. One that is only listed does not count in the
    /// blocks that the lists show to have been final before a revocation.
    pub(super) async fn uncertified(
        &self,
        disks: &[Disk],
        best: &Disk,
        args: &Args,
    ) -> Result<Uncertified> {
        if disks.iter().filter(|disk| disk.is_lost).count() < quorum(disks.len()) {
            return Ok(Uncertified::default());
        }
        let (mut batches, certified) = (Vec::new(), certified_height(disks, best));
        let listed = self.revocations_with_observers(&Layout(args.dir.clone()), disks).await?;
        let mut known_final = known_final(&listed.final_blocks, best);
        let (mut tail, mut added, mut rules) = (Vec::new(), Vec::new(), best.rules);
        let mut parent = BlockId { term: best.final_term, height: best.final_height };
        let mut marks = Marks::default();
        while parent < best.log_end {
            let blocks = self.blocks_after(best, parent).await?;
            for block in blocks.iter().take_while(|block| block.id <= best.log_end) {
                // An interrupted cut has put an empty block before its copies, and so has moved them up.
                let is_inserted =
                    block.bytes.is_empty() && block.id.term == block.id.term.timeline();
                if is_inserted && best.cut_after().is_some() && block.id.height <= known_final {
                    known_final = known_final.next();
                }
                let body = block.open(rules);
                rules = body.rules_after_max(rules);
                marks.add_from(&body.batches, self.profile.cluster);
                added.extend(body.requests().filter_map(|(_, it)| added_by(&it.operation)));
                if block.id.height > certified {
                    let ordered = |batch| Ordered { parent, batch, is_revoked: false };
                    batches.extend(body.batches.into_iter().map(ordered));
                }
                parent = block.id;
            }
            tail.extend(blocks);
        }
        let (by_id, mut named) = split(&args.revoked);
        let mut revoked = Vec::from_iter(by_id.iter().map(|id| (*id, Height(0))));
        let (exact, mut in_force) = ([named.clone(), listed.keys].concat(), Vec::new());
        for (key, standing) in self.standings(best.replica, &exact).await? {
            let is_added =
                added.iter().any(|(id, it)| *id == key.id && it.fingerprint() == key.fingerprint);
            let may_serve =
                standing == KeyStanding::InForce || standing == KeyStanding::Absent && is_added;
            in_force.extend((may_serve && !named.contains(&key)).then_some(key));
            let is_void = standing == KeyStanding::Void
                || standing != KeyStanding::InForce && gives_id_to_another(&batches, key);
            let entry = (key.id, if named.contains(&key) { Height(0) } else { known_final });
            if !is_void
                && revoked.iter().all(|(id, _)| *id != key.id)
                && batches.iter().any(|it| it.falls_under(entry))
            {
                revoked.push(entry);
            }
        }
        for it in &mut batches {
            it.is_revoked = revoked.iter().any(|entry| it.falls_under(*entry));
        }
        if args.cut && batches.iter().any(|it| it.is_revoked) {
            self.ensure_no_rivals(disks, best, &tail).await?;
        }
        named.extend(self.identify(&by_id, best, &added).await?);
        Ok(Uncertified { batches, revoked, to_list: [named, in_force].concat(), marks })
    }

    /// Fails if `--revoked` names a key in force that no earlier run has listed. It is too late to list that one, since
    /// a new key may have got a lost one's id.
    pub(super) async fn ensure_named_are_listed(&self, disks: &[Disk], args: &Args) -> Result<()> {
        let (by_id, mut named) = split(&args.revoked);
        let listed = self.listed_revocations(&Layout(args.dir.clone())).await?.keys;
        let best = disks.iter().max_by_key(|it| (it.timeline.first_term, it.final_height));
        let best = best.expect("there are voters");
        named.extend(self.identify(&by_id, best, &[]).await?);
        named.retain(|key| !listed.contains(key));
        for (key, standing) in self.standings(best.replica, &named).await? {
            let Identity { member, key } = key.id;
            ensure!(
                standing != KeyStanding::InForce,
                "there is nothing to recover, so --revoked does nothing, and key {member}:{key} is in force. If that \
                 is the key that you mean, run `kestrel member keys revoke {member} {key}`. Then run this command \
                 again without naming it"
            );
        }
        Ok(())
    }

    /// The keys that have these ids in a disk's final state, or else are `added` by the rest of its log.
    async fn identify(
        &self,
        ids: &[Identity],
        disk: &Disk,
        added: &[(Identity, Credential)],
    ) -> Result<Vec<ExactKey>> {
        let stored = ids.iter().zip(self.stored_keys(disk.replica, ids).await?);
        let mut keys = Vec::from_iter(stored.filter_map(|(&id, it)| {
            Some(ExactKey { id, fingerprint: Digest(it.fingerprint[..].try_into().ok()?) })
        }));
        let absent = Vec::from_iter(ids.iter().filter(|id| keys.iter().all(|it| it.id != **id)));
        let added = added.iter().filter(|(id, _)| absent.contains(&id));
        keys.extend(added.map(|&(id, it)| ExactKey { id, fingerprint: it.fingerprint() }));
        Ok(keys)
    }

    /// The first of a disk's blocks above this height that are not final, and the life that gave them.
    pub(super) async fn read_blocks(
        &self,
        disk: &Disk,
        after: Height,
    ) -> Result<(Incarnation, Vec<Block>)> {
        let question = RecoveryOrder { read_after: Some(after), ..Default::default() };
        let response = self.send(disk.replica, self.request(disk.replica, &question)).await?;
        let blocks = response.blocks.into_iter().map(|block| Block {
            id: BlockId { term: Term(block.term), height: Height(block.height) },
            bytes: block.bytes.into(),
        });
        Ok((Incarnation(response.incarnation), blocks.collect()))
    }

    async fn blocks_after(&self, disk: &Disk, parent: BlockId) -> Result<Vec<Block>> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        let (incarnation, blocks) = loop {
            let (incarnation, blocks) = self.read_blocks(disk, parent.height).await?;
            // A replica gives none until it has noticed that no majority is trusted.
            if !blocks.is_empty() || Instant::now() >= deadline {
                break (incarnation, blocks);
            }
            sleep(POLL_INTERVAL).await;
        };
        ensure!(
            incarnation == disk.incarnation
                && !blocks.is_empty()
                && Block::form_chain(parent, &blocks, disk.log_end.term),
            "the log of replica {} has changed while it was read, so run this command again",
            disk.replica
        );
        Ok(blocks)
    }
}

/// The height up to which these final blocks show the best log to be final, as it was before any cut.
fn known_final(blocks: &[BlockId], best: &Disk) -> Height {
    let last = best.cut_after().unwrap_or(best.log_end).term;
    let of_this_log = blocks.iter().filter(|it| (last.timeline()..=last).contains(&it.term));
    of_this_log.map(|it| it.height).max().unwrap_or_default()
}

/// Whether these batches add a key with the id of this one, and never this one.
fn gives_id_to_another(batches: &[Ordered], key: ExactKey) -> bool {
    let requests = batches.iter().flat_map(|it| &it.batch.requests);
    let added = requests.filter_map(|it| added_by(&it.operation));
    let mut added = added.filter(|(id, _)| *id == key.id).peekable();
    added.peek().is_some() && added.all(|(_, it)| it.fingerprint() != key.fingerprint)
}

/// The height up to which the best log is known to be certified. A certified block is in every log that
/// ends in its term or a later one, and is long enough. A certificate of a later term proves nothing.
fn certified_height(disks: &[Disk], best: &Disk) -> Height {
    let certified = disks.iter().map(|disk| disk.certified);
    let of_this_log = certified.filter(|block| block.term <= best.log_end.term);
    of_this_log.map(|block| block.height).fold(kept_for_sure(disks), Ord::max)
}

impl Uncertified {
    /// The last block that a cut would keep, or `None` if no revoked key has a request here.
    pub(super) fn cut_after(&self) -> Option<BlockId> {
        self.batches.iter().find(|it| it.is_revoked).map(|it| it.parent)
    }

    /// How many requests of other keys follow this block.
    pub(super) fn others_after(&self, kept: BlockId) -> usize {
        let others = self.batches.iter().filter(|it| it.parent >= kept && !it.is_revoked);
        others.map(|it| it.batch.requests.len()).sum()
    }

    /// The requests of the revoked keys, or else all the others.
    fn requests(&self, of_revoked: bool) -> impl Iterator<Item = (Height, &Batch, &Request)> {
        self.batches.iter().filter(move |it| it.is_revoked == of_revoked).flat_map(
            |Ordered { parent, batch, .. }| {
                batch.requests.iter().map(move |request| (parent.height.next(), batch, request))
            },
        )
    }

    fn lines(&self, of_revoked: bool) -> String {
        let line = |(height, batch, request): (Height, &Batch, &Request)| {
            let (Batch { client, key, .. }, (_, operation)) = (batch, describe_request(request));
            format!(
                "\n  height {height}, key {}:{key}, client {}, number {}: {operation}",
                client.member, client.number, request.seq
            )
        };
        let mut requests = self.requests(of_revoked);
        let mut lines = String::from_iter(requests.by_ref().take(REQUESTS_SHOWN_MAX).map(line));
        if let more @ 1.. = requests.count() {
            lines += &format!("\n  and {more} more, which --json lists");
        }
        lines
    }

    fn requests_by_key(&self) -> BTreeMap<(MemberId, KeyId), usize> {
        let mut counts = BTreeMap::new();
        for Ordered { batch, .. } in &self.batches {
            for Identity { member, key } in batch.keys() {
                *counts.entry((member, key)).or_default() += batch.requests.len();
            }
        }
        counts
    }

    /// A paragraph that lists the requests which the recovery executes, whatever is chosen for the revoked keys.
    pub(super) fn executed(&self) -> String {
        match self.lines(false) {
            lines if lines.is_empty() => lines,
            lines => format!(
                "The recovery executes these uncertified requests. The lost disks may have refused a repeat of \
                 one, so show each member its own:\n{lines}\n\n"
            ),
        }
    }

    /// Paragraphs for the operator, each followed by a blank line.
    pub(super) fn text(&self, best: &Disk, has_named_keys: bool) -> String {
        let line = |((member, key), count)| format!("\n  key {member}:{key}  {count}");
        let counts = String::from_iter(self.requests_by_key().into_iter().map(line));
        let mut text = String::new();
        if !counts.is_empty() {
            text += &format!(
                "The best log ends in requests that no disk knows to be certified. Their keys, as \
                 MEMBER:KEY, and how many each has sent or approved:\n{counts}\n\n"
            );
        }
        text += &self.executed();
        match self.cut_after() {
            Some(kept) => text += &self.choice(best, kept),
            None if has_named_keys => {
                text +=
                    "The revoked keys have no uncertified request, so there is nothing to cut.\n\n";
            }
            None if counts.is_empty() => {}
            None => {
                text += "They would be executed, even if the lost disks had revoked their key. If \
                         you have revoked one of these keys, run this again with --revoked \
                         MEMBER:KEY before you go on.\n\n";
            }
        }
        text
    }

    fn choice(&self, best: &Disk, kept: BlockId) -> String {
        let (lines, others) = (self.lines(true), self.others_after(kept));
        let cut = if best.rules.can_cut_by_key() {
            format!(
                "leaves them out, and keeps the {others} requests of other keys beside and after them. Those \
                 that were refused stay refused. One that needed what is left out, such as its money, is refused now."
            )
        } else if others == 0 {
            format!(
                "gives up every block above height {}. No other key has a request there.",
                kept.height
            )
        } else {
            format!(
                "is refused: under rules 2 it would also give up {others} requests of other keys, which may have \
                 been acknowledged. After --keep the cluster is still closed to members, so you can freeze the \
                 accounts that were paid before `kestrel open`."
            )
        };
        format!(
            "These were sent or approved with a revoked key:\n{lines}\n\n--keep executes them. --cut {cut} \
             Name any other key that you have revoked with --revoked.\n\n"
        )
    }

    pub(super) fn json(&self) -> Value {
        let key = |((member, key), requests)| json!({ "member": member, "key": key, "requests": requests });
        let request = |(height, batch, request): (Height, &Batch, &Request)| {
            json!({
                "height": height,
                "member": batch.client.member,
                "key": batch.key,
                "client": batch.client.number.to_string(),
                "request": describe_request(request).0,
            })
        };
        json!({
            "keys": Vec::from_iter(self.requests_by_key().into_iter().map(key)),
            "revoked": Vec::from_iter(self.requests(true).map(request)),
            "executed": Vec::from_iter(self.requests(false).map(request)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_certificate_that_covers_the_best_log_protects_its_blocks_from_a_cut() {
        let block = |term, height| BlockId { term: Term(term), height: Height(height) };
        let best = Disk { log_end: block(3, 20), final_height: Height(10), ..Disk::default() };
        for (certified, final_height, expected) in [
            (block(2, 8), 8, 10),
            (block(2, 12), 8, 12),
            (block(3, 15), 14, 15),
            (block(3, 25), 8, 25),
            (block(4, 15), 11, 11),
        ] {
            let other = Disk { certified, final_height: Height(final_height), ..Disk::default() };
            assert_eq!(certified_height(&[best.clone(), other], &best), Height(expected));
        }
    }
}
