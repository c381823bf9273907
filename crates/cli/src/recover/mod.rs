//! `kestrel recover`: the way out when a majority of the disks are lost.
//!
//! It asks every replica what its disk holds, and shows that with what could be lost. Once the
//! operator confirms, it closes them all to members, moves them to a new timeline, and allows them an
//! ordinary recovery round, which copies the best log. Nothing is deleted, unless the operator cuts off
//! the [`uncertified`] requests of a revoked key. A lost disk counts as lost until it has the best log, so
//! the command can be interrupted and run again.

mod archives;
mod gate;
mod lost_removals;
mod lost_revocations;
mod mandate;
mod observers;
mod plan;
mod report;
mod rivals;
mod stored_keys;
mod uncertified;

use std::{
    cell::RefCell,
    fs, mem,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ed25519_dalek::Signer;
use futures_util::future::join_all;
use kestrel_api::pb;
use kestrel_client::{Profile, ping_replica, recover_replica, refresh_profile};
use kestrel_server::{HANDOVERS_FILE, NEEDS_ORDER};
use kestrel_types::{
    BlockId, Header, Height, Incarnation, KeyId, MemberId, RecoveryOrder, ReplicaId, ReplicaMap,
    SigningKey, Term, Timeline, Verifier, quorum,
};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::gate::{OpenArgs, open};
use self::{
    plan::{Disk, Plan},
    report::{NEW_PROFILE, aftermath, describe, proposal, table},
    uncertified::Uncertified,
};
use crate::{
    certificate::replace,
    layout::Layout,
    output::show,
    revocations::{self, Revocations},
    stragglers::{Progress, Unreachable, wait_for_stragglers},
    warrant::WarrantOptions,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A replica whose log has not grown for this long is no longer copying one.
const STANDSTILL: Duration = Duration::from_secs(1);

const VOTERS_CHANGED: &str = "\n\nThe best log ended in a change of the voters, which has now taken effect. \
    The new voters are closed too. After `kestrel open`, run that \
    `kestrel roster change` again, to update the profile.";
const MAY_BE_UNSEALED: &str = " If the logs of the emptied replicas name `storage.trust_snapshot_of`, the only \
    snapshot that leads on has no certified seal, and may be forged. See \"What `recover` may report\" in \
    docs/runbooks.md";
const UNCLOSED: &str = "the ledger is recovered. But if its best log ended in a change of the voters, the new \
    ones may be open to members";

#[derive(clap::Args)]
#[command(
    after_help = "Every replica must be running. For each disk that is lost, start its replica \
    with no data, on a new machine if need be, and make sure that the old machine stays off. Without \
    --continue-from, this only shows what each disk holds and what could be lost. With it, the \
    cluster serves only the operator until `kestrel open`. If it is interrupted, run it again."
)]
pub(crate) struct Args {
    /// The directory that `kestrel init` or `kestrel restore` wrote, with every `replica-N`.
    #[arg(long)]
    dir: PathBuf,
    /// Accept that answers above this height may be void. It must be the one that the command has shown.
    #[arg(long, value_name = "HEIGHT")]
    continue_from: Option<Height>,
    /// Give up whatever this observer or released voter holds above that height. It is needed for each one
    /// that holds more, or does not answer.
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    without_observer: Vec<u8>,
    /// A copy of the archive, to compare with the disks. Repeat it for each that `archive-locations` in --dir
    /// does not list. Of each archive that has marked the ledger, at least one copy must be named or given up.
    #[arg(long, value_name = "LOCATION")]
    archive: Vec<String>,
    /// Give up whatever this copy of the archive holds beyond the disks. It is needed for each one that holds
    /// more, or cannot be read. An archive whose location is not known goes by its archiver's key, as 0:KEY.
    #[arg(long, value_name = "LOCATION")]
    without_archive: Vec<String>,
    /// A key that you have revoked, as MEMBER:KEY or as its file. The command lists its uncertified
    /// requests, which the recovery would execute, and `kestrel open` revokes it again. Repeat this for each key.
    #[arg(long, value_name = "KEY", value_parser = uncertified::parse_key)]
    revoked: Vec<uncertified::NamedKey>,
    /// Leave out the uncertified requests of the keys that --revoked names, or `revocations` lists in --dir or on a replica.
    #[arg(long, conflicts_with = "keep")]
    cut: bool,
    /// Execute the uncertified requests of the revoked keys all the same.
    #[arg(long)]
    keep: bool,
    /// The one key of the operator's that is honoured until `kestrel open` [default: keys/operator.key in --dir]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long to wait for every replica to serve, in seconds.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
    #[command(flatten)]
    warrant: WarrantOptions,
}

