use kestrel_types::{
    Block, BlockId, Certificate, Claim, Digest,
    DiskState::{Current, Stale, Unknown},
    Generations, HardState, Header, RulesVersion, Term,
};

use super::*;
use crate::{RealDisk, SimDisk, frame};

/// A data disk, a place for the boot marker, and a count of the lives that have used them.
#[derive(Clone, Default)]
struct Machine {
    disk: SimDisk,
    boot_marker: SimDisk,
    boots: u64,
    lives: u128,
    /// Whether its segments are large enough to grow in strides of several writes.
    roomy: bool,
}

impl Machine {
    fn try_open(&mut self) -> io::Result<(Log<SimDisk>, LogContents)> {
        self.lives += 1;
        let (boot_id, nonce) = (self.boots.to_string(), Nonce(self.lives * 0x9e37_79b9_7f4a_7c15));
        let life = Life { owner: Owner::default(), boot_id, nonce, ..Life::default() };
        let segment_bytes = if self.roomy { 500 * STRIDES_A_SEGMENT } else { 300 };
        Log::open(self.disk.clone(), self.boot_marker.clone(), life, LogOptions { segment_bytes })
    }

    fn open(&mut self) -> (Log<SimDisk>, LogContents) {
        self.try_open().unwrap()
    }

    fn disk_state(&mut self) -> DiskState {
        self.open().0.disk_state()
    }

    /// A trusted life that writes these blocks, one a sync.
    fn write(&mut self, heights: impl IntoIterator<Item = u64>) -> Log<SimDisk> {
        let (mut log, _) = self.open();
        log.trust().unwrap();
        for height in heights {
            log.append(block(1, height));
            log.sync().unwrap();
        }
        log
    }

    fn reboot(&mut self, seed: u64) {
        self.disk.lose_power(seed);
        self.disk.heal();
        self.boots += 1;
    }

    fn fork(&self) -> Self {
        Self { disk: self.disk.copy(), boot_marker: self.boot_marker.copy(), ..*self }
    }

    fn segments(&self) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| Segment::is_name(name)).collect()
    }
}

fn id(term: u64, height: u64) -> BlockId {
    BlockId { term: Term(term), height: Height(height) }
}

fn block(term: u64, height: u64) -> Record {
    Record::Block(Block { id: id(term, height), bytes: vec![height as u8; 40].into() })
}

fn hard_state(term: u64) -> HardState {
    HardState { term: Term(term), voted_for: Some(ReplicaId(2)) }
}

fn header(term: u64, height: u64) -> Header {
    let rules = RulesVersion::V2;
    Header {
        term: Term(term),
        height: Height(height),
        rules,
        next_rules: rules,
        ..Header::default()
    }
}

fn certificate(term: u64, height: u64) -> Record {
    Record::Certificate(Certificate { claim: Claim::of(&header(term, height)), signatures: vec![] })
}

fn contents(records: impl IntoIterator<Item = Record>) -> LogContents {
    let mut contents = LogContents::default();
    records.into_iter().for_each(|record| contents.apply(record));
    contents
}

fn ids(contents: &LogContents) -> Vec<BlockId> {
    contents.blocks.iter().map(|logged| logged.block.id).collect()
}

#[test]
fn a_block_replaces_those_from_its_height_up_with_all_that_was_said_of_them() {
    let mut log = contents([Record::Restart(id(0, 0)), block(1, 1), block(1, 2), block(1, 3)]);
    for record in [Record::Header(header(1, 2)), certificate(1, 1), block(2, 2), certificate(1, 2)]
    {
        log.apply(record);
    }
    assert_eq!(ids(&log), [id(1, 1), id(2, 2)]);
    assert!(log.blocks[0].certificate.is_some());
    assert_eq!((log.blocks[1].header, &log.blocks[1].certificate), (None, &None));
    let after = [id(0, 0), id(1, 1), id(2, 2), id(1, 2), id(2, 3)].map(|id| log.after(id));
    assert_eq!(after, [Some(0), Some(1), Some(2), None, None]);
}

#[test]
fn a_compacted_log_may_begin_with_blocks_that_were_replaced() {
    let log = contents([block(1, 11), block(1, 12), block(2, 9), block(2, 10)]);
    assert_eq!((ids(&log), log.start()), (vec![id(2, 9), id(2, 10)], Some(Height(9))));
    assert_eq!(ids(&contents([block(1, 11), block(2, 11)])), [id(2, 11)]);
}

