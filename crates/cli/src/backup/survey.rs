//! The search for requests that a restore would give up: on the old disks, in the archives, and at the running replicas.
//!
//! A place that is there and cannot be read counts as one that holds more, and so does a replica of which nothing
//! is found, unless the operator says that its disk is lost.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::join_all;
use kestrel_archive::Reader;
use kestrel_client::{Client, Profile, ping_replica, refresh_profile};
use kestrel_server::{Config, name_replicas};
use kestrel_store::history::StoredBlock;
use kestrel_types::{
    Batch, ClusterKeys, Header, Height, KeyId, MemberId, REPLICA_IDS, ReplicaId, ReplicaSet, codec,
};
use tokio::time::timeout;

use super::{
    coverage::Coverage,
    old_disks::{
        OldDisk, decode, disks, has_whole_log, holds_requests, is_later, later_on_disk, matters,
    },
};
use crate::{
    archive::{
        self,
        marks::{Marks, Writers, name_archiver},
        register,
    },
    block_on,
    dropped::DroppedKeys,
    member::session::Connection,
};

const PING_TIMEOUT: Duration = Duration::from_secs(5);
const UNNAMED_ARCHIVE: &str = "an archiver has followed this ledger, and its archive may hold later requests: name it \
    with --archive LOCATION. A mark whose client the operator has retired counts too";

pub(super) struct Survey {
    /// The last header of what is restored.
    pub(super) end: Header,
    /// The places that were read, and hold nothing later.
    pub(super) compared: Vec<String>,
    findings: Vec<String>,
    /// Those of the named archives, if there are any.
    writers: Option<Writers>,
    marks: Marks,
    /// The old replicas that it should have found, and those that it has found or that are lost.
    expected: ReplicaSet,
    accounted: ReplicaSet,
}

/// The archives and the replicas that a ledger's state knows of.
pub(super) struct Places {
    pub(super) marks: Marks,
    pub(super) replicas: ReplicaSet,
}

/// The first later block with requests that a search has met, and the archivers' marks that it passed.
#[derive(Default)]
struct Later {
    height: Option<Height>,
    marks: Marks,
}

impl Later {
    /// Whether a search ends at these batches.
    fn ends_at(&mut self, batches: &[Batch], end: &Header) -> bool {
        self.marks.add_from(batches, end.cluster);
        batches.iter().any(matters)
    }
}

impl Survey {
    /// The source may be a `disk`, whose log is searched too, or `copies` of an archive. The operator has named
    /// `archives` beyond the listed ones, and the replicas whose disks are `lost`.
    pub(super) fn make(
        end: Header,
        old: &Connection,
        disk: Option<&Config>,
        copies: &[PathBuf],
        archives: &[String],
        lost: &[ReplicaId],
    ) -> Result<Self> {
        let (layout, profile) = (old.layout(), old.cluster.load()?);
        let copies = Vec::from_iter(copies.iter().map(|it| it.to_string_lossy().into_owned()));
        let archives = register::read(&layout, archives, &copies)?;
        let mut writers = None::<Writers>;
        for name in copies.iter().chain(&archives) {
            writers.get_or_insert_default().add(name, &profile.keys());
        }
        let (released, dropped) = (profile.released(), DroppedKeys::load(&layout).ok());
        let released = released.iter().filter(|(_, it)| {
            dropped.as_ref().is_none_or(|dropped| !dropped.contains(&it.public_key))
        });
        let mut survey = Self {
            end,
            compared: Vec::new(),
            findings: Vec::new(),
            writers,
            marks: Marks::default(),
            expected: profile
                .all_replicas()
                .ids()
                .iter()
                .chain(released.map(|(id, _)| id))
                .collect(),
            accounted: lost.iter().copied().filter(|id| id.index() < REPLICA_IDS).collect(),
        };

        let (mut beside, source) = (disks(&layout, &end), disk.map(OldDisk::from));
        beside.retain(|it| source.as_ref().is_none_or(|source| !it.is_same(source)));
        for disk in beside.iter().chain(&source) {
            // An empty directory is a disk that is lost, or was never used.
            if fs::read_dir(&disk.data_dir).map_or(true, |mut files| files.next().is_some()) {
                let (dir, searched) =
                    (disk.data_dir.display().to_string(), search_disk(disk, &end));
                let is_source = source.as_ref().is_some_and(|it| it.is_same(disk));
                match searched {
                    Ok(Later { height: None, marks })
                        if !is_source && !has_whole_log(disk, &end)? =>
                    {
                        survey.marks.add(marks);
                        if !lost.contains(&disk.id) {
                            survey.find(format!(
                                "{dir} has no whole log of replica {0}, whose disk may hold later requests. Copy the \
                                 very files of its `data_dir` there. If that is all that is left, add {0} to --lost",
                                disk.id
                            ));
                        }
                    }
                    searched => survey.note(dir, searched),
                }
                survey.accounted.set(disk.id, true);
            }
        }
        for name in archives {
            survey.note(
                format!("the archive in {name}"),
                search_archive(&name, profile.keys(), &end),
            );
        }
        for (id, searched) in block_on(async { Ok(search_replicas(old, profile, &end).await) })? {
            survey.accounted.set(id, true);
            survey.note(format!("the running replica {id}"), searched);
        }
        Ok(survey)
    }

