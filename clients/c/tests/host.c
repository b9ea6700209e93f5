/* Runs the scenario that its argument names. Each is a host that could disturb the library, or be disturbed by it. */
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

enum { THREAD_COUNT = 12, ITERATION_COUNT = 40, DESCRIPTOR_COUNT = 64 };

static loftlock_client *client;
/* Each scenario has its own lockspace. */
static loftlock_options options = LOFTLOCK_OPTIONS_INIT, try_options;

static loftlock_lock *hold_name(const char *name)
{
    loftlock_lock *lock;
    CHECK_OK(loftlock_lock_name(client, name, LOFTLOCK_EX, &options, &lock));
    return lock;
}

static bool is_held(loftlock_client *observer, const char *name)
{
    loftlock_lock *lock;
    const loftlock_status status = loftlock_lock_name(observer, name, LOFTLOCK_EX, &try_options, &lock);
    CHECK(status == LOFTLOCK_OK || status == LOFTLOCK_WOULD_BLOCK);
    CHECK_OK(loftlock_unlock(lock));
    return status == LOFTLOCK_WOULD_BLOCK;
}

static loftlock_event wait_for_event(void)
{
    struct pollfd entry = {.fd = loftlock_get_event_descriptor(client), .events = POLLIN};
    while (poll(&entry, 1, -1) != 1)
        continue;
    return loftlock_read_event(client);
}

static int count_descriptors(void)
{
    int count = 0;
    for (int number = 0; number < 16 * DESCRIPTOR_COUNT; number++)
        count += fcntl(number, F_GETFD) >= 0;
    return count;
}

static void wait_for_child(pid_t pid)
{
    int status;
    CHECK(waitpid(pid, &status, 0) == pid && status == 0);
}

static atomic_int holder_count;
static _Atomic uint64_t last_sequence;

/* Takes one file by a path, in a set, or by a conversion. */
static void *contend_for_file(void *argument)
{
    const loftlock_member members[] = {{"other", LOFTLOCK_PR}, {"./file", LOFTLOCK_EX}};
    loftlock_options notified = options;
    notified.flags = LOFTLOCK_NOTIFY;
    for (size_t index = (size_t)argument; index < (size_t)argument + ITERATION_COUNT; index++) {
        loftlock_lock *lock;
        if (index % 3 == 0) {
            CHECK_OK(loftlock_lock_paths(client, members, 2, &notified, &lock));
        } else if (index % 3 == 1) {
            CHECK_OK(loftlock_lock_path(client, "file", LOFTLOCK_EX, &notified, &lock));
        } else {
            CHECK_OK(loftlock_lock_path(client, "file", LOFTLOCK_NL, &notified, &lock));
            CHECK_OK(loftlock_convert(lock, LOFTLOCK_EX, NULL));
        }
        CHECK(++holder_count == 1);
        CHECK(atomic_exchange(&last_sequence, loftlock_get_sequence(lock)) < loftlock_get_sequence(lock));
        loftlock_read_event(client);
        holder_count--;
        CHECK_OK(loftlock_unlock_with_timeout(lock, index % 4 == 0 ? 0 : LOFTLOCK_NO_TIMEOUT));
    }
    return NULL;
}

static void run_threads(size_t thread_count, void *(*function)(void *))
{
    pthread_t threads[THREAD_COUNT];
    for (size_t index = 0; index < thread_count; index++)
        CHECK(pthread_create(&threads[index], NULL, function, (void *)index) == 0);
    for (size_t index = 0; index < thread_count; index++)
        pthread_join(threads[index], NULL);
}

static void test_threads(void) { run_threads(THREAD_COUNT, contend_for_file); }

