/* Preloaded into a node, this moves its wall clock by the seconds in the file $CLOCK_ERROR_FILE.
 * The file is mapped, so writing to it makes the clock jump. A time namespace cannot move the wall clock. */

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *error_s;

__attribute__((constructor)) static void map_the_error(void) {
    int file = open(getenv("CLOCK_ERROR_FILE"), O_RDONLY);
    error_s = mmap(NULL, sizeof *error_s, PROT_READ, MAP_SHARED, file, 0);
    if (error_s == MAP_FAILED) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && error_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *error_s;
    return failed;
}
