// Kills the process when it is about to delete a file whose name ends in ".pending".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>

int unlink(const char *path) {
    const char *dot = strrchr(path, '.');
    if (dot && !strcmp(dot, ".pending")) raise(SIGKILL);
    return ((int (*)(const char *))dlsym(RTLD_NEXT, "unlink"))(path);
}