/* The calls follow each other closely enough for the channel to spin, also when a request has to wait. */
static void *repeat_calls(void *argument)
{
    const char *own_name = argument == NULL ? "first" : "second";
    uint64_t sequence = 0;
    for (int index = 0; index < ITERATION_COUNT * ITERATION_COUNT; index++) {
        loftlock_lock *lock = hold_name(own_name);
        CHECK(loftlock_get_sequence(lock) > sequence && loftlock_get_mode(lock) == LOFTLOCK_EX);
        sequence = loftlock_get_sequence(lock);
        CHECK_OK(loftlock_unlock(lock));
        if (index % ITERATION_COUNT == 0) {
            lock = hold_name("shared");
            CHECK(++holder_count == 1 && is_held(client, "shared"));
            usleep(1000);
            holder_count--;
            CHECK_OK(loftlock_unlock(lock));
        }
    }
    return NULL;
}

static void test_hot_channels(void) { run_threads(2, repeat_calls); }

static atomic_bool is_stopping;

static void *create_descriptors(void *unused)
{
    while (!is_stopping) {
        loftlock_client *other;
        CHECK_OK(loftlock_connect(NULL, &other));
        CHECK(is_held(other, "held"));
        loftlock_close(other);
    }
    return unused;
}

static int initial_descriptor_count;

static void test_fork(void)
{
    loftlock_lock *lock = hold_name("held"), *other;
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, create_descriptors, NULL) == 0);
    for (int index = 0; index < ITERATION_COUNT; index++) {
        const pid_t pid = fork();
        if (pid == 0) {
            CHECK(count_descriptors() == initial_descriptor_count);
            CHECK(loftlock_check(lock) == LOFTLOCK_FORKED && loftlock_convert(lock, LOFTLOCK_NL, NULL) == LOFTLOCK_FORKED);
            CHECK(loftlock_lock_name(client, "free", LOFTLOCK_EX, NULL, &other) == LOFTLOCK_FORKED);
            CHECK(loftlock_get_event_descriptor(client) == -1);
            loftlock_close(client);
            _exit(EXIT_SUCCESS);
        }
        wait_for_child(pid);
    }
    is_stopping = true;
    pthread_join(thread, NULL);
    CHECK(is_held(client, "held"));
    CHECK_OK(loftlock_unlock(lock));
}

static void test_connect_after_fork(void)
{
    loftlock_lock *lock = hold_name("held");
    const pid_t pid = fork();
    if (pid == 0) {
        CHECK(loftlock_unlock(lock) == LOFTLOCK_FORKED);
        loftlock_close(client);
        CHECK_OK(loftlock_connect(NULL, &client));
        CHECK(is_held(client, "held"));
        hold_name("child");
        _exit(EXIT_SUCCESS);
    }
    wait_for_child(pid);
    CHECK_OK(loftlock_unlock(hold_name("child")));
    CHECK(is_held(client, "held"));
    CHECK_OK(loftlock_unlock(lock));
}

static atomic_int signal_counts[NSIG];

static void count_signal(int number) { signal_counts[number]++; }

static void test_signals(void)
{
    sigset_t mask;
    struct sigaction before[NSIG] = {0}, after = {.sa_handler = count_signal};
    CHECK(sigemptyset(&mask) == 0 && pthread_sigmask(SIG_SETMASK, &mask, NULL) == 0);
    CHECK(sigaction(SIGCHLD, &after, NULL) == 0 && sigaction(SIGALRM, &after, NULL) == 0);
    for (int number = 1; number < SIGSYS; number++)
        sigaction(number, NULL, &before[number]);
    loftlock_client *other;
    CHECK_OK(loftlock_connect(NULL, &other));
    CHECK(waitpid(-1, NULL, WNOHANG | (int)__WALL) == -1 && errno == ECHILD);

    loftlock_lock *lock = hold_name("held"), *second;
    const struct itimerval timer = {{0, 2000}, {0, 2000}};
    CHECK(setitimer(ITIMER_REAL, &timer, NULL) == 0);
    options.timeout_ms = 100;
    CHECK(loftlock_lock_name(other, "held", LOFTLOCK_EX, &options, &second) == LOFTLOCK_TIMEOUT);
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL) == 0);
    loftlock_close(other);
    CHECK_OK(loftlock_unlock(lock));

    CHECK(signal_counts[SIGALRM] > 0 && signal_counts[SIGCHLD] == 0 && pthread_sigmask(SIG_BLOCK, NULL, &mask) == 0);
    for (int number = 1; number < SIGSYS; number++)
        CHECK(sigaction(number, NULL, &after) == 0 && after.sa_handler == before[number].sa_handler && !sigismember(&mask, number));
}

