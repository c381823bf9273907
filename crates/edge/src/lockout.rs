//! Keeps the members out of a cluster that has been restored or recovered, until the operator opens it.
//!
//! Such a cluster has forgotten the last revocations, suspensions, freezes and retirements. So a closed
//! replica honours just one key of the operator's, who can then make them again. It is closed while its
//! own directory holds a certain file, so neither a restart nor an empty disk opens it. A machine
//! that was not there to be closed writes that file when it finds most replicas closed.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use kestrel_admission::retryable;
use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{ClusterId, Identity, KeyId, MemberId, Signature, VerifyingKey, codec};
use parking_lot::Mutex;
use tokio::sync::watch;

/// The file that closes a replica, in its own directory.
const CLOSED_FILE: &str = "closed-to-members";
/// The file holds this, and then the id of a key.
const CLOSED_TEXT: &str = "Until `kestrel open`, this replica honours only the operator's key ";
/// An empty file that is there while the replica is closed by an order that needed no approvers.
const UNAPPROVED_FILE: &str = "closed-without-approvers";
/// An empty file that is there while the replica is closed only because one peer is.
const PROVISIONAL_FILE: &str = "closed-provisionally";

/// Durably marks the replica whose directory this is, for its next start, as closed to all but this key
/// of the operator's, or as open.
pub fn mark_closed(home: &Path, only_key: Option<KeyId>) -> io::Result<()> {
    let home = RealDisk::new(Path::new(".").join(home))?;
    if only_key.is_none() && home.read(UNAPPROVED_FILE)?.is_some() {
        home.remove(UNAPPROVED_FILE)?;
    }
    let remove = |name| match home.read(name)? {
        Some(_) => home.remove(name).and_then(|()| home.sync()),
        None => Ok(()),
    };
    match only_key {
        Some(key) => home.replace(CLOSED_FILE, format!("{CLOSED_TEXT}{key}\n").as_bytes())?,
        None => remove(CLOSED_FILE)?,
    }
    remove(PROVISIONAL_FILE)
}

/// As [`mark_closed`], and records it if an order that no approvers have allowed closes the replica.
pub fn mark_ordered(home: &Path, only_key: Option<KeyId>, is_approved: bool) -> io::Result<()> {
    mark_with(home, only_key, (only_key.is_some() && !is_approved).then_some(UNAPPROVED_FILE))
}

/// As [`mark_closed`], and adds the empty file that says `how` it was closed.
fn mark_with(home: &Path, only_key: Option<KeyId>, how: Option<&str>) -> io::Result<()> {
    mark_closed(home, only_key)?;
    how.map_or(Ok(()), |name| RealDisk::new(Path::new(".").join(home))?.replace(name, &[]))
}

/// What is signed in order to close or open a replica.
pub fn lockout_order(cluster: ClusterId, challenge: u64, only_key: Option<KeyId>) -> Vec<u8> {
    [&b"kestrel gate v1"[..], &codec::encode(&(cluster, challenge, only_key))].concat()
}

/// Whether one replica serves members.
pub struct MemberLockout {
    home: PathBuf,
    /// Set while it is closed. The operator's other keys may be stolen ones, whose revocations are lost.
    only_key: watch::Sender<Option<KeyId>>,
    /// What the next order must sign, so that none can be used twice.
    challenge: Mutex<u64>,
    /// Whether this process has had an order. It changes only while `challenge` is locked.
    has_obeyed: AtomicBool,
    /// Whether its last closing was provisional. It is set before `only_key`, and outlasts an opening.
    was_provisional: AtomicBool,
}

