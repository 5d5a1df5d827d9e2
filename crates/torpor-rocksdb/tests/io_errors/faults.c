// LD_PRELOAD layer: fails the call number $FAULT_CALL_NUMBER that changes $FAULT_DIRECTORY, with $FAULT_ERRNO.
// If $FAULT_IS_PERMANENT is 1, every later one fails too, and the process is killed soon afterwards.
// Calls count only while $FAULT_FLAG_PATH exists. Each is reported on standard error.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int call_count;

static void *kill_after_delay(void *unused) {
    usleep(300000);
    kill(getpid(), SIGKILL);
    return unused;
}

static int should_fail_path(const char *call, const char *path) {
    if (!strstr(path, getenv("FAULT_DIRECTORY")) || strstr(path, "/LOG")) return 0;
    if (access(getenv("FAULT_FLAG_PATH"), F_OK) != 0) return 0;
    int distance = ++call_count - atoi(getenv("FAULT_CALL_NUMBER"));
    int is_permanent = atoi(getenv("FAULT_IS_PERMANENT"));
    int should_fail = distance == 0 || (distance > 0 && is_permanent);
    dprintf(STDERR_FILENO, "%s: %s %s\n", should_fail ? "failed call" : "passed call", call, path);
    pthread_t thread;
    if (distance == 0 && is_permanent) pthread_create(&thread, NULL, kill_after_delay, NULL);
    errno = atoi(getenv("FAULT_ERRNO"));
    return should_fail;
}

static int should_fail(const char *call, int descriptor) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && should_fail_path(call, path);
}

#define WRAP_CALL(type, name, number, parameters, ...) \
    type name parameters { return should_fail(#name, descriptor) ? -1 : syscall(number, __VA_ARGS__); }

WRAP_CALL(int, fsync, SYS_fsync, (int descriptor), descriptor)
WRAP_CALL(int, fdatasync, SYS_fdatasync, (int descriptor), descriptor)
WRAP_CALL(int, ftruncate, SYS_ftruncate, (int descriptor, off_t length), descriptor, length)
WRAP_CALL(ssize_t, write, SYS_write, (int descriptor, const void *data, size_t length), descriptor, data, length)
WRAP_CALL(int, fallocate, SYS_fallocate, (int descriptor, int mode, off_t offset, off_t length), descriptor, mode,
          offset, length)

int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    return flags & O_CREAT && should_fail_path("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int linkat(int old_directory, const char *old_path, int new_directory, const char *new_path, int flags) {
    if (getenv("FAULT_LACKS_LINKS")) return errno = EPERM, -1;
    if (should_fail_path("link", new_path)) return -1;
    return syscall(SYS_linkat, old_directory, old_path, new_directory, new_path, flags);
}
int link(const char *old_path, const char *new_path) { return linkat(AT_FDCWD, old_path, AT_FDCWD, new_path, 0); }

int rename(const char *old_path, const char *new_path) {
    if (should_fail_path("rename", new_path)) return -1;
    return syscall(SYS_renameat2, AT_FDCWD, old_path, AT_FDCWD, new_path, 0);
}

// If $FAULT_HANGS_READS is set, positioned reads wait while $FAULT_FLAG_PATH exists.
ssize_t pread(int descriptor, void *data, size_t length, off_t offset) {
    while (getenv("FAULT_HANGS_READS") && access(getenv("FAULT_FLAG_PATH"), F_OK) == 0) usleep(1000);
    return syscall(SYS_pread64, descriptor, data, length, offset);
}
ssize_t pread64(int descriptor, void *data, size_t length, off_t offset) __attribute__((alias("pread")));
