/* A model of a cloud disk: one FUSE file in memory, to put under a loop device with direct I/O.
 *
 *     disk MOUNTPOINT GIB LIMITS TRACE
 *
 * It has one queue, first come first served. Each 256 KiB or less is one operation. A request waits until both the
 * bytes and the operations before it have been paid for, with a little saved credit, and then for a fixed latency.
 * The file LIMITS holds "MB/s operations/s latency_us credit_ms", and is read twice a second. Without it nothing waits.
 * TRACE gets a line for each limited request: when it came, R or W, its bytes, and how many microseconds it took. */
#define FUSE_USE_VERSION 34
#define _GNU_SOURCE
#include <errno.h>
#include <fuse_lowlevel.h>
#include <math.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>

enum { ROOT = 1, DISK = 2, QUEUE_MAX = 1 << 16, OPERATION_BYTES = 256 << 10 };

struct request {
    fuse_req_t fuse;
    double came, due;
    size_t bytes;
    off_t offset;
    int is_write;
};

static char *memory, *limits_path;
static size_t size;
static FILE *trace;
static struct request queue[QUEUE_MAX];
static unsigned head, tail;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_more = PTHREAD_COND_INITIALIZER;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static double due_time(double came, size_t bytes) {
    static double mb, operations, latency_us, credit_ms, read_at, bytes_paid_at, operations_paid_at;
    static int is_limited;
    if (came > read_at + 0.5) {
        FILE *file = fopen(limits_path, "r");
        is_limited = file && fscanf(file, "%lf %lf %lf %lf", &mb, &operations, &latency_us, &credit_ms) == 4;
        if (file) fclose(file);
        read_at = came;
    }
    if (!is_limited) return came;
    double earliest = came - credit_ms / 1e3;
    bytes_paid_at = fmax(bytes_paid_at, earliest) + bytes / (mb * 1e6);
    operations_paid_at = fmax(operations_paid_at, earliest) + ceil((double)bytes / OPERATION_BYTES) / operations;
    return fmax(came, fmax(bytes_paid_at, operations_paid_at)) + latency_us / 1e6;
}

static void enqueue(fuse_req_t fuse, double came, size_t bytes, off_t offset, int is_write) {
    struct request request = {fuse, came, due_time(came, bytes), bytes, offset, is_write};
    pthread_mutex_lock(&lock);
    queue[tail++ % QUEUE_MAX] = request;
    pthread_cond_signal(&has_more);
    pthread_mutex_unlock(&lock);
}

static void *answer(void *unused) {
    prctl(PR_SET_TIMERSLACK, 1000);
    for (;;) {
        pthread_mutex_lock(&lock);
        while (head == tail) pthread_cond_wait(&has_more, &lock);
        struct request it = queue[head++ % QUEUE_MAX];
        pthread_mutex_unlock(&lock);
        struct timespec due = {it.due, fmod(it.due, 1) * 1e9};
        if (it.due > now()) clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &due, NULL);
        if (it.is_write) fuse_reply_write(it.fuse, it.bytes);
        else fuse_reply_buf(it.fuse, memory + it.offset, it.bytes);
        if (it.due > it.came)
            fprintf(trace, "%.6f %c %zu %.0f\n", it.came, "RW"[it.is_write], it.bytes, (now() - it.came) * 1e6);
    }
}

static struct stat attributes(fuse_ino_t inode) {
    mode_t mode = inode == ROOT ? S_IFDIR | 0700 : S_IFREG | 0600;
    return (struct stat){.st_ino = inode, .st_nlink = 1, .st_mode = mode, .st_size = inode == ROOT ? 0 : size};
}

static void on_init(void *unused, struct fuse_conn_info *connection) {
    connection->max_background = connection->congestion_threshold = 1024;
    connection->max_write = 1 << 20;
    connection->want &= ~(FUSE_CAP_SPLICE_READ | FUSE_CAP_AUTO_INVAL_DATA);
}

static void on_lookup(fuse_req_t fuse, fuse_ino_t parent, const char *name) {
    struct fuse_entry_param entry = {.ino = DISK, .attr = attributes(DISK), .attr_timeout = 1e6, .entry_timeout = 1e6};
    if (strcmp(name, "disk")) fuse_reply_err(fuse, ENOENT);
    else fuse_reply_entry(fuse, &entry);
}

static void on_getattr(fuse_req_t fuse, fuse_ino_t inode, struct fuse_file_info *file) {
    struct stat found = attributes(inode);
    fuse_reply_attr(fuse, &found, 1e6);
}

static void on_read(fuse_req_t fuse, fuse_ino_t inode, size_t bytes, off_t offset, struct fuse_file_info *file) {
    enqueue(fuse, now(), offset + bytes > size ? size - offset : bytes, offset, 0);
}

static void on_write(fuse_req_t fuse, fuse_ino_t inode, const char *data, size_t bytes, off_t offset,
                     struct fuse_file_info *file) {
    double came = now();
    memcpy(memory + offset, data, bytes);
    enqueue(fuse, came, bytes, offset, 1);
}

int main(int count, char **arguments) {
    if (count != 5) return 2;
    size = (size_t)atoi(arguments[2]) << 30;
    limits_path = arguments[3];
    trace = fopen(arguments[4], "w");
    memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (!trace || memory == MAP_FAILED) return 1;
    prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
    prctl(PR_SET_PDEATHSIG, 9);
    struct fuse_lowlevel_ops handlers = {
        .init = on_init, .lookup = on_lookup, .getattr = on_getattr, .read = on_read, .write = on_write};
    struct fuse_args options = FUSE_ARGS_INIT(1, arguments);
    struct fuse_session *session = fuse_session_new(&options, &handlers, sizeof handlers, NULL);
    pthread_t thread;
    if (!session || fuse_session_mount(session, arguments[1]) || pthread_create(&thread, NULL, answer, NULL)) return 1;
    return fuse_session_loop(session);
}
