#include <errno.h>
#include <pthread.h>
#include <time.h>

#include "system.h"

int64_t read_clock(void)
{
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * SECOND + now.tv_nsec;
}

int64_t compute_deadline(int64_t timeout_ms)
{
    return timeout_ms < 0 || timeout_ms > INT64_MAX / 2 / MILLISECOND ? NO_DEADLINE : read_clock() + timeout_ms * MILLISECOND;
}

int poll_until(struct pollfd *entries, nfds_t entry_count, int64_t deadline)
{
    for (;;) {
        struct timespec timeout = {0};
        const int64_t remaining = deadline == NO_DEADLINE ? 0 : deadline - read_clock();
        if (remaining > 0)
            timeout = (struct timespec){.tv_sec = remaining / SECOND, .tv_nsec = remaining % SECOND};
        const int ready_count = ppoll(entries, entry_count, deadline == NO_DEADLINE ? NULL : &timeout, NULL);
        if (ready_count >= 0 || errno != EINTR)
            return ready_count;
    }
}

int disable_cancellation(void)
{
    int state;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    return state;
}

void restore_cancellation(const int *state) { pthread_setcancelstate(*state, NULL); }
