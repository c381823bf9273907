//! What the archiver asks of the cluster. The client chooses the replica, and moves on if that fails.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{Client, Error, Profile};
use kestrel_ledger::Ledger;
use kestrel_store::{
    history::StoredBlock,
    snapshot::{Anchor, Summary},
};
use kestrel_types::{
    Certificate, ClusterKeys, Epoch, FinalBlock, Finality, Header, Height, ReplicaId, RulesSet,
    Verifier, codec,
};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::{Alarm, AlarmKind, RUNTIME, Unsuitable, storage::assemble};

/// Reads the profile and the key, and makes a client. It is called again after each failure, so that
/// new files take effect without a restart.
pub type Connect = dyn Fn() -> Result<(Client, Profile)> + Send + Sync;

/// Consecutive blocks whose headers are proven, and of which the last has a certificate.
pub(super) struct Run {
    pub(super) stored: Vec<StoredBlock>,
    /// The same blocks, up to any that this build cannot reconcile with its header.
    pub(super) decoded: Vec<FinalBlock>,
}

impl Run {
    pub(super) fn decode(stored: Vec<StoredBlock>) -> Self {
        let decoded: Vec<_> = stored.par_iter().map(|it| it.check(it.header.hash())).collect();
        Self { stored, decoded: decoded.into_iter().map_while(|it| it).collect() }
    }
}

pub(super) struct Source<'a> {
    connect: &'a Connect,
    client: Mutex<Client>,
    /// Those of the first epoch. The client knows the later ones.
    pub(super) keys: ClusterKeys,
}

impl<'a> Source<'a> {
    pub(super) fn connect(connect: &'a Connect) -> Result<Self> {
        let (client, profile) = RUNTIME.block_on(async { connect() })?;
        let mut keys = profile.keys();
        keys.truncate(0);
        Ok(Self { connect, client: Mutex::new(client), keys })
    }

    pub(super) fn reconnect(&self) -> Result<()> {
        let fresh = Self::connect(self.connect)?;
        ensure!(fresh.keys == self.keys, "the profile has changed");
        *self.client.lock() = fresh.client.into_inner();
        Ok(())
    }

    pub(super) fn client(&self) -> Client {
        self.client.lock().clone()
    }

    /// Keys that reach the epoch of this certificate.
    pub(super) fn keys_for(&self, certificate: Option<&Certificate>) -> Result<Arc<ClusterKeys>> {
        let epoch = certificate.map_or(Epoch::FIRST, |it| it.claim.epoch);
        Ok(RUNTIME.block_on(self.client().keys_through(epoch))?)
    }

    fn verify(&self, finality: &Finality) -> Result<()> {
        Ok(finality.verify(&*self.keys_for(Some(&finality.certificate))?)?)
    }

    /// A header at or above every block that was final before this call.
    pub(super) fn head(&self) -> Result<Finality> {
        let (_, finality) = RUNTIME.block_on(self.client().header(None))?;
        let finality = finality.context("the cluster has certified no block yet")?;
        self.verify(&finality).context("the cluster's newest header is not certified")?;
        Ok(finality)
    }

    /// Makes every later disk and backup show that an archive exists, which may hold more than they do.
    pub(super) fn mark_ledger(&self) -> Result<()> {
        match RUNTIME.block_on(self.client().mark_archived()) {
            // A retirement cannot be undone, and an archive without a mark is better than none.
            Err(Error::Retired) => tracing::warn!(
                "the operator has retired this key's clients, so `recover` and `restore` will not ask for this archive"
            ),
            marked => marked
                .context("cannot mark the ledger as archived, which takes an archiver's key")?,
        }
        Ok(())
    }

    /// Fails unless the cluster is still in this timeline, and has got as far as the archive's `tip`.
    pub(super) fn require_reached(&self, tip: Option<Header>, known: &Header) -> Result<()> {
        let head = self.head()?;
        ensure!(head.header.term.timeline() == known.term.timeline(), "the cluster was recovered");
        match tip {
            Some(tip) if head.header.height <= tip.height && head.header != tip => {
                Err(fork(&tip, head).into())
            }
            _ => Ok(()),
        }
    }

    /// The height of the first block that the cluster keeps.
    pub(super) fn first_height(&self) -> Result<Height> {
        let page = RUNTIME.block_on(self.client().export_history_after(Height(0)))?;
        let first = page.first().context("the cluster holds no block yet")?;
        // A replica may still hold blocks below the floor, but may delete them at any moment.
        Ok(decode::<StoredBlock>(first)?.header.height.max(self.floor()?))
    }

