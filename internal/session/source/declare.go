package source

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Declarations is what a session's URL says of its tracks, by name. The empty name stands for all the others.
type Declarations map[string]declaration

type declaration struct {
	media.Declaration
	timestamps    string // mediaTime, noTime, or "" if the URL doesn't say
	events, rests bool
}

// The values of timestamps=.
const mediaTime, noTime = "media", "none"

// ParseDeclarations reads period=, frames= and timestamps= for every track, period.TRACK= and so on for one, and the lists
// of tracks events= and rests=. Its errors never quote the query, which may have a token anywhere in it.
func ParseDeclarations(query url.Values) (Declarations, error) {
	list := func(key string) []string {
		return strings.FieldsFunc(strings.Join(query[key], ","), func(r rune) bool { return r == ',' })
	}
	events, rests := list("events"), list("rests")
	tracks := slices.Concat(events, rests)
	for key := range query {
		if field, track, _ := strings.Cut(key, "."); field == "period" || field == "frames" || field == "timestamps" {
			tracks = append(tracks, track)
		}
	}
	var all Declarations
	for _, track := range tracks {
		if len(all) > media.MaxTracks || len(track) > media.MaxName {
			return nil, fmt.Errorf("a URL may name %d tracks, of up to %d bytes each", media.MaxTracks, media.MaxName)
		}
		get := func(field string) (string, bool) {
			if own := field + "." + track; query.Has(own) {
				return query.Get(own), true
			}
			return query.Get(field), query.Has(field)
		}
		d, err := parseDeclaration(get)
		if err != nil {
			return nil, err
		}
		if d.events, d.rests = slices.Contains(events, track), slices.Contains(rests, track); d.events || d.rests {
			d.Declaration = media.Declaration{} // a period says that the track never rests
		}
		if all == nil {
			all = Declarations{}
		}
		all[track] = d
	}
	return all, nil
}

func parseDeclaration(get func(field string) (value string, given bool)) (d declaration, err error) {
	var given bool
	if d.timestamps, given = get("timestamps"); given && d.timestamps != mediaTime && d.timestamps != noTime {
		return d, errors.New("timestamps= must be media or none")
	}
	period, hasPeriod := get("period")
	frames, hasFrames := get("frames")
	if !hasPeriod && !hasFrames {
		return d, nil
	}
	if d.Period, err = time.ParseDuration(period); err != nil {
		return d, errors.New("period= must be a duration with its unit, such as 2s, and frames= needs it")
	}
	if d.Period == 0 { // this track is an exception to the others
		return d, nil
	}
	if frames != "" {
		if d.Frames, err = strconv.Atoi(frames); err != nil {
			return d, errors.New("frames= must be a whole number")
		}
	}
	return d, d.Validate()
}

func (all Declarations) of(track string) declaration {
	if d, named := all[track]; named {
		return d
	}
	return all[""]
}
