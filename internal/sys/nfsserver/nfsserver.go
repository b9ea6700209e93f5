// Package nfsserver ends the requests of a fenced client in Linux's NFS server, through the file system nfsd.
package nfsserver

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// DefaultDirectory is the usual mount point of the file system nfsd.
const DefaultDirectory = "/proc/fs/nfsd"

// expireCommand must arrive in one write, which returns once the client's running requests have ended and its sessions are gone.
const expireCommand = "expire\n"

// ExpireClients expires each client that has one of addresses, and returns their number. After it, the server runs no
// request that they have sent. That holds only for requests of a session, so it fails if the server also accepts others.
func ExpireClients(directory string, addresses []netip.Addr) (expiredCount int, err error) {
	if err := checkVersions(directory); err != nil {
		return 0, err
	}
	clients, err := listClients(directory)
	if err != nil {
		return 0, err
	}
	for clientDirectory, client := range clients {
		if !slices.ContainsFunc(addresses, func(other netip.Addr) bool { return normalize(other) == normalize(client.address) }) {
			continue
		}
		if err := expireClient(clientDirectory); err != nil && !hasEnded(clientDirectory, err) {
			return expiredCount, err
		}
		expiredCount++
	}
	return expiredCount, nil
}

// clientInfo is the content of a client's file info.
type clientInfo struct {
	address netip.Addr
	// silence is the time since the last renewal, if showsSilence is set.
	silence      time.Duration
	showsSilence bool
	// hasExpired says that the server keeps only the state of a client whose lease has ended.
	hasExpired bool
}

// listClients returns the clients by their directories.
func listClients(directory string) (map[string]clientInfo, error) {
	entries, err := os.ReadDir(filepath.Join(directory, "clients"))
	if err != nil {
		return nil, fmt.Errorf("list the NFS clients, which needs Linux 5.3: %w", err)
	}
	clients := make(map[string]clientInfo)
	for _, entry := range entries {
		clientDirectory := filepath.Join(directory, "clients", entry.Name())
		if client, err := readClientInfo(clientDirectory); err == nil {
			clients[clientDirectory] = client
		} else if !hasEnded(clientDirectory, err) {
			return nil, err
		}
	}
	return clients, nil
}

func normalize(address netip.Addr) netip.Addr { return address.Unmap().WithZone("") }

// hasEnded reports whether err results from the client's removal, which the server makes only after its requests.
func hasEnded(clientDirectory string, err error) bool {
	_, statErr := os.Stat(clientDirectory)
	return errors.Is(err, syscall.ENXIO) || errors.Is(statErr, fs.ErrNotExist)
}

// checkVersions returns an error if the server accepts a version before 4.1. The word "+4" stands for 4.0 unless "-4.0" follows.
func checkVersions(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, "versions"))
	if err != nil {
		return fmt.Errorf("%s is not the file system of a Linux NFS server: %w", directory, err)
	}
	words := strings.Fields(string(content))
	if slices.Contains(words, "+2") || slices.Contains(words, "+3") || !slices.Contains(words, "-4.0") {
		return fmt.Errorf("the NFS server has the versions %q, and cannot end the requests of those before 4.1: "+
			"set vers3=n and vers4.0=n in the section [nfsd] of /etc/nfs.conf", strings.Join(words, " "))
	}
	return nil
}

func readClientInfo(clientDirectory string) (clientInfo, error) {
	infoPath := filepath.Join(clientDirectory, "info")
	content, err := os.ReadFile(infoPath)
	if err != nil {
		return clientInfo{}, err
	}
	_, rest, _ := strings.Cut(string(content), "\naddress: \"")
	text, _, _ := strings.Cut(rest, "\"")
	address, err := netip.ParseAddrPort(text)
	if err != nil {
		return clientInfo{}, fmt.Errorf("%s has the address %q: %w", infoPath, text, err)
	}
	client := clientInfo{address: address.Addr()}
	client.parseSilence(string(content))
	return client, nil
}

func expireClient(clientDirectory string) error {
	control, err := os.OpenFile(filepath.Join(clientDirectory, "ctl"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = control.WriteString(expireCommand)
	return errors.Join(err, control.Close())
}
