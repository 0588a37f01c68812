package content

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	x264    = "-c:v libx264 -threads 1 -preset veryfast -sc_threshold 0 "
	x264CBR = x264 + "-b:v 300k -minrate 300k -maxrate 300k -bufsize 300k -x264-params nal-hrd=cbr"
	x265    = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none:frame-threads=1:scenecut=0:open-gop=0"
	x265CBR = x265 + ":strict-cbr=1:hrd=1 -b:v 200k -maxrate 200k -bufsize 200k"

	moving = "testsrc2=320x180"
	black  = "color=black:320x180"
	frozen = moving + ",loop=-1:1"
)

// samplesOf encodes one of ffmpeg's own sources.
func samplesOf(t testing.TB, source, encoder string) (all []fmp4.Sample) {
	movie := ffmpegtest.Output(t, "-f lavfi -i "+source+" "+encoder+" -g 50 -f mp4 -movflags empty_moov+default_base_moof -frag_duration 500000 -")
	in, err := fmp4.NewReader(bytes.NewReader(movie))
	for err == nil {
		var samples []fmp4.Sample
		samples, err = in.Next()
		for _, s := range samples {
			s.Data = bytes.Clone(s.Data)
			all = append(all, s)
		}
	}
	if len(all) == 0 {
		t.Fatal(err)
	}
	return all
}

// lookOf returns the look after three groups of 2 s.
func lookOf(t *testing.T, source, encoder string) media.Look { return lookAfter(t, 3, source, encoder) }

func lookAfter(t *testing.T, groups int, source, encoder string) (look media.Look) {
	var j Judge
	next := 2 * time.Second
	for _, s := range samplesOf(t, source, fmt.Sprintf("-t %d.2 %s", 2*groups, encoder)) {
		if s.Key && s.PTS() >= next {
			look, next = j.End(), next+2*time.Second
		}
		j.Add(s)
	}
	return look
}

func refutes(shows, blank media.Look) bool {
	return blank.Content.Blank() && blank.Groups > 1 && shows.Content.Shows() && shows.Groups > 1 && health.Shows{}.With(shows, 1).Refutes(health.BlankOf(blank, 1))
}

func TestBlackAndFrozenPicturesGiveWayToOneThatMoves(t *testing.T) {
	for encoder, faults := range map[string][]string{x264: {black, frozen}, x265: {black, frozen}, x264CBR: {black}, x265CBR: {black}} {
		well := lookOf(t, moving, encoder)
		for _, fault := range faults {
			if look := lookOf(t, fault, encoder); !refutes(well, look) || (look.Content == media.Empty) != (fault == black) {
				t.Errorf("%s with %s is %+v, beside %+v", fault, encoder, look, well)
			}
		}
	}
}

// x264 states the quantiser of a picture's first block, which in the first two is flat.
func TestAPlainGroundOrAConstantBitrateMisleadsNobody(t *testing.T) {
	const (
		pillarboxed = "testsrc2=32x24,scale=480:360,pad=640:360:80:0"
		inset       = "testsrc2=64x48,scale=192:144,rotate=sin(3*t)/10:c=0x203060,pad=1280:720:880:400:color=0x203060"
		card        = "rgbtestsrc=480x270,drawgrid=w=30:h=30:t=2:c=white,format=yuv420p"
		lowDelayCBR = x264 + "-tune zerolatency -b:v 600k -minrate 600k -maxrate 600k -bufsize 600k -nal-hrd cbr"
	)
	if well, dark := lookOf(t, pillarboxed, x264), lookOf(t, "color=black:640x360", x264); !refutes(well, dark) {
		t.Errorf("black is %+v, beside a pillarboxed programme of %+v", dark, well)
	}
	for _, quality := range []string{"-crf 28", "-crf 26", "-b:v 60k"} { // the last two name no quantiser
		if look := lookOf(t, inset, x264+quality); look.Content.Blank() {
			t.Errorf("a moving inset with %s is %+v", quality, look)
		}
	}
	if look := lookOf(t, "mandelbrot=900x500,loop=-1:1,pad=1280:720:200:150:white[a];testsrc2=64x48,scale=160:120,rotate=sin(3*t)/10[b];[a][b]overlay=880:400,format=yuv420p", x264+"-crf 28"); look.Content.Blank() {
		t.Errorf("a moving inset on a slide is %+v", look)
	}
	if well, still := lookOf(t, "testsrc2=480x270", lowDelayCBR), lookAfter(t, 7, card, lowDelayCBR); !refutes(well, still) {
		t.Errorf("a card is %+v, beside %+v", still, well)
	}
}

