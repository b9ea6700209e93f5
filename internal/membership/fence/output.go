package fence

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// minUnknownSecretLength keeps flag values such as "1" from being redacted.
	minUnknownSecretLength = 4
	// minEmbeddedSecretLength is the length from which a secret is also redacted inside a longer word.
	// A shorter one occurs there by chance, and the rest of the word would reveal it.
	minEmbeddedSecretLength = 8
	// secretScriptTimeout bounds a script that is run to learn which secret to redact.
	secretScriptTimeout = 2 * time.Second
)

var (
	secretKeyPattern = regexp.MustCompile(`(?i)pass|secret|token|key|community|credential|_kg$`)
	publicKeyPattern = regexp.MustCompile(`(?i)^(auth|devices|ip|ipaddr|ipport|login|method|nodename|plug|port|` +
		`privlvl|type|user|username|.*[_-](file|path|timeout|wait))$`)
	// logPrefixPattern matches the two formats in which the ClusterLabs library logs each message.
	logPrefixPattern = regexp.MustCompile(`^([A-Z]+:root:|[\d-]{10} [\d:,]+ [A-Z]+: )`)
	// errorLinePattern matches the first line of each error that the library logs.
	errorLinePattern = regexp.MustCompile(`(?m)^(ERROR:root:|[\d-]{10} [\d:,]+ ERROR: ).*$`)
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

// sanitizeOutput returns the part of an agent's output that an error may quote.
func (d Device) sanitizeOutput(ctx context.Context, output string, target Target) string {
	// A verbose agent logs its commands and its sessions with the device, which have secrets in any encoding.
	if slices.ContainsFunc(strings.Split(output, "\n"), isDebugLine) {
		output = strings.Join(errorLinePattern.FindAllString(output, -1), "\n")
	}
	var scriptSecrets []string
	for key, value := range d.Parameters {
		if output != "" && strings.HasSuffix(key, "script") && secretKeyPattern.MatchString(key) {
			arguments := []string{shellPath, "-c", "exec 2>/dev/null; " + trimValue(value) + "\nexit 0"}
			printed, err := runProgram(context.WithoutCancel(ctx), arguments, "", target, secretScriptTimeout)
			if err != nil {
				return fmt.Sprintf("[withheld, because %s has failed: %v]", key, err)
			}
			scriptSecrets = append(scriptSecrets, strings.Split(printed, "\n")...)
		}
	}
	return d.redactSecrets(condenseOutput(output), scriptSecrets...)
}

func isDebugLine(line string) bool {
	prefix := logPrefixPattern.FindString(line)
	return strings.Contains(prefix, "DEBUG") || strings.Contains(prefix, "INFO")
}

// listQuotedForms returns secret as it is, and as a shell or Python prints it between quotes.
func listQuotedForms(secret string) []string {
	escaped := strings.ReplaceAll(secret, `\`, `\\`)
	return []string{
		secret, strings.ReplaceAll(secret, `'`, `'"'"'`), strings.ReplaceAll(secret, `'`, `'\''`),
		escaped, strings.ReplaceAll(escaped, `'`, `\'`), strings.ReplaceAll(escaped, `"`, `\"`),
	}
}

// redactSecrets removes scriptSecrets from output, and every parameter value that is not known to be public.
func (d Device) redactSecrets(output string, scriptSecrets ...string) string {
	var secrets []string
	for _, secret := range scriptSecrets {
		if secret = strings.TrimSpace(secret); secret != "" {
			secrets = append(secrets, listQuotedForms(secret)...)
		}
	}
	for key, value := range d.Parameters {
		if value = trimValue(value); d.isSecret(key, value) {
			secrets = append(secrets, listQuotedForms(value)...)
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
