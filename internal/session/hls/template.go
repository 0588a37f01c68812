package hls

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/url"
	"sync"
	"time"
)

const (
	// tokenMark stands for the token in a template.
	tokenMark = "-"
	// maxTemplates bounds those of one track, and the lengths of token that each is compressed for.
	maxTemplates = 16
)

// template is a playlist that players share but for their tokens. It is written and compressed once for all of them:
// after a token's first place, compressed text only points back to it, so that part fits any token of the same length.
type template struct {
	pieces   [][]byte // between the tokens
	lifetime time.Duration
	rate     float64 // of the segments, in bit/s

	mu    sync.Mutex
	plain []byte         // compressed, if there is no token
	tails map[int][]byte // compressed from after the first token, by its length; nil where that did not work out
}

func newTemplate(text []byte, lifetime time.Duration) *template {
	t := &template{pieces: bytes.SplitAfter(text, []byte("?jwt=")), lifetime: lifetime, tails: map[int][]byte{}}
	for i := 1; i < len(t.pieces); i++ {
		t.pieces[i] = t.pieces[i][len(tokenMark):]
	}
	return t
}

// playlistFile returns a playlist that is for one request.
func playlistFile(text []byte, lifetime time.Duration) file {
	return (&template{pieces: [][]byte{text}, lifetime: lifetime}).file("")
}

func (t *template) file(token string) file {
	return file{contentType: playlistType, playlist: t, token: token, lifetime: t.lifetime}
}

func (t *template) text(token string) []byte {
	if len(t.pieces) == 1 {
		return t.pieces[0]
	}
	return bytes.Join(t.pieces, []byte(url.QueryEscape(token)))
}

// gzipped is text, compressed.
func (t *template) gzipped(token string) []byte {
	if len(t.pieces) == 1 {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.plain == nil {
			t.plain = compress(t.pieces[0])
		}
		return t.plain
	}
	escaped := url.QueryEscape(token)
	tail := t.tail(len(escaped))
	if tail == nil {
		return compress(t.text(token))
	}
	// A gzip header, then a stored block as far as the end of the first token.
	stored := len(t.pieces[0]) + len(escaped)
	b := append(make([]byte, 0, 23+stored+len(tail)), "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff\x00"...)
	b = binary.LittleEndian.AppendUint32(b, uint32(stored)|^uint32(stored)<<16)
	b = append(append(b, t.pieces[0]...), escaped...)
	each, sum, size := b[len(b)-len(escaped):], crc32.ChecksumIEEE(t.pieces[0]), len(t.pieces[0])
	for _, piece := range t.pieces[1:] {
		sum, size = crc32.Update(crc32.Update(sum, crc32.IEEETable, each), crc32.IEEETable, piece), size+len(each)+len(piece)
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(b, tail...), sum), uint32(size))
}

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestCompression) // the level is valid
	return w
}}

// tail compresses the playlist with a random token, and checks that the result holds for another.
func (t *template) tail(length int) []byte {
	const longest = 8 << 10
	t.mu.Lock()
	defer t.mu.Unlock()
	if tail, known := t.tails[length]; known || len(t.tails) >= maxTemplates || length > longest {
		return tail
	}
	random, cut := rand.NewChaCha8([32]byte{}), len(t.pieces[0])+length
	sample := func() []byte {
		token := make([]byte, length)
		_, _ = random.Read(token)
		return bytes.Join(t.pieces, token)
	}
	var out bytes.Buffer // which takes everything
	one, other, w := sample(), sample(), deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&out)
	_, _ = w.Write(one[:cut])
	_ = w.Flush()
	out.Reset()
	// Each part of a token is flushed to be a match of its own. The last few bytes of a longer one would be written out.
	const longestMatch = 258
	token, parts := one[cut-length:cut], (length+longestMatch-1)/longestMatch
	_, _ = w.Write(t.pieces[1])
	for _, piece := range t.pieces[2:] {
		for i := range parts {
			_ = w.Flush()
			_, _ = w.Write(token[length*i/parts : length*(i+1)/parts])
		}
		_, _ = w.Write(piece)
	}
	_ = w.Close()
	t.tails[length] = out.Bytes()
	if got, err := io.ReadAll(flate.NewReaderDict(&out, other[:cut])); err != nil || !bytes.Equal(got, other[cut:]) {
		t.tails[length] = nil
	}
	return t.tails[length]
}