impl Args {
    /// The options that the next `recover`, and `open`, must repeat.
    fn credentials(&self) -> String {
        let options = [
            ("dir", Some(&self.dir)),
            ("key", self.key.as_ref()),
            ("order", self.warrant.order.as_ref()),
        ];
        let given = options
            .into_iter()
            .filter_map(|(name, path)| Some(format!("--{name} {}", path?.display())));
        Vec::from_iter(given).join(" ")
    }
}

pub(crate) async fn run(args: Args, as_json: bool) -> Result<ExitCode> {
    let layout = Layout(args.dir.clone());
    if let Some(proposed) =
        args.warrant.propose(|| mandate::subject(&layout, args.key.as_deref()), as_json)?
    {
        return Ok(proposed);
    }
    let mut replicas = Replicas::of(&layout, &args.warrant, args.key.as_deref()).await?;
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    let mut disks = replicas.inspect().await?;
    ensure!(
        !(args.cut || args.keep)
            || !args.revoked.is_empty()
            || layout.revocations().exists()
            || !replicas.revocations_with_observers(&layout, &disks).await?.keys.is_empty(),
        "--cut and --keep apply to revoked keys: name each with --revoked"
    );
    if let Some(confirmed) = args.continue_from
        && let Plan::Branch { best, timeline } = replicas.plan(&disks)?
    {
        ensure_height(&disks, confirmed, "nothing was changed")?;
        let elsewhere =
            replicas.ask_observers(&layout, &disks).await?.advice(&disks, &args.without_observer);
        ensure!(
            elsewhere.is_empty(),
            "this could give up blocks that an observer holds, so nothing was changed.{elsewhere}"
        );
        let best = disk_of(&disks, best);
        let uncertified = replicas.uncertified(&disks, best, &args).await?;
        replicas
            .order(&disks, (best, timeline), &uncertified, &args, "nothing was changed")
            .await?;
        let closed = replicas.close(&layout, args.key.as_deref()).await;
        closed.context("these replicas may still be open to members, so nothing was recovered")?;
        disks = replicas.inspect_at_rest(deadline).await?;
    }
    let (table, mut summary) =
        (table(&disks), json!({ "disks": Vec::from_iter(disks.iter().map(describe)) }));
    let (plan, mut elsewhere) = (replicas.plan(&disks), String::new());
    if args.continue_from.is_none() && !matches!(plan, Ok(Plan::Nothing)) {
        let observed = replicas.ask_observers(&layout, &disks).await?;
        (summary["observers"], elsewhere) =
            (observed.json(), observed.advice(&disks, &args.without_observer));
    }
    let mut text = match plan.map_err(|error| anyhow!("{error}{elsewhere}"))? {
        Plan::Nothing => nothing_to_recover(&replicas, &disks, &args).await?,
        Plan::Branch { best, timeline } => {
            let (best, height) = (disk_of(&disks, best), kept_for_sure(&disks));
            let uncertified = replicas.uncertified(&disks, best, &args).await?;
            summary["continue_from"] = height.0.into();
            let is_fork =
                replicas.profile.timeline.as_ref().is_some_and(|it| best.was_given_up_by(it));
            summary["undoes_a_recovery"] = is_fork.into();
            summary["uncertified"] = uncertified.json();
            let Some(confirmed) = args.continue_from else {
                let archives =
                    replicas.archive_advice(&disks, (&timeline, &uncertified.marks), &args).await?;
                summary["archive_may_hold_more"] = (!archives.is_empty()).into();
                elsewhere += &archives;
                let text = format!(
                    "{table}{elsewhere}\n\n{}",
                    proposal(&disks, best, is_fork, &uncertified, &args)
                );
                return show(as_json, &summary, text).map(|_| ExitCode::FAILURE);
            };
            let effect = "the replicas were only closed to members";
            ensure_height(&disks, confirmed, effect)?;
            let order =
                replicas.order(&disks, (best, timeline), &uncertified, &args, effect).await?;
            // The cut may drop a key's own revocation, and a replica may yet lose its list.
            Revocations(layout.revocations(), replicas.profile.cluster)
                .add(&uncertified.to_list)?;
            let mut text = uncertified.executed() + &aftermath(height, is_fork, &args);
            if let Some(kept) = order.cut_through.and(order.timeline.branch_points.last()) {
                summary["cut_after"] = kept.height.0.into();
                text += &format!("\n\nThe blocks above height {} were cut.", kept.height);
                if order.cut_only.is_some() {
                    text += " The requests of other keys in them were kept, in new blocks.";
                }
            }
            match replicas.enter(&disks, best.replica, &order, deadline).await? {
                Entry::Made => {
                    replicas.note_timeline(&layout, &order.timeline)?;
                    summary["recovered"] = true.into();
                    // The best log may have ended in a change of the voters, which is final now.
                    let next = Replicas::of(&layout, &args.warrant, args.key.as_deref())
                        .await
                        .context(UNCLOSED)?;
                    if next.keys.ids() != replicas.keys.ids() {
                        next.close(&layout, args.key.as_deref()).await.context(UNCLOSED)?;
                        text += VOTERS_CHANGED;
                        replicas = next;
                    }
                    text
                }
                Entry::Needless(disks) => nothing_to_recover(&replicas, &disks, &args).await?,
            }
        }
    };
    if args.continue_from.is_some() {
        let (unreachable, timeline) = replicas.wait_for_stragglers(deadline).await.with_context(|| {
            format!(
                "{text}\n\nBut not every replica serves yet. Stop no replica that does, and run this \
                 command again"
            )
        })?;
        if replicas.note_timeline(&layout, &timeline)? && !text.contains(NEW_PROFILE) {
            text += NEW_PROFILE;
        }
        if replicas.warrant.is_some()
            && let Err(error) = replicas.honour_a_key(&layout, args.key.as_deref()).await
        {
            text +=
                &format!("\n\nThe closed cluster may honour no key of the operator's: {error:#}.");
        }
        replicas.report_lost_revocations(&layout, &mut summary, &mut text).await;
        unreachable.report(&mut summary, &mut text);
    }
    show(as_json, &summary, format_args!("{table}\n\n{text}"))
}

