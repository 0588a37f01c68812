package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	onlyVideo = `{"video":{"renditions":{"video":{"codec":"avc1.64001f"}}}}`
	withSound = `{"video":{"renditions":{"video":{"codec":"avc1.64001f"}}},"audio":{"renditions":{"audio":{"numberOfChannels":%d,"language":%q}}}}`
)

var rightSound, wrongSound = fmt.Sprintf(withSound, 2, "eng"), fmt.Sprintf(withSound, 1, "deu")

func listingFormats(t *testing.T) *mesh {
	video := everyTwoSeconds
	video.Codec = "h264"
	return listed(t, lineup.Track{Name: "audio", Kind: lineup.Audio, Channels: 2}, video)
}

func (e *encoder) sendCatalog(seq media.Seq, text string) {
	e.Info(catalog.Track, media.Info{Timescale: 1000})
	e.Begin(e.m.now, catalog.Track, seq)
	e.Frame(e.m.now, catalog.Track, seq, media.AppendFrame(nil, 0, []byte(text)))
	e.End(e.m.now, catalog.Track, seq)
}

// offer connects a source that sends some catalogs, a second apart. Its session leaves when it is refused.
func (m *mesh) offer(relay, name string, p programme, catalogs ...string) *encoder {
	e := m.airVideo(relay, name, 0, p)
	m.each = append(m.each, func() {
		if !e.gone && (e.refusal != nil || e.refused != "") {
			e.leave(false)
		}
	})
	for i, text := range catalogs {
		m.run(time.Second)
		e.sendCatalog(media.Seq(i), text)
	}
	m.run(10 * time.Second)
	return e
}

func TestOnlyASourceThatPassesItsChecksReplacesAnother(t *testing.T) {
	good := programme{declared: byLibrary}
	for name, c := range map[string]struct {
		p        programme
		catalogs []string
		refused  bool
	}{
		"the right format":            {good, []string{rightSound}, false},
		"the right format, in pieces": {good, []string{onlyVideo, rightSound}, false},
		"no sound":                    {good, []string{onlyVideo}, false},
		"the wrong format":            {good, []string{wrongSound}, true},
		"the wrong format, in pieces": {good, []string{`{}`, onlyVideo, wrongSound}, true},
		"a clock":                     {programme{declared: byURL}, nil, false},
		"no clock":                    {programme{}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := listed(t)
			if c.catalogs != nil {
				m = listingFormats(t)
			}
			first := m.offer("in1", "main", good, rightSound)
			s := m.view("video", media.DefaultBudget)
			m.run(10 * time.Second)
			second := m.offer("in1", "main", c.p, c.catalogs...)
			if first.gone == c.refused || second.gone != c.refused || len(s.signals) > 0 {
				t.Errorf("the first has gone: %v; the second: %v; the viewer had %v", first.gone, second.gone, s.signals)
			}
			s.wantUnbroken(t, 0)
		})
	}
}

func TestNoOtherRelayHearsOfASourceInTheWrongFormat(t *testing.T) {
	m := listingFormats(t)
	list, before := m.view(catalog.Track, media.DefaultBudget), m.at("edge").Routes.Stats().Received
	if e := m.offer("in1", "main", programme{declared: byLibrary}, wrongSound); e.refusal == nil {
		t.Fatal("it was not refused")
	}
	if routes := m.at("edge").Routes; routes.Stats().Received != before || len(routes.Words("news"))+len(list.groups) > 0 {
		t.Errorf("the edge has had %+v and the words %+v, and has served %d catalogs", routes.Stats().Received, routes.Words("news"), len(list.groups))
	}
}

func TestARefusedSourceChangesNothingAboutTheEnd(t *testing.T) {
	good := programme{declared: byLibrary}
	for _, forFormat := range []bool{true, false} {
		for want, crashed := range map[contract.Condition]bool{contract.Ended: false, contract.Unavailable: true} {
			m, bad, catalogs := listed(t), programme{}, []string(nil)
			if forFormat {
				m, bad, catalogs = listingFormats(t), good, []string{wrongSound}
			}
			s := m.view("video", media.DefaultBudget)
			main := m.offer("in1", "main", good, rightSound)
			if crashed {
				m.offer("in2", "backup", good, rightSound).leave(false)
			}
			for range 3 {
				if !m.offer("in2", "backup", bad, catalogs...).gone {
					t.Fatal("it was not refused")
				}
			}
			main.leave(true)
			m.run(10 * time.Second)
			wantCondition(t, want, s)
		}
	}
}

func TestAMisfitThatComesLaterLeavesTheChannelOnTheAir(t *testing.T) {
	m, good := listingFormats(t), programme{declared: byLibrary}
	m.offer("in1", "main", good, rightSound)
	s := m.view("video", media.DefaultBudget)
	m.run(10 * time.Second)
	second := m.offer("in1", "main", good, onlyVideo)
	second.sendCatalog(1, wrongSound)
	m.run(10 * time.Second)
	if s.wantUnbroken(t, 0); second.gone || !strings.Contains(m.at("edge").RoutesOf("news")[0].Record, `"misfit"`) {
		t.Errorf("it was refused, or its record tells of no misfit: %v", second.refusal)
	}
}

func TestAViewersRequestForASideTrackWithHugeNumbersRefusesNoSource(t *testing.T) {
	m := listingFormats(t)
	e := m.offer("in1", "main", programme{declared: byURL}, rightSound)
	s := m.view("video", media.DefaultBudget)
	m.view("telemetry", media.DefaultBudget)
	m.run(5 * time.Second)
	e.Info("telemetry", media.Info{Timescale: 1000})
	e.Begin(m.now, "telemetry", 1<<60)
	if m.run(10 * time.Second); e.refusal != nil {
		t.Fatal(e.refusal)
	}
	s.wantUnbroken(t, 0)
}
