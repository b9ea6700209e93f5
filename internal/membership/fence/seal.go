package fence

import (
	"crypto/cipher"
	"encoding/json"
	"errors"
	"maps"
	"regexp"
)

var (
	// credentialKeyPattern is narrower than secretKeyPattern, because a new cluster key makes sealed values unreadable.
	credentialKeyPattern = regexp.MustCompile(`(?i)pass|pwd|secret|token|community|credential|_kg$|(api|auth)[_-]?key`)
	// referenceKeyPattern matches the parameters that only say where a credential is.
	referenceKeyPattern = regexp.MustCompile(`(?i)(script|file|path)$`)

	errSealed = errors.New("its credentials were stored under another cluster key: " +
		"power the node off, and run `loftlock fence ack`")
)

// SealCredentials returns d with its credentials moved from Parameters to SealedParameters.
// aead must generate its own nonces.
func (d Device) SealCredentials(aead cipher.AEAD) (sealed Device, hasChanged bool) {
	credentials, others := map[string]string{}, map[string]string{}
	for key, value := range d.Parameters {
		if credentialKeyPattern.MatchString(key) && !referenceKeyPattern.MatchString(key) {
			credentials[key] = value
		} else {
			others[key] = value
		}
	}
	if len(credentials) > 0 {
		data, _ := json.Marshal(credentials) // A map of strings has no invalid value.
		//nolint:gosec // aead generates the nonce.
		d.Parameters, d.SealedParameters = others, aead.Seal(nil, nil, data, nil)
	}
	return d, len(credentials) > 0
}

// UnsealCredentials undoes SealCredentials. With another key it changes nothing, and each action of d then fails.
func (d Device) UnsealCredentials(aead cipher.AEAD) (unsealed Device, hasChanged bool) {
	parameters := map[string]string{}
	data, err := aead.Open(nil, nil, d.SealedParameters, nil)
	if err != nil || json.Unmarshal(data, &parameters) != nil {
		return d, false
	}
	maps.Copy(parameters, d.Parameters)
	d.Parameters, d.SealedParameters = parameters, nil
	return d, true
}
