package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// SetClusterKey has Save encrypt the members' fence credentials, and Load decrypt them. It must precede both.
// Without it they pass through as they are. Load also tries otherKeys.
func (s *File) SetClusterKey(clusterKey []byte, otherKeys ...[]byte) {
	s.credentialCipher, s.otherCiphers, s.sealedConfigs = newCredentialCipher(clusterKey), nil, nil
	for _, key := range otherKeys {
		s.otherCiphers = append(s.otherCiphers, newCredentialCipher(key))
	}
}

// unsealCredentials decrypts the credentials of device with primary, or else with one of the other keys.
func (s *File) unsealCredentials(device fence.Device, primary cipher.AEAD) (fence.Device, bool) {
	for _, aead := range append([]cipher.AEAD{primary}, s.otherCiphers...) {
		if unsealed, hasChanged := device.UnsealCredentials(aead); hasChanged {
			return unsealed, true
		}
	}
	return device, false
}

func newCredentialCipher(clusterKey []byte) cipher.AEAD {
	const keyLength = 32
	key, err := hkdf.Key(sha256.New, clusterKey, nil, "loftlock fence credentials", keyLength)
	requireSuccess(err)
	block, err := aes.NewCipher(key)
	requireSuccess(err)
	aead, err := cipher.NewGCMWithRandomNonce(block)
	requireSuccess(err)
	return aead
}

// convertedConfigs maps the immutable configurations of a state's members to their conversions.
type convertedConfigs map[*fence.Config]*fence.Config

// convertDevices returns stored with the result of convert for each device in its log. It reuses earlier, which is
// the second result of a call with the same function, or nil.
func (s *File) convertDevices(
	stored *State, earlier convertedConfigs, convert func(fence.Device, cipher.AEAD) (fence.Device, bool),
) (*State, convertedConfigs) {
	if s.credentialCipher == nil || stored == nil || stored.Log == nil || stored.Log.State == nil {
		return stored, nil
	}
	configs := make(convertedConfigs, len(earlier))
	convertRecords := func(records []replicated.Record) (hasChanged bool) {
		for index := range records {
			original := records[index].Fence
			if original == nil {
				continue
			} else if known := earlier[original]; known != nil { // An entry's configurations are new at each call.
				records[index].Fence, configs[original] = known, known
				continue
			}
			config := *records[index].Fence
			config.Devices = nil
			for _, device := range records[index].Fence.Devices {
				converted, isConverted := convert(device, s.credentialCipher)
				config.Devices, hasChanged = append(config.Devices, converted), hasChanged || isConverted
			}
			records[index].Fence, configs[original] = &config, &config
		}
		return hasChanged
	}
	result, log, applied := *stored, *stored.Log, *stored.Log.State
	result.Log, log.State = &log, &applied
	applied.Members, log.Entries = slices.Clone(applied.Members), slices.Clone(log.Entries)
	applied.Workers = slices.Clone(applied.Workers)
	convertRecords(applied.Members)
	convertRecords(applied.Workers)
	for index, entry := range log.Entries {
		change, confChange, err := entry.Decode()
		requireSuccess(err) // The log was validated when it was decoded.
		if change == nil || !convertRecords(change.Members) {
			continue
		}
		data := codec.EncodeJSON(change)
		if confChange != nil {
			confChange.Context = data
			data, err = proto.Marshal(confChange)
			requireSuccess(err)
		}
		log.Entries[index].Data = data
	}
	return &result, configs
}