fn disk_of(disks: &[Disk], id: ReplicaId) -> &Disk {
    disks.iter().find(|disk| disk.replica == id).expect("the plan was made from these disks")
}

fn ensure_height(disks: &[Disk], confirmed: Height, effect: &str) -> Result<()> {
    let height = kept_for_sure(disks);
    ensure!(
        confirmed == height,
        "these disks are final up to height {height}, and not {confirmed}, so {effect}. Run this \
         command again without --continue-from"
    );
    Ok(())
}

fn ensure_choice(best: &Disk, uncertified: &Uncertified, args: &Args, effect: &str) -> Result<()> {
    if let Some(kept) = best.cut_after().filter(|_| uncertified.cut_after().is_none()) {
        ensure!(
            !args.keep,
            "an earlier run began to cut the logs after height {}, and --keep cannot undo that, so \
             {effect}. To finish the cut, run this command again without --keep",
            kept.height
        );
    }
    ensure!(
        uncertified.cut_after().is_none() || args.cut || args.keep,
        "a revoked key has uncertified requests ({}), so {effect}. Run this command again, and add --cut or \
         --keep. Only a key that `revocations` does not list needs --revoked\n\n{}",
        revocations::name(&Vec::from_iter(uncertified.revoked.iter().map(|(key, _)| *key))),
        uncertified.text(best, true).trim_end()
    );
    let others = uncertified.cut_after().map_or(0, |kept| uncertified.others_after(kept));
    ensure!(
        !args.cut || others == 0 || best.rules.can_cut_by_key(),
        "this ledger is on rules 2, whose cut cannot keep other keys' requests, so {effect}\n\n{}",
        uncertified.text(best, true).trim_end()
    );
    Ok(())
}

