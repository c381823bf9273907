//! `kestrel recover`: the way out when a majority of the disks are lost.
//!
//! It asks every replica what its disk holds, and shows that with what could be lost. Once the
//! operator confirms, it closes them all to members, moves them to a new timeline, and allows them an
//! ordinary recovery round, which copies the best log. Nothing is deleted, and a lost disk counts as
//! lost until it has that log, so the command can be interrupted and run again.

mod gate;
mod plan;

use std::{fs, mem, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ed25519_dalek::Signer;
use futures_util::future::join_all;
use kestrel_api::pb;
use kestrel_client::{Profile, recover_replica};
use kestrel_server::Config;
use kestrel_types::{
    BlockId, Header, Height, Incarnation, MemberId, RecoveryOrder, ReplicaId, SigningKey, Term,
    Timeline, quorum,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::gate::{OpenArgs, open};
use self::plan::{Disk, Plan};
use crate::{
    certificate::replace,
    layout::Layout,
    member::time,
    output::show,
    stragglers::{Progress, Unreachable, wait_for_stragglers},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A replica whose log has not grown for this long is no longer copying one.
const STANDSTILL: Duration = Duration::from_secs(1);
const NEW_PROFILE: &str = " The directory's cluster.toml now says what the recovery kept. Give it \
    to every member, and to whoever checks receipts: an older one still takes those of lost payments.";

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
    /// Accepted and ignored, since every recovery closes the cluster to members.
    #[arg(long = "closed", hide = true)]
    _closed: bool,
    /// The one key of the operator's that is honoured until `kestrel open` [default: keys/operator.key in --dir]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long to wait for every replica to serve, in seconds.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
}

pub(crate) async fn run(args: Args, as_json: bool) -> Result<ExitCode> {
    let layout = Layout(args.dir.clone());
    let replicas = Replicas::of(&layout)?;
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    let mut disks = replicas.inspect().await?;
    if let Some(confirmed) = args.continue_from
        && replicas.plan(&disks)? != Plan::Nothing
    {
        ensure_height(&disks, confirmed, "nothing was changed")?;
        replicas.close(&layout, args.key.as_deref()).await?;
        disks = replicas.inspect_at_rest(deadline).await?;
    }
    let (table, mut summary) =
        (table(&disks), json!({ "disks": Vec::from_iter(disks.iter().map(describe)) }));
    let mut text = match replicas.plan(&disks)? {
        Plan::Nothing => nothing_to_recover(&replicas, &disks, &layout)?,
        Plan::Branch { best, timeline } => {
            let height = kept_for_sure(&disks);
            summary["continue_from"] = height.0.into();
            let Some(confirmed) = args.continue_from else {
                let text = format!("{table}\n\n{}", proposal(&disks, best, &args));
                return show(as_json, &summary, text).map(|_| ExitCode::FAILURE);
            };
            ensure_height(&disks, confirmed, "the replicas were only closed to members")?;
            match replicas.enter(&disks, timeline.clone(), deadline).await? {
                Entry::Made => {
                    replicas.note_timeline(&layout, &timeline)?;
                    summary["recovered"] = true.into();
                    aftermath(height, &args)
                }
                Entry::Needless(disks) => nothing_to_recover(&replicas, &disks, &layout)?,
            }
        }
    };
    if args.continue_from.is_some() {
        let unreachable = replicas.wait_for_stragglers(deadline).await.with_context(|| {
            format!(
                "{text}\n\nBut not every replica serves yet. Stop no replica that does, and run this \
                 command again"
            )
        })?;
        unreachable.report(&mut summary, &mut text);
    }
    show(as_json, &summary, format_args!("{table}\n\n{text}"))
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

/// An earlier run may have been interrupted, and its recovery have ended without it.
fn nothing_to_recover(replicas: &Replicas, disks: &[Disk], layout: &Layout) -> Result<String> {
    let serving = disks.iter().find(|disk| disk.is_serving).map(|disk| &disk.timeline);
    let is_news = serving.map_or(Ok(false), |it| replicas.note_timeline(layout, it))?;
    Ok(format!(
        "A majority of the disks are sound, so there is nothing to recover. If transfers do not \
         settle, `kestrel status` says why. If this run or an earlier one has closed the replicas, \
         make again each revocation, freeze, suspension and retirement that is lost, and then let \
         the members in, with `kestrel open --dir {}`.{}",
        layout.0.display(),
        if is_news { NEW_PROFILE } else { "" }
    ))
}

/// The best log may go on above this, but the lost disks may have settled other blocks there.
fn kept_for_sure(disks: &[Disk]) -> Height {
    disks.iter().map(|disk| disk.final_height).max().unwrap_or_default()
}

fn proposal(disks: &[Disk], best: ReplicaId, args: &Args) -> String {
    let (height, end) = (kept_for_sure(disks), disks[best.index()].log_end.height);
    let certified = disks.iter().map(|disk| disk.certified).max().unwrap_or_default();
    let disputed = disks.iter().filter_map(|disk| disk.disputed).min();
    let lost = disks.iter().filter(|disk| disk.is_lost).count();
    let loss = match certified.above(end) {
        0 if lost < quorum(disks.len()) => "A majority of the disks are kept, so no block is lost.".into(),
        0 => "A majority of the disks are lost. No disk knows of a later block, but the lost disks may \
              have certified some by themselves. Their transfers would be lost, although members \
              were told that they had settled."
            .into(),
        blocks => format!(
            "At least {blocks} later blocks were certified, and are on none of these disks. Their \
             transfers would be lost, although members may have been told that they had settled."
        ),
    };
    let dispute = disputed.map_or(String::new(), |height| {
        format!(
            " From height {height} on, an earlier start computed other results than this release \
             does, and members may have been told those. They would be replaced."
        )
    });
    format!(
        "All up to height {height} is final, and would be kept. So would the rest of the best log, \
         that of replica {best}, which ends at height {end}. {loss}{dispute}\n\n\
         Nothing was changed. If any lost disk can still be read, put it back and run this again. If \
         a backup goes beyond height {height}, it may hold more: consider restoring that instead. \
         Otherwise run this. It keeps the members out until you have made again each revocation, \
         freeze, suspension and retirement that is lost:\n\n    \
         kestrel recover --dir {} --continue-from {height}",
        args.dir.display()
    )
}

fn aftermath(height: Height, args: &Args) -> String {
    let dir = args.dir.display();
    format!(
        "The cluster serves again, but only the operator. It has kept all up to height {height}. \
         First do again whatever you did after that: revoke, freeze, suspend and retire. Then let \
         the members in, with `kestrel open --dir {dir}`. Tell every member that height. \
         Every answer above it is void, and some of those requests may now have another outcome. So a \
         member must first look up each of them, also those that were refused or retired. It then \
         sends again, under the same number, each payment that has not settled under any. If it had \
         replaced a request that has now settled, it must not send the replacement, or both are paid. \
         A receipt, read token or feed cursor above that height is void.{NEW_PROFILE}"
    )
}

fn table(disks: &[Disk]) -> String {
    let heading = "replica  disk                 timeline                term    log ends   disk ends       final  history lacks  final at";
    let row = |disk: &Disk| {
        let Disk { replica, log_end, final_height, history_missing_blocks, .. } = disk;
        format!(
            "\n{replica:>7}  {:<9}{:>20}{:>20}{:>12}{:>12}{final_height:>12}{history_missing_blocks:>15}  {}",
            condition(disk),
            disk.timeline.first_term,
            log_end.term,
            log_end.height,
            disk.last_block().height,
            time(disk.final_time)
        )
    };
    heading.to_owned() + &String::from_iter(disks.iter().map(row))
}

fn describe(disk: &Disk) -> Value {
    json!({
        "replica": disk.replica,
        "disk": condition(disk),
        "timeline": disk.timeline.first_term,
        "log_end": disk.log_end,
        "stranded": disk.stranded,
        "disputed": disk.disputed,
        "final_height": disk.final_height,
        "final_time": time(disk.final_time),
        "history_missing_blocks": disk.history_missing_blocks,
    })
}

fn condition(disk: &Disk) -> &'static str {
    match disk {
        Disk { is_blank: true, .. } => "empty",
        Disk { is_lost: true, .. } => "lost",
        Disk { disputed: Some(_), .. } => "disputed",
        _ => "kept",
    }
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
    /// By replica.
    keys: Vec<SigningKey>,
}

impl Replicas {
    fn of(layout: &Layout) -> Result<Self> {
        let profile = Profile::load(layout.profile())?;
        let key = |id| Config::load(&layout.config(ReplicaId(id)), &[])?.read_signing_key();
        let keys = (0..profile.replicas.len() as u8).map(key).collect::<Result<_, _>>();
        let keys =
            keys.context("this takes a copy of each replica's directory, without its data")?;
        let certificate = fs::read_to_string(layout.certificate(MemberId::OPERATOR)).ok();
        Ok(Self { profile, certificate, keys })
    }

    fn plan(&self, disks: &[Disk]) -> Result<Plan> {
        let plan = Plan::draw(disks, self.profile.cluster, rand::random);
        plan.map_err(|error| anyhow!("{error}.\n\n{}", table(disks)))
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
        let ids = (0..self.keys.len() as u8).map(ReplicaId);
        let nothing = RecoveryOrder::default();
        join_all(ids.map(|id| self.call(id, &nothing))).await
    }

    async fn wait_for_stragglers(&self, deadline: Instant) -> Result<Unreachable> {
        let probe = async || {
            let answers = self.ask_all().await;
            // The others may hear a replica that this command cannot reach.
            let is_heard =
                |id| answers.iter().flatten().any(|it| it.recovering_peers.contains(&id));
            let progress = |(id, answer): (u8, &Result<Disk>)| match answer {
                Ok(disk) => Progress::of(disk.is_serving),
                Err(_) if is_heard(ReplicaId(id)) => Progress::Straggling,
                Err(_) => Progress::Unreachable,
            };
            (0..).zip(&answers).map(progress).collect()
        };
        wait_for_stragglers(deadline, probe).await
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
    async fn enter(&self, disks: &[Disk], timeline: Timeline, deadline: Instant) -> Result<Entry> {
        let incarnations = disks.iter().map(|disk| disk.incarnation).collect();
        let order = RecoveryOrder { timeline: timeline.clone(), incarnations };
        // By each one's last answer. One that has been told may stop, and a majority still serve.
        let mut is_told = vec![false; disks.len()];
        loop {
            let answers = join_all(disks.iter().map(|disk| self.call(disk.replica, &order))).await;
            let entered = || answers.iter().flatten().filter(|it| it.timeline == timeline);
            let serving = entered().filter(|disk| disk.is_serving).count();
            for disk in answers.iter().flatten() {
                is_told[disk.replica.index()] = disk.timeline == timeline;
            }
            let told = is_told.iter().filter(|it| **it).count();
            if told == disks.len() && serving >= quorum(disks.len()) {
                return Ok(Entry::Made);
            }
            // A replica that has started again may be on another disk than the one that was shown. One
            // whose log has grown since then, or that another run has moved further, refuses the order.
            let mut lives = answers.iter().zip(&order.incarnations);
            let is_void = lives.any(|(now, then)| {
                now.as_ref().is_ok_and(|it| {
                    it.incarnation != *then
                        || !timeline.admits(it.last_block())
                        || it.timeline.first_term > timeline.first_term
                })
            });
            if is_void && told == 0 {
                let disks = self.inspect_at_rest(deadline).await?;
                let is_untold = disks.iter().all(|disk| disk.timeline != timeline);
                if is_untold && self.plan(&disks)? == Plan::Nothing {
                    return Ok(Entry::Needless(disks));
                }
            }
            if is_void || Instant::now() >= deadline {
                bail!(
                    "the cluster does not serve yet, and {told} of {} replicas have been told. See \
                     `kestrel status`, and run this command again",
                    disks.len()
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn call(&self, id: ReplicaId, order: &RecoveryOrder) -> Result<Disk> {
        let signature = self.keys[id.index()].sign(&order.message(self.profile.cluster));
        let request = pb::RecoverRequest {
            incarnations: order.incarnations.iter().map(|life| life.0).collect(),
            timeline: Some(order.timeline.clone().into()),
            signature: signature.to_bytes().into(),
        };
        let call = recover_replica(&self.profile, self.certificate.as_deref(), id, request);
        let answer = timeout(CALL_TIMEOUT, call).await.context("it does not answer");
        let answer = answer.and_then(|it| it.map_err(|status| anyhow!("{}", status.message())));
        let address = &self.profile.replicas[id.index()].address;
        answer.and_then(|it| read(id, it)).with_context(|| format!("replica {id} at {address}"))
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
        is_blank: response.blank,
        stranded: Some(stranded).filter(|_| response.stranded_height > 0),
        disputed: Some(Height(response.disputed_height)).filter(|_| response.disputed_height > 0),
        timeline: response.timeline.unwrap_or_default().into(),
        term_max: Term(response.term_max),
        log_end: BlockId { term: Term(response.ordered_term), height: Height(status.ordered) },
        certified: Height(status.certified),
        final_height: header.height,
        final_time: header.time,
        history_missing_blocks: response.history_missing_blocks,
    })
}