static void test_subreaper(void)
{
    CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
    loftlock_client *other;
    CHECK_OK(loftlock_connect(NULL, &other));
    CHECK(waitpid(-1, NULL, WNOHANG) == 0);
    loftlock_close(other);
    for (siginfo_t state; waitid(P_ALL, 0, &state, WEXITED | WNOHANG | WNOWAIT) == 0;)
        usleep(1000);
}

static void test_inherited_descriptors(void)
{
    int ends[2];
    CHECK(pipe(ends) == 0 && close(STDIN_FILENO) == 0 && close(STDOUT_FILENO) == 0);
    loftlock_client *other;
    CHECK_OK(loftlock_connect(NULL, &other));
    CHECK(!is_held(other, "free") && fcntl(STDIN_FILENO, F_GETFD) < 0 && fcntl(STDOUT_FILENO, F_GETFD) < 0);
    char byte;
    CHECK(close(ends[1]) == 0 && read(ends[0], &byte, 1) == 0);
    loftlock_close(other);
}

static void test_closed_descriptors(void)
{
    loftlock_lock *lock = hold_name("held"), *other;
    int ends[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0 && write(ends[1], "x", 1) == 1);
    const int peer = fcntl(ends[1], F_DUPFD, DESCRIPTOR_COUNT);
    for (int number = STDERR_FILENO + 1; number < DESCRIPTOR_COUNT; number++)
        CHECK(dup2(ends[0], number) == number);
    CHECK(loftlock_lock_name(client, "free", LOFTLOCK_EX, &options, &other) != LOFTLOCK_OK);
    loftlock_client *observer;
    CHECK_OK(loftlock_connect(NULL, &observer));
    CHECK_OK(loftlock_lock_name(observer, "held", LOFTLOCK_EX, &options, &other));
    CHECK(loftlock_check(lock) != LOFTLOCK_OK);
    CHECK(loftlock_unlock(lock) == LOFTLOCK_LOST);
    CHECK_OK(loftlock_unlock(other));
    loftlock_close(observer);
    loftlock_close(client);
    client = NULL;

    char bytes[2];
    CHECK(read(peer, bytes, 2) < 0 && errno == EAGAIN && read(ends[0], bytes, 2) == 1);
    for (int number = STDERR_FILENO + 1; number < DESCRIPTOR_COUNT; number++)
        CHECK(fcntl(number, F_GETFD) >= 0);
}

static void test_descriptor_limit(void)
{
    loftlock_lock *lock = hold_name("held");
    const int count = count_descriptors();
    struct rlimit initial;
    CHECK(getrlimit(RLIMIT_NOFILE, &initial) == 0);
    for (int extra_count = 0; extra_count < 5; extra_count++) {
        loftlock_client *other;
        CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){(rlim_t)(count + extra_count), initial.rlim_max}) == 0);
        CHECK(loftlock_connect(NULL, &other) == LOFTLOCK_SYSTEM && other == NULL);
        CHECK(setrlimit(RLIMIT_NOFILE, &initial) == 0 && count_descriptors() == count);
    }
    CHECK_OK(loftlock_unlock(lock));
}

static void *wait_for_held_name(void *result)
{
    loftlock_lock *lock;
    *(loftlock_status *)result = loftlock_lock_name(client, "held", LOFTLOCK_PR, &options, &lock);
    loftlock_unlock(lock);
    return NULL;
}

/* Returns once the new thread waits for *lock. */
static pthread_t start_waiter(loftlock_lock **lock, loftlock_status *result)
{
    options.flags = LOFTLOCK_NOTIFY;
    *lock = hold_name("held");
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, wait_for_held_name, result) == 0);
    loftlock_event event;
    while ((event = wait_for_event()).type != LOFTLOCK_EVENT_BLOCKING)
        continue;
    CHECK(event.lock == *lock && event.mode == LOFTLOCK_PR);
    return thread;
}