/// An earlier run may have been interrupted, and its recovery have ended without it.
async fn nothing_to_recover(replicas: &Replicas, disks: &[Disk], args: &Args) -> Result<String> {
    let layout = &Layout(args.dir.clone());
    let serving = disks.iter().find(|disk| disk.is_serving).map(|disk| &disk.timeline);
    // Such a replica takes itself for an observer, and so does not say that its disk went back.
    let unaware = disks.iter().find(|disk| {
        let is_founder = disk.replica.index() < replicas.profile.replicas.len();
        let mut handovers = replicas.profile.handovers.iter();
        let promotion = handovers.find(|it| it.roster.voters().contains(disk.replica));
        !is_founder && !disk.is_lost && promotion.is_some_and(|it| disk.log_end < it.header.id())
    });
    if let Some(Disk { replica, .. }) = unaware
        && serving.is_none()
    {
        bail!(
            "replica {replica} lacks the block that made it a voter. Put the newest `{HANDOVERS_FILE}` \
             of any replica beside its replica.toml, start it again, and run this command again"
        );
    }
    if args.continue_from.is_some() && !args.revoked.is_empty() {
        replicas.ensure_named_are_listed(disks, args).await?;
    }
    let is_news = serving.map_or(Ok(false), |it| replicas.note_timeline(layout, it))?;
    Ok(format!(
        "A majority of the disks are sound, so there is nothing to recover. If transfers do not \
         settle, `kestrel status` says why. If this run or an earlier one has closed the replicas, \
         make again each revocation, freeze, suspension and retirement that is lost, and then let \
         the members in, with `kestrel open {}`.{}",
        args.credentials(),
        if is_news { NEW_PROFILE } else { "" }
    ))
}

/// The best log may go on above this, but the lost disks may have settled other blocks there.
fn kept_for_sure(disks: &[Disk]) -> Height {
    disks.iter().map(|disk| disk.final_height).max().unwrap_or_default()
}

/// How an order to go on in a timeline has ended.
enum Entry {
    Made,
    /// No replica took it, since an earlier recovery ended first and left these disks.
    Needless(Vec<Disk>),
}

struct Replicas {
    profile: Profile,
    certificate: Option<String>,
    /// What signs the orders to each replica: its own key, or that of the warrant's holder.
    keys: ReplicaMap<SigningKey>,
    warrant: Option<pb::Warrant>,
}

impl Replicas {
    /// The voters of the newest epoch that any replica proves. The profile may be from before that.
    async fn of(layout: &Layout, options: &WarrantOptions, holder: Option<&Path>) -> Result<Self> {
        let certificate = fs::read_to_string(layout.certificate(MemberId::OPERATOR)).ok();
        let profile =
            refresh_profile(&Profile::load(layout.profile())?, certificate.as_deref()).await?;
        let warrant = options.given()?;
        let keys = mandate::signers(layout, profile.voters().ids(), warrant.as_ref(), holder)?;
        Ok(Self { profile, certificate, keys, warrant: warrant.as_ref().map(Into::into) })
    }

