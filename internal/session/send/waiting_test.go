package send_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAViewerWhoWaitedForCaptionsGetsAllOfTheFirstBurst(t *testing.T) {
	const rtt = 120 * ms
	burst := func(sink contract.Sink) {
		caption := media.Frame(media.AppendFrame(nil, 0, []byte("words")))
		for seq := range media.Seq(3) {
			sink.Deliver(&media.Group{Seq: seq + 1, Born: time.Now(), Frames: []media.Frame{caption}, Size: len(caption)})
		}
		hubtest.Sleep(rtt)
	}
	askInfo := func(c *hubtest.Client) {
		c.TrackInfo(&hubtest.Stream{Client: c}, lite.TrackRequest{Path: "news", Track: "captions"})
	}
	all, newest := []media.Seq{1, 2, 3}, []media.Seq{3}
	for name, c := range map[string]struct {
		mover  bool
		period time.Duration
		before func(*hubtest.Client, contract.Sink) // it subscribes
		want   []media.Seq
	}{
		"it asked for the info": {want: all, before: func(c *hubtest.Client, sink contract.Sink) {
			askInfo(c)
			burst(sink)
		}},
		"it was told unavailable": {want: all, before: func(c *hubtest.Client, sink contract.Sink) {
			sink.Signal(contract.Unavailable, "")
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 9, Path: "news", Track: "captions"})
			hubtest.Sleep(3*time.Second + rtt)
			sink.Signal(contract.Flowing, "")
			burst(sink)
		}},
		"it waited at another relay": {mover: true, want: all, before: func(_ *hubtest.Client, sink contract.Sink) { burst(sink) }},
		"it did not wait":            {want: newest, before: func(_ *hubtest.Client, sink contract.Sink) { burst(sink) }},
		"it had given up": {want: newest, before: func(c *hubtest.Client, sink contract.Sink) {
			askInfo(c)
			hubtest.Sleep(3 * time.Second)
			burst(sink)
		}},
		"it has had them": {want: newest, before: func(c *hubtest.Client, sink contract.Sink) {
			askInfo(c)
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 9, Path: "news", Track: "captions"})
			burst(sink)
			hubtest.Sleep(time.Second)
		}},
		"it moved long ago": {mover: true, want: newest, before: func(c *hubtest.Client, sink contract.Sink) {
			askInfo(c)
			hubtest.Sleep(3 * time.Second)
			burst(sink)
		}},
		"the track keeps time": {period: 20 * ms, want: newest, before: func(c *hubtest.Client, sink contract.Sink) {
			askInfo(c)
			burst(sink)
		}},
	} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, client := r.SinkWith("captions", c.period), r.ConnectAs(0, viewer.Config{Mover: c.mover})
			client.RoundTrip = rtt
			c.before(client, sink)
			client.Watch("captions", lite.Terms{})
			hubtest.Sleep(2 * time.Second)
			if got := client.Finished(0); !slices.Equal(got, c.want) {
				r.Errorf("%s: it got %v, want %v", name, got, c.want)
			}
		})
	}
}

// wantStartInBacklog gives a new track some of a backlog of 10 groups, so far apart, and fails unless its viewer starts on one of them.
func wantStartInBacklog(t *testing.T, came, want media.Seq, apart time.Duration) {
	t.Helper()
	const period = 250 * ms
	for _, streaming := range []bool{false, true} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, client := r.SinkWith("video", period), r.Connect(0, streaming)
			client.Watch("video", lite.Terms{})
			start := time.Now().Add(-10 * period)
			for seq := media.Seq(1); seq <= came; seq++ {
				born := start.Add(time.Duration(seq-1) * period)
				sink.Open(seq, born)
				sink.Append(hubtest.Frame)
				hubtest.Sleep(ms)
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{hubtest.Frame}, Size: len(hubtest.Frame), Overtaken: seq < 10})
				hubtest.Sleep(apart)
			}
			hubtest.Sleep(time.Second)
			if got := client.Finished(0); len(got) == 0 || got[0] != want {
				r.Errorf("streaming %v: it got %v, want %d first", streaming, got, want)
			}
		})
	}
}

func TestATracksFirstViewerStartsAtTheEndOfItsBacklog(t *testing.T) {
	t.Run("it all comes", func(t *testing.T) { wantStartInBacklog(t, 10, 10, 10*ms) })
	t.Run("it stops", func(t *testing.T) { wantStartInBacklog(t, 6, 6, 10*ms) })
	t.Run("it takes too long", func(t *testing.T) { wantStartInBacklog(t, 10, 6, 180*ms) })
}

func TestATracksFirstViewerStartsAtTheEndOfASlowBacklog(t *testing.T) {
	knownbug.Always(t, `it got \[8 9 10\], want 10 first`)
	wantStartInBacklog(t, 10, 10, 130*ms)
}

func TestAViewerWhoWaitsForATracksInfoHearsOfACutAndItsEnd(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		go c.TrackInfo(&hubtest.Stream{Client: c}, lite.TrackRequest{Path: "news", Track: "video"})
		hubtest.Sleep(10 * ms)
		r.Mu.Lock()
		sink := r.Sinks["video"]
		r.Mu.Unlock()
		sink.Signal(contract.CutOff, "")
		hubtest.Sleep(10 * ms)
		if got := c.Advice(); len(got) != 1 || got[0].Code != lite.CodeCutOff || got[0].Path != "news" || got[0].Track != "video" {
			r.Errorf("at the cut it was told %+v", got)
		}
		hubtest.Play(r.Sink("video"), 0, 0)
		if got := c.Advice(); len(got) != 2 || got[1].Kind != lite.NoticeStay {
			r.Errorf("after it, %+v", got)
		}
	})
}
