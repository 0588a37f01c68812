package auth

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAFileThatStopsWithinItsSecondCertificateIsRefused(t *testing.T) {
	m := newMesh(t, "a")
	next := must(os.ReadFile(newMesh(t).Path(CAFile)))
	for _, name := range []string{CAFile, CertFile} {
		path := filepath.Join(m.RelayDir("a"), name)
		first := must(os.ReadFile(path))
		for _, n := range []int{len(next) / 2, len(next) - 8, len(next) - 1, len(next)} {
			if err := os.WriteFile(path, slices.Concat(first, next[:n]), 0o600); err != nil {
				t.Fatal(err)
			}
			_, err := Load(options(m, "a"))
			if whole := n >= len(next)-1; whole != (err == nil) || !whole && !strings.Contains(err.Error(), "cut short") {
				t.Errorf("%s with %d of %d bytes more: %v", name, n, len(next), err)
			}
		}
	}
}
