package hls

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// content is a segment's media. It never changes, so copies of a segment share it, and requests read it with no lock.
//
// Most is a group's bytes. What is cut, joined or shifted borrows a group's samples, and holds no media of its own: only the
// boxes that go before them are made, for each request. So no URL makes a relay hold a second copy, even for a slow reader.
type content struct {
	header *header  // by which it is read
	frames [][]byte // with borrowed samples, one that has only the boxes of subtitles
	bytes  []byte   // of which the frames are the pieces

	borrowed []fmp4.Sample
	number   uint32 // of their fragments

	parsing, cutting, tagging sync.Once
	parsed                    []fmp4.Sample
	unreadable                error
	cut                       []part
	tag                       string
}

// setBody copies several frames into one piece, which every player is then sent in full TLS records with no gathering.
func (s *segment) setBody(frames ...[]byte) {
	all := frames[0]
	if len(frames) > 1 {
		all, frames = bytes.Join(frames, nil), slices.Clone(frames)
		for i, rest := 0, all; i < len(frames); i++ {
			frames[i], rest = rest[:len(frames[i]):len(frames[i])], rest[len(frames[i]):]
		}
	}
	s.content, s.size, s.asSent = &content{header: s.header, frames: frames, bytes: all}, len(all), false
}

// borrow is setBody for some samples, of which there is at least one, and the boxes of their subtitles.
func (s *segment) borrow(samples []fmp4.Sample, subtitles []byte) {
	s.content = &content{header: s.header, frames: [][]byte{subtitles}, borrowed: samples, number: uint32(s.number)}
	s.size, s.asSent = len(subtitles), false
	for _, sample := range samples {
		s.size += len(sample.Data)
	}
}

// samples returns a slice that is shared.
func (c *content) samples() ([]fmp4.Sample, error) {
	if c.borrowed != nil {
		return c.borrowed, nil
	}
	c.parsing.Do(func() { c.parsed, c.unreadable = fmp4.ParseFragments(c.bytes, c.header.mp4) })
	return c.parsed, c.unreadable
}

// pieces returns the media's bytes.
func (c *content) pieces() (pieces [][]byte) {
	if c.borrowed == nil {
		return [][]byte{c.bytes}
	}
	for rest := c.borrowed; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].DTS == rest[n-1].DTS+int64(rest[n-1].Duration) { // a fragment can't state a hole
			n++
		}
		head, _ := fmp4.FragmentHead(c.number, rest[:n]...) // a few groups are far less than a fragment can hold
		pieces = append(pieces, head)
		for _, sample := range rest[:n] {
			pieces = append(pieces, sample.Data)
		}
		rest = rest[n:]
	}
	return append(pieces, c.frames...)
}

// body returns the media as an answer's first piece, and any more. Sound is in one, since its samples are too small to send apart.
func (c *content) body() (first []byte, more [][]byte) {
	if c.borrowed == nil {
		return c.bytes, nil
	}
	pieces := c.pieces()
	if c.header.Height == 0 {
		return bytes.Join(pieces, nil), nil
	}
	return pieces[0], pieces[1:]
}

// asFrames returns the media in pieces that are each whole fragments.
func (c *content) asFrames() [][]byte {
	if c.borrowed == nil {
		return c.frames
	}
	return [][]byte{bytes.Join(c.pieces(), nil)}
}

// etag tells two sources' copies apart. Any URL can have samples borrowed anew, so theirs takes only a checksum of each piece.
func (c *content) etag() string {
	c.tagging.Do(func() {
		hashed := c.bytes
		if c.borrowed != nil {
			for _, piece := range c.pieces() {
				hashed = binary.BigEndian.AppendUint32(hashed, crc32.ChecksumIEEE(piece))
			}
		}
		c.tag = etag(hashed)
	})
	return c.tag
}

func etag(body []byte) string {
	sum := sha256.Sum256(body)
	return fmt.Sprintf(`"%x"`, sum[:16])
}
