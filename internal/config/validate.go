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
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

const (
	minFailureTimeout = 100 * time.Millisecond
	maxNameLength     = 253
)

// Normalize checks every value and brings it into its canonical form: keywords
// in lower case, addresses with a port, and a Name. It may be called repeatedly.
func (c *Config) Normalize() error {
	switch {
	case c.Node == 0:
		return errors.New("node is not set: expected this node's number, from 1")
	case c.KeyFile == "" || c.DataDirectory == "" || c.Socket.Path == "":
		return errors.New("key_file, data_directory and socket.path must not be empty")
	case c.MemoryCap <= 0:
		return fmt.Errorf("memory_cap is %d: expected a size such as \"1.5GB\"", c.MemoryCap)
	case c.Socket.MaxConnections < 1 || c.Socket.MaxConnections >= math.MaxUint16:
		return fmt.Errorf("socket.max_connections is %d: expected 1 to %d", c.Socket.MaxConnections, math.MaxUint16-1)
	}
	_, modeError := c.Socket.ParseMode()
	return cmp.Or(
		c.normalizeAddresses(),
		c.normalizeName(),
		checkDuration("failure_timeout", c.FailureTimeout, minFailureTimeout),
		checkOptionalDuration("deadlock_timeout", c.DeadlockTimeout),
		checkDuration("drain_timeout", c.DrainTimeout, time.Millisecond),
		checkOptionalDuration("restart_timeout", c.RestartTimeout),
		modeError,
		c.Fence.normalize(),
		normalizeKeyword("log.level", &c.Log.Level, "debug", "info", "warn", "error"),
		normalizeKeyword("log.format", &c.Log.Format, "text", "json"),
	)
}

func (c *Config) normalizeName() error {
	if c.Name == "" {
		c.Name, _, _ = net.SplitHostPort(c.Address)
	}
	isInvalid := func(character rune) bool { return !unicode.IsGraphic(character) || unicode.IsSpace(character) }
	if len(c.Name) > maxNameLength || strings.ContainsFunc(c.Name, isInvalid) {
		return fmt.Errorf("name %q is invalid: expected at most %d bytes without spaces or control characters",
			c.Name, maxNameLength)
	}
	return nil
}

func (c *Config) normalizeAddresses() (err error) {
	if c.Address, err = NormalizeAddress(c.Address); err != nil {
		return fmt.Errorf("address: %w", err)
	}
	for index, seed := range c.Seeds {
		if c.Seeds[index], err = NormalizeAddress(seed); err != nil {
			return fmt.Errorf("seeds: %w", err)
		}
	}
	overrides := make(map[string]string, len(c.AddressOverrides))
	for original, replacement := range c.AddressOverrides {
		if original, err = NormalizeAddress(original); err == nil {
			overrides[original], err = NormalizeAddress(replacement)
		}
		if err != nil {
			return fmt.Errorf("address_overrides: %w", err)
		}
	}
	c.AddressOverrides = overrides
	return cmp.Or(checkListenAddress("listen", c.Listen), checkListenAddress("metrics.listen", c.Metrics.Listen))
}

// NormalizeAddress returns a node's address as host:port in lower case. The port
// defaults to DefaultPort.
func NormalizeAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(strings.TrimSpace(address))
	if err != nil {
		host, port = strings.Trim(address, " \t[]"), DefaultPort
	}
	ip, ipError := netip.ParseAddr(host)
	isInvalid := func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-._", character)
	}
	isHostName := strings.Trim(host, ".") != "" && !strings.ContainsFunc(host, isInvalid)
	portNumber, portError := strconv.ParseUint(port, 10, 16)
	if ipError != nil && !isHostName || ip.IsUnspecified() || portError != nil || portNumber == 0 {
		return "", fmt.Errorf("%q is invalid: expected a HOST or HOST:PORT that other nodes can reach", address)
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(portNumber, 10)), nil
}

func checkListenAddress(key, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil && address != "" {
		return fmt.Errorf("%s is %q: expected HOST:PORT or :PORT", key, address)
	}
	return nil
}

// GetListenAddress returns the address to bind for peer connections.
func (c *Config) GetListenAddress() string {
	_, port, _ := net.SplitHostPort(c.Address)
	return cmp.Or(c.Listen, ":"+port)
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
func checkDuration(key string, value, minimum time.Duration) error {
	if value < minimum {
		return fmt.Errorf("%s is %v: expected at least %v, as a string with a unit such as \"6s\"", key, value, minimum)
	}
	return nil
}

// checkOptionalDuration also accepts zero.
func checkOptionalDuration(key string, value time.Duration) error {
	if value == 0 {
		return nil
	}
	return checkDuration(key, value, time.Millisecond)
}
