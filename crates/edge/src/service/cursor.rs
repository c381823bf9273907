//! Cursors that name their timeline.
//!
//! After `kestrel recover` or `kestrel restore`, new blocks take the heights of those that were given up.
//! A cursor from among those would skip the new ones below it in silence. So a cursor carries a tag of its
//! timeline in the upper bits of its index, which no block needs. The tag is zero until the first recovery
//! or restore. A client that saves a cursor as a height and an index thus keeps the tag without knowing of it.

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_store::history::Unavailable;
use kestrel_types::{
    BlockId, ClusterId, Header, Height, MemberKey, Place, RulesVersion, TIMELINE_TAG_BITS, Term,
};

use super::{History, Service};

const INDEX_BITS: u32 = kestrel_api::Cursor::POSITION_BITS;
// A reader that rounded an index to a JavaScript number would keep the tag, and skip entries.
const _: () = assert!(INDEX_BITS + TIMELINE_TAG_BITS <= f64::MANTISSA_DIGITS);
/// How far below the end of what was kept a block with an old certificate is sought.
const UNCERTIFIED_BLOCKS_MAX: usize = 256;

/// The place that a cursor names, in whichever timeline.
pub(super) fn place_of(cursor: pb::Cursor) -> Place {
    kestrel_api::Cursor::from(cursor).place()
}

impl Service {
    /// The cursor for a place in this cluster's timeline of that name.
    pub(super) fn cursor_at(&self, place: Place, timeline: Term) -> pb::Cursor {
        let tag = timeline.timeline_tag(self.gateway.cluster());
        pb::Cursor { height: place.height.0, index: tag << INDEX_BITS | u64::from(place.index) }
    }

    /// Fails unless all that lies before `cursor` in its own timeline lies before it in this one too.
    /// Returns the name of this one. The replica must have caught up.
    pub(super) async fn check_cursor(
        &self,
        key: &MemberKey,
        cursor: Option<pb::Cursor>,
    ) -> Result<Term, Problem> {
        let (status, cluster) = (self.gateway.current_status(), self.gateway.cluster());
        let own = status.timeline.first_term;
        let Some(cursor) = cursor.filter(|it| it.index >> INDEX_BITS != own.timeline_tag(cluster))
        else {
            return Ok(own);
        };
        let (tag, Place { height, index }) = (cursor.index >> INDEX_BITS, place_of(cursor));
        let last_read = if index == 0 { height.previous() } else { height };
        if last_read == Height(0) {
            return Ok(own);
        }
        let mut branches = status.timeline.branch_points.iter().copied();
        let branch = branches.find(|it| it.term.timeline_tag(cluster) == tag);
        if let Some(branch) = branch.filter(|branch| last_read <= branch.height) {
            let read = move |history: &History| is_in_branch(history, branch, cluster, last_read);
            if self.look_up(key, last_read, read).await? {
                return Ok(own);
            }
        } else if cluster.is_restored() {
            let files = self.gateway.snapshot_files().clone();
            let read = move |history: &History| {
                match is_in_backup(history, &files.genesis_header()?, tag, last_read) {
                    // The reader has missed nothing yet, and needs the index that the error gives.
                    Err(Unavailable::Expired { .. }) if height >= history.extent().oldest => {
                        Ok(false)
                    }
                    known => known,
                }
            };
            if self.look_up(key, Height(0), read).await? {
                return Ok(own);
            }
        }
        let kept = self.last_kept(key, tag, branch, last_read).await?;
        let index = own.timeline_tag(cluster) << INDEX_BITS;
        let advice = match kept.map(Height::next) {
            Some(next) => format!(
                "Take back what you booked from the block {next} on, and resume at the cursor {next}:{index}"
            ),
            None => format!(
                "Take back what you booked above the height that the operator announced, and resume at the block \
                 after that one. If your own cursor is lower, take back what you booked in its block, and resume at \
                 that block instead. Give the block's height with the index {index}"
            ),
        };
        let detail = format!(
            "the cursor is not from the present timeline, and a recovery or a restore may have replaced what lies \
             before it. {advice}"
        );
        Err(Problem::new(ProblemCode::Invalid, detail))
    }

