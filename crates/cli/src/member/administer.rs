//! `kestrel account` and `kestrel member`: the operator's commands.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Subcommand;
use kestrel_api::{json::encode, pb};
use kestrel_client::{Freshness, Member};
use kestrel_types::{AccountId, Admin, Amount, Currency, Identity, KeyId, MemberId};

use super::{
    add_key::{
        KeyFile, add_key, fit_to_rules, give_first_key, highest_key, next_identity, operation,
    },
    describe::describe_position,
    limits,
    list::{self, Whose},
    number::Numbering,
    proposal::Proposal,
    session::Connection,
};
use crate::key::FIRST_KEY;

#[derive(clap::Args)]
pub(crate) struct AccountArgs {
    #[command(subcommand)]
    command: AccountCommand,
    #[command(flatten)]
    proposal: Proposal,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum AccountCommand {
    /// List a member's accounts.
    List(Whose),
    /// Open an empty account.
    Open {
        account: AccountId,
        /// The member that may debit and read it.
        #[arg(long, value_name = "MEMBER")]
        owner: MemberId,
        /// An ISO 4217 code.
        #[arg(long, default_value = "EUR", value_parser = super::pay::iso_4217)]
        currency: Currency,
    },
    /// Create money in an account.
    Issue {
        account: AccountId,
        /// In minor units, such as cents.
        #[arg(long, value_parser = super::pay::parse_amount)]
        amount: Amount,
        /// A reference for the statement, such as that of the central bank's credit. The account is funded
        /// only once under it, unless you give an --id. It is required, unless you give that or a number.
        #[arg(long, value_name = "TEXT")]
        reference: Option<Box<str>>,
    },
    /// Let an account go below zero. A limit below what it has drawn stops it paying.
    Overdraft {
        account: AccountId,
        /// How far, in minor units.
        #[arg(long, value_parser = super::pay::parse_amount)]
        limit: Amount,
    },
    /// Stop an account from paying or being paid.
    Freeze { account: AccountId },
    /// Stop an account from paying, or from being paid. What is not named is allowed.
    #[command(group = clap::ArgGroup::new("direction").required(true).multiple(true))]
    Block {
        account: AccountId,
        /// It may not pay.
        #[arg(long, group = "direction")]
        debits: bool,
        /// It may not be paid.
        #[arg(long, group = "direction")]
        credits: bool,
    },
    /// Let a frozen or blocked account pay and be paid again.
    Unfreeze { account: AccountId },
    /// Close an empty account for ever.
    Close { account: AccountId },
}

pub(super) async fn account(args: AccountArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let admin = match args.command {
        AccountCommand::List(whose) => return list::accounts(&session, whose).await,
        AccountCommand::Open { account, owner, currency } => {
            Admin::OpenAccount { account, owner, currency }
        }
        AccountCommand::Issue { account, amount, reference: Some(reference) }
            if !reference.is_empty() =>
        {
            Admin::IssueWithReference { account, amount, reference }
        }
        AccountCommand::Issue { account, amount, .. } => Admin::Issue { account, amount },
        AccountCommand::Block { account, debits, credits } => {
            Admin::SetBlocked { account, debits, credits }
        }
        AccountCommand::Overdraft { account, limit } => Admin::SetOverdraft { account, limit },
        AccountCommand::Freeze { account } => Admin::SetFrozen { account, frozen: true },
        AccountCommand::Unfreeze { account } => Admin::SetFrozen { account, frozen: false },
        AccountCommand::Close { account } => Admin::CloseAccount { account },
    };
    let funding = admin
        .issue()
        .and_then(|(account, _, reference)| Some(format!("issue {account} {}", reference?)));
    let numbering = args.numbering.or_name(funding.as_deref());
    args.proposal.or_submit(&session, &numbering, admin).await
}

#[derive(clap::Args)]
pub(crate) struct MemberArgs {
    #[command(subcommand)]
    command: MemberCommand,
    #[command(flatten)]
    proposal: Proposal,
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
    /// List all members with their positions.
    List,
    /// List all members with their BICs, and the payments that they refuse. Any member may.
    Directory,
    /// Give a member a BIC in the directory, or with none take it away.
    Bic {
        member: MemberId,
        bic: Option<kestrel_types::Bic>,
        /// The member's account that payments to that BIC go to [default: none]
        #[arg(long, requires = "bic")]
        account: Option<AccountId>,
    },
    #[command(flatten)]
    Presence(super::presence::Command),
    /// Add or revoke a member's keys.
    #[command(subcommand, alias = "key")]
    Keys(KeyCommand),
    /// Bound what a member may pay other members, net of what they pay it.
    Cap {
        member: MemberId,
        /// The bound, in minor units.
        #[arg(long, required_unless_present = "lift", value_parser = super::pay::parse_amount)]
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
    /// Make a further key. The ledger never gets its secret. A member may do this with its own signing key.
    Add {
        member: MemberId,
        /// Make a key for `kestrel archive`, which can do nothing else. The member must be 0.
        #[arg(long)]
        archiver: bool,
        #[command(flatten)]
        out: KeyFile,
    },
    /// Withdraw a key for ever.
    Revoke { member: MemberId, key_id: KeyId },
}

pub(super) async fn member(args: MemberArgs, json: bool) -> Result<ExitCode> {
    let MemberArgs { command, proposal, numbering, connection } = args;
    let session = connection.open(MemberId::OPERATOR, json)?;
    let admin = match command {
        MemberCommand::Add { member, name, out } => {
            let admit = Admin::AddMember { member, name };
            let given = out.registered(member, false)?;
            if proposal.is_wanted() {
                let identity = Identity { member, key: FIRST_KEY };
                let (add, file) = match given {
                    Some(add) => (add, None),
                    None => out.make_for_order(&session, &connection, identity)?,
                };
                return proposal.write(&session, vec![admit, add], file.as_slice()).await;
            }
            Proposal::ensure_needless_or_sent(&session, &numbering).await?;
            let admitted = numbering.submit(&session, operation(admit)).await?;
            if !admitted.is_settled() {
                return admitted.report(&session, &[]);
            }
            return give_first_key(&session, &connection, admitted, member, out).await;
        }
        MemberCommand::List => return list::members(&session).await,
        MemberCommand::Directory => return list::directory(&session).await,
        MemberCommand::Bic { member, bic, account } => Admin::SetBic { member, bic, account },
        MemberCommand::Presence(command) => command.into(),
        MemberCommand::Show { member } => {
            let member = session.client.member(member, Freshness::Linearizable);
            let member = session.wait("the member", member).await?;
            let json = encode(&pb::GetMemberResponse::from(&member));
            return session.show(&json, describe(&member));
        }
        MemberCommand::Keys(KeyCommand::Add { member, archiver, out }) => {
            ensure!(!archiver || member == MemberId::OPERATOR, "only member 0 has archiver keys");
            if let Some(add) = out.registered(member, archiver)? {
                let add = fit_to_rules(&session, add).await?;
                return proposal.or_submit(&session, &numbering, add).await;
            } else if proposal.is_wanted() {
                let highest = highest_key(&session, member, archiver).await?;
                let identity = next_identity(member, highest, archiver)?;
                let (add, file) = out.make_for_order(&session, &connection, identity)?;
                let add = fit_to_rules(&session, add).await?;
                return proposal.write(&session, vec![add], file.as_slice()).await;
            }
            Proposal::ensure_needless_or_sent(&session, &numbering).await?;
            return add_key(&session, &connection, &numbering, (member, archiver), out).await;
        }
        MemberCommand::Keys(KeyCommand::Revoke { member, key_id }) => {
            Admin::RevokeKey { member, key: key_id }
        }
        MemberCommand::Cap { member, limit, currency, .. } => {
            Admin::SetDebitCap { member, currency, cap: limit }
        }
        MemberCommand::Limits(command) => {
            return limits::run(command, &session, &proposal, &numbering).await;
        }
    };
    proposal.or_submit(&session, &numbering, admin).await
}

fn describe(member: &Member) -> String {
    let ids = |keys: &[KeyId]| keys.iter().map(|key| key.0).collect::<Vec<_>>();
    let mut lines = vec![
        format!("member {} {:?}", member.id, member.name),
        format!("keys in force {:?}, revoked {:?}", ids(&member.keys), ids(&member.revoked_keys)),
    ];
    let (archivers, revoked) = (ids(&member.archiver_keys), ids(&member.revoked_archiver_keys));
    if !archivers.is_empty() || !revoked.is_empty() {
        lines.push(format!("archiver keys in force {archivers:?}, revoked {revoked:?}"));
    }
    let in_force = member.key_details.iter().filter(|it| {
        !member.revoked_keys.contains(&it.key) && !member.revoked_archiver_keys.contains(&it.key)
    });
    lines.extend(in_force.map(|it| {
        let kind = it.public_key.map_or("bearer".into(), |key| format!("public key {key}"));
        format!("key {}: {}, {kind}", it.key, it.role)
    }));
    lines.extend(member.positions.iter().map(describe_position));
    lines.extend(limits::describe(member));
    lines.join("\n  ")
}
