package record

import (
	"context"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/clients/record/store"
)

// memory is a store that can be full, or fail as a test says. The real ones have their own tests.
type memory struct {
	sync.Mutex
	objects map[string][]byte
	saved   map[string]time.Time
	folders map[string]map[string]bool // the names in each
	full    atomic.Bool
	fault   func(ctx context.Context, call, key string, size int) error // it comes first, and may wait
	ahead   atomic.Int64                                                // its clock
}

func newMemory() *memory {
	return &memory{objects: map[string][]byte{}, saved: map[string]time.Time{}, folders: map[string]map[string]bool{}}
}

func (m *memory) setFault(fault func(ctx context.Context, call, key string, size int) error) {
	m.Lock()
	defer m.Unlock()
	m.fault = fault
}

func (m *memory) begin(ctx context.Context, call, key string, size int) error {
	m.Lock()
	fault := m.fault
	m.Unlock()
	if fault == nil {
		return nil
	}
	return fault(ctx, call, key, size)
}

func (*memory) Pin(string, []byte)         {}
func (m *memory) Now() time.Time           { return time.Now().Round(0).Add(time.Duration(m.ahead.Load())) }
func (m *memory) setAhead(d time.Duration) { m.ahead.Store(int64(d)) }

func (m *memory) Put(ctx context.Context, key string, data []byte) error {
	return m.put(ctx, key, data, true)
}
func (m *memory) Create(ctx context.Context, key string, data []byte) error {
	return m.put(ctx, key, data, false)
}

func (m *memory) put(ctx context.Context, key string, data []byte, replace bool) error {
	if err := m.begin(ctx, "put", key, len(data)); err != nil {
		return err
	}
	m.Lock()
	defer m.Unlock()
	if m.full.Load() {
		return fs.ErrPermission
	} else if m.objects[key] != nil && !replace {
		return fs.ErrExist
	}
	m.objects[key], m.saved[key] = data, m.Now()
	for ; key != "."; key = path.Dir(key) {
		if m.folders[path.Dir(key)] == nil {
			m.folders[path.Dir(key)] = map[string]bool{}
		}
		m.folders[path.Dir(key)][path.Base(key)] = true
	}
	return nil
}

func (m *memory) Get(ctx context.Context, key string) ([]byte, error) {
	if err := m.begin(ctx, "get", key, 0); err != nil {
		return nil, err
	}
	m.Lock()
	defer m.Unlock()
	if m.objects[key] == nil {
		return nil, fs.ErrNotExist
	}
	return m.objects[key], nil
}

func (m *memory) GetListed(ctx context.Context, key string) ([]byte, error) { return m.Get(ctx, key) }

func (m *memory) List(ctx context.Context, folder string) (items []store.Item, _ error) {
	if err := m.begin(ctx, "list", folder, 0); err != nil {
		return nil, err
	}
	m.Lock()
	defer m.Unlock()
	for name := range m.folders[folder] {
		key := folder + "/" + name
		items = append(items, store.Item{Name: name, Size: int64(len(m.objects[key])), Saved: m.saved[key], Folder: m.folders[key] != nil})
	}
	return items, nil
}

func (m *memory) Remove(ctx context.Context, folder string, items []store.Item) (failed error) {
	for _, item := range items {
		if err := m.begin(ctx, "remove", path.Join(folder, item.Name), 0); err != nil {
			failed = err
			continue
		}
		m.Lock()
		m.remove(path.Join(folder, item.Name))
		m.Unlock()
	}
	return failed
}

func (m *memory) remove(key string) {
	for name := range m.folders[key] {
		m.remove(key + "/" + name)
	}
	delete(m.objects, key)
	delete(m.saved, key)
	delete(m.folders, key)
	delete(m.folders[path.Dir(key)], path.Base(key))
}

// keys returns those that have some text, in order.
func (m *memory) keys(part string) (keys []string) {
	m.Lock()
	defer m.Unlock()
	for key := range m.objects {
		if strings.Contains(key, part) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (m *memory) count(part string) int { return len(m.keys(part)) }
