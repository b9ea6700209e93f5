/* The state of a client, and the calls between the library's files. */
#ifndef LOFTLOCK_CLIENT_H
#define LOFTLOCK_CLIENT_H

#include <pthread.h>
#include <stdatomic.h>

#include "protocol.h"
#include "system.h"

/* The time that the helper has to answer after a deadline, a cancellation or loftlock_close. */
#define HELPER_TIMEOUT (2 * SECOND)

/* What the result of a path's resolution depends on, besides the working directory. */
struct path_context {
    uid_t user;
    gid_t group;
    dev_t root_device;
    ino_t root_inode, mount_namespace;
};

/* A socket that carries one request to the helper at a time. */
struct channel {
    struct descriptor socket;
    uint32_t number;
    uint64_t request_count;
    /* should_spin is for the next reply, and has_spin_timed_out of the last one. */
    bool should_spin, has_spin_timed_out;
    struct channel *next;
};

struct loftlock_lock {
    loftlock_client *client;
    /* The low half of id is the index of the lock's slot. */
    uint64_t id;
    void *user_data;
    bool is_path;
    _Atomic uint64_t sequence;
    _Atomic loftlock_mode mode;
    /* is_uncertain says that a conversion has had no answer, so that the mode is unknown. */
    atomic_bool is_uncertain, is_converting;

    /* The client's mutex guards the fields below. A granted lock with blocked_modes is in the client's queue. */
    bool is_granted;
    unsigned blocked_modes;
    loftlock_lock *previous_blocking, *next_blocking;
};

struct lock_slot {
    loftlock_lock *lock;
    uint32_t generation, next_free_index;
};

struct loftlock_client {
    /* These are constant after loftlock_connect. */
    uint64_t process_identity;
    char *socket_path;
    struct path_context path_context;
    const _Atomic int64_t *lease_deadline; /* written by the helper */
    struct descriptor control, event_reader, event_writer;
    pid_t child_pid; /* of the helper if this process has adopted it, and else zero */

    /* loftlock_close, the monitor thread and each lock or request have a reference. */
    atomic_size_t reference_count;
    /* is_lost is set under the mutex, and before the locks can be released. */
    atomic_bool is_lost;

    /* Only the monitor thread uses these while it runs. A host at its limit of descriptors must still reach the next daemon.
     * So the attempt in connections is opened in advance, and directory_reserve keeps a number for the directory of a long socket_path. */
    bool is_attempt_connected;
    struct descriptor directory_reserve;

    /* mutex guards the fields below, and condition signals changes of is_lost and has_helper_exited. */
    pthread_mutex_t mutex;
    pthread_cond_t condition;
    bool has_helper_exited;
    char loss_reason[MAX_TEXT_LENGTH + 1];
    /* These keep the locks if the helper dies: the session's connection, and that of an attempt to resume it. */
    struct descriptor connections[2];
    size_t session_index;
    struct channel *idle_channels;
    uint32_t channel_count;
    struct lock_slot *slots;
    uint32_t slot_count, first_free_index;
    size_t granted_count;
    loftlock_lock *first_blocking, *last_blocking;
    bool has_had_lease, is_suspended, is_suspension_reported, is_loss_reported, is_event_signaled;
};

/* client.c */
bool is_forked(const loftlock_client *client);
/* Returns LOFTLOCK_OK if client can take requests, and else reports why not. */
loftlock_status require_open_client(loftlock_client *client);
loftlock_status require_same_path_context(const loftlock_client *client);
void release_reference(loftlock_client *client);
/* These need the mutex. */
void mark_lost(loftlock_client *client, const char *reason);
void close_unused_connections(loftlock_client *client);
/* Waits until *is_done, a field of client, or until HELPER_TIMEOUT has passed. */
void wait_for_helper(loftlock_client *client, bool (*is_done)(const loftlock_client *));

/* socket.c. The functions that return bool set errno after a failure. */
bool connect_to_daemon(loftlock_client *client, const struct descriptor *socket, int64_t deadline);
/* Opens the descriptors that the next attempt to resume the session needs, unless they are open. */
bool reserve_descriptors(loftlock_client *client);
/* attachment may be NULL. */
bool send_control(loftlock_client *client, struct message message, const struct descriptor *attachment, int64_t deadline);
/* Returns the length like recv(2), without waiting, and terminates the text. */
ssize_t receive_message(const struct descriptor *socket, struct message_with_text *message);

/* spawn.c. descriptors become CONTROL_DESCRIPTOR and the following ones. */
loftlock_status spawn_helper(loftlock_client *client, const int descriptors[3]);

/* monitor.c */
loftlock_status start_monitor(loftlock_client *client);

/* After CALL_UNANSWERED the helper may still execute the request, but it releases a lock that it cannot report. */
enum call_progress { CALL_UNSENT, CALL_UNANSWERED, CALL_ANSWERED };

/* channel.c. Sends request and the payload that follows it in memory, and sets reply if there is one. */
loftlock_status call_helper(loftlock_client *client, struct request *request, int64_t deadline, int cancel_descriptor,
                            struct message *reply, enum call_progress *progress);
void free_channel(struct channel *channel);

/* events.c. These need the mutex. */
bool add_lock(loftlock_client *client, loftlock_lock *lock);
void mark_granted(loftlock_client *client, loftlock_lock *lock);
void remove_lock(loftlock_client *client, loftlock_lock *lock);
void record_blocking(loftlock_client *client, uint64_t lock_id, uint32_t mode);
void update_event_descriptor(loftlock_client *client);

#endif
