package daemon

import (
	"io"
	"log/slog"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// NewLogger returns the logger that settings describe. Both formats escape
// control characters in values, so users' text belongs in attributes, never in messages.
func NewLogger(output io.Writer, settings config.Log) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.GetLevel()}
	if settings.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
