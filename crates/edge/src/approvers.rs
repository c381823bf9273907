//! Whose signature a replica demands on an order to close, recover or open it.
//!
//! An empty or old disk does not know the operator's keys. So the replica keeps the ledger's approvers in a
//! file beside its settings, which it renews while it serves. With that file it obeys whoever has their
//! warrant. Without it, as on a ledger that requires no approvals, it obeys its own key.

use std::{fs, io, path::Path, time::UNIX_EPOCH};

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{Approvers, ClusterId, Power, PublicKey, Timestamp, VerifyingKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const FILE: &str = "approvers.toml";
const HEADING: &str = "# Who must approve a recovery. The replica rewrites this when the ledger's approvers change.\n";
/// The public keys of the operator's revoked keys. No order in their favour holds.
const REVOKED_FILE: &str = "revoked-keys.toml";

#[derive(Default, Serialize, Deserialize)]
struct Revoked {
    public_keys: Vec<PublicKey>,
}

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
    warrant: Option<&pb::Warrant>,
) -> Result<VerifyingKey, Problem> {
    let denied = |detail: String| Problem::new(ProblemCode::Unauthenticated, detail);
    let approvers =
        read_approvers(home).map_err(|_| denied(format!("its {FILE} cannot be read")))?;
    let (approvers, warrant) = match (approvers, warrant) {
        (None, None) => return Ok(own_key),
        (None, Some(_)) => return Err(denied(format!("it has no {FILE}: copy another replica's"))),
        (Some(_), None) => return Err(denied(NEEDS_ORDER.into())),
        (Some(approvers), Some(warrant)) => (approvers, warrant.clone().try_into()?),
    };
    let now = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
    let power = approvers.check(&warrant, cluster, now);
    let holder = match power.map_err(|why| denied(format!("{why}, by its clock and its {FILE}")))? {
        Power::Recover(holder) => holder.checked(),
        Power::Restore(..) => None,
    };
    holder.ok_or_else(|| denied("the order does not allow a recovery".into()))
}
