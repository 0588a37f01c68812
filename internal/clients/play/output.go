package play

import (
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// lines writes a line of key=value pairs for each group and each signal.
type lines struct{ out io.Writer }

func (lines) catalog(*catalog.Catalog) {}

func (l lines) group(track string, g *client.Group) error {
	size, check := 0, ""
	for _, f := range g.Frames {
		size += f.Size
	}
	if frames := payloads(g); len(frames) > 0 {
		if _, err := synthetic.Parse(frames[0]); err == nil {
			check = " check=ok"
			if _, err := synthetic.CheckGroup(g.Seq, frames); err != nil {
				check = " check=" + value(err.Error())
			}
		}
	}
	relay, _, _ := strings.Cut(g.Relay, "?") // the query may hold a token
	_, err := fmt.Fprintf(l.out, "group=%d track=%s source=%s frames=%d bytes=%d age=%v held=%v relay=%s%s\n",
		g.Seq, value(track), value(g.Source), len(g.Frames), size, g.Age.Round(time.Millisecond), time.Since(g.Arrived).Round(time.Millisecond), value(relay), check)
	return err
}

func (l lines) signal(track string, s client.Signal) error {
	_, err := fmt.Fprintf(l.out, "signal=%s track=%s detail=%s\n", value(s.Kind.String()), value(track), value(s.Detail))
	return err
}

// value quotes text that could break a line apart or control a terminal.
func value(text string) string {
	if quoted := strconv.Quote(text); text == "" || strings.ContainsAny(quoted, ` =\`) {
		return quoted
	}
	return text
}

func payloads(g *client.Group) [][]byte {
	out := make([][]byte, len(g.Frames))
	for i, f := range g.Frames {
		out[i] = f.Payload
	}
	return out
}

// movie writes fragmented MP4.
type movie struct {
	writer *fmp4.Writer
	tracks map[string]*movieTrack
	log    *slog.Logger
}

type movieTrack struct {
	index  int               // in the MP4
	listed catalog.Rendition // by the latest catalog that had it
	format string            // of the latest group
}

func newMovie(out io.Writer, list *catalog.Catalog, names []string, log *slog.Logger) (*movie, error) {
	m := &movie{tracks: map[string]*movieTrack{}, log: log}
	var tracks []*fmp4.Track
	for _, name := range names {
		r, _ := list.Rendition(name)
		t, err := r.MP4()
		if err != nil {
			return nil, fmt.Errorf("track %q: %w", name, err)
		}
		if m.tracks[name] == nil {
			m.tracks[name], tracks = &movieTrack{len(tracks), r, r.Format()}, append(tracks, t)
		}
	}
	var err error
	m.writer, err = fmp4.NewWriter(out, tracks...)
	return m, err
}

func (m *movie) catalog(list *catalog.Catalog) {
	for name, t := range m.tracks {
		if r, ok := list.Rendition(name); ok {
			t.listed = r
		}
	}
}

func (m *movie) group(track string, g *client.Group) error {
	if len(g.Frames) == 0 {
		return nil
	}
	t := m.tracks[track]
	r, ok := catalog.OfGroup(g.Frames[0].Payload)
	if !ok {
		r = t.listed
	}
	if format := r.Format(); format != t.format {
		m.log.Warn("the track's format has changed", "track", track, "from", t.format, "to", format, "source", g.Source)
		t.format = format
	}
	from, err := r.MP4()
	if err == nil {
		err = m.writer.WriteGroup(t.index, from, payloads(g))
	}
	if err != nil {
		return fmt.Errorf("group %d of track %q: %w", g.Seq, track, err)
	}
	return nil
}

func (*movie) signal(string, client.Signal) error { return nil }
