package auth

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"

	"github.com/hitless/hitless/internal/core/revocation"
	"github.com/hitless/hitless/internal/format/textfile"
)

// A key that is deleted from the mesh's token-keys.json is retired. Its absence alone would say nothing to a relay with an
// old copy, so the file also lists the fingerprints of such keys, under "retired". Relays spread those as they do revoked tokens.

var errRetired = errors.New("the token is signed by a key that has been retired")

// keyFingerprint is that of a key's public part. Files hold it, so it must never change.
func keyFingerprint(public string) string {
	id := revocation.Of("key " + public)
	return hex.EncodeToString(id[:])
}

// readRetired returns the sorted list in a file of token keys.
func readRetired(path string) ([]string, error) {
	var set struct{ Retired []string }
	data, err := textfile.Read(path)
	if err == nil {
		err = json.Unmarshal(data, &set)
	}
	return slices.Compact(slices.Sorted(slices.Values(set.Retired))), err
}

// writeKeys replaces a file of token keys.
func writeKeys(path string, keys []entry, retired []string) error {
	set := map[string]any{"keys": keyTexts(keys)}
	if len(retired) > 0 {
		set["retired"] = retired
	}
	return writeChanged(path, indented(set))
}

// setRetired leaves a file alone if it has that list already.
func setRetired(path string, retired []string) error {
	keys, err := tokenKeys.read(path)
	if have, _ := readRetired(path); err != nil || slices.Equal(have, retired) {
		return err
	}
	return writeKeys(path, keys, retired)
}

// NoteRetiredKeys lists in the mesh's file the keys that Share is about to remove from some relays' copies, and
// those that they list already. A key that has been put back leaves the list. Files that can't be read are left for Share to report.
func (m Mesh) NoteRetiredKeys(relays []string) error {
	path := m.Path(TokenKeysFile)
	shared, _ := tokenKeys.read(path)
	if shared == nil {
		return nil
	}
	retired, err := readRetired(path)
	if err != nil {
		return err
	}
	for _, name := range relays {
		theirs := filepath.Join(m.RelayDir(name), TokenKeysFile)
		listed, _ := readRetired(theirs)
		retired = append(retired, listed...)
		own, _ := tokenKeys.read(theirs)
		before, err := readCopied(m.RelayDir(name))
		for _, e := range own {
			if err == nil && before.of(e) != "" {
				retired = append(retired, e.key)
			}
		}
	}
	retired = slices.DeleteFunc(retired, func(key string) bool {
		return slices.ContainsFunc(shared, func(e entry) bool { return e.key == key })
	})
	return setRetired(path, slices.Compact(slices.Sorted(slices.Values(retired))))
}

// RetiredKeys returns those that a file of token keys lists.
func RetiredKeys(path string) (ids []revocation.ID, err error) {
	listed, err := readRetired(path)
	for _, key := range listed {
		if id := new(revocation.ID); id.UnmarshalText([]byte(key)) == nil {
			ids = append(ids, *id)
		}
	}
	return ids, err
}
