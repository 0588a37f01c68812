// Package takefile is the file in which a relay keeps the mesh's takes, and the failures that manual failback follows.
// The file of revocations has the same form.
package takefile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/hitless/hitless/internal/core/status"
)

const (
	version = 1
	// maxSize has room for as many takes as a mesh remembers, with every byte escaped.
	maxSize = 128 << 20
)

// File is one relay's.
type File struct {
	Path string
	// Authorities returns fingerprints of the authorities that the relay trusts. A file that has none of them is another mesh's.
	Authorities func() []string
}

// Path returns that of a relay's file. Relays may share a directory.
func Path(dir, relay string) string { return filepath.Join(dir, "takes-"+relay+".json") }

// Head begins each such file.
type Head struct {
	Version     int      `json:"version"`
	Authorities []string `json:"authorities"`
}

// Head returns that of a file which is written now.
func (f File) Head() Head { return Head{version, f.Authorities()} }

type content struct {
	Head
	status.Choices
	// Checksum is of the Choices. One wrong digit in a stamp could otherwise beat every later take, throughout the mesh.
	Checksum uint32 `json:"checksum"`
}

func checksum(all status.Choices) uint32 {
	data, _ := json.Marshal(all) // it has only text and numbers
	return crc32.ChecksumIEEE(data)
}

// Load returns what was saved, or nothing if there is no file.
func (f File) Load() (status.Choices, error) {
	var c content
	switch err := f.Read(&c, &c.Head, func() bool { return c.Checksum == checksum(c.Choices) }); {
	case errors.Is(err, fs.ErrNotExist):
		return status.Choices{}, nil
	case err != nil:
		return status.Choices{}, fmt.Errorf("%s: %w", f.Path, err)
	}
	return c.Choices, nil
}

// Read decodes the file into content, which has head in it, and returns an error unless it is this mesh's and sound.
func (f File) Read(content any, head *Head, sound func() bool) error {
	switch err := f.decode(content); {
	case head.Version > version:
		return fmt.Errorf("it has version %d, and this release reads version %d", head.Version, version)
	case err != nil:
		return err
	case head.Version != version || !sound():
		return errors.New("it is damaged, or has been edited")
	case !slices.ContainsFunc(f.Authorities(), func(own string) bool { return slices.Contains(head.Authorities, own) }):
		return errors.New("it is from a mesh with another certificate authority")
	}
	return nil
}

func (f File) decode(content any) error {
	info, err := os.Stat(f.Path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() || info.Size() > maxSize {
		return errors.New("it is not a file that a relay wrote")
	}
	data, err := os.ReadFile(f.Path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, content); err != nil {
		return fmt.Errorf("it is empty or damaged: %w", err)
	}
	return nil
}

// Save writes the takes. It sorts what it is given.
func (f File) Save(all status.Choices) error {
	slices.SortFunc(all.Takes, func(a, b status.Take) int { return cmp.Compare(a.Channel, b.Channel) })
	slices.SortStableFunc(all.Failures, func(a, b status.Failure) int { return cmp.Compare(a.Channel, b.Channel) })
	// JSON can't hold a name that is not UTF-8, so the checksum is of what will be read.
	var read status.Choices
	data, _ := json.Marshal(all)
	if err := json.Unmarshal(data, &read); err != nil {
		return err
	}
	return f.Write(content{f.Head(), read, checksum(read)})
}

// Write replaces the file atomically, and returns once a loss of power would not undo that.
func (f File) Write(content any) error {
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(f.Path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := renameio.WriteFile(f.Path, append(data, '\n'), 0o644, renameio.WithTempDir(dir.Name())); err != nil {
		return err
	}
	return dir.Sync() // the rename itself
}
