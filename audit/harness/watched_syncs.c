/* Preloaded into a node, this delays its real syncs, and logs to $SYNC_LOG which marks each of them made durable.
 * A mark is "mark-" and seven digits, anywhere in what is written to a file, compressed or not. syncs.py reads the log:
 *
 *     wrote INODE MARK      began INODE SYNC      synced SYNC NAME TIME
 *
 * A kill can come between a write and its lines. So those stand between two more, which say where to look:
 *
 *     writing THREAD NAME PLACE SIZE      logged THREAD
 *
 * The file $SYNC_ORDERS is mapped, so writing to it changes how the disk behaves. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "stencil.c"

enum { PREFIX = 5, DIGITS = 7, SECTOR = 512, SECTOR_HEAD = 16, SECTOR_BODY = 492, MOST_FRAME_BYTES = 16 << 20 };

/* Declared here, so that the library is enough without its headers. */
size_t ZSTD_findFrameCompressedSize(const void *, size_t);
unsigned long long ZSTD_getFrameContentSize(const void *, size_t);
size_t ZSTD_decompress(void *, size_t, const void *, size_t);

static const volatile struct {
    int32_t delay_ms;
    int32_t fails;
    char lies_about[16]; /* Syncs of files whose names begin so return at once, and are done a second later. */
    int32_t writes_hang, reads_hang, reads_fail;
} *orders;
static int log_file;

struct sync {
    int call, file;
    long id;
    char name[64];
};

__attribute__((constructor)) static void open_files(void) {
    int file = open(getenv("SYNC_ORDERS"), O_RDONLY);
    orders = mmap(NULL, sizeof *orders, PROT_READ, MAP_SHARED, file, 0);
    log_file = open(getenv("SYNC_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (orders == MAP_FAILED || log_file < 0) abort();
    close(file);
}

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static unsigned long inode(int file) {
    struct stat facts;
    return fstat(file, &facts) ? 0 : facts.st_ino;
}

static void name_of(int file, char name[64]) {
    char link[32], path[4096] = "/?";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    sscanf(strrchr(path, '/') + 1, "%63s", name);
}

static void log_marks(int file, const char *at, const char *end) {
    while (at < end && (at = memmem(at, end - at, "mark-", PREFIX)) && end - at >= PREFIX + DIGITS) {
        char digits[DIGITS + 1] = {0};
        at += PREFIX;
        if (strspn(memcpy(digits, at, DIGITS), "0123456789") == DIGITS)
            dprintf(log_file, "wrote %lu %s\n", inode(file), digits);
    }
}

static void log_compressed_marks(int file, const char *at, const char *end) {
    for (; (at = memmem(at, end - at, "\x28\xb5\x2f\xfd", 4)); at++) {
        size_t stored = ZSTD_findFrameCompressedSize(at, end - at), size = ZSTD_getFrameContentSize(at, end - at);
        if (stored > MOST_FRAME_BYTES || size > MOST_FRAME_BYTES) continue; /* So is any error. */
        char *plain = malloc(size);
        if (ZSTD_decompress(plain, size, at, stored) == size) log_marks(file, plain, plain + size);
        free(plain);
    }
}

static void log_stencilled_marks(int file, const char *at, const char *end) {
    char *plain = NULL;
    for (size_t stored; (at = memmem(at, end - at, "tls\x83", 4)); at++) {
        if (!plain) plain = malloc(MOST_FRAME_BYTES);
        log_marks(file, plain, plain + unpack_stencil((void *)plain, MOST_FRAME_BYTES, (void *)at, end - at, &stored));
    }
    free(plain);
}

/* In a write-ahead file a frame runs on from the body of one sector to that of the next. */
static void log_write(int file, const char *name, const char *bytes, size_t size) {
    char *bodies = strstr(name, "wal-") || strstr(name, "shared-") ? malloc(size) : NULL;
    if (bodies) {
        for (size_t n = 0; n < size / SECTOR; n++)
            memcpy(bodies + n * SECTOR_BODY, bytes + n * SECTOR + SECTOR_HEAD, SECTOR_BODY);
        bytes = bodies, size = size / SECTOR * SECTOR_BODY;
    }
    log_marks(file, bytes, bytes + size);
    log_compressed_marks(file, bytes, bytes + size);
    log_stencilled_marks(file, bytes, bytes + size);
    free(bodies);
}

/* Any other way of writing goes unseen, which makes the check fail and not pass. */
ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t place) {
    while (orders->writes_hang) usleep(10000);
    char name[64];
    long thread = syscall(SYS_gettid);
    name_of(file, name);
    dprintf(log_file, "writing %ld %s %ld %zu\n", thread, name, (long)place, size);
    ssize_t written = syscall(SYS_pwrite64, file, bytes, size, place);
    int error = errno;
    if (written > 0) log_write(file, name, bytes, written);
    dprintf(log_file, "logged %ld\n", thread);
    errno = error;
    return written;
}

ssize_t pread64(int file, void *bytes, size_t size, off64_t place) {
    while (orders->reads_hang) usleep(10000);
    if (orders->reads_fail) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, place);
}

/* The delay comes first, so a node that is killed during it has synced nothing. */
static int carry_out(const struct sync *sync) {
    while (orders->delay_ms < 0) usleep(10000);
    if (orders->delay_ms) usleep(orders->delay_ms * (500 + random() % 1000));
    if (orders->fails) return errno = EIO, -1;
    int failed = syscall(sync->call, sync->file);
    if (!failed) dprintf(log_file, "synced %ld %s %ld\n", sync->id, sync->name, now_ns());
    return failed;
}

static void *carry_out_later(void *later) {
    struct sync *sync = later;
    sleep(1);
    carry_out(sync);
    close(sync->file);
    free(sync);
    return NULL;
}

static int watch(int call, int file) {
    struct sync sync = {.call = call, .file = file, .id = now_ns() % 1000000000000 * 100000 + file};
    name_of(file, sync.name);
    dprintf(log_file, "began %lu %ld\n", inode(file), sync.id);

    const char *lie = (const char *)orders->lies_about;
    if (!*lie || strncmp(sync.name, lie, strlen(lie))) return carry_out(&sync);
    pthread_t thread;
    sync.file = dup(file);
    if (pthread_create(&thread, NULL, carry_out_later, memcpy(malloc(sizeof sync), &sync, sizeof sync))) abort();
    return pthread_detach(thread);
}

int fsync(int file) { return watch(SYS_fsync, file); }

int fdatasync(int file) { return watch(SYS_fdatasync, file); }
