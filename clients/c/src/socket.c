#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "client.h"

/* The wait after a connect that found the listen queue full. */
#define BACKLOG_RETRY_DELAY (5 * MILLISECOND)

/* Makes address name the absolute path. One that is too long is reached through directory. */
static bool format_address(struct sockaddr_un *address, const char *path, struct descriptor *directory)
{
    const size_t capacity = sizeof address->sun_path;
    if ((size_t)snprintf(address->sun_path, capacity, "%s", path) < capacity)
        return true;
    const char *leaf = strrchr(path, '/') + 1;
    char *directory_path = strndup(path, (size_t)(leaf - path));
    const bool is_open = directory_path != NULL && open_directory(directory, directory_path);
    free(directory_path);
    if (!is_open)
        return false;
    errno = ENAMETOOLONG;
    return (size_t)snprintf(address->sun_path, capacity, "/proc/self/fd/%d/%s", directory->number, leaf) < capacity;
}

static bool ensure_socket(struct descriptor *descriptor)
{
    if (is_descriptor_intact(descriptor))
        return true;
    close_descriptor(descriptor);
    return open_socket(descriptor);
}

static bool reserve_directory(loftlock_client *client)
{
    return strlen(client->socket_path) < sizeof(struct sockaddr_un){0}.sun_path || ensure_socket(&client->directory_reserve);
}

bool reserve_descriptors(loftlock_client *client)
{
    return ensure_socket(&client->connections[!client->session_index]) && reserve_directory(client);
}

/* After a failure, socket can be used for another attempt. */
bool connect_to_daemon(loftlock_client *client, const struct descriptor *socket, int64_t deadline)
{
    struct descriptor directory = {0};
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    close_descriptor(&client->directory_reserve);
    bool is_connected = format_address(&address, client->socket_path, &directory);
    while (is_connected && connect(socket->number, (struct sockaddr *)&address, sizeof address) != 0) {
        is_connected = errno == EAGAIN && read_clock() < deadline;
        if (is_connected)
            poll_until(NULL, 0, read_clock() + BACKLOG_RETRY_DELAY);
    }
    const int cause = errno;
    close_descriptor(&directory);
    reserve_directory(client);
    errno = cause;
    return is_connected;
}

bool send_control(loftlock_client *client, struct message message, const struct descriptor *attachment, int64_t deadline)
{
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof(int))];
    } rights = {.bytes = {0}};
    struct iovec vector = {&message, sizeof message};
    struct msghdr envelope = {.msg_iov = &vector, .msg_iovlen = 1};
    if (attachment != NULL) {
        rights.header.cmsg_len = CMSG_LEN(sizeof(int));
        rights.header.cmsg_level = SOL_SOCKET;
        rights.header.cmsg_type = SCM_RIGHTS;
        memcpy(CMSG_DATA(&rights.header), &attachment->number, sizeof(int));
        envelope.msg_control = &rights;
        envelope.msg_controllen = sizeof rights;
    }
    while (is_descriptor_intact(&client->control)) {
        if (sendmsg(client->control.number, &envelope, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0)
            return true;
        struct pollfd entry = {.fd = client->control.number, .events = POLLOUT};
        if (errno != EAGAIN || poll_until(&entry, 1, deadline) <= 0)
            return false;
    }
    errno = EBADF;
    return false;
}

ssize_t receive_message(const struct descriptor *socket, struct message_with_text *message)
{
    const ssize_t length = recv(socket->number, message, sizeof *message - 1, MSG_DONTWAIT);
    if (length >= (ssize_t)sizeof message->header)
        message->text[(size_t)length - sizeof message->header] = '\0';
    else if (length > 0)
        return 0;
    return length;
}
