package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	nonceLength = 12
	tagLength   = 16
)

// cipherSuite is one of the algorithm pairs of RFC 8446, appendix B.4.
type cipherSuite struct {
	newHash   func() hash.Hash
	newAEAD   func(key []byte) (cipher.AEAD, error)
	keyLength int
}

// cipherSuites has every suite of crypto/tls, which cannot be told to offer fewer.
// It prefers ChaCha20-Poly1305 if either processor lacks AES instructions.
var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.New, newAESGCM, 16},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, newAESGCM, 32},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, chacha20poly1305.New, chacha20poly1305.KeySize},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
func (s *cipherSuite) expandLabel(secret []byte, label string, length int) []byte {
	label = "tls13 " + label
	information := append([]byte{0, byte(length), byte(len(label))}, label...)
	expanded, err := hkdf.Expand(s.newHash, secret, string(information)+"\x00", length)
	if err != nil {
		panic(fmt.Sprintf("expand label %q to %d bytes: %v", label, length, err))
	}
	return expanded
}

// recordCipher protects the records of one direction.
type recordCipher struct {
	aead cipher.AEAD
	// sequence is the number of the next record, and nonce the initialization vector XOR sequence.
	sequence uint64
	nonce    [nonceLength]byte
	traffic  *trafficSecret
}

// trafficSecret is needed only for a key update.
type trafficSecret struct {
	suite  *cipherSuite
	secret []byte
}

func newRecordCipher(suite *cipherSuite, secret []byte) recordCipher {
	aead, err := suite.newAEAD(suite.expandLabel(secret, "key", suite.keyLength))
	if err != nil {
		panic(fmt.Sprintf("create a cipher with a key of %d bytes: %v", suite.keyLength, err))
	}
	nonce := [nonceLength]byte(suite.expandLabel(secret, "iv", nonceLength))
	return recordCipher{aead: aead, nonce: nonce, traffic: &trafficSecret{suite: suite, secret: secret}}
}

// updateKey switches to the next traffic secret of RFC 8446, section 7.2.
func (c *recordCipher) updateKey() {
	suite, secret := c.traffic.suite, c.traffic.secret
	*c = newRecordCipher(suite, suite.expandLabel(secret, "traffic upd", len(secret)))
}

func (c *recordCipher) advanceSequence() {
	counter := c.nonce[nonceLength-8:]
	binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)^c.sequence^(c.sequence+1))
	c.sequence++
}
