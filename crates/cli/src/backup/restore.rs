//! `kestrel restore`: creates a new cluster on the state at the end of a backup.
//!
//! The new cluster has its own id, authority and signing keys, so no replica of the old one can
//! join it or vote in it. Members' keys and used numbers are part of the state and carry over, and
//! so does the history: a retry of an old request still gets its first outcome. The operator gets a
//! new key. The replicas start closed to members, since the last revocations are lost.
//!
//! The new keys sign that history again, so the new profile alone proves whatever was kept. Trusting
//! the old keys instead would prove what was lost too, and anything at all if they have leaked.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_archive::{Backup, StoppedDisk};
use kestrel_ledger::{KeyState, Ledger};
use kestrel_server::{
    Config, HANDOVERS_FILE, NEEDS_ORDER, list_restored_history, mark_closed, restored_history_dir,
    with_history, write_secret,
};
use kestrel_store::{Disk, History, HistoryOptions, HistoryOwner, RealDisk, Salt};
use kestrel_types::{
    Admin, Batch, Block, BlockId, Certificate, Claim, ClientId, ClusterId, ClusterKeys, Effect,
    Epoch, FinalBlock, Header, Height, Identity, Incarnation, KeyId, MemberId, MemberKey,
    Operation, Outcome, Parcel, Power, ReplicaId, Request, Role, RulesSet, Seq, SigningKey, Term,
    Ticket, TimelineId, Timestamp, Warrant, codec, quorum,
};
use rayon::prelude::*;
use serde_json::json;

use super::{
    COMPARE_PAYOUTS, name_missing, old_disks,
    survey::{Places, Survey},
    warn_if_given_up,
};
use crate::{
    archive::TimelineChoice,
    archive::marks::Marks,
    dropped::DroppedKeys,
    init::{ReplicaKeys, Sites, ensure_empty, found, signing_keys},
    key::{FIRST_KEY, new_key},
    layout::{Layout, create_private_dir},
    member::session::Connection,
    old_files::refuse_old_files,
    output::show,
    revocations::{ASK_MEMBERS, ExactKey, Revocations, parse_operators_key, report_lost},
    warrant::WarrantOptions,
};

