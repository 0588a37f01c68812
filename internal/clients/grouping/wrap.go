package grouping

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// MPEG-TS times have 33 bits at 90 kHz, so they wrap every 26.5 hours. ffmpeg counts on across
	// a wrap, but a receiver that starts afterwards cannot know how many there have been.
	wrapTicks, wrapRate = 1 << 33, 90_000
	wrap                = wrapTicks * time.Second / wrapRate

	// sameFeed is how far apart two receivers of one feed can be, once the wraps are counted.
	sameFeed = 30 * time.Second
	// answerWait is how long after asking the mesh the input is held back. It is less than
	// ffmpeg takes to analyse a feed, and no more than an encoder takes to make its first group.
	answerWait = 2 * time.Second
	// maxHeld bounds the bytes held back. No live feed brings as many in answerWait, but a file does.
	maxHeld = media.MaxGroup
	// askAgain is how long a question stands while there is no input. A receiver may wait
	// days for its feed, and should be no viewer meanwhile.
	askAgain = 10 * time.Second
)

// ChannelTime is a question to the mesh: what time do the channel's groups carry?
type ChannelTime struct {
	look   func(context.Context) sighting
	asked  time.Time
	answer chan sighting
	cancel context.CancelFunc
	expiry *time.Timer // nil once there is input
}

// sighting is the timestamp that a group began with, and when that was.
type sighting struct {
	timestamp time.Duration
	at        time.Time
	err       error
}

// AskChannelTime watches the channel until a group comes, or until Close.
func AskChannelTime(mesh client.Mesh, channel string) *ChannelTime {
	mesh.Logger = slog.New(slog.DiscardHandler) // the publisher reports on the same relays
	return newChannelTime(func(ctx context.Context) sighting { return sight(ctx, mesh, channel) })
}

func newChannelTime(look func(context.Context) sighting) *ChannelTime {
	c := &ChannelTime{look: look}
	c.ask()
	c.expiry = time.AfterFunc(askAgain, c.cancel)
	return c
}

func (c *ChannelTime) ask() {
	ctx, cancel := context.WithCancel(context.Background())
	answer := make(chan sighting, 1)
	c.asked, c.answer, c.cancel = time.Now(), answer, cancel
	go func() { answer <- c.look(ctx) }()
}

// poll returns the answer if it has come. The first call says that there is input.
func (c *ChannelTime) poll() (sighting, bool) {
	if c.expiry != nil && !c.expiry.Stop() {
		c.ask()
	}
	c.expiry = nil
	select {
	case answer := <-c.answer:
		return answer, true
	default:
		return sighting{}, false
	}
}

// Close withdraws the question.
func (c *ChannelTime) Close() { c.cancel() }

func sight(ctx context.Context, mesh client.Mesh, channel string) sighting {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh, KeepBytes: 1, NoSpare: true})
	if err != nil {
		return sighting{err: err}
	}
	defer w.Close()
	tracks := []string{"video", "audio"}
	first := make(chan sighting, len(tracks))
	for _, track := range tracks {
		go func() { first <- sightTrack(ctx, w, channel, track) }()
	}
	return <-first
}

func sightTrack(ctx context.Context, w *client.Watcher, channel, track string) sighting {
	sub, err := w.Subscribe(channel, track, client.SubscribeOptions{Budget: sameFeed / 2})
	for err == nil {
		var event client.Event
		event, err = sub.Next(ctx)
		if g, ok := event.(*client.Group); ok && len(g.Frames) > 0 && g.Timescale > 0 {
			seconds := float64(g.Frames[0].Timestamp) / float64(g.Timescale)
			return sighting{timestamp: time.Duration(seconds * float64(time.Second)), at: time.Now().Add(-g.Age)}
		}
	}
	return sighting{err: err}
}

// unwrapper adds to an input's times the wraps that the channel has seen.
type unwrapper struct {
	question *ChannelTime // nil once it is settled
	// furthest is the Publisher's. The question's answer may be this source's own group, if it started while cut off from its partner.
	furthest func() (client.Count, bool)
	group    time.Duration
	log      *slog.Logger
	wraps    int64
	held     [][]fmp4.Sample
	taken    int // bytes, while the question stands

	begun, native bool // there has been input, and it began with times that can be MPEG-TS's own
}

// add takes a fragment, and returns those that are ready with their times corrected. moved
// reports that they count otherwise than those before them, since the answer has only now come.
func (u *unwrapper) add(samples []fmp4.Sample) (ready [][]fmp4.Sample, moved bool) {
	u.held = append(u.held, samples)
	if !u.begun && len(samples) > 0 {
		u.begun, u.native = true, samples[0].PTS() < wrap
	}
	if u.question != nil && len(samples) > 0 {
		for _, s := range samples {
			u.taken += len(s.Data)
		}
		moved = u.consult(samples[0].PTS())
	}
	if u.furthest != nil && len(samples) > 0 {
		if count, ok := u.furthest(); ok && time.Since(count.At) < sameFeed {
			moved = u.follow(sighting{timestamp: time.Duration(count.Seq) * u.group, at: count.At}, samples[0].PTS()) || moved
		}
	}
	if u.question != nil && time.Since(u.question.asked) < answerWait && u.taken <= maxHeld {
		return nil, false
	}
	return u.flush(), moved
}

// consult looks for the answer, and reports whether it has changed the count of wraps.
func (u *unwrapper) consult(own time.Duration) bool {
	var answer sighting
	if own < wrap { // otherwise the times are no MPEG-TS's own
		var answered bool
		if answer, answered = u.question.poll(); !answered {
			return false
		}
	}
	u.question.Close()
	u.question = nil
	if errors.Is(answer.err, client.ErrRefused) {
		u.log.Warn("the token may not watch this channel, so an MPEG-TS feed is slow to rejoin its pair after its times wrap",
			"advice", "give hitless token --watch as well as --publish")
	}
	return !answer.at.IsZero() && u.follow(answer, own)
}

// follow takes up the count of wraps that a sighting of the channel shows, and reports whether that is higher than before.
func (u *unwrapper) follow(seen sighting, own time.Duration) bool {
	ahead := seen.timestamp + time.Since(seen.at) - own
	whole := ahead.Round(wrap)
	if !u.native || int64(whole/wrap) <= u.wraps || (ahead-whole).Abs() >= sameFeed {
		return false
	}
	u.wraps = int64(whole / wrap)
	u.log.Info("counting on from the channel's MPEG-TS times", "wraps", u.wraps)
	return true
}

// flush returns all that is held, with its times corrected.
func (u *unwrapper) flush() [][]fmp4.Sample {
	ready := u.held
	u.held = nil
	for _, samples := range ready {
		for i := range samples {
			samples[i] = samples[i].Later(u.wraps*wrapTicks, wrapRate)
		}
	}
	return ready
}
