//! An archive of many directories, whose packs are only names. A directory that must not be listed is made a file,
//! so that listing it fails.

use std::{fs, ops::RangeInclusive, path::PathBuf};

use kestrel_types::Term;

use super::{
    copies::object,
    packs::{DIRECTORY_BLOCKS, directory},
    *,
};

const DIRECTORIES: u64 = 100;
const ARCHIVED: Height = Height(DIRECTORIES * DIRECTORY_BLOCKS - 1);

struct Aged(tempfile::TempDir);

impl Aged {
    /// Two copies, with one pack in each directory.
    fn new() -> Result<Self> {
        let aged = Self(tempfile::tempdir()?);
        aged.start()?.begin_at(Height(1))?;
        for number in 0..DIRECTORIES {
            let (first, last) =
                ((number * DIRECTORY_BLOCKS).max(1), (number + 1) * DIRECTORY_BLOCKS - 1);
            let stem = format!("{}/{first:013}-{last:013}-0-0-{}", directory(number), first - 1);
            ["a", "b"].iter().try_for_each(|copy| aged.write(copy, &stem))?;
        }
        Ok(aged)
    }

    fn write(&self, copy: &str, stem: &str) -> Result<()> {
        let (name, bytes) = object(stem, &());
        let path = self.0.path().join(copy).join(name);
        fs::create_dir_all(path.parent().unwrap())?;
        Ok(fs::write(path, bytes)?)
    }

    /// As an archiver that has just started.
    fn start(&self) -> Result<Archive> {
        let locations = ["a", "b"]
            .map(|it| Location::create(self.0.path().join(it).to_str().unwrap()).unwrap());
        Archive::create(Arc::new(Copies::new(locations.into())?), ClusterId::default())
    }

    fn packs(&self, copy: &str, number: u64) -> PathBuf {
        self.0.path().join(copy).join(directory(number))
    }

    /// Starts afresh, and compares until nothing is left to do. Returns the repairs and the holes.
    fn compare(&self) -> Result<(u64, Vec<RangeInclusive<Height>>)> {
        let (archive, mut holes) = (self.start()?, Vec::new());
        loop {
            let flaws = archive.copies.flaws();
            archive.compare(ARCHIVED, None, &|_| Ok(()), &mut |damage| {
                let Damage::Hole(hole) = damage else { panic!("a pack is damaged") };
                holes.push(hole);
                Ok(())
            })?;
            if archive.copies.flaws() == flaws {
                return Ok((archive.copies.repaired(), holes));
            }
        }
    }
}

#[test]
fn a_comparison_lists_what_is_new_and_one_part_of_the_rest() -> Result<()> {
    let aged = Aged::new()?;
    aged.compare()?;
    for number in 40..90 {
        fs::remove_dir_all(aged.packs("b", number))?;
        fs::write(aged.packs("b", number), "")?;
    }
    fs::remove_dir_all(aged.packs("b", 99))?;
    let archive = aged.start()?;
    archive.compare(ARCHIVED, None, &|_| Ok(()), &mut |_| panic!("nothing is lost"))?;
    assert_eq!(archive.copies.repaired(), 1);
    Ok(())
}

#[test]
fn restarts_work_through_the_old_objects_and_one_flaw_has_all_compared() -> Result<()> {
    let aged = Aged::new()?;
    aged.compare()?;
    [40, 90].iter().try_for_each(|it| fs::remove_dir_all(aged.packs("b", *it)))?;
    assert_eq!([aged.compare()?.0, aged.compare()?.0], [0, 2]);
    Ok(())
}

#[test]
fn a_new_device_is_filled_whole_although_it_has_the_records() -> Result<()> {
    let aged = Aged::new()?;
    (0..2).try_for_each(|_| aged.compare().map(drop))?;
    fs::remove_dir_all(aged.0.path().join("b"))?;
    aged.start()?.repair_records()?;
    assert_eq!(aged.compare()?.0, DIRECTORIES);
    Ok(())
}

#[test]
fn a_hole_is_reported_whole_from_any_part() -> Result<()> {
    let aged = Aged::new()?;
    aged.compare()?;
    for (copy, number) in [("a", 31), ("b", 31), ("a", 32), ("b", 32)] {
        fs::remove_dir_all(aged.packs(copy, number))?;
        fs::create_dir(aged.packs(copy, number))?;
    }
    let hole = Height(310_000)..=Height(329_999);
    for is_found in [true, true, false, false, true] {
        assert_eq!(aged.compare()?.1, Vec::from_iter(is_found.then(|| hole.clone())));
    }
    Ok(())
}

#[test]
fn the_rereading_keeps_its_place_and_a_recovery_has_all_compared() -> Result<()> {
    let aged = Aged::new()?;
    aged.start()?.compare(ARCHIVED, Some(Height(70_000)), &|_| Ok(()), &mut |_| Ok(()))?;
    aged.compare()?;
    let mut archive = aged.start()?;
    assert_eq!(archive.position()?.reread_from, Height(70_000));
    assert_eq!(archive.part_from(Height(70_000), 1)?, Height(70_000)..Height(80_000));
    fs::remove_dir_all(aged.packs("b", 90))?;
    archive.timeline.first_term = Term(1 << 40);
    archive.compare(ARCHIVED, None, &|_| Ok(()), &mut |_| Ok(()))?;
    assert_eq!(archive.copies.repaired(), 1);
    Ok(())
}

#[test]
fn snapshots_are_found_from_either_end_without_a_look_at_the_rest() -> Result<()> {
    let aged = Aged::new()?;
    let heights = Vec::from_iter((0..2500).map(|it| Height(it * 40_000)));
    for (nth, height) in heights.iter().enumerate() {
        aged.write(["a", "b"][nth % 2], &format!("snapshots/{height:013}-0-0"))?;
    }
    fs::create_dir_all(aged.packs("a", 9999))?;
    let archive = aged.start()?;
    let all = archive.snapshots_below(END).map(|it| it.unwrap().height);
    assert!(all.eq(heights.iter().rev().copied()));

    // A link to itself fails whoever looks at it.
    let trap = aged.0.path().join("a/snapshots/0000050000001");
    std::os::unix::fs::symlink(&trap, &trap)?;
    assert!(archive.snapshots_in(Height(0)..END).is_err());
    let height = |it: Option<Snapshot>| it.map(|it| it.height);
    assert_eq!(height(archive.newest_snapshot()?), heights.last().copied());
    assert_eq!(height(archive.snapshot_from(Height(1))?), Some(heights[1]));
    assert_eq!(height(archive.sealed_snapshot(Some(Height(80_000)))?), Some(heights[2]));
    Ok(())
}
