package tsout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hitless/hitless/internal/format/catalog"
)

const (
	picturePID, firstSoundPID, subtitlePID, cuePID = 0x100, 0x101, 0x180, 0x1f4
	// maxSounds keeps the programme's map within a section.
	maxSounds = 32
)

// A track is a picture or a sound. It keeps its PID and its label for good.
type track struct {
	*stream
	listed catalog.Rendition // by the latest catalog that had it
	label  catalog.Label
	timing

	lastDTS, lastPTS int64 // the latest that have been placed
	reorder          int64 // how far the channel's decode times have been after its presentation times
	wasLate          bool  // its last group
	peak             int64 // the most bits a second that a sound has needed
}

// Tracks implements play.Sink.
func (p *Programme) Tracks(list *catalog.Catalog, usual []string) ([]string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var pictures, sounds []string
	for _, name := range p.cfg.Tracks {
		if _, ok := list.Video.Renditions[name]; ok {
			pictures = append(pictures, name)
		} else if _, ok := list.Audio.Renditions[name]; ok {
			sounds = append(sounds, name)
		} else if len(p.tracks) == 0 && name != catalog.CueTrack {
			p.warn("the catalog lacks a track; waiting for it", "track", name)
			return nil, nil
		}
	}
	if len(slices.Compact(pictures)) > 1 {
		return nil, errors.New("a programme has one picture; run one output for each rendition")
	}
	named, first := slices.Concat(pictures, sounds), len(p.tracks) == 0
	if len(pictures) == 0 {
		pictures = list.Video.Names()
	}
	if len(sounds) == 0 && !slices.ContainsFunc(p.cfg.Tracks, func(name string) bool { return p.tracks[name] != nil && p.tracks[name] != p.picture }) {
		sounds = slices.DeleteFunc(usual, func(name string) bool { _, ok := list.Audio.Renditions[name]; return !ok })
	}
	var refused error
	for i, name := range slices.Concat(pictures, sounds) {
		r, _ := list.Rendition(name)
		if err := p.list(name, r, i < len(pictures)); err != nil {
			refused = cmp.Or(refused, fmt.Errorf("track %q: %w", name, err))
			if first && slices.Contains(named, name) {
				return nil, fmt.Errorf("track %q: %w", name, err)
			}
			p.cfg.Log.Warn("leaving out a track", "track", name, "why", err)
		}
	}
	if len(p.tracks) == 0 || first && len(pictures) > 0 && p.picture == nil {
		return nil, refused
	}
	wanted := slices.Collect(maps.Keys(p.tracks))
	if p.picture != nil {
		p.subtitles.list(&p.mux, p.picture.listed.Subtitles)
	}
	if _, ok := list.Cues.Renditions[catalog.CueTrack]; ok && p.cues.stream == nil {
		p.cues.stream = p.mux.add(cuePID, entry{kind: cueType})
	}
	if p.cues.stream != nil {
		wanted = append(wanted, catalog.CueTrack)
	}
	return wanted, nil
}

// list gives a rendition its place in the programme, unless it is a second picture.
func (p *Programme) list(name string, r catalog.Rendition, isPicture bool) error {
	if t := p.tracks[name]; t != nil {
		t.listed = r
		return nil
	}
	if isPicture && p.picture != nil {
		return nil
	}
	from, err := r.MP4()
	if err != nil {
		return err
	}
	c, err := codingOf(from, r.Label())
	switch {
	case err != nil:
		return err
	case isPicture:
		p.picture = &track{stream: p.mux.add(picturePID, c.entry), listed: r, lastDTS: never, lastPTS: never}
		p.tracks[name] = p.picture
	case p.sounds == maxSounds:
		return fmt.Errorf("a programme has at most %d sounds", maxSounds)
	default:
		p.tracks[name] = &track{stream: p.mux.add(firstSoundPID+uint16(p.sounds), c.entry), listed: r, lastDTS: never, lastPTS: never, label: r.Label()}
		p.sounds++
	}
	return nil
}
