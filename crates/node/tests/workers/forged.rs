//! Blocks in the history's files that the cluster never ordered.

use kestrel_store::{Disk, File, History, SimDisk, history::StoredBlock};
use kestrel_types::*;

use crate::rig::*;

const BLOCKS: &str = "history-0000000000.blocks";

/// Follows the chain's block 6, and agrees with its own header. A member can compute such a block.
fn forged() -> FinalBlock {
    let mut batch = chain(7).executed.body.batches[0].clone();
    let theft = Transfer::new(AccountId(1), AccountId(2), Amount(900));
    batch.requests[0].operation = Operation::Transfer(theft);
    let blocks = (1..=6).map(|height| block(2, height)).chain([block_of(2, 7, [batch])]);
    FinalBlock { executed: genesis().execute(&Vec::from_iter(blocks)).remove(6), certificate: None }
}

fn with_header(block: &FinalBlock, header: Header) -> FinalBlock {
    FinalBlock {
        executed: Executed { header, ..(*block.executed).clone() }.into(),
        ..block.clone()
    }
}

/// The member knows the format, every earlier block and where its own bytes will lie. Here it even has
/// a signed certificate, and whatever hole it needs.
#[test]
fn a_frame_that_the_replica_did_not_make_is_no_block() {
    let (host, members) = (Host::settled(2, 6), SimDisk::new());
    let mut imitation = History::open(members.clone(), host.options.history).unwrap();
    (1..=6).for_each(|height| imitation.append(chain(height)).unwrap());
    let file = host.disk.open(BLOCKS).unwrap();
    let end = file.size().unwrap();
    assert_eq!(members.read(BLOCKS).unwrap().unwrap().len() as u64, end);
    let certificate = Some(certify(&forged().executed.header));
    imitation.append(&FinalBlock { certificate, ..forged() }).unwrap();
    file.write_at(end, &members.read(BLOCKS).unwrap().unwrap()[end as usize..]).unwrap();

    let rig = host.boot();
    assert_eq!((rig.status().ordered, rig.node.history.newest()), (Height(6), Height(6)));
}

/// Each of these passes its checksum, as if its maker knew the salt.
#[test]
fn a_block_that_no_certificate_proves_does_not_enter_the_log() {
    let unsigned = Certificate { signatures: Vec::new(), ..certify(&forged().executed.header) };
    let orphan = Header { parent: Digest([9; 32]), ..forged().executed.header };
    for (nth, blocks) in [
        vec![forged()],
        vec![FinalBlock { certificate: Some(unsigned), ..forged() }],
        vec![FinalBlock { certificate: Some(certify(&orphan)), ..with_header(&forged(), orphan) }],
        vec![forged(), chain(8).clone(), chain(9).clone()],
        vec![with_header(&forged(), header(7)), chain(8).clone(), chain(9).clone()],
    ]
    .iter()
    .enumerate()
    {
        let host = Host::settled(2, 6);
        let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
        blocks.iter().try_for_each(|it| history.append(it)).and_then(|()| history.sync()).unwrap();

        let mut rig = host.boot();
        assert_eq!((rig.status().ordered, rig.status().stranded), (Height(6), None), "{nth}");
        rig.settle(rig.status().final_header.height.0 + 1..=12).unwrap();
        assert_eq!(rig.node.history.block(Height(7)).as_ref(), Ok(chain(7)), "{nth}");
    }
}

#[test]
fn a_false_block_goes_to_no_peer() {
    for false_block in [forged(), with_header(&forged(), header(7))] {
        let mut archive = crate::archive::Archive::holding((1..=6).chain(8..=99));
        archive.send(kestrel_replica::ArchiveJob::Append([false_block].into()));
        assert_eq!(archive.serve(3).blocks, [4, 5, 6].map(|height| block(2, height)));
    }
}

#[test]
fn an_archive_takes_no_false_block_from_a_peer() {
    for false_block in [forged(), with_header(&forged(), header(7))] {
        let mut history = History::open(SimDisk::new(), Default::default()).unwrap();
        history.append(chain(8)).unwrap();
        assert_eq!(history.fill(&[StoredBlock::new(&false_block)]).unwrap(), 0);
    }
}

/// A multiple of the polynomial of CRC32. Zeros can replace it without changing that checksum, whatever
/// comes before and after.
const INVISIBLE: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];