    fn note(&mut self, place: String, searched: Result<Later>) {
        searched.iter().for_each(|it| self.marks.add(it.marks.clone()));
        match searched.map(|it| it.height) {
            Ok(None) => self.compared.push(place),
            Ok(Some(height)) => {
                self.find(format!("{place} holds later requests, in block {height}"))
            }
            Err(error) => self.find(format!("{place} may hold later requests: {error:#}")),
        }
    }

    pub(super) fn find(&mut self, finding: String) {
        self.findings.push(finding);
    }

    /// The operator has answered for the archive of this key.
    pub(super) fn excuse_archiver(&mut self, key: KeyId) {
        self.writers.get_or_insert_default().excuse(key);
    }

    /// Takes in the archives and the replicas that the source itself shows. The profile may be older than that.
    pub(super) fn note_source(&mut self, Places { marks, replicas }: Places) {
        self.marks.add(marks);
        replicas.iter().for_each(|id| self.expected.set(id, true));
    }

    /// Each reason to think that the restore loses requests.
    pub(super) fn findings(&self) -> Vec<String> {
        let mut findings = self.findings.clone();
        let unseen =
            Vec::from_iter(self.expected.iter().filter(|id| !self.accounted.contains(*id)));
        if !unseen.is_empty() {
            let ids = Vec::from_iter(unseen.iter().map(ReplicaId::to_string)).join(",");
            findings.push(format!(
                "nothing was found of the old {}, and a disk on another machine may hold later requests. Copy each \
                 such `data_dir` to replica-N/data beside the profile. If the disks are lost, say so with --lost {ids}",
                name_replicas(&unseen)
            ));
        }
        match &self.writers {
            None => findings.extend(self.marks.exist().then(|| UNNAMED_ARCHIVE.into())),
            Some(writers) => findings.extend(self.marks.unaccounted(writers).into_iter().map(|key| {
                format!(
                    "{} has followed this ledger, and no named archive that reaches the floor is known to be that one's. It may hold later \
                     requests: name it with --archive LOCATION. If it is named already, or lost, add --without-archive 0:{key}",
                    name_archiver(key)
                )
            })),
        }
        findings
    }

    /// The last paragraphs for a restore that has been made.
    pub(super) fn describe(&self) -> String {
        let (findings, height, mut text) = (self.findings(), self.end.height, String::new());
        if !self.compared.is_empty() {
            text += &format!("\n\nNo later request is in {}.", self.compared.join(", or in "));
        }
        if !findings.is_empty() {
            text += &format!(
                "\n\nOpening the new cluster GIVES UP all that came after block {height}:"
            );
            text.extend(findings.iter().map(|it| format!("\n  {it}")));
        }
        text
    }
}

