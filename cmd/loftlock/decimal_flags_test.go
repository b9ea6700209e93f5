package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestLeadingZeroOfAFlagIsNotOctal(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = append(commands, command.Commands()...)
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
				return
			}
			flagCount++
			if err := flag.Value.Set("0102"); err != nil || flag.Value.String() != "102" {
				t.Errorf("%s --%s 0102 = %s, %v; expected 102", command.CommandPath(), flag.Name, flag.Value, err)
			}
		})
	}
	if flagCount == 0 {
		t.Error("no integer flag was found")
	}
}
