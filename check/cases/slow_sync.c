// Holds up every sync for as long as the file $SLOW_SYNC exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    while (access(getenv("SLOW_SYNC"), F_OK) == 0) usleep(1000);
    return syscall(SYS_fdatasync, file);
}
