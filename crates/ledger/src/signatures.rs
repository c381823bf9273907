//! Verifies a block's signatures on many threads, before the block is applied.
//!
//! Which key is in force is known only at a batch's place in the log. So each signature is first checked
//! against the key that its id last had, and the verdict remembers that key. If the rules find another
//! in force, they have it checked again. A wrong guess therefore costs only time.

use std::{ops::Range, sync::Arc};

use hashbrown::HashMap;
use kestrel_ed25519::{Rule, Signed, Verifier};
use kestrel_types::{Batch, Body, ClusterId, Credential, Digest, Height, Identity, MemberId};
use parking_lot::RwLock;

use crate::{parallelism::Pool, stages::Task, state::State, storage::prefetch};

/// With AVX-512 IFMA, a signature costs about as much as hashing this many requests for one.
const SIGNATURE_REQUESTS: usize = 16;
/// A thread is worth waking for this much work, in requests: about a sixth of a millisecond.
const PIECE_REQUESTS_MIN: usize = 800;

/// What it takes to check one key's signatures.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Signer {
    key: [u8; 32],
    salt: Digest,
}

impl Signer {
    fn new(credential: &Credential) -> Option<Self> {
        Some(Self { key: credential.public_key?.0.0, salt: credential.hash })
    }
}

/// The key that was guessed for a batch, if any was, and whether it has signed the batch.
type Verdict = Option<(Signer, bool)>;

/// The signing key that each id last had. It has at most an entry for each key that was ever added.
/// Clones share it.
#[derive(Clone)]
pub(crate) struct Signers {
    cluster: ClusterId,
    known: Arc<RwLock<HashMap<Identity, Signer>>>,
    /// Whether members' signatures are taken to be valid. See [`Ledger::redo_own`](crate::Ledger::redo_own).
    pub(crate) presumes_valid: bool,
}

/// The checks of one block, which other threads may be making. Each holds the body until it is finished.
#[derive(Default)]
pub(crate) struct PendingChecks(Vec<Task<Vec<Verdict>>>);

/// The verdicts on one block's batches, by position.
pub(crate) struct Verdicts<'a> {
    signers: &'a Signers,
    guessed: Vec<Verdict>,
}

impl Signers {
    pub(crate) fn new(cluster: ClusterId, state: &State) -> Self {
        let in_force = state.keys.rows().iter().filter(|row| !row.revoked);
        let known =
            in_force.filter_map(|row| Some((row.identity(), Signer::new(&row.credential)?)));
        Self { cluster, known: Arc::new(RwLock::new(known.collect())), presumes_valid: false }
    }

    /// Has a spare thread build the keys' tables. Otherwise the first blocks would wait for thousands.
    pub(crate) fn prepare_tables(&self, pool: &Pool) {
        if pool.has_threads() {
            let keys = Vec::from_iter(self.known.read().values().map(|signer| signer.key));
            pool.spawn(Height(0), || Verifier::shared().prepare(keys));
        }
    }

    /// Cuts a block's checks into pieces, and offers them to the pool. It waits for nothing.
    pub(crate) fn begin(&self, body: &Arc<Body>, height: Height, pool: &Pool) -> PendingChecks {
        if self.presumes_valid {
            return PendingChecks::default();
        }
        let task = |piece: Range<usize>| {
            // The caller takes the last piece, unless it is a thread of the pool that prepares the block ahead.
            let is_shared = piece.end < body.batches.len() || pool.is_current();
            let (signers, body) = (self.clone(), body.clone());
            let task = Task::new(move || signers.check(&body.batches[piece]));
            if is_shared {
                task.offer(pool, height);
            }
            task
        };
        PendingChecks(pieces(&body.batches, pool.threads()).into_iter().map(task).collect())
    }

    /// Waits for a block's checks. The pool takes them from the first on, so this thread helps from the last.
    pub(crate) fn finish(&self, pending: PendingChecks) -> Verdicts<'_> {
        let mut pieces = Vec::from_iter(pending.0.into_iter().rev().map(Task::finish));
        pieces.reverse();
        Verdicts { signers: self, guessed: pieces.concat() }
    }

    fn check(&self, batches: &[Batch]) -> Vec<Verdict> {
        let known = self.known.read();
        let guesses =
            Vec::from_iter(batches.iter().map(|it| (it, known.get(&it.sender()).copied())));
        drop(known);
        self.verdicts(&guesses)
    }

    fn verdicts(&self, batches: &[(&Batch, Option<Signer>)]) -> Vec<Verdict> {
        let checks =
            Vec::from_iter(batches.iter().enumerate().filter_map(|(position, (batch, signer))| {
                Some((position, *batch, signer.as_ref()?, &**batch.annex.signature.as_ref()?))
            }));
        let hashed =
            checks.iter().map(|(_, batch, signer, signed)| (*batch, signer.salt, signed.expires));
        let messages = Batch::signed_messages(self.cluster, &Vec::from_iter(hashed));
        let signed = checks.iter().zip(&messages).map(|((.., signer, signed), message)| Signed {
            key: &signer.key,
            message,
            signature: &signed.signature,
        });
        let are_valid =
            Verifier::shared().verify_unless_admitted(Rule::Zip215, &Vec::from_iter(signed));
        let mut verdicts = vec![None; batches.len()];
        for (&(position, _, signer, _), is_valid) in checks.iter().zip(are_valid) {
            verdicts[position] = Some((*signer, is_valid));
        }
        verdicts
    }
}

/// Cuts all the batches into runs of about equal work, or into none if no batch is signed.
fn pieces(batches: &[Batch], threads: usize) -> Vec<Range<usize>> {
    let signature = SIGNATURE_REQUESTS * Verifier::shared().relative_cost();
    let work =
        |it: &Batch| it.annex.signature.as_ref().map_or(0, |_| signature + it.requests.len());
    let total: usize = batches.iter().map(work).sum();
    if total == 0 {
        return Vec::new();
    }
    let count = (total / PIECE_REQUESTS_MIN).clamp(1, threads);
    let (mut pieces, mut start, mut done) = (Vec::with_capacity(count), 0, 0);
    for (position, batch) in batches.iter().enumerate() {
        if pieces.len() + 1 < count && done * count >= (pieces.len() + 1) * total {
            pieces.push(std::mem::replace(&mut start, position)..position);
        }
        done += work(batch);
    }
    pieces.push(start..batches.len());
    pieces
}

impl Verdicts<'_> {
    pub(crate) fn cluster(&self) -> ClusterId {
        self.signers.cluster
    }

    #[inline]
    pub(crate) fn prefetch(&self, nth: usize) {
        self.guessed.get(nth).inspect(|verdict| prefetch(*verdict));
    }

    /// Whether the block's `nth` batch bears the signature of the key that has this credential.
    #[inline]
    pub(crate) fn is_signed(&self, nth: usize, batch: &Batch, credential: &Credential) -> bool {
        let Some(signer) = Signer::new(credential) else { return false };
        match self.guessed.get(nth) {
            Some(Some((guess, is_valid))) if *guess == signer => *is_valid,
            // The operator's batch could activate rules that this build lacks, and so end the run too soon.
            _ if self.signers.presumes_valid && batch.client.member != MemberId::OPERATOR => true,
            _ => self.check_again(batch, signer),
        }
    }

    #[cold]
    fn check_again(&self, batch: &Batch, signer: Signer) -> bool {
        self.signers.known.write().insert(batch.sender(), signer);
        self.signers.verdicts(&[(batch, Some(signer))]) == [Some((signer, true))]
    }
}
