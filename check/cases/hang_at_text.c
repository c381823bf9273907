// Holds up every write of the text $HANG_TEXT for as long as the file $HANG_FILE exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t offset) {
    const char *text = getenv("HANG_TEXT");
    if (memmem(bytes, size, text, strlen(text))) {
        while (access(getenv("HANG_FILE"), F_OK) == 0) usleep(1000);
    }
    return syscall(SYS_pwrite64, file, bytes, size, offset);
}
