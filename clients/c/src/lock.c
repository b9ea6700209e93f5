#include <fcntl.h>
#include <inttypes.h>
#include <stdlib.h>
#include <string.h>

#include "client.h"

/* The wait for the answer to a try-lock. It covers the recovery of a dead master. */
#define TRY_TIMEOUT_MS 30000
#define OPTION_FLAGS (LOFTLOCK_NOTIFY | LOFTLOCK_TREE | LOFTLOCK_ENFORCE)

enum { MAX_LABEL_COUNT = 255 };

static const loftlock_options default_options = LOFTLOCK_OPTIONS_INIT;

static loftlock_status check_mode(loftlock_mode mode)
{
    return mode >= LOFTLOCK_NL && mode <= LOFTLOCK_EX
               ? LOFTLOCK_OK
               : report_error(LOFTLOCK_INVALID, "mode is %d: expected LOFTLOCK_NL, CR, CW, PR, PW or EX", (int)mode);
}

static loftlock_status check_options(const loftlock_options *options)
{
    if (options->size != sizeof *options)
        return report_error(LOFTLOCK_INVALID, "options->size is %" PRIu32 ": expected %zu from LOFTLOCK_OPTIONS_INIT", options->size,
                            sizeof *options);
    if ((options->flags & ~OPTION_FLAGS) != 0)
        return report_error(LOFTLOCK_INVALID, "options->flags has the unknown bits %#" PRIx32, options->flags & ~OPTION_FLAGS);
    if ((unsigned)options->kind > LOFTLOCK_KIND_OPEN)
        return report_error(LOFTLOCK_INVALID, "options->kind is %d: expected LOFTLOCK_KIND_WRITE, META or OPEN", (int)options->kind);
    if (options->owner > UINT32_MAX)
        return report_error(LOFTLOCK_INVALID, "options->owner is %" PRIu64 ": expected at most %" PRIu32, options->owner, UINT32_MAX);
    if (options->cancel_descriptor >= 0 && fcntl(options->cancel_descriptor, F_GETFD) < 0)
        return report_errno(LOFTLOCK_INVALID, "options->cancel_descriptor is %d", options->cancel_descriptor);
    return LOFTLOCK_OK;
}

/* Adds the timeout and the cancellation of options to request, and calls the helper. */
static loftlock_status call_with_options(loftlock_lock *lock, struct request *request, const loftlock_options *options, enum call_progress *progress)
{
    request->lock_id = lock->id;
    request->deadline = compute_deadline(options->timeout_ms == 0 ? TRY_TIMEOUT_MS : options->timeout_ms);
    request->flags |= (options->timeout_ms == 0 ? FLAG_TRY : 0) | (options->cancel_descriptor >= 0 ? FLAG_CANCELABLE : 0);
    const int64_t deadline = request->deadline == NO_DEADLINE ? NO_DEADLINE : request->deadline + HELPER_TIMEOUT;
    struct message reply = {0};
    const loftlock_status status = call_helper(lock->client, request, deadline, options->cancel_descriptor, &reply, progress);
    if (reply.value != 0) {
        lock->sequence = reply.number;
        lock->mode = (loftlock_mode)reply.value;
    }
    return status;
}

static loftlock_status encode_lock_request(const loftlock_member *members, size_t member_count, const loftlock_options *options,
                                           struct request **result)
{
    if (member_count < 1 || member_count > LOFTLOCK_MAX_SET_SIZE)
        return report_error(LOFTLOCK_INVALID, "member_count is %zu: expected 1 to %d", member_count, LOFTLOCK_MAX_SET_SIZE);
    const char *lockspace = options->lockspace == NULL ? "" : options->lockspace;
    size_t length = strlen(lockspace) + 1;
    uint16_t label_count = 0;
    for (; options->labels != NULL && options->labels[label_count] != NULL; label_count++) {
        if (label_count == MAX_LABEL_COUNT)
            return report_error(LOFTLOCK_INVALID, "options->labels has more than %d elements", MAX_LABEL_COUNT);
        length += strlen(options->labels[label_count]) + 1;
    }
    for (size_t index = 0; index < member_count && length <= MAX_REQUEST_LENGTH; index++) {
        if (members[index].name == NULL)
            return report_error(LOFTLOCK_INVALID, "the name at index %zu is NULL", index);
        if (check_mode(members[index].mode) != LOFTLOCK_OK)
            return LOFTLOCK_INVALID;
        length += 1 + strlen(members[index].name) + 1;
    }
    if (length > MAX_REQUEST_LENGTH)
        return report_error(LOFTLOCK_INVALID, "the names have more than %d bytes: expected at most 4096 each", MAX_REQUEST_LENGTH);
    struct request *request = *result = malloc(sizeof *request + length);
    if (request == NULL)
        return report_errno(LOFTLOCK_SYSTEM, "cannot allocate a request of %zu bytes", length);
    *request = (struct request){.payload_length = (uint32_t)length, .operation = OPERATION_LOCK, .flags = (uint16_t)options->flags,
                                .owner = (uint32_t)options->owner, .kind = (uint16_t)options->kind, .label_count = label_count};
    char *end = stpcpy((char *)(request + 1), lockspace) + 1;
    for (size_t index = 0; index < label_count; index++)
        end = stpcpy(end, options->labels[index]) + 1;
    for (size_t index = 0; index < member_count; index++) {
        *end = (char)members[index].mode;
        end = stpcpy(end + 1, members[index].name) + 1;
    }
    return LOFTLOCK_OK;
}

