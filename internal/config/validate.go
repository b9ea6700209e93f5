package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

const (
	minFailureTimeout = 100 * time.Millisecond
	maxFailureTimeout = time.Hour
	// maxDuration keeps sums of durations and clock readings from overflowing.
	maxDuration   = 100_000 * time.Hour
	maxNameLength = 253
	// maxDomainLength bounds rack and site, which every view repeats for each member.
	maxDomainLength = 63
	// A socket address has 107 bytes, of which the mounts' socket needs 6 for its suffix. A longer
	// path is reached through its directory's descriptor, which leaves maxSocketNameLength.
	maxSocketPathLength = 101
	maxSocketNameLength = 80
)

// hostNamePattern matches labels of up to 63 characters.
var hostNamePattern = regexp.MustCompile(`^(\w[\w-]{0,62}\.)*\w[\w-]{0,62}\.?$`)

// Normalize checks every value and brings it into its canonical form: keywords
// in lower case, addresses with a port, and a Name. It may be called repeatedly.
func (c *Config) Normalize() error {
	switch {
	case c.Node == 0 && !c.IsNodeAutomatic:
		return errors.New(`node is not set: expected this node's number, from 1, or "auto" on a worker`)
	case c.MemoryCap <= 0:
		return fmt.Errorf("memory_cap is %d: expected a size such as \"1.5GB\"", c.MemoryCap)
	case c.Socket.MaxConnections < 1 || c.Socket.MaxConnections >= math.MaxUint16:
		return fmt.Errorf("socket.max_connections is %d: expected 1 to %d", c.Socket.MaxConnections, math.MaxUint16-1)
	}
	_, modeError := c.Socket.ParseMode()
	return cmp.Or(
		checkPath("key_file", c.KeyFile),
		checkPath("data_directory", c.DataDirectory),
		c.checkQuorumFile(),
		c.checkSocketPath(),
		c.normalizeAddresses(),
		c.checkAutomaticValues(),
		c.normalizeName(),
		normalizeDomain("rack", &c.Rack),
		normalizeDomain("site", &c.Site),
		checkDuration("failure_timeout", c.FailureTimeout, minFailureTimeout, maxFailureTimeout),
		checkOptionalDuration("deadlock_timeout", c.DeadlockTimeout),
		checkDuration("drain_timeout", c.DrainTimeout, time.Millisecond, maxDuration),
		checkOptionalDuration("restart_timeout", c.RestartTimeout),
		checkOptionalDuration("log.slow_wait", c.Log.SlowWait),
		modeError,
		c.Fence.normalize(),
		normalizeKeyword("log.level", &c.Log.Level, "debug", "info", "warn", "error"),
		normalizeKeyword("log.format", &c.Log.Format, "text", "json"),
	)
}

func checkPath(key, path string) error {
	isTooLong := func(name string) bool { return len(name) > unix.NAME_MAX }
	if path == "" || len(path) >= unix.PathMax || slices.ContainsFunc(strings.Split(path, "/"), isTooLong) ||
		strings.ContainsFunc(path, unicode.IsControl) {
		return fmt.Errorf("%s %.80q is invalid: expected 1 to %d bytes without control characters, and at most %d for each name",
			key, path, unix.PathMax-1, unix.NAME_MAX)
	}
	return nil
}

func (c *Config) checkQuorumFile() error {
	switch {
	case c.QuorumFile == "":
		return nil
	case strings.HasPrefix(filepath.Clean(c.QuorumFile)+"/", filepath.Clean(c.DataDirectory)+"/"):
		return fmt.Errorf("quorum_file %q is in data_directory, so a restore would include it: choose a path on the shared storage",
			c.QuorumFile)
	}
	return checkPath("quorum_file", c.QuorumFile)
}

func (c *Config) checkSocketPath() error {
	path := c.Socket.Path
	switch _, name := filepath.Split(path); {
	case name == "" || name == "." || name == ".." || len(name) > maxSocketNameLength && len(path) > maxSocketPathLength:
		return fmt.Errorf("socket.path %.80q is invalid: expected a last component that names a file, of at most %d bytes",
			path, maxSocketNameLength)
	case strings.HasPrefix(filepath.Clean(c.DataDirectory)+"/", filepath.Clean(path)+"/"):
		return fmt.Errorf("socket.path %q is data_directory, or a directory above it", path)
	}
	return checkPath("socket.path", path)
}

func (c *Config) normalizeName() error {
	if c.Name == "" {
		c.Name, _, _ = net.SplitHostPort(c.Address)
	}
	return checkLabel("name", c.Name, maxNameLength)
}

// normalizeDomain ignores letter case, because two spellings of one rack would count as independent failure domains.
func normalizeDomain(key string, value *string) error {
	*value = strings.ToLower(strings.TrimSpace(*value))
	return checkLabel(key, *value, maxDomainLength)
}

func checkLabel(key, value string, maxLength int) error {
	isInvalid := func(character rune) bool { return !unicode.IsGraphic(character) || unicode.IsSpace(character) }
	if len(value) > maxLength || strings.ContainsFunc(value, isInvalid) {
		return fmt.Errorf("%s %.300q is invalid: expected at most %d bytes without spaces or control characters",
			key, value, maxLength)
	}
	return nil
}

