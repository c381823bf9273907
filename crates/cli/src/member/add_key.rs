//! Makes a member's key and adds it, so that no key is ever in force and lost.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Decision, Error, Freshness};
use kestrel_server::sync_parent;
use kestrel_types::{
    Admin, Credential, Identity, KeyId, MemberId, MemberKey, Operation, Outcome, Refusal, Role, Seq,
};

use super::{
    number::{Numbering, Submitted},
    proposal::rules,
    session::{Connection, Session, read_key},
};
use crate::{
    key::{FALSE_PROOF, FIRST_KEY, Registration, new_key, write_key},
    layout::create_private_dir,
};

const ARCHIVER_IDS: &str =
    "an archiver's key, and no other, has an id from 4000000000 to 4000000999";

#[derive(clap::Args)]
pub(super) struct KeyFile {
    /// Where to write the key. If this file exists, the key in it is added instead [default: a new
    /// file in keys/ beside the profile]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// What the key may send: full, read, daily or approver.
    #[arg(long, default_value = "full")]
    role: Role,
    /// Make a signing key [default: if yours is one, unless the role is read]
    #[arg(long)]
    signing: bool,
    /// Add the signing key that its holder has made with `kestrel key new`, and write no file.
    #[arg(long, conflicts_with_all = ["out", "signing"])]
    registration: Option<Registration>,
}

pub(super) fn operation(admin: Admin) -> Operation {
    Operation::Admin(Box::new(admin))
}

/// Reports under the admission's number, which is the one that repeats the whole command.
pub(super) async fn give_first_key(
    session: &Session,
    connection: &Connection,
    admitted: Submitted,
    member: MemberId,
    out: KeyFile,
) -> Result<ExitCode> {
    let identity = Identity { member, key: FIRST_KEY };
    match highest_key(session, member, false).await {
        Ok(None) => {}
        Ok(Some(_)) => {
            _ = fs::remove_file(pending_mark(&out.path(connection, identity)));
            return admitted.report(session, &[]);
        }
        Err(error) => return admitted.report_failed_step(session, Err(error), &[]),
    }
    let mark = match timeline(session).await {
        Ok(timeline) => mark_text(&timeline, (admitted.key.client, admitted.key.seq)),
        Err(error) => return admitted.report_failed_step(session, Err(error), &[]),
    };
    let step = async |add: Operation| {
        let added = admitted.step(session, 1, add.clone()).await;
        if let Ok(decision) = added {
            session.remember(&add, decision).await;
        }
        added
    };
    let (added, file) = if let Some(add) = out.registered(member, false)? {
        (step(operation(add)).await, None)
    } else {
        let key = out.read_or_make(session, connection, Some(mark), identity);
        let key = key.map_err(|error| admitted.unfinished(error))?;
        let added = step(operation(key.addition(out.role))).await;
        let file = key.keep_unless_turned_down(&added);
        (added, file)
    };
    match added {
        Ok(Decision { outcome: Outcome::Settled, .. }) => admitted.report(session, file.as_slice()),
        failed => admitted.report_failed_step(session, failed, file.as_slice()),
    }
}

pub(super) async fn add_key(
    session: &Session,
    connection: &Connection,
    numbering: &Numbering,
    (member, is_archiver): (MemberId, bool),
    out: KeyFile,
) -> Result<ExitCode> {
    // The number is looked up last, because the first run's request may settle between the two reads.
    let reads = async {
        let highest = match highest_key(session, member, is_archiver).await {
            lasting @ Err(Error::NotFound(_) | Error::Forbidden(_)) => lasting,
            highest => Ok(highest?),
        };
        let first = numbering.first_use(session).await?.map(|first| first.operation);
        let highest = if first.is_some() { highest.unwrap_or_default() } else { highest? };
        Ok((highest, first, timeline(session).await?))
    };
    let (highest, first, timeline) = match reads.await {
        Ok(read) => read,
        Err(error) => return numbering.give_up(session, error),
    };
    if let Some(first @ Operation::Admin(admin)) = &first
        && let Some((added, Credential { hash, role, public_key })) = admin.added_key()
        && (added.member, added.is_archiver(), role) == (member, is_archiver, out.role)
        && (public_key.is_some() || !out.signing)
    {
        // The file may have been handed over and deleted. A new secret would be a conflict.
        let path = out.path(connection, added);
        let is_that_key = read_key(&path).is_ok_and(|stored| stored.hash() == hash);
        if is_that_key || !out.out.as_deref().is_some_and(Path::exists) {
            let file = is_that_key.then(|| file_field(&path));
            if is_that_key {
                _ = fs::remove_file(pending_mark(&path));
            }
            return submit_addition(session, numbering, first)
                .await?
                .report(session, file.as_slice());
        }
    }
    let identity = next_identity(member, highest, is_archiver)?;
    let mark = numbering.given().map(|it| mark_text(&timeline, (it.client, it.seq)));
    let key = out.read_or_make(session, connection, mark, identity)?;
    let add = fit_to_rules(session, key.addition(out.role)).await?;
    let added = submit_addition(session, numbering, &operation(add)).await?;
    if out.out.is_none() && added.result.is_err() {
        // Without the mark, a repeat only has to name the file.
        _ = fs::write(
            pending_mark(&key.path),
            mark_text(&timeline, (added.key.client, added.key.seq)),
        );
    }
    let file = key.keep_unless_turned_down(&added.result);
    added.report(session, file.as_slice())
}

