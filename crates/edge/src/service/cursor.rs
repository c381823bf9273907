//! Cursors that name their timeline.
//!
//! After `kestrel recover` or `kestrel restore`, new blocks take the heights of those that were given up.
//! A cursor from among those would skip the new ones below it in silence. So a cursor carries a tag of its
//! timeline in the upper bits of its index, which no block needs. The tag is zero until the first recovery
//! or restore. A client that saves a cursor as a height and an index thus keeps the tag without knowing of it.

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_store::history::Unavailable;
use kestrel_types::{Header, Height, MemberKey, Place, RulesVersion, TIMELINE_TAG_BITS, Term};

use super::{History, Service};

const INDEX_BITS: u32 = kestrel_api::Cursor::POSITION_BITS;
// A reader that rounded an index to a JavaScript number would keep the tag, and skip entries.
const _: () = assert!(INDEX_BITS + TIMELINE_TAG_BITS <= f64::MANTISSA_DIGITS);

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
        let branch =
            status.timeline.branch_points.iter().find(|it| it.term.timeline_tag(cluster) == tag);
        if let Some(branch) = branch.filter(|branch| last_read <= branch.height) {
            // The kept log may end in a deposed leader's blocks, in place of others that were final.
            // Only a certificate from before the recovery shows that the reader saw the same block.
            // A restored block is older than all of this cluster's timelines, whatever its term.
            let read = move |history: &History| history.finality(last_read);
            let finality = self.look_up(key, last_read, read).await?;
            let certified_in = finality.certificate.claim.block.term.timeline();
            if certified_in <= branch.term.timeline() || finality.header.cluster != cluster {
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
        let detail = format!(
            "the cursor is not from the present timeline, and a recovery or a restore may have \
             replaced what lies before it. Read again from the height that the operator announced, \
             or from any later block of the present timeline, by giving that height with the index {}",
            own.timeline_tag(cluster) << INDEX_BITS
        );
        Err(Problem::new(ProblemCode::Invalid, detail))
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
