package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// unfinished begins the name of a file that is being written, or was at a crash.
const unfinished = ".unfinished-"

// folder writes a file under another name, syncs it, and only then names it.
type folder struct {
	root string
	sync func(*os.File) error

	mu      sync.Mutex
	durable map[string]bool // folders whose own names have been synced
}

func openFolder(path string) (*folder, error) {
	root, err := filepath.Abs(path)
	return &folder{root: root, sync: (*os.File).Sync, durable: map[string]bool{}}, err
}

func (f *folder) path(key string) string { return filepath.Join(f.root, filepath.FromSlash(key)) }

func (f *folder) Put(_ context.Context, key string, data []byte) error {
	return f.write(key, data, os.Rename)
}

func (f *folder) Create(_ context.Context, key string, data []byte) error {
	return f.write(key, data, func(from, to string) error {
		defer os.Remove(from)
		return os.Link(from, to)
	})
}

func (f *folder) write(key string, data []byte, name func(from, to string) error) error {
	dir := filepath.Dir(f.path(key))
	if err := f.make(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, unfinished+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		clear(f.durable) // somebody may have removed it
		return err
	}
	_, err = file.Write(data)
	if err = cmp.Or(err, f.sync(file), file.Close()); err == nil {
		err = name(file.Name(), f.path(key))
	}
	if err != nil {
		os.Remove(file.Name())
		return err
	}
	return f.syncFolder(dir)
}

// make creates a folder. It syncs one that is there too, since another process may have made it a moment ago.
func (f *folder) make(dir string) error {
	const remembered = 1 << 14
	f.mu.Lock()
	known := f.durable[dir]
	f.mu.Unlock()
	if known {
		return nil
	}
	if parent := filepath.Dir(dir); parent != dir {
		if err := cmp.Or(f.make(parent), os.MkdirAll(dir, 0o750)); err != nil {
			return err
		}
		if err := f.syncFolder(parent); err != nil && len(dir) > len(f.root) { // those above the store may be closed to this user
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.durable) == remembered {
		clear(f.durable)
	}
	f.durable[dir] = true
	return nil
}

func (f *folder) syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return f.sync(dir)
}

// Get and List sync the folder after they have read it, since a name shows before its writer has done so.
func (f *folder) Get(_ context.Context, key string) ([]byte, error) {
	data, err := os.ReadFile(f.path(key))
	if err != nil {
		return nil, err
	}
	return data, f.syncFolder(filepath.Dir(f.path(key)))
}

func (f *folder) List(_ context.Context, key string) (items []Item, err error) {
	entries, err := os.ReadDir(f.path(key))
	for _, e := range entries {
		switch info, err := e.Info(); {
		case strings.HasPrefix(e.Name(), unfinished), errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		default:
			items = append(items, Item{Name: e.Name(), Size: info.Size(), Saved: info.ModTime(), Folder: e.IsDir()})
		}
	}
	if err == nil {
		err = f.syncFolder(f.path(key))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return items, err
}

func (f *folder) Remove(_ context.Context, key string, items []Item) (err error) {
	for _, item := range items {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(f.path(key), item.Name)))
	}
	return err
}
