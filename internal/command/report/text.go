// Package report formats a cluster's status and lock dumps as text for people.
// Text that users or other nodes supply is escaped.
package report

import (
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// Escape returns text unchanged if it is printable, and otherwise as a quoted Go
// string, so that it cannot control a terminal or break a line.
func Escape(text string) string {
	if !utf8.ValidString(text) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(r rune) bool {
		return !strconv.IsPrint(r)
	}) {
		return strconv.Quote(text)
	}
	return text
}

// table aligns rows of cells. The first row is the header.
type table struct {
	isRightAligned []bool
	rows           [][]string
}

// newTable returns a table with the given headers. One that starts with '>' is right-aligned.
func newTable(headers ...string) *table {
	t := &table{rows: [][]string{nil}}
	for _, header := range headers {
		name, isRightAligned := strings.CutPrefix(header, ">")
		t.rows[0], t.isRightAligned = append(t.rows[0], name), append(t.isRightAligned, isRightAligned)
	}
	return t
}

// addRow escapes cells and appends them. An empty cell is shown as "-".
func (t *table) addRow(cells ...string) {
	for index, cell := range cells {
		if cells[index] = Escape(cell); cell == "" {
			cells[index] = "-"
		}
	}
	t.rows = append(t.rows, cells)
}

// removeEmptyColumns removes those of headers in which no row has a value.
func (t *table) removeEmptyColumns(headers ...string) {
	for _, header := range headers {
		column := slices.Index(t.rows[0], header)
		if slices.ContainsFunc(t.rows[1:], func(row []string) bool { return row[column] != "-" }) {
			continue
		}
		t.isRightAligned = slices.Delete(t.isRightAligned, column, column+1)
		for index := range t.rows {
			t.rows[index] = slices.Delete(t.rows[index], column, column+1)
		}
	}
}

func (t *table) formatLines() []string {
	widths := make([]int, len(t.isRightAligned))
	for _, row := range t.rows {
		for column, cell := range row {
			widths[column] = max(widths[column], utf8.RuneCountInString(cell))
		}
	}
	lines := make([]string, len(t.rows))
	for index, row := range t.rows {
		cells := make([]string, len(row))
		for column, cell := range row {
			padding := strings.Repeat(" ", widths[column]-utf8.RuneCountInString(cell))
			if cells[column] = cell + padding; t.isRightAligned[column] {
				cells[column] = padding + cell
			}
		}
		lines[index] = strings.TrimRight(strings.Join(cells, "  "), " ")
	}
	return lines
}

func joinLines(lines []string) string { return strings.Join(lines, "\n") + "\n" }

// formatCount returns count with thousands separators.
func formatCount[T int | int64 | uint64](count T) string {
	digits := strconv.FormatInt(int64(count), 10)
	for index := len(digits) - 3; index > 0 && digits[index-1] != '-'; index -= 3 {
		digits = digits[:index] + "," + digits[index:]
	}
	return digits
}

// formatIdentifier returns number in decimal, or "" if it is zero and so unknown.
func formatIdentifier[T int32 | uint32 | uint64](number T) string {
	if number == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(number), 10)
}

func formatSeconds(seconds int64) string { return (time.Duration(seconds) * time.Second).String() }
