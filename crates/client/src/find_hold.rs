//! Finds the request that made a hold. The ledger's state keeps nothing of a hold that has ended,
//! and no reference of one that release 0.1.0 made.

use kestrel_api::pb;
use kestrel_types::{ClientId, Effect, Height, Hold, HoldId, Operation, Outcome, Place, Request};

use crate::{Client, Error, call::ledger};

impl Client {
    /// The last hold of this id that the member made before `end`, or `None` if the retained history
    /// has none. It reads ever longer spans of the feed, backwards, so its cost grows with what the
    /// member has sent and received since.
    pub async fn find_hold(&self, id: HoldId, mut end: Place) -> Result<Option<Hold>, Error> {
        // A cursor's index names its timeline.
        let index = self.feed_from_now().await?.cursor().index;
        let mut blocks = 1;
        while end > (Place { height: Height(1), index: 0 }) {
            let height = end.height.0.saturating_sub(blocks).max(1);
            match self.last_hold_between(id, pb::Cursor { height, index }, end).await {
                Ok(None) => {
                    (end, blocks) = (Place { height: Height(height), index: 0 }, 2 * blocks)
                }
                Err(Error::TooOld) if blocks > 1 => blocks = blocks.div_ceil(4),
                Err(Error::TooOld) => break,
                found => return found,
            }
        }
        Ok(None)
    }

    async fn last_hold_between(
        &self,
        id: HoldId,
        start: pb::Cursor,
        end: Place,
    ) -> Result<Option<Hold>, Error> {
        let last = if end.index == 0 { end.height.previous() } else { end.height };
        let (mut cursor, mut found) = (Some(start), None);
        while cursor.is_some_and(|next| next.height <= last.0) {
            let request = pb::FeedRequest { cursor, to_height: Some(last.0), ..Default::default() };
            let page =
                self.call(request, |to, it| async { ledger(to).read_feed(it).await }).await?;
            cursor = page.next;
            let is_before_end =
                |it: &pb::FeedEntry| Place { height: Height(it.height), index: it.index } < end;
            for sent in page.entries.into_iter().take_while(is_before_end).filter_map(|it| it.sent)
            {
                let (_, request, effect): (ClientId, Request, Effect) = sent.try_into()?;
                if let Operation::Hold(hold) = request.operation.inner().clone()
                    && hold.id == id
                    && effect == Effect::Recorded(Outcome::Settled)
                {
                    found = Some(*hold);
                }
            }
        }
        Ok(found)
    }
}
