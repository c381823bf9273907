//! Draws faults and strikes them, in rounds: one to three faults on top of each other, then repairs.
//!
//! Any number of replicas may be stopped, since that may only cost time. But the promises hold only
//! while at most a minority of disks have gone back since all replicas were last whole, so the
//! nemesis keeps count of those.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use anyhow::Result;
use kestrel_types::ReplicaId;
use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Lost, ReplicaView, eventually};

/// The longest that the nemesis waits for the cluster to be whole before it strikes again.
const RECOVERY: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Kind {
    /// SIGKILL
    Kill,
    /// SIGTERM
    Term,
    /// SIGSTOP
    Pause,
    /// Some replicas are cut off from the rest
    Partition,
    /// Some replicas are deaf, or mute
    OneWay,
    /// Links are cut at random
    Tangle,
    /// SIGKILL, and the boot marker is lost
    Reboot,
    /// The disk is emptied
    Wipe,
    /// The disk is replaced by an old copy of itself
    Restore,
    /// A file on the disk loses its end, or has a bit flipped
    Corrupt,
    /// One of a bare majority gets an old disk, and meets those whom that majority had left behind
    Amnesia,
    /// Leader after leader is cut off, with a few followers, as soon as it is elected
    Hunt,
    /// All are killed at once
    RestartAll,
    /// All are killed at once, and all witnesses lost
    Blackout,
    /// Disks stop syncing, and then the power fails: unsynced writes and names are lost or torn
    PowerCut,
    /// Wall clocks jump ahead or back by up to two hours, and stay wrong
    Clock,
}

pub(super) struct Nemesis<'a> {
    cluster: &'a Cluster,
    rng: StdRng,
    start: Instant,
    kinds: &'a [Kind],
    /// Kinds are dealt from a shuffled deck, so that a short run meets as many as it can.
    deck: Vec<Kind>,
    gone_back: BTreeSet<ReplicaId>,
    copied: BTreeSet<ReplicaId>,
    /// Those whose clocks have ever been wrong. The promises hold for a minority.
    wrong_clocks: BTreeSet<ReplicaId>,
    pub(super) counts: BTreeMap<Kind, u64>,
    pub(super) lost: Lost,
    /// What was done when, for whoever has to explain a violation.
    pub(super) diary: Vec<String>,
    /// Replicas that did not end well when asked to.
    pub(super) bad_exits: Vec<String>,
}

impl<'a> Nemesis<'a> {
    pub(super) fn new(
        cluster: &'a Cluster,
        kinds: &'a [Kind],
        rng: StdRng,
        start: Instant,
    ) -> Self {
        Self {
            cluster,
            rng,
            start,
            kinds,
            deck: Vec::new(),
            gone_back: BTreeSet::new(),
            copied: BTreeSet::new(),
            wrong_clocks: BTreeSet::new(),
            counts: BTreeMap::new(),
            lost: Lost::default(),
            diary: Vec::new(),
            bad_exits: Vec::new(),
        }
    }

    /// Leaves every replica running and connected, though perhaps not yet caught up.
    pub(super) async fn round(&mut self) -> Result<()> {
        for _ in 0..self.rng.random_range(1..=3) {
            if self.deck.is_empty() {
                self.deck = self.kinds.into();
                self.deck.shuffle(&mut self.rng);
            }
            let kind = self.deck.pop().expect("at least one kind is asked for");
            match kind {
                Kind::Amnesia => self.amnesia().await?,
                Kind::Hunt => self.hunt().await,
                Kind::PowerCut => self.power_cut().await?,
                _ => self.strike(kind).await?,
            }
            self.wait(50..1200).await;
        }
        self.repair().await?;
        // Half of the rounds fall on replicas that are still finding their way back.
        if self.rng.random() {
            self.wait(100..1500).await;
        } else {
            let _ = timeout(RECOVERY, self.cluster.whole()).await;
            self.wait(100..500).await;
        }
        if self.cluster.is_whole().await {
            self.gone_back.clear();
        }
        Ok(())
    }

