//! What `kestrel observer` and `kestrel roster` share. Each changes the ledger's roster, and then makes the
//! profile say what that says. Either may be run again after an interruption.

use std::{fs, io, process::ExitCode};

use anyhow::{Context, Result};
use kestrel_api::handover;
use kestrel_api::{json::encode, pb};
use kestrel_client::{Error, Profile, ReplicaProfile};
use kestrel_server::HANDOVERS_FILE;
use kestrel_server::lists;
use kestrel_types::{Admin, MemberId, Operation, ReplicaId, Roster};
use serde_json::{Value, json};

use super::{
    number::{Numbering, undecided},
    proposal::Proposal,
    roster::Holders,
    session::{Connection, Session},
};
use crate::{certificate, dropped::DroppedKeys, layout::Layout, output::show};

pub(super) const KEY_FILE: &str = "signing.key";

#[derive(clap::Args)]
pub(super) struct RosterOptions {
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    proposal: Proposal,
    #[command(flatten)]
    pub(super) connection: Connection,
}

/// How things stand before a change.
pub(super) struct Current {
    pub(super) session: Session,
    pub(super) layout: Layout,
    /// With every handover so far.
    pub(super) profile: Profile,
    /// Ready to be sent as its own successor. In the first epoch it lists no voters.
    pub(super) roster: Roster,
}

impl Current {
    /// Whether the profile lists this observer, or did until a command dropped it. The ledger keeps no trace of one.
    pub(super) fn knows_observer(&self, id: ReplicaId) -> bool {
        self.profile.observers.get(id).is_some()
            || lists::read(&self.layout.dropped_ids()).is_ok_and(|it| it.contains(&id.to_string()))
    }

    fn is_listed(&self, id: ReplicaId) -> bool {
        self.roster.replicas.get(id).is_some() || self.profile.all_replicas().get(id).is_some()
    }

    /// Notes the ids of these replicas, and their keys if this is where replicas are admitted.
    fn remember(&self, dropped: &[ReplicaId]) -> Result<()> {
        lists::add(&self.layout.dropped_ids(), dropped.iter().map(ReplicaId::to_string))?;
        if dropped.is_empty() || !self.layout.authority().is_dir() {
            return Ok(());
        }
        let (mut known, released) = (DroppedKeys::load(&self.layout)?, self.profile.released());
        // After an order, only the profile still has the key.
        let in_profile =
            |id| Some(&self.profile.observers.get(id).or(released.get(id))?.public_key);
        let mut keys = dropped.iter().filter_map(|id| self.roster.key(*id).or(in_profile(*id)));
        keys.try_for_each(|key| known.add(key))
    }
}

/// What a command wants.
pub(super) struct Wanted {
    pub(super) roster: Roster,
    /// The replicas whose keys are not to be kept here any longer.
    pub(super) dropped: Vec<ReplicaId>,
    /// The name and the value of the field that says whom it is about.
    pub(super) subject: (&'static str, String),
    /// What to do afterwards.
    pub(super) next: String,
}

impl RosterOptions {
    pub(super) async fn read(&self, json: bool) -> Result<Current> {
        let session = self.connection.open(MemberId::OPERATOR, json)?;
        let (profile, roster) = fetch(&session).await?;
        Ok(Current { session, layout: self.connection.layout(), profile, roster })
    }

    /// Ends a change. Any run may repeat an earlier one, so one that the ledger does not answer has an unknown outcome.
    pub(super) fn conclude(&self, json: bool, result: Result<ExitCode>) -> Result<ExitCode> {
        let Err(failure) = &result else { return result };
        let Some(error @ Error::Unknown(_)) = failure.downcast_ref() else { return result };
        if self.proposal.is_wanted() {
            return result;
        }
        let advice = "This change may have settled, or may yet. Run the same command again.";
        _ = show(json, &undecided(error), format!("{error}\n{advice}"));
        Ok(ExitCode::from(5))
    }

