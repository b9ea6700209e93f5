package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// formatNodeRanges formats a set of node numbers as in "1,4-6".
func formatNodeRanges[Node int | uint32](nodes []Node) string {
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	var ranges []string
	for first := 0; first < len(nodes); {
		last := first
		for last+1 < len(nodes) && nodes[last+1] == nodes[last]+1 {
			last++
		}
		if ranges = append(ranges, fmt.Sprint(nodes[first])); last > first {
			ranges[len(ranges)-1] += fmt.Sprint("-", nodes[last])
		}
		first = last + 1
	}
	return strings.Join(ranges, ",")
}

// ParsePlannedFailure parses a failure that was injected by other means, as in "1,4-6". A suffix "@START" or
// "@START-END" gives the Unix seconds at which the injection started and had reached all nodes.
func ParsePlannedFailure(text string) (FaultRecord, error) {
	record := FaultRecord{Name: "external", End: forever}
	nodeText, timeText, hasTime := strings.Cut(text, "@")
	for nodeRange := range strings.SplitSeq(nodeText, ",") {
		first, last, err := parseRange(nodeRange, strconv.Atoi)
		if err != nil || first < 1 || last-first >= localcluster.MaxNodeCount {
			return record, fmt.Errorf("planned failure %q: %q is no node or range of at most %d nodes",
				text, nodeRange, localcluster.MaxNodeCount)
		}
		for node := first; node <= last; node++ {
			record.EvictableNodes = append(record.EvictableNodes, node)
		}
	}
	if !hasTime {
		return record, nil
	}
	var err error
	record.Start, record.InjectionEnd, err = parseRange(timeText, func(seconds string) (time.Duration, error) {
		return time.ParseDuration(seconds + "s")
	})
	if err != nil || record.Start <= 0 {
		return record, fmt.Errorf("planned failure %q: %q is no time or range of times in Unix seconds", text, timeText)
	}
	return record, nil
}

// parseRange parses "FIRST-LAST", or one value that is both.
func parseRange[T cmp.Ordered](text string, parse func(string) (T, error)) (first, last T, err error) {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := parse(strings.TrimSpace(firstText))
	last, lastErr := parse(strings.TrimSpace(lastText))
	if err = errors.Join(firstErr, lastErr); err == nil && last < first {
		err = errors.New("the range is empty")
	}
	return first, last, err
}
