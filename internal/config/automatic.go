package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// This file has the values that differ between the machines of one image.

const (
	// Automatic is the value of node and of address with which a worker finds its own.
	Automatic = "auto"
	// AddressFileSuffix follows the socket's path in the name of the file with the automatic address of a member.
	// Its successor must advertise the same host, whichever seeds' names resolve.
	AddressFileSuffix = ".address"
	// routeTimeout bounds the look-up of the seeds' host names.
	routeTimeout = 10 * time.Second
	// unreadMachineID stands for the machine ID in the checks that precede ResolveHost.
	unreadMachineID = "unread"
)

// nodeSetting decodes the key node into its Config.
type nodeSetting struct{ config *Config }

// UnmarshalTOML implements toml.Unmarshaler.
func (s *nodeSetting) UnmarshalTOML(value any) error {
	if text, isText := value.(string); isText && strings.EqualFold(strings.TrimSpace(text), Automatic) {
		s.config.IsNodeAutomatic = true
	} else if number, isNumber := value.(int64); isNumber && number >= 0 && number <= math.MaxUint32 {
		s.config.Node = uint32(number)
	} else {
		return fmt.Errorf(`node is %.80q: expected a number from 1 to %d without quotes, or "auto"`, fmt.Sprint(value), uint32(math.MaxUint32))
	}
	return nil
}

func (c *Config) checkAutomaticValues() error {
	usesNumber := func(device fence.Device) bool { return device.HasPlaceholder("{node}") }
	switch {
	case !c.IsNodeAutomatic && c.Address != Automatic:
	case c.Role != view.RoleWorker:
		return errors.New(`node or address is "auto", which needs role = "worker"`)
	case len(c.Seeds) == 0:
		return errors.New(`node or address is "auto", which needs seeds`)
	case c.IsNodeAutomatic && c.Node != 0:
		return fmt.Errorf(`node is both "auto" and %d`, c.Node)
	case c.IsNodeAutomatic && slices.ContainsFunc(c.Fence.GetConfig().Devices, usesNumber):
		return errors.New(`a fence device uses {node}, which identifies no machine with node = "auto": use {machine_id}, {name} or {host}`)
	}
	return nil
}

func (f *Fence) getMachineID() string {
	if f.MachineIDFile == "" {
		return ""
	}
	return cmp.Or(f.MachineID, unreadMachineID)
}

// ResolveHost returns a copy of the normalized c with this machine's address, name and machine ID.
func (c *Config) ResolveHost(ctx context.Context) (*Config, error) {
	resolved := *c
	if path := c.Fence.MachineIDFile; path != "" {
		content, _, err := readSmallFile(path)
		if err != nil {
			return nil, fmt.Errorf("fence.machine_id_file: %w", err)
		}
		if resolved.Fence.MachineID = strings.TrimSpace(string(content)); resolved.Fence.MachineID == "" {
			return nil, fmt.Errorf("fence.machine_id_file %q is empty", path)
		}
		if err := resolved.Fence.GetConfig().Validate(); err != nil {
			return nil, fmt.Errorf("fence.machine_id_file %q: %w", path, err)
		}
	}
	if c.Address != Automatic {
		return &resolved, nil
	}
	host, port, _ := net.SplitHostPort(c.GetListenAddress()) // Normalize has checked it.
	var err error
	if ip := net.ParseIP(host); ip == nil || ip.IsUnspecified() {
		if host = c.readPreviousHost(); host == "" {
			if host, err = c.findSourceHost(ctx); err != nil {
				return nil, err
			}
		}
	}
	portNumber, err := net.LookupPort("tcp", port)
	if resolved.Address = net.JoinHostPort(host, fmt.Sprint(portNumber)); c.Name == "" && err == nil {
		resolved.Name, err = os.Hostname()
	}
	return &resolved, cmp.Or(err, resolved.normalizeName())
}

// readPreviousHost returns the IP address in the file with AddressFileSuffix if this machine still has it, or "".
func (c *Config) readPreviousHost() string {
	content, _, _ := readSmallFile(c.Socket.Path + AddressFileSuffix) // A missing file has no address.
	host, _, _ := net.SplitHostPort(string(content))
	ipText, _, _ := strings.Cut(host, "%")
	addresses, _ := net.InterfaceAddrs() // After a failure, the routes decide.
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP && network.IP.Equal(net.ParseIP(ipText)) {
			return host
		}
	}
	return ""
}

// findSourceHost returns the local IP address of the route to the first seed whose name resolves. It sends no packet.
// A seed that is retired or whose name server is silent delays nothing.
func (c *Config) findSourceHost(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	type route struct {
		host string
		err  error
	}
	routes := make(chan route, len(c.Seeds))
	for _, seed := range c.Seeds {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "udp", cmp.Or(c.AddressOverrides[seed], seed))
			if err != nil {
				routes <- route{err: err}
				return
			}
			defer conn.Close()
			host, _, err := net.SplitHostPort(conn.LocalAddr().String())
			routes <- route{host, err}
		}()
	}
	var errs []error
	var loopbackHost string
	for range c.Seeds {
		switch result := <-routes; {
		case result.err != nil:
			errs = append(errs, result.err)
		case net.ParseIP(result.host).IsLoopback(): // /etc/hosts may map one seed to it by mistake.
			loopbackHost = result.host
		default:
			return result.host, nil
		}
	}
	if loopbackHost == "" {
		return "", fmt.Errorf(`address is "auto", and this machine has no route to any of the seeds: %w`, errors.Join(errs...))
	}
	return loopbackHost, nil
}