    /// The last block up to `last_read` that the timeline with this tag is known to share with this one. It can lie
    /// below the height that the operator announced, since the kept log may end in blocks with no certificate.
    async fn last_kept(
        &self,
        key: &MemberKey,
        tag: u64,
        branch: Option<BlockId>,
        last_read: Height,
    ) -> Result<Option<Height>, Problem> {
        let (cluster, files) = (self.gateway.cluster(), self.gateway.snapshot_files().clone());
        if branch.is_none() && !cluster.is_restored() {
            return Ok(None);
        }
        let find = move |history: &History| {
            let genesis = branch.is_none().then(|| files.genesis_header()).transpose()?;
            let end = branch.map(|it| it.height).or(genesis.map(|it| it.height));
            let heights = (1..=end.unwrap_or_default().min(last_read).0).rev().map(Height);
            for height in heights.take(UNCERTIFIED_BLOCKS_MAX) {
                let is_kept = match (branch, &genesis) {
                    (Some(branch), _) => is_in_branch(history, branch, cluster, height),
                    (_, Some(genesis)) => is_in_backup(history, genesis, tag, height),
                    (None, None) => break,
                };
                match is_kept {
                    Ok(true) => return Ok(Some(height)),
                    Ok(false) => {}
                    Err(Unavailable::Expired { .. }) => break,
                    Err(error) => return Err(error),
                }
            }
            Ok(None)
        };
        self.look_up(key, branch.map_or(Height(0), |it| it.height), find).await
    }

    /// Fails unless the blocks below `height` are known to be those of the first timeline, and so of every other.
    pub(super) async fn check_first_timeline(
        &self,
        key: &MemberKey,
        height: u64,
    ) -> Result<(), Problem> {
        match self.check_cursor(key, Some(pb::Cursor { height: height.max(1), index: 0 })).await {
            Err(problem) if matches!(problem.code, ProblemCode::Invalid | ProblemCode::TooOld) => {
                let detail = format!(
                    "a recovery or a restore may have replaced the blocks below this page, so it needs a timeline. \
                     Give that of your earlier pages, or if you have read none, the present one, which is {}",
                    self.timeline().0
                );
                Err(Problem::new(ProblemCode::Recovered, detail))
            }
            checked => checked.map(drop),
        }
    }
}

/// Whether the timeline that was left at `branch` had the same block at `height` as this one.
///
/// The kept log may end in a deposed leader's blocks, in place of others that were final. Only a certificate from
/// before the recovery shows that the reader saw the same block. A restored block is older than all of this
/// cluster's timelines, whatever its term.
fn is_in_branch(
    history: &History,
    branch: BlockId,
    cluster: ClusterId,
    height: Height,
) -> Result<bool, Unavailable> {
    let finality = history.finality(height)?;
    let certified_in = finality.certificate.claim.block.term.timeline();
    Ok(certified_in <= branch.term.timeline() || finality.header.cluster != cluster)
}

/// Whether the timeline with this tag had the same block at `height` as the backup on which `genesis`
/// rests. A restore keeps no branch points, so that is known of just two timelines: the one in which the
/// backup ends, and the one that both made and certified the block.
fn is_in_backup(
    history: &History,
    genesis: &Header,
    tag: u64,
    height: Height,
) -> Result<bool, Unavailable> {
    let mut end = *genesis;
    while end.cluster == genesis.cluster && height < end.height {
        end = history.header(end.height.previous())?;
    }
    if end.cluster == genesis.cluster {
        return Ok(false);
    }
    // The restore of a backup of format 1 adds a migration block, which the old cluster never had.
    // Unlike that of `kestrel migrate`, it has its parent's term.
    if height == end.height && end.rules == RulesVersion::V2 {
        match history.header(height.previous()) {
            Ok(parent) if parent.rules == RulesVersion::V1 && parent.term == end.term => {
                return Ok(false);
            }
            Err(error) if height > history.extent().oldest.max(Height(1)) => return Err(error),
            _ => {}
        }
    }
    if tag == end.term.timeline_tag(end.cluster) {
        return Ok(true);
    }
    let finality = history.finality(height)?;
    let (made, certified) = (finality.header, finality.certificate.claim.block);
    Ok([made.term, certified.term].map(|term| term.timeline_tag(made.cluster)) == [tag; 2])
}
