//! Verifies a block's signatures on many threads, before the block is applied.
//!
//! Which key is in force is known only at a batch's place in the log. So each signature is first checked
//! against the key that its id last had, and the verdict remembers that key. If the rules find another
//! in force, they have it checked again. A wrong guess therefore costs only time.

mod zip215;

use std::sync::Arc;

use hashbrown::HashMap;
use kestrel_types::{
    Batch, BatchSignature, Body, ClusterId, Credential, Digest, Identity, Signature, SignedMessage,
};
use parking_lot::RwLock;

use self::zip215::{Equation, Key};
use crate::{parallelism::Pool, stages::Task, state::State};

/// A smaller piece costs more for each signature, and is not worth waking a thread for.
const PIECE_SIGNATURES_MIN: usize = 64;

/// What it takes to check one key's signatures.
struct Signer {
    key: Key,
    salt: Digest,
}

impl Signer {
    fn new(credential: &Credential) -> Option<Arc<Self>> {
        Some(Arc::new(Self { key: Key::new(credential.public_key?)?, salt: credential.hash }))
    }

    fn is(&self, credential: &Credential) -> bool {
        (Some(self.key.bytes), self.salt) == (credential.public_key, credential.hash)
    }
}

/// A batch's position in its block, the key that was guessed for it, and what is to be checked.
type Check = (usize, Arc<Signer>, SignedMessage, Signature);

/// The signing key that each id last had. It has at most an entry for each key that was ever added.
/// Clones share it.
#[derive(Clone)]
pub(crate) struct Signers {
    cluster: ClusterId,
    known: Arc<RwLock<HashMap<Identity, Arc<Signer>>>>,
}

/// The checks of one block, which other threads may be making.
#[derive(Default)]
pub(crate) struct PendingChecks(Vec<Task<(Vec<Check>, Vec<bool>)>>);

/// The verdicts on one block's batches, by position.
pub(crate) struct Verdicts<'a> {
    signers: &'a Signers,
    guessed: Vec<Option<(Arc<Signer>, bool)>>,
}

impl Signers {
    pub(crate) fn new(cluster: ClusterId, state: &State) -> Self {
        let in_force = state.keys.rows().iter().filter(|row| !row.revoked);
        let known =
            in_force.filter_map(|row| Some((row.identity(), Signer::new(&row.credential)?)));
        Self { cluster, known: Arc::new(RwLock::new(known.collect())) }
    }

    /// Hashes what a block's batches sign, and offers the rest of the work to the pool. It waits for nothing.
    pub(crate) fn begin(&self, body: &Body, pool: &Pool) -> PendingChecks {
        let check = |(nth, batch): (usize, &Batch)| {
            let BatchSignature { expires, signature } = **batch.annex.signature.as_ref()?;
            let signer = self.known.read().get(&batch.sender())?.clone();
            let message = batch.signed_message(self.cluster, signer.salt, expires);
            Some((nth, signer, message, signature))
        };
        let mut checks: Vec<Check> = body.batches.iter().enumerate().filter_map(check).collect();
        if checks.is_empty() {
            return PendingChecks::default();
        }
        // Signatures of one key share a term, if they are in one piece.
        checks.sort_unstable_by_key(|(_, signer, ..)| Arc::as_ptr(signer));
        let pieces = (checks.len() / PIECE_SIGNATURES_MIN).clamp(1, pool.threads());
        // On a thread of the pool the block is being prepared ahead, so even one piece should begin now.
        let is_shared = pieces > 1 || pool.is_current();
        let task = |left| {
            let piece = checks.split_off(checks.len() - checks.len() / left);
            let task = Task::new(move || {
                let equations = piece.iter().map(|it| Equation::new(&it.1.key, &it.2, &it.3));
                let verdicts = zip215::verdicts(&Vec::from_iter(equations));
                (piece, verdicts)
            });
            if is_shared {
                task.offer(pool);
            }
            task
        };
        PendingChecks((1..=pieces).rev().map(task).collect())
    }

    /// Waits for a block's checks. The pool takes them from the first on, so this thread helps from the last.
    pub(crate) fn finish(&self, pending: PendingChecks) -> Verdicts<'_> {
        let mut guessed = Vec::new();
        for (piece, verdicts) in pending.0.into_iter().rev().map(Task::finish) {
            for ((nth, signer, ..), is_valid) in piece.into_iter().zip(verdicts) {
                guessed.resize(guessed.len().max(nth + 1), None);
                guessed[nth] = Some((signer, is_valid));
            }
        }
        Verdicts { signers: self, guessed }
    }
}

impl Verdicts<'_> {
    pub(crate) fn cluster(&self) -> ClusterId {
        self.signers.cluster
    }

    /// Whether the block's `nth` batch bears the signature of the key that has this credential.
    #[inline]
    pub(crate) fn is_signed(&self, nth: usize, batch: &Batch, credential: &Credential) -> bool {
        match self.guessed.get(nth) {
            Some(Some((signer, is_valid))) if signer.is(credential) => *is_valid,
            _ => self.check_again(batch, credential).unwrap_or(false),
        }
    }

    #[cold]
    fn check_again(&self, batch: &Batch, credential: &Credential) -> Option<bool> {
        let BatchSignature { expires, signature } = **batch.annex.signature.as_ref()?;
        let signer = Signer::new(credential)?;
        self.signers.known.write().insert(batch.sender(), signer.clone());
        let message = batch.signed_message(self.cluster(), signer.salt, expires);
        Some(Equation::new(&signer.key, &message, &signature)?.holds())
    }
}
