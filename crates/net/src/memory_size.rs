//! How much memory this process holds, and how much it may have.

use std::{fs, path::Path};

/// The memory that this process holds. Zero without Linux's `/proc`.
pub fn resident_bytes() -> usize {
    proc_bytes("/proc/self/status", "VmRSS:").unwrap_or(0)
}

/// The machine's memory, or the least that any control group of this process allows.
pub fn memory_bytes() -> usize {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let files = Path::new(own).ancestors().map(|group| group.join("memory.max"));
    let limits = files.chain(["memory/memory.limit_in_bytes".into()]).filter_map(|file| {
        fs::read_to_string(Path::new("/sys/fs/cgroup").join(file)).ok()?.trim().parse().ok()
    });
    limits.chain(proc_bytes("/proc/meminfo", "MemTotal:")).min().unwrap_or(usize::MAX)
}

fn proc_bytes(file: &str, field: &str) -> Option<usize> {
    let text = fs::read_to_string(file).ok()?;
    let kib = text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next())?;
    Some(kib.parse::<usize>().ok()? << 10)
}