/// Older rules take no proof with an approver's key, so it is checked here and left out.
pub(super) async fn fit_to_rules(session: &Session, add: Admin) -> Result<Admin> {
    if !matches!(add, Admin::RegisterApprover { .. }) || rules(session).await? >= add.since() {
        return Ok(add);
    }
    ensure!(!add.has_false_proof(), FALSE_PROOF);
    let (identity, credential) = add.added_key().expect("it adds an approver");
    Ok(Admin::adding(identity, credential))
}

async fn submit_addition(
    session: &Session,
    numbering: &Numbering,
    add: &Operation,
) -> Result<Submitted> {
    let added = numbering.submit(session, add.clone()).await?;
    if let Ok(decision) = added.result {
        session.remember(add, decision).await;
    }
    Ok(added)
}

pub(super) fn next_identity(
    member: MemberId,
    highest: Option<KeyId>,
    is_archiver: bool,
) -> Result<Identity> {
    let first = if is_archiver { KeyId::ARCHIVER.start } else { FIRST_KEY };
    let next = highest.map_or(Some(first), |id| id.0.checked_add(1).map(KeyId));
    let identity = Identity { member, key: next.context("no key id is left")? };
    ensure!(identity.is_archiver() == is_archiver, "no key id of that kind is left");
    Ok(identity)
}

pub(super) async fn highest_key(
    session: &Session,
    member: MemberId,
    is_archiver: bool,
) -> Result<Option<KeyId>, Error> {
    let known = session.client.member(member, Freshness::Linearizable);
    let known = session.wait("the member", known).await?.value;
    let lists = if is_archiver {
        [known.archiver_keys, known.revoked_archiver_keys]
    } else {
        [known.keys, known.revoked_keys]
    };
    let own = session.client.identity();
    let can_follow = |id: &KeyId| own.member == MemberId::OPERATOR || own.key.may_add(*id);
    Ok(lists.into_iter().flatten().filter(can_follow).max())
}

impl KeyFile {
    /// The command that adds a key which was made elsewhere, if one was given.
    pub(super) fn registered(&self, member: MemberId, is_archiver: bool) -> Result<Option<Admin>> {
        let Some(given) = self.registration else { return Ok(None) };
        ensure!(given.identity.member == member, "the registration is another member's");
        ensure!(given.identity.is_archiver() == is_archiver, ARCHIVER_IDS);
        // An approver's proof goes with the command, for the ledger to judge.
        if (member, self.role) == (MemberId::OPERATOR, Role::Approver) {
            given.ensure_proof()?;
        } else {
            given.ensure_genuine()?;
        }
        Ok(Some(Admin::adding_proven(given.identity, given.credential(self.role), given.proof)))
    }

    /// Makes a key, and returns the command that adds it with the field that names its file.
    pub(super) fn make_for_order(
        &self,
        session: &Session,
        connection: &Connection,
        identity: Identity,
    ) -> Result<(Admin, Option<Field>)> {
        let key = self.read_or_make(session, connection, None, identity)?;
        _ = fs::remove_file(pending_mark(&key.path));
        Ok((key.addition(self.role), Some(file_field(&key.path))))
    }

    fn path(&self, connection: &Connection, Identity { member, key }: Identity) -> PathBuf {
        let (first, first_id) = if (Identity { member, key }).is_archiver() {
            (connection.layout().archiver_key(), KeyId::ARCHIVER.start)
        } else {
            (connection.layout().key(member), FIRST_KEY)
        };
        let usual =
            if key == first_id { first } else { first.with_extension(format!("{key}.key")) };
        self.out.clone().unwrap_or(usual)
    }

