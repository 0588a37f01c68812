package machine

import (
	"bytes"
	"os"
	"testing"
)

func TestEachReadingOfTheDevicesIsWhole(t *testing.T) {
	text, err := os.ReadFile("/proc/net/dev")
	if err != nil {
		t.Skip(err)
	}
	header, _, _ := bytes.Cut(text, []byte("\n"))
	for range 3 {
		Transmitted()
		if got := devices.text.Bytes(); !bytes.HasPrefix(got, header) || !bytes.Contains(got, []byte("lo:")) || !bytes.HasSuffix(got, []byte("\n")) {
			t.Fatalf("read %q", got)
		}
	}
}
