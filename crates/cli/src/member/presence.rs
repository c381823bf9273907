//! The part of `kestrel member` that says which payments a member takes.

use kestrel_types::{Admin, MemberId, PresenceChange};

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Have new offers to a member refused at once. It can still answer those that are open.
    SignOff { member: MemberId },
    /// Let a member be made offers again.
    SignOn { member: MemberId },
    /// Have other members' transfers to a member refused, so that it can screen each payment first.
    RequireOffers { member: MemberId },
    /// Let a member be paid by transfers again.
    AllowTransfers { member: MemberId },
}

impl From<Command> for Admin {
    fn from(command: Command) -> Self {
        let (member, signed_off, offers_only) = match command {
            Command::SignOff { member } => (member, Some(true), None),
            Command::SignOn { member } => (member, Some(false), None),
            Command::RequireOffers { member } => (member, None, Some(true)),
            Command::AllowTransfers { member } => (member, None, Some(false)),
        };
        Self::SetPresence { member, change: PresenceChange { signed_off, offers_only } }
    }
}
