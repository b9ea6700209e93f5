#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "client.h"

#define CONNECT_TIMEOUT_MS 10000
#define CONNECT_RETRY_DELAY (50 * MILLISECOND)
/* `loftlock run` sets it for its command. */
#define RUN_VARIABLE "LOFTLOCK_ENCLOSING_GRANTS"
#define DEFAULT_SOCKET_PATH "/run/loftlock/loftlock.sock"

bool is_forked(const loftlock_client *client) { return client->process_identity != get_process_identity(); }

loftlock_status loftlock_check_client(const loftlock_client *client)
{
    if (client == NULL)
        return LOFTLOCK_INVALID;
    if (is_forked(client))
        return LOFTLOCK_FORKED;
    const int64_t deadline = *client->lease_deadline;
    const bool has_lease = read_clock() < deadline;
    return client->is_lost ? LOFTLOCK_LOST : has_lease ? LOFTLOCK_OK : LOFTLOCK_SUSPENDED;
}

loftlock_status require_open_client(loftlock_client *client)
{
    if (is_forked(client))
        return report_error(LOFTLOCK_FORKED, "%s", loftlock_describe_status(LOFTLOCK_FORKED));
    return client->is_lost ? report_error(LOFTLOCK_LOST, "%s", client->loss_reason) : LOFTLOCK_OK;
}

static struct path_context read_path_context(void)
{
    struct stat root = {0}, mounts = {0}; /* After a failure, zero is compared. */
    stat("/", &root);
    stat("/proc/thread-self/ns/mnt", &mounts);
    return (struct path_context){geteuid(), getegid(), root.st_dev, root.st_ino, mounts.st_ino};
}

loftlock_status require_same_path_context(const loftlock_client *client)
{
    const struct path_context current = read_path_context(), *initial = &client->path_context;
    const char *change = NULL;
    if (current.user != initial->user || current.group != initial->group)
        change = "effective user or group";
    else if (current.root_device != initial->root_device || current.root_inode != initial->root_inode)
        change = "root directory";
    else if (current.mount_namespace != initial->mount_namespace)
        change = "mount namespace";
    return change == NULL ? LOFTLOCK_OK
                          : report_error(LOFTLOCK_INVALID, "the %s has changed since loftlock_connect: connect again to lock paths", change);
}

void mark_lost(loftlock_client *client, const char *reason)
{
    if (client->is_lost)
        return;
    snprintf(client->loss_reason, sizeof client->loss_reason, "%s", reason);
    client->is_lost = true;
    update_event_descriptor(client);
    pthread_cond_broadcast(&client->condition);
}

/* After the helper's death the host may be in the middle of a write. So its locks stay until it has unlocked them all. */
void close_unused_connections(loftlock_client *client)
{
    if (client->has_helper_exited && client->granted_count == 0) {
        close_descriptor(&client->connections[0]);
        close_descriptor(&client->connections[1]);
        close_descriptor(&client->directory_reserve);
    }
}

void wait_for_helper(loftlock_client *client, bool (*is_done)(const loftlock_client *))
{
    struct timespec deadline;
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += HELPER_TIMEOUT / SECOND;
    while (!is_done(client) && pthread_cond_timedwait(&client->condition, &client->mutex, &deadline) == 0)
        continue;
}

void release_reference(loftlock_client *client)
{
    if (--client->reference_count > 0)
        return;
    while (client->idle_channels != NULL) {
        struct channel *channel = client->idle_channels;
        client->idle_channels = channel->next;
        free_channel(channel);
    }
    struct descriptor *descriptors[] = {&client->control, &client->event_reader, &client->event_writer, &client->connections[0],
                                        &client->connections[1], &client->directory_reserve};
    for (size_t index = 0; index < sizeof descriptors / sizeof *descriptors; index++)
        close_descriptor(descriptors[index]);
    if (client->lease_deadline != NULL)
        munmap((void *)client->lease_deadline, sizeof *client->lease_deadline);
    pthread_cond_destroy(&client->condition);
    pthread_mutex_destroy(&client->mutex);
    free(client->slots);
    free(client->socket_path);
    free(client);
}