impl MemberLockout {
    /// Reads from the replica's own directory whether it is closed.
    pub fn load(home: &Path) -> io::Result<Self> {
        let path = home.join(CLOSED_FILE);
        let only_key = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            text => {
                let key = text?.strip_prefix(CLOSED_TEXT).and_then(|id| id.trim().parse().ok());
                let invalid = || io::Error::other(format!("{} names no key", path.display()));
                Some(key.ok_or_else(invalid)?)
            }
        };
        Ok(Self {
            home: home.into(),
            only_key: watch::Sender::new(only_key),
            challenge: Mutex::new(rand::random()),
            has_obeyed: AtomicBool::new(false),
            was_provisional: AtomicBool::new(home.join(PROVISIONAL_FILE).exists()),
        })
    }

    /// The directory of the replica's settings.
    pub(crate) fn home(&self) -> &Path {
        &self.home
    }

    /// Whether members are kept out.
    pub fn is_closed(&self) -> bool {
        self.only_key().is_some()
    }

    /// Whether this process has had an order.
    pub(crate) fn has_obeyed(&self) -> bool {
        self.has_obeyed.load(Ordering::Relaxed)
    }

    /// Whether its own key has closed it, in this process or an earlier one.
    pub(crate) fn is_closed_without_approvers(&self) -> bool {
        self.is_closed() && self.home.join(UNAPPROVED_FILE).exists()
    }

    /// The key that it honours, and whether it is closed only because one peer is. That peer may merely have
    /// missed the opening, so such a closing closes no other voter, and ends without an order.
    pub fn closing(&self) -> (Option<KeyId>, bool) {
        let only_key = self.only_key();
        (only_key, only_key.is_some() && self.was_provisional.load(Ordering::SeqCst))
    }

    pub(crate) fn only_key(&self) -> Option<KeyId> {
        *self.only_key.borrow()
    }

    /// Closes the replica as most are closed, by what each of them honours. An order goes before that,
    /// since `kestrel open` does not reach all replicas at the same instant.
    ///
    /// After an error the replica must stop: once restarted, it might hear too few to close again.
    pub fn follow(&self, only_keys: &[Option<KeyId>]) -> io::Result<()> {
        let closed = Vec::from_iter(only_keys.iter().flatten().copied());
        if 2 * closed.len() <= only_keys.len() {
            return Ok(());
        }
        let _no_order_meanwhile = self.challenge.lock();
        let votes = |key: &KeyId| closed.iter().filter(|it| *it == key).count();
        let own = self.only_key();
        let only_key = closed.iter().copied().max_by_key(votes);
        // Any key is better than being open, but only a majority's replaces another.
        let is_agreed = only_key.is_some_and(|key| 2 * votes(&key) > only_keys.len());
        let is_better = own.is_none() || is_agreed && only_key != own;
        if !is_better || self.has_obeyed.load(Ordering::Relaxed) {
            return Ok(());
        }
        tracing::info!("closed to members, because most replicas are");
        self.adopt(only_key, false)
    }

    /// For a released voter, which gets no more orders. It opens if most voters serve their members.
    pub fn follow_as_released(&self, are_most_open: bool) -> io::Result<()> {
        let _no_order_meanwhile = self.challenge.lock();
        self.has_obeyed.store(false, Ordering::Relaxed);
        if !are_most_open || !self.is_closed() {
            return Ok(());
        }
        tracing::info!("open to members, because most voters are");
        self.adopt(None, false)
    }

    /// For an observer, which gets no orders, but which a recovery may make a voter. It is closed to all but
    /// `only_key`, or open.
    pub fn follow_as_observer(&self, only_key: Option<KeyId>) -> io::Result<()> {
        let _no_order_meanwhile = self.challenge.lock();
        if only_key == self.only_key() || self.has_obeyed() {
            return Ok(());
        }
        let state = if only_key.is_some() { "closed" } else { "open" };
        tracing::info!("{state} to members, as the voters are");
        let (own, is_provisional) = self.closing();
        self.adopt(only_key, only_key.is_some() && (own.is_none() || is_provisional))
    }

    fn adopt(&self, only_key: Option<KeyId>, is_provisional: bool) -> io::Result<()> {
        if only_key.is_some() {
            self.was_provisional.store(is_provisional, Ordering::SeqCst);
        }
        self.only_key.send_replace(only_key);
        mark_with(&self.home, only_key, is_provisional.then_some(PROVISIONAL_FILE)).map_err(
            |error| {
                let path = self.home.join(CLOSED_FILE);
                io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
            },
        )
    }

    /// Holds a key while it is closed.
    pub fn watch(&self) -> watch::Receiver<Option<KeyId>> {
        self.only_key.subscribe()
    }

    /// Fails if the replica is closed to this caller.
    pub fn admit(&self, caller: Identity) -> Result<(), Problem> {
        match *self.only_key.borrow() {
            Some(key) if caller != (Identity { member: MemberId::OPERATOR, key }) => {
                let detail = format!(
                    "the operator has not yet opened this replica after a restore or a recovery, \
                     and it honours only the operator's key {key}"
                );
                Err(retryable(ProblemCode::Stalled, detail))
            }
            _ => Ok(()),
        }
    }

    /// Carries out the request's order if it has one, and returns the next challenge.
    pub(crate) fn obey(
        &self,
        request: &pb::SetClosedRequest,
        cluster: ClusterId,
        commanding_key: &VerifyingKey,
    ) -> Result<u64, Problem> {
        let mut challenge = self.challenge.lock();
        if request.signature.is_empty() {
            return Ok(*challenge);
        }
        let only_key = request.only_key.map(KeyId);
        let order = lockout_order(cluster, *challenge, only_key);
        Signature::from_slice(&request.signature)
            .and_then(|signature| commanding_key.verify_strict(&order, &signature))
            .map_err(|_| {
                let detail = "that is not this replica's signature, or its order's holder's, of its present challenge";
                Problem::new(ProblemCode::Unauthenticated, detail)
            })?;
        self.has_obeyed.store(true, Ordering::Relaxed);
        mark_ordered(&self.home, only_key, request.warrant.is_some()).map_err(|error| {
            retryable(
                ProblemCode::Internal,
                format!("cannot change the file {CLOSED_FILE}: {error}"),
            )
        })?;
        if only_key.is_some() {
            self.was_provisional.store(false, Ordering::SeqCst);
        }
        self.only_key.send_replace(only_key);
        tracing::info!("{} to members", if only_key.is_some() { "closed" } else { "opened" });
        *challenge = rand::random();
        Ok(*challenge)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::Signer;
    use kestrel_types::SigningKey;

    use super::*;

    #[test]
    fn an_order_needs_the_replicas_key_works_once_and_outlasts_a_restart() {
        let (home, cluster) = (tempfile::tempdir().unwrap(), ClusterId::default());
        let [own, other] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let lockout = MemberLockout::load(home.path()).unwrap();
        let give = |request: &_| lockout.obey(request, cluster, &own.verifying_key());
        let order = |signer: &SigningKey, only_key: Option<u32>| {
            let challenge = give(&pb::SetClosedRequest::default()).unwrap();
            let signature = signer.sign(&lockout_order(cluster, challenge, only_key.map(KeyId)));
            pb::SetClosedRequest { only_key, signature: signature.to_bytes().into(), warrant: None }
        };
        let admitted = |lockout: &MemberLockout| {
            let caller = |(member, key)| Identity { member: MemberId(member), key: KeyId(key) };
            [(0, 2), (0, 1), (1, 2)].map(|it| lockout.admit(caller(it)).is_ok())
        };
        let old_opening = order(&own, None);
        give(&old_opening).unwrap();
        give(&order(&own, Some(2))).unwrap();
        let altered = pb::SetClosedRequest { only_key: None, ..order(&own, Some(2)) };
        for opening in [old_opening, order(&other, None), altered] {
            assert!(give(&opening).is_err());
        }
        assert_eq!(
            [&lockout, &MemberLockout::load(home.path()).unwrap()].map(admitted),
            [[true, false, false]; 2]
        );

        give(&order(&own, None)).unwrap();
        assert_eq!(
            [&lockout, &MemberLockout::load(home.path()).unwrap()].map(admitted),
            [[true; 3]; 2]
        );

        lockout.follow(&[None, Some(KeyId(2)), Some(KeyId(2))]).unwrap();
        assert!(!lockout.is_closed(), "the others have yet to get their order");
    }

    #[test]
    fn a_closing_on_one_peers_word_is_still_provisional_after_a_restart() {
        let (home, key) = (tempfile::tempdir().unwrap(), Some(KeyId(2)));
        let started = || MemberLockout::load(home.path()).unwrap();
        started().follow_as_observer(key).unwrap();
        assert_eq!(started().closing(), (key, true));
        started().follow_as_observer(None).unwrap();
        started().follow(&[key]).unwrap();
        assert_eq!(started().closing(), (key, false));
    }

    #[test]
    fn a_replica_follows_only_a_majority_that_is_closed() {
        let home = tempfile::tempdir().unwrap();
        let lockout = MemberLockout::load(home.path()).unwrap();
        let follow =
            |keys: [u32; 7]| lockout.follow(&keys.map(|id| (id > 0).then_some(KeyId(id)))).unwrap();
        follow([0, 0, 0, 0, 2, 2, 2]);
        assert!(!lockout.is_closed());
        follow([0, 0, 0, 2, 2, 2, 1]);
        follow([0; 7]);
        follow([2, 0, 0, 0, 1, 1, 1]);
        assert_eq!(lockout.only_key(), Some(KeyId(2)));
        assert_eq!(MemberLockout::load(home.path()).unwrap().only_key(), Some(KeyId(2)));
    }
}
