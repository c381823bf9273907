# Verdict: holds (found)
"""One device of an archive fails every sync of its directory of packs, while `archive --once` writes a pack.

Promised (docs/archive.md): --once exits with 1 if "something failed". What happens: the pack was renamed before the
sync, so it is listed and counts as stored, and the next write clears the failure. The run exits with 0, although no
sync has made that entry durable. With --control every sync succeeds.
"""

import os
import subprocess
import sys
from pathlib import Path

from operator_kit import Operator, verdict

FAIL_SYNC = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[64], path[4096] = {0};
    struct stat file;
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    if (strstr(path, "/second/blocks/") && !fstat(fd, &file) && S_ISDIR(file.st_mode)) return errno = EIO, -1;
    return syscall(SYS_fsync, fd);
}
"""

desk = Operator(replicas=1).open()
desk.archive_once("--to first --to second")
desk.next_height()
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", "fail.so", "-"], input=FAIL_SYNC, text=True, check=True)
if "--control" not in sys.argv:
    os.environ["LD_PRELOAD"] = str(Path("fail.so").resolve())
code, said = desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to first --to second --snapshot-seconds 0")
has_failed = "Input/output error" in said
assert has_failed != ("--control" in sys.argv), said
verdict(has_failed and code == 0 and "archive --once exits with 0, although a pack's only sync in one copy failed")
