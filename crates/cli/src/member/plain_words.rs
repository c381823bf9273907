//! The operator's commands in plain words, for those who approve them. Every field is shown.

use kestrel_api::pb;
use kestrel_types::{
    Admin, Amount, Credential, Epoch, Identity, MemberId, Policy, Role, Roster, RosterEntry,
    Settlement, SettlementModel,
};

use super::describe::time;
use crate::key::FALSE_PROOF;

/// What a command does.
pub(super) fn command(admin: &Admin) -> String {
    if let Some((identity, credential)) = admin.added_key() {
        let warning = format!(" THE LEDGER WILL REFUSE THIS: {FALSE_PROOF}.");
        return added_key(identity, credential)
            + if admin.has_false_proof() { &warning } else { "" };
    }
    match *admin {
        Admin::Issue { account, amount } => {
            format!("CREATE MONEY: {} in account {account}.", minor_units(amount))
        }
        Admin::IssueWithReference { account, amount, ref reference } => {
            format!(
                "{} Its reference is {reference:?}.",
                command(&Admin::Issue { account, amount })
            )
        }
        Admin::SetOverdraft { account, limit } => {
            format!("Let account {account} go {} below zero.", minor_units(limit))
        }
        Admin::SetSettlementModel { currency, model } => match model {
            SettlementModel::Prefunded => {
                format!("Make {currency} prefunded: members can WITHDRAW whatever they are paid.")
            }
            SettlementModel::Net => {
                format!("Make {currency} net: the members' net debits are settled elsewhere.")
            }
        },
        Admin::SettleNet { ref settlement, account } => {
            let Settlement { member, currency, date, amount, ref reference } = *settlement;
            let (effect, cause) = if amount.0 > 0 {
                ("CREATE MONEY", "has paid")
            } else {
                ("REMOVE MONEY", "was paid")
            };
            format!(
                "{effect}: {} of {currency} in account {account}, which {} {cause} to settle {date}. Its reference is {reference:?}.",
                minor_units(Amount(amount.0.unsigned_abs())),
                party(member)
            )
        }
        Admin::AddMember { member, ref name } => format!("Admit member {member}, named {name:?}."),
        Admin::RevokeKey { member, key } => {
            format!("Revoke key {key} of {} for ever.", party(member))
        }
        Admin::SetPolicy { policy: new } => format!("Change the policy to this. {}", policy(new)),
        Admin::ActivateRules { rules, ref without } => {
            let left_out =
                without.iter().map(|id| format!(" Replica {id} need not be able to run it."));
            format!("Put rules version {rules} in force for good.{}", String::from_iter(left_out))
        }
        Admin::SetBic { member, bic: Some(bic), account } => {
            let to = account.map_or("it".into(), |id| format!("its account {id}"));
            format!("List member {member} as {bic}. Banks will send that BIC's payments to {to}.")
        }
        Admin::SetFloor { height, parent } if height.0 > 0 => format!(
            "DELETE every block below {height} from the replicas, with its receipts and statements. Make sure that \
             a backup or an archive holds them, or that they are given up. The last has the hash {parent}."
        ),
        Admin::ConfirmDate { date } => format!(
            "Confirm that it is within a day of {}. Check that against a source which the replicas do not use: the \
             ledger's date may JUMP there, and never goes back.",
            time(date)
        ),
        Admin::RetireClients { member, first, last } => {
            format!("BAR the clients {first} to {last} of {} for ever.", party(member))
        }
        Admin::SetRoster { roster: ref new } => roster(new),
        // JSON leaves some characters as they are that a terminal would act on.
        _ => {
            let fields = kestrel_api::json::encode(&pb::Admin::from(admin)).to_string();
            format!("Send this command: {}", kestrel_api::escape_controls(&fields))
        }
    }
}

/// What a policy demands.
pub(crate) fn policy(Policy { requires_signatures, approvals }: Policy) -> String {
    match (requires_signatures, approvals) {
        (false, _) => {
            "Signatures are not required, so one stolen replica can make the requests of any \
                       bearer key."
                .into()
        }
        (true, 0) => "Signatures are required. A full key of the operator's acts alone.".into(),
        (true, _) => {
            format!("Signatures are required, and an order needs {approvals} of the approvers.")
        }
    }
}

fn roster(roster: &Roster) -> String {
    let Roster { previous, epoch: Epoch(epoch), replicas } = roster;
    let entries =
        replicas.iter().map(|(id, RosterEntry { role, key, peer_address, client_address })| {
            let place = match peer_address.is_empty() && client_address.is_empty() {
                true => "where the settings and the profile say".into(),
                false => format!("at {peer_address:?} and {client_address:?}"),
            };
            format!(
                "\n    {role:?} {id} has the key {}, and is {place}.",
                hex::encode(key.to_bytes())
            )
        });
    let powers = match Vec::from_iter(roster.voters().iter()) {
        voters if voters.is_empty() => "These observers".into(),
        voters => format!(
            "The voters are {}, and any {} of their keys can SETTLE ANYTHING AND SIGN ANY RECEIPT. \
             Check each new key with whoever made it. These replicas",
            kestrel_server::name_replicas(&voters),
            roster.voters().quorum()
        ),
    };
    format!(
        "Put this roster of epoch {epoch} in place of the one whose hash is {previous}.\n  \
         {powers}, and no others, can READ THE WHOLE LEDGER.{}",
        String::from_iter(entries)
    )
}

fn added_key(Identity { member, key }: Identity, credential: Credential) -> String {
    let Credential { hash, role, public_key } = credential;
    let power = match (role, member == MemberId::OPERATOR) {
        (Role::Read, _) => "only read",
        (Role::Approver, _) => "APPROVE ORDERS",
        _ if (Identity { member, key }).is_archiver() => {
            "read the whole ledger, and RAISE THE FLOOR"
        }
        (Role::Full, true) => "ADMINISTER THE LEDGER",
        (Role::Daily, true) => "open, freeze and close accounts, change limits, and close a day",
        (Role::Full, false) => "SPEND THAT MEMBER'S MONEY, and replace its keys",
        (Role::Daily, false) => "SPEND THAT MEMBER'S MONEY",
    };
    let kind =
        public_key.map_or("It is a bearer key".into(), |it| format!("Its public key is {it}"));
    format!("Give {} key {key}, which can {power}. {kind}, and its hash is {hash}.", party(member))
}

fn party(member: MemberId) -> String {
    if member == MemberId::OPERATOR { "the operator".into() } else { format!("member {member}") }
}

/// With the digits in threes, so that one zero too many shows.
fn minor_units(Amount(amount): Amount) -> String {
    let mut digits = amount.to_string();
    for at in (1..digits.len().saturating_sub(2)).rev().step_by(3) {
        digits.insert(at, ',');
    }
    digits + " minor units"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_grouped_in_threes() {
        let shown = [0, 999, 1000, 123_456, 1_234_567].map(|it| minor_units(Amount(it)));
        let expected = ["0", "999", "1,000", "123,456", "1,234,567"];
        assert_eq!(shown, expected.map(|it| format!("{it} minor units")));
    }
}
