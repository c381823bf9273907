//! What a replica finds on its disk.

use kestrel_store::{
    Disk, SimDisk,
    frame::{HEADER_BYTES, checksum_with},
};

use crate::{host::Host, recording::RECORDING};

/// Which file to replace, then its replacement. The replica boots and reads its history.
pub(crate) fn boot(bytes: &[u8]) {
    let disks = RECORDING.disks.each_ref().map(SimDisk::copy);
    replace_one(&disks, bytes);
    let [disk, boot_marker] = disks;
    if let Ok(host) = Host::boot(0, 2, disk, boot_marker) {
        host.browse();
    }
}

pub(crate) fn files() -> Vec<Vec<u8>> {
    seeds(&RECORDING.disks)
}

/// Replaces the file that the first byte names by the rest. Returns whether that changed it.
pub(crate) fn replace_one(disks: &[SimDisk], bytes: &[u8]) -> bool {
    let Some((&nth, replacement)) = bytes.split_first() else { return false };
    let Some((disk, name, original)) = list(disks).nth(nth.into()) else { return false };
    let mut replacement = replacement.to_vec();
    repair_checksums(&original, &mut replacement);
    disk.replace(&name, &replacement).expect("the disk is well");
    replacement != original
}

/// For each file, the input that replaces it by itself.
pub(crate) fn seeds(disks: &[SimDisk]) -> Vec<Vec<u8>> {
    (0..).zip(list(disks)).map(|(nth, (.., bytes))| [vec![nth], bytes].concat()).collect()
}

fn list(disks: &[SimDisk]) -> impl Iterator<Item = (&SimDisk, String, Vec<u8>)> {
    disks.iter().flat_map(|disk| {
        let file = move |name: String| Some((disk, name.clone(), disk.read(&name).ok()??));
        disk.list().into_iter().flatten().filter_map(file)
    })
}

/// Makes each frame that has kept its place and length sound again.
fn repair_checksums(mut original: &[u8], mut changed: &mut [u8]) -> Option<()> {
    loop {
        let length = original.first_chunk()?;
        let size = HEADER_BYTES + u32::from_le_bytes(*length) as usize;
        let (before, rest) = original.split_at_checked(size)?;
        let (frame, changed_rest) = changed.split_at_mut_checked(size)?;
        let (header, after) = frame.split_at_mut(HEADER_BYTES);
        let sum = checksum_with(before, after)?;
        header[length.len()..].copy_from_slice(&sum.to_le_bytes());
        (original, changed) = (rest, changed_rest);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::frame;

    #[test]
    fn a_mended_frame_is_sound() {
        let mut original = Vec::new();
        (0..2).for_each(|salt| frame::append(&mut original, salt + 77, b"payload"));
        let mut changed = original.clone();
        *changed.last_mut().unwrap() = b'n';
        super::repair_checksums(&original, &mut changed);
        let (_, rest) = frame::split(&changed, 77).unwrap();
        assert_eq!(frame::split(rest, 78).unwrap().0, b"payloan");
    }
}
