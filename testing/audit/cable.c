// cable NEAR FAR MICROSECONDS: makes two TAP devices, and carries frames between them until its standard input is closed.
// What FAR sends arrives that much later, but for UDP, so that the recorder's notices outrun emberfs. It prints 0 once both exist.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <netinet/in.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { ETHERNET = sizeof(struct virtio_net_hdr), IP = ETHERNET + 14, LARGEST = IP + 65536 };
typedef struct Frame { struct Frame *next; int64_t due; ssize_t size; unsigned char bytes[]; } Frame;

static int64_t now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000LL + t.tv_nsec;
}
static int make(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
    int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    snprintf(request.ifr_name, IFNAMSIZ, "%s", name);
    if (fd < 0 || ioctl(fd, TUNSETIFF, &request) || ioctl(fd, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) perror(name), exit(2);
    return fd;
}
static void send_frame(int to, const void *bytes, ssize_t size) {
    if (write(to, bytes, size) < 0) return;  // The device is down, so the frame is lost.
}

int main(int argc, char **argv) {
    if (argc != 4) return fputs("cable NEAR FAR MICROSECONDS\n", stderr), 2;
    int near = make(argv[1]), far = make(argv[2]);
    static unsigned char bytes[LARGEST];
    Frame *first = NULL, **end = &first;
    prctl(PR_SET_TIMERSLACK, 1), setpriority(PRIO_PROCESS, 0, -15), puts("0"), fflush(stdout);
    for (ssize_t size;;) {
        struct pollfd ready[] = {{0, POLLIN, 0}, {near, POLLIN, 0}, {far, POLLIN, 0}};
        int64_t left = first ? first->due - now() : 0;
        left = left > 0 ? left : 0;
        ppoll(ready, 3, first ? &(struct timespec){left / 1000000000, left % 1000000000} : NULL, NULL);
        if (ready[0].revents || (ready[1].revents | ready[2].revents) & POLLERR) return 0;
        if (ready[1].revents && (size = read(near, bytes, LARGEST)) > 0) send_frame(far, bytes, size);
        if (ready[2].revents && (size = read(far, bytes, LARGEST)) > 0) {
            if (size > IP + 9 && !memcmp(bytes + IP - 2, "\x08\x00", 2) && bytes[IP + 9] == IPPROTO_UDP) {
                send_frame(near, bytes, size);
            } else {
                Frame *frame = *end = malloc(sizeof *frame + size);
                *frame = (Frame){NULL, now() + atol(argv[3]) * 1000, size}, memcpy(frame->bytes, bytes, size), end = &frame->next;
            }
        }
        for (Frame *frame; (frame = first) && frame->due <= now(); free(frame)) {
            send_frame(near, frame->bytes, frame->size);
            if (!(first = frame->next)) end = &first;
        }
    }
}
