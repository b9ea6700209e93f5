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
)

// ErrWrongKey reports a peer that does not have this cluster's key.
var ErrWrongKey = errors.New("the peer does not have this cluster's key")

// newTLSConfig returns the settings of both ends of a connection. Every node
// derives the same signing key from clusterKey and accepts only that key, so
// there is no certificate authority and no dependence on the wall clock.
func newTLSConfig(clusterKey []byte) (*tls.Config, error) {
	seed, err := hkdf.Key(sha256.New, clusterKey, nil, "loftlock peer identity", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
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
					key.Equal(privateKey.Public()) {
					return nil
				}
			}
			return ErrWrongKey
		},
		// Resumption would save little, and use the wall clock.
		SessionTicketsDisabled: true,
	}, nil
}
