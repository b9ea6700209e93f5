package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
)

// ErrWrongKey reports a peer that does not have this cluster's key.
var ErrWrongKey = errors.New("the peer does not have this cluster's key")

// newTLSConfig returns the settings of both ends of a connection. Every node
// derives the same signing key from clusterKey and accepts only that key and those from otherKeys,
// so there is no certificate authority and no dependence on the wall clock.
func newTLSConfig(clusterKey []byte, otherKeys ...[]byte) (*tls.Config, error) {
	var signingKeys []ed25519.PrivateKey
	for _, key := range append([][]byte{clusterKey}, otherKeys...) {
		seed, err := hkdf.Key(sha256.New, key, nil, "loftlock peer identity", ed25519.SeedSize)
		if err != nil {
			return nil, err
		}
		signingKeys = append(signingKeys, ed25519.NewKeyFromSeed(seed))
	}
	privateKey := signingKeys[0]
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:   tls.RequireAnyClientCert,
		//nolint:gosec // VerifyConnection pins the key, and the handshake proves its possession.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) > 0 {
				if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok &&
					slices.ContainsFunc(signingKeys, func(accepted ed25519.PrivateKey) bool { return key.Equal(accepted.Public()) }) {
					return nil
				}
			}
			return ErrWrongKey
		},
		// Resumption would save little, and use the wall clock.
		SessionTicketsDisabled: true,
	}, nil
}
