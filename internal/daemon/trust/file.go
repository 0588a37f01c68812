package trust

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"github.com/hitless/hitless/internal/core/revocation"
	"github.com/hitless/hitless/internal/daemon/takefile"
)

// bookFile is where revocations are saved. It is guarded as the file of takes is.
type bookFile takefile.File

type savedBook struct {
	takefile.Head
	Book     json.RawMessage `json:"book"`
	Checksum uint32          `json:"checksum"`
}

// load returns an empty book if there is no file, or with an error.
func (f bookFile) load() (*revocation.Book, error) {
	var saved savedBook
	book := revocation.NewBook()
	err := takefile.File(f).Read(&saved, &saved.Head, func() bool {
		return saved.Checksum == crc32.ChecksumIEEE(saved.Book) && json.Unmarshal(saved.Book, book) == nil
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return revocation.NewBook(), fmt.Errorf("%s: %w", f.Path, err)
	}
	return book, nil
}

// save makes no file in a mesh that has never revoked anything.
func (f bookFile) save(book *revocation.Book) error {
	if _, err := os.Stat(f.Path); err != nil && book.Empty() {
		return nil //nolint:nilerr // there is no file to bring up to date
	}
	data, err := json.Marshal(book)
	if err != nil {
		return err
	}
	return takefile.File(f).Write(savedBook{takefile.File(f).Head(), data, crc32.ChecksumIEEE(data)})
}
