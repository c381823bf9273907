//! Bounds the connections that have not yet shown who they are.
//!
//! A full lobby turns out its oldest guest, not the newcomer. Otherwise anyone could keep every
//! member and peer out by opening sockets and saying nothing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Notify,
};

/// Accepts connections and keeps those of strangers under a bound.
pub(crate) struct Lobby {
    listener: TcpListener,
    guests_max: usize,
    arrivals: u64,
    guests: Guests,
}

/// By order of arrival.
type Guests = Arc<Mutex<BTreeMap<u64, Arc<Notify>>>>;

/// One connection's place in the [`Lobby`].
pub(crate) struct Guest {
    number: u64,
    turned_out: Arc<Notify>,
    guests: Guests,
}

impl Lobby {
    /// Must be called on the runtime that is to serve the connections.
    pub(crate) fn new(listener: std::net::TcpListener, guests_max: usize) -> Self {
        listener.set_nonblocking(true).expect("a listening socket can be made non-blocking");
        let listener = TcpListener::from_std(listener).expect("the runtime has an IO driver");
        Self { listener, guests_max, arrivals: 0, guests: Guests::default() }
    }

    pub(crate) async fn accept(&mut self) -> (TcpStream, Guest) {
        loop {
            match self.listener.accept().await {
                Ok((stream, _)) if stream.set_nodelay(true).is_ok() => {
                    return (stream, self.seat());
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    fn seat(&mut self) -> Guest {
        self.arrivals += 1;
        let turned_out = Arc::new(Notify::new());
        let mut guests = self.guests.lock();
        guests.insert(self.arrivals, turned_out.clone());
        if guests.len() > self.guests_max
            && let Some((_, oldest)) = guests.pop_first()
        {
            oldest.notify_one();
        }
        Guest { number: self.arrivals, turned_out, guests: self.guests.clone() }
    }
}

impl Guest {
    /// The connection has shown who it is, and will not be turned out from now on.
    pub(crate) fn admit(&self) {
        self.guests.lock().remove(&self.number);
    }

    /// Runs `visit` to its end, unless the guest is turned out first.
    pub(crate) async fn stay_for<T>(&self, visit: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = visit => Some(result),
            () = self.turned_out.notified() => None,
        }
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.guests.lock().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_full_lobby_turns_out_its_oldest_stranger() {
        let mut lobby = Lobby::new(std::net::TcpListener::bind("127.0.0.1:0").unwrap(), 2);
        let member = lobby.seat();
        member.admit();
        let [oldest, second, newest] = [(); 3].map(|()| lobby.seat());
        for (guest, stays) in [(member, true), (oldest, false), (second, true), (newest, true)] {
            let stay = timeout(Duration::from_millis(5), guest.stay_for(pending::<()>()));
            assert_eq!(stay.await.is_err(), stays);
        }
    }
}