#[test]
fn a_restart_of_the_process_is_witnessed_and_a_reboot_is_not() {
    let mut machine = Machine::default();
    assert_eq!(machine.disk_state(), Stale);
    assert_eq!(machine.disk_state(), Stale, "an empty disk is remembered");
    machine.write(1..=10);
    assert_eq!(machine.disk_state(), Current);
    machine.write(11..=12);
    assert_eq!(machine.disk_state(), Current);
    machine.reboot(0);
    let (mut log, contents) = machine.open();
    assert_eq!((log.disk_state(), contents.blocks.len()), (Unknown, 12));
    log.append(block(1, 13));
    log.sync().unwrap();
    assert_eq!(machine.disk_state(), Unknown, "only a trusted life keeps a witness");
}

#[test]
fn a_disk_that_is_one_sync_behind_went_back_until_it_is_trusted() {
    let mut machine = Machine::default();
    let mut log = machine.write(1..=3);
    let old = machine.disk.copy();
    log.append(Record::HardState(hard_state(2)));
    log.sync().unwrap();
    let current = std::mem::replace(&mut machine.disk, old);
    assert_eq!(machine.disk_state(), Stale);
    assert_eq!(Machine { disk: current, ..machine.fork() }.disk_state(), Unknown, "no witness");
    machine.reboot(0);
    assert_eq!(machine.disk_state(), Stale);
    machine.write([]);
    assert_eq!(machine.disk_state(), Current);
}

#[test]
fn a_log_that_is_cut_back_into_an_earlier_life_went_back() {
    let mut machine = Machine { roomy: true, ..Machine::default() };
    let end = machine.write(1..=3).segments[0].bytes;
    machine.write(4..=6);
    machine.write([]);
    machine.disk.open(&machine.segments()[0]).unwrap().resize(end).unwrap();
    assert_eq!(machine.disk_state(), Stale);
}

#[test]
fn a_copy_cannot_pass_by_holding_writes_that_the_original_lost() {
    let mut machine = Machine::default();
    machine.write(1..=2);
    let mut twin = machine.fork();
    twin.lives += 100;
    twin.write(3..=9);
    machine.write([3]);
    machine.disk = twin.disk;
    assert_eq!(machine.disk_state(), Unknown);
}

#[test]
fn nor_by_writing_as_much_on_another_host_where_it_is_never_trusted() {
    let mut machine = Machine::default();
    let mut original = machine.write(1..=2);
    let mut elsewhere = Machine { boots: 1, lives: 100, ..machine.fork() };
    original.append(Record::HardState(hard_state(2)));
    original.sync().unwrap();
    let (mut copy, _) = elsewhere.open();
    copy.append(block(1, 3));
    copy.sync().unwrap();
    machine.disk = elsewhere.disk;
    assert_eq!(machine.disk_state(), Unknown);
}

#[test]
fn a_disk_of_another_life_went_back_only_if_its_generation_is_older() {
    let take_generation = |machine: &mut Machine, height| {
        let (mut log, mut generations) = (machine.write([]), Generations::default());
        generations[ReplicaId(0)] = id(1, height);
        log.append(Record::Generations(generations));
        log.sync().unwrap();
    };
    let mut machine = Machine::default();
    take_generation(&mut machine, 1);
    let older = machine.disk.copy();
    take_generation(&mut machine, 2);
    let mut elsewhere = Machine { boots: 1, lives: 100, ..machine.fork() };
    take_generation(&mut elsewhere, 3);
    assert_eq!(Machine { disk: older, ..machine.fork() }.disk_state(), Stale);
    assert_eq!(Machine { disk: elsewhere.disk, ..machine.fork() }.disk_state(), Unknown);
}

#[test]
fn a_crash_anywhere_keeps_every_synced_write_and_is_never_taken_for_going_back() {
    crash_anywhere(false);
}

#[test]
fn so_does_a_crash_while_zeros_are_laid_down_or_replaced() {
    crash_anywhere(true);
}