// An encoder with bits to spare fills them with noise, or with a finer copy of a still. Its frames are then as large as a film's.
func TestTwoEncodersOfOneQuietSceneDoNotDisagree(t *testing.T) {
	for _, scene := range []string{frozen, black + ",noise=c0s=2:c0f=t", frozen + ",noise=c0s=2:c0f=t"} {
		lean := lookOf(t, scene, x264)
		if !lean.Content.Blank() {
			t.Errorf("%s is %+v", scene, lean)
		}
		for _, encoder := range []string{x264CBR, x264CBR + " -tune zerolatency", x265CBR} {
			if rich := lookOf(t, scene, encoder); refutes(rich, lean) || refutes(lean, rich) {
				t.Errorf("%s is %+v with %s, and %+v at a constant quality", scene, rich, encoder, lean)
			}
		}
	}
}

func TestSoundIsSilentOnlyIfEveryChannelIs(t *testing.T) {
	for _, c := range []struct {
		source, encoder string
		want            media.Content
	}{
		{"anullsrc=r=48000", "-c:a aac", media.Empty},
		{"anullsrc=r=48000:cl=5.1", "-c:a aac", media.Empty},
		{"anullsrc=r=48000", "-c:a libopus -vbr off", media.Empty},
		{"sine=r=48000", "-c:a aac", media.Lively},
		{"sine=r=48000", "-c:a libopus", media.Lively},
		{"anoisesrc=c=pink:seed=1,pan=stereo|c1=c0", "-c:a aac -aac_ms 0", media.Lively},
		{"anoisesrc=c=pink:seed=1,pan=5.1|FC=c0", "-c:a aac", media.Lively},
		{"anoisesrc=c=pink:seed=1,pan=5.1|BR=c0", "-c:a aac -aac_ms 0", media.Lively},
		{"anoisesrc=a=0.00004:seed=1", "-c:a aac -b:a 96k -ar 44100 -ac 2", media.Unclear},
		{"anoisesrc=a=0.00003:seed=1", "-c:a aac", media.Unclear},
	} {
		if look := lookOf(t, c.source, c.encoder); look.Content != c.want || look.Groups < 2 && c.want != media.Unclear {
			t.Errorf("%s with %s is %+v, want content %d", c.source, c.encoder, look, c.want)
		}
	}
}

func FuzzJudge(f *testing.F) {
	var tracks []*fmp4.Track
	for _, c := range [][2]string{{moving, x264}, {moving, x265}, {"sine", "-c:a aac"}, {"sine", "-c:a libopus"}} {
		samples := samplesOf(f, c[0], "-t 0.2 "+c[1])
		f.Add(uint8(len(tracks)), samples[0].SelfContained().Data[:min(len(samples[0].Data), 1500)], samples[1].Data)
		tracks = append(tracks, samples[0].Track)
	}
	tracks = append(tracks, &fmp4.Track{Codec: &codecs.H264{}})
	f.Fuzz(func(t *testing.T, codec uint8, first, second []byte) {
		var j Judge
		for i, data := range [][]byte{first, second, first, second, second} {
			j.Add(fmp4.Sample{Track: tracks[int(codec)%len(tracks)], Key: i == 0, Data: data})
		}
		if look := j.End(); look.Groups != 1 || look.QP > 54 {
			t.Errorf("one group is %+v", look)
		}
	})
}
