#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "system.h"

/* registry_mutex is held across fork, and from the creation of a descriptor until it is in the registry. */
static pthread_mutex_t registry_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct descriptor registry = {.previous = &registry, .next = &registry};
/* It changes only in a child that has one thread. */
static uint32_t fork_count;

static void lock_registry(void) { pthread_mutex_lock(&registry_mutex); }

static void unlock_registry(void) { pthread_mutex_unlock(&registry_mutex); }

bool is_descriptor_intact(const struct descriptor *descriptor)
{
    struct stat status;
    return descriptor->number != 0 && fstat(descriptor->number, &status) == 0 && status.st_dev == descriptor->device &&
           status.st_ino == descriptor->inode;
}

static void unregister_descriptor(struct descriptor *descriptor)
{
    if (descriptor->number == 0)
        return;
    const int cause = errno;
    if (is_descriptor_intact(descriptor))
        close(descriptor->number);
    descriptor->previous->next = descriptor->next;
    descriptor->next->previous = descriptor->previous;
    descriptor->number = 0;
    errno = cause;
}

static void close_descriptors_in_child(void)
{
    DISABLE_CANCELLATION();
    while (registry.next != &registry)
        unregister_descriptor(registry.next);
    fork_count++;
    unlock_registry();
}

__attribute__((constructor)) static void install_fork_handlers(void)
{
    pthread_atfork(lock_registry, unlock_registry, close_descriptors_in_child);
}

uint64_t get_process_identity(void) { return (uint64_t)fork_count << 32 | (uint32_t)getpid(); }

/* Takes over number, which is -1 after a failure. */
static bool register_descriptor(struct descriptor *result, int number)
{
    if (number >= 0 && number <= STDERR_FILENO) { /* The host has closed that stream, but may still print to it. */
        const int original = number;
        number = fcntl(original, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
        close(original);
    }
    struct stat status;
    if (number < 0 || fstat(number, &status) != 0)
        return false;
    *result = (struct descriptor){number, status.st_dev, status.st_ino, &registry, registry.next};
    registry.next->previous = result;
    registry.next = result;
    return true;
}

bool open_socket(struct descriptor *result)
{
    lock_registry();
    const bool is_open = register_descriptor(result, socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    unlock_registry();
    return is_open;
}

bool open_socket_pair(struct descriptor *first, struct descriptor *second, int type)
{
    int numbers[2];
    lock_registry();
    bool is_open = socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, numbers) == 0;
    if (is_open) {
        is_open = register_descriptor(first, numbers[0]);
        is_open &= register_descriptor(second, numbers[1]);
    }
    if (!is_open) {
        unregister_descriptor(first);
        unregister_descriptor(second);
    }
    unlock_registry();
    return is_open;
}

bool open_memory_file(struct descriptor *result)
{
    lock_registry();
    const bool is_open = register_descriptor(result, memfd_create("loftlock", MFD_CLOEXEC));
    unlock_registry();
    return is_open;
}

bool open_directory(struct descriptor *result, const char *path)
{
    lock_registry();
    const bool is_open = register_descriptor(result, open(path, O_PATH | O_DIRECTORY | O_CLOEXEC));
    unlock_registry();
    return is_open;
}

void close_descriptor(struct descriptor *descriptor)
{
    lock_registry();
    unregister_descriptor(descriptor);
    unlock_registry();
}
