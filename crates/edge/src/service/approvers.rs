//! Renews the replica's [files of approvers and revoked keys](crate::approvers) from the ledger.

use std::{io, path::Path, sync::Arc, time::Duration};

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_ledger::FinalState;
use kestrel_types::{Approvers, Height, MemberId, PublicKey, VerifyingKey};

use super::{Service, turned_away};
use crate::approvers::{
    add_revoked, commanding_key, read_approvers, read_revoked, write_approvers, write_ended,
};

const INTERVAL: Duration = Duration::from_secs(1);

/// The operator's signing keys, as the ledger has them.
#[derive(Clone, PartialEq)]
struct Signers {
    approvers: Option<Approvers>,
    in_force: Vec<PublicKey>,
    revoked: Vec<PublicKey>,
}

/// How a closed replica came to be so.
#[derive(Clone, Copy, PartialEq)]
struct Closed {
    by_order: bool,
    without_approvers: bool,
}

impl Signers {
    fn of(state: &FinalState<'_>) -> Self {
        let keys = state.member(MemberId::OPERATOR).map(|it| it.keys).unwrap_or_default();
        let [in_force, revoked] = [false, true].map(|revoked| {
            let keys = keys.iter().filter(|it| it.revoked == revoked);
            keys.filter_map(|it| it.credential.public_key).collect()
        });
        Self { approvers: state.approvers(), in_force, revoked }
    }

    /// What the `file` of a closed replica becomes. A recovery may have lost changes that the file has. So a
    /// file that has passed an order, or that lists a key which the ledger has never had, takes only the
    /// changes that the ledger has made since it had the approvers `before`.
    fn amend(
        &self,
        mut file: Approvers,
        before: Option<&Approvers>,
        has_passed_order: bool,
    ) -> Option<Approvers> {
        let was_approver = |key: &PublicKey| before.is_some_and(|it| it.public_keys.contains(key));
        let is_older =
            file.public_keys.iter().any(|it| self.revoked.contains(it) && !was_approver(it));
        file.public_keys.retain(|it| !self.revoked.contains(it));
        let is_newer = file.public_keys.iter().any(|it| !self.in_force.contains(it));
        if is_older || !(is_newer || has_passed_order) {
            return self.approvers.clone();
        }
        let Some(now) = &self.approvers else { return before.is_none().then_some(file) };
        for key in now.public_keys.iter().filter(|it| !was_approver(it)) {
            if !file.public_keys.contains(key) {
                file.public_keys.push(*key);
            }
        }
        if before.is_none_or(|it| it.approvals != now.approvals) {
            file.approvals = now.approvals;
        }
        let can_approve = file.public_keys.len() >= file.approvals.get().into();
        Some(if can_approve { file } else { now.clone() })
    }

    /// `closed` is `None` for an open replica.
    fn write(
        &self,
        home: &Path,
        at: Height,
        before: &Self,
        closed: Option<Closed>,
    ) -> io::Result<()> {
        let approvers = match (closed, read_approvers(home)) {
            (Some(Closed { by_order, .. }), Ok(Some(file))) => {
                self.amend(file, before.approvers.as_ref(), by_order)
            }
            // The recovery has lost the end of approvals. The key that closed the replica must be able to open it.
            (Some(it), Ok(None)) if it.without_approvers && self.approvers == before.approvers => {
                None
            }
            _ => self.approvers.clone(),
        };
        if self.approvers.is_none() {
            write_ended(home, Some(at))?;
        }
        write_approvers(home, approvers.as_ref())?;
        if approvers.is_some() {
            write_ended(home, None)?;
        }
        add_revoked(home, &self.revoked)
    }
}

