package lockfs

import (
	"fmt"
	"os"
	"runtime/pprof"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// stateDumpEnd is the last line of the message of dumpStateOnSignals.
const stateDumpEnd = "end of the mount's state"

// dumpStateOnSignals reports the unanswered requests and the goroutines at each signal. It does not take
// fileSystem.mutex, so that it also works in a deadlock.
func (fs *fileSystem) dumpStateOnSignals(signals <-chan os.Signal) {
	for range signals {
		var dump strings.Builder
		fmt.Fprintf(&dump, "unanswered requests of %q:\n", fs.mountpoint)
		fs.server.ListUnanswered(func(request fusedev.Summary) bool {
			fmt.Fprintf(&dump, "%+v\n", request)
			return false
		})
		_ = pprof.Lookup("goroutine").WriteTo(&dump, 2) // A strings.Builder returns no error.
		fs.warn(dump.String() + stateDumpEnd)
	}
}
