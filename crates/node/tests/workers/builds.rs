//! Files that a build with another encoding, or another checksum, has written.

use kestrel_node::Fatal;
use kestrel_store::{Disk, History, frame};
use kestrel_types::Height;

use crate::rig::*;

/// Rewrites the frames of a file, each from its number and its payload, and keeps their lengths. A
/// CRC is linear, so a checksum can be kept sound without knowing its salt.
fn rewrite(host: &Host, name: &str, change: impl Fn(usize, &mut [u8]) -> bool) {
    let checksum = |payload: &[u8]| {
        let mut bytes = Vec::new();
        frame::append_with(&mut bytes, 0, |bytes| bytes.extend(payload));
        u32::from_le_bytes(bytes.as_chunks().0[1])
    };
    let (mut bytes, mut start) = (host.disk.read(name).unwrap().unwrap(), 0);
    for nth in 0.. {
        let Some(([length, sum], rest)) =
            bytes[start..].split_first_chunk_mut::<8>().and_then(|(head, rest)| {
                Some((head.as_chunks_mut::<4>().0.first_chunk_mut::<2>()?, rest))
            })
        else {
            break;
        };
        let payload = &mut rest[..u32::from_le_bytes(*length) as usize];
        if payload.is_empty() {
            break;
        }
        let before = checksum(payload);
        let is_sound = change(nth, payload);
        let mended = u32::from_le_bytes(*sum) ^ before ^ checksum(payload);
        *sum = (mended ^ u32::from(!is_sound)).to_le_bytes();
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
            // What comes before is a file's kind and version, or a write's number.
            payload.iter_mut().skip(12).filter(|_| nth == victim).for_each(|byte| *byte = 0xff);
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
