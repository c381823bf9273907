//! Finding the first attempt of a request, for a retry or a question about its status.

use kestrel_types::{ClientId, Height, Operation, Outcome, Place, Seq, Timestamp};

use super::{HistoryReader, Unavailable, index::Key};
use crate::Disk;

/// The request that used up a sequence number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// Where it stands.
    pub place: Place,
    /// The time of its block.
    pub time: Timestamp,
    /// What became of it.
    pub outcome: Outcome,
    /// What it asked for.
    pub operation: Operation,
}

/// A search for an [`Attempt`] that can be put aside between segments. It starts with the newest,
/// which is where nearly every retry ends.
#[derive(Clone, Debug)]
pub struct Search {
    client: ClientId,
    seq: Seq,
    /// Everything above this height has been searched or passed over.
    next: Height,
    /// Why something was passed over.
    doubt: Option<Unavailable>,
}

impl Search {
    /// A search of the blocks up to `through`.
    pub fn new(client: ClientId, seq: Seq, through: Height) -> Self {
        Self { client, seq, next: through, doubt: None }
    }

    /// Searches one more segment. Once there is a result, it is that of [`HistoryReader::find`].
    pub fn step<D: Disk>(
        &mut self,
        history: &HistoryReader<D>,
    ) -> Option<Result<Option<Attempt>, Unavailable>> {
        if self.next == Height(0) {
            return Some(self.doubt.take().map_or(Ok(None), Err));
        }
        let mut visit = history.visit();
        match visit.look_up(self.next, Key::Request(self.client, self.seq), Height(0)) {
            Ok((summary, heights)) => {
                for height in heights.into_iter().rev().filter(|height| *height <= self.next) {
                    match visit.attempts(height) {
                        Ok(attempts) => {
                            if let Some(found) = attempts.get(self.client, self.seq) {
                                return Some(Ok(Some(found.clone())));
                            }
                        }
                        Err(error) => self.doubt = Some(error),
                    }
                }
                self.next = summary.first.previous();
            }
            Err(expired @ Unavailable::Expired { .. }) => {
                return Some(Err(self.doubt.take().unwrap_or(expired)));
            }
            Err(error) => {
                self.doubt = Some(error);
                let below = history.shared.catalog.read().held_below(self.next);
                self.next = below.min(self.next.previous());
            }
        }
        None
    }
}

impl<D: Disk> HistoryReader<D> {
    /// The request that used up this number. `None` means that the whole history is here and holds
    /// none. If it was not found and the history is not whole, the error says which way.
    pub fn find(&self, client: ClientId, seq: Seq) -> Result<Option<Attempt>, Unavailable> {
        let mut search = Search::new(client, seq, self.newest());
        loop {
            if let Some(result) = search.step(self) {
                return result;
            }
        }
    }
}
