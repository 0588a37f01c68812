package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"
)

// unfinished begins the name of a file that is being written, or was at a crash.
const unfinished = ".unfinished-"

// folder writes a file under another name, syncs it, and only then names it.
type folder struct {
	pin
	clock
	calls   *semaphore.Weighted
	root    string
	sync    func(*os.File) error
	volumes int // above it, when it was opened

	mu      sync.Mutex
	durable map[string]bool // folders whose own names have been synced
}

func openFolder(path string) (*folder, error) {
	root, err := filepath.Abs(path)
	return &folder{
		calls: semaphore.NewWeighted(MostCalls), root: root, sync: (*os.File).Sync, durable: map[string]bool{}, volumes: volumesAbove(root),
	}, err
}

func (f *folder) path(key string) string { return filepath.Join(f.root, filepath.FromSlash(key)) }

// present checks that the folder is the pinned one: a volume that is unmounted leaves another in its place.
func (f *folder) present() error {
	var unread error
	err := f.check(func(key string) (data []byte, _ error) {
		data, unread = os.ReadFile(f.path(key))
		return data, unread
	})
	if err != nil && unread == nil && volumesAbove(f.root) > f.volumes {
		return errors.Join(err, ErrMounted)
	}
	return err
}

// volumesAbove counts those that are mounted at a folder or above it. It is 0 where the system does not say.
func volumesAbove(dir string) (n int) {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	} else if parent := filepath.Dir(dir); parent != dir {
		return volumesAbove(parent)
	}
	mounts, _ := procfs.GetMounts()
	for _, m := range mounts {
		if rest, err := filepath.Rel(strings.ReplaceAll(m.MountPoint, `\040`, " "), dir); err == nil && filepath.IsLocal(rest) {
			n++
		}
	}
	return n
}

// call does some work while the folder is present.
func call[T any](ctx context.Context, f *folder, work func() (T, error)) (T, error) {
	return detach(ctx, f, func() (result T, err error) {
		if err = f.present(); err == nil {
			result, err = work()
			err = cmp.Or(f.present(), err)
		}
		return result, err
	})
}

// detach returns when ctx is done, though a file system that hangs keeps the thread.
func detach[T any](ctx context.Context, f *folder, work func() (T, error)) (none T, _ error) {
	if err := f.calls.Acquire(ctx, 1); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer f.calls.Release(1)
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (f *folder) change(ctx context.Context, work func() error) error {
	_, err := call(ctx, f, func() (any, error) { return nil, work() })
	return err
}

// damage marks an error of reading, unless it is one that this process would get for any file, or for any name in that folder.
func (f *folder) damage(key string, err error) error {
	for _, other := range []error{nil, fs.ErrNotExist, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ETIMEDOUT} {
		if errors.Is(err, other) {
			return err
		}
	}
	if _, closed := os.Stat(filepath.Dir(f.path(key)) + "/."); closed != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (f *folder) Put(ctx context.Context, key string, data []byte) error {
	return f.change(ctx, func() error { return f.write(key, data, os.Rename) })
}

func (f *folder) Create(ctx context.Context, key string, data []byte) error {
	return f.change(ctx, func() error { return f.write(key, data, link) })
}

func link(from, to string) error {
	defer os.Remove(from)
	return os.Link(from, to)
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
	began := time.Now()
	_, err = file.Write(data)
	if info, err := file.Stat(); err == nil {
		const coarse = 20 * time.Millisecond // the kernel's clock for files
		f.saw(info.ModTime(), began.Add(-coarse), time.Now())
	}
	if err = cmp.Or(err, f.sync(file), file.Close()); err == nil {
		err = name(file.Name(), f.path(key))
	}
	if err != nil {
		os.Remove(file.Name())
	}
	if err != nil && !errors.Is(err, fs.ErrExist) { // a name that is taken may not have been synced yet
		return err
	}
	return cmp.Or(f.syncFolder(dir), err)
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
func (f *folder) Get(ctx context.Context, key string) ([]byte, error) {
	return call(ctx, f, func() ([]byte, error) {
		data, err := os.ReadFile(f.path(key))
		if err != nil {
			return nil, f.damage(key, err)
		}
		return data, f.syncFolder(filepath.Dir(f.path(key)))
	})
}

func (f *folder) GetListed(ctx context.Context, key string) ([]byte, error) {
	data, err := detach(ctx, f, func() ([]byte, error) { return os.ReadFile(f.path(key)) })
	if err != nil { // it finds out why
		return f.Get(ctx, key)
	}
	return data, nil
}

func (f *folder) List(ctx context.Context, key string) ([]Item, error) {
	return call(ctx, f, func() (items []Item, _ error) {
		entries, err := os.ReadDir(f.path(key))
		err = f.damage(key, err)
		for _, e := range entries {
			switch info, err := e.Info(); {
			case strings.HasPrefix(e.Name(), unfinished), errors.Is(err, fs.ErrNotExist):
			case err != nil && errors.Is(f.damage(key+"/"+e.Name(), err), ErrDamaged):
				items = append(items, Item{Name: e.Name(), Size: -1, Folder: e.IsDir()})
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
	})
}

func (f *folder) Remove(ctx context.Context, key string, items []Item) error {
	return f.change(ctx, func() (err error) {
		for _, item := range items {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(f.path(key), item.Name)))
		}
		return err
	})
}
