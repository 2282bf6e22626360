// wire NEAR FAR: joins two new tap devices, and delays what passes. Each line of its input, `MS JITTER_MS`, sets the delay each way.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

typedef struct Packet { struct Packet *next; long due; int size; char bytes[]; } Packet;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }

int main(int argc, char **argv) {
    struct pollfd fds[3] = {[2] = {0, POLLIN}};
    Packet *first[2] = {0}, *last[2] = {0};
    static char buffer[70000];
    int delay = 0, jitter = 0;
    for (int i = 0; i < 2; i++) {
        struct ifreq r = {.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
        strcpy(r.ifr_name, argv[i + 1]);
        fds[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        if (ioctl(fds[i].fd, TUNSETIFF, &r) || ioctl(fds[i].fd, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) return perror("tap"), 2;
    }
    dprintf(1, "0\n");
    for (;;) {
        long wait = 1000000;
        for (int i = 0; i < 2; i++) {
            for (Packet *p; (p = first[i]) && p->due <= now(); first[i] = p->next, free(p)) (void)!write(fds[!i].fd, p->bytes, p->size);
            if (first[i] && first[i]->due - now() < wait) wait = first[i]->due - now();
        }
        poll(fds, 3, wait < 0 ? 0 : wait / 1000 + 1);
        if (fds[2].revents) {
            char line[64] = "";
            if (read(0, line, 63) <= 0) return 0;
            delay = jitter = 0, sscanf(line, "%d %d", &delay, &jitter), dprintf(1, "0\n");
        }
        for (int i = 0, n; i < 2; i++) {
            if (fds[i].revents & POLLERR) fds[i].fd = -1;
            while (fds[i].revents && (n = read(fds[i].fd, buffer, sizeof buffer)) > 0) {
                Packet *p = malloc(sizeof *p + n);
                p->next = NULL, p->due = now() + delay * 1000 + random() % (jitter * 1000 + 1), p->size = n, memcpy(p->bytes, buffer, n);
                *(first[i] ? &last[i]->next : &first[i]) = p, last[i] = p;
            }
        }
    }
}
