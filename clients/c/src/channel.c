/* Each call in progress has its own channel, so its reply wakes the calling thread directly. */
#include <errno.h>
#include <stdlib.h>
#include <sys/socket.h>

#include "client.h"

/* It covers a round trip of the helper to a sleeping daemon. */
#define SPIN_TIMEOUT (MILLISECOND / 5)

void free_channel(struct channel *channel)
{
    close_descriptor(&channel->socket);
    free(channel);
}

/* Returns NULL and sets errno after a failure. */
static struct channel *create_channel(loftlock_client *client, uint32_t number, int64_t deadline)
{
    struct channel *channel = calloc(1, sizeof *channel);
    if (channel == NULL)
        return NULL;
    channel->number = number;
    struct descriptor helper_end = {0};
    const bool is_open = open_socket_pair(&channel->socket, &helper_end, SOCK_STREAM) &&
                         send_control(client, (struct message){.type = CONTROL_CHANNEL, .value = number}, &helper_end, deadline);
    close_descriptor(&helper_end);
    if (is_open)
        return channel;
    free_channel(channel);
    return NULL;
}

static struct channel *take_channel(loftlock_client *client, int64_t deadline)
{
    for (;;) {
        pthread_mutex_lock(&client->mutex);
        struct channel *channel = client->idle_channels;
        if (channel != NULL)
            client->idle_channels = channel->next;
        const uint32_t number = channel == NULL ? ++client->channel_count : 0;
        pthread_mutex_unlock(&client->mutex);
        if (channel == NULL)
            return create_channel(client, number, deadline);
        if (is_descriptor_intact(&channel->socket))
            return channel;
        free_channel(channel);
    }
}

static void return_channel(loftlock_client *client, struct channel *channel)
{
    pthread_mutex_lock(&client->mutex);
    channel->next = client->idle_channels;
    client->idle_channels = channel;
    pthread_mutex_unlock(&client->mutex);
}

struct call {
    loftlock_client *client;
    struct channel *channel;
    int64_t deadline;
    int cancel_descriptor;
    bool is_canceled;
};

/* Waits for events on the channel, and passes a cancellation on. It returns false and sets errno if the call must end. */
static bool wait_for_channel(struct call *call, short events)
{
    for (;;) {
        struct pollfd entries[] = {{.fd = call->channel->socket.number, .events = events},
                                   {.fd = call->is_canceled ? -1 : call->cancel_descriptor, .events = POLLIN}};
        const int ready_count = poll_until(entries, 2, call->deadline);
        if (ready_count == 0)
            errno = EAGAIN;
        if (ready_count <= 0)
            return false;
        if (entries[0].revents != 0) {
            errno = EBADF;
            return is_descriptor_intact(&call->channel->socket);
        }
        call->is_canceled = true;
        const int64_t deadline = read_clock() + HELPER_TIMEOUT;
        call->deadline = deadline < call->deadline ? deadline : call->deadline;
        const struct message cancellation = {CONTROL_CANCEL, call->channel->number, call->channel->request_count};
        send_control(call->client, cancellation, NULL, call->deadline);
    }
}

static bool send_request(struct call *call, struct request *request)
{
    call->channel->request_count++;
    request->flags |= call->channel->has_spin_timed_out ? FLAG_SPIN_TIMED_OUT : 0;
    const char *rest = (const char *)request, *end = rest + sizeof *request + request->payload_length;
    while (rest < end) {
        const ssize_t length = send(call->channel->socket.number, rest, (size_t)(end - rest), MSG_DONTWAIT | MSG_NOSIGNAL);
        if (length >= 0)
            rest += length;
        else if (errno != EAGAIN || !wait_for_channel(call, POLLOUT))
            return false;
    }
    return true;
}

/* The helper decides when a channel spins. */
static bool spin_for_reply(struct channel *channel, struct message_with_text *reply)
{
    channel->has_spin_timed_out = false;
    if (!channel->should_spin)
        return false;
    for (const int64_t deadline = read_clock() + SPIN_TIMEOUT; !channel->has_spin_timed_out;) {
        channel->has_spin_timed_out = read_clock() > deadline;
        if (receive_message(&channel->socket, reply) > 0)
            return true;
    }
    return false;
}

/* Sets *is_reusable unless the helper can no longer write to the channel. */
static bool receive_reply(struct call *call, struct message_with_text *reply, bool *is_reusable)
{
    *is_reusable = spin_for_reply(call->channel, reply);
    if (*is_reusable)
        return true;
    *is_reusable = wait_for_channel(call, POLLIN);
    const int cause = *is_reusable ? EPIPE : errno;
    if (cause == EBADF)
        return false;
    if (!*is_reusable) /* Either the reply has arrived by now, or its write will fail. */
        shutdown(call->channel->socket.number, SHUT_RD);
    const bool is_received = receive_message(&call->channel->socket, reply) > 0;
    errno = cause;
    return is_received;
}

static bool is_lost(const loftlock_client *client) { return client->is_lost; }

/* Reports errno of a call without a reply. */
static loftlock_status report_unanswered_call(const struct call *call)
{
    loftlock_client *client = call->client;
    const int cause = errno;
    if (cause == EPIPE || cause == ECONNRESET || cause == EBADF) { /* The monitor thread is about to learn the reason. */
        pthread_mutex_lock(&client->mutex);
        wait_for_helper(client, is_lost);
        pthread_mutex_unlock(&client->mutex);
    }
    if (client->is_lost)
        return require_open_client(client);
    if (cause == EAGAIN)
        return report_error(call->is_canceled ? LOFTLOCK_CANCELED : LOFTLOCK_TIMEOUT, "the helper process did not answer in time");
    errno = cause;
    return report_errno(LOFTLOCK_SYSTEM, "cannot reach the helper process");
}

loftlock_status call_helper(loftlock_client *client, struct request *request, int64_t deadline, int cancel_descriptor,
                            struct message *result, enum call_progress *progress)
{
    struct call call = {client, take_channel(client, deadline), deadline, cancel_descriptor, false};
    struct message_with_text reply;
    bool is_reusable = false;
    const bool is_sent = call.channel != NULL && send_request(&call, request);
    const bool is_answered = is_sent && receive_reply(&call, &reply, &is_reusable);
    *progress = is_answered ? CALL_ANSWERED : is_sent ? CALL_UNANSWERED : CALL_UNSENT;
    if (is_answered) {
        call.channel->should_spin = (reply.header.type & REPLY_SPIN) != 0;
        reply.header.type &= ~(uint32_t)REPLY_SPIN;
    }
    if (is_answered && is_reusable)
        return_channel(client, call.channel);
    else if (call.channel != NULL)
        free_channel(call.channel);
    if (!is_answered)
        return report_unanswered_call(&call);
    *result = reply.header;
    const loftlock_status status = (loftlock_status)reply.header.type;
    if (status == LOFTLOCK_LOST) { /* The helper's own message may still be on its way. */
        pthread_mutex_lock(&client->mutex);
        mark_lost(client, reply.text);
        pthread_mutex_unlock(&client->mutex);
    }
    return status == LOFTLOCK_OK ? status : report_error(status, "%s", reply.text);
}
