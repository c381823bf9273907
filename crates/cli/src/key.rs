//! `kestrel key`: makes and shows a key on the machine that holds it, with no connection.

use std::{
    fmt, fs,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kestrel_client::Key;
use kestrel_server::sync_parent;
use kestrel_types::{
    Credential, Digest, Identity, KeyId, MemberId, MemberKey, PublicKey, Role, Signature,
    SigningKey, registration_message,
};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::{
    layout::create_private_dir,
    member::session::{parse_key, read_key},
    output::show,
    token_key::{TokenArgs, TokenFile},
};

/// The id of the key that a member is admitted with.
pub(crate) const FIRST_KEY: KeyId = KeyId(1);

/// What is wrong with a registration whose proof fails.
pub(crate) const FALSE_PROOF: &str = "the registration is not signed by the key that it names, so it may have been \
    mistyped or altered. Ask the key's holder for it again";

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make a signing key, and print the registration by which the ledger can be given it.
    New {
        /// Whose key it is. The operator and its approvers are member 0.
        member: MemberId,
        /// An id that none of the member's keys has had.
        #[arg(long)]
        id: KeyId,
        /// The file to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        token: TokenArgs,
    },
    /// Make the key with which a replica on this machine will vote, and print its public half for
    /// `kestrel init --replica-keys` or `kestrel roster admit`.
    NewReplica {
        /// The file to create. It goes into the replica's directory as signing.key.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print a key's id, its public half and its registration. A replica's key has only the public half.
    Show { file: PathBuf },
    /// Print the bearer key that goes with a signing key. With that, `curl` can read and cannot pay.
    Bearer { file: PathBuf },
}

/// All that the ledger needs of a signing key, written `kestrel-registration_<member>_<id>_<hash>_<public key>`.
/// That of an operator's key has its [proof](MemberKey::proof) before the public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Registration {
    pub(crate) identity: Identity,
    hash: Digest,
    pub(crate) proof: Option<Signature>,
    public_key: PublicKey,
}

/// A key and its public half, for which no token need be asked.
struct Public(MemberKey, Option<PublicKey>);

impl From<MemberKey> for Public {
    fn from(key: MemberKey) -> Self {
        let public_key = key.public_key();
        Self(key, public_key)
    }
}

pub(crate) fn run(command: &Command, json: bool) -> Result<ExitCode> {
    let file = match command {
        &Command::New { member, id, ref out, ref token } => {
            let identity = Identity { member, key: id };
            let text = match TokenFile::create(token, identity)? {
                Some(in_token) => in_token.export()?,
                None => new_key(identity, true).export(),
            };
            write_new(out, &text).with_context(|| format!("cannot write {}", out.display()))?;
            out
        }
        Command::NewReplica { out } => {
            let key = SigningKey::from_bytes(&rand::random());
            write_new(out, &hex::encode(key.as_bytes()))
                .with_context(|| format!("cannot write {}", out.display()))?;
            return show_replica_key(&key, json);
        }
        Command::Show { file } => match read_replica_key(file) {
            Ok(key) => return show_replica_key(&key, json),
            Err(_) => file,
        },
        Command::Bearer { file } => {
            let bearer = read_key(file)?.reveal();
            return show(json, &json!({ "bearer": bearer }), bearer);
        }
    };
    let Public(key, public_key) =
        parse_key(file, |it| Ok(Public(it.bearer()?, Some(it.public_key))))?;
    let Identity { member, key: id } = key.identity;
    let mut summary = json!({ "member": member, "key": id });
    let Some(public_key) = public_key else {
        return show(json, &summary, format_args!("bearer key {id} of member {member}"));
    };
    let proof = (member == MemberId::OPERATOR).then(|| prove(file, public_key)).transpose()?;
    let registration = Registration { identity: key.identity, hash: key.hash(), proof, public_key };
    summary["public_key"] = json!(public_key.to_string());
    summary["registration"] = json!(registration.to_string());
    let text = format!(
        "signing key {id} of member {member}\n  public key    {public_key}\n  \
         registration  {registration}\nShow the public key to anybody, and the registration only to the operator."
    );
    show(json, &summary, text)
}

