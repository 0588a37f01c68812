package packet

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
)

// Every client that is refused costs two sets of Initial keys, and with crypto/hkdf their garbage was half of a refusal's cost.
// Anybody can compute them, so nothing secret passes through this file.

// InitialKeys returns the keys of both sides' Initial packets, which follow from the ID that the client sends them to.
func InitialKeys(id []byte) (client, server *Keys) {
	const salt = "\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a"
	secret := publicHMAC([]byte(salt), id)
	return initialKeys(expandPublic(secret, "client in", sha256.Size)), initialKeys(expandPublic(secret, "server in", sha256.Size))
}

func initialKeys(secret [sha256.Size]byte) *Keys {
	const size = 16
	k := new(Keys)
	key, iv, maskKey := expandPublic(secret, "quic key", size), expandPublic(secret, "quic iv", len(k.iv)), expandPublic(secret, "quic hp", size)
	block, _ := aes.NewCipher(key[:size])
	k.aead, _ = cipher.NewGCM(block)
	k.block, _ = aes.NewCipher(maskKey[:size])
	copy(k.iv[:], iv[:])
	return k
}

// expandPublic returns bytes that begin with those of expander.expand.
func expandPublic(secret [sha256.Size]byte, label string, length int) [sha256.Size]byte {
	return publicHMAC(secret[:], append(appendLabel(make([]byte, 0, sha256.Size), label, length), 1))
}

// publicHMAC is HMAC-SHA256, for a key of up to a block.
func publicHMAC(key, message []byte) (sum [sha256.Size]byte) {
	for _, pad := range [...]byte{0x36, 0x5c} {
		block := make([]byte, sha256.BlockSize, sha256.BlockSize+sha256.Size)
		copy(block, key)
		for i := range block {
			block[i] ^= pad
		}
		sum = sha256.Sum256(append(block, message...))
		message = sum[:]
	}
	return sum
}
