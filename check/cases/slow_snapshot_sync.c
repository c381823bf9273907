// Holds up each sync of a snapshot's draft for as long as the file $SLOW_SNAPSHOT exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[32], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "snapshot-saving"))
        while (access(getenv("SLOW_SNAPSHOT"), F_OK) == 0) usleep(1000);
    return syscall(SYS_fdatasync, descriptor);
}
