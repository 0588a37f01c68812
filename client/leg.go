package client

import (
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/transport"
)

// afterword is how long a stream's end may overtake what the relay sent before it.
const afterword = 200 * time.Millisecond

// leg is a Subscription's claim on one relay. In health there is one; during a
// move several race, and the first to bring a group stays. It belongs to the
// Watcher's lock.
type leg struct {
	sub    *Subscription
	conn   *conn
	opened time.Time

	proven    bool      // it has brought a group, and not failed since
	answered  time.Time // when the relay first showed life
	cutOff    time.Time // when the relay said that it has no path, if it did
	withholds bool      // its group is overdue, with no excuse; see judgeDelay
	excused   time.Time // until then a delay is not its own
	verdict   lite.Code // why the relay ended the last request, until a group comes
	detail    string    // the relay's words for that
	retry     time.Time // when to ask, while there is no request

	request
}

// request is one moq-lite subscription. A leg asks again when the relay ends it.
type request struct {
	id      uint64 // 0 while there is none
	sent    time.Time
	bounded bool             // it names a start group
	stream  transport.Stream // nil until it is open
	info    transport.Stream // the question for the timescale, once it is open
	asking  bool             // that question is under way
	promise time.Time        // the relay speaks again by then
	flights []*flight        // in rising order
	floor   uint64           // the relay is done with the groups below
	over    time.Time        // when the relay finished the stream; groups may trail that
}

// doubted reports whether another relay should be tried.
func (l *leg) doubted() bool {
	return !l.conn.usable() || !l.cutOff.IsZero() || l.withholds || l.verdict == lite.CodeUnavailable
}

// checkUp returns when to ask whether the relay lives, or the zero time. With a tight
// budget, a death that shows only when the group is due costs that group. The next one
// makes up for a late death in time, so one question rules out an early one. That is
// cheaper than less patience, which would cost dials.
func (l *leg) checkUp(heard time.Time) time.Time {
	const tight, margin = 1500 * time.Millisecond, 100 * time.Millisecond
	s := l.sub
	early := l.promise.Add(s.period - resumeWithin)
	if l.promise.IsZero() || s.budget-s.period >= tight || !heard.Before(early) || !early.Before(l.promise) {
		return time.Time{}
	}
	return early.Add(margin)
}

// subscribe sends a request, on a connection that is up.
func (l *leg) subscribe(now time.Time) {
	c, s := l.conn, l.sub
	c.lastID++
	start := s.start()
	l.request = request{id: c.lastID, sent: now, bounded: start != 0}
	message := lite.Subscribe{ID: l.id, Path: s.channel, Track: s.track}
	message.Ordered, message.MaxLatency = true, s.budget
	if l.bounded {
		message.Start = lite.At(media.Seq(start))
	}
	l.trace(Trace{Kind: TraceSubscribed, Seq: start})
	c.ask(now)
	if s.timescale == 0 || s.signalled != 0 {
		l.askTimescale()
	}
	go l.send(message)
}

// current runs f under the lock, unless the leg has given up request id.
func (l *leg) current(id uint64, f func(now time.Time)) (ok bool) {
	l.conn.w.update(func(now time.Time) {
		if ok = l.id == id; ok {
			f(now)
		}
	})
	return ok
}

func (l *leg) send(message lite.Subscribe) {
	sess := l.conn.sess
	end := func(err error) {
		if sess.Context().Err() != nil || isSessionError(err) {
			l.conn.broke(err)
			return
		}
		l.current(message.ID, func(now time.Time) { l.ended(err, now) })
	}
	stream, err := sess.request(sess.Context(), message.Append(nil))
	if err != nil {
		end(err)
		return
	}
	if !l.current(message.ID, func(time.Time) { l.stream = stream }) {
		abandon(stream, lite.CodeCancel)
		return
	}
	// Only the way the stream ends matters; notices say the rest.
	r := lite.NewReader(stream, lite.V05)
	var next func()
	next = func() {
		if _, err := r.Reply(); err != nil {
			end(err)
			return
		}
		stream.WhenReadable(next)
	}
	stream.WhenReadable(next)
}

func (l *leg) askTimescale() {
	l.asking = true
	id, sess := l.id, l.conn.sess
	go func() {
		var info lite.TrackInfo
		stream, err := sess.request(sess.Context(), lite.TrackRequest{Path: l.sub.channel, Track: l.sub.track}.Append(nil))
		if err == nil {
			defer abandon(stream, lite.CodeCancel)
			if !l.current(id, func(time.Time) { l.info = stream }) {
				return
			}
			info, err = lite.NewReader(stream, lite.V05).TrackInfo()
		}
		if err != nil {
			// The subscription normally fails too. If not, its first group asks again.
			time.Sleep(afterword)
		}
		l.current(id, func(time.Time) {
			l.asking, l.info = false, nil
			if err == nil {
				l.sub.timescale = info.Timescale
			}
		})
	}()
}

