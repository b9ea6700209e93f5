package startsignals

/*
#include <signal.h>
#include <stddef.h>
#include <stdint.h>

static uint64_t ignored_mask;

// A constructor runs before the Go runtime starts.
__attribute__((constructor)) static void record_ignored_signals(void) {
	for (int number = 1; number <= 64; number++) {
		struct sigaction action;
		if (sigaction(number, NULL, &action) == 0 && action.sa_handler == SIG_IGN) {
			ignored_mask |= UINT64_C(1) << (number - 1);
		}
	}
}

static uint64_t get_ignored_mask(void) { return ignored_mask; }
*/
import "C"

func init() { ignoredMask = uint64(C.get_ignored_mask()) }
