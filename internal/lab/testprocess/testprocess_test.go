package testprocess

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

func TestCleanupKillsOrphanInAnotherSession(t *testing.T) {
	pidPath := filepath.Join(t.TempDir(), "pid")
	var orphanPID int
	t.Run("job", func(t *testing.T) {
		<-Start(t, exec.Command("sh", "-c", `setsid sh -c 'echo $$ >"$0"; sleep 300; true' "$0" &`, pidPath))
		testwait.Until(t, "the orphan has written its PID", func() bool {
			content, _ := os.ReadFile(pidPath)
			_, err := fmt.Sscanf(string(content), "%d\n", &orphanPID)
			return err == nil
		})
	})
	testwait.Until(t, "the orphan has exited", func() bool {
		stat, err := procfs.ReadStat(orphanPID)
		return err != nil || stat.State == 'Z'
	})
}
