/* Usage: benchmark OPERATION ITERATION_COUNT NAME...
 * Prints the nanoseconds that the iterations of an operation take, without the program's start. */
#include <string.h>
#include <time.h>

#include "check.h"

static loftlock_member members[LOFTLOCK_MAX_SET_SIZE];

static void run_operation(const char *operation, loftlock_client *client, size_t member_count, loftlock_lock *held)
{
    loftlock_lock *lock = NULL;
    if (strcmp(operation, "check") == 0) {
        CHECK_OK(loftlock_check(held));
        return;
    }
    if (strcmp(operation, "connect") == 0) {
        CHECK_OK(loftlock_connect(NULL, &client));
        loftlock_close(client);
    } else if (strcmp(operation, "name") == 0) {
        CHECK_OK(loftlock_lock_name(client, members[0].name, LOFTLOCK_EX, NULL, &lock));
    } else if (strcmp(operation, "path") == 0) {
        CHECK_OK(loftlock_lock_path(client, members[0].name, LOFTLOCK_EX, NULL, &lock));
    } else {
        CHECK_OK((strcmp(operation, "names") == 0 ? loftlock_lock_names : loftlock_lock_paths)(client, members, member_count, NULL, &lock));
    }
    CHECK_OK(loftlock_unlock(lock));
}

static long long read_clock(void)
{
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

int main(int argument_count, char **arguments)
{
    CHECK(argument_count > 3);
    const size_t member_count = (size_t)argument_count - 3;
    for (size_t index = 0; index < member_count; index++)
        members[index] = (loftlock_member){arguments[3 + index], LOFTLOCK_EX};
    loftlock_client *client;
    loftlock_lock *held;
    CHECK_OK(loftlock_connect(NULL, &client));
    CHECK_OK(loftlock_lock_name(client, members[0].name, LOFTLOCK_NL, NULL, &held));
    run_operation(arguments[1], client, member_count, held);
    const long long start_time = read_clock();
    for (long count = atol(arguments[2]); count > 0; count--)
        run_operation(arguments[1], client, member_count, held);
    printf("%lld\n", read_clock() - start_time);
    CHECK_OK(loftlock_unlock(held));
    loftlock_close(client);
    return EXIT_SUCCESS;
}
