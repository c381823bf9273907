// If the file $HOLD_FILE exists, the next opening of $HOLD_PATH for a member renames it to $HELD_FILE, and waits until
// that is gone. The thread that writes the history, and scrubs it, is never held.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    char thread[16];
    prctl(PR_GET_NAME, thread);
    if (!strcmp(path, getenv("HOLD_PATH")) && strcmp(thread, "archive") && !rename(getenv("HOLD_FILE"), getenv("HELD_FILE"))) {
        while (access(getenv("HELD_FILE"), F_OK) == 0) usleep(1000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