fn search_disk(disk: &OldDisk, end: &Header) -> Result<Later> {
    let mut later = Later::default();
    let height = later_on_disk(disk, end, |batches| later.ends_at(batches, end))?;
    Ok(Later { height, ..later })
}

fn search_archive(name: &str, keys: ClusterKeys, end: &Header) -> Result<Later> {
    // A block of a newer timeline is later at any height.
    let rank = |it: &Header| (it.term.timeline(), it.height);
    let mut coverage = Coverage::default();
    for stored in
        Reader::open(archive::open(&[name.into()], keys.cluster)?, keys)?.blocks_from_end()
    {
        let stored = stored?;
        if stored.header.cluster != end.cluster || rank(&stored.header) <= rank(end) {
            break;
        } else if holds_requests(&stored)? {
            return Ok(Later { height: Some(stored.header.height), ..Later::default() });
        }
        coverage.note_read(stored.header.height);
    }
    coverage.require_all_after(end.height)?;
    Ok(Later::default())
}

/// Asks the voters and observers of the profile, and those of any later epoch that one of them proves.
async fn search_replicas(
    old: &Connection,
    profile: Profile,
    end: &Header,
) -> Vec<(ReplicaId, Result<Later>)> {
    let certificate = fs::read_to_string(old.layout().certificate(MemberId::OPERATOR)).ok();
    let certificate = certificate.as_deref();
    let profile = refresh_profile(&profile, certificate).await.unwrap_or(profile);
    let search =
        async |id| Some((id, search_replica(old, (&profile, certificate), id, end).await?));
    join_all(profile.all_replicas().ids().iter().map(search)).await.into_iter().flatten().collect()
}

/// `None` if no replica of the old cluster is at that address.
async fn search_replica(
    old: &Connection,
    (profile, certificate): (&Profile, Option<&str>),
    id: ReplicaId,
    end: &Header,
) -> Option<Result<Later>> {
    let (layout, address) = (old.layout(), profile.all_replicas()[id].address.clone());
    kestrel_client::dial(&address).await.ok()?;
    let ping = timeout(PING_TIMEOUT, ping_replica(profile, certificate, id)).await;
    let Ok(ping) = ping else {
        return Some(Err(anyhow!("its port is open, and it does not answer. It may be paused")));
    };
    let reached = match ping {
        Ok(answer) if answer.cluster == end.cluster.0.0 => Some(Height(answer.final_height)),
        // It has shown a certificate of the old cluster, and wants one too.
        Err(status) if format!("{status:?}").contains("CertificateRequired") => None,
        _ => return None,
    };
    let keys = [layout.key(MemberId::OPERATOR), layout.archiver_key()];
    let key = keys.iter().find(|it| it.exists()).unwrap_or(&keys[0]);
    let searched =
        async { search_history(&old.connect(key)?.0.pinned(id), end, reached).await }.await;
    // Its final height proves nothing: the log of a replica that cannot serve may go beyond that.
    Some(
        searched.context("it answers, but cannot be compared. Stop it, and have its disk compared"),
    )
}

/// Reads the blocks after `end` from a replica, which says that it has `reached` a height.
async fn search_history(client: &Client, end: &Header, reached: Option<Height>) -> Result<Later> {
    // A recovery may have replaced the source's last blocks, so the search begins with a block at or below its end.
    let mut after = reached.unwrap_or(end.height).min(end.height).previous();
    let mut later = Later::default();
    loop {
        let page = client.export_history_after(after).await?;
        if page.is_empty() {
            return Ok(later);
        }
        for bytes in page {
            let stored: StoredBlock = codec::decode(&bytes)?;
            let Header { height, term, .. } = stored.header;
            ensure!(height <= after.max(end.height).next(), "it has deleted those below {height}");
            after = height;
            let is_replaced = height <= end.height && term.timeline() > end.term.timeline();
            ensure!(!is_replaced, "a recovery has replaced block {height}");
            if is_later(stored.header.id(), end)
                && later.ends_at(&decode(&stored)?.executed.body.batches, end)
            {
                return Ok(Later { height: Some(height), ..later });
            }
        }
    }
}
