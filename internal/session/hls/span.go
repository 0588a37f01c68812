package hls

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// A Span is the part of a recording that a player asks for: from Start to any End, or the last Window.
type Span struct {
	Start, End time.Time
	Window     time.Duration
	First      media.Seq     // the lowest number, which an index gives so that its playlists begin together
	Target     time.Duration // the least target duration, which an index gives too
	Like       Like
	Browser    bool  // it can't pass a gap
	Offered    bool  // it comes from an index
	Late       int64 // groups that came late, and were saved after this Unix ms, stay gaps for that index's player
	holes      Holes // that its playlists leave out
}

// Like is what an index says of a playlist's rendition. With the zero one, a playlist has only its track's own groups.
type Like struct {
	Family  string // see Family
	Label   catalog.Label
	Silence bool // that can stand in for it
}

// Family names a rendition's codec, without what may change while a player plays.
func Family(r catalog.Rendition) string {
	family, _, _ := strings.Cut(r.Format(), " ")
	return strings.TrimSuffix(family, ",")
}

const targetParam, familyParam, browserParam, lateParam = "target", "codec", "browser", "late"

// leastWindow leaves a player its three segments.
const leastWindow = 6 * time.Second

// parseSpan also returns the span as a query, without First.
func parseSpan(query url.Values) (s Span, kept url.Values, err error) {
	first, _ := strconv.ParseUint(query.Get("first"), 10, 63)
	s.First, s.Offered, kept = media.Seq(first), query.Has("first"), url.Values{}
	s.Late, _ = strconv.ParseInt(query.Get(lateParam), 10, 64)
	target, _ := strconv.ParseUint(query.Get(targetParam), 10, 6)
	s.Target, s.Browser = time.Duration(target)*time.Second, query.Has(browserParam)
	s.Like = Like{Family: query.Get(familyParam), Label: catalog.ParseLabel(query.Get(languageParam))}
	if s.holes, err = parseHoles(query.Get(holesParam), s.First); err != nil {
		return s, nil, err
	}
	for key, date := range map[string]*time.Time{"start": &s.Start, "end": &s.End} {
		if !query.Has(key) {
			continue
		}
		if *date, err = parseDate(query.Get(key)); err != nil {
			return s, nil, fmt.Errorf("%s must be Unix seconds, or RFC 3339 such as 2030-01-31T18:00:00Z", key)
		}
		kept.Set(key, query.Get(key))
	}
	switch {
	case query.Has("start") == query.Has("window"), query.Has("window") && query.Has("end"):
		return s, nil, errors.New("give either start=TIME, with or without end=TIME, or window=DURATION")
	case query.Has("end") && !s.End.After(s.Start):
		return s, nil, errors.New("end must be after start")
	case query.Has("window"):
		if s.Window, err = time.ParseDuration(query.Get("window")); err != nil || s.Window < leastWindow {
			return s, nil, fmt.Errorf("window must be a duration of at least %v, such as 30m", leastWindow)
		}
		kept.Set("window", query.Get("window"))
	}
	return s, kept, nil
}

func parseDate(text string) (time.Time, error) {
	if strings.Trim(text, "0123456789.") == "" {
		since, err := time.ParseDuration(text + "s")
		return time.Unix(0, 0).Add(since), err
	}
	return time.Parse(time.RFC3339, strings.Replace(text, " ", "+", 1)) // a query makes a space of a zone's +
}
