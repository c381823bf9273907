//! `kestrel account` and `kestrel member`: the operator's commands.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kestrel_client::{Error, Freshness, Member, Position};
use kestrel_types::{
    AccountId, Admin, Amount, Currency, Identity, KeyId, MemberId, MemberKey, Operation,
};
use serde_json::json;

use super::{
    limits,
    number::{Numbering, Submitted},
    session::{Connection, Session, read_key},
};
use crate::{init::FIRST_KEY, layout::create_private_dir};

#[derive(clap::Args)]
pub(crate) struct AccountArgs {
    #[command(subcommand)]
    command: AccountCommand,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum AccountCommand {
    /// Open an empty account.
    Open {
        account: AccountId,
        /// The member that may debit and read it.
        #[arg(long, value_name = "MEMBER")]
        owner: MemberId,
        /// An ISO 4217 code.
        #[arg(long, default_value = "EUR")]
        currency: Currency,
    },
    /// Create money in an account.
    Issue {
        account: AccountId,
        /// In minor units, such as cents.
        #[arg(long)]
        amount: Amount,
    },
    /// Let an account go below zero.
    Overdraft {
        account: AccountId,
        /// How far, in minor units.
        #[arg(long)]
        limit: Amount,
    },
    /// Stop an account from paying or being paid.
    Freeze { account: AccountId },
    /// Let a frozen account pay and be paid again.
    Unfreeze { account: AccountId },
    /// Close an empty account for ever.
    Close { account: AccountId },
}

fn operation(admin: Admin) -> Operation {
    Operation::Admin(Box::new(admin))
}

pub(super) async fn account(args: AccountArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let admin = match args.command {
        AccountCommand::Open { account, owner, currency } => {
            Admin::OpenAccount { account, owner, currency }
        }
        AccountCommand::Issue { account, amount } => Admin::Issue { account, amount },
        AccountCommand::Overdraft { account, limit } => Admin::SetOverdraft { account, limit },
        AccountCommand::Freeze { account } => Admin::SetFrozen { account, frozen: true },
        AccountCommand::Unfreeze { account } => Admin::SetFrozen { account, frozen: false },
        AccountCommand::Close { account } => Admin::CloseAccount { account },
    };
    args.numbering.submit(&session, operation(admin)).await?.report(&session, &[])
}

#[derive(clap::Args)]
pub(crate) struct MemberArgs {
    #[command(subcommand)]
    command: MemberCommand,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum MemberCommand {
    /// Admit a member, and make its first key.
    Add {
        member: MemberId,
        /// Its name, up to 64 bytes.
        #[arg(long)]
        name: Box<str>,
        #[command(flatten)]
        out: KeyFile,
    },
    /// Show a member's keys, caps, net debits and limits.
    Show { member: MemberId },
    /// Add or revoke a member's keys.
    #[command(subcommand, alias = "key")]
    Keys(KeyCommand),
    /// Bound what a member may pay other members, net of what they pay it.
    Cap {
        member: MemberId,
        /// The bound, in minor units.
        #[arg(long, required_unless_present = "lift")]
        limit: Option<Amount>,
        /// Remove the bound.
        #[arg(long, conflicts_with = "limit")]
        lift: bool,
        /// An ISO 4217 code.
        #[arg(long, default_value = "EUR")]
        currency: Currency,
    },
    #[command(flatten)]
    Limits(limits::Command),
}

#[derive(Subcommand)]
enum KeyCommand {
    /// Make a further key. The ledger gets only its hash.
    Add {
        member: MemberId,
        #[command(flatten)]
        out: KeyFile,
    },
    /// Withdraw a key for ever.
    Revoke { member: MemberId, key_id: KeyId },
}

#[derive(clap::Args)]
struct KeyFile {
    /// Where to write the key. If the file exists, the key in it is added instead [default: in
    /// keys/ beside the profile]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub(super) async fn member(args: MemberArgs, json: bool) -> Result<ExitCode> {
    let MemberArgs { command, numbering, connection } = args;
    let session = connection.open(MemberId::OPERATOR, json)?;
    let admin = match command {
        MemberCommand::Add { member, name, out } => {
            let admit = operation(Admin::AddMember { member, name });
            let admitted = numbering.submit(&session, admit).await?;
            if !admitted.is_settled() {
                return admitted.report(&session, &[]);
            }
            let keyed = give_first_key(&session, &connection, admitted, member, out).await;
            return keyed.context("the member was admitted: make its key with `member keys add`");
        }
        MemberCommand::Show { member } => {
            let member = session.client.member(member, Freshness::Linearizable);
            let member = session.wait("the member", member).await?;
            return session.show(&json!(member), describe(&member));
        }
        MemberCommand::Keys(KeyCommand::Add { member, out }) => {
            let key = match numbering.first_use(&session).await {
                Ok(Some(Operation::Admin(first))) if let Admin::AddKey { key, .. } = *first => key,
                Ok(_) => next_key(&session, member).await?,
                Err(error) => return numbering.give_up(&session, error),
            };
            let identity = Identity { member, key };
            let (added, file) = add_key(&session, &connection, &numbering, identity, out).await?;
            return added.report(&session, file.as_slice());
        }
        MemberCommand::Keys(KeyCommand::Revoke { member, key_id }) => {
            Admin::RevokeKey { member, key: key_id }
        }
        MemberCommand::Cap { member, limit, currency, .. } => {
            Admin::SetDebitCap { member, currency, cap: limit }
        }
        MemberCommand::Limits(command) => return limits::run(command, &session, &numbering).await,
    };
    numbering.submit(&session, operation(admin)).await?.report(&session, &[])
}

/// Reports under the admission's number, which is the one that repeats the whole command.
async fn give_first_key(
    session: &Session,
    connection: &Connection,
    admitted: Submitted,
    member: MemberId,
    out: KeyFile,
) -> Result<ExitCode> {
    if next_key(session, member).await? != FIRST_KEY {
        return admitted.report(session, &[]);
    }
    let identity = Identity { member, key: FIRST_KEY };
    let (added, file) = add_key(session, connection, &Numbering::FRESH, identity, out).await?;
    let result = if added.is_settled() { admitted.result } else { added.result };
    Submitted { result, ..admitted }.report(session, file.as_slice())
}

async fn next_key(session: &Session, member: MemberId) -> Result<KeyId> {
    let known = session.client.member(member, Freshness::Linearizable);
    let known = session.wait("the member", known).await?;
    let highest = known.keys.iter().chain(&known.revoked_keys).max();
    let next = highest.map_or(Some(FIRST_KEY), |id| id.0.checked_add(1).map(KeyId));
    next.context("no key id is left")
}

/// The secret is on disk before its hash is sent, so no key can be in force and lost. Also returns
/// the field that names its file, unless a new key was turned down.
async fn add_key(
    session: &Session,
    connection: &Connection,
    numbering: &Numbering,
    identity @ Identity { member, key: id }: Identity,
    KeyFile { out }: KeyFile,
) -> Result<(Submitted, Option<(&'static str, String)>)> {
    let first = connection.layout().key(member);
    let default = if id == FIRST_KEY { first } else { first.with_extension(format!("{id}.key")) };
    let path = out.unwrap_or(default);

    let is_new = !path.exists();
    if is_new {
        let key = MemberKey { identity, secret: rand::random() };
        write_key(&path, &key).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let key = read_key(&path)?;
    ensure!(key.identity.member == member, "{} holds another member's key", path.display());
    let add = Admin::AddKey { member, key: key.identity.key, hash: key.hash() };
    let submitted = numbering.submit(session, operation(add)).await?;
    if is_new && !submitted.is_settled() && matches!(submitted.result, Ok(_) | Err(Error::Conflict))
    {
        fs::remove_file(&path)?;
        return Ok((submitted, None));
    }
    Ok((submitted, Some(("key_file", path.display().to_string()))))
}

fn write_key(path: &Path, key: &MemberKey) -> Result<()> {
    path.parent().map_or(Ok(()), create_private_dir)?;
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", key.reveal())?;
    Ok(file.sync_all()?)
}

fn describe(member: &Member) -> String {
    let ids = |keys: &[KeyId]| keys.iter().map(|key| key.0).collect::<Vec<_>>();
    let mut lines = vec![
        format!("member {} {:?}", member.id, member.name),
        format!("keys in force {:?}, revoked {:?}", ids(&member.keys), ids(&member.revoked_keys)),
    ];
    lines.extend(member.positions.iter().map(|position| {
        let cap = position.cap.map_or("no cap".into(), |cap| format!("cap {cap}"));
        let Position { currency, net_debit, held, .. } = position;
        format!("{currency}: net debit {net_debit}, held {held}, {cap}")
    }));
    lines.extend(limits::describe(member));
    lines.join("\n  ")
}
