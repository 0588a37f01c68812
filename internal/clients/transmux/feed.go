package transmux

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/mpegts"
	"github.com/hitless/hitless/internal/format/scte35"
)

const (
	// skew is how far apart a muxer may send the picture and the sound of one moment.
	skew = time.Second
	// startLimit is how long input may come with nothing in it to publish. x264's own interval is 250 frames.
	startLimit = 30 * time.Second
	// warnEvery spaces the warnings about one stream.
	warnEvery = time.Minute
	// Each change of a map or a description costs a catalog and a line of the log. A real feed has a few at each programme's end.
	changesPerSecond, changesAtOnce = 5, 300
)

var errUnsettled = errors.New("the feed keeps changing its streams or their formats, as when two feeds are mixed on one address")

// output is a grouping.Source.
type output interface {
	Describe(name string, t *fmp4.Track) error
	Withdraw(id uint32)
	ExpectCues() error
	Cue(at, picture int64, cue scte35.Cue, section []byte)
	ListSubtitles(names []string)
	Subtitle(fmp4.Subtitle)
	WriteAt([]fmp4.Sample, time.Time) error
	End(finished bool) error
}

// Feed takes one encoder's output: either MPEG-TS, by Datagram or Write, or the streams that are added to it.
// It copies what it keeps. It belongs to one goroutine, and after an error its methods all return that.
type Feed struct {
	cfg Config
	out output
	mu  sync.Mutex // against the timers of gop
	err error

	tracks  []*track // by ID; one that has left the feed keeps its place, for its return
	ready   []fmp4.Sample
	size    int       // of ready, until it is open
	open    bool      // the output has had samples
	began   time.Time // when input first came
	heard   time.Time // and last
	problem error     // the latest that a stream has had

	changes, soundChanges *rate.Limiter

	ts *transportStream // nil unless the input is that
}

func newFeed(cfg Config, out output) *Feed {
	limiter := func() *rate.Limiter { return rate.NewLimiter(changesPerSecond, changesAtOnce) }
	return &Feed{cfg: cfg, out: out, changes: limiter(), soundChanges: limiter()}
}

// Datagram takes a datagram of MPEG-TS. If the feed has RTP headers, it follows their numbers.
func (f *Feed) Datagram(b []byte) error {
	return f.take(len(b), func() error { return f.demuxer().Datagram(b) })
}

