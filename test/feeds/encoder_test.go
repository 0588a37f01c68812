package feeds

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	wrap = 1 << 33 * s / 90_000
	// fromStart is the first timestamp of ffmpeg's MPEG-TS.
	fromStart = 1400 * ms
	label     = "made=%d;"
)

// format is an encoder's frame rate, and what the publishers are told of it.
type format struct {
	frame    uint32 // at 90 kHz
	interval int    // pictures from one keyframe to the next
	group    time.Duration
}

var pal, ntsc = format{3600, 50, 2 * s}, format{3003, 60, 2002 * ms}

// encoder makes pictures and sound. Each sample is labelled with the time at which it was made, which is its place in the programme.
type encoder struct {
	format
	st             *station
	picture, sound fmp4.Sample   // the next of each, with the programme's times
	offset         time.Duration // of the timestamps from those
	soundLag       time.Duration // behind its picture, as in ffmpeg's MPEG-TS
	sinceKey       int
	sceneCut       bool // the next picture is a keyframe, and the interval goes on
	reorders       bool // its pictures are decoded two before they are shown
	loops          int  // if set, the interval restarts after so many pictures
	off            bool
	skips          func(time.Duration) bool // optional: the pictures that it has no time to encode
	skipped        [2]uint32                // before the next picture, and before the last
	lookahead      int                      // pictures that it holds
	ahead          []fmp4.Sample
	frameNum       int
	keyBy          keyRule
	crystal        crystal
	soundStep      soundStep
	filler         int // bytes in each picture
}

func (st *station) newEncoder(f format, first time.Duration) *encoder {
	video, err := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 90000, Codec: &codecs.H264{
		SPS: []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x18, 0x9a, 0x10, 0, 0, 3, 0, 0x10, 0, 0, 3, 3, 0xc0, 0xf1, 0x22, 0x6a},
		PPS: []byte{0x68, 0xce, 0x0f, 0xc8},
	}})
	st.must(err)
	audio, err := fmp4.NewTrack(fmp4.Description{ID: 2, Timescale: 48000, Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: 2}}})
	st.must(err)
	return &encoder{format: f, st: st, offset: first, picture: fmp4.Sample{Track: video, Duration: f.frame}, sound: fmp4.Sample{Track: audio, Duration: 1024, Key: true}}
}

// encode sends what is due.
func (e *encoder) encode() {
	for ; e.crystal.place(e.picture.PTS()) <= e.st.now(); e.sinceKey++ {
		if e.sinceKey == e.loops {
			e.sinceKey = 0
		}
		e.picture.Key, e.sceneCut = e.sinceKey%e.interval == 0 || e.sceneCut, false
		if e.skips != nil && e.skips(e.picture.PTS()) {
			e.skip()
			continue
		}
		e.send(&e.picture)
	}
	for e.sound.PTS() < e.picture.PTS()-e.soundLag {
		e.send(&e.sound)
	}
}

func (e *encoder) send(next *fmp4.Sample) {
	sample, text := *next, fmt.Sprintf(label, e.crystal.place(next.PTS()))
	offset := e.offset
	if next == &e.sound && next.PTS() < e.soundStep.at {
		offset -= e.soundStep.by
	}
	sample.DTS += sample.Track.Ticks(offset)
	if e.reorders && sample.Track.Codec.IsVideo() {
		delay := (2 + e.skipped[0] + e.skipped[1]) * e.frame
		sample.DTS, sample.Offset = sample.DTS-int64(delay), int32(delay)
		e.skipped = [2]uint32{0, e.skipped[0]}
	}
	sample.Data = append([]byte{0, 0, 0, byte(1 + len(text)), 0x06}, text...)
	if e.filler > 0 && sample.Track.Codec.IsVideo() {
		sample.Data = append(append(binary.BigEndian.AppendUint32(sample.Data, uint32(1+e.filler)), 0x0c), make([]byte, e.filler)...)
	}
	if e.skips != nil && sample.Track.Codec.IsVideo() {
		sample.Data = append(sample.Data, e.slice(sample.Key)...)
	}
	next.DTS, next.Lost = next.DTS+int64(next.Duration), false
	if e.lookahead > 0 && sample.Track.Codec.IsVideo() {
		if e.ahead = append(e.ahead, sample); len(e.ahead) <= e.lookahead {
			return
		}
		sample, e.ahead = e.ahead[0], e.ahead[1:]
	}
	for _, r := range []*receiver{e.st.main, e.st.backup} {
		if sample := sample; r.encoder == e && !e.off && !r.deaf && (r.loses == nil || !r.loses(&sample)) {
			r.coming = append(r.coming, arrival{sample, e.st.now() + r.skew})
			r.rung.send(sample, e.st.now()+r.skew)
		}
	}
}

// step changes the timestamps, while pictures and keyframes go on as they were.
func (e *encoder) step(by time.Duration) { e.offset += by }

// forceKeyframe starts the keyframe interval anew.
func (e *encoder) forceKeyframe() { e.sinceKey = 0 }

// splice cuts to a part with other timestamps, and the feed's counters jump. The group under way is lost.
func (e *encoder) splice(by time.Duration) {
	e.st.viewer.excuse(e.groupBegan(), e.st.now())
	e.start(e.next() + by)
	e.picture.Lost = true
}

