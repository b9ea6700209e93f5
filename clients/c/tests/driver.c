/* Makes the call that each line of the standard input names, and prints its outcome as "STATUS NUMBER MESSAGE".
 * The words of a line are a command, the index of a lock, KEY=VALUE options, and arguments. */
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "check.h"

enum { MAX_WORD_COUNT = LOFTLOCK_MAX_SET_SIZE + 16, LOCK_COUNT = 16, THREAD_COUNT = 128 };

static loftlock_client *client;
static loftlock_lock *locks[LOCK_COUNT];
static char *words[MAX_WORD_COUNT];
static loftlock_member members[MAX_WORD_COUNT];

static loftlock_mode parse_mode(const char *text)
{
    static const char names[] = "NL CR CW PR PW EX";
    return (loftlock_mode)(LOFTLOCK_NL + (strstr(names, text) - names) / 3);
}

/* Returns the first word that is no option. */
static char **parse_options(char **word, loftlock_options *options)
{
    static const char *labels[2];
    for (char *value; *word != NULL && (value = strchr(*word, '=')) != NULL; word++) {
        *value++ = '\0';
        if (strcmp(*word, "timeout") == 0) {
            options->timeout_ms = atoi(value);
        } else if (strcmp(*word, "flags") == 0) {
            options->flags = (uint32_t)atoi(value);
        } else if (strcmp(*word, "kind") == 0) {
            options->kind = (loftlock_kind)atoi(value);
        } else if (strcmp(*word, "owner") == 0) {
            options->owner = (uint64_t)atoi(value);
        } else if (strcmp(*word, "lockspace") == 0) {
            options->lockspace = value;
        } else {
            CHECK(strcmp(*word, "label") == 0);
            labels[0] = value;
            options->labels = labels;
        }
    }
    return word;
}

/* Returns the type of the next event. *number has the index of its lock and then the mode, as two decimal digits. */
static int wait_for_event(int timeout_ms, uint64_t *number)
{
    struct pollfd entry = {.fd = loftlock_get_event_descriptor(client), .events = POLLIN};
    const int ready_count = poll(&entry, 1, timeout_ms);
    const loftlock_event event = ready_count == 1 ? loftlock_read_event(client) : (loftlock_event){0};
    loftlock_lock **slot = event.user_data;
    CHECK(slot == NULL || *slot == event.lock);
    *number = slot == NULL ? 0 : (uint64_t)(slot - locks) * 10 + event.mode;
    return (int)event.type;
}

/* The child keeps its inherited descriptors until the standard input ends. */
static void fork_idle_child(int runs_handlers)
{
    if ((runs_handlers ? fork() : syscall(SYS_clone, (long)SIGCHLD, 0L, 0L, 0L, 0L)) != 0)
        return;
    poll(&(struct pollfd){.fd = STDIN_FILENO}, 1, -1);
    syscall(SYS_exit_group, 0L);
}

static void *lock_and_unlock(void *name)
{
    loftlock_lock *lock;
    CHECK_OK(loftlock_lock_name(client, name, LOFTLOCK_PR, NULL, &lock));
    CHECK_OK(loftlock_unlock(lock));
    return NULL;
}

/* Returns once each of THREAD_COUNT threads has had name in PR. */
static void lock_in_threads(char *name)
{
    pthread_t threads[THREAD_COUNT];
    for (int index = 0; index < THREAD_COUNT; index++)
        CHECK(pthread_create(&threads[index], NULL, lock_and_unlock, name) == 0);
    for (int index = 0; index < THREAD_COUNT; index++)
        CHECK(pthread_join(threads[index], NULL) == 0);
}

static int execute_lock(const char *command, char **arguments, const loftlock_options *options, loftlock_lock **lock)
{
    size_t count = 0;
    for (; arguments[count + 1] != NULL; count++)
        members[count] = (loftlock_member){arguments[count + 1], parse_mode(arguments[0])};
    if (strcmp(command, "path") == 0)
        return loftlock_lock_path(client, members[0].name, members[0].mode, options, lock);
    if (strcmp(command, "name") == 0)
        return loftlock_lock_name(client, members[0].name, members[0].mode, options, lock);
    if (strcmp(command, "paths") == 0)
        return loftlock_lock_paths(client, members, count, options, lock);
    CHECK(strcmp(command, "names") == 0);
    return loftlock_lock_names(client, members, count, options, lock);
}

static int execute_line(uint64_t *number)
{
    const char *command = words[0];
    loftlock_lock **lock = &locks[atoi(words[1])];
    loftlock_options options = LOFTLOCK_OPTIONS_INIT;
    options.user_data = lock;
    char **arguments = parse_options(words + 2, &options);
    int status = 0;
    if (strcmp(command, "connect") == 0) {
        status = loftlock_connect(arguments[0], &client);
    } else if (strcmp(command, "close") == 0) {
        loftlock_close(client);
        client = NULL;
    } else if (strcmp(command, "convert") == 0) {
        status = loftlock_convert(*lock, parse_mode(arguments[0]), &options);
    } else if (strcmp(command, "unlock") == 0) {
        status = loftlock_unlock_with_timeout(*lock, options.timeout_ms);
        *lock = NULL;
    } else if (strcmp(command, "check") == 0) {
        status = loftlock_check(*lock);
    } else if (strcmp(command, "check-paths") == 0) {
        status = loftlock_check_paths(*lock);
    } else if (strcmp(command, "mode") == 0) {
        status = loftlock_get_mode(*lock);
    } else if (strcmp(command, "event") == 0) {
        return wait_for_event((int)options.timeout_ms, number);
    } else if (strcmp(command, "chdir") == 0) {
        CHECK(chdir(arguments[0]) == 0);
    } else if (strcmp(command, "threads") == 0) {
        lock_in_threads(arguments[0]);
    } else if (strcmp(command, "exec") == 0) {
        CHECK(execlp("cat", "cat", NULL) == 0);
    } else if (strcmp(command, "open") == 0) {
        *number = (uint64_t)open(arguments[0], O_RDWR | O_CREAT, 0644);
        return (int64_t)*number < 0;
    } else if (strcmp(command, "fork") == 0 || strcmp(command, "clone") == 0) {
        fork_idle_child(strcmp(command, "fork") == 0);
    } else {
        status = execute_lock(command, arguments, &options, lock);
    }
    *number = loftlock_get_sequence(*lock);
    return status;
}

int main(void)
{
    char *line = NULL;
    for (size_t capacity = 0; getline(&line, &capacity, stdin) > 0;) {
        size_t count = 0;
        for (char *word = strtok(line, " \n"); (words[count++] = word) != NULL; word = strtok(NULL, " \n"))
            CHECK(count < MAX_WORD_COUNT);
        uint64_t number;
        const int status = execute_line(&number);
        printf("%d %llu %s\n", status, (unsigned long long)number, loftlock_get_error_message());
        fflush(stdout);
    }
    free(line);
    loftlock_close(client);
    for (size_t index = 0; index < LOCK_COUNT; index++)
        loftlock_unlock(locks[index]);
    return EXIT_SUCCESS;
}
