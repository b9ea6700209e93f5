package daemon

import (
	"context"
	"log/slog"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// CheckHost makes the checks of Start that depend on this machine, and changes nothing:
// the key, the paths, the users, the groups and the fence configuration.
func CheckHost(ctx context.Context, settings *config.Config, logger *slog.Logger) error {
	if _, err := config.ReadKey(settings.KeyFile); err != nil {
		return err
	}
	if err := settings.CheckPaths(); err != nil {
		return err
	}
	if _, err := newAccessPolicy(settings.Socket); err != nil {
		return err
	}
	_, err := prepareFenceConfig(ctx, settings, logger)
	return err
}