/// Block 7, with those bytes in the hash of a member's key.
fn with_invisible_bytes() -> FinalBlock {
    let (mut batch, mut hash) = (chain(7).executed.body.batches[0].clone(), Digest([9; 32]));
    hash.0[..INVISIBLE.len()].copy_from_slice(&INVISIBLE);
    let add = Admin::AddKey { member: MemberId(1), key: KeyId(1), hash };
    batch.requests[0].operation = Operation::Admin(add.into());
    let blocks = (1..=6).map(|height| block(2, height)).chain([block_of(2, 7, [batch])]);
    let executed = genesis().execute(&Vec::from_iter(blocks)).remove(6);
    FinalBlock { certificate: Some(certify(&executed.header)), executed }
}

/// As if the page that holds them had not reached the disk.
fn lose_invisible_bytes(host: &Host, prefix: &str) {
    let holds = |name: String| {
        let bytes = host.disk.read(&name).unwrap().unwrap();
        Some((name, bytes.windows(INVISIBLE.len()).position(|it| it == INVISIBLE)?))
    };
    let (name, at) = host.files(prefix).into_iter().find_map(holds).unwrap();
    let file = host.disk.open(&name).unwrap();
    file.write_at(at as u64, &[0; INVISIBLE.len()]).and_then(|()| file.sync()).unwrap();
}

#[test]
fn a_member_cannot_hide_the_loss_of_its_bytes_from_the_log() {
    let host = Host::settled(2, 6);
    host.boot().write([Record::Block(with_invisible_bytes().executed.block.clone())]).unwrap();
    lose_invisible_bytes(&host, "log-");
    assert_eq!(host.log().end(), Some(header(6).id()));
}

#[test]
fn a_member_cannot_hide_the_loss_of_its_bytes_from_what_was_cut_off_the_log() {
    let host = Host::settled(2, 6);
    host.boot().write([Record::Block(with_invisible_bytes().executed.block.clone())]).unwrap();
    host.disk.flip_bit(&host.files("log-")[0], 0);
    host.boot();
    assert_eq!(host.log().cut_off.last().map(|it| it.block.id.height), Some(Height(7)));
    lose_invisible_bytes(&host, "cut-log-end");
    assert_eq!(host.log().cut_off, []);
}

#[test]
fn a_member_cannot_hide_the_loss_of_its_bytes_from_the_history() {
    let host = Host::new(2);
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    history.append(&with_invisible_bytes()).unwrap();
    lose_invisible_bytes(&host, "history-");
    let client = ClientId { member: MemberId(1), number: 0 };
    assert!(history.reader().find(client, Seq(7)).is_err());
    assert!(history.reader().block(Height(7)).is_err());
}

/// Statements and feeds take their balances and owners from a block's openings.
#[test]
fn a_header_commits_to_its_blocks_openings() {
    let changes: [fn(&mut Vec<Opening>); 5] = [
        |it| it[0].balance.0 += 1,
        |it| it[1].owner = MemberId(3),
        |it| it[1].account = AccountId(99),
        |it| it.push(it[0]),
        Vec::clear,
    ];
    for (nth, change) in changes.into_iter().enumerate() {
        let mut executed = (*chain(7).executed).clone();
        change(&mut executed.openings);
        let block = StoredBlock::new(&FinalBlock { executed: executed.into(), certificate: None });
        let mut history = History::open(SimDisk::new(), Default::default()).unwrap();
        history.append(chain(8)).unwrap();
        assert_eq!(history.fill(&[block]).unwrap(), 0, "{nth}");
    }
}

/// The operator's log shows a block's elapsed time, even if the block has no request. Nothing but an
/// empty block is without one.
#[test]
fn a_header_commits_to_every_byte_of_its_block() {
    let id = chain(1).executed.block.id;
    let barrier = Block::pack(Timestamp(1_000_000), &[1; 32], &[]);
    let blank = Block::pack(Timestamp(0), &[0; 32], &[]);
    for bytes in [chain(1).executed.block.bytes.clone(), barrier, Default::default()] {
        let blocks = [Block { id, bytes: bytes.clone() }];
        let executed = genesis().try_execute(&blocks, RulesSet::KNOWN).unwrap().remove(0);
        let passes = |bytes: Vec<u8>| {
            let block = Block { id, bytes: bytes.into() };
            let forged = Executed { block, ..(*executed).clone() }.into();
            let stored = StoredBlock::new(&FinalBlock { executed: forged, certificate: None });
            stored.check(executed.header.hash()).is_some()
        };
        assert!(passes(bytes.to_vec()));
        for at in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[at] ^= 1;
            assert!(!passes(changed), "byte {at} of {}", bytes.len());
        }
        assert!(!passes([&bytes[..], &[0]].concat()) && !passes(blank.to_vec()));
        assert_eq!(passes(Vec::new()), bytes.is_empty());
    }
}
