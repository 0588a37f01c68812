package trust

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/revocation"
)

// saveAgainAfter is the time between attempts while the disk refuses them.
const saveAgainAfter = 5 * time.Second

// Revocations are a process's revocation.Book, which it keeps on disk. They are safe for concurrent use.
type Revocations struct {
	file               bookFile
	unapplied, unsaved chan struct{}

	mu      sync.RWMutex
	book    *revocation.Book
	own     map[revocation.ID]bool // all that the settings in force revoke, for this relay alone too
	version uint64                 // it begins at random, so that a restart repeats none
}

func openRevocations(file bookFile, log *slog.Logger) *Revocations {
	book, err := file.load()
	if err != nil {
		log.Error("ignoring the file of revocations; they are learnt from the mesh, and saved anew", "error", err)
	}
	return &Revocations{file: file, book: book, version: rand.Uint64(), unapplied: make(chan struct{}, 1), unsaved: make(chan struct{}, 1)}
}

func (r *Revocations) revoked(id revocation.ID) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.own[id] || r.book.Revoked(id)
}

// All implements route.Revocations.
func (r *Revocations) All() []revocation.Entry {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.book.All()
}

// Hear implements route.Revocations.
func (r *Revocations) Hear(entries []revocation.Entry) (news []revocation.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if news = r.book.Hear(entries); len(news) > 0 {
		r.changed()
	}
	return news
}

// read is revocation.Book.Read.
func (r *Revocations) read(f revocation.File, writes bool) (news []revocation.Entry, kept int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.changed()
	r.book.Writes = writes
	return r.book.Read(f)
}

func (r *Revocations) setOwn(ids []revocation.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own = make(map[revocation.ID]bool, len(ids))
	for _, id := range ids {
		r.own[id] = true
	}
	r.changed()
}

func (r *Revocations) changed() {
	r.version++
	for _, due := range []chan struct{}{r.unapplied, r.unsaved} {
		select {
		case due <- struct{}{}:
		default:
		}
	}
}

// keepApplied calls apply after each change, until ctx ends.
func (r *Revocations) keepApplied(ctx context.Context, apply func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.unapplied:
			apply()
		}
	}
}

// keepSaved saves the book after each change, until ctx ends.
func (r *Revocations) keepSaved(ctx context.Context, log *slog.Logger) {
	var again <-chan time.Time // set while the disk refuses
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.unsaved:
		case <-again:
		}
		r.mu.RLock()
		book := r.book.Clone()
		r.mu.RUnlock()
		err := r.file.save(book)
		if err != nil && again == nil {
			log.Error("cannot save the revocations; they still apply, and saving is tried again", "error", err)
		}
		if again = nil; err != nil {
			again = time.After(saveAgainAfter)
		}
	}
}
