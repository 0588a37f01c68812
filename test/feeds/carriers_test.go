package feeds

import (
	"cmp"
	"encoding/hex"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/clients/transmux"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// These stories go through the readers that RTMP and fragmented MP4 have, with H.264 and H.265. The others begin after those.

// useH265 precedes the first picture.
func (e *encoder) useH265() {
	var sets [3][]byte
	for i, text := range []string{
		"40010c01ffff01600000030090000003000003001e928090", "42010101600000030090000003000003001ea0308105964a924caf016808000003000800000300c840", "4401c172b42240",
	} {
		sets[i], _ = hex.DecodeString(text)
	}
	var err error
	e.picture.Track, err = fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 90000, Codec: &codecs.H265{VPS: sets[0], SPS: sets[1], PPS: sets[2]}})
	e.st.must(err)
}

// coded returns a picture's units: its parameter sets if it is a keyframe, and a slice that has its label.
func coded(picture fmp4.Sample) (codec elementary.Codec, units [][]byte) {
	var slice []byte
	switch c := picture.Track.Codec.(type) {
	case *codecs.H264:
		if codec, slice = elementary.H264, []byte{0x01, 0xe1}; picture.Key {
			units, slice[0] = [][]byte{c.SPS, c.PPS}, 0x65
		}
	case *codecs.H265:
		if codec, slice = elementary.H265, []byte{0x02, 0x01, 0xd0}; picture.Key {
			units, slice[0] = [][]byte{c.VPS, c.SPS, c.PPS}, 0x28
		}
	}
	return codec, append(units, append(slice, picture.Data[5:]...))
}

// A carrier publishes samples, of which the first is a keyframe, until they end.
type carrier func(*receiver, *client.Publisher, <-chan fmp4.Sample) error

// overRTMP counts in milliseconds from its first sample.
func overRTMP(r *receiver, p *client.Publisher, samples <-chan fmp4.Sample) error {
	cfg := transmux.Config{Publisher: p, Group: r.encoder.group, Afresh: true, Log: r.st.log(r.name)}
	return transmux.Publish(r.st.t.Context(), cfg, func(feed *transmux.Feed) (err error) {
		var video *transmux.Video
		var zero time.Duration
		var format *fmp4.Track
		sound := feed.AddAudio(0, elementary.AAC)
		for sample := range samples {
			dts := sample.Track.Time(sample.DTS)
			if aac, isSound := sample.Track.Codec.(*codecs.MPEG4Audio); !isSound {
				codec, units := coded(sample)
				if video == nil {
					video, zero = feed.AddVideo(0, codec), dts
				}
				err = video.Write((sample.PTS() - zero).Round(ms), (dts - zero).Round(ms), units)
			} else if dts >= zero {
				if config, _ := aac.Config.Marshal(); format != sample.Track {
					format, err = sample.Track, sound.Configure(config)
				}
				err = cmp.Or(err, sound.Write((dts-zero).Round(ms), sample.Data))
			}
			if err != nil {
				return err
			}
		}
		return io.ErrUnexpectedEOF
	})
}

// overMP4 writes a fragment for each track whenever a picture ends one.
func overMP4(ends func(next fmp4.Sample) bool) carrier {
	return func(r *receiver, p *client.Publisher, samples <-chan fmp4.Sample) error {
		in, out := io.Pipe()
		defer in.Close()
		header, err := fmp4.Init(r.encoder.picture.Track, r.encoder.sound.Track)
		if err != nil {
			return err
		}
		go func() {
			defer out.CloseWithError(io.ErrUnexpectedEOF)
			_, _ = out.Write(header)
			var pictures, sounds []fmp4.Sample
			for sample := range samples {
				if !sample.Track.Codec.IsVideo() {
					sounds = append(sounds, sample)
					continue
				}
				if len(pictures) > 0 && ends(sample) {
					for _, some := range slices.DeleteFunc([][]fmp4.Sample{pictures, sounds}, func(some []fmp4.Sample) bool { return len(some) == 0 }) {
						fragment, _ := fmp4.Fragment(1, some...)
						_, _ = out.Write(fragment)
					}
					pictures, sounds = nil, nil
				}
				_, units := coded(sample)
				slice := units[len(units)-1]
				sample.Data = append([]byte{0, 0, 0, byte(len(slice))}, slice...)
				pictures = append(pictures, sample)
			}
		}()
		mp4, err := fmp4.NewReader(in)
		if err != nil {
			return err
		}
		return grouping.Publish(r.st.t.Context(), mp4, grouping.Config{Publisher: p, Group: r.encoder.group, Log: r.st.log(r.name)})
	}
}

