/* Preloaded into a node, this notes how to take back each change to the folder $DATA, and which syncs have covered it.
 * It keeps those notes in the folder $UNDO. power.py reads its `log`, whose lines are
 *
 *     write INODE PLACE SIZE OLD_SIZE KEPT      resize INODE PLACE SIZE OLD_SIZE KEPT      began INODE SYNC      synced SYNC
 *     made INODE NAME      removed INODE NAME      renamed INODE NAME NEW_NAME
 *
 * KEPT is the file and the place that have the bytes from before, or `zeros:0`. A removed file is kept as a link.
 * A change is noted before it is made. Any other way of changing a file lasts, which makes the check lenient. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* So that there is always something that has been written and not synced. */
enum { LONGEST_DELAY_US = 20000 };

/* Writes share it. So every change that is noted before a sync's `began` has been made by then. */
static pthread_rwlock_t order = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
static const char *data, *undo;
static int log_file, kept_file;
static _Atomic long kept_bytes, syncs;

/* A kill may cut a line short, so each begins anew and has a mark at its end. */
#define NOTE(format, ...) dprintf(log_file, "\n" format " ;", __VA_ARGS__)

static int open_plainly(const char *path, int flags, int mode) { return syscall(SYS_openat, AT_FDCWD, path, flags, mode); }

__attribute__((constructor)) static void open_files(void) {
    char path[PATH_MAX];
    data = getenv("DATA"), undo = getenv("UNDO");
    snprintf(path, sizeof path, "%s/log", undo);
    log_file = open_plainly(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    snprintf(path, sizeof path, "%s/kept-%d", undo, getpid());
    kept_file = open_plainly(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (log_file < 0 || kept_file < 0) abort();
}

static const char *name_in_data(const char *path) {
    size_t size = strlen(data);
    return !strncmp(path, data, size) && path[size] == '/' ? path + size + 1 : NULL;
}

/* Notes the bytes from `place` on, and at most `size` of them, if this file is in the folder. */
static void keep(const char *word, int file, long place, long size) {
    char link[32], path[PATH_MAX] = {0};
    struct stat facts;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !name_in_data(path) || fstat(file, &facts)) return;
    if (size > facts.st_size - place) size = facts.st_size > place ? facts.st_size - place : 0;
    char *bytes = calloc(size + 1, 1);
    int reader = open_plainly(link, O_RDONLY | O_CLOEXEC, 0);
    if (pread(reader, bytes, size, place) < 0) abort();
    close(reader);
    if (!bytes[0] && !memcmp(bytes, bytes + 1, size)) {
        NOTE("%s %lu %ld %ld %ld zeros:0", word, facts.st_ino, place, size, facts.st_size);
    } else {
        long at = (kept_bytes += size) - size;
        if (syscall(SYS_pwrite64, kept_file, bytes, size, at) != size) abort();
        NOTE("%s %lu %ld %ld %ld kept-%d:%ld", word, facts.st_ino, place, size, facts.st_size, getpid(), at);
    }
    free(bytes);
}

static void keep_removed(const char *path) {
    char kept[PATH_MAX];
    struct stat facts;
    if (!name_in_data(path) || stat(path, &facts)) return;
    snprintf(kept, sizeof kept, "%s/file-%lu", undo, facts.st_ino);
    link(path, kept);
    NOTE("removed %lu %s", facts.st_ino, name_in_data(path));
}

static long unlocked(long result) {
    pthread_rwlock_unlock(&order);
    return result;
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t place) {
    pthread_rwlock_rdlock(&order);
    keep("write", file, place, size);
    return unlocked(syscall(SYS_pwrite64, file, bytes, size, place));
}

int ftruncate64(int file, off64_t size) {
    pthread_rwlock_rdlock(&order);
    keep("resize", file, size, LONG_MAX);
    return unlocked(syscall(SYS_ftruncate, file, size));
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!(flags & O_CREAT) || !name_in_data(path) || !access(path, F_OK)) return open_plainly(path, flags, mode);
    pthread_rwlock_wrlock(&order);
    struct stat facts;
    int file = open_plainly(path, flags, mode);
    if (file >= 0 && !fstat(file, &facts)) NOTE("made %lu %s", facts.st_ino, name_in_data(path));
    return unlocked(file);
}

int unlink(const char *path) {
    pthread_rwlock_wrlock(&order);
    keep_removed(path);
    return unlocked(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}

int rename(const char *from, const char *to) {
    pthread_rwlock_wrlock(&order);
    struct stat facts;
    if (name_in_data(from) && name_in_data(to) && !stat(from, &facts)) {
        keep_removed(to);
        NOTE("renamed %lu %s %s", facts.st_ino, name_in_data(from), name_in_data(to));
    }
    return unlocked(syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to));
}

static int watch(int call, int file) {
    struct stat facts = {0};
    long id = ++syncs;
    fstat(file, &facts);
    pthread_rwlock_wrlock(&order);
    NOTE("began %lu %d.%ld", facts.st_ino, getpid(), id);
    pthread_rwlock_unlock(&order);
    usleep(random() % LONGEST_DELAY_US);
    int failed = syscall(call, file);
    if (!failed) NOTE("synced %d.%ld", getpid(), id);
    return failed;
}

int fsync(int file) { return watch(SYS_fsync, file); }

int fdatasync(int file) { return watch(SYS_fdatasync, file); }