// Write takes MPEG-TS in pieces of any size.
func (f *Feed) Write(b []byte) (int, error) {
	for piece := range slices.Chunk(b, 4<<10) { // so that a burst is judged as it would have been in time
		if err := f.take(len(piece), func() error { return f.demuxer().Write(piece) }); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

// Lost says that the transport has lost datagrams of MPEG-TS here: that many, or any number if it is 0.
func (f *Feed) Lost(datagrams int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.demuxer().Lost(datagrams)
}

func (f *Feed) demuxer() *mpegts.Demuxer {
	if f.ts == nil {
		f.ts = newTransportStream(f)
	}
	return f.ts.demuxer
}

// take runs parse on some bytes of input, and publishes the samples that it finds.
func (f *Feed) take(size int, parse func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err != nil {
		return f.err
	}
	f.cfg.Counts.Bytes.Add(int64(size))
	if f.heard = time.Now(); f.began.IsZero() {
		f.began = f.heard
	}
	if f.err = parse(); f.err == nil {
		f.err = f.publish()
	}
	return f.err
}

func (f *Feed) publish() error {
	if !f.open && !f.opens() {
		if !f.began.IsZero() && time.Since(f.began) > startLimit {
			return fmt.Errorf("nothing could be published in %v: %w", startLimit, f.hindrance())
		}
		return nil
	}
	if f.ts != nil {
		f.ts.open()
	}
	for i, s := range f.ready {
		if !f.tracks[s.Track.ID-1].listed || f.unsettled(s.Track) {
			continue
		}
		if err := f.describe(s.Track); err != nil {
			return err
		}
		f.ready[i].More = f.goesOn(f.ready[i:])
		if err := f.out.WriteAt(f.ready[i:i+1:i+1], f.heard); err != nil {
			return err
		}
	}
	f.ready = nil // the output may hold on to them
	return nil
}

// goesOn reports whether the first of some samples is a picture, and the next of its track is known to be no keyframe.
func (f *Feed) goesOn(ready []fmp4.Sample) bool {
	t := f.tracks[ready[0].Track.ID-1]
	if !t.video {
		return false
	}
	for _, next := range ready[1:] {
		if next.Track.ID == t.id {
			return !next.Key && !next.Lost
		}
	}
	return t.pictures.GoesOn()
}

// unsettled reports whether a sound beside a picture has changed its format once too often. That costs only the sound.
func (f *Feed) unsettled(mp4 *fmp4.Track) bool {
	t := f.tracks[mp4.ID-1]
	if t.described == mp4 || !f.accompanies(t) || f.soundChanges.Allow() {
		return false
	}
	f.warn(t, errUnsettled)
	return true
}

func (f *Feed) accompanies(t *track) bool { return !t.video && f.lead() != nil }

func (f *Feed) describe(mp4 *fmp4.Track) error {
	t := f.tracks[mp4.ID-1]
	if t.described == mp4 {
		return nil
	}
	if t.described = mp4; !f.accompanies(t) && !f.changes.Allow() {
		return errUnsettled
	}
	return f.out.Describe(t.name, mp4)
}

// opens reports whether samples may go out. Groups are cut at the keyframes of the first picture, so the other streams wait for one.
func (f *Feed) opens() bool {
	if len(f.ready) == 0 {
		return false
	}
	lead := f.lead()
	if i := slices.IndexFunc(f.ready, func(s fmp4.Sample) bool { return lead != nil && s.Track.ID == lead.id }); i >= 0 {
		key := f.ready[i]
		f.ready, f.open = slices.Insert(slices.Delete(f.ready, i, i+1), 0, key), true
		return true
	}
	last := f.ready[len(f.ready)-1]
	for (last.PTS()-f.ready[0].PTS()).Abs() > 2*skew || f.size > media.MaxGroup || len(f.ready) > media.MaxGroupFrames {
		if f.open = lead == nil || !lead.flows; f.open { // there is no picture, or it is idle
			break
		}
		f.ready, f.size = f.ready[1:], f.size-len(f.ready[0].Data)
	}
	return f.open
}

// lead returns the first of the pictures, or nil.
func (f *Feed) lead() *track {
	if i := slices.IndexFunc(f.tracks, func(t *track) bool { return t.video && t.listed }); i >= 0 {
		return f.tracks[i]
	}
	return nil
}

// hindrance says why nothing has been published.
func (f *Feed) hindrance() error {
	switch lead := f.lead(); {
	case f.problem != nil:
		return f.problem
	case lead != nil && lead.flows:
		return fmt.Errorf("the picture has had no keyframe; set the encoder's keyframe interval to %v, and turn off intra refresh", f.cfg.Group)
	case f.ts != nil && len(f.tracks) == 0:
		return errors.New("the feed has no programme table (PAT and PMT)")
	}
	return errors.New("the feed has brought no picture or sound")
}

// end takes the reason why the input has stopped, or nil if the encoder has finished.
func (f *Feed) end(stop error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.stopTimers()
	if f.err != nil {
		return f.err
	}
	var unread error
	if f.ts != nil {
		unread = f.ts.demuxer.End()
	}
	for _, t := range f.tracks {
		if f.ts == nil && t.video {
			t.pictures.Lose() // which emits the last
		}
	}
	if err := cmp.Or(unread, f.publish()); err != nil {
		return err
	}
	if !f.open && stop == nil {
		return fmt.Errorf("the input ended, and nothing was published: %w", f.hindrance())
	}
	return cmp.Or(f.out.End(stop == nil), stop)
}

func (f *Feed) stopTimers() {
	for _, t := range f.tracks {
		t.gop.stop()
	}
}

// survive is deferred, and turns a panic into an error. One process holds many feeds, and a parser's bug must cost only the one that found it.
func (f *Feed) survive(err *error) {
	if cause := recover(); cause != nil {
		f.cfg.Log.Error("the feed has found a bug; please report it", "panic", cause, "stack", string(debug.Stack()))
		*err = fmt.Errorf("reading the feed: %v", cause)
	}
}

// stream returns what a parser of a track's present stream needs.
func (f *Feed) stream(t *track, codec elementary.Codec) elementary.Stream {
	emit := func(s fmp4.Sample) {
		if t.video {
			f.cfg.Counts.Pictures.Add(1)
			f.follow(t, s)
		}
		f.ready, f.size = append(f.ready, s), f.size+len(s.Data)
	}
	if !t.video && t.described == nil {
		emit = withoutStrayStart(emit)
	}
	return elementary.Stream{Codec: codec, ID: t.id, Language: t.language, Role: t.role, Warn: func(err error) { f.warn(t, err) }, Emit: emit}
}

// withoutStrayStart passes on a sound's first block only if the second follows it. ffmpeg 5.1's bitstream filters stamp the
// first block of a second sound in the wrong unit, and the whole feed would be shifted by hours to follow on from it.
func withoutStrayStart(emit func(fmp4.Sample)) func(fmp4.Sample) {
	var first fmp4.Sample
	blocks := 0
	return func(s fmp4.Sample) {
		switch blocks++; {
		case blocks == 1:
			first = s
			return
		case blocks == 2 && (s.PTS()-first.PTS()).Abs() < skew:
			emit(first)
		}
		emit(s)
	}
}

func (f *Feed) warn(t *track, problem error) {
	if time.Since(t.warned) >= warnEvery {
		f.problem, t.warned = fmt.Errorf("%s: %w", t.name, problem), time.Now()
		f.cfg.Log.Warn("leaving out what cannot be carried", "track", t.name, "why", problem)
	}
}
