// Random reads of 4 KiB from a cold file, for a second: `reads FILE pread|fadvise|aio DEPTH`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, DEPTH_MAX = 256 };

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int count, char **args) {
    int depth = count == 4 ? atoi(args[3]) : 0;
    if (depth < 1 || depth > DEPTH_MAX) return fputs("usage: reads FILE pread|fadvise|aio DEPTH\n", stderr), 2;
    char way = args[2][0], *buffer = aligned_alloc(PAGE, PAGE * DEPTH_MAX);
    int file = open(args[1], O_RDONLY | (way == 'a' ? O_DIRECT : 0));
    if (file < 0) return perror(args[1]), 1;
    long pages = lseek(file, 0, SEEK_END) / PAGE, reads = 0;
    aio_context_t context = 0;
    syscall(SYS_io_setup, DEPTH_MAX, &context);
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    srandom(getpid());

    double began = seconds(CLOCK_MONOTONIC), cpu = seconds(CLOCK_PROCESS_CPUTIME_ID);
    for (; seconds(CLOCK_MONOTONIC) - began < 1; reads += depth) {
        struct iocb all[DEPTH_MAX], *each[DEPTH_MAX];
        struct io_event done[DEPTH_MAX];
        for (int n = 0; n < depth; n++) {
            all[n] = (struct iocb){.aio_fildes = file, .aio_buf = (long)buffer + PAGE * n, .aio_nbytes = PAGE,
                                   .aio_offset = random() % pages * PAGE};
            each[n] = all + n;
        }
        if (way == 'a') {
            if (syscall(SYS_io_submit, context, depth, each) != depth) return perror("io_submit"), 1;
            syscall(SYS_io_getevents, context, depth, depth, done, 0);
            continue;
        }
        for (int n = 0; way == 'f' && n < depth; n++) posix_fadvise(file, all[n].aio_offset, PAGE, POSIX_FADV_WILLNEED);
        for (int n = 0; n < depth; n++)
            if (pread(file, buffer, PAGE, all[n].aio_offset) != PAGE) return perror("pread"), 1;
    }
    printf("%.0f reads a second, %.1f us of CPU time each\n", reads / (seconds(CLOCK_MONOTONIC) - began),
           (seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu) / reads * 1e6);
}