const CONFIRM_DATE: &str = "\n\nIf the new cluster starts over a day after the backup's last block, payments wait \
    until you run `kestrel date confirm YYYY-MM-DD` with today's date.";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What `kestrel backup` wrote and any increments to it, or the copies of an archive, or the `replica.toml`
    /// of a stopped replica. They are checked against the old cluster's --profile.
    #[arg(required = true)]
    backups: Vec<PathBuf>,
    /// Refuse a source that does not end at this block. An archive needs it: give the last height that its
    /// archiver reported.
    #[arg(long, value_name = "HEIGHT")]
    ends_at: Option<Height>,
    /// Give up whatever the ledger did after this block, which must be the source's last. Without this, the command
    /// refuses if an old disk, an archive or a replica holds later requests, or may.
    #[arg(long, value_name = "HEIGHT")]
    give_up_after: Option<Height>,
    /// The old voters and observers whose disks are lost, such as `0,3`. Without this, the command refuses if it finds
    /// neither a replica's disk beside the profile nor its answer.
    #[arg(long, value_name = "REPLICAS", value_delimiter = ',')]
    lost: Vec<u8>,
    /// A copy of the old cluster's archive, to compare with the source. Repeat it for each that `archive-locations`
    /// beside the profile does not list.
    #[arg(long, value_name = "LOCATION")]
    archive: Vec<String>,
    /// Do not ask for the archive of this archiver's key, since it is named already, or lost.
    #[arg(long, value_name = "0:KEY", value_parser = parse_operators_key)]
    without_archive: Vec<Identity>,
    /// Of an archive, give the new replicas the history from this block on [default: the floor]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// Restore although the backup lacks history that the cluster retained, as one taken with --recent
    /// does. Members may then have to send `since` with every payment id.
    #[arg(long)]
    shorten_history: bool,
    #[command(flatten)]
    timeline: TimelineChoice,
    /// Where to write the new cluster. It must be empty or absent.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    sites: Sites,
    #[command(flatten)]
    warrant: WarrantOptions,
    #[command(flatten)]
    old: Connection,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let (layout, mut sites) = (Layout(args.dir.clone()), args.sites.resolve()?);
    ensure_empty(&layout.0)?;
    let old = args.old.cluster.load()?;
    if requires_certificates(&args.old.layout()) {
        sites.iter_mut().for_each(|site| site.requires_member_certificates = true);
    }
    let source = open(args, old.keys())?;
    let mut survey = survey(args, &source)?;
    let Source { backup, is_given_up, may_lower_floor, kind } = source;
    let end = backup.manifest.end.header;
    let power = Power::Restore(end.height, end.hash());
    if let Some(proposed) = args.warrant.propose(|| Ok((old.cluster, power)), json)? {
        return Ok(proposed);
    }
    let warrant = args.warrant.given()?;
    let dropped = DroppedKeys::load(&args.old.layout());
    let mut revoked = Revocations(args.old.layout().revocations(), old.cluster).read()?.keys;
    let old_tags = Vec::from_iter(
        old.timeline
            .unwrap_or_default()
            .tags(old.cluster)
            .chain([end.term.timeline_tag(end.cluster)]),
    );
    let (cluster, keys) = (draw_cluster_id(&old_tags, rand::random), signing_keys(&sites));
    let history_dir = |id| restored_history_dir(&layout.replica(ReplicaId(id as u8)), cluster);
    let first = RealDisk::new(history_dir(0))?;
    let may_raise_floor = args.shorten_history || args.from_height.is_some();
    let (mut ledger, [operator, archiver]) =
        refound(&backup, may_lower_floor, may_raise_floor, &first, cluster, &keys)
            .and_then(|(made, shown)| {
                survey.note_source(shown);
                require_nothing_lost(args, &kind, &survey)?;
                let (ledger, new_keys) = &made;
                add_later_revocations(&mut revoked, &args.old.layout(), &end, ledger, new_keys);
                ensure_approved(ledger, &revoked, warrant, (old.cluster, power)).map(|()| made)
            })
            .inspect_err(|_| {
                // Nothing unproven is left where it could be mistaken for a replica's disk.
                let _ = fs::remove_dir_all(layout.replica(ReplicaId(0)));
            })?;
    list_restored_history(&first)?;
    create_private_dir(&layout.keys())?;
    write_secret(&layout.key(MemberId::OPERATOR), &(operator.export() + "\n"))?;
    write_secret(&layout.archiver_key(), &(archiver.export() + "\n"))?;
    (1..sites.len()).try_for_each(|id| copy_files(&first, &history_dir(id)))?;
    for id in (0..sites.len() as u8).map(ReplicaId) {
        mark_closed(&layout.replica(id), Some(operator.identity.key))?;
        // A copy onto an old replica's directory must replace the old cluster's file.
        fs::write(layout.replica(id).join(HANDOVERS_FILE), "")?;
    }
    Revocations(layout.revocations(), cluster).add(&revoked)?;
    let revived = keys_in_force(&ledger, &revoked);
    let cluster = found(&layout, &sites, &ReplicaKeys::made_here(keys), &mut ledger)?.cluster.0;
    match dropped {
        Ok(old) => DroppedKeys::load(&layout)?.inherit(old)?,
        // Whoever restores needs no access to the old authority.
        Err(error) => {
            eprintln!("Copy the list of dropped replicas to the new authority yourself: {error:#}.")
        }
    }

    let (first, height) = (floor_of(&ledger), backup.manifest.end.header.height);
    let dir = layout.0.display();
    warn_if_given_up(is_given_up);
    let missing = backup.missing();
    if !missing.is_empty() {
        eprintln!(
            "The history is not whole: it lacks {}. What depends on that is answered `history \
             missing`, and `kestrel status` reports it.",
            name_missing(&missing)
        );
    }
    let member_certificates = sites.iter().any(|site| site.requires_member_certificates);
    if member_certificates {
        eprintln!(
            "Members' certificates are required, and the old ones are refused. Give each member \
             its own of {dir}/keys/member-*.pem."
        );
    } else {
        eprintln!(
            "Members' certificates are not required, since no settings that could be read beside \
             the old profile ask for them. If they should be, restore again with \
             --member-certificates."
        );
    }
    let mut summary = json!({
        "cluster": cluster.to_string(),
        "profile": layout.profile(),
        "replicas": Vec::from_iter(layout.configs()),
        "first_height": first,
        "missing": missing,
        "given_up": is_given_up,
        "restored_height": height,
        "compared_with": survey.compared,
        "gave_up": survey.findings(),
        "member_certificates": member_certificates,
    });
    let mut text = format!(
        "Founded cluster {cluster:.12} on the ledger as it stood at height {height}, with its \
         history from height {first}. Whatever was settled after that is not in it.\n\n  \
         {dir}/replica-N/     copy each to its machine, and there run\n      \
         kestrel start --config replica-N/replica.toml\n  \
         {dir}/cluster.toml   give it to every member, last of all; their keys still hold\n  \
         {dir}/keys/operator* keep it safe: the operator's earlier keys are revoked\n  \
         {dir}/authority/     keep it safe, and on none of the replicas\n\n\
         Make sure that the old cluster is stopped. Then, once every new replica has started, run \
         `kestrel bootstrap --dir {dir}`. The cluster then serves only the operator. Do again all \
         that the operator did after the backup: above all each key revocation, suspension, freeze \
         and retirement. {ASK_MEMBERS} {COMPARE_PAYOUTS} Then let the members in, with `kestrel open --dir {dir}`."
    );
    text += &survey.describe();
    text += CONFIRM_DATE;
    report_lost(&revived, &mut summary, &mut text);
    show(json, &summary, text)
}

