package ingest

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func TestAddingKeysLeavesEveryFormOfTheFileReadable(t *testing.T) {
	const entry = "{key: hlk0AAAAAAAAAAAAAAAAAAAA, channel: old, token: t}"
	for text, had := range map[string]int{
		"": 0, "# none yet": 0, "[]\n": 0, "---\n": 0, "- " + entry: 1, "  - " + entry + "\n": 1, "- " + entry + "\n...\n": 1,
		"[" + entry + "]": 1, "\ufeff- " + entry + "\r\n": 1,
	} {
		path := filepath.Join(t.TempDir(), "keys.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var adding sync.WaitGroup
		for range 3 {
			adding.Go(func() {
				if _, err := AddKey(path, Key{Channel: "news", Token: "t"}); err != nil {
					t.Errorf("%q: %v", text, err)
				}
			})
		}
		adding.Wait()
		if keys, err := readKeys(path); len(keys) != had+3 {
			t.Errorf("%q: %d keys, %v", text, len(keys), err)
		}
	}
}

func TestAKeyFileThatCannotTakeAKeyIsLeftAlone(t *testing.T) {
	const utf16 = "\xff\xfe[\x00]\x00"
	path := filepath.Join(t.TempDir(), "keys.yaml")
	if err := os.WriteFile(path, []byte(utf16), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := AddKey(path, Key{Channel: "news", Token: "t"})
	if text, _ := os.ReadFile(path); string(text) != utf16 || err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("got %v, and the file holds %q", err, text)
	}
}
