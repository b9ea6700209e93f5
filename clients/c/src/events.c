/* The table of a client's locks, and their events. Repeated events are merged, so unread ones take no memory. */
#include <stdlib.h>
#include <strings.h>
#include <sys/socket.h>

#include "client.h"

enum { INITIAL_SLOT_COUNT = 16 };

static bool grow_slots(loftlock_client *client)
{
    const uint32_t count = client->slot_count == 0 ? INITIAL_SLOT_COUNT : 2 * client->slot_count;
    struct lock_slot *slots = count == 0 ? NULL : reallocarray(client->slots, count, sizeof *slots);
    if (slots == NULL)
        return false;
    for (uint32_t index = client->slot_count; index < count; index++)
        slots[index] = (struct lock_slot){.next_free_index = index + 1};
    client->slots = slots;
    client->slot_count = count;
    return true;
}

bool add_lock(loftlock_client *client, loftlock_lock *lock)
{
    const uint32_t index = client->first_free_index;
    if (index == client->slot_count && !grow_slots(client))
        return false;
    struct lock_slot *slot = &client->slots[index];
    client->first_free_index = slot->next_free_index;
    slot->lock = lock;
    lock->id = (uint64_t)++slot->generation << 32 | index;
    return true;
}

static void enqueue_lock(loftlock_client *client, loftlock_lock *lock)
{
    lock->previous_blocking = client->last_blocking;
    lock->next_blocking = NULL;
    *(client->last_blocking == NULL ? &client->first_blocking : &client->last_blocking->next_blocking) = lock;
    client->last_blocking = lock;
    update_event_descriptor(client);
}

static void dequeue_lock(loftlock_client *client, loftlock_lock *lock)
{
    *(lock->previous_blocking == NULL ? &client->first_blocking : &lock->previous_blocking->next_blocking) = lock->next_blocking;
    *(lock->next_blocking == NULL ? &client->last_blocking : &lock->next_blocking->previous_blocking) = lock->previous_blocking;
    update_event_descriptor(client);
}

void mark_granted(loftlock_client *client, loftlock_lock *lock)
{
    lock->is_granted = true;
    client->granted_count++;
    if (lock->blocked_modes != 0) /* The notification has overtaken the reply. */
        enqueue_lock(client, lock);
}

void remove_lock(loftlock_client *client, loftlock_lock *lock)
{
    const uint32_t index = (uint32_t)lock->id;
    client->slots[index].lock = NULL;
    client->slots[index].next_free_index = client->first_free_index;
    client->first_free_index = index;
    if (!lock->is_granted)
        return;
    if (lock->blocked_modes != 0)
        dequeue_lock(client, lock);
    if (client->granted_count > 0)
        client->granted_count--;
    close_unused_connections(client);
}

void record_blocking(loftlock_client *client, uint64_t lock_id, uint32_t mode)
{
    const uint32_t index = (uint32_t)lock_id;
    loftlock_lock *lock = index < client->slot_count ? client->slots[index].lock : NULL;
    if (lock == NULL || lock->id != lock_id || mode < LOFTLOCK_NL || mode > LOFTLOCK_EX)
        return;
    if (lock->is_granted && lock->blocked_modes == 0)
        enqueue_lock(client, lock);
    lock->blocked_modes |= 1u << mode;
}

static loftlock_event_type get_next_event_type(const loftlock_client *client)
{
    if (client->is_lost)
        return client->is_loss_reported ? LOFTLOCK_EVENT_NONE : LOFTLOCK_EVENT_LOST;
    if (client->is_suspended != client->is_suspension_reported)
        return client->is_suspended ? LOFTLOCK_EVENT_SUSPENDED : LOFTLOCK_EVENT_RESUMED;
    return client->first_blocking == NULL ? LOFTLOCK_EVENT_NONE : LOFTLOCK_EVENT_BLOCKING;
}

/* An eventfd could not be told from another one that has its number, so the descriptor is a socket with one byte or none. */
void update_event_descriptor(loftlock_client *client)
{
    const bool is_pending = get_next_event_type(client) != LOFTLOCK_EVENT_NONE;
    const struct descriptor *end = is_pending ? &client->event_writer : &client->event_reader;
    if (is_pending == client->is_event_signaled || !is_descriptor_intact(end))
        return;
    char byte = 0;
    if (is_pending) {
        client->is_event_signaled = send(end->number, &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL) == 1;
    } else {
        recv(end->number, &byte, 1, MSG_DONTWAIT);
        client->is_event_signaled = false;
    }
}

int loftlock_get_event_descriptor(const loftlock_client *client)
{
    return client == NULL || is_forked(client) ? -1 : client->event_reader.number;
}

loftlock_event loftlock_read_event(loftlock_client *client)
{
    DISABLE_CANCELLATION();
    loftlock_event event = {.type = LOFTLOCK_EVENT_NONE};
    if (client == NULL || is_forked(client))
        return event;
    pthread_mutex_lock(&client->mutex);
    event.type = get_next_event_type(client);
    if (event.type == LOFTLOCK_EVENT_BLOCKING) {
        event.lock = client->first_blocking;
        event.user_data = event.lock->user_data;
        event.mode = (loftlock_mode)(ffs((int)event.lock->blocked_modes) - 1);
        event.lock->blocked_modes &= ~(1u << event.mode);
        if (event.lock->blocked_modes == 0)
            dequeue_lock(client, event.lock);
    } else if (event.type == LOFTLOCK_EVENT_LOST) {
        client->is_loss_reported = true;
        report_error(LOFTLOCK_LOST, "%s", client->loss_reason);
    } else {
        client->is_suspension_reported = client->is_suspended;
    }
    update_event_descriptor(client);
    pthread_mutex_unlock(&client->mutex);
    return event;
}