/// Adds what the old disks show. The restore's `new_keys` may have got the ids of keys that it has lost.
fn add_later_revocations(
    revoked: &mut Vec<ExactKey>,
    old: &Layout,
    end: &Header,
    ledger: &Ledger,
    new_keys: &[MemberKey],
) {
    let stored =
        |id| stored_key(ledger, id).filter(|_| new_keys.iter().all(|it| it.identity != id));
    for id in old_disks::later_revocations(old, end, stored) {
        let key = stored(id).map(|it| ExactKey { id, fingerprint: it.credential.fingerprint() });
        revoked.extend(key.filter(|it| !revoked.contains(it)));
    }
    for key in old_disks::listed_revocations(old, end.cluster).keys {
        if !keys_in_force(ledger, &[key]).is_empty() && !revoked.contains(&key) {
            revoked.push(key);
        }
    }
}

fn stored_key(ledger: &Ledger, id: Identity) -> Option<KeyState> {
    ledger.final_state().member(id.member)?.keys.into_iter().find(|it| it.id == id.key)
}

fn keys_in_force(ledger: &Ledger, keys: &[ExactKey]) -> Vec<Identity> {
    let is_in_force = |key: &&ExactKey| {
        stored_key(ledger, key.id)
            .is_some_and(|it| !it.revoked && it.credential.fingerprint() == key.fingerprint)
    };
    keys.iter().filter(is_in_force).map(|it| it.id).collect()
}

/// Fails unless the approvers in the backup, if it requires any, have allowed this very restore. Those that
/// were `revoked` since do not count, unless the backup could then never be restored.
fn ensure_approved(
    ledger: &Ledger,
    revoked: &[ExactKey],
    warrant: Option<Warrant>,
    (cluster, power): (ClusterId, Power),
) -> Result<()> {
    let Some(mut approvers) = ledger.final_state().approvers() else { return Ok(()) };
    let mut sound = approvers.public_keys.clone();
    sound.retain(|key| {
        !revoked.iter().any(|it| it.id.member == MemberId::OPERATOR && it.fingerprint == key.0)
    });
    if sound.len() >= approvers.approvals.get().into() {
        approvers.public_keys = sound;
    }
    let allowed = approvers.check(&warrant.context(NEEDS_ORDER)?, cluster, now())?;
    ensure!(allowed == power, "the order is not for a restore of this backup");
    Ok(())
}