func (c *Config) normalizeAddresses() (err error) {
	if strings.EqualFold(strings.TrimSpace(c.Address), Automatic) {
		c.Address = Automatic
	} else if c.Address, err = NormalizeAddress(c.Address); err != nil {
		return fmt.Errorf("address: %w", err)
	}
	for index, seed := range c.Seeds {
		if c.Seeds[index], err = NormalizeAddress(seed); err != nil {
			return fmt.Errorf("seeds: %w", err)
		}
	}
	overrides := make(map[string]string, len(c.AddressOverrides))
	for original, replacement := range c.AddressOverrides {
		if original, err = NormalizeAddress(original); err == nil && overrides[original] != "" {
			err = fmt.Errorf("two keys name %s", original)
		} else if err == nil {
			overrides[original], err = NormalizeAddress(replacement)
		}
		if err != nil {
			return fmt.Errorf("address_overrides: %w", err)
		}
	}
	c.AddressOverrides = overrides
	return cmp.Or(normalizeListenAddress("listen", &c.Listen), normalizeListenAddress("metrics.listen", &c.Metrics.Listen),
		c.checkPortConflict())
}

func (c *Config) checkPortConflict() error {
	peerHost, peerPort, _ := net.SplitHostPort(c.GetListenAddress())
	metricsHost, metricsPort, _ := net.SplitHostPort(c.Metrics.Listen)
	isWildcard := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	if peerPort == metricsPort && peerPort != "0" &&
		(peerHost == metricsHost || isWildcard(peerHost) || isWildcard(metricsHost)) {
		return fmt.Errorf("metrics.listen is %q, and the peers' connections need port %s", c.Metrics.Listen, peerPort)
	}
	return nil
}

// NormalizeAddress returns a node's address as host:port in lower case. The port
// defaults to DefaultPort.
func NormalizeAddress(address string) (string, error) {
	trimmed := strings.TrimSpace(address)
	host, port, err := net.SplitHostPort(trimmed)
	if err != nil {
		host, port, err = net.SplitHostPort(trimmed + ":" + DefaultPort)
	}
	if err != nil { // An IPv6 address without a port needs no brackets.
		host, port = trimmed, DefaultPort
	}
	portNumber, err := strconv.ParseUint(port, 10, 16)
	if !isValidHost(host) || net.ParseIP(host).IsUnspecified() || err != nil || portNumber == 0 {
		return "", fmt.Errorf("%.300q is invalid: expected a HOST or HOST:PORT that other nodes can reach", address)
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(portNumber, 10)), nil
}

// isValidHost reports whether host is a name or the IP address of one machine. Digits alone are a mistyped address.
func isValidHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsMulticast() && !net.IPv4bcast.Equal(ip.AsSlice()) &&
			(ip.Zone() == "" || len(ip.Zone()) < unix.IFNAMSIZ && hostNamePattern.MatchString(ip.Zone()))
	}
	return len(host) <= maxNameLength && hostNamePattern.MatchString(host) && strings.Trim(host, "0123456789.") != ""
}

func normalizeListenAddress(key string, address *string) error {
	if *address = strings.TrimSpace(*address); *address == "" {
		return nil
	}
	host, port, err := net.SplitHostPort(*address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil || port == "" || host != "" && !isValidHost(host) {
		return fmt.Errorf("%s is %.300q: expected HOST:PORT or :PORT", key, *address)
	}
	return nil
}

// GetListenAddress returns the address to bind for peer connections.
func (c *Config) GetListenAddress() string {
	_, port, _ := net.SplitHostPort(c.Address)
	return cmp.Or(c.Listen, ":"+cmp.Or(port, DefaultPort))
}

// ParseMode returns the socket's permission bits.
func (s *Socket) ParseMode() (fs.FileMode, error) {
	mode, err := strconv.ParseUint(s.Mode, 8, 9)
	if err != nil {
		return 0, fmt.Errorf("socket.mode is %q: expected octal permissions such as \"0660\"", s.Mode)
	}
	return fs.FileMode(mode), nil
}

// GetLevel returns the level of a normalized Log.
func (l *Log) GetLevel() (level slog.Level) {
	_ = level.UnmarshalText([]byte(l.Level)) // Normalize admits only slog's names
	return level
}

func (f *Fence) normalize() error {
	f.Method = fence.Method(strings.ToLower(strings.TrimSpace(string(f.Method))))
	err := cmp.Or(
		checkOptionalDuration("fence.post_fence_timeout", f.PostFenceTimeout),
		checkOptionalDuration("fence.status_interval", f.StatusInterval))
	for index := range f.Devices {
		device := &f.Devices[index]
		device.Action = strings.ToLower(strings.TrimSpace(device.Action))
		device.Protocol = strings.ToLower(strings.TrimSpace(device.Protocol))
		err = cmp.Or(err, checkOptionalDuration("fence.device.timeout", device.Timeout))
	}
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(f.AllowedCommands, func(allowed FenceCommand) bool { return allowed.Agent == "" }); index >= 0 {
		return fmt.Errorf("table %d of [[fence.allow]] has no agent", index+1)
	}
	if err := f.GetConfig().Validate(); err != nil {
		return fmt.Errorf("[fence]: %w", err)
	}
	return nil
}

func normalizeKeyword(key string, value *string, keywords ...string) error {
	keyword := strings.ToLower(strings.TrimSpace(*value))
	if !slices.Contains(keywords, keyword) {
		return fmt.Errorf("%s is %q: expected one of %s", key, *value, strings.Join(keywords, ", "))
	}
	*value = keyword
	return nil
}

// checkDuration also catches a number without a unit, which TOML decodes as nanoseconds.
func checkDuration(key string, value, minimum, maximum time.Duration) error {
	if value < minimum {
		return fmt.Errorf("%s is %v: expected at least %v, as a string with a unit such as \"6s\"", key, value, minimum)
	} else if value > maximum {
		return fmt.Errorf("%s is %v: expected at most %v", key, value, maximum)
	}
	return nil
}

// checkOptionalDuration also accepts zero.
func checkOptionalDuration(key string, value time.Duration) error {
	if value == 0 {
		return nil
	}
	return checkDuration(key, value, time.Millisecond, maxDuration)
}