static void test_cancel_descriptor(void)
{
    loftlock_lock *lock;
    loftlock_status result;
    options.cancel_descriptor = eventfd(0, 0);
    const pthread_t thread = start_waiter(&lock, &result);
    CHECK(eventfd_write(options.cancel_descriptor, 1) == 0 && pthread_join(thread, NULL) == 0 && result == LOFTLOCK_CANCELED);
    wait_for_held_name(&result);
    CHECK(result == LOFTLOCK_CANCELED);
    CHECK_OK(loftlock_unlock(lock));
    options.cancel_descriptor = -1;
    CHECK_OK(loftlock_unlock(hold_name("held")));
}

static void test_thread_cancellation(void)
{
    loftlock_lock *lock;
    loftlock_status result = LOFTLOCK_SYSTEM;
    const pthread_t thread = start_waiter(&lock, &result);
    CHECK(pthread_cancel(thread) == 0);
    CHECK_OK(loftlock_unlock(lock));
    CHECK(pthread_join(thread, NULL) == 0 && result == LOFTLOCK_OK && !is_held(client, "held"));
}

static void test_close_during_wait(void)
{
    loftlock_lock *lock;
    loftlock_status result;
    const pthread_t thread = start_waiter(&lock, &result);
    loftlock_close(client);
    CHECK(pthread_join(thread, NULL) == 0 && result == LOFTLOCK_LOST && loftlock_check(lock) == LOFTLOCK_LOST);
    CHECK_OK(loftlock_connect(NULL, &client));
    CHECK_OK(loftlock_unlock(hold_name("held")));
    CHECK(loftlock_unlock(lock) == LOFTLOCK_LOST);
}

static void expect_invalid(const char *name, loftlock_mode mode, const loftlock_options *changed, const char *expected_text)
{
    loftlock_lock *lock;
    CHECK(loftlock_lock_name(client, name, mode, changed, &lock) == LOFTLOCK_INVALID && lock == NULL);
    CHECK(strstr(loftlock_get_error_message(), expected_text) != NULL);
}

#define EXPECT_INVALID_OPTION(assignment, expected_text) \
    do { \
        loftlock_options changed = options; \
        changed.assignment; \
        expect_invalid("name", LOFTLOCK_EX, &changed, expected_text); \
    } while (0)

static void test_invalid_arguments(void)
{
    static char long_name[100000];
    memset(long_name, 'n', sizeof long_name - 1);
    expect_invalid(NULL, LOFTLOCK_EX, NULL, "NULL");
    expect_invalid("", LOFTLOCK_EX, NULL, "name");
    expect_invalid(long_name, LOFTLOCK_EX, NULL, "4096");
    expect_invalid("name", (loftlock_mode)0, NULL, "mode is 0");
    EXPECT_INVALID_OPTION(size = 0, "LOFTLOCK_OPTIONS_INIT");
    EXPECT_INVALID_OPTION(flags = 0x100, "0x100");
    EXPECT_INVALID_OPTION(flags = LOFTLOCK_TREE, "need a path");
    EXPECT_INVALID_OPTION(kind = (loftlock_kind)3, "kind is 3");
    EXPECT_INVALID_OPTION(owner = UINT64_MAX, "owner");
    EXPECT_INVALID_OPTION(cancel_descriptor = 1000, "cancel_descriptor is 1000");
    EXPECT_INVALID_OPTION(lockspace = long_name, "lockspace");
    EXPECT_INVALID_OPTION(labels = ((const char *[]){"job", NULL}), "KEY=VALUE");

    loftlock_lock *lock;
    const loftlock_member member = {"name", LOFTLOCK_EX};
    CHECK(loftlock_lock_path(client, long_name, LOFTLOCK_EX, NULL, &lock) == LOFTLOCK_INVALID);
    CHECK(loftlock_lock_paths(client, &member, 0, NULL, &lock) == LOFTLOCK_INVALID);
    CHECK(loftlock_lock_names(client, &member, LOFTLOCK_MAX_SET_SIZE + 1, NULL, &lock) == LOFTLOCK_INVALID);
    CHECK(loftlock_lock_name(NULL, "name", LOFTLOCK_EX, NULL, &lock) == LOFTLOCK_INVALID);
    CHECK(symlink("loop", "loop") == 0 && loftlock_lock_path(client, "loop", LOFTLOCK_EX, NULL, &lock) == LOFTLOCK_STORAGE);
    options.timeout_ms = INT64_MAX;
    CHECK_OK(loftlock_lock_names(client, &member, 1, &options, &lock));
    CHECK(loftlock_convert(lock, LOFTLOCK_PR, NULL) == LOFTLOCK_INVALID && loftlock_get_mode(lock) == LOFTLOCK_EX);
    CHECK_OK(loftlock_unlock(lock));
}