fn now() -> Timestamp {
    Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

/// What is to be restored, and whether a recovery has given up its end.
fn open(args: &Args, keys: ClusterKeys) -> Result<Source> {
    if let [settings] = &args.backups[..]
        && settings.is_file()
        && settings.extension().is_some_and(|it| it == "toml")
    {
        return open_disk(args, Config::load(settings, &[])?, keys);
    }
    if let Some(archive) = args.timeline.read_if_archive(&args.backups, &keys)? {
        return Ok(Source {
            kind: Kind::Archive,
            backup: archive.for_restore(args.from_height)?,
            is_given_up: archive.is_given_up(),
            may_lower_floor: args.from_height.is_some(),
        });
    }
    ensure!(args.from_height.is_none(), "--from-height is for an archive, and this is a backup");
    let backup = Backup::open(&args.backups, keys)?;
    let is_given_up = backup.is_given_up();
    Ok(Source { kind: Kind::Backup, backup, is_given_up, may_lower_floor: true })
}

fn open_disk(args: &Args, config: Config, mut keys: ClusterKeys) -> Result<Source> {
    ensure!(args.from_height.is_none(), "--from-height is for an archive, and this is a disk");
    ensure!(!args.timeline.is_given(), "--timeline is for an archive, and this is a disk");
    let dir = config.data_dir.display();
    ensure!(config.data_dir.is_dir(), "there is no directory {dir}");
    refuse_old_files(&config)?;
    // A disk that a recovery has given up can still be read, with the handovers that it holds.
    let timeline = keys.timeline.take();
    config.read_keys()?.handovers().iter().for_each(|it| _ = keys.extend(it.clone()));
    keys.timeline = timeline;
    let disk = StoppedDisk {
        data: RealDisk::new(&config.data_dir)?,
        genesis: config.genesis_file()?,
        history: with_history(&config, |history, _| history.reader())?,
    };
    let backup = disk
        .into_backup(keys, args.shorten_history)
        .with_context(|| format!("cannot restore {dir}"))?;
    let (is_given_up, kind) = (backup.is_given_up(), Kind::Disk(config.into()));
    Ok(Source { kind, backup, is_given_up, may_lower_floor: false })
}

/// Checks the heights that the operator has named, and looks for whatever the source lacks.
fn survey(args: &Args, Source { kind, backup, is_given_up, .. }: &Source) -> Result<Survey> {
    let end = backup.manifest.end.header;
    for (option, named) in [("--ends-at", args.ends_at), ("--give-up-after", args.give_up_after)] {
        if let Some(named) = named.filter(|it| *it != end.height) {
            let advice = if named > end.height {
                kind.advice()
            } else {
                "A restore cannot stop before its source ends."
            };
            bail!(
                "{}, but {option} names block {named}. Nothing was restored. {advice}",
                kind.ends(&end)
            );
        }
    }
    let (copies, disk) = match kind {
        Kind::Backup => (&[][..], None),
        Kind::Archive => (&args.backups[..], None),
        Kind::Disk(config) => (&[][..], Some(&**config)),
    };
    let lost = Vec::from_iter(args.lost.iter().copied().map(ReplicaId));
    let mut survey = Survey::make(end, &args.old, disk, copies, &args.archive, &lost)?;
    args.without_archive.iter().for_each(|it| survey.excuse_archiver(it.key));
    if *is_given_up {
        survey.find(
            "a recovery has given up that block, so the source lacks all that has settled since"
                .into(),
        );
    }
    if matches!(kind, Kind::Archive) && args.ends_at.is_none() {
        survey.find(
            "nothing in an archive shows whether its last objects are lost, and --ends-at does not give the last \
             height that the archiver reported"
                .into(),
        );
    }
    require_nothing_lost(args, kind, &survey)?;
    Ok(survey)
}

fn require_nothing_lost(args: &Args, kind: &Kind, survey: &Survey) -> Result<()> {
    let findings = String::from_iter(survey.findings().iter().map(|it| format!("\n  {it}")));
    ensure!(
        findings.is_empty() || args.give_up_after.is_some(),
        "{}, but:{findings}\nNothing was restored. {} To give up all that came after it, or to rehearse, add \
         --give-up-after {}",
        kind.ends(&survey.end),
        kind.advice(),
        survey.end.height
    );
    Ok(())
}

/// What a restore reads.
struct Source {
    kind: Kind,
    backup: Backup,
    is_given_up: bool,
    /// False for an archive by default, since it goes on holding the blocks below the old floor.
    may_lower_floor: bool,
}

enum Kind {
    Backup,
    Archive,
    Disk(Box<Config>),
}

impl Kind {
    fn ends(&self, end: &Header) -> String {
        let source = match self {
            Self::Backup => "the backup".into(),
            Self::Archive => "the archive".into(),
            Self::Disk(config) => format!("the history in {}", config.data_dir.display()),
        };
        format!("{source} ends at block {} of {}", end.height, crate::member::time(end.time))
    }

    /// How to keep what such a source lacks.
    fn advice(&self) -> &'static str {
        match self {
            Self::Backup => {
                "Restore a later backup or the archive, or go on from the disks with `kestrel recover`."
            }
            Self::Archive => {
                "If the archive is short, name its other copies too, or go on from the disks with `kestrel recover`."
            }
            Self::Disk(_) => {
                "Name the disk or the archive that holds most. Start a disk's replica once and stop it, which moves \
                 the final blocks of its log into its history."
            }
        }
    }
}

