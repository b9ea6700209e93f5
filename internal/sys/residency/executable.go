package residency

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
)

const (
	// dataBlockLength bounds what one page fault maps of the read-only data. Linux maps a whole
	// folio of the page cache, of up to 2 MiB, but never more than the mapping that has the fault.
	dataBlockLength = 32 << 10
	// minUnusedCodeLength bounds the number of mappings.
	minUnusedCodeLength = 32 << 10
)

// TrimExecutable unmaps the read-only data that the start of the process has used, and the code of the packages whose import
// paths start with one of unusedPackages. A page that is used again comes back, and is then locked as LockMemory has asked.
func TrimExecutable(unusedPackages []string) error {
	code, data, err := listExecutableMappings()
	errs := []error{err}
	for _, mapping := range code {
		for _, unused := range listUnusedCode(mapping, unusedPackages) {
			errs = append(errs, unused.separate(), unused.discard())
		}
	}
	blockLength := uintptr(max(dataBlockLength, os.Getpagesize()))
	for _, mapping := range data { // Last, since listUnusedCode reads the table of functions.
		for start := mapping.start - mapping.start%(2*blockLength); start < mapping.end; start += 2 * blockLength {
			if block := (pageRange{max(start, mapping.start), min(start+blockLength, mapping.end)}); block.start < block.end {
				errs = append(errs, block.separate())
			}
		}
		errs = append(errs, mapping.discard())
	}
	return cmp.Or(errs...)
}

// listExecutableMappings returns the mappings of the running program's file that no relocation or breakpoint has changed.
func listExecutableMappings() (code, data []pageRange, err error) {
	content, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return nil, nil, err
	}
	path, err := os.Readlink("/proc/self/exe")
	if err != nil {
		return nil, nil, err
	}
	var pages pageRange
	var permissions string
	for line := range strings.Lines(string(content)) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"):
			if permissions = ""; strings.HasSuffix(line, " "+path+"\n") {
				if _, err := fmt.Sscanf(line, "%x-%x %s", &pages.start, &pages.end, &permissions); err != nil {
					return nil, nil, fmt.Errorf("parse the mapping %q: %w", line, err)
				}
			}
		case fields[0] != "Anonymous:" || fields[1] != "0":
		case permissions == "r-xp":
			code = append(code, pages)
		case permissions == "r--p":
			data = append(data, pages)
		}
	}
	return code, data, nil
}

// listUnusedCode returns the long runs of whole pages in mapping whose first functions all belong to unusedPackages.
// The linker keeps the functions of a package together.
func listUnusedCode(mapping pageRange, unusedPackages []string) (runs []pageRange) {
	isUnused := func(address uintptr) bool {
		function := runtime.FuncForPC(address)
		if function == nil {
			return false
		}
		name := runtime.FuncForPC(function.Entry()).Name() // The first result can be an inlined function.
		return slices.ContainsFunc(unusedPackages, func(path string) bool { return strings.HasPrefix(name, path) })
	}
	spacing := uintptr(os.Getpagesize())
	for start := mapping.start; start < mapping.end; start += spacing {
		end := start
		for end < mapping.end && isUnused(end) {
			end += spacing
		}
		if end-start >= minUnusedCodeLength+spacing {
			runs = append(runs, pageRange{start, end - spacing})
		}
		start = end
	}
	return runs
}
