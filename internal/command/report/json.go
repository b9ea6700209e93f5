package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"unicode"
	"unicode/utf16"
)

// identifierPattern matches the fields of compact JSON that can exceed 2^53, above which JavaScript and jq round a number.
// It cannot match within a string, where each quote follows a backslash.
var identifierPattern = regexp.MustCompile(`([{,])"(sequence|ticket|incarnation)":([0-9]+)`)

// WriteJSON prints value, on one line if indent is empty. It escapes each character that could control a terminal.
// Each 64-bit identifier is followed by a field with the suffix "_string" and the same decimal number.
func WriteJSON(output io.Writer, value any, indent string) error {
	var encoded, escaped bytes.Buffer
	compact, err := json.Marshal(value)
	if err != nil {
		return err
	}
	compact = identifierPattern.ReplaceAll(append(compact, '\n'), []byte(`$0,"${2}_string":"$3"`))
	if indent == "" {
		encoded.Write(compact)
	} else if err := json.Indent(&encoded, compact, "", indent); err != nil {
		return err
	}
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsPrint(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	_, err = escaped.WriteTo(output)
	return err
}
