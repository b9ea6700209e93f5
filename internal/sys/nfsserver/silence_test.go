package nfsserver

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASilentClientFailsTheWaitForRenewals(t *testing.T) {
	formatSilence := func(seconds int) string {
		return fmt.Sprintf("status: confirmed\nseconds from last renew: %d\n", seconds)
	}
	const courtesy = "status: courtesy\nseconds from last renew: 500\n"
	// selectInfo returns the info of a client that is silent until endSecond, and then has finalInfo.
	selectInfo := func(endSecond int, finalInfo string) func(int) string {
		return func(second int) string {
			if second < endSecond {
				return formatSilence(second + 10)
			}
			return finalInfo
		}
	}
	for name, test := range map[string]struct {
		// getInfo is empty once the client is gone.
		getInfo         func(second int) string
		isSilent        bool
		expectedSeconds int
	}{
		"idle":             {selectInfo(50, formatSilence(0)), false, 50},
		"unmounting":       {selectInfo(5, ""), false, 5},
		"expired earlier":  {selectInfo(0, courtesy), false, 0},
		"removed":          {selectInfo(85, ""), true, 85},
		"expiring":         {selectInfo(85, courtesy), true, 85},
		"running a write":  {selectInfo(1000, ""), true, 180},
		"of an old kernel": {selectInfo(0, "minor version: 2\n"), false, 180},
	} {
		directory := createMock(t, sessionVersions, "192.0.2.7:801")
		synctest.Test(t, func(t *testing.T) {
			updateClient := func(second int) {
				err := os.WriteFile(directory+"/nfsv4leasetime", []byte("90\n"), 0o600)
				if info := test.getInfo(second); info == "" {
					err = errors.Join(err, os.RemoveAll(directory+"/clients/0"))
				} else {
					err = errors.Join(err, os.WriteFile(directory+"/clients/0/info", []byte("clientid: 0x0\naddress: \"192.0.2.7:801\"\n"+info), 0o600))
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			updateClient(0)
			result, second := make(chan error, 1), 0
			go func() { result <- WaitForRenewals(t.Context(), directory) }()
			for synctest.Wait(); len(result) == 0; synctest.Wait() {
				second++
				updateClient(second)
				time.Sleep(time.Second)
			}
			if err := <-result; (err != nil) != test.isSilent || err != nil && !strings.Contains(err.Error(), "192.0.2.7") || second != test.expectedSeconds {
				t.Errorf("client %s: error %v after %d s, expected %d s and isSilent = %v", name, err, second, test.expectedSeconds, test.isSilent)
			}
		})
	}
}
