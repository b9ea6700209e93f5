/* Errors, the clock, and descriptors that neither reach a forked child nor outlive their identity. */
#ifndef LOFTLOCK_SYSTEM_H
#define LOFTLOCK_SYSTEM_H

#include <poll.h>
#include <stdbool.h>
#include <sys/types.h>

#include "loftlock.h"

/* These set the calling thread's error message, and return status. The second appends the text of errno. */
loftlock_status report_error(loftlock_status status, const char *format, ...) __attribute__((format(printf, 2, 3)));
loftlock_status report_errno(loftlock_status status, const char *format, ...) __attribute__((format(printf, 2, 3)));

/* Times are readings of CLOCK_BOOTTIME in nanoseconds. */
#define MILLISECOND INT64_C(1000000)
#define SECOND (1000 * MILLISECOND)
#define NO_DEADLINE INT64_MAX

int64_t read_clock(void);
/* Returns NO_DEADLINE for a negative timeout_ms, or one of over a century. */
int64_t compute_deadline(int64_t timeout_ms);
/* poll(2) that repeats after EINTR. It returns zero only once deadline has passed. */
int poll_until(struct pollfd *entries, nfds_t entry_count, int64_t deadline);

/* Disables the thread's cancellation until the end of the enclosing block. */
#define DISABLE_CANCELLATION() \
    __attribute__((cleanup(restore_cancellation))) const int cancellation_state = disable_cancellation()
int disable_cancellation(void);
void restore_cancellation(const int *state);

/* A descriptor above 2 that is closed on exec and in a forked child. The zero value is closed, and an open one must not move. */
struct descriptor {
    int number;
    dev_t device;
    ino_t inode;
    struct descriptor *previous, *next;
};

/* These return false and set errno after a failure. */
bool open_socket(struct descriptor *result);
bool open_socket_pair(struct descriptor *first, struct descriptor *second, int type);
bool open_memory_file(struct descriptor *result);
bool open_directory(struct descriptor *result, const char *path);
/* Returns false if the host has closed the descriptor, whose number may now be that of another file. */
bool is_descriptor_intact(const struct descriptor *descriptor);
void close_descriptor(struct descriptor *descriptor);

/* Identifies the process, also in a child that has its parent's ID in another PID namespace. */
uint64_t get_process_identity(void);

#endif