static void test_failed_connections(void)
{
    const int count = count_descriptors();
    loftlock_client *other;
    CHECK(loftlock_connect("missing.sock", &other) == LOFTLOCK_UNAVAILABLE && strstr(loftlock_get_error_message(), "/missing.sock") != NULL);
    setenv("LOFTLOCK_PROGRAM", "/missing/loftlock", 1);
    CHECK(loftlock_connect(NULL, &other) == LOFTLOCK_SYSTEM && strstr(loftlock_get_error_message(), "/missing/loftlock") != NULL);
    setenv("LOFTLOCK_PROGRAM", "/bin/false", 1);
    CHECK(loftlock_connect(NULL, &other) == LOFTLOCK_SYSTEM && strstr(loftlock_get_error_message(), "older") != NULL);
    CHECK(other == NULL && count_descriptors() == count);
}

static void test_long_socket_path(void)
{
    char path[256];
    memset(path, 'd', 200);
    path[200] = '\0';
    CHECK(mkdir(path, 0755) == 0 && symlink(getenv("LOFTLOCK_SOCKET"), strcat(path, "/socket")) == 0);
    loftlock_client *other;
    CHECK_OK(loftlock_connect(path, &other));
    CHECK(!is_held(other, "free"));
    loftlock_close(other);
}

static void test_changed_credentials(void)
{
    loftlock_lock *lock;
    CHECK(seteuid(1) == 0 && loftlock_lock_path(client, "file", LOFTLOCK_EX, &options, &lock) == LOFTLOCK_INVALID);
    CHECK(strstr(loftlock_get_error_message(), "effective user") != NULL && seteuid(0) == 0);
    const int root = open("/", O_PATH);
    CHECK(chroot(".") == 0 && loftlock_lock_path(client, "/file", LOFTLOCK_EX, &options, &lock) == LOFTLOCK_INVALID);
    CHECK(strstr(loftlock_get_error_message(), "root directory") != NULL && !is_held(client, "opaque"));
    CHECK(fchdir(root) == 0 && chroot(".") == 0);
}

#define SCENARIO(name) {#name, test_##name}

static const struct {
    const char *name;
    void (*run)(void);
} scenarios[] = {
    SCENARIO(threads), SCENARIO(fork), SCENARIO(connect_after_fork), SCENARIO(signals), SCENARIO(subreaper),
    SCENARIO(inherited_descriptors), SCENARIO(closed_descriptors), SCENARIO(descriptor_limit), SCENARIO(cancel_descriptor),
    SCENARIO(thread_cancellation), SCENARIO(close_during_wait), SCENARIO(invalid_arguments), SCENARIO(failed_connections),
    SCENARIO(long_socket_path), SCENARIO(changed_credentials), SCENARIO(hot_channels),
};

/* Without an argument it lists the scenarios. */
int main(int argument_count, char **arguments)
{
    for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; index++) {
        if (argument_count == 1) {
            puts(scenarios[index].name);
        } else if (strcmp(arguments[1], scenarios[index].name) == 0) {
            options.lockspace = arguments[1];
            try_options = options;
            try_options.timeout_ms = 0;
            initial_descriptor_count = count_descriptors();
            CHECK_OK(loftlock_connect(NULL, &client));
            scenarios[index].run();
            loftlock_close(client);
            return EXIT_SUCCESS;
        }
    }
    return argument_count == 1 ? EXIT_SUCCESS : EXIT_FAILURE;
}