impl Service {
    /// A replica that does not serve may be far behind, so it leaves the files alone.
    pub async fn keep_approvers(self: Arc<Self>) {
        let (mut serving, mut written) = (self.serving(), None);
        loop {
            let is_serving = *serving.borrow_and_update();
            let look = self.gateway.inspect(|state, _| (Signers::of(state), state.header().height));
            let Ok((signers, height)) = look.await else { return };
            self.approvers_in_state.send_replace(Some((signers.approvers.clone(), height)));
            let lockout = self.lockout();
            let closed = lockout.is_closed().then(|| Closed {
                by_order: lockout.has_obeyed(),
                without_approvers: lockout.is_closed_without_approvers(),
            });
            let seen = (signers, closed);
            if is_serving && written.as_ref() != Some(&seen) {
                let (home, (now, closed)) = (lockout.home().to_owned(), seen.clone());
                let before = written.as_ref().unwrap_or(&seen).0.clone();
                match tokio::task::spawn_blocking(move || now.write(&home, height, &before, closed))
                    .await
                {
                    Ok(Err(error)) => tracing::warn!("cannot write the file of approvers: {error}"),
                    _ => written = Some(seen),
                }
            }
            if let Ok(Err(_)) = tokio::time::timeout(INTERVAL, serving.changed()).await {
                return;
            }
        }
    }

    /// The key that must have signed an order to close, recover or open this replica.
    pub(super) async fn commanding_key(
        &self,
        warrant: Option<&pb::Warrant>,
    ) -> Result<VerifyingKey, Problem> {
        let (own, home) = (self.gateway.identity().key().verifying_key(), self.lockout().home());
        // The caller may be a stranger, who must not cause a look at the state.
        let in_state = self
            .approvers_in_state
            .subscribe()
            .wait_for(Option::is_some)
            .await
            .map(|it| it.clone());
        let (mut approvers, height) =
            in_state.ok().flatten().expect("the service holds the sender");
        // The recovery may have brought approvals back.
        approvers.take_if(|_| self.lockout().is_closed_without_approvers());
        let key =
            commanding_key(home, (self.gateway.cluster(), own), (approvers, height), warrant)?;
        if warrant.is_none() {
            return Ok(key);
        }
        // The file may lag behind the ledger by a moment, and an old or empty disk behind the file.
        let denied = |detail: String| Problem::new(ProblemCode::Unauthenticated, detail);
        let in_file = read_revoked(home).map_err(|error| denied(error.to_string()))?;
        let in_ledger = self.gateway.inspect(|state, _| Signers::of(state).revoked).await;
        if in_ledger.map_err(turned_away)?.iter().chain(&in_file).any(|it| it.0.0 == key.to_bytes())
        {
            let detail = "the order is given to a key that has been revoked: propose one for another, with --key";
            return Err(denied(detail.into()));
        }
        Ok(key)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::Digest;

    use super::*;

    fn keys(names: &str) -> Vec<PublicKey> {
        names.bytes().map(|name| PublicKey(Digest([name; 32]))).collect()
    }

    fn two_of(names: &str) -> Approvers {
        Approvers { approvals: 2.try_into().unwrap(), public_keys: keys(names) }
    }

    #[test]
    fn a_closed_replica_takes_changes_of_the_approvers_but_does_not_go_back() {
        for (file, before, now, revoked, has_passed_order, expected) in [
            ("abd", "abc", "abc", "", false, "abd"),
            ("ab", "abc", "abc", "", true, "ab"),
            ("ab", "abc", "abc", "", false, "abc"),
            ("abd", "abc", "abce", "", true, "abde"),
            ("abd", "abc", "bc", "a", true, "bd"),
            ("ab", "abc", "bc", "a", true, "bc"),
            ("abc", "abd", "abd", "c", true, "abd"),
        ] {
            let ledger = Signers {
                approvers: Some(two_of(now)),
                in_force: keys(now),
                revoked: keys(revoked),
            };
            let amended = ledger.amend(two_of(file), Some(&two_of(before)), has_passed_order);
            assert_eq!(amended, Some(two_of(expected)), "{file}, {before}, {now}");
        }
    }

    #[test]
    fn a_revocation_that_the_ledger_has_lost_stays_in_the_file() {
        let home = tempfile::tempdir().unwrap();
        ["ab", "a", "ac"].iter().for_each(|it| add_revoked(home.path(), &keys(it)).unwrap());
        assert_eq!(read_revoked(home.path()).unwrap(), keys("abc"));
    }
}
