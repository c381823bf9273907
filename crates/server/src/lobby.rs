//! Bounds the connections and calls that have not yet shown who they are.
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
    seats: Seats,
}

/// A bounded number of places. Taking one too many turns out the connection that holds the oldest.
#[derive(Clone)]
pub(crate) struct Seats {
    max: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    arrivals: u64,
    by_arrival: BTreeMap<u64, Arc<Notify>>,
}

/// One of some [`Seats`], held by a connection.
pub(crate) struct Guest {
    number: u64,
    turned_out: Arc<Notify>,
    seats: Seats,
}

impl Lobby {
    /// Must be called on the runtime that is to serve the connections.
    pub(crate) fn new(listener: std::net::TcpListener, guests_max: usize) -> Self {
        crate::tcp::prefer_cubic(&socket2::SockRef::from(&listener));
        listener.set_nonblocking(true).expect("a listening socket can be made non-blocking");
        let listener = TcpListener::from_std(listener).expect("the runtime has an IO driver");
        Self { listener, seats: Seats::new(guests_max) }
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

    fn seat(&self) -> Guest {
        self.seats.take(Arc::default())
    }
}

impl Seats {
    pub(crate) fn new(max: usize) -> Self {
        Self { max, taken: Arc::default() }
    }

    fn take(&self, turned_out: Arc<Notify>) -> Guest {
        let Taken { arrivals, by_arrival } = &mut *self.taken.lock();
        *arrivals += 1;
        by_arrival.insert(*arrivals, turned_out.clone());
        if by_arrival.len() > self.max
            && let Some((_, oldest)) = by_arrival.pop_first()
        {
            oldest.notify_one();
        }
        Guest { number: *arrivals, turned_out, seats: self.clone() }
    }
}

impl Guest {
    /// Gives up the seat: the connection has shown who it is, and will not be turned out of it.
    pub(crate) fn admit(&self) {
        self.seats.taken.lock().by_arrival.remove(&self.number);
    }

    /// One of `seats` for the same connection.
    pub(crate) fn also(&self, seats: &Seats) -> Self {
        seats.take(self.turned_out.clone())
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
        self.admit();
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_full_lobby_turns_out_its_oldest_stranger() {
        let lobby = Lobby::new(std::net::TcpListener::bind("127.0.0.1:0").unwrap(), 2);
        let member = lobby.seat();
        member.admit();
        let [oldest, second, newest] = [(); 3].map(|()| lobby.seat());
        for (guest, stays) in [(member, true), (oldest, false), (second, true), (newest, true)] {
            let stay = timeout(Duration::from_millis(5), guest.stay_for(pending::<()>()));
            assert_eq!(stay.await.is_err(), stays);
        }
    }
}
