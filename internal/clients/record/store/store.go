// Package store keeps objects that never change, in a folder or in S3. Several processes may share one store.
package store

import (
	"context"
	"errors"
	"strings"
	"time"
)

// A Store has objects under keys, which are paths with slashes. An object that is listed is whole, and outlasts a power loss.
type Store interface {
	// Put saves an object, in place of any under that key.
	Put(ctx context.Context, key string, data []byte) error
	// Create is Put, but fails with fs.ErrExist if the key is taken. Of several that race, one succeeds.
	Create(ctx context.Context, key string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, key string) ([]byte, error)
	// List returns the objects and folders in a folder, in no order. A folder that is missing is empty.
	List(ctx context.Context, folder string) ([]Item, error)
	// Remove deletes some of a folder's items, with all that is in them. They need not exist.
	Remove(ctx context.Context, folder string, items []Item) error
}

// An Item is an object or a folder.
type Item struct {
	Name   string
	Size   int64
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