    /// The floor, as far as the replica that answers knows.
    pub(super) fn floor(&self) -> Result<Height> {
        Ok(RUNTIME.block_on(self.client().retention())?.floor)
    }

    /// Whether the cluster has this very header. Unlike [`Self::head`], asking adds no block.
    pub(super) fn holds(&self, header: &Header) -> Result<bool> {
        Ok(RUNTIME.block_on(self.client().header(Some(header.height)))?.0 == *header)
    }

    /// The summary of the newest snapshot that is not above `height`, or else that of the genesis.
    pub(super) fn summary(&self, height: Height) -> Result<Summary> {
        decode(&RUNTIME.block_on(self.client().export_snapshot(height, None))?)
    }

    /// The height of a header whose seal covers this one. The cluster makes such a seal if it has none.
    pub(super) fn seal(&self, height: Height) -> Result<Height> {
        Ok(RUNTIME.block_on(self.client().seal(height))?)
    }

    /// Fetches a snapshot, and checks its sums.
    pub(super) fn snapshot(&self, summary: Summary) -> Result<(Ledger, Anchor)> {
        let (client, height) = (self.client(), summary.anchor.header().height);
        summary.anchor.finality().map(|it| self.verify(it)).transpose()?;
        let chunk = |index| RUNTIME.block_on(client.export_snapshot(height, Some(index)));
        let chunks = (0..summary.chunks).map(|index| Ok(vec![chunk(index)?.into()]));
        Ok((assemble(&summary, chunks)?, summary.anchor))
    }

    /// Some of the blocks that follow `after`, up to a certificate. There are none if the ledger is idle.
    pub(super) fn fetch(&self, after: Height) -> Result<Vec<StoredBlock>> {
        let (client, mut blocks) = (self.client(), Vec::<StoredBlock>::new());
        loop {
            let page = page(&client, Height(after.0 + blocks.len() as u64))?;
            let is_last = page.is_empty();
            blocks.extend(page);
            let proven = blocks.iter().rposition(|it| it.certificate.is_some());
            if proven.is_some() || is_last {
                blocks.truncate(proven.map_or(0, |last| last + 1));
                return Ok(blocks);
            }
        }
    }

    /// Checks what [`Self::fetch`] returned. One replica's copy may be bad, so a block counts as
    /// irreconcilable only once a majority have sent it and none of their copies fits.
    pub(super) fn check(&self, stored: Vec<StoredBlock>) -> Result<Run> {
        let (after, count) = (stored[0].header.height.previous(), stored.len());
        let certificate = stored[count - 1].certificate.clone();
        let copy_at = |id| {
            let client = RUNTIME.block_on(async { self.client().pinned(id) });
            let mut blocks = Vec::new();
            while blocks.len() < count {
                let page = page(&client, Height(after.0 + blocks.len() as u64))?;
                ensure!(!page.is_empty(), "replica {id} is behind");
                blocks.extend(page);
            }
            blocks.truncate(count);
            let last = &mut blocks[count - 1].certificate;
            *last = last.take().or(certificate.clone());
            Ok(blocks)
        };
        best_copy(stored, copy_at, &*self.keys_for(certificate.as_ref())?)
    }
}

fn best_copy(
    first: Vec<StoredBlock>,
    copy_at: impl Fn(ReplicaId) -> Result<Vec<StoredBlock>>,
    keys: &ClusterKeys,
) -> Result<Run> {
    let (height, is_whole) =
        (first[0].header.height, |run: &Run| run.decoded.len() == run.stored.len());
    first.iter().try_for_each(|it| it.header.require_rules(RulesSet::KNOWN))?;
    if let Some(run) = prove(first, keys).ok().filter(is_whole) {
        return Ok(run);
    }
    tracing::warn!(%height, "a replica sent blocks that fail their checks, so the others are asked");
    let mut flawed = Vec::new();
    for id in keys.voters().iter() {
        match copy_at(id).and_then(|blocks| prove(blocks, keys)) {
            Ok(run) if is_whole(&run) => return Ok(run),
            Ok(run) => flawed.push(run),
            Err(error) => tracing::warn!(replica = %id, "{error:#}"),
        }
    }
    let has_majority = flawed.len() >= keys.voters().quorum();
    match flawed.into_iter().max_by_key(|run| run.decoded.len()) {
        Some(run) if has_majority => Ok(run),
        _ => bail!("no replica has sent a sound copy of the blocks from {height} on"),
    }
}

