// Slows the monotonic clock $SLOWER times, so that the machine seems that much faster. The file $SLOW_FROM holds one
// long: the nanosecond of that clock at which this begins, or 0 until that is known.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *from;
static long slower;
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void set_up(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    slower = atol(getenv("SLOWER"));
    from = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("SLOW_FROM"), O_RDONLY), 0);
}

static void scale(struct timespec *time, long times, long over) {
    long start = *from, ns = time->tv_sec * 1000000000 + time->tv_nsec;
    if (!start || ns <= start) return;
    ns = start + (ns - start) * times / over;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t id, struct timespec *time) {
    if (!from) set_up();
    int result = real_clock(id, time);
    if (id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME) scale(time, 1, slower);
    return result;
}

// Rust gives the kernel its deadlines by the monotonic clock.
long syscall(long number, ...) {
    if (!from) set_up();
    long args[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) args[i] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (args[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && args[3]) {
        deadline = *(struct timespec *)args[3];
        scale(&deadline, slower, 1);
        args[3] = (long)&deadline;
    }
    return real_syscall(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}