/* Has the helper release the lock, if it has that, without a channel or a reply. */
static bool send_release(const loftlock_lock *lock)
{
    return send_control(lock->client, (struct message){.type = CONTROL_RELEASE, .number = lock->id}, NULL, NO_DEADLINE);
}

static void free_lock(loftlock_lock *lock)
{
    pthread_mutex_lock(&lock->client->mutex);
    remove_lock(lock->client, lock);
    pthread_mutex_unlock(&lock->client->mutex);
    free(lock);
}

static loftlock_status request_lock(loftlock_client *client, struct request *request, const loftlock_options *options,
                                    loftlock_lock **result)
{
    loftlock_lock *lock = calloc(1, sizeof *lock);
    if (lock == NULL)
        return report_errno(LOFTLOCK_SYSTEM, "cannot allocate the lock");
    lock->client = client;
    lock->user_data = options->user_data;
    lock->is_path = (request->flags & FLAG_PATH) != 0;
    pthread_mutex_lock(&client->mutex);
    const bool is_added = add_lock(client, lock);
    pthread_mutex_unlock(&client->mutex);
    if (!is_added) {
        free(lock);
        return report_error(LOFTLOCK_SYSTEM, "cannot allocate the table of locks");
    }
    enum call_progress progress;
    loftlock_status status = call_with_options(lock, request, options, &progress);
    if (status == LOFTLOCK_OK) {
        pthread_mutex_lock(&client->mutex);
        status = require_open_client(client); /* Otherwise the connections may be closed already. */
        if (status == LOFTLOCK_OK)
            mark_granted(client, lock);
        pthread_mutex_unlock(&client->mutex);
    } else if (progress == CALL_UNANSWERED && status == LOFTLOCK_SYSTEM) { /* The host may have closed the channel with the reply in it. */
        send_release(lock);
    }
    if (status == LOFTLOCK_OK)
        *result = lock;
    else
        free_lock(lock);
    return status;
}

static loftlock_status lock_members(loftlock_client *client, const loftlock_member *members, size_t member_count, uint16_t flags,
                                    const loftlock_options *options, loftlock_lock **result)
{
    DISABLE_CANCELLATION();
    if (result != NULL)
        *result = NULL;
    if (client == NULL || result == NULL || (members == NULL && member_count > 0))
        return report_error(LOFTLOCK_INVALID, "%s is NULL", client == NULL ? "client" : result == NULL ? "lock" : "members");
    if (is_forked(client))
        return require_open_client(client);
    client->reference_count++; /* A granted lock keeps it. */
    options = options == NULL ? &default_options : options;
    struct request *request = NULL;
    loftlock_status status = require_open_client(client);
    if (status == LOFTLOCK_OK)
        status = check_options(options);
    if (status == LOFTLOCK_OK && (flags & FLAG_PATH) != 0)
        status = require_same_path_context(client);
    if (status == LOFTLOCK_OK)
        status = encode_lock_request(members, member_count, options, &request);
    if (request != NULL) {
        request->flags |= flags;
        status = request_lock(client, request, options, result);
        free(request);
    }
    if (status != LOFTLOCK_OK)
        release_reference(client);
    return status;
}

loftlock_status loftlock_lock_path(loftlock_client *client, const char *path, loftlock_mode mode, const loftlock_options *options,
                                   loftlock_lock **lock)
{
    return lock_members(client, &(loftlock_member){path, mode}, 1, FLAG_PATH, options, lock);
}

loftlock_status loftlock_lock_name(loftlock_client *client, const char *name, loftlock_mode mode, const loftlock_options *options,
                                   loftlock_lock **lock)
{
    return lock_members(client, &(loftlock_member){name, mode}, 1, 0, options, lock);
}

