/* Preloaded into a replica by the lab, and by nothing else: see power.rs.
 *
 * While a file has writes that no sync has covered, $KESTREL_LAB_POWER holds two entries for it:
 * INODE, a hard link, and INODE.size, a symbolic link whose text says where its data ended before
 * the first of them, and where the zeros after that did. While it holds `stuck`, no sync begins.
 * While it holds `hung`, a symbolic link, no write at an offset begins to a file whose path has its text.
 * While it holds `hung-syncs`, a link of the same kind, no sync of such a file begins.
 * While it holds `slow`, a symbolic link, each sync takes as many milliseconds longer as its text says.
 *
 * For each directory that has been synced, names/INODE holds a link to each file that it had then,
 * and an empty directory for each of its own.
 */

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int notes;
static ssize_t (*real_pwrite64)(int, const void *, size_t, off64_t);
static ssize_t (*real_write)(int, const void *, size_t);
static int (*real_fdatasync)(int), (*real_fsync)(int);
static int (*real_rename)(const char *, const char *);
/* A listing could miss a file that is being renamed under both its names. */
static pthread_mutex_t naming = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void start(void) {
    notes = open(getenv("KESTREL_LAB_POWER"), O_DIRECTORY | O_CLOEXEC);
    real_pwrite64 = dlsym(RTLD_NEXT, "pwrite64");
    real_write = dlsym(RTLD_NEXT, "write");
    real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
    real_fsync = dlsym(RTLD_NEXT, "fsync");
    real_rename = dlsym(RTLD_NEXT, "rename");
}

struct note {
    char file[32], size[32];
    off64_t file_size;
};

static struct note note_of(int descriptor) {
    struct stat status = {0};
    struct note note;
    fstat(descriptor, &status);
    sprintf(note.file, "%llu", (unsigned long long)status.st_ino);
    sprintf(note.size, "%llu.size", (unsigned long long)status.st_ino);
    note.file_size = status.st_size;
    return note;
}

static int holds_only_zeros(int descriptor, off64_t from, off64_t size) {
    char bytes[4096];
    for (ssize_t count; from < size; from += count) {
        if ((count = pread64(descriptor, bytes, sizeof bytes, from)) <= 0) return 0;
        for (ssize_t at = 0; at < count; at++) {
            if (bytes[at]) return 0;
        }
    }
    return 1;
}

static void note_write(int descriptor, off64_t offset) {
    struct note note = note_of(descriptor);
    char path[32];
    sprintf(path, "/proc/self/fd/%d", descriptor);
    /* A file on another device cannot be linked. That is the witness, which is lost whole. */
    int is_lossy = !(fcntl(descriptor, F_GETFL) & O_DSYNC);
    if (is_lossy && linkat(AT_FDCWD, path, notes, note.file, AT_SYMLINK_FOLLOW) == 0) {
        off64_t size = note.file_size;
        off64_t end = offset < size && holds_only_zeros(descriptor, offset, size) ? offset : size;
        char text[48];
        sprintf(text, "%lld %lld", (long long)end, (long long)size);
        (void)!symlinkat(text, notes, note.size);
    }
}

static int is_hung(const char *note, int descriptor) {
    char text[64] = {0}, link[32], path[4096];
    if (readlinkat(notes, note, text, sizeof text - 1) <= 0) return 0;
    sprintf(link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    return length > 0 && memmem(path, length, text, strlen(text));
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    while (is_hung("hung", descriptor)) {
        usleep(1000);
    }
    note_write(descriptor, offset);
    return real_pwrite64(descriptor, bytes, count, offset);
}

/* What the process prints is the lab's record, and is not on the disk that loses power. */
ssize_t write(int descriptor, const void *bytes, size_t count) {
    struct stat status;
    if (descriptor > STDERR_FILENO && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
        note_write(descriptor, status.st_size);
    }
    return real_write(descriptor, bytes, count);
}

int rename(const char *from, const char *to) {
    pthread_mutex_lock(&naming);
    int result = real_rename(from, to);
    pthread_mutex_unlock(&naming);
    return result;
}

static void empty(const char *note) {
    DIR *listing = fdopendir(openat(notes, note, O_DIRECTORY | O_CLOEXEC));
    for (struct dirent *entry; listing && (entry = readdir(listing));) {
        unlinkat(dirfd(listing), entry->d_name, entry->d_type == DT_DIR ? AT_REMOVEDIR : 0);
    }
    if (listing) closedir(listing);
}

/* The note is replaced in one step, since the process may be killed at any moment. */
static void note_names(int directory, ino_t inode) {
    char note[48];
    sprintf(note, "names/%llu", (unsigned long long)inode);
    pthread_mutex_lock(&naming);
    mkdirat(notes, note, 0700);
    mkdirat(notes, "names/draft", 0700);
    int draft = openat(notes, "names/draft", O_DIRECTORY | O_CLOEXEC);
    DIR *listing = fdopendir(openat(directory, ".", O_DIRECTORY | O_CLOEXEC));
    for (struct dirent *entry; listing && (entry = readdir(listing));) {
        if (entry->d_type == DT_DIR) {
            mkdirat(draft, entry->d_name, 0700);
        } else {
            (void)!linkat(directory, entry->d_name, draft, entry->d_name, 0);
        }
    }
    if (listing) closedir(listing);
    close(draft);
    if (renameat2(notes, "names/draft", notes, note, RENAME_EXCHANGE) != 0) {
        perror("power.c cannot note a directory's names");
        abort();
    }
    empty("names/draft");
    pthread_mutex_unlock(&naming);
}

static int sync_with(int (*real_sync)(int), int descriptor) {
    while (faccessat(notes, "stuck", F_OK, 0) == 0 || is_hung("hung-syncs", descriptor)) {
        usleep(1000);
    }
    char delay_ms[16] = {0};
    if (readlinkat(notes, "slow", delay_ms, sizeof delay_ms - 1) > 0) {
        usleep(1000 * atoi(delay_ms));
    }
    int result = real_sync(descriptor);
    struct stat status;
    if (result == 0 && fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
        note_names(descriptor, status.st_ino);
    } else if (result == 0) {
        struct note note = note_of(descriptor);
        unlinkat(notes, note.size, 0);
        unlinkat(notes, note.file, 0);
    }
    return result;
}

int fdatasync(int descriptor) { return sync_with(real_fdatasync, descriptor); }

int fsync(int descriptor) { return sync_with(real_fsync, descriptor); }
