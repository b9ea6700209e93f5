/* libloftlock: the C client of Loftlock. docs/c.md is its manual.
 *
 * Any thread may call any function, but a signal handler may call only loftlock_check and loftlock_check_client.
 * No function is a cancellation point, and a signal does not interrupt one. */
#ifndef LOFTLOCK_H
#define LOFTLOCK_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* A connection to the node's daemon. */
typedef struct loftlock_client loftlock_client;
/* A granted lock, or a granted set. */
typedef struct loftlock_lock loftlock_lock;

typedef enum loftlock_status {
    LOFTLOCK_OK = 0,
    LOFTLOCK_WOULD_BLOCK = 1,  /* A try-lock conflicts. */
    LOFTLOCK_TIMEOUT = 2,      /* timeout_ms has passed. */
    LOFTLOCK_CANCELED = 3,     /* cancel_descriptor is readable. */
    LOFTLOCK_DEADLOCK = 4,     /* The request would close a wait-for cycle. */
    LOFTLOCK_SUSPENDED = 5,    /* The lease has expired. The locks are valid again after a renewal. */
    LOFTLOCK_LOST = 6,         /* The client is closed or disconnected, and its locks are invalid for good. */
    LOFTLOCK_PATH_CHANGED = 7, /* The path leads to a file that the lock has not protected throughout. */
    LOFTLOCK_FORKED = 8,       /* The object belongs to the parent of this process. */
    LOFTLOCK_MEMORY_LIMIT = 9, /* A node is full, and no time remains to retry. */
    LOFTLOCK_UNAVAILABLE = 10, /* The daemon cannot be reached, or its node is draining. */
    LOFTLOCK_STORAGE = 11,     /* A path cannot be resolved or enforced, or its cached changes cannot be written. */
    LOFTLOCK_INVALID = 12,     /* An argument is invalid. */
    LOFTLOCK_SYSTEM = 13       /* Memory, descriptors or the helper process are not available. */
} loftlock_status;

/* Zero is not a mode. */
typedef enum loftlock_mode {
    LOFTLOCK_NL = 1, /* null: conflicts with nothing */
    LOFTLOCK_CR = 2, /* concurrent read: conflicts with EX */
    LOFTLOCK_CW = 3, /* concurrent write: conflicts with PR, PW and EX */
    LOFTLOCK_PR = 4, /* protected read (shared): conflicts with CW, PW and EX */
    LOFTLOCK_PW = 5, /* protected write: compatible with NL and CR */
    LOFTLOCK_EX = 6  /* exclusive: compatible with NL */
} loftlock_mode;

/* One of the three independent resources that share a name. */
typedef enum loftlock_kind { LOFTLOCK_KIND_WRITE = 0, LOFTLOCK_KIND_META = 1, LOFTLOCK_KIND_OPEN = 2 } loftlock_kind;

/* The flags of loftlock_options. */
#define LOFTLOCK_NOTIFY 0x1u  /* Report LOFTLOCK_EVENT_BLOCKING while the lock lasts. */
#define LOFTLOCK_TREE 0x2u    /* Also conflict with the path locks below the directory. */
#define LOFTLOCK_ENFORCE 0x4u /* Also make the other programs that use the path on a Loftlock mount wait. */

#define LOFTLOCK_NO_TIMEOUT (-1)
#define LOFTLOCK_MAX_SET_SIZE 100000

/* Initialize it with LOFTLOCK_OPTIONS_INIT. A null pointer to options selects the same defaults.
 * The library keeps none of the strings. A conversion uses only timeout_ms and cancel_descriptor. */
typedef struct loftlock_options {
    uint32_t size;             /* sizeof(loftlock_options), by which later releases recognize this layout */
    uint32_t flags;
    int64_t timeout_ms;        /* Negative is unlimited. Zero is a try-lock, which waits up to 30 s for its answer. */
    int cancel_descriptor;     /* Unless it is negative, the wait ends once it is readable. It is not read. */
    loftlock_kind kind;
    const char *lockspace;     /* NULL is "default". */
    const char *const *labels; /* NULL, or KEY=VALUE strings for listings and then NULL */
    void *user_data;           /* returned in the lock's events */
    uint64_t owner;            /* A number from 1 to UINT32_MAX, such as the thread's ID, enables deadlock detection. */
} loftlock_options;

#define LOFTLOCK_OPTIONS_INIT \
    { sizeof(loftlock_options), 0, LOFTLOCK_NO_TIMEOUT, -1, LOFTLOCK_KIND_WRITE, NULL, NULL, NULL, 0 }

/* One path or opaque name of a set. */
typedef struct loftlock_member {
    const char *name;
    loftlock_mode mode;
} loftlock_member;

