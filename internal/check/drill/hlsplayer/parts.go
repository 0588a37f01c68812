package hlsplayer

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// paced reports whether a playlist has low delay.
func (m *list) paced() bool {
	return m.PartInf != nil && m.ServerControl != nil && m.ServerControl.PartHoldBack != nil
}

// partsOf returns those that are listed of a segment, which may be the unfinished one at the end.
func (m *list) partsOf(number uint64) []*playlist.MediaPart {
	switch {
	case !m.paced() || number < m.first() || number > m.end():
		return nil
	case number < m.end():
		return m.Segments[number-m.first()].Parts
	case len(m.Parts) > 0 && m.Parts[0].Gap: // it stands for an outage
		return nil
	}
	return m.Parts
}

func lengthOf(parts []*playlist.MediaPart) (lasts time.Duration) {
	for _, p := range parts {
		lasts += p.Duration
	}
	return lasts
}

// blocking returns a playlist's URL with a request to hold the answer until it has more than m.
func (m *list) blocking(link *url.URL) string {
	return fmt.Sprintf("%s&_HLS_msn=%d&_HLS_part=%d", link, m.end(), len(m.partsOf(m.end())))
}

// withdrawn says which part of an older playlist from the same relay has changed or gone too soon, if any has.
func (m *list) withdrawn(old *list) string {
	for n := max(old.end(), m.end(), 2) - 2; n <= old.end(); n++ {
		is := m.partsOf(n)
		for i, was := range old.partsOf(n) {
			if n >= m.first() && len(m.partsOf(m.end()-1)) > 0 && (i >= len(is) || pathOf(is[i].URI) != pathOf(was.URI) || is[i].Duration != was.Duration) {
				return fmt.Sprintf("part %d of number %d, %s, was withdrawn", i, n, pathOf(was.URI))
			}
		}
	}
	return ""
}

func pathOf(link string) string {
	path, _, _ := strings.Cut(link, "?")
	return path
}

// assembly is the parts that a track has of its next segment.
type assembly struct {
	number uint64
	from   *pathway
	bytes  []byte
	name   string // as in a Segment, of the last
	count  int
	lasts  time.Duration
	// ready is when the segment would have had to come whole, to play as they do. reach is how far into it the buffer goes.
	ready time.Time
	reach time.Duration
	hint  download // that Shaka has fetched before it was listed
}

// download is a part that has come.
type download struct {
	link, name string
	body       []byte
	came       time.Time
}

func (l *load) downloadPart(ctx context.Context, list *url.URL, link string) (d download, err error) {
	err = l.download(ctx, list, link, func(name string, body []byte) { d = download{link, name, bytes.Clone(body), time.Now()} })
	return d, err
}

// add takes the next part. A playhead that starts some way into the segment needs none before that.
func (a *assembly) add(p *playlist.MediaPart, d download, into time.Duration) {
	a.bytes, a.name = append(a.bytes, d.body...), d.name
	if end := a.lasts + p.Duration; end > a.reach+p.Duration/2 {
		a.ready, a.reach = later(a.ready, d.came.Add(-max(0, a.lasts-into))), end
	}
	a.count, a.lasts = a.count+1, a.lasts+p.Duration
}

// again forgets the bytes, but not that they are buffered.
func (a *assembly) again() {
	a.bytes, a.count, a.lasts = a.bytes[:0], 0, 0
}