loftlock_status loftlock_lock_paths(loftlock_client *client, const loftlock_member *members, size_t member_count,
                                    const loftlock_options *options, loftlock_lock **lock)
{
    return lock_members(client, members, member_count, FLAG_PATH | FLAG_SET, options, lock);
}

loftlock_status loftlock_lock_names(loftlock_client *client, const loftlock_member *members, size_t member_count,
                                    const loftlock_options *options, loftlock_lock **lock)
{
    return lock_members(client, members, member_count, FLAG_SET, options, lock);
}

static loftlock_status require_held_lock(const loftlock_lock *lock)
{
    if (lock == NULL)
        return report_error(LOFTLOCK_INVALID, "lock is NULL");
    const loftlock_status status = require_open_client(lock->client);
    if (status == LOFTLOCK_OK && lock->is_uncertain)
        return report_error(LOFTLOCK_LOST, "the helper process did not answer a conversion of the lock, so its mode is unknown");
    return status;
}

loftlock_status loftlock_convert(loftlock_lock *lock, loftlock_mode mode, const loftlock_options *options)
{
    DISABLE_CANCELLATION();
    options = options == NULL ? &default_options : options;
    loftlock_status status = require_held_lock(lock);
    if (status == LOFTLOCK_OK)
        status = check_mode(mode);
    if (status == LOFTLOCK_OK)
        status = check_options(options);
    if (status != LOFTLOCK_OK)
        return status;
    if (atomic_exchange(&lock->is_converting, true))
        return report_error(LOFTLOCK_INVALID, "another conversion of the lock is in progress");
    enum call_progress progress;
    status = call_with_options(lock, &(struct request){.operation = OPERATION_CONVERT, .mode = (uint8_t)mode}, options, &progress);
    if (progress == CALL_UNANSWERED) {
        lock->is_uncertain = true;
        status = require_held_lock(lock);
    }
    lock->is_converting = false;
    return status;
}

loftlock_status loftlock_unlock_with_timeout(loftlock_lock *lock, int64_t timeout_ms)
{
    DISABLE_CANCELLATION();
    if (lock == NULL)
        return LOFTLOCK_OK;
    loftlock_client *client = lock->client;
    if (is_forked(client)) {
        free(lock);
        return require_open_client(client);
    }
    loftlock_status status = require_held_lock(lock);
    enum call_progress progress = CALL_UNSENT;
    if (status == LOFTLOCK_OK && timeout_ms != 0) {
        struct request request = {.operation = OPERATION_UNLOCK, .lock_id = lock->id, .deadline = NO_DEADLINE};
        status = call_helper(client, &request, compute_deadline(timeout_ms), -1, &(struct message){0}, &progress);
    }
    if (progress != CALL_ANSWERED && !client->is_lost && !send_release(lock) && status == LOFTLOCK_OK)
        status = report_errno(LOFTLOCK_LOST, "cannot reach the helper process");
    free_lock(lock);
    release_reference(client);
    return status;
}

loftlock_status loftlock_unlock(loftlock_lock *lock) { return loftlock_unlock_with_timeout(lock, LOFTLOCK_NO_TIMEOUT); }

loftlock_status loftlock_check(const loftlock_lock *lock)
{
    if (lock == NULL)
        return LOFTLOCK_INVALID;
    const loftlock_status status = loftlock_check_client(lock->client);
    return status != LOFTLOCK_FORKED && lock->is_uncertain ? LOFTLOCK_LOST : status;
}

loftlock_status loftlock_check_paths(loftlock_lock *lock)
{
    DISABLE_CANCELLATION();
    loftlock_status status = require_held_lock(lock);
    if (status == LOFTLOCK_OK && lock->is_path) {
        struct request request = {.operation = OPERATION_CHECK_PATHS, .lock_id = lock->id, .deadline = NO_DEADLINE};
        status = call_helper(lock->client, &request, NO_DEADLINE, -1, &(struct message){0}, &(enum call_progress){0});
    }
    if (status == LOFTLOCK_OK && (status = loftlock_check(lock)) != LOFTLOCK_OK)
        report_error(status, "%s", loftlock_describe_status(status));
    return status;
}

uint64_t loftlock_get_sequence(const loftlock_lock *lock) { return lock == NULL ? 0 : lock->sequence; }

loftlock_mode loftlock_get_mode(const loftlock_lock *lock) { return lock == NULL ? (loftlock_mode)0 : lock->mode; }