    async fn strike(&mut self, kind: Kind) -> Result<()> {
        let cluster = self.cluster;
        let victims = self.victims(kind).await;
        if victims.is_empty() {
            return Ok(());
        }
        if kind == Kind::Restore {
            self.copy_disks(&victims).await?;
        }
        self.record(kind, &victims);
        if matches!(kind, Kind::RestartAll | Kind::Blackout | Kind::Kill | Kind::Reboot) {
            // Stopped first, so that they all end at one moment.
            victims.iter().for_each(|&id| cluster.pause(id));
        }
        let deaf = self.rng.random();
        for &id in &victims {
            let others = cluster.ids().filter(|other| !victims.contains(other));
            match kind {
                Kind::Kill | Kind::RestartAll => cluster.kill(id),
                Kind::Term => self.terminate(id).await?,
                Kind::Pause => cluster.pause(id),
                Kind::Partition => cluster.network().partition(&victims),
                Kind::OneWay if deaf => others.for_each(|other| cluster.network().cut(other, id)),
                Kind::OneWay => others.for_each(|other| cluster.network().cut(id, other)),
                Kind::Tangle => cluster
                    .ids()
                    .filter(|_| self.rng.random_ratio(1, 4))
                    .for_each(|to| cluster.network().cut(id, to)),
                Kind::Reboot | Kind::Blackout => cluster.reboot(id)?,
                Kind::Wipe => cluster.wipe(id)?,
                Kind::Restore => cluster.restore_disk(id)?,
                Kind::Corrupt => self.corrupt(id)?,
                Kind::Clock => self.set_clock(id)?,
                Kind::Amnesia | Kind::Hunt | Kind::PowerCut => {
                    unreachable!("{kind:?} has a schedule of its own")
                }
            }
        }
        if kind.loses_data() {
            self.gone_back.extend(&victims);
            // A damaged replica often comes back while the other faults still hold.
            for &id in &victims {
                if self.rng.random() {
                    cluster.reboot(id)?;
                }
                if self.rng.random() {
                    cluster.start(id)?;
                }
            }
        }
        Ok(())
    }

    /// Only this much coincidence lets a forgetful replica do harm, and chance seldom brings it.
    async fn amnesia(&mut self) -> Result<()> {
        let (cluster, network) = (self.cluster, self.cluster.network());
        let [forgetful] = self.victims(Kind::Amnesia).await[..] else { return Ok(()) };
        let mut others: Vec<_> = cluster.ids().filter(|&id| id != forgetful).collect();
        others.shuffle(&mut self.rng);
        let behind = &others[..others.len() / 2];
        self.repair().await?;
        let _ = timeout(RECOVERY, cluster.whole()).await;
        self.record(Kind::Amnesia, &[forgetful]);
        self.gone_back.insert(forgetful);
        cluster.copy_disk(forgetful)?;
        network.partition(behind);
        self.wait(1000..2000).await;

        // Those behind are killed too, or what the network held back would still reach them.
        others.iter().for_each(|&id| cluster.kill(id));
        cluster.restore_disk(forgetful)?;
        if self.rng.random() {
            cluster.reboot(forgetful)?;
        }
        network.heal();
        behind.iter().chain([&forgetful]).try_for_each(|&id| cluster.start(id))?;
        self.wait(1500..2500).await;
        Ok(())
    }

    /// Leaves blocks of several terms on different minorities, as in Raft's Figure 8.
    async fn hunt(&mut self) {
        let mut hunted = None;
        for _ in 0..4 {
            let next = eventually(|| async {
                let views = self.cluster.statuses().await.into_iter().map(|status| status.replica);
                let newest = views.filter(ReplicaView::leads).max_by_key(|view| view.term)?;
                Some((newest.term, newest.id)).filter(|&leader| Some(leader) > hunted)
            });
            let Ok(Some((term, leader))) = timeout(Duration::from_secs(1), next).await else {
                return;
            };
            hunted = Some((term, leader));
            let mut side: Vec<_> = self.cluster.ids().collect();
            side.shuffle(&mut self.rng);
            side.sort_by_key(|&id| id != leader);
            side.truncate(self.rng.random_range(1..=(side.len() / 2).max(1)));
            self.wait(0..60).await;
            self.record(Kind::Hunt, &side);
            self.cluster.network().heal();
            self.cluster.network().partition(&side);
        }
    }

    /// A sync takes less time than a vote's way, so only one that sticks shows who did not wait.
    async fn power_cut(&mut self) -> Result<()> {
        let victims = self.victims(Kind::PowerCut).await;
        self.record(Kind::PowerCut, &victims);
        victims.iter().try_for_each(|&id| self.cluster.jam_disk(id))?;
        self.wait(0..600).await;
        victims.iter().for_each(|&id| self.cluster.pause(id));
        for id in victims {
            let kept = |bytes| if self.rng.random() { 0 } else { self.rng.random_range(0..=bytes) };
            let Lost { bytes, names } = self.cluster.cut_power(id, kept)?;
            self.lost = Lost { bytes: self.lost.bytes + bytes, names: self.lost.names + names };
        }
        Ok(())
    }

