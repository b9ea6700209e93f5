//go:build manual

package main

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"
)

// The build tag keeps the Markdown converter out of the shipped binary.

func init() { commandConstructors = append(commandConstructors, newManualCommand) }

func newManualCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "manual DIRECTORY",
		Short:  "Write a manual page for each command",
		Hidden: true,
		Args:   requireArguments("DIRECTORY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			convertHelpToMarkdown(command.Root())
			header := &doc.GenManHeader{Section: "1", Source: "Loftlock", Manual: "Loftlock Manual"}
			return doc.GenManTree(command.Root(), header, arguments[0])
		},
	}
}

var indentedBlockPattern = regexp.MustCompile(`(?m)(^  .*\n)+`)

// convertHelpToMarkdown makes code blocks of indented lines, which would otherwise be filled as a paragraph.
func convertHelpToMarkdown(command *cobra.Command) {
	command.DisableAutoGenTag = true
	command.Long = strings.TrimSpace(indentedBlockPattern.ReplaceAllString(command.Long+"\n", "\n```\n$0```\n"))
	for _, child := range command.Commands() {
		convertHelpToMarkdown(child)
	}
}