    fn plan(&self, disks: &[Disk]) -> Result<Plan> {
        let plan = Plan::draw(disks, self.profile.cluster, rand::random).and_then(|plan| {
            let began = self.profile.handovers.last().map(|it| it.header.id()).unwrap_or_default();
            ensure!(
                plan == Plan::Nothing || disks.iter().any(|disk| disk.log_end >= began),
                "none of these disks reaches block {}, which made their replicas the voters. Give one \
                 of them an earlier voter's blocks with `kestrel salvage --from`. Failing that, stop every \
                 replica, and give `kestrel restore` the replica.toml of the one whose disk is final furthest, or \
                 a backup that goes further: see docs/backup.md",
                began.height
            );
            Ok(plan)
        });
        plan.map_err(|error| anyhow!("{error}.\n\n{}", table(disks)))
    }

    /// The order to go on from the `best` log. It fails with this `effect` if the operator has yet to choose.
    async fn order(
        &self,
        disks: &[Disk],
        (best, mut timeline): (&Disk, Timeline),
        uncertified: &Uncertified,
        args: &Args,
        effect: &str,
    ) -> Result<RecoveryOrder> {
        ensure_choice(best, uncertified, args, effect)?;
        let cut_after =
            best.cut_after().into_iter().chain(uncertified.cut_after().filter(|_| args.cut)).min();
        if let Some(kept) = cut_after {
            timeline = timeline.inheriting_through(kept);
        }
        let advice = self.archive_advice(disks, (&timeline, &uncertified.marks), args).await?;
        ensure!(
            advice.is_empty(),
            "this could give up blocks that an archive holds, so {effect}.{advice}"
        );
        let revoked = if args.cut { uncertified.revoked.clone() } else { Vec::new() };
        Ok(RecoveryOrder {
            timeline,
            incarnations: disks.iter().map(|disk| disk.incarnation).collect(),
            cut_through: cut_after.map(|_| best.log_end),
            read_after: None,
            cut_only: (cut_after.is_some() && best.rules.can_cut_by_key()).then_some(revoked),
        })
    }

    /// Writes the timeline that serves into the profile. Returns whether that changed it.
    fn note_timeline(&self, layout: &Layout, timeline: &Timeline) -> Result<bool> {
        if self.profile.timeline.clone().unwrap_or_default() == *timeline {
            return Ok(false);
        }
        let profile = Profile { timeline: Some(timeline.clone()), ..self.profile.clone() };
        replace(&layout.profile(), &profile.to_toml()).context(
            "the cluster serves, but its cluster.toml cannot be written: run this again",
        )?;
        Ok(true)
    }

    async fn ask_all(&self) -> Vec<Result<Disk>> {
        let ids = self.keys.ids().iter();
        let nothing = RecoveryOrder::default();
        join_all(ids.map(|id| self.call(id, &nothing))).await
    }

    /// Returns the replicas that were not waited for, and the timeline in which the others serve.
    async fn wait_for_stragglers(&self, deadline: Instant) -> Result<(Unreachable, Timeline)> {
        let newest = RefCell::new(self.profile.timeline.clone().unwrap_or_default());
        let probe = async || {
            let answers = self.ask_all().await;
            for disk in answers.iter().flatten().filter(|it| it.is_serving) {
                if disk.timeline.first_term > newest.borrow().first_term {
                    newest.replace(disk.timeline.clone());
                }
            }
            // The others may hear a replica that this command cannot reach.
            let is_heard =
                |id| answers.iter().flatten().any(|it| it.recovering_peers.contains(&id));
            let progress = async |(id, answer): (ReplicaId, &Result<Disk>)| match answer {
                Ok(disk) => Progress::of(disk.is_serving),
                // An open replica takes the ledger's approvers, and may then refuse the order.
                Err(error) if self.may_be_refusal(error) && self.serves_members(id).await => {
                    Progress::Serving
                }
                Err(_) if is_heard(id) => Progress::Straggling,
                Err(_) => Progress::Unreachable,
            };
            join_all(self.keys.ids().iter().zip(&answers).map(progress)).await
        };
        let unreachable = wait_for_stragglers(deadline, self.keys.ids(), probe).await?;
        Ok((unreachable, newest.into_inner()))
    }

