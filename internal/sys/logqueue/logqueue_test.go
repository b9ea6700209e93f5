package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"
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

func TestRepeatedWarningsAreLimitedAndCounted(t *testing.T) {
	var output strings.Builder
	var queue Queue
	handler, start := queue.WrapLogger(slog.New(slog.NewTextHandler(&output, nil))).Handler(), time.Now()
	logAt := func(offset time.Duration, message string) {
		_ = handler.Handle(t.Context(), slog.NewRecord(start.Add(offset), slog.LevelWarn, message, 0))
	}
	for range burstCount + 300 {
		logAt(0, "repeated")
	}
	logAt(0, "other")
	logAt(repeatInterval, "repeated")
	logAt(repeatInterval, "repeated")
	queue.Flush()
	if strings.Count(output.String(), "repeated") != burstCount+1 || !strings.Contains(output.String(), "other") ||
		!strings.HasSuffix(output.String(), "suppressed_count=300\n") {
		t.Fatalf("the log is:\n%s", &output)
	}
}
