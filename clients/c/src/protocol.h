/* The protocol between the library and its helper, in the machine's byte order. The other side is
 * internal/command/libraryhelper/protocol.go, which describes the messages. */
#ifndef LOFTLOCK_PROTOCOL_H
#define LOFTLOCK_PROTOCOL_H

#include <stdint.h>

#define PROTOCOL_VERSION "1"

enum { MAX_TEXT_LENGTH = 1023, MAX_REQUEST_LENGTH = 1 << 29 };

/* The helper's descriptors. */
enum { CONTROL_DESCRIPTOR = 3, LEASE_DESCRIPTOR, DAEMON_DESCRIPTOR, FIRST_UNUSED_DESCRIPTOR };

enum control_type {
    CONTROL_READY = 1,
    CONTROL_LOST,
    CONTROL_BLOCKING,
    CONTROL_RENEWED,
    CONTROL_CONNECT,
    CONTROL_RESUMED,

    CONTROL_CHANNEL = 16,
    CONTROL_CANCEL,
    CONTROL_RELEASE,
    CONTROL_ALIVE,
    CONTROL_CONNECTION,
    CONTROL_CLOSE,
};

/* A control message, or a reply with its status in type. Text may follow. */
struct message {
    uint32_t type;
    uint32_t value;
    uint64_t number;
};

struct message_with_text {
    struct message header;
    char text[MAX_TEXT_LENGTH + 1];
};

enum operation { OPERATION_LOCK = 1, OPERATION_CONVERT, OPERATION_UNLOCK, OPERATION_CHECK_PATHS };

/* These follow the flags of loftlock_options. */
enum { FLAG_PATH = 0x100, FLAG_SET = 0x200, FLAG_TRY = 0x400, FLAG_CANCELABLE = 0x800, FLAG_SPIN_TIMED_OUT = 0x1000 };

/* It is added to the status of a reply. */
enum { REPLY_SPIN = 0x100 };

struct request {
    uint32_t payload_length;
    uint8_t operation;
    uint8_t mode;
    uint16_t flags;
    uint64_t lock_id;
    int64_t deadline;
    uint32_t owner;
    uint16_t kind;
    uint16_t label_count;
};

_Static_assert(sizeof(struct message) == 16 && sizeof(struct request) == 32, "the structures have no padding");

#endif
