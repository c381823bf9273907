//! Sharing work among threads, but only as many as it pays for.

use kestrel_types::Height;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

use crate::helpers::Helpers;

/// More than one, so that a thread that comes late leaves its share to the others.
const PIECES_PER_THREAD: usize = 3;

/// A ledger's own threads: some for work that is cut into pieces, and as many for the stages of blocks. They
/// sleep when there is nothing to share.
pub(crate) struct Pool(Option<(ThreadPool, Helpers)>);

impl Pool {
    /// One thread is the caller's own. So is any number that the system refuses: the results are
    /// the same.
    pub(crate) fn new(threads: usize) -> Self {
        let builder = ThreadPoolBuilder::new().num_threads(threads);
        let start = || {
            let builder = builder.start_handler(|_| take_usual_priority());
            let pool = builder.thread_name(|nth| format!("ledger-{nth}")).build().ok()?;
            Some((pool, Helpers::start(threads).ok()?))
        };
        Self((threads > 1).then(start).flatten())
    }

    pub(crate) fn has_threads(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn threads(&self) -> usize {
        self.0.as_ref().map_or(1, |(pool, _)| pool.current_num_threads())
    }

    /// Whether the caller is one of its threads.
    pub(crate) fn is_current(&self) -> bool {
        self.has_threads() && Helpers::is_current()
    }

    /// Has one of its threads do `work`, or does it at once if it has none. Work for a lower `height` goes first.
    pub(crate) fn spawn(&self, height: Height, work: impl FnOnce() + Send + 'static) {
        match &self.0 {
            Some((_, helpers)) => helpers.spawn(height, work),
            None => work(),
        }
    }

    /// Does `work`, cut up for at most `threads_max` threads.
    pub(crate) fn run<T: Send>(
        &self,
        threads_max: usize,
        work: impl FnOnce(Parallelism) -> T + Send,
    ) -> T {
        match &self.0 {
            Some((pool, _)) if threads_max > 1 => {
                pool.install(|| work(Parallelism(threads_max.min(pool.current_num_threads()))))
            }
            _ => work(Parallelism::ONE),
        }
    }
}

/// Gives a new thread the priority of its process. It has inherited that of the applying thread, which may be higher.
pub(crate) fn take_usual_priority() {
    #[cfg(target_os = "linux")]
    if let Ok(usual) = rustix::process::getpriority_process(Some(rustix::process::getpid())) {
        _ = rustix::process::setpriority_process(None, usual);
    }
}

/// How many threads some work may use. With one, nothing leaves the calling thread.
#[derive(Clone, Copy)]
pub struct Parallelism(usize);

impl Parallelism {
    pub(crate) const ONE: Self = Self(1);

    pub(crate) fn threads(self) -> usize {
        self.0
    }

    pub(crate) fn at_most(self, threads: usize) -> Self {
        Self(self.0.min(threads).max(1))
    }

    /// The length of the pieces to cut `items` into: a few for each lane, but none under `grain`.
    pub fn piece(self, items: usize, grain: usize) -> usize {
        let pieces_max = if self.0 == 1 { 1 } else { PIECES_PER_THREAD * self.0 };
        items.div_ceil(pieces_max.min(items / grain).max(1)).max(1)
    }

    /// Does `work` on each piece. All threads are called at once and take pieces from one queue:
    /// a sleeping thread is slow to come, and halving the work would wake them one after another.
    pub fn each<T: Send>(
        self,
        pieces: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(T) + Send + Sync,
    ) {
        let Self(threads) = self.at_most(pieces.len());
        let queue = Mutex::new(pieces);
        let drain = || std::iter::from_fn(|| queue.lock().next()).for_each(&work);
        if threads == 1 {
            return drain();
        }
        rayon::in_place_scope_fifo(|scope| {
            (1..threads).for_each(|_| scope.spawn_fifo(|_| drain()));
            drain();
        });
    }

    /// Lengthens `items` to `len`, with `new(position)`. Even if that is cheap, the system's work in
    /// finding fresh pages is not.
    pub(crate) fn grow<T: Send>(
        self,
        items: &mut Vec<T>,
        len: usize,
        new: impl Fn(usize) -> T + Send + Sync,
    ) {
        let positions = items.len()..len;
        if self.0 == 1 {
            items.extend(positions.map(new));
        } else {
            items.par_extend(positions.into_par_iter().with_min_len(1 << 14).map(new));
        }
    }
}
