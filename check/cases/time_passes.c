// Adds the seconds in the file $PASSED to the monotonic clock. The file holds one long, which may grow meanwhile.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *passed;
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void set_up(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    passed = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("PASSED"), O_RDONLY), 0);
}

int clock_gettime(clockid_t id, struct timespec *time) {
    if (!passed) set_up();
    int result = real_clock(id, time);
    if (id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME) time->tv_sec += *passed;
    return result;
}

// Rust gives the kernel its deadlines by the monotonic clock.
long syscall(long number, ...) {
    if (!passed) set_up();
    long args[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) args[i] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (args[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && args[3]) {
        deadline = *(struct timespec *)args[3];
        deadline.tv_sec = deadline.tv_sec > *passed ? deadline.tv_sec - *passed : 0;
        args[3] = (long)&deadline;
    }
    return real_syscall(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}
