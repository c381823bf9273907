//! Whose blocks the history's files hold.
//!
//! Opening the history drops any block that two files hold, and retention deletes whole files. So all
//! files are checked before either, and by reading only. Only a file with a bad sector is repaired first, since
//! it cannot be checked as it is. A [closed volume](super::super::volumes) is checked by its synopsis.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use kestrel_types::{BlockId, ClusterId, Digest, Height, Timeline, Verifier};

use super::scrub::repair_at_once;
use crate::{
    Disk,
    history::{
        files::{IndexFile, Serial, is_damage},
        index::{Indexed, read_head},
        manifest::Manifest,
        segment::{FileHead, Origin, Salt, Scan, Summary},
        volumes::{Listing, distrust},
    },
    version::{left_out, unsupported},
};

/// What a history may hold: the blocks of one timeline, and below them any that a restore has inherited
/// from another cluster and signed again.
pub struct Lineage<'a> {
    /// The cluster.
    pub cluster: ClusterId,
    /// Its timeline.
    pub timeline: &'a Timeline,
    /// Its keys.
    pub verifier: &'a dyn Verifier,
    /// The height of any state of this cluster, such as a snapshot or the genesis.
    pub own_height: Option<Height>,
    /// A bad sector's blocks count as missing if their file can hold none above this. Otherwise the check fails.
    pub replaces_through: BlockId,
}

/// Who made one block of a file.
struct Sighting {
    file: String,
    origin: Origin,
    height: Height,
}

/// What the files say.
#[derive(Default)]
struct Survey {
    /// That of this directory.
    salt: Option<Salt>,
    seen: Vec<Sighting>,
    /// The hashes of blocks, by the word of their own headers or of their children's.
    hashes: BTreeMap<Height, Vec<(Digest, Serial)>>,
    /// The heights that each file spans.
    spans: Vec<(Height, Height, Serial)>,
    /// The highest block of each file from another directory, if it has no certificate.
    loose_ends: Vec<(Height, Serial)>,
}

impl Survey {
    fn note_hash(&mut self, height: Height, hash: Digest, serial: Serial) {
        self.hashes.entry(height).or_default().push((hash, serial));
    }

    fn note_span(&mut self, summary: &Summary) {
        let Summary { serial, first, last, last_origin, .. } = *summary;
        self.seen.push(Sighting { file: serial.blocks_file(), origin: last_origin, height: last });
        self.note_hash(first.previous(), summary.parent, serial);
        self.note_hash(last, summary.last_hash, serial);
        self.spans.push((first, last, serial));
    }

    /// The files that share a height with another.
    fn overlapping(&mut self) -> Vec<Serial> {
        self.spans.sort_unstable();
        let (mut reach, mut found) = (Height(0), Vec::new());
        for (nth, &(first, last, serial)) in self.spans.iter().enumerate() {
            if first <= reach || self.spans.get(nth + 1).is_some_and(|next| next.0 <= last) {
                found.push(serial);
            }
            reach = reach.max(last);
        }
        found
    }

    /// A deposed leader's blocks rank below a branch point, even if only a timeline that was given up has
    /// made them final. So the files must also agree by hash, wherever they meet.
    fn require_one_chain(&self, timeline: &Timeline) -> io::Result<()> {
        for (height, hashes) in &self.hashes {
            let (hash, one) = hashes[0];
            if let Some((_, other)) = hashes.iter().find(|it| it.0 != hash && it.1 != one) {
                return Err(unsupported(format!(
                    "{} and {} disagree about block {height}, so one is of another timeline. Nothing was \
                     changed. Take out the one that was put back, with its index",
                    one.blocks_file(),
                    other.blocks_file()
                )));
            }
        }
        let has_recovered = !timeline.branch_points.is_empty();
        let is_unproven = |(height, serial): &&(Height, Serial)| {
            has_recovered && self.hashes[height].iter().all(|it| it.1 == *serial)
        };
        let unproven = self.loose_ends.iter().find(is_unproven);
        unproven.map_or(Ok(()), |(_, serial)| Err(left_out(&serial.blocks_file())))
    }
}