#[test]
fn most_writes_leave_the_size_alone_and_the_zeros_are_no_torn_tail() {
    let mut machine = Machine { roomy: true, ..Machine::default() };
    let sizes = Vec::from_iter((1..=40).map(|height| {
        machine.write([height]);
        machine.disk.used_bytes()
    }));
    assert!((8..16).contains(&sizes.chunk_by(u64::eq).count()), "{sizes:?}");
    assert_eq!(machine.disk.list().unwrap(), machine.segments());
    machine.disk.flip_bit(&machine.segments()[0], 8 * 2000);
    machine.reboot(0);
    assert_eq!(machine.disk_state(), Stale);
}

#[test]
fn large_writes_lay_down_no_zeros() {
    const BLOCK_BYTES: u64 = 40_000;
    let (disk, boot_marker) = (SimDisk::default(), SimDisk::default());
    let (mut log, _) =
        Log::open(disk.clone(), boot_marker, Life::default(), LogOptions::default()).unwrap();
    for height in 1..=20 {
        let (before, bytes) = (disk.used_bytes(), vec![1; BLOCK_BYTES as usize].into());
        log.append(Record::Block(Block { id: id(1, height), bytes }));
        log.sync().unwrap();
        let growth = disk.used_bytes() - before;
        assert!((BLOCK_BYTES..BLOCK_BYTES + 200).contains(&growth), "{growth} at {height}");
    }
}

fn crash_anywhere(roomy: bool) {
    let write =
        |n: u64| [Record::HardState(hard_state(n)), block(n, n.div_ceil(2)), certificate(n, 1)];
    for (operations, seed) in (0..80).flat_map(|at| (0..12).map(move |seed| (at, seed))) {
        let mut machine = Machine { roomy, ..Machine::default() };
        machine.write([]);
        machine.disk.fail_after(operations);
        let mut synced = 0;
        let _ = machine.try_open().and_then(|(mut log, _)| {
            log.trust()?;
            (1..=20).try_for_each(|n| {
                write(n).into_iter().for_each(|record| log.append(record));
                log.sync().map(|()| synced = n)
            })
        });
        machine.disk.heal();
        // Even seeds kill only the process, and its boot marker must still hold.
        let expected = if seed % 2 == 0 { Current } else { Unknown };
        if expected == Unknown {
            machine.reboot(seed);
        }
        let (log, found) = machine.open();
        let after = |n| contents((1..=n).flat_map(write));
        assert!(found == after(synced) || found == after(synced + 1), "{operations} {seed}");
        assert_eq!(log.disk_state(), expected, "{operations} {seed}");
        machine.reboot(seed);
        assert_eq!(machine.open().1, found, "what opening found is durable");
    }
}

#[test]
fn a_crash_between_the_stamp_and_the_witness_is_witnessed() {
    let mut machine = Machine::default();
    machine.write(1..=2);
    for _ in 0..3 {
        let (mut log, _) = machine.open();
        assert_eq!(log.disk_state(), Current);
        machine.boot_marker.fail_after(0);
        assert!(log.trust().is_err());
        machine.boot_marker.heal();
    }
}

#[test]
fn every_flipped_bit_is_noticed_and_leaves_a_prefix() {
    let mut sound = Machine::default();
    sound.write(1..=11);
    let whole = sound.fork().open().1;
    let mut unnoticed_without_boot_marker = 0;
    for name in sound.segments() {
        for byte in 0..sound.disk.open(&name).unwrap().size().unwrap() {
            let mut machine = sound.fork();
            machine.disk.flip_bit(&name, byte * 8 + byte % 8);
            let mut rebooted = Machine { boots: 1, ..machine.fork() };
            let (log, found) = machine.open();
            assert_eq!(log.disk_state(), Stale, "{name} {byte}");
            assert!(whole.blocks.starts_with(&found.blocks));
            assert!(machine.disk.used_bytes() >= sound.disk.used_bytes(), "the bytes are kept");
            if rebooted.disk_state() != Stale {
                assert_eq!(found.blocks.len(), 10, "only the last write can pass for torn");
                unnoticed_without_boot_marker += 1;
            }
        }
    }
    assert!(unnoticed_without_boot_marker > 0);
}

#[test]
fn a_crash_while_cutting_does_not_hide_the_loss() {
    let mut damaged = Machine::default();
    damaged.write(1..=20);
    damaged.disk.flip_bit(&damaged.segments()[1], 1600);
    damaged.boots += 1;
    let expected = damaged.fork().open().1;
    for (operations, seed) in (0..25).flat_map(|at| (0..12).map(move |seed| (at, seed))) {
        let mut machine = damaged.fork();
        machine.disk.fail_after(operations);
        let _ = machine.try_open();
        machine.reboot(seed);
        let (log, found) = machine.open();
        assert_eq!((log.disk_state(), &found), (Stale, &expected));
    }
}

