package history

import (
	"bufio"
	"fmt"
	"io"
	"slices"
)

// WriteTrace writes the records of one resource of the history at path, in order of time.
func WriteTrace(output io.Writer, path string, number uint64) error {
	paths, err := ListFiles(path, SessionSuffix)
	if err != nil {
		return err
	}
	var steps []step
	for _, path := range paths {
		reader, err := Open(path)
		if err != nil {
			return err
		}
		for reader.Next() {
			if reader.Record.Resource == number {
				steps = append(steps, step{reader.Record, reader.Session.Node, uint32(len(steps))})
			}
		}
		if err := reader.Close(); err != nil {
			return err
		}
	}
	slices.SortFunc(steps, compareSteps)
	buffer := bufio.NewWriter(output)
	for _, current := range steps {
		fmt.Fprintf(buffer, "node %d: %v\n", current.session, current.Record)
	}
	return buffer.Flush()
}
