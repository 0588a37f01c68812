package source

import (
	"net/url"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

type infos struct {
	contract.Ingest
	unstamped []bool
}

func (i *infos) Info(_ string, info media.Info) { i.unstamped = append(i.unstamped, info.Unstamped) }

type stateless struct{ contract.Origin }

func (stateless) IsState(string) bool { return false }

// legacyPull is a subscription to the video of a lite-04 source with some query in its URL.
func legacyPull(t *testing.T, query string) *pull {
	values, _ := url.ParseQuery(query)
	declared, err := ParseDeclarations(values)
	if err != nil {
		t.Fatal(err)
	}
	s := &Session{Config: Config{Version: lite.V04, Declared: declared, Origin: stateless{}}}
	return &pull{life: &life{session: s}, track: "video", described: media.Info{Unstamped: true}}
}

func (p *pull) list(catalog string) {
	p.life.listings.take(media.AppendFrame(nil, 0, []byte(catalog)), lite.V04)
}

func inContainer(kind string) string {
	return `{"video":{"renditions":{"video":{"container":{"kind":"` + kind + `"}}}}}`
}

func TestPayloadsAreReadOnlyIfSomethingVouchesForThem(t *testing.T) {
	for _, c := range []struct {
		query, catalog string
		read           bool
	}{
		{"", "", false},
		{"", inContainer("legacy"), true},
		{"", inContainer("unknown"), false},
		{"", inContainer("cmaf"), false}, // with no initialization segment
		{"", inContainer("loc"), false},
		{"timestamps=media", "", true},
		{"timestamps=media&events=video", "", false},
		{"timestamps=media", `{"audio":{"renditions":{"audio":{}}}}`, false},
		{"timestamps.video=none", inContainer("legacy"), false},
	} {
		p := legacyPull(t, c.query)
		if p.list(c.catalog); (p.chooseStamps(&infos{}) != nil) != c.read {
			t.Errorf("%+v: that is not so", c)
		}
	}
}

func TestEveryKnownContainerVouchesForTimestampsOnLite05(t *testing.T) {
	for kind, known := range map[string]bool{"legacy": true, "cmaf": true, "loc": true, "other": false, "": false} {
		p := legacyPull(t, "")
		if p.list(inContainer(kind)); p.life.Content("video").MediaTime != known {
			t.Errorf("%q vouches: %v", kind, !known)
		}
	}
}

func TestAFragmentsTimestampIsItsFirstSamples(t *testing.T) {
	track := &fmp4.Track{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}}
	segment, err := fmp4.Init(track)
	if err != nil {
		t.Fatal(err)
	}
	fragment, err := fmp4.Fragment(1, fmp4.Sample{Track: track, DTS: 72000, Duration: 960, Key: true, Data: []byte("sound")})
	if err != nil {
		t.Fatal(err)
	}
	read := readerOf(catalog.Rendition{Container: catalog.Container{Kind: catalog.CMAF, Init: segment}})
	if micros, ok := read(fragment); micros != 1_500_000 || !ok {
		t.Errorf("its timestamp is %d µs", micros)
	}
	if _, ok := read(fragment[:20]); ok {
		t.Error("a fragment that is cut short has a timestamp")
	}
}

func TestAPayloadWithNoTimestampThatABrowserCanReadKeepsTheLast(t *testing.T) {
	for _, payload := range [][]byte{nil, {0xc0}, quicvarint.Append(nil, 1<<53)} {
		frame, stamp := restamp(media.AppendFrame(nil, 5, payload), legacyStamp, 70)
		if delta, _, _ := frame.Split(); delta != 0 || stamp != 70 {
			t.Errorf("%x has the timestamp %d, by a step of %d", payload, stamp, delta)
		}
	}
}

// A track that is taken out of the catalog may flow for a moment more.
func TestACatalogThatComesLateOrChangesIsFollowed(t *testing.T) {
	p, ingest := legacyPull(t, ""), &infos{}
	for _, catalog := range []string{inContainer("cmaf"), inContainer("legacy"), `{}`, inContainer("legacy"), inContainer("cmaf")} {
		p.list(catalog)
		p.chooseStamps(ingest)
	}
	if !slices.Equal(ingest.unstamped, []bool{false, true}) {
		t.Errorf("the core was told %v", ingest.unstamped)
	}
}
