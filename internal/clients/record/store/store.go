// Package store keeps objects that never change, in a folder or in S3. Several processes may share one store.
package store

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"
)

// MostCalls is how many calls a store works on at once. Each takes a file, and on a folder a thread.
const MostCalls = 256

var (
	// ErrAbsent says that the place no longer has what was pinned.
	ErrAbsent = errors.New("the store is absent, or is not the one that was opened; if it was emptied or replaced on purpose, restart the recorder")
	// ErrMounted comes with ErrAbsent if a volume with another recording has since been mounted over the place.
	ErrMounted = errors.New("its volume was mounted after the recorder started")
	// ErrDamaged says that one object or folder can't be read, in a store that works.
	ErrDamaged = errors.New("it is damaged")
)

// A Store has objects under keys, which are paths with slashes. An object that is listed is whole, and outlasts a power loss.
type Store interface {
	// Put saves an object, in place of any under that key.
	Put(ctx context.Context, key string, data []byte) error
	// Create is Put, but fails with fs.ErrExist if the key is taken. Of several that race, one succeeds.
	Create(ctx context.Context, key string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, key string) ([]byte, error)
	// GetListed is a cheaper Get, for an object that List has shown and whose content the caller checks.
	GetListed(ctx context.Context, key string) ([]byte, error)
	// List returns the objects and folders in a folder, in no order. A folder that is missing is empty.
	List(ctx context.Context, folder string) ([]Item, error)
	// Remove deletes some of a folder's items, with all that is in them. They need not exist. One that it can't delete stops no other.
	Remove(ctx context.Context, folder string, items []Item) error
	// Pin makes later calls fail with ErrAbsent while the store lacks this object. It must not be called beside any other.
	Pin(key string, data []byte)
	// Now is the time by the clock that dates the objects, as far as that is known.
	Now() time.Time
}

// A pin is an object by which a store is known.
type pin struct {
	key  string
	data []byte
}

func (p *pin) Pin(key string, data []byte) { *p = pin{key, data} }

func (p *pin) check(get func(key string) ([]byte, error)) error {
	if p.key == "" {
		return nil
	}
	data, err := get(p.key)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !p.resembles(data) {
		return ErrAbsent
	}
	return err
}

// resembles allows for damage: bytes that are lost or zero, and a few that are wrong. Another store's would differ in nearly all.
func (p *pin) resembles(data []byte) bool {
	wrong := 0
	for i, b := range data {
		if i >= len(p.data) || b != p.data[i] && b != 0 && p.data[i] != 0 {
			wrong++
		}
	}
	return wrong <= len(p.data)/4
}

// clock follows a store's, by the times that it states.
type clock struct{ ahead atomic.Int64 }

func (c *clock) Now() time.Time { return time.Now().Round(0).Add(time.Duration(c.ahead.Load())) }

// saw takes a time that the store gave between two of this machine's. It corrects the clock by no more than that proves.
func (c *clock) saw(theirs, from, to time.Time) {
	c.ahead.Store(int64(max(theirs.Sub(to), 0) + min(theirs.Sub(from), 0)))
}

// An Item is an object or a folder.
type Item struct {
	Name   string
	Size   int64     // -1 if it is damaged
	Saved  time.Time // by the store's clock
	Folder bool
}

// Open returns the store at a path or at s3://BUCKET/PREFIX. It reads and writes nothing yet.
func Open(place string, s3 S3) (Store, error) {
	switch rest, isS3 := strings.CutPrefix(place, "s3://"); {
	case isS3:
		return openBucket(rest, s3)
	case place == "" || strings.Contains(place, "://"):
		return nil, errors.New("it must be a folder or s3://BUCKET/PREFIX")
	}
	return openFolder(place)
}
