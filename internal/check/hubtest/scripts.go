package hubtest

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// WatchAhead adds a viewer like our libraries, whose line carries so many times the bitrate.
func (r *Rig) WatchAhead(line float64, terms lite.Terms) *Client {
	c := r.ConnectAs(line, viewer.Config{Ahead: true, Holds: true})
	c.Subscribe(&Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
	c.Watch("video", terms)
	return c
}

// FailOver plays a group whose source dies after so many frames. The standby takes over after delay.
func FailOver(sink contract.Sink, seq media.Seq, had int, delay time.Duration) {
	born := Open(sink, seq, had).Born
	Sleep(delay)
	sink.Cut()
	for range 3 {
		g := &media.Group{Seq: seq, Born: born, Source: "standby"}
		sink.Open(seq, born)
		for i := range Frames {
			Extend(sink, g, 1, time.Until(born.Add(time.Duration(i+1)*Period/Frames)))
		}
		sink.Deliver(g)
		seq, born = seq+1, born.Add(Period)
	}
	Sleep(Period)
}

// Lateness returns how long after its end each group from first on was finished.
func (c *Client) Lateness(first media.Seq) (late []time.Duration) {
	for _, g := range c.Records(1) {
		if g.End == "fin" && g.Seq >= first {
			if len(g.Frames) != Frames {
				c.rig.Errorf("group %d was finished with %d frames", g.Seq, len(g.Frames))
			}
			late = append(late, g.At-time.Duration(g.Seq+1)*Period)
		}
	}
	return late
}

// Handed is Lateness at the application of a library, which keeps each group until it is at least so late.
func (c *Client) Handed(first media.Seq) []time.Duration {
	const kept = 2900*time.Millisecond - Period // client.UsualAge
	late := c.Lateness(first)
	for i := range late {
		late[i] = max(late[i], kept)
	}
	return late
}

// JunkSessions connects sessions that each ask for one name of their own.
func (r *Rig) JunkSessions(n int) (all []*Client) {
	Sleep(0) // for the directory
	for range n {
		c := r.Connect(0, false)
		c.Subscribe(&Stream{Client: c}, lite.Subscribe{ID: 1, Path: "news", Track: fmt.Sprint("junk", len(r.clients))})
		all = append(all, c)
	}
	return all
}

// Finished returns the numbers of the groups from first on that the client has whole.
func (c *Client) Finished(first media.Seq) (got []media.Seq) {
	for _, g := range c.Records(1) {
		if g.End == "fin" && g.Seq >= first {
			got = append(got, g.Seq)
		}
	}
	return got
}

// WatchWithNotices subscribes to the video, and then to notices.
func (c *Client) WatchWithNotices(terms lite.Terms) *Stream {
	control := c.Watch("video", terms)
	c.Watch(lite.NoticeTrack, lite.Terms{})
	return control
}

// ExpectSignal checks the client's last notice.
func (c *Client) ExpectSignal(code lite.Code, text string) {
	c.rig.Helper()
	all := c.Notices()
	if n := all[len(all)-1]; n.Kind != lite.NoticeSignal || n.Code != code || !strings.Contains(n.Text, text) {
		c.rig.Errorf("the last notice is %+v, want %v with %q", n, code, text)
	}
}

// OpenSmall makes the first n frames of a group of so many bit/s, each as soon as it is due.
func OpenSmall(sink contract.Sink, seq media.Seq, born time.Time, rate, n int) *media.Group {
	g, f := &media.Group{Seq: seq, Born: born, Source: "main"}, media.Frame(media.AppendFrame(nil, 200, make([]byte, rate*2/8/Frames)))
	sink.Open(seq, born)
	for i := range n {
		Sleep(time.Until(born.Add(time.Duration(i+1) * Period / Frames)))
		g.Frames, g.Size = append(g.Frames, f), g.Size+len(f)
		sink.Append(f)
	}
	return g
}

// Advice returns the moves and stays that the viewer was sent.
func (c *Client) Advice() []lite.Notice {
	return slices.DeleteFunc(c.Notices(), func(n lite.Notice) bool { return n.Kind != lite.NoticeMove && n.Kind != lite.NoticeStay })
}

// Ask subscribes to video n times without waiting, with ids from first on.
func (c *Client) Ask(first uint64, n int, terms lite.Terms) (controls []*Stream) {
	for i := range uint64(n) {
		controls = append(controls, &Stream{Client: c})
		c.Subscribe(controls[i], lite.Subscribe{ID: first + i, Path: "news", Track: "video", Terms: terms})
	}
	return controls
}

// Ending returns End.
func (s *Stream) Ending() string {
	s.Client.Mu.Lock()
	defer s.Client.Mu.Unlock()
	return s.End
}

// TakeEverySeat has so many sessions ask for seats that they fill the relay, and read nothing.
func (r *Rig) TakeEverySeat() {
	for range 30 {
		idle := r.ConnectAs(0, viewer.Config{Mover: true, Ahead: true})
		idle.Stopped.Store(true)
		idle.Ask(1, 8, lite.Terms{})
	}
}

// MadeNow returns a group that has just ended at its source.
func MadeNow(seq media.Seq) *media.Group {
	return &media.Group{Seq: seq, Born: time.Now().Add(-Period), Source: "main", Frames: slices.Repeat([]media.Frame{Frame}, Frames), Size: Frames * len(Frame)}
}

// Hindrance is a CPU clock whose reading holds up the hub's heartbeat, as a paused or
// a busy process would.
type Hindrance struct {
	Pauses atomic.Int64 // that are still to come
	Length time.Duration
	Busy   bool // the time is spent, not withheld
	spent  atomic.Int64
}

// CPU is for viewer.Options.
func (h *Hindrance) CPU() time.Duration {
	if h.Pauses.Add(-1) >= 0 {
		time.Sleep(h.Length)
		if h.Busy {
			h.spent.Add(int64(h.Length))
		}
	}
	return time.Duration(h.spent.Load())
}
