package hlsplayer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"
)

// How long a player keeps away from a pathway that has failed.
const hlsjsBar, shakaBar = 5 * time.Minute, time.Minute

// ErrBadIndex says that the index can't be read.
var ErrBadIndex = errors.New("the index is malformed")

// pathway is one relay's copy of the playlists.
type pathway struct {
	lists  []*url.URL // by track
	barred time.Time  // until then
	// ctx ends when hls.js leaves it, and gives up the requests that it has there.
	ctx   context.Context
	leave context.CancelFunc
}

func (w *pathway) host() string { return w.lists[0].Host }

func (l *load) readIndex(ctx context.Context, index string) error {
	patient := l.Profile
	patient.firstByte = patient.lastByte // tuning is for a player that has somewhere else to go
	var text bytes.Buffer
	at, err := patient.get(ctx, l.Client, index, &text)
	if err != nil {
		return err
	}
	var parsed playlist.Multivariant
	if err := parsed.Unmarshal(text.Bytes()); err != nil {
		return fmt.Errorf("%w: %w", ErrBadIndex, err)
	}
	ids, priority, err := steeringOf(text.String())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadIndex, err)
	}
	for _, id := range priority {
		i := slices.Index(ids, id)
		if i < 0 {
			return fmt.Errorf("%w: pathway %q has no variant", ErrBadIndex, id)
		}
		w := new(pathway)
		for _, link := range linksOf(&parsed, parsed.Variants[i]) {
			list, err := at.Parse(link)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrBadIndex, err)
			}
			w.lists = append(w.lists, list)
		}
		if l.pathways = append(l.pathways, w); len(w.lists) != len(l.pathways[0].lists) {
			return fmt.Errorf("%w: pathway %q has other tracks than the first", ErrBadIndex, id)
		}
		w.ctx, w.leave = context.WithCancel(ctx)
	}
	for i, list := range l.pathways[0].lists {
		name, _, _ := strings.Cut(path.Base(list.Path), ".")
		l.tracks = append(l.tracks, &track{index: i, name: name})
	}
	if l.head.buffered = make([][]Turn, len(l.tracks)); parsed.Start != nil {
		l.holdBack = -parsed.Start.TimeOffset
	}
	return nil
}

// linksOf returns a variant's playlist, and that of the first sound in its group.
func linksOf(index *playlist.Multivariant, v *playlist.MultivariantVariant) []string {
	for _, r := range index.Renditions {
		if r.Type == playlist.MultivariantRenditionTypeAudio && r.GroupID == v.Audio && r.URI != nil {
			return []string{v.URI, *r.URI}
		}
	}
	return []string{v.URI}
}

// steeringOf reads what gohlslib leaves out: each variant's pathway, and their order in a manifest that the index has within it.
func steeringOf(index string) (ids, priority []string, err error) {
	var manifest struct {
		Priority []string `json:"PATHWAY-PRIORITY"`
	}
	for line := range strings.Lines(index) {
		var attributes primitives.Attributes
		switch tag, list, _ := strings.Cut(strings.TrimSpace(line), ":"); tag {
		case "#EXT-X-STREAM-INF":
			err = attributes.Unmarshal(list)
			ids = append(ids, attributes["PATHWAY-ID"])
		case "#EXT-X-CONTENT-STEERING":
			err = attributes.Unmarshal(list)
			encoded := strings.TrimPrefix(attributes["SERVER-URI"], "data:application/json;base64,")
			err = cmp.Or(err, json.NewDecoder(base64.NewDecoder(base64.StdEncoding, strings.NewReader(encoded))).Decode(&manifest))
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if len(manifest.Priority) == 0 {
		return ids, ids[:1], nil
	}
	return ids, manifest.Priority, nil
}

// current returns the first pathway that is not barred, or else the first. It needs the lock.
func (l *load) current() *pathway {
	return l.pathways[max(0, slices.IndexFunc(l.pathways, (*pathway).open))]
}

func (w *pathway) open() bool { return !w.barred.After(time.Now()) }

// leave has hls.js bar a pathway, if it has another. It needs the lock.
func (l *load) leave(ctx context.Context, w *pathway) bool {
	if !slices.ContainsFunc(l.pathways, func(other *pathway) bool { return other != w && other.open() }) {
		return false
	}
	w.leave()
	w.barred = time.Now().Add(hlsjsBar)
	w.ctx, w.leave = context.WithCancel(ctx)
	return true
}

// failed does what the player does about a request that failed at a pathway, and returns when it would ask again.
// It reports whether hls.js has stayed for want of another.
func (l *load) failed(ctx context.Context, w *pathway, err error, left *retries) (stuck bool) {
	status, _ := errors.AsType[*StatusError](err)
	if left.inAll--; errors.Is(err, errTimeout) {
		l.timedOut()
	}
	switch {
	case errors.Is(err, context.Canceled): // another request has taken it elsewhere
	case l.shaka:
		sleep(ctx, l.retry/2+rand.N(l.retry))
		l.update(func() {
			for _, other := range l.pathways {
				if other.host() == w.host() {
					other.barred = time.Now().Add(shakaBar)
				}
			}
		})
	case errors.Is(err, errTimeout) && left.timeouts > 0:
		left.timeouts--
	case status != nil && status.Code >= http.StatusInternalServerError && left.errors > 0:
		left.errors--
		sleep(ctx, time.Second)
	default:
		l.update(func() { stuck = w.open() && !l.leave(ctx, w) })
		if stuck && (left.inAll < 0 || status != nil && status.Code < http.StatusInternalServerError) {
			l.stop(err)
		} else if stuck && !errors.Is(err, errTimeout) {
			sleep(ctx, 500*time.Millisecond<<min(persistence-1-left.inAll, 2))
		}
	}
	return stuck
}
