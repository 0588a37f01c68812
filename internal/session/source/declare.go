package source

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Declarations is what a session's URL says of its tracks, by name. The empty name stands for all the others.
type Declarations map[string]media.Declaration

// ParseDeclarations reads period= and frames= for every track, and period.TRACK= and frames.TRACK= for one.
// Its errors never quote the query, which may have a token anywhere in it.
func ParseDeclarations(query url.Values) (Declarations, error) {
	var all Declarations
	for key := range query {
		field, track, _ := strings.Cut(key, ".")
		if field != "period" && field != "frames" {
			continue
		}
		if len(all) > media.MaxTracks || len(track) > media.MaxName {
			return nil, fmt.Errorf("period= and frames= may name %d tracks, of up to %d bytes each", media.MaxTracks, media.MaxName)
		}
		get := func(field string) string {
			if own := field + "." + track; query.Has(own) {
				return query.Get(own)
			}
			return query.Get(field)
		}
		d, err := parseDeclaration(get("period"), get("frames"))
		if err != nil {
			return nil, err
		}
		if all == nil {
			all = Declarations{}
		}
		all[track] = d
	}
	return all, nil
}

func parseDeclaration(period, frames string) (d media.Declaration, err error) {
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

func (all Declarations) of(track string) media.Declaration {
	if d, named := all[track]; named {
		return d
	}
	return all[""]
}