    /// A file at the usual place may hold a leaked key, whose addition and revocation a recovery has both
    /// lost. So it is used only to repeat a command that made it and got no answer, in the same timeline.
    fn read_or_make(
        &self,
        session: &Session,
        connection: &Connection,
        text: Option<String>,
        identity: Identity,
    ) -> Result<StoredKey> {
        let path = self.path(connection, identity);
        let mark = pending_mark(&path);
        if self.out.is_none() && path.exists() {
            ensure!(
                text.is_some() && fs::read_to_string(&mark).ok() == text,
                "{} exists, and may hold a key that was revoked before a recovery or a restore. \
                 To add the key in it, name it with --out. For a new key, give --out a new file",
                path.display()
            );
        } else if self.out.is_none() {
            mark.parent().map_or(Ok(()), create_private_dir)?;
            let written = fs::write(&mark, text.unwrap_or_default());
            written.with_context(|| format!("cannot write {}", mark.display()))?;
        }
        let signs = match self.role {
            Role::Read => self.signing,
            Role::Approver => true,
            Role::Full | Role::Daily => self.signing || session.client.signs(),
        };
        let stored = StoredKey::read_or_make(path, identity, signs)?;
        let (key, path) = (&stored.key, stored.path.display());
        ensure!(
            key.identity.is_archiver() || !identity.is_archiver(),
            "{path} holds no archiver's key: {ARCHIVER_IDS}"
        );
        let can_sign = key.credential(self.role).public_key.is_some();
        ensure!(can_sign || !self.signing, "{path} holds a bearer key, and --signing was given");
        Ok(stored)
    }
}

/// Lies beside a new key's file until the ledger has answered, and holds the command's number and timeline.
fn pending_mark(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("pending")
}

fn mark_text(timeline: &str, (client, seq): (u64, Seq)) -> String {
    format!("--client {client} --seq {seq} in {timeline}\n")
}

/// Names the cluster and the timeline of the linearizable read before it.
async fn timeline(session: &Session) -> Result<String, Error> {
    let header = session.client.header(Some(session.client.token()));
    let (header, _) = session.wait("the timeline", header).await?;
    Ok(format!("{} {}", header.cluster.0, header.term.timeline()))
}

/// The secret is on disk before its hash is sent, so no key can be in force and lost.
struct StoredKey {
    key: MemberKey,
    path: PathBuf,
    is_new: bool,
}

impl StoredKey {
    fn read_or_make(path: PathBuf, identity: Identity, signs: bool) -> Result<Self> {
        let is_new = !path.exists();
        if is_new {
            let key = new_key(identity, signs);
            write_key(&path, &key).with_context(|| format!("cannot write {}", path.display()))?;
        } else if path.is_file() {
            // A run that was killed may have left it unsynced.
            match File::open(&path).and_then(|file| file.sync_all()).and(sync_parent(&path)) {
                // A read-only mount may refuse a sync, and has nothing to lose.
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput
                    ) => {}
                synced => synced.with_context(|| format!("cannot sync {}", path.display()))?,
            }
        }
        let key = read_key(&path)?;
        let is_the_members = key.identity.member == identity.member;
        ensure!(is_the_members, "{} holds another member's key", path.display());
        Ok(Self { key, path, is_new })
    }

    fn addition(&self, role: Role) -> Admin {
        Admin::adding_proven(self.key.identity, self.key.credential(role), self.key.proof())
    }

    /// Deletes a new key that will never be in force, or else returns the field that names its file.
    fn keep_unless_turned_down(self, added: &Result<Decision, Error>) -> Option<Field> {
        if matches!(added, Ok(_) | Err(Error::Conflict)) {
            _ = fs::remove_file(pending_mark(&self.path));
        }
        // Another run may have added the very key in this file.
        let may_be_in_force = [Outcome::Settled, Outcome::Refused(Refusal::KeyExists)];
        let is_refused = added.as_ref().is_ok_and(|it| !may_be_in_force.contains(&it.outcome));
        if self.is_new && (is_refused || *added == Err(Error::Conflict)) {
            // A file that stays is harmless, and the answer must still be reported.
            _ = fs::remove_file(&self.path);
            return None;
        }
        Some(file_field(&self.path))
    }
}

type Field = (&'static str, String);

fn file_field(path: &Path) -> Field {
    ("key_file", path.display().to_string())
}