    fn may_be_refusal(&self, error: &anyhow::Error) -> bool {
        self.warrant.is_some() || error.root_cause().to_string().contains(NEEDS_ORDER)
    }

    async fn serves_members(&self, id: ReplicaId) -> bool {
        let ping = ping_replica(&self.profile, self.certificate.as_deref(), id);
        matches!(timeout(CALL_TIMEOUT, ping).await, Ok(Ok(it)) if it.serving)
    }

    async fn inspect(&self) -> Result<Vec<Disk>> {
        let answers = self.ask_all().await;
        let why = String::from_iter(
            answers
                .iter()
                .filter_map(|answer| answer.as_ref().err().map(|error| format!("\n  {error:#}"))),
        );
        ensure!(
            why.is_empty(),
            "every replica must answer, so nothing was changed. Start each on its own disk, or with \
             no data if that is lost, and see that cluster.toml has its address{why}"
        );
        answers.into_iter().collect()
    }

    /// Waits while an earlier recovery is still copying. If that ended under a new order, only some
    /// replicas would take the order, and those would be parted from the rest.
    async fn inspect_at_rest(&self, deadline: Instant) -> Result<Vec<Disk>> {
        let ends = |disks: &[Disk]| Vec::from_iter(disks.iter().map(|it| (it.log_end, it.is_lost)));
        let mut disks = self.inspect().await?;
        while disks.iter().any(Disk::is_between_timelines) && Instant::now() < deadline {
            sleep(STANDSTILL).await;
            let before = mem::replace(&mut disks, self.inspect().await?);
            if ends(&before) == ends(&disks) {
                break;
            }
        }
        Ok(disks)
    }