    /// Usually a minority, and half of the time the leader among them.
    async fn victims(&mut self, kind: Kind) -> Vec<ReplicaId> {
        let mut ids: Vec<_> = self.cluster.ids().collect();
        let minority = ids.len() / 2;
        ids.shuffle(&mut self.rng);
        if self.rng.random() {
            let leader = timeout(Duration::from_millis(300), self.cluster.leader()).await;
            let leader = leader.ok().and_then(Result::ok);
            ids.sort_by_key(|&id| Some(id) != leader);
        }
        let count = match kind {
            Kind::RestartAll | Kind::Blackout | Kind::Tangle => ids.len(),
            Kind::PowerCut if self.rng.random() => ids.len(),
            Kind::Term | Kind::Amnesia => 1,
            _ if self.rng.random_ratio(1, 8) => minority + 1,
            _ => self.rng.random_range(1..=minority.max(1)),
        };
        let rationed = if kind == Kind::Clock { &self.wrong_clocks } else { &self.gone_back };
        let mut struck = rationed.clone();
        ids.retain(|&id| match kind {
            Kind::Term => self.cluster.pid(id).is_some(),
            _ if kind.loses_data() || kind == Kind::Clock => {
                struck.contains(&id) || struck.len() < minority && struck.insert(id)
            }
            _ => true,
        });
        ids.truncate(count);
        ids
    }

    /// Some copies are left from earlier rounds. The others are only a moment old when restored.
    async fn copy_disks(&mut self, victims: &[ReplicaId]) -> Result<()> {
        for &id in victims {
            if self.copied.insert(id) || self.rng.random() {
                self.cluster.copy_disk(id)?;
            }
        }
        self.wait(100..1000).await;
        Ok(())
    }

    async fn terminate(&mut self, id: ReplicaId) -> Result<()> {
        // One that is still starting has no handler for the signal yet.
        let had_started = self.cluster.status(id).await.is_some();
        let status = self.cluster.terminate(id).await?;
        if had_started && !status.success() {
            self.bad_exits.push(format!("replica {id} answered SIGTERM with {status}"));
        }
        Ok(())
    }

    fn set_clock(&mut self, id: ReplicaId) -> Result<()> {
        let range_ms = *[500, 60_000, 7_200_000].choose(&mut self.rng).expect("there are three");
        let error_ms = self.rng.random_range(-range_ms..=range_ms);
        self.note(format_args!("  replica {id}'s clock is off by {error_ms} ms"));
        self.wrong_clocks.insert(id);
        self.cluster.set_clock(id, error_ms)
    }

    fn corrupt(&mut self, id: ReplicaId) -> Result<()> {
        self.cluster.kill(id);
        let entries = fs::read_dir(self.cluster.data_dir(id)).into_iter().flatten().flatten();
        let sound =
            |entry: &fs::DirEntry| entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        let mut paths: Vec<_> = entries.filter(sound).map(|entry| entry.path()).collect();
        paths.sort();
        let Some(path) = paths.choose(&mut self.rng) else { return Ok(()) };
        let file = fs::File::options().read(true).write(true).open(path)?;
        let offset = self.rng.random_range(0..file.metadata()?.len());
        let name = path.file_name().unwrap_or_default().display();
        if self.rng.random() {
            self.note(format_args!("  replica {id}'s {name} ends at {offset}"));
            return Ok(file.set_len(offset)?);
        }
        self.note(format_args!("  replica {id}'s {name} has a bit flipped at {offset}"));
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        Ok(file.write_all_at(&[byte[0] ^ 1 << self.rng.random_range(0..8)], offset)?)
    }

    /// In random order and not at once, so that each replica meets another part of the cluster.
    async fn repair(&mut self) -> Result<()> {
        let mut steps: Vec<_> = self.cluster.ids().map(Some).chain([None]).collect();
        steps.shuffle(&mut self.rng);
        for step in steps {
            match step {
                Some(id) => {
                    self.cluster.resume(id);
                    self.cluster.start(id)?;
                }
                None => self.cluster.network().heal(),
            }
            self.wait(0..100).await;
        }
        self.note(format_args!("repaired"));
        Ok(())
    }

    fn record(&mut self, kind: Kind, victims: &[ReplicaId]) {
        self.note(format_args!("{kind:?} {:?}", victims.iter().map(|id| id.0).collect::<Vec<_>>()));
        *self.counts.entry(kind).or_default() += 1;
    }

    fn note(&mut self, what: std::fmt::Arguments<'_>) {
        self.diary.push(format!("{:.3} s: {what}", self.start.elapsed().as_secs_f64()));
    }

    async fn wait(&mut self, ms: Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(ms))).await;
    }
}

impl Kind {
    fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Restore | Self::Corrupt | Self::Amnesia)
    }
}
