package lite

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// A refused handshake has room for 128 characters, so it names other relays by marks.
const alsoPrefix, maxAlso = "; also ", 18

func mark(address string) string {
	return fmt.Sprintf("%04x", uint16(crc32.ChecksumIEEE([]byte(strings.ToLower(address)))))
}

// AlsoFull returns what to add to a refusal's reason, to say that it holds for the relays at these HOST:PORTs too.
func AlsoFull(addresses []string) string {
	if len(addresses) == 0 {
		return ""
	}
	var marks []string
	for _, address := range addresses[:min(len(addresses), maxAlso)] {
		marks = append(marks, mark(address))
	}
	return alsoPrefix + strings.Join(marks, " ")
}

// IsAlsoFull reports whether a refusal's reason says that of a relay.
func IsAlsoFull(reason, address string) bool {
	_, rest, _ := strings.Cut(reason, alsoPrefix)
	marks, _, _ := strings.Cut(rest, ";")
	return slices.Contains(strings.Fields(marks), mark(address))
}