#[test]
fn a_missing_segment_is_a_loss() {
    let mut machine = Machine::default();
    machine.write(1..=20);
    machine.disk.remove(&machine.segments()[1]).unwrap();
    machine.boots += 1;
    assert_eq!(machine.disk_state(), Stale);
}

#[test]
fn a_missing_first_segment_is_a_loss_even_if_no_block_follows_it() {
    let mut machine = Machine::default();
    let mut log = machine.write([]);
    (1..=10).for_each(|height| log.append(block(1, height)));
    log.sync().unwrap();
    drop(log);
    machine.disk.remove(&machine.segments()[0]).unwrap();
    assert_eq!(machine.disk_state(), Stale);
}

#[test]
fn compaction_keeps_the_promise_the_witness_and_the_snapshots_own_block() {
    for height in 1..=30 {
        let mut machine = Machine::default();
        let mut log = machine.write([]);
        log.append(Record::HardState(hard_state(7)));
        for height in 1..=30 {
            log.append(block(1, height));
            log.sync().unwrap();
        }
        log.compact(Height(height)).iter().for_each(|name| machine.disk.remove(name).unwrap());
        let (log, found) = machine.open();
        assert_eq!((log.disk_state(), found.hard_state), (Current, hard_state(7)));
        assert!(found.position(id(1, height)).is_some_and(|index| index < 5));
    }
}

#[test]
fn a_failed_sync_or_a_full_disk_is_an_error_and_leaves_the_witness_behind() {
    let faults: [fn(&SimDisk); 2] =
        [SimDisk::fail_syncs, |disk| disk.limit_capacity(disk.used_bytes() + 20)];
    for fault in faults {
        let mut machine = Machine::default();
        let mut log = machine.write(1..=2);
        fault(&machine.disk);
        log.append(block(1, 3));
        assert!(log.sync().is_err());
        machine.disk = machine.disk.durable();
        let (log, found) = machine.open();
        assert_eq!((log.disk_state(), found.blocks.len()), (Current, 2));
    }
}

#[test]
fn another_replicas_log_and_an_unknown_version_are_refused_untouched() {
    let mut machine = Machine::default();
    machine.write(1..=2);
    let owner = Owner { cluster: ClusterId(Digest::default()), replica: ReplicaId(4) };
    let stranger = Life { owner, ..Life::default() };
    let error = Log::open(machine.disk.clone(), SimDisk::new(), stranger, LogOptions::default());
    assert!(error.err().unwrap().to_string().contains("belongs to replica 0"));

    let mut head = Vec::new();
    frame::append(&mut head, 0, b"KSTL-LOG\x63\0\0\0");
    machine.disk.replace(&machine.segments()[0], &head).unwrap();
    let operations = machine.disk.operations();
    assert!(machine.try_open().err().unwrap().to_string().contains("format version 99"));
    assert_eq!(machine.disk.operations(), operations);
}

#[test]
fn the_format_is_pinned() {
    let directory = tempfile::tempdir().unwrap();
    let [disk, boot_marker] =
        ["data", "witness"].map(|it| RealDisk::new(directory.path().join(it)).unwrap());
    let life = Life { nonce: Nonce(7), ..Life::default() };
    let (mut log, _) =
        Log::open(disk.clone(), boot_marker.clone(), life, LogOptions::default()).unwrap();
    let header = Record::Header(header(2, 4));
    let (restart, hard_state) = (Record::Restart(id(1, 3)), Record::HardState(hard_state(2)));
    [restart, hard_state, block(2, 4), header, certificate(2, 4)]
        .into_iter()
        .for_each(|it| log.append(it));
    log.trust().unwrap();
    let digest =
        |disk: &RealDisk, name: &str| blake3::hash(&disk.read(name).unwrap().unwrap()).to_hex();
    assert_eq!(disk.list().unwrap(), ["log-00000000000000000000"]);
    let marker = format!("witness-{}-0", Digest::default());
    let found = [digest(&disk, "log-00000000000000000000"), digest(&boot_marker, &marker)];
    assert_eq!(found.map(|hex| hex[..16].to_owned()), ["cffacf5bd50fb629", "80d7cedf7a36f233"]);
}
