package fence

import (
	"regexp"
	"slices"
	"strings"
)

const (
	// minUnknownSecretLength keeps flag values such as "1" from being redacted.
	minUnknownSecretLength = 4
	// minEmbeddedSecretLength is the length from which a secret is also redacted inside a longer word.
	// A shorter one occurs there by chance, and the rest of the word would reveal it.
	minEmbeddedSecretLength = 8
)

var (
	secretKeyPattern = regexp.MustCompile(`(?i)pass|secret|token|key|community|credential|_kg$`)
	publicKeyPattern = regexp.MustCompile(`(?i)^(auth|devices|ip|ipaddr|ipport|login|method|nodename|plug|port|` +
		`privlvl|type|user|username|.*[_-](file|path|timeout|wait))$`)
	// logPrefixPattern matches the two formats in which the ClusterLabs library logs each message.
	logPrefixPattern = regexp.MustCompile(`^([A-Z]+:root:|[\d-]{10} [\d:,]+ [A-Z]+: )`)
	// boilerplatePattern matches the lines that name no cause, such as warnings about the keys for custom agents.
	boilerplatePattern = regexp.MustCompile(`^$|^Please use '-h'|Ignoring unknown option '(node|incarnation)=|` +
		`: DeprecationWarning: |^  (from \S+ )?import `)
)

// condenseOutput removes repeated lines and boilerplate, which would displace the cause from an error.
func condenseOutput(output string) string {
	var lines []string
	for line := range strings.Lines(output) {
		line = logPrefixPattern.ReplaceAllString(strings.TrimSuffix(line, "\n"), "")
		if !boilerplatePattern.MatchString(line) {
			lines = append(lines, line)
		}
	}
	return strings.Join(slices.Compact(lines), "\n")
}

func (d Device) isSecret(key, value string) bool {
	if _, isBoolean := parseBoolean(value); !secretKeyPattern.MatchString(key) {
		return len(value) >= minUnknownSecretLength && !isBoolean && !publicKeyPattern.MatchString(key)
	}
	isReservationKey := key == "key" && d.Traits.ReservationProgram != ""
	return value != "" && !isReservationKey
}

// redactSecrets removes from output every parameter value that is not known to
// be public. Agents in verbose mode print their parameters.
func (d Device) redactSecrets(output string) string {
	var secrets []string
	for key, value := range d.Parameters {
		if value = trimValue(value); d.isSecret(key, value) {
			secrets = append(secrets, value)
		}
	}
	// A secret that contains another one must match first.
	slices.SortFunc(secrets, func(a, b string) int { return len(b) - len(a) })
	var result strings.Builder
	for offset := 0; offset < len(output); {
		index := slices.IndexFunc(secrets, func(secret string) bool { return hasSecretAt(output, offset, secret) })
		if index < 0 {
			result.WriteByte(output[offset])
			offset++
		} else {
			result.WriteString("[redacted]")
			offset += len(secrets[index])
		}
	}
	return result.String()
}

func hasSecretAt(output string, offset int, secret string) bool {
	if !strings.HasPrefix(output[offset:], secret) {
		return false
	}
	isWordByte := func(index int) bool {
		if index < 0 || index >= len(output) {
			return false
		}
		character := output[index]
		return character == '_' || 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' ||
			'0' <= character && character <= '9'
	}
	followsFlag := offset >= 2 && output[offset-2] == '-' // as in -Psecret
	isWord := (followsFlag || !isWordByte(offset-1)) && !isWordByte(offset+len(secret))
	return isWord || len(secret) >= minEmbeddedSecretLength
}