// stop loses the group under way.
func (e *encoder) stop() { e.off = true }

// start begins with a keyframe that has the given timestamp.
func (e *encoder) start(first time.Duration) {
	e.off, e.sinceKey, e.offset = false, 0, first-e.picture.PTS()
}

// next returns the timestamp of the next picture.
func (e *encoder) next() time.Duration { return e.picture.PTS() + e.offset }

// groupBegan returns the latest keyframe's place in the programme.
func (e *encoder) groupBegan() time.Duration {
	return e.crystal.place(e.picture.PTS() - time.Duration((e.sinceKey-1)%e.interval+1)*e.picture.Length())
}

type arrival struct {
	fmp4.Sample
	at time.Duration
}

// earlySound is what a receiver does with sound that comes before its first keyframe.
type earlySound int

const (
	dropped earlySound = iota
	passed
	kept   // until it has passed that picture on
	queued // likewise, with what comes meanwhile, as package transmux does
)

// receiver is a publisher, with what MPEG-TS does to its samples.
type receiver struct {
	st      *station
	name    string
	cost    uint32
	site    *site
	encoder *encoder
	skew    time.Duration
	deaf    bool
	early   earlySound
	afresh  bool                    // its times count from its connection
	byGOP   bool                    // it has a fragment for each, as MP4 can
	byFrame bool                    // it has one for each picture, which doesn't show what follows
	loses   func(*fmp4.Sample) bool // optional; it may also change a sample
	coming  []arrival
	kept    []fmp4.Sample
	rung    *rung             // optional
	carried func(fmp4.Sample) // takes them while it has no source; optional

	source *grouping.Source // nil while it is down
	sound  *fmp4.Track      // as it was last described
	clock  *time.Duration   // the latest timestamp, counting on across wraps
	held   *fmp4.Sample     // a picture, until the next shows its length
}

func (st *station) newReceiver(name string, cost uint32, at *site) *receiver {
	r := &receiver{st: st, name: name, cost: cost, site: at, encoder: st.encoder}
	r.start()
	return r
}

// ownEncoder gives the receiver an encoder of its own, which is in step with the other.
func (r *receiver) ownEncoder() { r.encoder = new(*r.encoder) }

// start connects. It takes the place of any connection that is still open, as an ingest does for a new sender.
func (r *receiver) start() {
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: r.site.mesh(r.name), Channel: "tv", Source: r.name, Cost: r.cost})
	r.st.must(err)
	if r.clock, r.held = nil, nil; r.source != nil {
		r.source.Close() // the relay ends its Publisher
	}
	r.source, err = grouping.NewSource(r.st.t.Context(), grouping.Config{Publisher: p, Group: r.encoder.group, Afresh: r.afresh, Log: r.st.log(r.name)})
	r.st.must(err)
}

func (r *receiver) kill() {
	if r.source != nil {
		r.source.Publisher.Abort()
		r.source.Close()
	}
	r.source, r.clock, r.held = nil, nil, nil
}

func (r *receiver) receive() {
	for ; len(r.coming) > 0 && r.coming[0].at <= r.st.now(); r.coming = r.coming[1:] {
		if r.source != nil {
			r.take(r.coming[0].Sample)
		} else if r.carried != nil {
			r.carried(r.coming[0].Sample)
		}
	}
	r.rung.receive(r)
}

func (r *receiver) take(sample fmp4.Sample) {
	if r.clock == nil {
		r.clock = new(wrap / 2)
		r.st.must(r.source.Describe("video", r.encoder.picture.Track))
		r.st.must(r.source.Describe("audio", r.encoder.sound.Track))
		r.sound = r.encoder.sound.Track
	}
	if !sample.Track.Codec.IsVideo() && sample.Track != r.sound {
		r.st.must(r.source.Describe("audio", sample.Track))
		r.sound = sample.Track
	}
	sample = sample.Later(int64((*r.clock-sample.PTS()).Round(wrap)/wrap)<<33, 90_000)
	*r.clock = sample.PTS()
	if sample.Track.Codec.IsVideo() {
		next, held := sample, r.held
		if held != nil || next.Key {
			r.held = &next
		}
		if held == nil {
			return
		}
		if sample = *held; next.DTS > held.DTS && next.DTS-held.DTS < 1<<31 {
			sample.Duration = uint32(next.DTS - held.DTS)
		}
		sample.More = !next.Key && !next.Lost && !r.byFrame
	}
	if r.byGOP && r.held != nil {
		if r.kept = append(r.kept, sample); sample.Track.Codec.IsVideo() && r.held.Key {
			r.st.must(r.source.Write(r.kept))
			r.kept = nil
		}
		return
	}
	queues := r.early == queued && !sample.Track.Codec.IsVideo() && (r.held == nil || len(r.kept) > 0)
	if !queues && (r.held != nil || r.early == passed) {
		r.st.must(r.source.Write([]fmp4.Sample{sample}))
	} else if queues || r.early == kept {
		r.kept = append(r.kept, sample)
	}
	for ; sample.Track.Codec.IsVideo() && len(r.kept) > 0; r.kept = r.kept[1:] {
		r.st.must(r.source.Write([]fmp4.Sample{r.kept[0]}))
	}
}
