#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>

#include "protocol.h"
#include "system.h"

static _Thread_local char error_message[MAX_TEXT_LENGTH + 1];

const char *loftlock_get_error_message(void) { return error_message; }

loftlock_status report_error(loftlock_status status, const char *format, ...)
{
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(error_message, sizeof error_message, format, arguments);
    va_end(arguments);
    return status;
}

loftlock_status report_errno(loftlock_status status, const char *format, ...)
{
    const int cause = errno;
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(error_message, sizeof error_message, format, arguments);
    va_end(arguments);
    const size_t length = strlen(error_message);
    errno = cause;
    snprintf(error_message + length, sizeof error_message - length, ": %m");
    return status;
}

const char *loftlock_describe_status(loftlock_status status)
{
    static const char *const descriptions[] = {
        [LOFTLOCK_OK] = "success",
        [LOFTLOCK_WOULD_BLOCK] = "the request would block",
        [LOFTLOCK_TIMEOUT] = "the timeout has passed",
        [LOFTLOCK_CANCELED] = "the request was canceled",
        [LOFTLOCK_DEADLOCK] = "the request would deadlock",
        [LOFTLOCK_SUSPENDED] = "the node's lease has expired",
        [LOFTLOCK_LOST] = "the connection has ended, and its locks are lost",
        [LOFTLOCK_PATH_CHANGED] = "the locked path has changed",
        [LOFTLOCK_FORKED] = "the client belongs to the parent process: connect again after fork",
        [LOFTLOCK_MEMORY_LIMIT] = "a node has reached its memory limit",
        [LOFTLOCK_UNAVAILABLE] = "the daemon is unavailable",
        [LOFTLOCK_STORAGE] = "the storage has failed",
        [LOFTLOCK_INVALID] = "an argument is invalid",
        [LOFTLOCK_SYSTEM] = "a system resource is unavailable",
    };
    return (size_t)status < sizeof descriptions / sizeof *descriptions ? descriptions[status] : "unknown status";
}