// carry has the receiver publish through a carrier, from the next keyframe until the function that it returns is called.
func (r *receiver) carry(by carrier) (kill func()) {
	r.kill()
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: r.site.mesh(r.name), Channel: "tv", Source: r.name, Cost: r.cost})
	r.st.must(err)
	samples, done, begun := make(chan fmp4.Sample, 1<<12), make(chan error, 1), false
	go func() { done <- by(r, p, samples) }()
	r.carried = func(sample fmp4.Sample) {
		if len(done) > 0 {
			r.st.must(<-done)
		}
		if begun = begun || sample.Key && sample.Track.Codec.IsVideo(); begun {
			samples <- sample
		}
	}
	return func() {
		if r.carried != nil {
			p.Abort()
			close(samples)
			r.carried = nil
		}
	}
}

func TestRandomStoriesInEachCarrierAndCodec(t *testing.T) {
	t.Parallel()
	for name, by := range map[string]carrier{
		"RTMP":                  overRTMP,
		"MP4, a picture a time": overMP4(func(fmp4.Sample) bool { return true }),
		"MP4, a GOP a time":     overMP4(func(next fmp4.Sample) bool { return next.Key }),
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, d dice) { d.carriedStory(t, by, name == "RTMP") })
		})
	}
}

// carriedStory loses nothing. A standby starts, and may be held up as it does. Keyframes move, the feed steps, and the main source dies.
func (d dice) carriedStory(t *testing.T, by carrier, rtmp bool) {
	fromTheStart(t, oneOf(d, pal, ntsc), usualStart+d.upTo(2*s), func(st *station) {
		h265, e := d.IntN(2) == 0, st.encoder
		if e.reorders = d.IntN(2) == 0; h265 {
			e.useH265()
		}
		if rtmp {
			st.state(media.SharedEncoders)
			e.soundLag = oneOf(d, 0, d.upTo(500*ms))
		}
		oneOf(d, st.main, st.backup).skew = d.upTo(400 * ms)
		t.Logf("H.265: %v; B-frames: %v; the skews are %v and %v, and the sound trails by %v", h265, e.reorders, st.main.skew, st.backup.skew, e.soundLag)
		st.backup.kill()
		killMain := st.main.carry(by)
		defer killMain()
		st.play(6*s + d.upTo(2*s))
		defer st.backup.carry(by)()
		if st.play(d.upTo(4 * s)); d.IntN(2) == 0 {
			t.Logf("at %v the standby is held up", st.now())
			st.backup.stall(s+d.upTo(4*s), oneOf(d, 2.0, 1000))
		}
		for range 2 {
			st.play(14*s + d.upTo(2*s))
			event := d.IntN(3)
			t.Logf("at %v comes %s", st.now(), []string{"a break", "a scene cut", "a step"}[event])
			[]func(){e.forceKeyframe, func() { e.sceneCut = true }, func() { e.step(d.step().Abs()) }}[event]()
		}
		st.play(14*s + d.upTo(2*s))
		killMain()
		st.play(8 * s)
		if st.viewer.wantFresh(); !e.reorders { // it goes by the times of decoding
			st.viewer.wantInStep(0)
		}
		st.viewer.excuse(st.now()-3*s, time.Hour)
	})
}
