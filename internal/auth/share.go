package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hitless/hitless/internal/format/textfile"
)

// copiedFile, in a relay's directory, lists what Share last copied there. Without it, a key that was deleted
// from the mesh's file would look the same as one that was added to the relay's. No relay reads it.
const copiedFile = "copied.json"

// copied holds the version of each entry, by its id. It is nil for a directory that has no copiedFile.
type copied map[string]string

func readCopied(dir string) (c copied, err error) {
	path := filepath.Join(dir, copiedFile)
	data, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &c); err != nil {
		return nil, fmt.Errorf("%s: %w; delete it", path, err)
	}
	return c, nil
}

// of returns the version of an entry that was copied, or "". With no list, that is whatever hitless could have made.
func (c copied) of(e entry) string {
	if c == nil && e.native {
		return e.version
	}
	return c[e.id]
}

// Share carries the changes in the mesh's authorities and token keys over to a relay's credentials directory.
// What was added or edited in the relay's own copies stays. It returns a line for each of those, and for each removal.
func (m Mesh) Share(name string) (notes []string, err error) {
	dir := m.RelayDir(name)
	before, err := readCopied(dir)
	if err != nil {
		return nil, err
	}
	after := copied{}
	for _, b := range []bundle{authorities, tokenKeys} {
		shared, err := b.read(m.Path(b.file))
		if errors.Is(err, fs.ErrNotExist) {
			return notes, fmt.Errorf("%s is missing or empty; add --restore-from RELAY to hitless certs, to copy it from a relay", m.Path(b.file))
		} else if err != nil {
			return notes, err
		}
		more, err := b.update(filepath.Join(dir, b.file), shared, before)
		if err != nil {
			return notes, err
		}
		notes = append(notes, more...)
		for _, e := range shared {
			after[e.id] = e.version
		}
	}
	retired, err := readRetired(m.Path(TokenKeysFile))
	if err == nil {
		err = setRetired(filepath.Join(dir, TokenKeysFile), retired)
	}
	if err != nil {
		return notes, err
	}
	return notes, writeChanged(filepath.Join(dir, copiedFile), indented(after))
}

// update merges the mesh's entries into a relay's copy of the bundle.
func (b bundle) update(path string, shared []entry, before copied) (notes []string, err error) {
	own, err := b.read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; correct that file, or delete it to get the mesh's", err)
	}
	merged := slices.Clone(shared)
	for _, e := range own {
		i := slices.IndexFunc(shared, e.sameID)
		switch was := before.of(e); {
		case i < 0 && was != "":
			notes = append(notes, fmt.Sprintf("removed %s from %s, since the mesh's %s no longer has it", e.name, path, b.file))
		case i < 0:
			merged = append(merged, e)
			notes = append(notes, fmt.Sprintf("left %s in %s, though the mesh's %s lacks it; to retire it, delete it there too", e.name, path, b.file))
		case e.version == shared[i].version || e.version == was:
		case before.of(shared[i]) == shared[i].version:
			merged[i] = e
			notes = append(notes, fmt.Sprintf("left %s as it was edited in %s", e.name, path))
		default:
			return nil, fmt.Errorf("%s differs between %s and the mesh's %s, and either may be the newer; make them the same", e.name, path, b.file)
		}
	}
	if own != nil && slices.EqualFunc(own, merged, func(a, b entry) bool { return a.version == b.version }) {
		return notes, nil
	}
	return notes, writeChanged(path, b.join(merged))
}

func writeChanged(path string, data []byte) error {
	if have, _ := os.ReadFile(path); bytes.Equal(have, data) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return WriteFile(path, data, 0o600)
}
