/* slow_wire DELAY_MS LARGEST_BYTES makes the device `wire`, which gives each packet back late, or loses it if it is large.
 * Not every kernel has netem. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { ROOM = 16384 };

static struct {
    long due_us;
    ssize_t size;
    char bytes[1500];
} held[ROOM];

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int count, char **words) {
    struct ifreq device = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI};
    struct pollfd wire = {.fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), .events = POLLIN};
    if (count != 3 || ioctl(wire.fd, TUNSETIFF, &device)) return perror("slow_wire"), 1;
    long delay_us = atof(words[1]) * 1000, largest = atol(words[2]);
    dprintf(1, "ready\n");
    for (unsigned long first = 0, end = 0;;) {
        for (; first < end && held[first % ROOM].due_us <= now_us(); first++)
            write(wire.fd, held[first % ROOM].bytes, held[first % ROOM].size);
        ssize_t size = end - first < ROOM ? read(wire.fd, held[end % ROOM].bytes, sizeof held->bytes) : 0;
        if (size <= 0) {
            poll(&wire, 1, first < end ? 1 : -1);
        } else if (size <= largest) {
            held[end % ROOM].size = size;
            held[end++ % ROOM].due_us = now_us() + delay_us;
        }
    }
}
