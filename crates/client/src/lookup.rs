//! The lookup of a replica's name, which outlives the dial that began it.
//!
//! While the first name server is down, a lookup takes as long as a dial is given. So the next dial takes up the
//! same lookup, and its addresses hold for as long again as it took. A prompt lookup is thus made anew for each dial.

use std::{io, net::SocketAddr, sync::Arc, time::Instant};

use parking_lot::Mutex;
use tokio::{net::lookup_host, sync::watch};

/// The addresses or the reason for the failure, and until when that holds.
type Found = (Result<Vec<SocketAddr>, String>, Instant);

/// A `HOST:PORT`. Clones share its lookups.
#[derive(Clone)]
pub(crate) struct Name {
    pub(crate) text: Arc<str>,
    /// It holds `None` while the lookup runs.
    last_lookup: Arc<Mutex<Option<watch::Receiver<Option<Found>>>>>,
}

impl Name {
    pub(crate) fn new(text: &str) -> Self {
        Self { text: text.into(), last_lookup: Arc::default() }
    }

    pub(crate) async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = self.text.parse() {
            return Ok(vec![address]);
        }
        let mut lookup = self.lookup();
        let found = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
        found.clone().expect("it was awaited").0.map_err(io::Error::other)
    }

    /// The last lookup if that runs or holds, and otherwise a new one.
    fn lookup(&self) -> watch::Receiver<Option<Found>> {
        let (last, begun) = (&mut *self.last_lookup.lock(), Instant::now());
        last.take_if(|it| {
            // Its runtime may have been shut down before it ended.
            let has_ended = it.has_changed().is_err();
            it.borrow().as_ref().map_or(has_ended, |(_, until)| *until <= begun)
        });
        let begin = || {
            let ((sender, receiver), text) = (watch::channel(None), self.text.clone());
            tokio::spawn(async move {
                let found = lookup_host(&*text).await.map(Vec::from_iter);
                let until = if found.is_ok() { Instant::now() + begun.elapsed() } else { begun };
                sender.send_replace(Some((found.map_err(|it| it.to_string()), until)));
            });
            receiver
        };
        last.get_or_insert_with(begin).clone()
    }
}
