package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestExampleRejectsStaleWriter(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	var output strings.Builder
	if err := runExample(clustertest.NewContext(t), cluster.GetSocketPath(1), &output); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(output.String(), "rejected: stale writer") || !strings.HasSuffix(output.String(), "the store holds B's version\n") {
		t.Fatalf("output is:\n%s", output.String())
	}
}

func TestReadOfNewHolderFencesOldWriter(t *testing.T) {
	storage := newStore()
	_, readErr := storage.readObject("a", 2)
	if err := errors.Join(readErr, storage.writeObject("b", "", 1)); err != nil {
		t.Fatal(err)
	}
	if err := storage.writeObject("a", "", 1); !errors.Is(err, errStaleWriter) {
		t.Fatalf("error is %v, expected %v", err, errStaleWriter)
	}
}
