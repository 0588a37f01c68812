package client

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/policy/supply"
	"github.com/hitless/hitless/internal/transport"
)

// transfer sends one group on one uplink, as fast as the policy allows. State tracks are small, and are not held back.
type transfer struct {
	u            *uplink
	track        *Track
	group        *outgoing
	subscription uint64
	turn         *supply.Transfer // nil for a state track

	stream        transport.SendStream // nil until the first write
	sent          int
	frame, offset int           // of the next byte
	held          time.Duration // as the relay was last told
}

// sendGroup sends g from its first frame, as its frames come, and reports whether
// it was finished. Every other way out resets the stream.
func (u *uplink) sendGroup(ctx context.Context, t *Track, g *outgoing, subscription uint64, replies transport.Stream) bool {
	x := &transfer{u: u, track: t, group: g, subscription: subscription}
	if !t.cfg.State {
		u.k.schedule(func(time.Time) { x.turn = u.conn.Transfer() })
	}
	defer x.end()
	for {
		view, changed := t.view(g)
		var recheck <-chan time.Time
		switch grant, line := x.next(&view); {
		case view.aborted || grant.Abandon:
			return false
		case grant.Bytes > 0 || view.finished && x.sent == view.size:
			if x.write(ctx, &view, grant.Bytes) != nil {
				return false
			}
			if view.finished && x.sent == view.size {
				return true
			}
			continue
		case x.sent < view.size:
			u.probe(grant.Probe)
			changed, recheck = line, time.After(supply.Recheck)
		case view.held > max(x.held, view.reach):
			if x.held = view.held; x.tellHeld(replies) != nil {
				return false
			}
		}
		select {
		case <-changed:
		case <-recheck:
		case <-ctx.Done():
			return false
		}
	}
}

// tellHeld says how far the frames that are held back have got. It follows all those that are not.
func (x *transfer) tellHeld(replies transport.Stream) error {
	x.u.mu.Lock()
	takes := x.u.holds
	x.u.mu.Unlock()
	if !takes {
		return nil
	}
	return send(replies, lite.Reply{Kind: lite.ReplyHeld, Group: media.Seq(x.group.seq), Reach: x.held}.Append(nil, lite.V05), false)
}

// schedule runs an event of a transfer under the lock. Those need no Step.
func (k *keeper) schedule(event func(now time.Time)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	event(time.Now())
}

// next asks what may be written of the group. If nothing, that may change when line is closed.
func (x *transfer) next(g *outgoing) (grant supply.Grant, line <-chan struct{}) {
	if x.turn == nil || x.sent == g.size {
		return supply.Grant{Bytes: g.size - x.sent}, nil
	}
	group, following := x.track.describe(g)
	x.u.k.schedule(func(now time.Time) {
		if grant = x.turn.Next(now, group, following); grant.Bytes == 0 {
			line = x.u.k.changed.wait()
		}
	})
	return grant, line
}

func (x *transfer) write(ctx context.Context, g *outgoing, bytes int) (err error) {
	u := x.u
	var head []byte
	if x.stream == nil {
		if x.stream, err = u.sess.OpenUni(ctx); err != nil {
			return err
		}
		head = lite.GroupHeader{Subscription: x.subscription, Seq: media.Seq(g.seq), Birth: u.birth(x.track, x.group)}.Append(nil)
	}
	if err := x.stream.SetWriteDeadline(time.Now().Add(keepFor)); err != nil {
		return err
	}
	pieces := x.take(g.frames, bytes)
	if err := x.stream.WriteFrames(head, pieces, g.finished && x.sent == g.size); err != nil || x.turn == nil {
		return err
	}
	var probe uint64
	u.k.schedule(func(now time.Time) {
		probe = x.turn.Wrote(now, bytes)
		u.k.changed.signal()
	})
	u.probe(probe)
	return nil
}

// take returns the next so many bytes of frames, and moves past them.
func (x *transfer) take(frames []media.Frame, bytes int) (pieces []media.Frame) {
	for x.sent += bytes; bytes > 0; {
		rest := frames[x.frame][x.offset:]
		if len(rest) > bytes {
			x.offset += bytes
			return append(pieces, rest[:bytes])
		}
		pieces, bytes, x.frame, x.offset = append(pieces, rest), bytes-len(rest), x.frame+1, 0
	}
	return pieces
}

func (x *transfer) end() {
	if x.stream != nil {
		x.stream.Reset(cancelled)
	}
	if x.turn != nil {
		x.u.k.schedule(func(time.Time) {
			x.turn.End()
			x.u.k.changed.signal()
		})
	}
}
