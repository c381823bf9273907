use std::io;

use kestrel_types::{Header, Height, RulesVersion};

use super::*;
use crate::{Disk, SimDisk};

const CHUNKS: [&[u8]; 3] = [b"first", b"", b"the third and longest"];

fn summary() -> Summary {
    summary_at(5)
}

fn summary_at(height: u64) -> Summary {
    let rules = RulesVersion::V2;
    let header = Header { height: Height(height), rules, next_rules: rules, ..Header::default() };
    Summary { anchor: Anchor::Genesis(header), manifest: "list".into(), chunks: 3 }
}

fn write(disk: &SimDisk) -> io::Result<()> {
    let mut draft = Draft::create(disk, "draft", &summary())?;
    [2, 0, 1].into_iter().try_for_each(|index| draft.add(index, CHUNKS[index as usize], 16))?;
    draft.publish(&name(Height(5)))
}

fn read(disk: &SimDisk) -> Option<Vec<Vec<u8>>> {
    let file = SnapshotFile::open(disk, &name(Height(5))).unwrap()?;
    assert_eq!((file.summary(), file.chunk(3).unwrap()), (&summary(), None));
    (0..3).map(|index| file.chunk(index).unwrap()).collect()
}

#[test]
fn a_snapshot_that_has_its_name_is_whole() {
    for (operations, seed) in (0..40).flat_map(|at| (0..20).map(move |seed| (at, seed))) {
        let disk = SimDisk::new();
        disk.fail_after(operations);
        let published = write(&disk).is_ok();
        disk.lose_power(seed);
        if published || heights(&disk).unwrap() == [Height(5)] {
            assert_eq!(read(&disk).unwrap(), CHUNKS);
        }
    }
}

#[test]
fn every_flipped_bit_is_noticed() {
    let sound = SimDisk::new();
    write(&sound).unwrap();
    for bit in 0..sound.used_bytes() * 8 {
        let disk = sound.copy();
        disk.flip_bit(&name(Height(5)), bit);
        assert_eq!(read(&disk), None, "{bit}");
    }
}

/// A layer on that snapshot, with a new first chunk that shifts the others.
fn write_layer(disk: &SimDisk, height: u64, parent: u64) -> io::Result<SnapshotFile<SimDisk>> {
    let parent = SnapshotFile::open(disk, &name(Height(parent)))?.unwrap();
    let mut draft = Draft::create(disk, "draft", &summary_at(height))?.above(&parent);
    draft.add(0, b"new", 16)?;
    draft.add_delta(1, 0, b"+a", 16)?;
    draft.add_delta(2, 1, b"+b", 16)?;
    draft.publish(&name(Height(height)))?;
    let file = SnapshotFile::open_above(disk, &name(Height(height)), Some(&parent))?.unwrap();
    keep_only(disk, &[&file]).map(|()| file)
}

#[test]
fn a_chunk_is_read_through_its_layers_and_those_that_none_reaches_are_removed() {
    let disk = SimDisk::new();
    write(&disk).unwrap();
    write_layer(&disk, 6, 5).unwrap();
    write_layer(&disk, 7, 6).unwrap();
    let file = SnapshotFile::open(&disk, &name(Height(7))).unwrap().unwrap();
    let chunks = [0, 1, 2].map(|index| file.chunk(index).unwrap().unwrap());
    assert_eq!(chunks, [&b"new"[..], b"new+a", b"first+a+b"]);
    assert_eq!(file.extent(2), Extent { layers: 3, base_bytes: 5, delta_bytes: 4 });
    assert_eq!((heights(&disk).unwrap(), disk.list().unwrap().len()), (vec![Height(7)], 3));

    let newer = write_layer(&disk, 8, 7).unwrap();
    assert!(newer.layers().eq([8, 7, 6].map(Height)) && disk.list().unwrap().len() == 3);
    disk.remove("snapshot-layer-00000000000000000006").unwrap();
    assert!(SnapshotFile::open(&disk, &name(Height(8))).unwrap().is_none());
}

#[test]
fn the_format_is_pinned() {
    let disk = SimDisk::new();
    write(&disk).unwrap();
    write_layer(&disk, 6, 5).unwrap();
    let names = ["snapshot-layer-00000000000000000005", "snapshot-00000000000000000006"];
    let bytes = names.map(|name| disk.read(name).unwrap().unwrap()).concat();
    assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "081f12fb7f998c43");
}
