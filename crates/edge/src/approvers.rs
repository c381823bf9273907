//! Whose signature a replica demands on an order to close, recover or open it.
//!
//! An empty or old disk does not know the operator's keys. So the replica keeps the ledger's approvers in a
//! file beside its settings, which it renews while it serves. With that file it obeys whoever has their
//! warrant. Without it, the approvers of its state stand in, unless a second file shows that approvals have
//! ended since. It obeys its own key only if it knows of no approvers.

use std::{fs, io, path::Path, time::UNIX_EPOCH};

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{Approvers, ClusterId, Height, Power, PublicKey, Timestamp, VerifyingKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const FILE: &str = "approvers.toml";
const HEADING: &str = "# Who must approve a recovery. The replica rewrites this when the ledger's approvers change.\n";
/// Says that the ledger requires no approvals, which an empty or old disk cannot know.
const ENDED_FILE: &str = "no-approvers.toml";
/// The public keys of the operator's revoked keys. No order in their favour holds.
const REVOKED_FILE: &str = "revoked-keys.toml";

#[derive(Default, Serialize, Deserialize)]
struct Revoked {
    public_keys: Vec<PublicKey>,
}

#[derive(Serialize, Deserialize)]
struct Ended {
    /// The ledger had no approvers at this height. Without one, the operator vouches that it has none now.
    height: Option<Height>,
}

/// The approvers of a replica's final state, which may be old, and its height.
pub(crate) type InState = (Option<Approvers>, Height);

/// What a caller with no warrant is told.
pub const NEEDS_ORDER: &str = "this takes an order that the approvers have signed. Run the command with \
    --propose FILE, have them run `kestrel order approve FILE --key KEY`, and run it again with --order FILE";

/// The approvers that the replica with this directory knows of.
pub fn read_approvers(home: &Path) -> io::Result<Option<Approvers>> {
    read(home, FILE)
}

fn read<T: DeserializeOwned>(home: &Path, name: &str) -> io::Result<Option<T>> {
    let path = home.join(name);
    let unusable = |why: String| io::Error::other(format!("cannot read {}: {why}", path.display()));
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(unusable(error.to_string())),
        Ok(text) => {
            toml::from_str(&text).map(Some).map_err(|error| unusable(error.message().into()))
        }
    }
}

/// Durably replaces them, unless they are the same.
pub fn write_approvers(home: &Path, approvers: Option<&Approvers>) -> io::Result<()> {
    if read_approvers(home).is_ok_and(|known| known.as_ref() == approvers) {
        return Ok(());
    }
    let home = RealDisk::new(Path::new(".").join(home))?;
    match approvers.map(toml::to_string_pretty).transpose().map_err(io::Error::other)? {
        Some(text) => home.replace(FILE, (HEADING.to_owned() + &text).as_bytes()),
        None => home.remove(FILE).and_then(|()| home.sync()),
    }
}

/// Durably records that the ledger has no approvers at this height, or forgets that it had none.
pub(crate) fn write_ended(home: &Path, height: Option<Height>) -> io::Result<()> {
    let disk = RealDisk::new(Path::new(".").join(home))?;
    if height.is_some() {
        let text = toml::to_string(&Ended { height }).map_err(io::Error::other)?;
        disk.replace(ENDED_FILE, text.as_bytes())
    } else if home.join(ENDED_FILE).exists() {
        disk.remove(ENDED_FILE).and_then(|()| disk.sync())
    } else {
        Ok(())
    }
}

/// The operator's keys that this replica has ever seen revoked, whatever its disk holds now.
pub(crate) fn read_revoked(home: &Path) -> io::Result<Vec<PublicKey>> {
    Ok(read::<Revoked>(home, REVOKED_FILE)?.unwrap_or_default().public_keys)
}

/// Durably adds to them.
pub(crate) fn add_revoked(home: &Path, keys: &[PublicKey]) -> io::Result<()> {
    let known = read_revoked(home)?;
    let new = Vec::from_iter(keys.iter().filter(|it| !known.contains(it)).copied());
    if new.is_empty() {
        return Ok(());
    }
    let text = toml::to_string_pretty(&Revoked { public_keys: [known, new].concat() });
    let text = text.map_err(io::Error::other)?;
    RealDisk::new(Path::new(".").join(home))?.replace(REVOKED_FILE, text.as_bytes())
}

/// The key that must have signed an order which comes with this `warrant`.
pub(crate) fn commanding_key(
    home: &Path,
    (cluster, own_key): (ClusterId, VerifyingKey),
    (in_state, height): InState,
    warrant: Option<&pb::Warrant>,
) -> Result<VerifyingKey, Problem> {
    let denied = |detail: String| Problem::new(ProblemCode::Unauthenticated, detail);
    let unreadable = |name| denied(format!("its {name} cannot be read"));
    let (approvers, source) = match read_approvers(home).map_err(|_| unreadable(FILE))? {
        None if in_state.is_some() => {
            let ended = read::<Ended>(home, ENDED_FILE).map_err(|_| unreadable(ENDED_FILE))?;
            let is_later = ended.is_some_and(|it| it.height.is_none_or(|it| it > height));
            let source = format!(
                "the approvers on its disk, as it has no {FILE}. If they have changed since, copy another replica's \
                 {FILE}, or its {ENDED_FILE} if approvals have ended"
            );
            (in_state.filter(|_| !is_later), Some(source))
        }
        in_file => (in_file, None),
    };
    let (approvers, warrant) = match (approvers, warrant) {
        (None, None) => return Ok(own_key),
        (None, Some(_)) => return Err(denied(format!("it has no {FILE}: copy another replica's"))),
        (Some(_), None) => {
            let why = source.map(|it| format!(". It goes by {it}")).unwrap_or_default();
            return Err(denied(format!("{NEEDS_ORDER}{why}")));
        }
        (Some(approvers), Some(warrant)) => (approvers, warrant.clone().try_into()?),
    };
    let source = source.unwrap_or_else(|| format!("its {FILE}"));
    let now = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
    let power = approvers.check(&warrant, cluster, now);
    let holder = match power.map_err(|why| denied(format!("{why}, by its clock and {source}")))? {
        Power::Recover(holder) => holder.checked(),
        Power::Restore(..) => None,
    };
    holder.ok_or_else(|| denied("the order does not allow a recovery".into()))
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Digest, SigningKey};

    use super::*;

    #[test]
    fn only_a_later_end_of_approvals_lets_a_replica_without_its_file_obey_its_own_key() {
        let (home, own) = (tempfile::tempdir().unwrap(), SigningKey::from_bytes(&[1; 32]));
        let public_keys = vec![PublicKey(Digest([2; 32]))];
        let approvers = Approvers { approvals: 1.try_into().unwrap(), public_keys };
        let obeys = |in_state: Option<&Approvers>| {
            let own = (ClusterId::default(), own.verifying_key());
            commanding_key(home.path(), own, (in_state.cloned(), Height(10)), None).is_ok()
        };
        for (ended, expected) in [(None, false), (Some(11), true), (Some(9), false), (None, false)]
        {
            write_ended(home.path(), ended.map(Height)).unwrap();
            assert_eq!((obeys(Some(&approvers)), obeys(None)), (expected, true), "{ended:?}");
        }
        fs::write(home.path().join(ENDED_FILE), "").unwrap();
        assert!(obeys(Some(&approvers)));
        write_approvers(home.path(), Some(&approvers)).unwrap();
        assert!(!obeys(None));
    }
}
