package config

import (
	"crypto/sha256"
	"fmt"
	"os"
)

// Watcher notices changes to files by their contents, so it follows renames,
// swapped symbolic links and network file systems alike.
type Watcher struct {
	applied, last [sha256.Size]byte
	unsettled     int // calls in a row that found the files changed
}

// Changed reports whether the files differ from when it last said so, and are
// as they were at the previous call. The wait keeps a file that is half written,
// or a certificate whose key has yet to arrive, from being read.
func (w *Watcher) Changed(paths []string) bool {
	hash := sha256.New()
	for _, path := range paths {
		data, err := os.ReadFile(path)
		fmt.Fprintf(hash, "%q %v %d %s", path, err, len(data), data)
	}
	now := [sha256.Size]byte(hash.Sum(nil))
	changed := now == w.last && now != w.applied
	if w.unsettled++; now == w.last {
		w.applied, w.unsettled = now, 0
	} else if w.Restless() {
		w.applied = [sha256.Size]byte{} // the caller may take this state, so even its undoing is a change
	}
	w.last = now
	return changed
}

// Restless reports whether the last two calls of Changed have both found the files changed, so that they may never settle.
func (w *Watcher) Restless() bool { return w.unsettled >= 2 }
