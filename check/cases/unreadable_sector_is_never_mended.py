# Verdict: holds (L8)
"""A sector of the history that gives EIO is never mended or counted, even after members have run into it.

Promised: a replica "that finds a block damaged, fetches what it lacks" (docs/backup.md), and `kestrel status` says
healthy only while all replicas have "their whole history" (docs/guarantees.md).

A disk reports a bad sector as EIO, far more often than it returns wrong bytes. The history takes that for a passing
state of the machine. Here one sector of replica 2 becomes unreadable. Any other file, or the same one written anew, is
fine.
"""

import subprocess
import sys
import tempfile
import time

from cluster import Cluster

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
/* Bytes 4096 to 8191 of the file to which $BAD is a hard link. */
static int is_bad(int fd, off64_t offset, size_t count) {
    struct stat bad, file;
    return offset < 8192 && offset + count > 4096 && !stat(getenv("BAD"), &bad) && !fstat(fd, &file)
        && bad.st_dev == file.st_dev && bad.st_ino == file.st_ino;
}
ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    if (is_bad(fd, offset, count)) return errno = EIO, -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, bytes, count, offset);
}
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    if (is_bad(fd, offset, count)) unlink(getenv("BAD"));
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, bytes, count, offset);
}
"""
memory, cluster = tempfile.TemporaryDirectory(dir="/dev/shm"), Cluster(3)
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-o", cluster.home / "shim.so", "-", "-ldl"], input=SHIM.encode(), check=True
)
env = {"LD_PRELOAD": str(cluster.home / "shim.so"), "BAD": str(cluster.home / "bad")}
cluster.start = lambda *ids, start=cluster.start: [
    start(i, env=env, sets=[f'witness_dir="{memory.name}/{i}"']) for i in ids
]
cluster.found()
for seq in range(1, 51):
    assert cluster.pay(2, seq, 1)["verdict"] == "settled"
time.sleep(1)
(cluster.home / "bad").hardlink_to(next(cluster.data(2).glob("history-*.blocks")))

failures = 0
for _ in range(30):
    if cluster.running[2].poll() is not None:
        print("the replica has stopped, and said so:", cluster.last_words(2))
        sys.exit(0)
    answer = cluster.api(2, "/v1/accounts/101/statement")
    if "code" not in answer:
        print("the replica has mended its history")
        sys.exit(0)
    failures += 1
    time.sleep(1)
status = cluster.status()
print(f"{failures} statements in a row failed with: {answer['detail']}")
print(
    "status:", status["health"], status["summary"], "Missing blocks:", status["replicas"][2]["history_missing_blocks"]
)
is_broken = status["replicas"][2]["history_missing_blocks"] == 0 and not any("histor" in it for it in status["advice"])
print("BUG: a copy is gone for good, and status does not know" if is_broken else "status tells of it")
sys.exit(is_broken)