static loftlock_client *allocate_client(void)
{
    loftlock_client *client = calloc(1, sizeof *client);
    if (client == NULL)
        return NULL;
    client->process_identity = get_process_identity();
    client->path_context = read_path_context();
    client->reference_count = 1;
    pthread_mutex_init(&client->mutex, NULL);
    pthread_condattr_t attributes;
    pthread_condattr_init(&attributes);
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
    pthread_cond_init(&client->condition, &attributes);
    pthread_condattr_destroy(&attributes);
    return client;
}

/* Returns an allocated absolute path, since the working directory may change before a restart of the daemon. */
static char *resolve_socket_path(const char *path)
{
    if (path == NULL || *path == '\0')
        path = secure_getenv("LOFTLOCK_SOCKET");
    if (path == NULL || *path == '\0')
        path = DEFAULT_SOCKET_PATH;
    if (*path == '/')
        return strdup(path);
    char *directory = getcwd(NULL, 0), *result = NULL;
    if (directory != NULL && asprintf(&result, "%s/%s", directory, path) < 0)
        result = NULL;
    free(directory);
    return result;
}

/* The host connects, so that the daemon lists, awaits and evicts the host instead of the helper. */
static loftlock_status open_session(loftlock_client *client, const char *socket_path, int64_t deadline)
{
    client->socket_path = resolve_socket_path(socket_path);
    if (client->socket_path == NULL)
        return report_errno(LOFTLOCK_SYSTEM, "cannot resolve socket_path");
    if (open_socket(&client->connections[0]) && connect_to_daemon(client, &client->connections[0], deadline) &&
        reserve_descriptors(client))
        return LOFTLOCK_OK;
    const char *hint = errno == ENOENT   ? " (start it, or name its socket in LOFTLOCK_SOCKET)"
                       : errno == EACCES ? " (only the socket's owner and group may)"
                                         : "";
    const bool is_exhausted = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
    return report_errno(is_exhausted ? LOFTLOCK_SYSTEM : LOFTLOCK_UNAVAILABLE, "cannot connect to the daemon at socket \"%s\"%s",
                        client->socket_path, hint);
}

static bool map_lease(loftlock_client *client, struct descriptor *file)
{
    if (!open_memory_file(file) || ftruncate(file->number, sizeof *client->lease_deadline) != 0)
        return false;
    void *memory = mmap(NULL, sizeof *client->lease_deadline, PROT_READ, MAP_SHARED, file->number, 0);
    client->lease_deadline = memory == MAP_FAILED ? NULL : memory;
    return memory != MAP_FAILED;
}

static loftlock_status start_helper(loftlock_client *client)
{
    struct descriptor helper_control = {0}, lease_file = {0};
    loftlock_status status;
    if (open_socket_pair(&client->event_reader, &client->event_writer, SOCK_STREAM) &&
        open_socket_pair(&client->control, &helper_control, SOCK_SEQPACKET) && map_lease(client, &lease_file))
        status = spawn_helper(client, (const int[]){helper_control.number, lease_file.number, client->connections[0].number});
    else
        status = report_errno(LOFTLOCK_SYSTEM, "cannot create the descriptors of the helper");
    close_descriptor(&helper_control);
    close_descriptor(&lease_file);
    return status;
}