    /// Sends or proposes the roster unless it is in force, and updates the files.
    pub(super) async fn apply(&self, current: &Current, wanted: Wanted) -> Result<ExitCode> {
        let (session, Wanted { roster, dropped, subject, mut next }) = (&current.session, wanted);
        let mut submitted = None;
        if roster != current.roster {
            let admin = Admin::SetRoster { roster };
            if self.proposal.is_wanted() {
                let next = "after that, run this again without --propose, to update the profile";
                return self
                    .proposal
                    .write(session, vec![admin], &[subject, ("next", next.into())])
                    .await;
            }
            Proposal::ensure_needless(session).await?;
            let ended = self.numbering.submit(session, Operation::Admin(admin.into())).await?;
            if !ended.is_settled() {
                return ended.report(session, &[]);
            }
            submitted = Some(ended);
        }
        let updated = self.update_files(current, &dropped).await;
        updated.context("the roster is changed, but not the profile: run the command again")?;
        if !dropped.is_empty() {
            let holders = Holders::among(session, session.client.profile().voters().ids()).await;
            next += if next.is_empty() { "" } else { "; " };
            next += holders.advice();
        }
        let (name, whom) = subject.clone();
        match submitted {
            Some(submitted) => submitted.report(session, &[subject, ("next", next)]),
            None => session.show(
                &json!({ name: whom, "next": next }),
                format!("The ledger has this roster already, and the profile is up to date.\n  {name}: {whom}\n  next: {next}"),
            ),
        }
    }

    /// Sends or proposes the `roster` that announces a growth. Returns how the command ends, unless it can go on.
    pub(super) async fn announce(
        &self,
        current: &Current,
        roster: Roster,
    ) -> Result<Option<ExitCode>> {
        let (session, admin) = (&current.session, Admin::SetRoster { roster });
        if self.proposal.is_wanted() {
            let next = "this only announces the growth. After that, run this again with another \
                        --propose FILE, for the growth itself";
            return self
                .proposal
                .write(session, vec![admin], &[("next", next.into())])
                .await
                .map(Some);
        }
        Proposal::ensure_needless(session).await?;
        // A given number is for the growth itself. No roster can be set twice, since each names its predecessor.
        let ended = Numbering::default().submit(session, Operation::Admin(admin.into())).await?;
        if ended.is_settled() { Ok(None) } else { ended.report(session, &[]).map(Some) }
    }

    async fn update_files(&self, current: &Current, dropped: &[ReplicaId]) -> Result<()> {
        let (mut profile, roster) = fetch(&current.session).await?;
        // The profile is about to forget every observer that an order has removed.
        let is_gone = |id: &ReplicaId| roster.replicas.get(*id).is_none() && !dropped.contains(id);
        let others =
            current.profile.observers.ids().iter().filter(|id| !dropped.is_empty() && is_gone(id));
        let dropped = &Vec::from_iter(others.chain(dropped.iter().copied()));
        let was_dropped = lists::read(&current.layout.dropped_ids())?;
        current.remember(dropped)?;
        // The next replica to get one of these ids must not get its key. After an earlier run, it may be its own.
        for id in dropped
            .iter()
            .filter(|id| current.is_listed(**id) || !was_dropped.contains(&id.to_string()))
        {
            match fs::remove_file(current.layout.replica(*id).join(KEY_FILE)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        // The copies here are what a replacement machine is given.
        let homes = roster.replicas.ids().iter().map(|id| current.layout.replica(id));
        for home in homes.filter(|home| home.is_dir()) {
            handover::save(&home.join(HANDOVERS_FILE), &profile.handovers)?;
        }
        list_in(&mut profile, &roster);
        certificate::replace(&self.connection.cluster.path(), &profile.to_toml())
    }
}

pub(super) async fn fetch(session: &Session) -> Result<(Profile, Roster)> {
    let roster = session.wait("the roster", session.client.next_roster()).await?;
    session.wait("the handovers", session.client.keys_through(roster.epoch)).await?;
    Ok((session.client.profile(), roster))
}

/// Gives the profile those of the roster's observers that serve members. Released voters do not.
/// It keeps the address that the operator has given there for a voter that has moved.
pub(super) fn list_in(profile: &mut Profile, roster: &Roster) {
    let keys = profile.keys();
    let observer = |id| {
        let public_key = *roster.key(id).filter(|key| !keys.has_voted(id, key))?;
        Some((
            id,
            ReplicaProfile { address: roster.replicas[id].client_address.clone(), public_key },
        ))
    };
    let moved = |id| {
        let own =
            profile.observers.get(id).filter(|it| roster.voting_key(id) == Some(&it.public_key))?;
        (own.address != roster.replicas[id].client_address).then(|| (id, own.clone()))
    };
    let listed = roster.replicas.ids().iter().filter_map(|id| match roster.voters().contains(id) {
        true => moved(id),
        false => observer(id),
    });
    profile.observers = listed.collect();
}

/// One replica of a roster, for programs.
pub(super) fn entry_json(roster: &Roster, id: ReplicaId) -> Value {
    let mut entries = pb::Roster::from(roster).replicas.into_iter();
    encode(&entries.find(|entry| entry.replica == u32::from(id.0)).expect("the roster lists it"))
}
