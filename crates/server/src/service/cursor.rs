//! Cursors that name their timeline.
//!
//! After `kestrel recover`, new blocks take the heights of those that were given up. A cursor from among
//! those would skip the new ones below it in silence. So a cursor carries a tag of its timeline in the
//! upper bits of its index, which no block needs. The first timeline's tag is zero. A client that saves a
//! cursor as a height and an index thus keeps the tag without knowing of it.

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_types::{Height, MemberKey, Place, TIMELINE_TERMS, Term};

use super::{Service, history::History};

/// A block holds about a megabyte, and so far fewer requests than these bits can count.
const INDEX_BITS: u32 = 20;
/// Timelines are drawn at random, so two of a cluster's recoveries get one tag once in this many.
const LATER_TAGS: u64 = (1 << (u32::BITS - INDEX_BITS)) - 1;

fn tag_of(term: Term) -> u32 {
    match term.0 / TIMELINE_TERMS {
        0 => 0,
        nth => (1 + nth % LATER_TAGS) as u32,
    }
}

/// The place that a cursor names, in whichever timeline.
pub(super) fn place_of(cursor: pb::Cursor) -> Place {
    Place { height: Height(cursor.height), index: cursor.index % (1 << INDEX_BITS) }
}

/// The cursor for a place in the timeline that has this term.
pub(super) fn cursor_at(place: Place, term: Term) -> pb::Cursor {
    pb::Cursor { height: place.height.0, index: tag_of(term) << INDEX_BITS | place.index }
}

impl Service {
    /// Fails unless all that lies before `cursor` in its own timeline lies before it in this one too.
    /// Returns the name of this one. The replica must have caught up.
    pub(super) async fn check_cursor(
        &self,
        key: &MemberKey,
        cursor: Option<pb::Cursor>,
    ) -> Result<Term, Problem> {
        let status = self.gateway.current_status();
        let own = status.timeline.first_term;
        let Some(cursor) = cursor.filter(|it| it.index >> INDEX_BITS != tag_of(own)) else {
            return Ok(own);
        };
        let (tag, Place { height, index }) = (cursor.index >> INDEX_BITS, place_of(cursor));
        let last_read = if index == 0 { height.previous() } else { height };
        if last_read == Height(0) {
            return Ok(own);
        }
        let branch = status.timeline.branch_points.iter().find(|it| tag_of(it.term) == tag);
        if let Some(branch) = branch.filter(|branch| last_read <= branch.height) {
            // The kept log may end in a deposed leader's blocks, in place of others that were final.
            // Only a certificate from before the recovery shows that the reader saw the same block.
            let read = move |history: &History| history.finality(last_read);
            let certified = self.look_up(key, last_read, read).await?.certificate.claim.block;
            if certified.term.timeline() <= branch.term.timeline() {
                return Ok(own);
            }
        }
        if last_read <= status.final_header.height {
            // A restore keeps the old cluster's blocks, but not its branch points. The restored
            // cluster's own first timeline has the tag zero for those blocks too.
            let read = move |history: &History| history.header(last_read);
            let header = self.look_up(key, last_read, read).await?;
            let is_restored = header.cluster != status.final_header.cluster;
            if is_restored && [0, tag_of(header.term)].contains(&tag) {
                return Ok(own);
            }
        }
        let detail = format!(
            "the cursor is not from the present timeline, and `kestrel recover` may have replaced \
             what lies before it. Read again from the height that the operator announced, or from \
             any later block of the present timeline, by giving that height with the index {}",
            tag_of(own) << INDEX_BITS
        );
        Err(Problem::new(ProblemCode::Invalid, detail))
    }
}
