package viewer

import (
	"context"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/notice"
	"github.com/hitless/hitless/internal/session/send"
	"github.com/hitless/hitless/internal/transport"
)

// serveNotices serves a subscription to the reserved track.
func (v *Viewer) serveNotices(s transport.Stream, m lite.Subscribe) {
	if m.Track != lite.NoticeTrack {
		v.end(s, lite.CodeNotFound)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	group, err := v.Session.OpenUni(ctx)
	if err != nil {
		v.end(s, lite.CodeTimeout)
		return
	}
	out := notice.NewOutbox(v.Session, group)
	out.Put(0, func(b []byte) []byte {
		clock := lite.Notice{Kind: lite.NoticeClock, Now: time.Since(v.hub.started), Frames: v.peer.TellCrowd(), Text: lite.TakesTiming, Track: lite.TakesCover, Path: lite.TakesHolds}
		clock.Seq, _ = m.Start.Seq()
		if v.Spare {
			clock.Code = lite.CodeSpare
		}
		return clock.AppendFrame(lite.GroupHeader{Subscription: m.ID}.Append(b), v.Version)
	})
	gone := func() {
		v.notices.Close(out)
		group.Reset(transport.Code(lite.CodeCancel))
		v.end(s, lite.CodeCancel)
	}
	if !v.notices.Open(out) {
		Refuse(s, lite.CodeLimit)
		gone()
		return
	}
	v.Session.Hold()
	out.Flush()
	v.referAlone()
	v.Session.Flush()
	for _, sub := range v.subscriptions() {
		v.offerBridge(sub)
		sub.VouchForPast()
	}
	if v.draining.Load() {
		v.Move()
	}
	v.follow(s, func(terms lite.Terms) {
		answer := func() { v.answer(terms) }
		for {
			if slices.ContainsFunc(v.subscriptions(), func(sub *send.Subscription) bool { return sub.AnswerWithSign(answer) }) {
				return
			}
			if v.peer.Muted() == 0 {
				break
			}
			time.Sleep(100 * time.Millisecond) // a subscription may be just behind
		}
		v.hub.Meter.Sign()
		v.hub.Writing(v.Session)
		v.Session.Hold() // one packet
		defer v.Session.Flush()
		answer()
	}, gone)
}

// answer gives the clock to a client that has asked for it.
func (v *Viewer) answer(terms lite.Terms) {
	v.answering.Lock()
	defer v.answering.Unlock()
	relay, named := terms.End.Seq()
	if standing := lite.Standing(terms.Priority); standing == lite.Brought {
		v.keepSuccessor(uint32(relay))
	} else if v.setParked(standing == lite.Ready); named {
		v.peer.StandBy(uint32(relay))
	}
	seq, _ := terms.Start.Seq()
	answer := lite.Notice{Kind: lite.NoticeClock, Seq: seq, Frames: v.peer.TellCrowd()}
	v.Publisher.Advise(&answer, lite.Standing(terms.Priority))
	v.notices.Tell(&answer)
	v.refer()
}
