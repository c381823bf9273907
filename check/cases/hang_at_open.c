// If the file $HANG_FILE exists, the next opening of $HANG_PATH deletes it, and waits until that path is gone.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    if (!strcmp(path, getenv("HANG_PATH")) && !unlink(getenv("HANG_FILE"))) {
        while (access(path, F_OK) == 0) usleep(1000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
