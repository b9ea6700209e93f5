package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// sample holds both trials of one system for one distribution and round.
type sample struct {
	System       string      `json:"system"`
	Distribution string      `json:"distribution"`
	Round        int         `json:"round"`
	Saturated    measurement `json:"saturated"`
	OpenLoop     measurement `json:"open_loop"`
}

// report is the result of a run.
type report struct {
	Options  *options          `json:"options"`
	Machine  string            `json:"machine"`
	Versions map[string]string `json:"versions"`
	Samples  []sample          `json:"samples"`
}

// column is one figure of a table: the median of the rounds, and optionally their range.
type column struct {
	title    string
	digits   int
	hasRange bool
	getValue func(sample) float64
}

var saturatedColumns = []column{
	{"k ops/s", 0, true, func(s sample) float64 { return s.Saturated.OpsPerSecond / 1000 }},
	{"k ops per server CPU-s", 0, true, func(s sample) float64 { return s.Saturated.OpsPerServerCPUSecond / 1000 }},
	{"k ops per total CPU-s", 0, false, func(s sample) float64 { return s.Saturated.OpsPerTotalCPUSecond / 1000 }},
	{"Server cores", 1, false, func(s sample) float64 { return s.Saturated.ServerCores }},
	{"Client cores", 1, false, func(s sample) float64 { return s.Saturated.ClientCores }},
	{"Refused %", 0, false, func(s sample) float64 { return s.Saturated.RefusedFraction * 100 }},
	{"Remote %", 0, false, func(s sample) float64 { return s.Saturated.RemoteFraction * 100 }},
}

var openLoopColumns = []column{
	{"k acquires/s", 0, false, func(s sample) float64 { return s.OpenLoop.AcquiresPerSecond / 1000 }},
	{"k ops/s", 0, false, func(s sample) float64 { return s.OpenLoop.OpsPerSecond / 1000 }},
	{"p50 µs", 0, false, func(s sample) float64 { return s.OpenLoop.AcquireP50 }},
	{"p99 µs", 0, true, func(s sample) float64 { return s.OpenLoop.AcquireP99 }},
	{"p99.9 µs", 0, true, func(s sample) float64 { return s.OpenLoop.AcquireP999 }},
	{"Server cores", 1, false, func(s sample) float64 { return s.OpenLoop.ServerCores }},
	{"Remote %", 0, false, func(s sample) float64 { return s.OpenLoop.RemoteFraction * 100 }},
}

// write prints the Markdown tables, and writes the JSON after them or to its file.
func (r *report) write(output io.Writer) error {
	o := r.Options
	text := fmt.Sprintf("%s. Servers on CPUs %s, load on CPUs %s; %d clients at depth %d. Median (range) of %d rounds.\n",
		r.Machine, o.ServerCPUs, o.ClientCPUs, o.ConnectionCount, o.Depth, o.RoundCount)
	text += "\nSaturated:\n\n" + r.formatTable(saturatedColumns) + "\nOpen loop:\n\n" + r.formatTable(openLoopColumns)
	if _, err := io.WriteString(output, text); err != nil {
		return err
	}
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if o.jsonPath != "" {
		return os.WriteFile(o.jsonPath, append(encoded, '\n'), 0o644)
	}
	_, err = fmt.Fprintf(output, "\n%s\n", encoded)
	return err
}

func (r *report) formatTable(columns []column) string {
	var table strings.Builder
	table.WriteString("| Names | System |")
	for _, c := range columns {
		fmt.Fprintf(&table, " %s |", c.title)
	}
	fmt.Fprintf(&table, "\n|%s\n", strings.Repeat("---|", 2+len(columns)))
	rowCount := len(r.Samples) / r.Options.RoundCount
	for row, first := range r.Samples[:rowCount] {
		fmt.Fprintf(&table, "| %s | %s |", first.Distribution, first.System)
		for _, c := range columns {
			var values []float64
			for index := row; index < len(r.Samples); index += rowCount {
				values = append(values, c.getValue(r.Samples[index]))
			}
			fmt.Fprintf(&table, " %s |", c.formatValues(values))
		}
		table.WriteString("\n")
	}
	return table.String()
}

func (c column) formatValues(values []float64) string {
	slices.Sort(values)
	last := len(values) - 1
	text := fmt.Sprintf("%.*f", c.digits, (values[last/2]+values[len(values)/2])/2)
	if c.hasRange && last > 0 {
		text += fmt.Sprintf(" (%.*f–%.*f)", c.digits, values[0], c.digits, values[last])
	}
	return text
}
