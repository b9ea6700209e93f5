package top

import (
	"bufio"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/ptytest"
)

func TestScreenSurvivesFailedQueryAndRestoresTerminal(t *testing.T) {
	t.Setenv("TERM", "xterm")
	keyboard, terminal := ptytest.Open(t)
	queryCount := 0
	getStatus := func(context.Context) (loftlock.ClusterStatus, error) {
		if queryCount++; queryCount > 1 {
			return loftlock.ClusterStatus{}, errors.New("no daemon")
		}
		return loftlock.ClusterStatus{Nodes: []loftlock.NodeStatus{{Node: 1, Name: "render01"}}}, nil
	}
	finished := make(chan error, 1)
	go func() {
		finished <- Run(t.Context(), Options{GetStatus: getStatus, Input: terminal, Output: terminal, Interval: 10 * time.Millisecond})
	}()
	screen := bufio.NewReader(keyboard)
	readUntil := func(expected string) {
		for text := ""; !strings.HasSuffix(text, expected); {
			character, _, err := screen.ReadRune()
			if err != nil {
				t.Fatalf("%v; the screen lacks %q: %q", err, expected, text)
			}
			text += string(character)
		}
	}
	readUntil(enterScreen)
	readUntil("no daemon")
	readUntil("render01")
	_, _ = keyboard.WriteString("nq")
	readUntil(leaveScreen)
	if err := <-finished; err != nil {
		t.Fatal(err)
	}
	if settings, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS); err != nil || settings.Lflag&unix.ECHO == 0 {
		t.Fatalf("the terminal's settings are %+v, error %v; expected echo to be on", settings, err)
	}
}
