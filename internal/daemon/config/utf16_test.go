package config

import (
	"encoding/binary"
	"strings"
	"testing"
	"unicode/utf16"
)

func TestHalfOfASealedFileInUTF16IsRefused(t *testing.T) {
	half, _, _ := strings.Cut(Sealed(relaysPart+linksPart), "  b:")
	var data []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + half)) {
		data = binary.LittleEndian.AppendUint16(data, unit)
	}
	if m, err := Parse("mesh.yaml", data); err == nil {
		t.Errorf("half of the file loads, with the relays %v", m.Names())
	}
}