impl Lineage<'_> {
    /// Fails with the name of a file that holds any other block. It deletes no block.
    pub fn check(&self, disk: &impl Disk) -> io::Result<()> {
        let mut survey = Survey { salt: Manifest::salt(disk)?, ..Survey::default() };
        let Listing { synopses, serials } = Listing::of(disk, survey.salt)?;
        let mut sealed = Vec::new();
        for synopsis in synopses.values() {
            synopsis.runs.iter().for_each(|run| survey.note_span(run));
            sealed.extend(&synopsis.runs);
            for &(serial, origin, height) in &synopsis.skip_ends {
                survey.seen.push(Sighting { file: serial.index_file(), origin, height });
            }
        }
        for serial in serials {
            match self.repairing(disk, serial, || sound_head(disk, serial))? {
                Some(Indexed::Segment(summary, _)) => {
                    self.note_sealed(disk, &summary, &mut survey)?;
                    sealed.push(summary);
                }
                Some(Indexed::Skip(skip)) => {
                    let (origin, height) = (skip.last_origin, skip.last());
                    survey.seen.push(Sighting { file: serial.index_file(), origin, height });
                    self.read_through(disk, serial, &mut survey)?;
                }
                None => self.read_through(disk, serial, &mut survey)?,
            }
        }
        // Signatures take too long to check in every file. If the highest that is inherited has this
        // cluster's, all lie below the restore, and those that overlap no other displace nothing.
        let inherited = sealed.iter().filter(|it| !it.last_origin.is_of(self.cluster));
        let highest = inherited.max_by_key(|it| it.first).map(|it| it.serial);
        let overlapping = BTreeSet::from_iter(survey.overlapping());
        // A block is dropped for being held twice only once both of its files have been opened.
        let mut doubted = overlapping.iter().filter_map(|it| it.volume());
        if let Some(volume) = doubted.find(|it| synopses.contains_key(it)) {
            return distrust(disk, volume).and_then(|()| self.check(disk));
        }
        for Summary { serial, last, salt, .. } in sealed {
            let is_foreign = survey.salt.is_some_and(|own| own != salt);
            let is_named = || survey.hashes[&last].iter().any(|it| it.1 != serial);
            if overlapping.contains(&serial) || highest == Some(serial) || is_foreign && !is_named()
            {
                self.read_through(disk, serial, &mut survey)?;
            }
        }
        self.judge(&survey.seen)?;
        survey.require_one_chain(self.timeline)
    }

    fn repairing<T>(
        &self,
        disk: &impl Disk,
        serial: Serial,
        read: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        match read() {
            Err(error)
                if error.kind() != io::ErrorKind::Unsupported
                    && repair_at_once(disk, serial, self.replaces_through)? =>
            {
                read()
            }
            result => result,
        }
    }

    fn note_sealed(
        &self,
        disk: &impl Disk,
        summary: &Summary,
        survey: &mut Survey,
    ) -> io::Result<()> {
        let file = summary.serial.blocks_file();
        match FileHead::read(&file, &disk.open(&file)?) {
            Ok(head) => self.require_own(&file, head)?,
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            // A bad sector here is repaired like any other, once the replica runs.
            Err(_) => {}
        }
        survey.note_span(summary);
        Ok(())
    }

    /// The cluster from before a restore wrote the same blocks, but with its own signatures.
    fn require_own(&self, file: &str, head: Option<FileHead>) -> io::Result<()> {
        let writer = head.map(|it| it.cluster).filter(|it| *it != ClusterId::default());
        if writer.is_some_and(|it| it != self.cluster) {
            Err(of_another_cluster(file))
        } else {
            Ok(())
        }
    }

    fn judge(&self, seen: &[Sighting]) -> io::Result<()> {
        let own = seen.iter().filter(|it| it.origin.is_of(self.cluster));
        let own_from = own.map(|it| it.height).chain(self.own_height).min();
        for &Sighting { ref file, origin, height } in seen {
            if !origin.is_of(self.cluster) {
                if own_from.is_some_and(|own| height >= own) {
                    return Err(of_another_cluster(file));
                }
            } else if !self.timeline.admits(BlockId { term: origin.term, height }) {
                return Err(left_out(file));
            }
        }
        Ok(())
    }

    /// Notes a file's sound blocks, and checks who signed the last of them that is inherited.
    fn read_through(
        &self,
        disk: &impl Disk,
        serial: Serial,
        survey: &mut Survey,
    ) -> io::Result<()> {
        let file = serial.blocks_file();
        let bytes = self.repairing(disk, serial, || disk.read(&file))?.unwrap_or_default();
        let scan = Scan::of(&file, &bytes, survey.salt)?;
        self.require_own(&file, scan.head)?;
        let (mut inherited, mut is_certified) = (None, BTreeMap::new());
        for (block, _) in scan.blocks().flatten() {
            let (origin, height) = (Origin::of(&block.header), block.header.height);
            is_certified.insert(height, block.certificate.is_some());
            inherited = block.certificate.filter(|_| !origin.is_of(self.cluster)).or(inherited);
            survey.seen.push(Sighting { file: file.clone(), origin, height });
            survey.note_hash(height.previous(), block.header.parent, serial);
            survey.note_hash(height, block.header.hash(), serial);
        }
        if inherited.is_some_and(|it| it.verify(self.verifier).is_err()) {
            return Err(of_another_cluster(&file));
        }
        if let Some(((&first, _), (&last, &is_proven))) =
            is_certified.first_key_value().zip(is_certified.last_key_value())
        {
            survey.spans.push((first, last, serial));
            let is_foreign = scan.head.zip(survey.salt).is_some_and(|(head, own)| head.salt != own);
            survey.loose_ends.extend((is_foreign && !is_proven).then_some((last, serial)));
        }
        Ok(())
    }
}

/// The head of an index, unless it is damaged or was made from another file of blocks.
pub(in crate::history) fn sound_head(
    disk: &impl Disk,
    serial: Serial,
) -> io::Result<Option<Indexed>> {
    let read = || {
        let head = read_head(&IndexFile::open(disk, serial)?)?;
        let is_sound = match &head {
            Indexed::Segment(summary, _) => {
                summary.describes(&disk.open(&serial.blocks_file())?)?
            }
            Indexed::Skip(skip) => skip.is_well_formed(),
        };
        Ok(is_sound.then_some(head))
    };
    read().or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

fn of_another_cluster(name: &str) -> io::Error {
    unsupported(format!(
        "{name} holds blocks of another cluster, which no restore has given to this one. Nothing was \
         changed. If files were copied in, take them all out again. Otherwise check `data_dir` and \
         `public_keys` in the settings, and that the right disk is mounted. If this replica has no \
         data of its own, as after `kestrel restore`, rename that whole directory and start it again"
    ))
}