typedef enum loftlock_event_type {
    LOFTLOCK_EVENT_NONE = 0,      /* No event is pending. */
    LOFTLOCK_EVENT_BLOCKING = 1,  /* A lock with LOFTLOCK_NOTIFY blocks a waiter. It may be repeated. */
    LOFTLOCK_EVENT_SUSPENDED = 2, /* The lease has expired. */
    LOFTLOCK_EVENT_RESUMED = 3,   /* The lease is valid again. */
    LOFTLOCK_EVENT_LOST = 4       /* All locks are lost. It is the last event. */
} loftlock_event_type;

/* The fields after type are zero except in LOFTLOCK_EVENT_BLOCKING. */
typedef struct loftlock_event {
    loftlock_event_type type;
    loftlock_mode mode;  /* of the waiter */
    loftlock_lock *lock; /* not yet unlocked when the event was read */
    void *user_data;
} loftlock_event;

/* Returns the cause of the calling thread's last failure, other than one of the two checks that need no round trip.
 * The text lasts until the thread's next call. */
const char *loftlock_get_error_message(void);
/* Returns a constant description of status. */
const char *loftlock_describe_status(loftlock_status status);

/* Connects to the daemon, and starts a thread and a helper process. A null socket_path selects LOFTLOCK_SOCKET, or
 * else /run/loftlock/loftlock.sock. It waits for at most 10 s. *client is NULL after a failure. */
loftlock_status loftlock_connect(const char *socket_path, loftlock_client **client);
/* Releases all locks without writing cached changes, ends the calls that wait with LOFTLOCK_LOST, and frees client,
 * which may be NULL. Each lock must still be passed to loftlock_unlock, before or afterwards. */
void loftlock_close(loftlock_client *client);

/* These wait until they hold the lock, and return no grant while the node is suspended. After a failure *lock is NULL,
 * and nothing is held or queued. Each call is a separate holder, so a second one can wait for the first. */

/* Locks a file under every spelling. It need not exist. */
loftlock_status loftlock_lock_path(loftlock_client *client, const char *path, loftlock_mode mode,
                                   const loftlock_options *options, loftlock_lock **lock);
/* Locks an opaque name of 1 to 4,096 bytes. */
loftlock_status loftlock_lock_name(loftlock_client *client, const char *name, loftlock_mode mode,
                                   const loftlock_options *options, loftlock_lock **lock);
/* These lock 1 to LOFTLOCK_MAX_SET_SIZE files or opaque names, all or none. Two sets never deadlock. */
loftlock_status loftlock_lock_paths(loftlock_client *client, const loftlock_member *members, size_t member_count,
                                    const loftlock_options *options, loftlock_lock **lock);
loftlock_status loftlock_lock_names(loftlock_client *client, const loftlock_member *members, size_t member_count,
                                    const loftlock_options *options, loftlock_lock **lock);

/* Changes the mode of a lock that is no set, tree lock or enforced lock. After a failure loftlock_get_mode has the mode
 * that is held: the old one, except for a down-conversion that only lacks its confirmation. */
loftlock_status loftlock_convert(loftlock_lock *lock, loftlock_mode mode, const loftlock_options *options);

/* Writes a file's cached changes to a network file system, releases the lock, and returns once a try-lock on any node
 * would see that. It frees lock whatever it returns, so no other call on lock may overlap or follow. lock may be NULL. */
loftlock_status loftlock_unlock(loftlock_lock *lock);
/* The same with a limit for the wait, after which the release goes on in the background and the result is
 * LOFTLOCK_TIMEOUT. With zero it waits for nothing, and returns LOFTLOCK_OK unless the lock was lost. */
loftlock_status loftlock_unlock_with_timeout(loftlock_lock *lock, int64_t timeout_ms);

/* These return LOFTLOCK_OK if the lock, or the client's lease, is valid now, and else LOFTLOCK_SUSPENDED, LOFTLOCK_LOST
 * or LOFTLOCK_FORKED. They need no answer from another process, and never block. */
loftlock_status loftlock_check(const loftlock_lock *lock);
loftlock_status loftlock_check_client(const loftlock_client *client);
/* loftlock_check that also examines the lock's paths, and can return LOFTLOCK_PATH_CHANGED. It takes a round trip. */
loftlock_status loftlock_check_paths(loftlock_lock *lock);

/* Returns the fencing token of the last grant, which is higher than that of every earlier conflicting one. */
uint64_t loftlock_get_sequence(const loftlock_lock *lock);
/* Returns the held mode. That of a set is its first member's. */
loftlock_mode loftlock_get_mode(const loftlock_lock *lock);

/* Returns a descriptor that is readable while an event is pending, or -1 in a forked child. Only poll it. */
int loftlock_get_event_descriptor(const loftlock_client *client);
/* Removes the next event, without waiting. */
loftlock_event loftlock_read_event(loftlock_client *client);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
