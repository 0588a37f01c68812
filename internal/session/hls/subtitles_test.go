package hls

import (
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestASegmentsSubtitlesAreWrittenFromItsOwnFrames(t *testing.T) {
	const ms, start = time.Millisecond, 100_000 * time.Second // past a wrap
	s := &segment{start: start, delay: 80 * ms, duration: 2 * time.Second}
	var frames [][]byte
	for _, subtitle := range []fmp4.Subtitle{
		{Name: "eng", At: start - 3*time.Second, Text: "From before"},
		{Name: "deu", At: start + 300*ms, Text: "Anders"},
		{Name: "eng", At: start + 580*ms},
		{Name: "eng", At: start + 1080*ms, Text: "a --> <b>\n\n& c"},
	} {
		frames = append(frames, fmp4.WithSubtitle(nil, subtitle))
	}
	const want = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:410072608,LOCAL:00:00:00.000\n" +
		"\n00:00:00.000 --> 00:00:00.500\nFrom before\n" +
		"\n00:00:01.000 --> 00:00:02.000\na --&gt; &lt;b&gt;\n&amp; c\n\n"
	if got := string(s.webVTT(name{subtitles: "eng"}, frames)); got != want {
		t.Errorf("got:\n%s", got)
	}
}

func TestLinksToSubtitlesLeadBackToTheirPicture(t *testing.T) {
	l := links{subtitles: "eng-hearing-impaired", variant: variant{after: 5}}
	picture := &segment{number: 7, header: &header{mp4: &fmp4.Track{}}}
	for link, want := range map[string]name{
		l.segment("a.b", picture):         {kind: segmentSuffix, number: 7, variant: l.variant},
		l.to("a.b", l.suffix(listSuffix)): {kind: listSuffix},
	} {
		want.channel, want.track, want.subtitles = "tv", "a.b", l.subtitles
		if got, ok := parseName(Prefix + "tv/" + link); !ok || got != want {
			t.Errorf("%s is read as %+v", link, got)
		}
	}
}

// See journal/bugs/hls-js-loses-subtitles-in-parts.md.
func TestSubtitlesAreListedWholeBesideAPictureInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		r.recatalog(withSubtitles)
		broadcast(100, 103, r)
		subtitles := r.parsed(t, regexp.MustCompile(`video\.\w+\.subtitles[^"]*`).FindString(r.get("low.m3u8").Body.String()))
		picture := r.parsed(t, "video.list.m3u8?delay=low")
		equal(t, len(picture.Parts), 1)
		equal(t, subtitles.DiscontinuitySequence == nil && picture.DiscontinuitySequence == nil, true)
		equal(t, subtitles.MediaSequence+len(subtitles.Segments), 104)
		equal(t, len(subtitles.Parts) == 0 && len(subtitles.Segments[2].Parts) == 0 && subtitles.PreloadHint == nil, true)
		equal(t, *subtitles.ServerControl.PartHoldBack, *picture.ServerControl.PartHoldBack)
	})
}
