package procfs

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// IsOtherUsersProcess reports whether process pid is visible, and none of its user IDs is userID.
func IsOtherUsersProcess(pid int, userID uint32) bool {
	status, _ := os.ReadFile(getDirectory(pid) + "/status") // It fails if the process is gone or hidden.
	for line := range strings.Lines(string(status)) {
		if userIDs, isFound := strings.CutPrefix(line, "Uid:"); isFound {
			return !slices.Contains(strings.Fields(userIDs), strconv.FormatUint(uint64(userID), 10))
		}
	}
	return false
}
