package daemon

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// A child of the previous daemon's process holds its descriptors between fork and exec.
func TestStartWaitsForDescriptorsOfAForkedChild(t *testing.T) {
	t.Parallel()
	for name, acquire := range map[string]func(*config.Config) (io.Closer, error){
		"data_directory": func(c *config.Config) (io.Closer, error) { return LockDataDirectory(c.DataDirectory) },
		"listen":         func(c *config.Config) (io.Closer, error) { return net.Listen("tcp", c.Listen) },
		"metrics.listen": func(c *config.Config) (io.Closer, error) { return net.Listen("tcp", c.Metrics.Listen) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := createConfigs(t, 1)[0]
			settings.Metrics.Listen = reserveAddress(t)
			waitUntil(t, "the resource is acquired", func() bool {
				held, err := acquire(settings)
				if err == nil {
					time.AfterFunc(200*time.Millisecond, func() { _ = held.Close() })
				}
				return err == nil
			})
			connectClient(t, startDaemons(t, []*config.Config{settings})[0]).acquireLock("name")
		})
	}
}