    /// Repeats the order to go on in a timeline, until the cluster serves there.
    async fn enter(
        &self,
        disks: &[Disk],
        best: ReplicaId,
        order: &RecoveryOrder,
        deadline: Instant,
    ) -> Result<Entry> {
        let timeline = &order.timeline;
        // By each one's last answer. One that has been told may stop, and a majority still serve.
        let mut is_told = self.keys.ids().map(|_| false);
        // A shorter log that is cut would outrank the best one, so that must have its copies on disk first.
        let (mut is_best_first, nothing) = (order.cut_only.is_some(), RecoveryOrder::default());
        loop {
            let tell =
                |id| self.call(id, if is_best_first && id != best { &nothing } else { order });
            let answers = join_all(disks.iter().map(|disk| tell(disk.replica))).await;
            let entered = || answers.iter().flatten().filter(|it| it.timeline == *timeline);
            is_best_first &= !entered().any(|disk| disk.replica == best && disk.is_synced);
            let serving = entered().filter(|disk| disk.is_serving).count();
            for disk in answers.iter().flatten() {
                is_told[disk.replica] = disk.timeline == *timeline;
            }
            let told = is_told.values().filter(|it| **it).count();
            let has_handed_over = entered().any(|it| it.final_epoch > self.profile.keys().epoch());
            if told == disks.len() && serving >= quorum(disks.len()) || has_handed_over {
                return Ok(Entry::Made);
            }
            // A replica that has started again may be on another disk than the one that was shown. One
            // whose log has grown since then, or that another run has moved further, refuses the order.
            let mut lives = answers.iter().zip(&order.incarnations);
            let is_void = lives.any(|(now, then)| {
                now.as_ref().is_ok_and(|it| {
                    it.incarnation != *then
                        || !(timeline.admits(it.last_block())
                            || Some(it.last_block()) <= order.cut_through)
                        || it.timeline.first_term > timeline.first_term
                })
            });
            if is_void && told == 0 {
                let disks = self.inspect_at_rest(deadline).await?;
                let is_untold = disks.iter().all(|disk| disk.timeline != *timeline);
                if is_untold && self.plan(&disks)? == Plan::Nothing {
                    return Ok(Entry::Needless(disks));
                }
            }
            if is_void || Instant::now() >= deadline {
                bail!(
                    "the cluster does not serve yet, and {told} of {} replicas have been told. See \
                     `kestrel status`, and run this command again.{}",
                    disks.len(),
                    if is_void || told < disks.len() { "" } else { MAY_BE_UNSEALED }
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn call(&self, id: ReplicaId, order: &RecoveryOrder) -> Result<Disk> {
        read(id, self.send(id, self.request(id, order)).await?)
            .with_context(|| format!("replica {id}"))
    }

    fn request(&self, id: ReplicaId, order: &RecoveryOrder) -> pb::RecoverRequest {
        let signature = self.keys[id].sign(&order.message(self.profile.cluster));
        pb::RecoverRequest {
            incarnations: order.incarnations.iter().map(|life| life.0).collect(),
            timeline: Some(order.timeline.clone().into()),
            signature: signature.to_bytes().into(),
            warrant: self.warrant.clone(),
            cut_through: order.cut_through.map(Into::into),
            read_after: order.read_after.map(|height| height.0),
            cut_only: order.cut_only.as_deref().map(Into::into),
            read_keys: None,
            read_revocations: None,
        }
    }

    async fn send(
        &self,
        id: ReplicaId,
        request: pb::RecoverRequest,
    ) -> Result<pb::RecoverResponse> {
        let call = recover_replica(&self.profile, self.certificate.as_deref(), id, request);
        let answer = timeout(CALL_TIMEOUT, call).await.context("it does not answer");
        let answer = answer.and_then(|it| it.map_err(|status| anyhow!("{}", status.message())));
        let address = &self.profile.all_replicas()[id].address;
        answer.with_context(|| format!("replica {id} at {address}"))
    }
}

fn read(replica: ReplicaId, response: pb::RecoverResponse) -> Result<Disk> {
    let status = response.status.context("its answer lacks its status")?;
    let is_lost = status.standing() == pb::Standing::Suspect
        && status.provenance() == pb::Provenance::WentBack;
    let header = Header::try_from(status.final_header.context("its answer lacks its header")?)?;
    let stranded =
        BlockId { term: Term(response.stranded_term), height: Height(response.stranded_height) };
    let recovering = status.peers.iter().filter(|peer| peer.standing() == pb::Standing::Suspect);
    Ok(Disk {
        replica,
        incarnation: Incarnation(response.incarnation),
        is_serving: status.serving,
        recovering_peers: recovering.map(|peer| ReplicaId(peer.replica as u8)).collect(),
        is_lost,
        is_synced: status.durable >= status.ordered,
        is_blank: response.blank,
        stranded: Some(stranded).filter(|_| response.stranded_height > 0),
        disputed: Some(Height(response.disputed_height)).filter(|_| response.disputed_height > 0),
        timeline: response.timeline.unwrap_or_default().into(),
        term_max: Term(response.term_max),
        log_end: BlockId { term: Term(response.ordered_term), height: Height(status.ordered) },
        certified: BlockId {
            term: Term(response.certified_term),
            height: Height(status.certified),
        },
        final_term: header.term,
        final_epoch: header.epoch,
        rules: header.next_rules,
        final_height: header.height,
        final_time: header.time,
        history_missing_blocks: response.history_missing_blocks,
        only_key: response.only_key.map(KeyId),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_to_keep_does_not_finish_an_interrupted_cut() {
        let kept = BlockId { term: Term(5), height: Height(10) };
        let timeline = Timeline::default().branch(kept, kept.term, 0).unwrap();
        let log_end = BlockId { term: timeline.first_term, height: kept.height.next() };
        let best = Disk { log_end, timeline, ..Disk::default() };
        for keep in [false, true] {
            let (dir, continue_from, revoked, cut, key, timeout, warrant) = Default::default();
            let args = Args {
                dir,
                continue_from,
                without_observer: Vec::new(),
                archive: Vec::new(),
                without_archive: Vec::new(),
                revoked,
                cut,
                keep,
                key,
                timeout,
                warrant,
            };
            assert_eq!(ensure_choice(&best, &Uncertified::default(), &args, "").is_err(), keep);
        }
    }
}
