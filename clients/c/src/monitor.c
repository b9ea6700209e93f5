/* The monitor thread of a client handles the helper's messages, and the end of the lease. */
#include <errno.h>
#include <signal.h>
#include <sys/wait.h>

#include "client.h"

static void connect_for_helper(loftlock_client *client)
{
    pthread_mutex_lock(&client->mutex);
    struct descriptor *attempt = &client->connections[!client->session_index];
    pthread_mutex_unlock(&client->mutex);
    /* Only this thread uses attempt until the helper has exited. */
    if (client->is_attempt_connected)
        close_descriptor(attempt);
    const bool is_connected = reserve_descriptors(client) && connect_to_daemon(client, attempt, 0);
    client->is_attempt_connected = is_connected;
    const struct message answer = {.type = CONTROL_CONNECTION, .value = is_connected ? 0 : (uint32_t)errno};
    if (!send_control(client, answer, is_connected ? attempt : NULL, NO_DEADLINE))
        send_control(client, (struct message){.type = CONTROL_CONNECTION, .value = (uint32_t)errno}, NULL, NO_DEADLINE);
}

static void handle_message(loftlock_client *client, const struct message_with_text *message)
{
    const struct message *header = &message->header;
    if (header->type == CONTROL_CONNECT) {
        connect_for_helper(client);
        return;
    }
    if (header->type == CONTROL_RENEWED) {
        reserve_descriptors(client); /* Another thread may have taken the number of the previous connection. */
        send_control(client, (struct message){.type = CONTROL_ALIVE}, NULL, NO_DEADLINE);
        return;
    }
    pthread_mutex_lock(&client->mutex);
    if (header->type == CONTROL_BLOCKING) {
        record_blocking(client, header->number, header->value);
    } else if (header->type == CONTROL_RESUMED) {
        close_descriptor(&client->connections[client->session_index]);
        client->session_index = !client->session_index;
        client->is_attempt_connected = false;
        reserve_descriptors(client);
    } else if (header->type == CONTROL_LOST) { /* The daemon may be waiting for the end of the connection. */
        mark_lost(client, message->text);
        client->granted_count = 0;
    }
    pthread_mutex_unlock(&client->mutex);
}

/* Records whether the lease has expired, and returns when to do that again. */
static int64_t update_suspension(loftlock_client *client)
{
    const int64_t deadline = *client->lease_deadline;
    const bool is_suspended = deadline <= read_clock();
    pthread_mutex_lock(&client->mutex);
    if (deadline != 0 || !client->has_had_lease) /* Otherwise CONTROL_LOST follows. */
        client->is_suspended = is_suspended;
    client->has_had_lease |= deadline != 0;
    update_event_descriptor(client);
    pthread_mutex_unlock(&client->mutex);
    return is_suspended ? NO_DEADLINE : deadline;
}

/* Returns false if the host has closed the control socket, and true once the helper has. */
static bool serve_helper(loftlock_client *client)
{
    for (struct message_with_text message;;) {
        struct pollfd entry = {.fd = client->control.number, .events = POLLIN};
        poll_until(&entry, 1, update_suspension(client));
        if (!is_descriptor_intact(&client->control))
            return false;
        const ssize_t length = receive_message(&client->control, &message);
        if (length > 0)
            handle_message(client, &message);
        else if (length == 0 || (errno != EAGAIN && errno != ECONNRESET)) /* Messages can follow ECONNRESET. */
            return true;
    }
}

static void *run_monitor(void *argument)
{
    loftlock_client *client = argument;
    pthread_setname_np(pthread_self(), "loftlock");
    const bool is_end_of_file = serve_helper(client);
    if (is_end_of_file && client->child_pid != 0)
        waitpid(client->child_pid, NULL, 0);
    pthread_mutex_lock(&client->mutex);
    mark_lost(client, is_end_of_file ? "the helper process has exited" : "the program has closed a descriptor of the client");
    client->has_helper_exited = true;
    close_unused_connections(client);
    pthread_cond_broadcast(&client->condition);
    pthread_mutex_unlock(&client->mutex);
    release_reference(client);
    return NULL;
}

loftlock_status start_monitor(loftlock_client *client)
{
    sigset_t all_signals, previous_signals;
    sigfillset(&all_signals); /* The thread must take none of the host's signals. */
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    pthread_t thread;
    client->reference_count++;
    const int error = pthread_create(&thread, NULL, run_monitor, client);
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    if (error == 0) {
        pthread_detach(thread);
        return LOFTLOCK_OK;
    }
    client->reference_count--;
    errno = error;
    return report_errno(LOFTLOCK_SYSTEM, "cannot start the client's thread");
}