// unsubscribe gives up the request, if there is one.
func (l *leg) unsubscribe() {
	if l.id == 0 {
		return
	}
	for len(l.flights) > 0 {
		l.drop(l.flights[0])
	}
	for _, stream := range []transport.Stream{l.stream, l.info} {
		if stream != nil {
			abandon(stream, lite.CodeCancel)
		}
	}
	l.trace(Trace{Kind: TraceUnsubscribed})
	l.request = request{}
}

func (l *leg) close() {
	l.unsubscribe()
	l.conn.legs = without(l.conn.legs, l)
	l.sub.legs = without(l.sub.legs, l)
}

func (l *leg) notice(n lite.Notice, now time.Time) {
	l.answered = earlier(l.answered, now)
	switch n.Kind {
	case lite.NoticeMove:
		l.cutOff, n.Kind = earlier(l.cutOff, now), lite.NoticeAlive
	case lite.NoticeStay:
		l.cutOff, n.Kind = time.Time{}, lite.NoticeAlive
	case lite.NoticeSignal:
		l.detail, l.promise = n.Text, time.Time{}
		return
	case lite.NoticeGroup, lite.NoticeOpen, lite.NoticeAlive:
	default:
		return
	}
	l.conn.spoke(l.promise, time.Now())
	promised := l.promise
	l.promise = time.Time{}
	if n.Next > 0 && l.over.IsZero() {
		l.promise = l.conn.clock.latest.Add(n.Now + n.Next)
	}
	if n.Kind == lite.NoticeAlive {
		l.excuse(n, promised)
		return
	}
	if f := l.flight(uint64(n.Seq), now); f != nil {
		f.born, f.dated = n.Now-n.Age, true
		if n.Kind == lite.NoticeGroup {
			f.vouched, f.count, f.source = true, n.Frames, n.Text
			f.state = n.Age == 0 && n.Next == 0
		}
	}
}

// ended acts on the end of the subscribe stream.
func (l *leg) ended(err error, now time.Time) {
	code := codeOf(err)
	if code == lite.CodeEnded {
		l.over, l.promise = now, time.Time{}
		return
	}
	l.conclude(code, now, err)
}

// conclude ends the request for the relay's reason, and plans what follows.
func (l *leg) conclude(code lite.Code, now time.Time, err error) {
	s := l.sub
	kind, ok := signalKinds[code]
	if !ok {
		l.conn.blame(err, l.sent, now)
		s.lost(l, fmt.Errorf("subscription ended as %q: %w", code, err))
		return
	}
	signal := Signal{kind, l.detail}
	l.trace(Trace{Kind: TraceSignal, Signal: signal})
	l.verdict, l.proven, l.answered = code, false, earlier(l.answered, now)
	// A relay holds a request that it cannot serve yet, so this rarely waits.
	l.retry = l.sent.Add(s.jittered(retryInterval))
	l.unsubscribe()
	s.told(l, signal, now)
}

var signalKinds = map[lite.Code]SignalKind{
	lite.CodeUnavailable: Unavailable,
	lite.CodeEnded:       Ended,
	lite.CodeRenumbered:  Renumbered,
	lite.CodeTooLong:     TooLong,
}

// step does what is due on this leg, and returns when to step again.
func (l *leg) step(now time.Time) time.Time {
	if l.conn.sess == nil {
		return time.Time{}
	}
	if l.id == 0 {
		if now.Before(l.retry) {
			return l.retry
		}
		if l.sub.early && !l.conn.clock.known() {
			return time.Time{} // the open group would come without the notice that dates it
		}
		l.subscribe(now)
	}
	if l.answered.IsZero() && l.conn.clock.asked.IsZero() { // subscribing asked the time
		l.answered = now
	}
	again := l.settle(now)
	again = earlier(again, l.judgeDelay(now))
	if l.over.IsZero() {
		return again
	}
	// Groups travel on other streams than the end, and may still be landing.
	if landed := l.over.Add(afterword); now.Before(landed) {
		return earlier(again, landed)
	}
	if limit := l.over.Add(l.sub.budget); len(l.flights) > 0 && now.Before(limit) {
		return earlier(again, limit)
	}
	l.conclude(lite.CodeEnded, now, nil)
	return later(l.retry, now)
}

func (l *leg) trace(t Trace) {
	t.Channel, t.Track = l.sub.channel, l.sub.track
	if t.ID == 0 {
		t.ID = l.id
	}
	l.conn.trace(t)
}
