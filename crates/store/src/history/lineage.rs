//! Whose blocks the history's files hold.
//!
//! Opening the history drops any block that two files hold, and retention deletes whole files. So all
//! files are checked before either, and by reading only.

use std::io;

use kestrel_types::{BlockId, ClusterId, Height, Timeline, Verifier};

use super::{
    files::{IndexFile, Serial, is_damage},
    index::Head,
    manifest::Manifest,
    segment::{Origin, Salt, Scan, Summary},
};
use crate::{
    Disk,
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
}

/// Who made one block of a file.
struct Sighting {
    file: String,
    origin: Origin,
    height: Height,
}

impl Lineage<'_> {
    /// Fails with the name of a file that holds any other block. It changes nothing.
    pub fn check(&self, disk: &impl Disk) -> io::Result<()> {
        let (mut seen, mut sealed, mut to_read) = (Vec::new(), Vec::new(), Vec::new());
        let salt = Manifest::salt(disk)?;
        for serial in Serial::all(disk)? {
            let (file, origin, height) = match sound_head(disk, serial)? {
                Some(Head::Segment(summary, _)) => {
                    sealed.push(summary);
                    (serial.blocks_file(), summary.last_origin, summary.last)
                }
                Some(Head::Skip(skip)) => (serial.index_file(), skip.last_origin, skip.last()),
                None => {
                    to_read.push(serial);
                    continue;
                }
            };
            seen.push(Sighting { file, origin, height });
        }
        // Signatures take too long to check in every file. If the highest that is inherited has this
        // cluster's, all lie below the restore, and those that overlap no other displace nothing.
        sealed.sort_by_key(|it| it.first);
        let is_inherited = |it: &&Summary| !it.last_origin.is_of(self.cluster);
        let mut reach = Height(0);
        for (nth, it) in sealed.iter().enumerate() {
            let is_overlapped = sealed.get(nth + 1).is_some_and(|next| next.first <= it.last);
            if is_inherited(&it) && (it.first <= reach || is_overlapped) {
                to_read.push(it.serial);
            }
            reach = reach.max(it.last);
        }
        to_read.extend(sealed.iter().rfind(is_inherited).map(|it| it.serial));
        for serial in to_read {
            seen.extend(self.read_through(disk, serial.blocks_file(), salt)?);
        }
        self.judge(&seen)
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

    /// Lists a file's sound blocks, and checks who signed the last of them that is inherited.
    fn read_through(
        &self,
        disk: &impl Disk,
        file: String,
        salt: Option<Salt>,
    ) -> io::Result<Vec<Sighting>> {
        let (bytes, mut seen, mut inherited) =
            (disk.read(&file)?.unwrap_or_default(), Vec::new(), None);
        for (block, _) in Scan::of(&file, &bytes, salt)?.blocks().flatten() {
            let (origin, height) = (Origin::of(&block.header), block.header.height);
            inherited = block.certificate.filter(|_| !origin.is_of(self.cluster)).or(inherited);
            seen.push(Sighting { file: file.clone(), origin, height });
        }
        if inherited.is_some_and(|it| it.verify(self.verifier).is_err()) {
            return Err(of_another_cluster(&file));
        }
        Ok(seen)
    }
}

/// The head of an index, unless it is damaged or was made from another file of blocks.
fn sound_head(disk: &impl Disk, serial: Serial) -> io::Result<Option<Head>> {
    let read = || {
        let head = IndexFile::open(disk, serial)?.head()?;
        let is_sound = match &head {
            Head::Segment(summary, _) => summary.describes(&disk.open(&serial.blocks_file())?)?,
            Head::Skip(skip) => skip.is_well_formed(),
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
