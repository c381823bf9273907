/* Preloaded with power.c: see power.rs.
 *
 * The file $KESTREL_LAB_CLOCK holds how many milliseconds the wall clock is ahead. It is mapped, so
 * that the lab can set the clock of a running process.
 */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int32_t *error_ms;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("KESTREL_LAB_CLOCK"), O_RDONLY);
    error_ms = mmap(NULL, sizeof *error_ms, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    /* Another library's constructor may ask before ours has run. */
    if (!real_clock_gettime) return syscall(SYS_clock_gettime, clock, time);
    int result = real_clock_gettime(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        int64_t ns = time->tv_sec * 1000000000LL + time->tv_nsec + *error_ms * 1000000LL;
        time->tv_sec = ns / 1000000000;
        time->tv_nsec = ns % 1000000000;
    }
    return result;
}
