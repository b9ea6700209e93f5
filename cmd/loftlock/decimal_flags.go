package main

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue is an integer flag for which a leading zero does not select base 8.
type decimalValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v decimalValue) Set(text string) error {
	if signed, err := strconv.ParseInt(text, 10, 64); err == nil {
		text = strconv.FormatInt(signed, 10)
	} else if unsigned, err := strconv.ParseUint(text, 10, 64); err == nil {
		text = strconv.FormatUint(unsigned, 10)
	}
	return v.Value.Set(text)
}

// makeIntegerFlagsDecimal applies decimalValue to the integer flags of command and its subcommands.
func makeIntegerFlagsDecimal(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if baseType := strings.TrimRight(flag.Value.Type(), "0123456789"); baseType == "int" || baseType == "uint" {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
	for _, subcommand := range command.Commands() {
		makeIntegerFlagsDecimal(subcommand)
	}
}
