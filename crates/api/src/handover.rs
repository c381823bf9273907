//! Handovers, to and from the wire and the files that keep them.

use std::{fs, io, io::Write, path::Path};

use kestrel_types::{ClusterKeys, Finality, Handover, Unproven};
use prost::Message;

use crate::{Invalid, pb, proof::digest};

impl From<&Handover> for pb::Handover {
    fn from(handover: &Handover) -> Self {
        Self {
            finality: Some((&handover.finality()).into()),
            roster: Some((&handover.roster).into()),
            balances: handover.balances.0.into(),
            remainder: handover.remainder.0.into(),
        }
    }
}

impl TryFrom<pb::Handover> for Handover {
    type Error = Invalid;

    fn try_from(handover: pb::Handover) -> Result<Self, Invalid> {
        let parts = handover.finality.filter(|it| it.descendants.is_empty()).zip(handover.roster);
        let (finality, roster) = parts.ok_or(Invalid("a handover has one header and a roster"))?;
        let Finality { header, certificate, .. } = finality.try_into()?;
        let (balances, remainder) = (digest(&handover.balances)?, digest(&handover.remainder)?);
        Ok(Self { header, certificate, roster: roster.try_into()?, balances, remainder })
    }
}

/// The message `Handover` in hex, as profiles and files have it.
pub fn to_hex(handover: &Handover) -> String {
    hex::encode(pb::Handover::from(handover).encode_to_vec())
}

/// Reads what [`to_hex`] wrote. It verifies nothing.
pub fn from_hex(text: &str) -> Result<Handover, Invalid> {
    let message = hex::decode(text).ok().and_then(|it| pb::Handover::decode(&it[..]).ok());
    message.ok_or(Invalid("a handover is written as its message, in hex"))?.try_into()
}

/// Extends `keys` by a file that has one handover on each line, if there is such a file. It stops at any that
/// their timeline has given up. After an error, `keys` has those that came before the bad one.
pub fn load(path: &Path, keys: &mut ClusterKeys) -> io::Result<()> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        text => text?,
    };
    for line in text.lines() {
        match keys.extend(from_hex(line).map_err(io::Error::other)?) {
            Err(Unproven::OtherTimeline) => break,
            extended => _ = extended.map_err(io::Error::other)?,
        }
    }
    Ok(())
}

/// Durably replaces such a file, unless there is no handover. Several processes may do so at once.
pub fn save(path: &Path, handovers: &[Handover]) -> io::Result<()> {
    if handovers.is_empty() && !path.exists() {
        return Ok(());
    }
    let dir = std::path::absolute(path)?.with_file_name(".");
    let public = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    let mut draft = tempfile::Builder::new().permissions(public).tempfile_in(&dir)?;
    handovers.iter().try_for_each(|it| writeln!(draft, "{}", to_hex(it)))?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    fs::File::open(dir)?.sync_all()
}
