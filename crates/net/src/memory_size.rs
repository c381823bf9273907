//! How much memory this process holds, and how much it may have.

use std::{fs, path::Path};

use rustix::process::{Resource, getrlimit};

/// The memory that this process holds. Zero without Linux's `/proc`.
pub fn resident_bytes() -> usize {
    proc_bytes("/proc/self/status", "VmRSS:").unwrap_or(0)
}

/// The machine's memory, or the least that a resource limit or any control group of this process allows.
pub fn memory_bytes() -> usize {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = [Resource::As, Resource::Data].map(|it| getrlimit(it).current?.try_into().ok());
    let others =
        [group_bytes(&groups, "/sys/fs/cgroup".as_ref()), proc_bytes("/proc/meminfo", "MemTotal:")];
    own.into_iter().chain(others).flatten().min().unwrap_or(usize::MAX)
}

/// The least limit of these control groups and their ancestors, in either version of the hierarchy. Past
/// `memory.high` a process is not killed, but throttled until it is of no use.
fn group_bytes(groups: &str, root: &Path) -> Option<usize> {
    let path_of = |controller| {
        let mut lines = groups.lines().filter_map(|it| it.split_once(':')?.1.split_once(":/"));
        Path::new(lines.find(|it| it.0.split(',').any(|it| it == controller)).unwrap_or_default().1)
    };
    let kinds = [("", "memory.max"), ("", "memory.high"), ("memory", "memory.limit_in_bytes")];
    let files = kinds.into_iter().flat_map(|(controller, file)| {
        path_of(controller)
            .ancestors()
            .map(move |group| root.join(controller).join(group).join(file))
    });
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

fn proc_bytes(file: &str, field: &str) -> Option<usize> {
    let text = fs::read_to_string(file).ok()?;
    let kib = text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next())?;
    Some(kib.parse::<usize>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_a_groups_limit_counts() -> std::io::Result<()> {
        let root = tempfile::tempdir()?;
        let groups = "4:cpu,memory:/old/kestrel\n0::/system/kestrel\n";
        for (file, text, expected) in [
            ("system/kestrel/memory.max", "max", None),
            ("memory/memory.limit_in_bytes", "900", Some(900)),
            ("system/memory.max", "800", Some(800)),
            ("system/kestrel/memory.high", "700", Some(700)),
            ("memory/old/kestrel/memory.limit_in_bytes", "600", Some(600)),
            ("system/other/memory.max", "500", Some(600)),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap())?;
            fs::write(root.path().join(file), text)?;
            assert_eq!(group_bytes(groups, root.path()), expected, "{file}");
        }
        Ok(())
    }
}