/// Has the key in this file sign its own registration.
fn prove(file: &Path, public_key: PublicKey) -> Result<Signature> {
    let Key { bearer, signer } = parse_key(file, TokenFile::key)?;
    let message = registration_message(bearer.identity, bearer.hash(), public_key);
    let proof = signer.context("it is no signing key")?.sign(&message);
    proof.with_context(|| format!("the key in {} has not signed its registration", file.display()))
}

fn show_replica_key(key: &SigningKey, json: bool) -> Result<ExitCode> {
    let public_key = hex::encode(key.verifying_key());
    show(json, &json!({ "public_key": public_key }), public_key)
}

pub(crate) fn read_replica_key(path: &Path) -> Result<SigningKey> {
    let seed = hex::FromHex::from_hex(fs::read_to_string(path)?.trim()).ok();
    Ok(SigningKey::from_bytes(&seed.with_context(|| format!("{} holds no key", path.display()))?))
}

/// A random signing key, or else a random bearer key.
pub(crate) fn new_key(identity: Identity, signs: bool) -> MemberKey {
    match signs {
        true => MemberKey::signing(identity, rand::random()),
        false => MemberKey { identity, secret: rand::random(), signer: None },
    }
}

pub(crate) fn write_key(path: &Path, key: &MemberKey) -> Result<()> {
    write_new(path, &key.export())
}

/// The file appears whole or not at all, and never replaces another command's.
pub(crate) fn write_new(path: &Path, secret: &str) -> Result<()> {
    ensure!(!path.exists(), "it exists, and a key is never replaced: name a new file");
    path.parent().map_or(Ok(()), create_private_dir)?;
    let mut draft = NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
    writeln!(draft, "{secret}")?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path)?;
    Ok(sync_parent(path)?)
}

impl Registration {
    pub(crate) fn credential(self, role: Role) -> Credential {
        Credential { hash: self.hash, role, public_key: Some(self.public_key) }
    }

    /// Fails if it has no proof. A threshold that needs a key which nobody holds would stop every order for good.
    pub(crate) fn ensure_proof(self) -> Result<()> {
        ensure!(
            self.proof.is_some(),
            "an approver's registration must prove that somebody holds its key. Have the approver print it again \
             with `kestrel key show FILE` of release 0.5.0 or later"
        );
        Ok(())
    }

    /// Fails if it has a proof that its key has not made.
    pub(crate) fn ensure_genuine(self) -> Result<()> {
        let message = registration_message(self.identity, self.hash, self.public_key);
        ensure!(self.proof.is_none_or(|it| self.public_key.has_signed(&message, &it)), FALSE_PROOF);
        Ok(())
    }

    fn parse(text: &str) -> Option<Self> {
        let parts = Vec::from_iter(text.trim().split('_'));
        let ["kestrel-registration", member, key, hash, ref proof @ .., public_key] = parts[..]
        else {
            return None;
        };
        let proof = match proof {
            [] => None,
            [proof] => Some(Signature::from_bytes(&hex::FromHex::from_hex(proof).ok()?)),
            _ => return None,
        };
        Some(Self {
            identity: Identity { member: member.parse().ok()?, key: key.parse().ok()? },
            hash: Digest(hex::FromHex::from_hex(hash).ok()?),
            proof,
            public_key: public_key.parse().ok().filter(|it: &PublicKey| it.checked().is_some())?,
        })
    }
}

impl fmt::Display for Registration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { identity: Identity { member, key }, hash, proof, public_key } = self;
        let proof = proof.map(|it| hex::encode(it.to_bytes()) + "_").unwrap_or_default();
        write!(f, "kestrel-registration_{member}_{key}_{hash}_{proof}{public_key}")
    }
}

impl FromStr for Registration {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse(text).ok_or("that is not a registration, as `kestrel key show` prints it")
    }
}