static loftlock_status report_failed_start(void)
{
    char limit_cause[96] = "";
    struct rlimit limit;
    if (getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
        snprintf(limit_cause, sizeof limit_cause, "the limit of address space, %llu MiB, may be too low, or ", (unsigned long long)limit.rlim_cur >> 20);
    return report_error(LOFTLOCK_SYSTEM, "`loftlock library-helper` has exited at its start: %sthe program may be older than this library", limit_cause);
}

static loftlock_status wait_until_ready(loftlock_client *client, int64_t deadline)
{
    const int64_t start_time = deadline - CONNECT_TIMEOUT_MS * MILLISECOND;
    struct pollfd entry = {.fd = client->control.number, .events = POLLIN};
    struct message_with_text message;
    if (poll_until(&entry, 1, deadline) <= 0)
        return report_error(LOFTLOCK_UNAVAILABLE, "the daemon at socket \"%s\" did not answer within %d ms", client->socket_path,
                            CONNECT_TIMEOUT_MS);
    if (receive_message(&client->control, &message) <= 0)
        return report_failed_start();
    if (message.header.type != CONTROL_READY)
        return report_error((loftlock_status)message.header.value, "%s", message.text);
    const int64_t helper_time = (int64_t)message.header.number;
    if (helper_time < start_time || helper_time > read_clock())
        return report_error(LOFTLOCK_SYSTEM, "the children of this process are in another time namespace, so the lease cannot be shared");
    return LOFTLOCK_OK;
}

static loftlock_status attempt_connection(const char *socket_path, int64_t deadline, loftlock_client **result)
{
    loftlock_client *client = allocate_client();
    if (client == NULL)
        return report_errno(LOFTLOCK_SYSTEM, "cannot allocate the client");
    loftlock_status status = open_session(client, socket_path, deadline);
    if (status == LOFTLOCK_OK)
        status = start_helper(client);
    if (status == LOFTLOCK_OK)
        status = wait_until_ready(client, deadline);
    if (status == LOFTLOCK_OK)
        status = start_monitor(client);
    if (status == LOFTLOCK_OK) {
        *result = client;
        return status;
    }
    if (client->child_pid != 0 && kill(client->child_pid, SIGKILL) == 0) {
        while (waitpid(client->child_pid, NULL, 0) < 0 && errno == EINTR)
            continue;
    }
    release_reference(client);
    return status;
}

loftlock_status loftlock_connect(const char *socket_path, loftlock_client **result)
{
    /* The identity of the first process, of this one and its ancestors by fork, that has connected. */
    static _Atomic uint64_t connected_identity;
    DISABLE_CANCELLATION();
    if (result == NULL)
        return report_error(LOFTLOCK_INVALID, "client is NULL");
    *result = NULL;
    /* A job whose locks outlast a restart of the daemon must not fail because one of its processes starts meanwhile. */
    const bool is_in_job = secure_getenv(RUN_VARIABLE) != NULL || (connected_identity != 0 && connected_identity != get_process_identity());
    const int64_t deadline = compute_deadline(CONNECT_TIMEOUT_MS);
    loftlock_status status;
    while ((status = attempt_connection(socket_path, deadline, result)) == LOFTLOCK_UNAVAILABLE && is_in_job &&
           read_clock() + CONNECT_RETRY_DELAY < deadline)
        poll_until(NULL, 0, read_clock() + CONNECT_RETRY_DELAY);
    if (status == LOFTLOCK_OK && connected_identity == 0)
        connected_identity = get_process_identity();
    return status;
}

static bool has_helper_exited(const loftlock_client *client) { return client->has_helper_exited; }

void loftlock_close(loftlock_client *client)
{
    DISABLE_CANCELLATION();
    /* A forked child has no descriptor of the client, and the other fields may be in the middle of a change. */
    if (client == NULL || is_forked(client))
        return;
    pthread_mutex_lock(&client->mutex);
    mark_lost(client, "the client is closed");
    pthread_mutex_unlock(&client->mutex);
    const bool is_sent = send_control(client, (struct message){.type = CONTROL_CLOSE}, NULL, read_clock() + HELPER_TIMEOUT);
    pthread_mutex_lock(&client->mutex);
    /* During a restart of the daemon, the monitor thread and the helper end the session later. */
    if (is_sent)
        wait_for_helper(client, has_helper_exited);
    const struct descriptor *connection = &client->connections[client->session_index];
    if (is_descriptor_intact(connection)) /* The helper is stopped or dead. */
        shutdown(connection->number, SHUT_WR);
    client->granted_count = 0;
    close_unused_connections(client);
    pthread_mutex_unlock(&client->mutex);
    release_reference(client);
}
