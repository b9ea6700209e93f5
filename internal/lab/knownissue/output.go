package knownissue

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	// messageStart matches the first line of a message of t.Error or t.Log, and captures its indentation.
	messageStart = regexp.MustCompile(`^( +)[\w.]+\.go:\d+: `)
	// failureSummary matches the line that a test binary prints after its last test.
	failureSummary = regexp.MustCompile(`(?m)^FAIL$`)
)

// matchFailure requires that a test binary ended normally and that pattern matches each message in its output.
// It returns the first matching line.
func matchFailure(output string, exitCode int, pattern *regexp.Regexp) (line string, err error) {
	if exitCode != 1 || !failureSummary.MatchString(output) {
		return "", fmt.Errorf("the test did not end normally: its exit code is %d", exitCode)
	}
	messages := parseMessages(output)
	if len(messages) == 0 {
		return "", errors.New("the test failed without a message")
	}
	for _, message := range messages {
		if !pattern.MatchString(message) {
			return "", fmt.Errorf("the test failed, but this message does not match %q:\n%s", pattern, message)
		}
	}
	return strings.TrimSpace(regexp.MustCompile(`.*(?:` + pattern.String() + `).*`).FindString(messages[0])), nil
}

// parseMessages returns the messages of t.Error and t.Log in output, each with its continuation lines.
func parseMessages(output string) (messages []string) {
	continuationPrefix := ""
	for line := range strings.Lines(output) {
		if continuationPrefix != "" && strings.HasPrefix(line, continuationPrefix) {
			messages[len(messages)-1] += line
		} else if match := messageStart.FindStringSubmatch(line); match != nil {
			messages = append(messages, line)
			continuationPrefix = match[1] + "    "
		} else {
			continuationPrefix = ""
		}
	}
	return messages
}
