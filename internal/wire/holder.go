package wire

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxLabelsLength bounds the length of Labels.
const MaxLabelsLength = 255

// Labels holds lines of the form KEY=VALUE, separated by newlines. In JSON it is an object.
type Labels string

// NewLabels returns the Labels of values, in the order of the keys.
func NewLabels(values map[string]string) (Labels, error) {
	var lines []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := checkLabel(key, values[key]); err != nil {
			return "", err
		}
		lines = append(lines, key+"="+values[key])
	}
	labels := Labels(strings.Join(lines, "\n"))
	return labels, labels.Check()
}

// ParseLabels is NewLabels for KEY=VALUE assignments. An error calls each of them parameterName.
func ParseLabels(parameterName string, assignments []string) (Labels, error) {
	values := map[string]string{}
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if _, isRepeated := values[key]; isRepeated || !hasValue {
			return "", fmt.Errorf("%s is %.80q: expected KEY=VALUE, with each KEY once", parameterName, assignment)
		}
		values[key] = value
	}
	return NewLabels(values)
}

func checkLabel(key, value string) error {
	isInvalid := func(r rune) bool {
		return r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("_./-", r)
	}
	if key == "" || strings.ContainsFunc(key, isInvalid) {
		return fmt.Errorf("a label's key is %.80q: expected letters, digits and _./-", key)
	}
	if !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("label %.80q is %.80q: expected UTF-8 text without control characters", key, value)
	}
	return nil
}

// Check returns an error if the labels are too long or not text.
func (l Labels) Check() error {
	if len(l) > MaxLabelsLength {
		return fmt.Errorf("the labels have %d bytes: expected at most %d", len(l), MaxLabelsLength)
	}
	for line := range strings.Lines(string(l)) {
		key, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
		if err := checkLabel(key, value); err != nil {
			return err
		}
	}
	return nil
}

// Map returns the values by key.
func (l Labels) Map() map[string]string {
	values := map[string]string{}
	for line := range strings.Lines(string(l)) {
		key, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
		values[key] = value
	}
	return values
}

// String separates the labels by commas.
func (l Labels) String() string { return strings.ReplaceAll(string(l), "\n", ",") }

// MarshalJSON implements [json.Marshaler].
func (l Labels) MarshalJSON() ([]byte, error) { return json.Marshal(l.Map()) }

// UnmarshalJSON implements [json.Unmarshaler].
func (l *Labels) UnmarshalJSON(data []byte) (err error) {
	var values map[string]string
	if err = json.Unmarshal(data, &values); err == nil {
		*l, err = NewLabels(values)
	}
	return err
}

// Holder is what only an operator and the user itself may know of a lock's holder or waiter.
type Holder struct {
	// User is the number of the user until the asked daemon has found its name. It is empty if it is unknown.
	User   string `json:"user,omitempty"`
	Labels Labels `json:"labels,omitempty"`
}
