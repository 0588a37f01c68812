package hls

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// A reloader holds one playlist to the specification's rules, from each reload to the next. It reads it with another's parser.
type reloader struct {
	list   string
	before *playlist.Media
	said   map[string]string // of each segment and part, by its place
	hints  map[string]string
}

func (p *reloader) reload(t *testing.T, r *relay) {
	t.Helper()
	list := p.list
	if p.before != nil && p.before.ServerControl != nil {
		list += fmt.Sprintf("&_HLS_msn=%d&_HLS_part=0", p.before.MediaSequence)
	}
	m := r.parsed(t, list)
	holds := func(rule string, ok bool) {
		if t.Helper(); !ok {
			t.Fatalf("%s breaks the rule that %s:\n%s", list, rule, must(m.Marshal()))
		}
	}
	end := m.MediaSequence + len(m.Segments)
	if b := p.before; b != nil {
		holds("targets and server control are fixed", m.TargetDuration == b.TargetDuration && fmt.Sprint(m.PartInf) == fmt.Sprint(b.PartInf) && (m.ServerControl == nil) == (b.ServerControl == nil))
		was := b.MediaSequence + len(b.Segments)
		holds("it only moves on", m.MediaSequence >= b.MediaSequence && (end > was || end == was && len(m.Parts) >= len(b.Parts)))
		holds("an end is final", !b.Endlist || m.Endlist && end == was)
	}
	holds("an end has no hint or open segment", !m.Endlist || m.PreloadHint == nil && len(m.Parts) == 0)
	holds("the hold-back is three parts", m.PartInf == nil || *m.ServerControl.PartHoldBack >= 3*m.PartInf.PartTarget)
	entry := func(place, link string, gap bool, lasts time.Duration) {
		t.Helper()
		says := fmt.Sprint(link, gap, lasts.Round(100*time.Microsecond))
		if p.said[place] == "" {
			p.said[place] = says
			holds(link+" can be had", gap || r.get(link).Code == http.StatusOK)
		}
		holds(place+" stays "+p.said[place], says == p.said[place])
	}
	var date time.Time
	for i, s := range append(slices.Clone(m.Segments), &playlist.MediaSegment{Parts: m.Parts}) {
		var parted time.Duration
		for j, part := range s.Parts {
			place, last := fmt.Sprint(m.MediaSequence+i, ".", j), j == len(s.Parts)-1
			holds("a part keeps to its target", part.Duration <= m.PartInf.PartTarget && (part.Duration >= m.PartInf.PartTarget*85/100 || last || part.Independent || part.Gap))
			hint, hinted := p.hints[place]
			holds("a hint is true", !hinted || part.Gap || hint == part.URI)
			entry(place, part.URI, part.Gap, part.Duration)
			parted += part.Duration
		}
		if s.URI != "" {
			holds("a segment keeps to its target", s.Duration.Round(time.Second) <= time.Duration(m.TargetDuration)*time.Second)
			holds("parts add up", parted == 0 || (parted-s.Duration).Abs() < time.Millisecond)
			holds("dates rise", s.DateTime.After(date))
			entry(fmt.Sprint(m.MediaSequence+i), s.URI, s.Gap, s.Duration)
			date = *s.DateTime
		}
	}
	if m.PreloadHint != nil {
		p.hints[fmt.Sprint(end, ".", len(m.Parts))] = m.PreloadHint.URI
	}
	p.before = &m
}

func TestEveryKindOfPlaylistKeepsTheRulesFromReloadToReload(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { reloadThroughFaults(t, seed) })
		})
	}
}

func reloadThroughFaults(t *testing.T, seed uint64) {
	random, r := rand.New(rand.NewPCG(seed, 3)), carrying("main", runFrom(1, 100))
	r.recatalog(withSubtitles)
	if seed%2 == 1 {
		r.recatalog(soundIn(mpegHeader(48000, 2).mp4.Codec))
	}
	broadcast(100, 103, r)
	done := make(chan struct{})
	defer func() { <-done }()
	go func() {
		defer close(done)
		seq := media.Seq(104)
		pass := func(groups int, tracks ...string) {
			r.run(seq, seq+media.Seq(groups)-1, tracks...)
			seq += media.Seq(groups)
		}
		for range 5 {
			r.source = []string{"main", "backup", media.Slate}[random.IntN(3)]
			pass(1+random.IntN(5), [][]string{nil, {"video"}, {"audio"}, {"video", "audio"}}[random.IntN(4)]...)
			pass(2, "video", "audio")
		}
		r.signal(contract.Ended)
	}()
	var players []*reloader
	for _, index := range []string{"whole.m3u8", "low.m3u8"} {
		for _, list := range regexp.MustCompile(`[\w.]+\.m3u8[^"\n]*`).FindAllString(r.get(index).Body.String(), -1) {
			players = append(players, &reloader{list: list, said: map[string]string{}, hints: map[string]string{}})
		}
	}
	equal(t, len(players), 6)
	for began := time.Now(); slices.ContainsFunc(players, func(p *reloader) bool { return p.before == nil || !p.before.Endlist }); time.Sleep(400 * time.Millisecond) {
		for _, p := range players {
			p.reload(t, r)
		}
		if time.Since(began) > 2*time.Minute {
			t.Fatal("a playlist has not ended")
		}
	}
}
