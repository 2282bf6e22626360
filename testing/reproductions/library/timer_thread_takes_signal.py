#!/usr/bin/env python3
"""A process waits for a lock. Its only other thread is one that the C library has started for `SIGEV_THREAD`.

Right: an alarm ends the wait. The control runs on the bare mount.
"""

import rig

SOURCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>
static volatile int is_running;
static void ignore(int signal) {}
static void sleep_for_ever(union sigval value) {
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, 0);
    for (is_running = 1;;) pause();
}
int main(int count, char **arguments) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = sleep_for_ever};
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, 0);
    if (timer_create(CLOCK_MONOTONIC, &event, &timer)) return 2;
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, 0);
    while (!is_running) usleep(1000);
    int file = open(arguments[1], O_RDWR);
    ualarm(300000, 300000);
    return flock(file, LOCK_EX) == -1 && errno == EINTR ? 0 : 2;
}
"""


def case():
    rig.save("./waiter.c", SOURCE.encode())
    rig.must("cc -o waiter waiter.c")
    path, holder = f"{rig.Dev().mount(1)}/f", rig.Process()
    holder.must(f"fcntl.flock(os.open('{path}', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    code, said = rig.run(f"timeout 10 ./waiter {path}", env={} if rig.CONTROL else rig.LIBRARY)
    rig.need(code in (0, 124), f"exit {code}: {said}")
    return code == 0, "the wait went on for 10 s" if code else "the alarm ended the wait"


rig.main(case, "cc")
