//! What the kernel holds for the client port's sockets.
//!
//! All of a machine's TCP sockets share one pool, the links between the replicas included, and on a
//! machine of 4 GiB it is under pressure from 256 MiB. A caller fills it by sending what the replica is
//! not reading, and by not reading. Small fixed buffers would cost distant members their throughput, so
//! the sockets are measured, and whoever holds the most loses connections.

use std::{
    cmp::Reverse,
    io::{self, IoSlice},
    net::Shutdown,
    os::fd::{AsFd, BorrowedFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{Budgets, ConnectionHandle, Slots};
use crate::{
    beat::{Beat, BeatStream},
    tcp::{self, Queued},
};

/// For all the port's connections together.
const BYTES_MAX: usize = 128 << 20;
/// A link of 1 Gbit/s brings 31 MB in this time.
const INTERVAL: Duration = Duration::from_millis(250);
/// With very many sockets, it waits this many times as long as it took to measure them.
const IDLE_PER_BUSY: u32 = 10;

/// A connection's socket, which can be measured while its task uses it. Clones share it.
#[derive(Clone)]
pub struct MeasuredStream(Arc<Mutex<Watched>>);

enum Watched {
    Always(TcpStream),
    OnBeat(BeatStream),
}

impl AsFd for Watched {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Always(stream) => stream.as_fd(),
            Self::OnBeat(stream) => stream.as_fd(),
        }
    }
}

impl MeasuredStream {
    /// Lets the budgets measure `stream` through `handle`.
    pub fn new(stream: TcpStream, handle: &ConnectionHandle) -> Self {
        let stream = Arc::new(Mutex::new(Watched::Always(stream)));
        handle.socket.get_or_init(|| Arc::<Mutex<Watched>>::downgrade(&stream));
        Self(stream)
    }

    /// Has this runtime watch it, for input perhaps only on a `beat`. That forgets whoever waits for it.
    pub fn register_here(&self, beat: Option<Arc<Beat>>) -> io::Result<()> {
        let mut watched = self.0.lock();
        *watched = match beat {
            None => {
                Watched::Always(TcpStream::from_std(watched.as_fd().try_clone_to_owned()?.into())?)
            }
            Some(beat) => Watched::OnBeat(BeatStream::new(&*watched, beat)?),
        };
        Ok(())
    }

    /// Lets a member send a backlog at once. What that holds is measured like the rest.
    pub fn widen(&self) {
        // A system that refuses this still has a connection.
        _ = tcp::widen(&*self.0.lock());
    }

    /// Waits until the caller has acknowledged all that was written, but no longer than `time_limit`.
    pub async fn drain(&self, time_limit: Duration) {
        let drained = async {
            while self.has_unsent() {
                sleep(INTERVAL / 10).await;
            }
        };
        _ = timeout(time_limit, drained).await;
    }

    /// Closes it, with a reset if the kernel would otherwise keep anything. No budget counts closed sockets.
    pub fn close(self) {
        if self.has_unsent() {
            _ = SockRef::from(&*self.0.lock()).set_linger(Some(Duration::ZERO));
        }
    }

    fn has_unsent(&self) -> bool {
        tcp::queued(&*self.0.lock()).unsent > 0
    }
}

/// Runs for ever.
pub async fn keep_sockets_bounded(budgets: Arc<Budgets>) {
    loop {
        let began = Instant::now();
        let mut payers = vec![budgets.strangers.connections.clone()];
        payers.extend(budgets.members.lock().values().map(|it| it.memory.connections.clone()));
        shed(payers.iter().map(measure).collect());
        sleep(INTERVAL.max(began.elapsed() * IDLE_PER_BUSY)).await;
    }
}

/// One payer's connections, each with what the kernel holds for it, and the sum of that.
type Holdings = (usize, Vec<(usize, Arc<ConnectionHandle>)>);

fn measure(payer: &Slots) -> Holdings {
    let sockets = Vec::from_iter(payer.handles().into_iter().filter_map(|handle| {
        let Queued { unread, unsent } =
            tcp::queued(&handle.socket.get()?.upgrade()?.lock().as_fd());
        Some((unread + unsent, handle))
    }));
    (sockets.iter().map(|(bytes, _)| bytes).sum(), sockets)
}

/// Evicts the fullest connection of the payer that holds the most, until the rest are within the bound.
fn shed(mut payers: Vec<Holdings>) {
    let mut total: usize = payers.iter().map(|(bytes, _)| bytes).sum();
    if total > BYTES_MAX {
        payers.iter_mut().for_each(|(_, sockets)| sockets.sort_by_key(|(bytes, _)| *bytes));
    }
    while total > BYTES_MAX
        && let Some((held, sockets)) = payers.iter_mut().min_by_key(|(held, _)| Reverse(*held))
        && let Some((bytes, handle)) = sockets.pop()
    {
        handle.evict("holds_too_much_socket_memory");
        (*held, total) = (*held - bytes, total - bytes);
    }
}

impl AsyncRead for MeasuredStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match &mut *self.0.lock() {
            Watched::Always(stream) => Pin::new(stream).poll_read(context, buffer),
            Watched::OnBeat(stream) => stream.poll_read(context, buffer),
        }
    }
}

impl AsyncWrite for MeasuredStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match &mut *self.0.lock() {
            Watched::Always(stream) => Pin::new(stream).poll_write_vectored(context, slices),
            Watched::OnBeat(stream) => stream.poll_write(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.0.lock()).shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn only_the_payer_that_holds_the_most_loses_connections_and_only_as_many_as_it_must() {
        let payer = |mibs: &[usize]| -> Holdings {
            let socket =
                |mib: &usize| (mib << 20, ConnectionHandle::new(Ipv4Addr::LOCALHOST.into()));
            (mibs.iter().sum::<usize>() << 20, mibs.iter().map(socket).collect())
        };
        let payers = vec![payer(&[50]), payer(&[20, 30, 10, 25, 20, 25])];
        shed(payers.clone());
        let sockets = payers.iter().flat_map(|(_, sockets)| sockets);
        let evicted = sockets.filter(|(_, it)| it.is_evicted()).map(|(bytes, _)| bytes >> 20);
        assert_eq!(Vec::from_iter(evicted), [30, 25]);
    }
}
