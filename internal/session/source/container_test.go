package source

import (
	"net/url"
	"slices"
	"testing"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

type infos struct {
	port.Ingest
	unstamped []bool
}

func (i *infos) Info(_ string, info media.Info) { i.unstamped = append(i.unstamped, info.Unstamped) }

type stateless struct{ port.Origin }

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
