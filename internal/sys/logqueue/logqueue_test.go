package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestStalledLogDropsRecordsAndSaysSo(t *testing.T) {
	reader, writer := io.Pipe()
	var queue Queue
	logger := queue.WrapLogger(slog.New(slog.NewTextHandler(writer, nil))).With("node", 1)
	logger.Info("first")
	if _, err := reader.Read(make([]byte, 1)); err != nil { // the write has begun, and now stalls
		t.Fatal(err)
	}
	for index := range maxQueuedRecords + 7 {
		logger.Info("record", "index", index)
	}
	go func() {
		queue.Flush()
		_ = writer.Close()
	}()
	output, err := io.ReadAll(reader)
	if err != nil || !strings.Contains(string(output), fmt.Sprintf("node=1 index=%d\n", maxQueuedRecords-1)) ||
		!strings.HasSuffix(string(output), "count=7\n") {
		t.Fatalf("error %v; the output ends with %q", err, output[max(0, len(output)-200):])
	}
}
