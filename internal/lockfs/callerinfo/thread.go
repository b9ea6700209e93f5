package callerinfo

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ReadField returns the words after key in a file of the thread in /proc, or none if the thread is not visible.
func ReadField(threadID uint32, fileName, key string) []string {
	for line := range strings.Lines(ReadFile(threadID, fileName)) {
		if text, isFound := strings.CutPrefix(line, key+":"); isFound {
			return strings.Fields(text)
		}
	}
	return nil
}

// ReadNumber is ReadField for one number in base.
func ReadNumber(threadID uint32, fileName, key string, base int) (number uint64, isKnown bool) {
	number, err := strconv.ParseUint(strings.Join(ReadField(threadID, fileName, key), ""), base, 64)
	return number, err == nil
}

// ReadGroups returns the supplementary groups of the thread.
func ReadGroups(threadID uint32) (groupIDs []int) {
	for _, text := range ReadField(threadID, "status", "Groups") {
		if groupID, err := strconv.Atoi(text); err == nil {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

// IOCounters is the content of /proc/PID/io.
type IOCounters string

// ReadIOCounters returns the counters of the thread.
func ReadIOCounters(threadID uint32) IOCounters { return IOCounters(ReadFile(threadID, "io")) }

// GetCount returns zero if the thread is not visible.
func (c IOCounters) GetCount(counter string) uint64 {
	_, rest, _ := strings.Cut(string(c), "\n"+counter+": ")
	text, _, _ := strings.Cut(rest, "\n")
	count, _ := strconv.ParseUint(text, 10, 64)
	return count
}

// ReadActivity returns the state of the thread as in ps(1), which is empty if it is not visible, and its CPU
// time in clock ticks.
func ReadActivity(threadID uint32) (state string, ticks int) {
	state, userTicks, systemTicks := ReadTimes(threadID)
	return state, userTicks + systemTicks
}

// ReadTimes is ReadActivity with separate user and system times.
func ReadTimes(threadID uint32) (state string, userTicks, systemTicks int) {
	const userTimeIndex, systemTimeIndex = 11, 12 // in the fields after the command name
	content := ReadFile(threadID, "stat")
	fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:])
	if len(fields) <= systemTimeIndex {
		return "", 0, 0
	}
	userTicks, _ = strconv.Atoi(fields[userTimeIndex])
	systemTicks, _ = strconv.Atoi(fields[systemTimeIndex])
	return fields[0], userTicks, systemTicks
}

// ReadProcessFile fills buffer from offset in a file of the thread's process in /proc.
func ReadProcessFile(threadID uint32, fileName string, buffer []byte, offset int64) error {
	file, err := os.Open(fmt.Sprintf("/proc/%d/%s", threadID, fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}