/// Checks the chain of headers and every certificate, and decodes the blocks that fit their headers.
fn prove(stored: Vec<StoredBlock>, keys: &ClusterKeys) -> Result<Run> {
    let check = |(at, block): (usize, &StoredBlock)| {
        let (height, hash) = (block.header.height, block.header.hash());
        let is_parent = stored.get(at + 1).is_none_or(|next| next.header.parent == hash);
        ensure!(is_parent, "the chain of headers breaks at height {height}");
        if let Some(certificate) = &block.certificate {
            ensure!(
                certificate.claim.certifies(&block.header),
                "block {height} has another block's certificate"
            );
            certificate.verify(keys).with_context(|| format!("block {height}"))?;
        }
        Ok(())
    };
    stored.par_iter().enumerate().try_for_each(check)?;
    Ok(Run::decode(stored))
}

/// The next page of blocks after a height.
fn page(client: &Client, after: Height) -> Result<Vec<StoredBlock>> {
    let page = match RUNTIME.block_on(client.export_history_after(after)) {
        Err(Error::TooOld) => return Err(given_up(after).into()),
        page => page?,
    };
    let blocks: Vec<StoredBlock> = page.iter().map(|bytes| decode(bytes)).collect::<Result<_>>()?;
    ensure!(blocks.first().is_none_or(|it| it.header.height <= after.next()), given_up(after));
    let is_in_order = blocks.iter().zip(after.next().0..).all(|(it, at)| it.header.height.0 == at);
    ensure!(is_in_order, "a replica sent other blocks than those after {after}");
    Ok(blocks)
}

fn given_up(after: Height) -> Unsuitable {
    Unsuitable(format!(
        "the archive needs block {}, which the replicas no longer keep. Keep this archive, and start \
         a new one elsewhere",
        after.next()
    ))
}

fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).context("the cluster runs a release that this one cannot read: upgrade it")
}

/// The alarm for a certified header that does not descend from the archive's `tip`.
pub(super) fn fork(tip: &Header, conflicting: Finality) -> Alarm {
    let summary = format!(
        "the cluster has forked: its certified block {} does not descend from block {}, which it \
         certified before and the archive holds",
        conflicting.header.height, tip.height
    );
    Alarm { conflicting: Some(conflicting), ..Alarm::new(AlarmKind::Fork, tip.height, summary) }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{
        Block, BlockId, Certificate, ClusterId, Executed, SigningKey, Term, Timestamp,
    };

    use super::*;
    use crate::verify::tests::genesis;

    /// V4: a copy that passes its checksum is still only one replica's word.
    #[test]
    fn a_bad_copy_of_a_block_is_no_wrong_result() {
        let signers = [1, 2, 3].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let (cluster, keys) = (ClusterId::default(), signers.iter().map(SigningKey::verifying_key));
        let keys = ClusterKeys::new(cluster, kestrel_types::Roster::founding(keys));
        let id = BlockId { term: Term(1), height: Height(1) };
        let block = |salt| Block { id, bytes: Block::pack(Timestamp(1), &[salt; 32], &[]) };
        let executed = genesis().execute(&[block(0)]).remove(0);
        let claim = kestrel_types::Claim::of(&executed.header);
        let copy = |salt, signatures| {
            let signers = (0..signatures).map(ReplicaId).zip(&signers);
            let signatures = signers.map(|(id, key)| (id, claim.sign(cluster, key))).collect();
            let executed = Executed { block: block(salt), ..(*executed).clone() }.into();
            vec![StoredBlock::new(&FinalBlock {
                executed,
                certificate: Some(Certificate { claim, signatures }),
            })]
        };
        let (sound, altered, unsigned) = (copy(0, 2), copy(1, 2), copy(0, 1));
        let decoded = |copies: &[&Vec<StoredBlock>]| {
            let copy_at =
                |id: ReplicaId| copies.get(id.index()).copied().cloned().context("it is down");
            best_copy(copies[0].clone(), copy_at, &keys).ok().map(|run| run.decoded.len())
        };
        assert_eq!(decoded(&[&altered, &altered, &sound]), Some(1));
        assert_eq!(decoded(&[&unsigned, &sound]), Some(1));
        assert_eq!(decoded(&[&altered]), None, "a minority's word is not enough for an alarm");
        assert_eq!(decoded(&[&unsigned; 3]), None, "what is not certified is never stored");
        assert_eq!(decoded(&[&altered, &altered]), Some(0));
    }
}
