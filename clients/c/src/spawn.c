/* The helper is started through an intermediate process, so that it is no child of the host. The host then gets no
 * SIGCHLD, and its wait(2) neither blocks on the helper nor reaps it. Both steps share the host's memory like vfork(2). */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "client.h"

#ifndef SYS_close_range
#define SYS_close_range 436 /* on all architectures */
#endif

#define PROGRAM_VARIABLE "LOFTLOCK_PROGRAM"
#define VARIABLE_PREFIX "LOFTLOCK_"

/* The helper inherits the host's limit of address space. By default, glibc reserves an arena of 64 MB and a stack of
 * RLIMIT_STACK for each of its threads, which need neither. A quarter of HELPER_STACK_LIMIT is for the environment. */
#define ARENA_SETTING "MALLOC_ARENA_MAX=1"
#define HELPER_STACK_LIMIT (UINT64_C(2) << 20)

enum { STACK_SIZE = 256 << 10, MAX_CLOSED_DESCRIPTOR = 1 << 20, PASSED_COUNT = FIRST_UNUSED_DESCRIPTOR - CONTROL_DESCRIPTOR };

/* The children run on another stack with the thread-local storage of their parent, so a sanitizer must not see them.
 * ThreadSanitizer would also take clone, but not glibc's other name for it, for a fork. */
#define IN_CHILD __attribute__((no_sanitize("address", "thread", "undefined")))
extern int __clone(int (*function)(void *), void *stack, int flags, void *argument, ...);

struct spawn {
    char program[PATH_MAX];
    char *const *arguments, *const *environment;
    const int *descriptors;
    char *stacks;
    long descriptor_limit;
    /* The children set these. */
    pid_t helper_pid;
    int error;
};

/* Leaves only the standard streams, which lead to /dev/null, and the helper's descriptors. */
IN_CHILD static bool arrange_descriptors(const struct spawn *spawn)
{
    long copies[PASSED_COUNT];
    for (long index = 0; index < PASSED_COUNT; index++)
        copies[index] = syscall(SYS_fcntl, (long)spawn->descriptors[index], (long)F_DUPFD, (long)FIRST_UNUSED_DESCRIPTOR);
    for (long index = 0; index < PASSED_COUNT; index++) {
        if (copies[index] < 0 || syscall(SYS_dup3, copies[index], CONTROL_DESCRIPTOR + index, 0L) < 0)
            return false;
    }
    if (syscall(SYS_close_range, (long)FIRST_UNUSED_DESCRIPTOR, (long)INT_MAX, 0L) != 0) { /* before Linux 5.9 */
        for (long number = FIRST_UNUSED_DESCRIPTOR; number < spawn->descriptor_limit; number++)
            syscall(SYS_close, number);
    }
    for (long number = 0; number <= STDERR_FILENO; number++) {
        syscall(SYS_close, number);
        if (syscall(SYS_openat, (long)AT_FDCWD, "/dev/null", (long)O_RDWR) < 0)
            return false;
    }
    return true;
}

IN_CHILD static void lower_stack_limit(void)
{
    struct rlimit64 limit;
    if (syscall(SYS_prlimit64, 0L, (long)RLIMIT_STACK, NULL, &limit) == 0 && limit.rlim_cur > HELPER_STACK_LIMIT) {
        limit.rlim_cur = HELPER_STACK_LIMIT;
        syscall(SYS_prlimit64, 0L, (long)RLIMIT_STACK, &limit, NULL);
    }
}

IN_CHILD static int execute_helper(void *argument)
{
    struct spawn *spawn = argument;
    lower_stack_limit();
    /* In its own session the helper gets no signal from the terminal, and none for the host's process group. */
    if (syscall(SYS_setsid) >= 0 && arrange_descriptors(spawn))
        syscall(SYS_execve, spawn->program, spawn->arguments, spawn->environment);
    spawn->error = errno;
    return EXIT_FAILURE;
}

IN_CHILD static int run_intermediate(void *argument)
{
    struct spawn *spawn = argument;
    spawn->helper_pid = __clone(execute_helper, spawn->stacks + STACK_SIZE, CLONE_VM | CLONE_VFORK | SIGCHLD, spawn);
    if (spawn->helper_pid < 0)
        spawn->error = errno;
    return EXIT_SUCCESS;
}