/// Whether the settings of any old replica require members' certificates. A backup does not record that.
///
/// It reads that one key alone. The rest may make sense only to another release, on the replica's own
/// machine, or with its `--set`.
fn requires_certificates(old: &Layout) -> bool {
    old.configs().any(|path| {
        let table = match fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return false,
            text => text.ok().and_then(|text| text.parse::<toml::Table>().ok()),
        };
        let Some(table) = table else {
            eprintln!("Cannot read {}, which may require members' certificates.", path.display());
            return false;
        };
        let value = table.get("tls").and_then(|tls| tls.get("require_member_certificates"));
        value.is_some_and(|value| value.as_bool() != Some(false))
    })
}

/// Draws until the new cluster's cursors can be told from those with the old one's tags.
fn draw_cluster_id(old_tags: &[u64], mut random: impl FnMut() -> [u8; 32]) -> ClusterId {
    loop {
        let cluster = ClusterId::restored(random());
        if !old_tags.contains(&Term(0).timeline_tag(cluster)) {
            return cluster;
        }
    }
}

/// Verifies the backup, and writes its history to a replica's disk on the way. Also returns the archivers'
/// marks in the old ledger, and the replicas of its roster.
fn refound(
    backup: &Backup,
    may_lower_floor: bool,
    may_raise_floor: bool,
    disk: &RealDisk,
    cluster: ClusterId,
    keys: &[SigningKey],
) -> Result<((Ledger, [MemberKey; 2]), Places)> {
    let owner = HistoryOwner { cluster: Some(cluster), replica: None, salt: Salt(rand::random()) };
    let mut history = History::open_at(disk.clone(), HistoryOptions::default(), owner)?;
    history.give_up_through(backup.manifest.first.previous())?;
    let mut first = None;
    let verified = backup.verify(backup.newest_snapshot(), |mut blocks| {
        first = first.or(blocks.first().map(|it| it.executed.header));
        let certificates = blocks.par_iter_mut().filter_map(|block| block.certificate.as_mut());
        certificates.for_each(|certificate| endorse(certificate, cluster, keys));
        blocks.iter().try_for_each(|block| history.append(block))
    })?;
    let (ledger, migration) = verified.ledger.into_current()?;
    if let Some(FinalBlock { executed, .. }) = migration {
        let mut certificate =
            Certificate { claim: Claim::of(&executed.header), signatures: vec![] };
        endorse(&mut certificate, cluster, keys);
        history.append(&FinalBlock { executed, certificate: Some(certificate) })?;
    }
    let state = ledger.final_state();
    let marks = Marks {
        is_marked: state.is_archived(),
        floor: state.globals().floor,
        keys: state.archivers().into_iter().collect(),
    };
    let shown = Places { marks, replicas: state.roster().replicas.ids() };
    drop(state);
    let mut ledger = ledger.refound(cluster);
    history.append(&FinalBlock::founding(*ledger.final_header()))?;
    let floor = floor_of(&ledger);
    // A backup that begins with a hole has its first block above its first height.
    let is_shorter = backup.manifest.first > floor;
    ensure!(
        may_raise_floor || !is_shorter,
        "this lacks the blocks {floor} to {}, which the cluster retained. The new cluster would call them too \
         old, and may then refuse every payment id that is sent without `since`. Name the earlier backups \
         too, or add --shorten-history",
        backup.manifest.first.previous()
    );
    let first = first.filter(|it| is_shorter || may_lower_floor && it.height < floor);
    let (block, operator) = replace_operator_keys(&mut ledger, first)?;
    history.append(&block)?;
    history.sync()?;
    Ok(((ledger, operator), shown))
}

fn floor_of(ledger: &Ledger) -> Height {
    ledger.final_state().globals().floor.max(Height(1))
}

