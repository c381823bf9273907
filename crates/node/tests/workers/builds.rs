//! Files that a build with another encoding or another checksum has written.

use kestrel_node::Fatal;
use kestrel_store::{Disk, History, frame};
use kestrel_types::*;

use crate::rig::*;

/// Rewrites the frames of a file, each from its number and its payload, and keeps their lengths.
fn rewrite(host: &Host, name: &str, change: impl Fn(usize, &mut [u8]) -> bool) {
    let original = host.disk.read(name).unwrap().unwrap();
    let (mut bytes, mut start) = (original.clone(), 0);
    for nth in 0.. {
        let Some((head, rest)) = bytes[start..].split_first_chunk_mut::<8>() else { break };
        let payload = &mut rest[..u32::from_le_bytes(head.as_chunks().0[0]) as usize];
        if payload.is_empty() {
            break;
        }
        let is_sound = change(nth, payload);
        let repaired = frame::checksum_with(&original[start..], payload).unwrap();
        head[4..].copy_from_slice(&(repaired ^ u32::from(!is_sound)).to_le_bytes());
        start += frame::HEADER_BYTES + payload.len();
    }
    host.disk.replace(name, &bytes).unwrap();
}

#[test]
fn what_passes_its_checksum_and_does_not_decode_is_left_as_it_is() {
    let sound = Host::settled(0, 17);
    for (prefix, victim) in [("log-", 0), ("log-", 2), ("snapshot-", 0), ("history-0", 2)] {
        let (host, name) = (sound.fork(), sound.files(prefix).remove(0));
        rewrite(&host, &name, |nth, payload| {
            // What comes before is a file's kind and version, or a write's tag and number.
            payload.iter_mut().skip(16).filter(|_| nth == victim).for_each(|byte| *byte = 0xff);
            true
        });
        let before = (host.files(""), host.disk.read(&name).unwrap());
        let error = host.try_boot().err().unwrap_or_else(|| panic!("it booted on {name}"));
        assert!(matches!(error, Fatal::Unusable(_)), "{name}: {error}");
        assert_eq!((host.files(""), host.disk.read(&name).unwrap()), before);
    }
}

#[test]
fn a_file_of_history_that_fails_every_checksum_is_examined_again() {
    let host = Host::settled(0, 17);
    let open = || History::open(host.disk.clone(), host.options.history).unwrap().reader();
    let name = host.files("history-0").remove(0);
    for newest in [0, 15] {
        // The second time undoes the first.
        rewrite(&host, &name, |_, _| false);
        assert_eq!((open().newest(), open().gaps()), (Height(newest), vec![]));
    }
}

#[test]
fn a_second_cut_of_the_log_does_not_replace_the_first() {
    let host = Host::settled(0, 3);
    let name = host.files("log-").remove(0);
    let cut = || {
        rewrite(&host, &name, |_, _| false);
        let bytes = host.disk.read(&name).unwrap();
        host.boot();
        bytes
    };
    let (first, _) = (cut(), cut());
    assert_eq!(host.disk.read(&format!("cut-{name}")).unwrap(), first);
}

fn on(host: &Host, build: fn() -> String) -> Host {
    let mut host = host.clone();
    host.options.build = Some(build);
    host
}

#[test]
fn a_bad_copy_of_an_old_block_does_not_stop_an_upgrade() {
    let host = on(&Host::new(0), || "1".into());
    host.trusted().settle(1..=48).unwrap();
    host.files("history-0").iter().for_each(|name| host.disk.remove(name).unwrap());
    let mut history = History::open(host.disk.clone(), host.options.history).unwrap();
    for at in 1..=48 {
        let (mut executed, certificate) = ((*chain(at).executed).clone(), &chain(at).certificate);
        if at == 5 {
            executed.block.bytes = block(3, at).bytes;
        }
        let certificate = certificate.clone();
        history.append(&FinalBlock { executed: executed.into(), certificate }).unwrap();
    }
    history.sync().unwrap();
    host.boot();
    let error = on(&host, || "2".into()).try_boot().err();
    assert!(error.is_none(), "V4: one replica's bad copy of a block stops a sound release");
}
