package nfsserver

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A machine without a client may have expired, or never have mounted. It may also have mounted from another address.
// Its client is then one that no longer renews its lease, and the server keeps that client while a request of it runs.

const (
	renewalPollInterval = time.Second
	// silenceTimeoutFactor times the server's lease time covers an idle client's renewal, and a silent one's expiry.
	silenceTimeoutFactor = 2
)

var silencePattern = regexp.MustCompile(`(?m)^seconds from last renew: (\d+)$`)

// WaitForRenewals returns nil once each client has renewed its lease or has unmounted. It returns an error that names
// a client that does neither. Before Linux 5.19, which does not show renewals, it only waits for two lease times.
func WaitForRenewals(ctx context.Context, directory string) error {
	leaseTime, err := readLeaseTime(directory)
	if err != nil {
		return err
	}
	startTime := time.Now()
	awaited, err := listClients(directory)
	if err != nil {
		return err
	}
	maps.DeleteFunc(awaited, func(_ string, client clientInfo) bool { return client.hasExpired })
	for len(awaited) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(renewalPollInterval):
		}
		elapsedTime := time.Since(startTime)
		isLate := elapsedTime >= silenceTimeoutFactor*leaseTime
		current, err := listClients(directory)
		if err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(awaited)) {
			client, exists := current[name]
			// The server counts whole seconds.
			hasRenewed := client.showsSilence && client.silence+time.Second < elapsedTime
			hasExpired := client.hasExpired || !exists && awaited[name].silence+2*renewalPollInterval >= leaseTime
			switch {
			case hasExpired || isLate && client.showsSilence && !hasRenewed:
				return fmt.Errorf("the client at %s has stopped renewing its lease", awaited[name].address)
			case !exists || hasRenewed || isLate:
				delete(awaited, name)
			default:
				awaited[name] = client
			}
		}
	}
	return nil
}

func readLeaseTime(directory string) (time.Duration, error) {
	content, err := os.ReadFile(filepath.Join(directory, "nfsv4leasetime"))
	if err != nil {
		return 0, err
	}
	seconds, err := strconv.Atoi(strings.TrimSpace(string(content)))
	return time.Duration(seconds) * time.Second, err
}

// parseSilence sets the fields of c that describe its lease.
func (c *clientInfo) parseSilence(info string) {
	c.hasExpired = strings.Contains(info, "\nstatus: courtesy\n")
	if match := silencePattern.FindStringSubmatch(info); match != nil {
		seconds, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
		c.silence, c.showsSilence = time.Duration(seconds)*time.Second, true
	}
}