/* Sets spawn->error after a failure. */
static void run_children(struct spawn *spawn)
{
    spawn->stacks = mmap(NULL, 2 * STACK_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
    if (spawn->stacks == MAP_FAILED) {
        spawn->error = errno;
        return;
    }
    sigset_t all_signals, previous_signals;
    sigfillset(&all_signals); /* No handler of the host may run in a child. */
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    /* A child without an exit signal is visible only to a wait with __WCLONE or __WALL. */
    const pid_t pid = __clone(run_intermediate, spawn->stacks + 2 * STACK_SIZE, CLONE_VM | CLONE_VFORK | CLONE_FILES, spawn);
    if (pid < 0)
        spawn->error = errno;
    else
        waitpid(pid, NULL, (int)__WCLONE);
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    munmap(spawn->stacks, 2 * STACK_SIZE);
}

/* Finds the loftlock program: that of PROGRAM_VARIABLE, the installed one, or the first in an absolute directory of PATH. */
static bool find_program(char program[PATH_MAX])
{
    const char *configured = secure_getenv(PROGRAM_VARIABLE);
    const bool is_configured = configured != NULL && *configured != '\0';
    snprintf(program, PATH_MAX, "%s", is_configured ? configured : LOFTLOCK_BINDIR "/loftlock");
    if (is_configured || access(program, X_OK) == 0)
        return true;
    for (const char *rest = secure_getenv("PATH"); rest != NULL && *rest != '\0';) {
        const size_t length = strcspn(rest, ":");
        if (*rest == '/' && snprintf(program, PATH_MAX, "%.*s/loftlock", (int)length, rest) < PATH_MAX && access(program, X_OK) == 0)
            return true;
        rest += length + (rest[length] == ':');
    }
    return false;
}

/* Returns ARENA_SETTING and Loftlock's own variables. The host's others, such as LD_PRELOAD or GOMAXPROCS, are not meant for the helper. */
static char **filter_environment(void)
{
    size_t count = 0, kept_count = 0;
    while (environ != NULL && environ[count] != NULL)
        count++;
    char **kept = calloc(count + 2, sizeof *kept);
    if (kept != NULL)
        kept[kept_count++] = ARENA_SETTING;
    for (size_t index = 0; kept != NULL && index < count; index++) {
        if (strncmp(environ[index], VARIABLE_PREFIX, strlen(VARIABLE_PREFIX)) == 0)
            kept[kept_count++] = environ[index];
    }
    return kept;
}

loftlock_status spawn_helper(loftlock_client *client, const int descriptors[PASSED_COUNT])
{
    char pid[16], proc_name[16] = "";
    snprintf(pid, sizeof pid, "%d", (int)getpid());
    if (readlink("/proc/self", proc_name, sizeof proc_name - 1) < 0)
        return report_errno(LOFTLOCK_SYSTEM, "cannot read /proc/self");
    char *const arguments[] = {"loftlock", "library-helper", PROTOCOL_VERSION, pid, proc_name, client->socket_path, NULL};
    struct spawn spawn = {.arguments = arguments, .descriptors = descriptors, .descriptor_limit = MAX_CLOSED_DESCRIPTOR};
    if (!find_program(spawn.program))
        return report_error(LOFTLOCK_SYSTEM, "the program loftlock is not in %s or PATH: name it in " PROGRAM_VARIABLE, LOFTLOCK_BINDIR);
    struct rlimit limit;
    if (getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur < MAX_CLOSED_DESCRIPTOR)
        spawn.descriptor_limit = (long)limit.rlim_cur;
    char **environment = filter_environment();
    spawn.environment = environment;
    if (environment == NULL)
        spawn.error = ENOMEM;
    else
        run_children(&spawn);
    free(environment);
    siginfo_t state;
    /* A subreaper, or process 1 of a container, adopts the helper. */
    if (spawn.helper_pid > 0 && waitid(P_PID, (id_t)spawn.helper_pid, &state, WEXITED | WNOHANG | WNOWAIT) == 0)
        client->child_pid = spawn.helper_pid;
    errno = spawn.error;
    return spawn.error == 0 ? LOFTLOCK_OK : report_errno(LOFTLOCK_SYSTEM, "cannot execute \"%s\"", spawn.program);
}
