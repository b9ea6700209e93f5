package top

import (
	"errors"
	"os"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/lofthouse-pictures/loftlock/internal/command/report"
)

// The ANSI control sequences and control characters.
const (
	enterScreen = "\x1b[?1049h\x1b[?25l\x1b[?7l" // alternate screen, no cursor, no wrapping
	leaveScreen = "\x1b[?7h\x1b[?25h\x1b[?1049l"
	moveHome    = "\x1b[H"
	clearLine   = "\x1b[2K"
	clearBelow  = "\x1b[J"
	controlC    = 3
	controlD    = 4

	defaultWidth, defaultHeight = 80, 24
	keyHelp                     = "q quit; sort by: m memory, r resources, o operations, n number"
)

var orderKeys = map[byte]report.NodeOrder{
	'm': report.ByMemory, 'r': report.ByResources, 'o': report.ByOperations, 'n': report.ByNumber,
}

func isInteractive(output *os.File) bool {
	return term.IsTerminal(int(output.Fd())) && os.Getenv("TERM") != "dumb"
}

// runScreen redraws the terminal on each sample, key and resize.
func runScreen(options Options, samples <-chan sample) (err error) {
	latest, isOpen := <-samples
	if !isOpen || latest.err != nil {
		return latest.err
	}
	var statuses history
	statuses.addSample(latest)

	keys := make(chan byte, 1)
	if input := int(options.Input.Fd()); term.IsTerminal(input) {
		state, rawErr := term.MakeRaw(input)
		if rawErr != nil {
			return rawErr
		}
		defer func() { err = errors.Join(err, term.Restore(input, state)) }()
		go readKeys(options.Input, keys)
	}
	resizes := make(chan os.Signal, 1)
	signal.Notify(resizes, unix.SIGWINCH)
	defer signal.Stop(resizes)
	defer func() { _, _ = options.Output.WriteString(leaveScreen) }()

	for prefix := enterScreen; ; prefix = "" {
		screen := formatScreen(options.Output, &statuses, latest.err)
		if _, err := options.Output.WriteString(prefix + screen); err != nil {
			return err
		}
		select {
		case latest, isOpen = <-samples:
			if !isOpen {
				return nil
			}
			if latest.err == nil {
				statuses.addSample(latest)
			}
		case key := <-keys:
			if key == 'q' || key == controlC || key == controlD {
				return nil
			}
			if order, isOrderKey := orderKeys[key]; isOrderKey {
				statuses.frame.Order = order
			}
		case <-resizes:
		}
	}
}

func readKeys(input *os.File, keys chan<- byte) {
	for key := make([]byte, 1); ; keys <- key[0] {
		if _, err := input.Read(key); err != nil {
			return
		}
	}
}

// formatScreen returns the output that replaces the screen's content. queryErr
// is the error of the latest query, after which the last good status stays visible.
func formatScreen(output *os.File, statuses *history, queryErr error) string {
	width, height, err := term.GetSize(int(output.Fd()))
	if err != nil || width == 0 || height == 0 {
		width, height = defaultWidth, defaultHeight
	}
	header := statuses.lastTime.Format(time.TimeOnly) + "     " + keyHelp
	if queryErr != nil {
		header = "STALE since " + statuses.lastTime.Format(time.TimeOnly) + ": " + report.Escape(queryErr.Error())
	}
	statuses.frame.Height = max(height-1, 1)
	lines := append([]string{header}, report.FormatTop(statuses.frame)...)
	for index, line := range lines {
		characters := []rune(line)
		lines[index] = clearLine + string(characters[:min(len(characters), width)])
	}
	return moveHome + strings.Join(lines, "\r\n") + clearBelow
}
