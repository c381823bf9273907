# Verdict: holds (found)
"""The newest snapshot of an archive in one directory gets a bad sector. Older ones and every block are sound.

Promised: damage is replaced or raises an alarm (P103, P104). What happens: the archiver never starts again, and
archives nothing more. With --control the part reads as zeros.
"""

import os
import subprocess
import sys

from operator_kit import Operator, verdict

# As `bad_sector.c`, but for `read`. A file that is written anew is sound.
SHIM = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t length) {
    struct stat bad, it;
    if (stat("bad", &bad) || fstat(fd, &it) || bad.st_ino != it.st_ino || bad.st_dev != it.st_dev)
        return syscall(SYS_read, fd, to, length);
    errno = EIO;
    return -1;
}
ssize_t pread64(int fd, void *to, size_t length, off64_t start) {
    return read(fd, to, 0) < 0 ? -1 : syscall(SYS_pread64, fd, to, length, start);
}
"""

desk = Operator(replicas=3).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once("--to a --snapshot-seconds 0")
part = max(desk.home.glob("a/state/*/*"))
if "--control" in sys.argv:
    part.write_bytes(bytes(part.stat().st_size))
else:
    (desk.home / "bad").hardlink_to(part)
subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "-xc", "-"], input=SHIM.encode(), check=True)
os.environ["LD_PRELOAD"] = str(desk.home / "shim.so")
paid = desk.next_height()
for _ in range(2):
    desk.attempt("archive scrub --from a")
    desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to a")
is_lacking = desk.attempt(f"archive receipt {paid}:0 --from a")[0] != 0
verdict(is_lacking and "one unreadable part of a snapshot has ended all archiving")