/// Executes a block that gives the operator a new key, and revokes its others. Since the backup, any of
/// those may have been thrown away, or revoked because it had leaked. The archiver gets a new key too.
/// The approvers stay, so whoever restores cannot issue money alone. The block also sets the floor to `first`, if that is given.
fn replace_operator_keys(
    ledger: &mut Ledger,
    first: Option<Header>,
) -> Result<(FinalBlock, [MemberKey; 2])> {
    let member = MemberId::OPERATOR;
    let keys = ledger.final_state().member(member).context("the ledger has no operator")?.keys;
    let old = keys.iter().filter(|it| !it.revoked && it.credential.role != Role::Approver);
    let signs = old.clone().any(|it| it.credential.public_key.is_some());
    let old = Vec::from_iter(old.map(|it| it.id));
    let [new, archiver] = [FIRST_KEY, KeyId::ARCHIVER.start].map(|from| {
        let key = (from.0..).map(KeyId).find(|id| keys.iter().all(|it| it.id != *id));
        new_key(Identity { member, key: key.expect("not every id is taken") }, signs)
    });
    ensure!(archiver.identity.is_archiver(), "every id for an archiver key is taken");
    let id = new.identity.key;
    let signer = old.iter().find(|&&key| !Identity { member, key }.is_archiver());
    let raise = first.map(|it| (id, Admin::SetFloor { height: it.height, parent: it.parent }));

    // The operator may have retired all but a few clients, and may still be using those. So the numbers
    // lie far from any that it has used or will use.
    let client = ledger.final_state().unretired_near(ClientId { member, number: rand::random() });
    let first_seq = rand::random_range(1 << 47..1 << 48);
    let parent = *ledger.final_header();
    let timeline = TimelineId::of(parent.cluster, parent.term);
    let add = |it: &MemberKey| Admin::adding(it.identity, it.credential(Role::Full));
    let add = [(*signer.context("the operator has no key")?, add(&new)), (id, add(&archiver))];
    let revoke = old.iter().map(|&key| (id, Admin::RevokeKey { member, key }));
    let commands = add.into_iter().chain(revoke).chain(raise);
    let batches = commands.zip(first_seq..).map(|((key, admin), seq)| {
        let request = Request { seq: Seq(seq), operation: Operation::Admin(admin.into()) };
        Batch { client, key, timeline, requests: vec![request], annex: Default::default() }
    });
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
    let parcel = Parcel { ticket, bytes: batches.flat_map(|it| codec::encode(&it)).collect() };

    let block = Block {
        id: BlockId { height: parent.height.next(), ..parent.id() },
        bytes: Block::pack(parent.time, &rand::random(), &[parcel]),
    };
    let executed = ledger.try_execute(&[block], RulesSet::KNOWN)?.remove(0);
    let refusal = executed.effects.iter().find(|it| **it != Effect::Recorded(Outcome::Settled));
    ensure!(refusal.is_none(), "the ledger refuses to replace the operator's keys: {refusal:?}");
    ledger.finalize(executed.header.height);
    Ok((FinalBlock { executed, certificate: None }, [new, archiver]))
}

/// Replaces the old cluster's signatures with those of a majority of the new one's first epoch.
fn endorse(certificate: &mut Certificate, cluster: ClusterId, keys: &[SigningKey]) {
    certificate.claim.epoch = Epoch::FIRST;
    let signers = (0..).map(ReplicaId).zip(&keys[..quorum(keys.len())]);
    certificate.signatures =
        signers.map(|(id, key)| (id, certificate.claim.sign(cluster, key))).collect();
}

fn copy_files(from: &RealDisk, to: &Path) -> Result<()> {
    let to = RealDisk::new(to)?;
    for name in from.list()? {
        let copy = |copy: &Path| {
            fs::copy(from.path_of(&name), copy).and_then(|_| fs::File::open(copy)?.sync_all())
        };
        to.make_with(&name, copy)
            .with_context(|| format!("cannot write {}", to.path_of(&name).display()))?;
    }
    Ok(to.sync()?)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn tag_of_restore(old_tags: &[u64], draws: &[u8]) -> u64 {
        let mut draws = draws.iter();
        Term(0).timeline_tag(draw_cluster_id(old_tags, || [*draws.next().unwrap(); 32]))
    }

    #[test]
    fn a_restored_cluster_never_has_a_tag_of_the_old_one() {
        let old = tag_of_restore(&[], &[1]);
        assert_ne!(tag_of_restore(&[old], &[1, 2]), old);
    }

    /// None knows of another, so chance alone keeps them apart. The draws are the same in each run.
    #[test]
    fn a_thousand_restores_of_one_backup_all_have_different_tags() {
        let mut random = StdRng::seed_from_u64(0);
        let restore = |_| Term(0).timeline_tag(draw_cluster_id(&[0], || random.random()));
        let tags = std::collections::BTreeSet::from_iter((0..1000).map(restore));
        assert_eq!(tags.len(), 1000, "X4: two restored clusters accept each other's cursors");
    }
}
