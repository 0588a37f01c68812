package hls

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
)

// A player may ask for sound that only a lost source had, at a relay that never saw it. It gets silence in step with a picture.
// That is made for each request, in the codec that its URL states, so that no player decides what another gets.

var errNoTrack = refusal{http.StatusNotFound, "the channel's catalog has no such track"}

// soundCodec is how a URL states the codec of its sound, which a player cannot change.
type soundCodec uint8

const (
	inAAC soundCodec = iota
	inOpus
	inMPEG
	inOther // which has no silence
)

func (h *header) soundCodec() soundCodec {
	switch h.mp4.Codec.(type) {
	case *codecs.MPEG4Audio:
		return inAAC
	case *codecs.Opus:
		return inOpus
	case *codecs.MPEG1Audio:
		return inMPEG
	}
	return inOther
}

// absentHeader returns the header of that silence.
func (v variant) absentHeader() (*header, error) {
	rate := int(v.timescale)
	if v.codec == inOpus || !slices.Contains(mpegRates, rate) {
		rate = 48_000
	}
	codec := map[soundCodec]string{inAAC: "aac", inOpus: "opus", inMPEG: mpegCodec}[v.codec]
	return silentHeader(lineup.Track{Codec: codec, SampleRate: rate, Channels: 2}, v.timescale)
}

// mayBeLostSound reports whether a playlist that the catalog has no track for may have been sound in some index.
func mayBeLostSound(c *catalog.Catalog, n name, language string) bool {
	first := catalog.Numbered(false, 0)
	fromIndex := n.run != 0 && (language != "" || strings.TrimRight(n.track, "0123456789") == first)
	return n.kind == listSuffix && n.subtitles == "" && (fromIndex || n.track == first && len(c.Audio.Renditions) == 0)
}

// absentSound returns a playlist of that silence, or a file that one lists.
func (h *Handler) absentSound(b bound, e *entry, c *catalog.Catalog, n name, l links) (file, error) {
	quiet, err := n.absentHeader()
	if err != nil || len(c.Video.Renditions) == 0 {
		return file{}, errNoTrack
	}
	picture, err := h.table.track(e, c.Video.Names()[0])
	if err != nil {
		return file{}, err
	}
	var f file
	switch n.kind {
	case listSuffix:
		l.variant, l.lostSound, l.language = n.variant, n.track, ""
		f, err = picture.listFile(b, l, n.awaited, func() { h.prepareForLoss(e, c, picture) })
	case initSuffix:
		f = file{contentType: mp4Type, body: quiet.Container.Init, etag: etag(quiet.Container.Init)}
	default:
		f, err = picture.segmentFile(b, n, quiet)
	}
	f.substitute = true
	return f, err
}

// asAbsent returns a picture's segments with the header of that silence.
func (v variant) asAbsent(pictures []*segment) (listed []*segment) {
	quiet, _ := v.absentHeader() // absentSound has checked it
	for _, s := range pictures {
		s = new(*s)
		s.header, listed = quiet, append(listed, s)
	}
	return listed
}

// headerOf returns the header that a playlist with these links gives a segment.
func (l links) headerOf(s *segment) *header {
	if l.lostSound == "" {
		return s.header
	}
	quiet, _ := l.absentHeader() // absentSound has checked it
	return quiet
}

// silenceIn returns silence with some header for the time of s, or nil. Its frames are counted from timestamp 0, so segments adjoin.
func (s *segment) silenceIn(h *header) *segment {
	_, length := h.silentFrame(nil)
	if length == 0 {
		return nil
	}
	frameAt := func(at time.Duration) time.Duration {
		return h.mp4.Time((h.mp4.Ticks(at) + length/2) / length * length)
	}
	like := *s
	like.header, like.delay = h, 0
	return like.silence(frameAt(s.start), frameAt(s.end()))
}
