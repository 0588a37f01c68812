package catalog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func testFrame(t testing.TB) []byte {
	var c Catalog
	for range 2 {
		if _, err := c.Add(&fmp4.Track{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}}, 3*time.Second); err != nil {
			t.Fatal(err)
		}
	}
	frame, err := c.Frame()
	if err != nil {
		t.Fatal(err)
	}
	return frame
}

func TestACatalogDescribesItsTracksAndOmitsEmptySections(t *testing.T) {
	frame := testFrame(t)
	c, err := Parse(frame)
	if err != nil || bytes.Contains(frame, []byte(`"video"`)) || !slices.Equal(c.Audio.Names(), []string{"audio", "audio1"}) {
		t.Fatalf("%s: %v", frame, err)
	}
	r := c.Audio.Renditions["audio1"]
	if track, err := r.MP4(); err != nil || track.Timescale != 48000 || r.Codec != "opus" || r.Channels != 2 || r.Jitter != 3000 {
		t.Errorf("got %+v, %+v, %v", r, track, err)
	}
}

// A viewer reads catalogs that any source wrote.
func FuzzParse(f *testing.F) {
	f.Add(testFrame(f))
	f.Fuzz(func(t *testing.T, frame []byte) {
		c, err := Parse(frame)
		if err != nil {
			return
		}
		for _, r := range c.Audio.Renditions {
			if track, err := r.MP4(); err == nil && (track.Timescale == 0 || track.Codec == nil) {
				t.Errorf("accepted %+v", track)
			}
		}
	})
}

func TestEntriesAreKnownByTheirTrackAndVersion(t *testing.T) {
	c, err := Parse([]byte(`{"version":4,"video":{"renditions":{
		"hd":{"version":4,"track":"hd.2","codec":"vp8"},
		"next":{"version":9,"codec":{"of":"another shape"}}}}}`))
	if err != nil || len(c.Video.Renditions) != 1 || c.Video.Renditions["hd.2"].Container.Kind != Legacy {
		t.Errorf("got %+v and %v, want hd.2 alone, in the legacy container", c, err)
	}
	if _, err := Parse([]byte(`{"version":9}`)); err == nil {
		t.Error("a catalog of a later version was read")
	}
}
